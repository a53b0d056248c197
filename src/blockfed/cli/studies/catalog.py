"""Commands that list, compare and archive studies."""

from typing import Annotated, Any

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_result, print_table
from blockfed.cli.versions import DirectionOption
from blockfed.errors import ConfigurationError
from blockfed.model.best_versions import Direction
from blockfed.model.metric_names import list_directions
from blockfed.operator.operator import Operator
from blockfed.protocol.studies.catalog import StudyList


def list_studies(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the studies, with their states and latest versions."""
    with Operator(directory) as operator:
        _print_rows(_describe_studies(operator.list_studies(timeout)), as_json)


def compare_studies(
    metric: Annotated[str, typer.Argument(help="A metric that the sites have evaluated.")],
    names: Annotated[list[str] | None, typer.Argument(help="Default: all but archived.")] = None,
    direction: DirectionOption = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show each study's best retained version in a metric, the best study first."""
    if direction is None:
        if (signs := list_directions(metric))[1:]:
            raise ConfigurationError(f"the name {metric!r} implies no direction; give --direction")
        direction = "max" if signs == (1,) else "min"
    if not names:
        with Operator(directory) as operator:
            studies = _describe_studies(operator.list_studies(timeout))
        names = [row["name"] for row in studies if row["state"] in ("running", "finished")]
    rows = []
    for name in dict.fromkeys(names):
        with Operator(directory, study=name) as operator:
            rows.append(_describe_best_version(operator, metric, direction, timeout))
    if all(row["mean"] is None for row in rows):
        raise ConfigurationError(f"no study has an evaluation of metric {metric!r}")
    sign = -1 if direction == "max" else 1
    rows.sort(key=lambda row: (row["mean"] is None, sign * (row["mean"] or 0)))
    _print_rows(rows, as_json)


def archive_study(
    name: Annotated[str, typer.Argument(help="A further study.")],
    undo: Annotated[bool, typer.Option("--undo", help="Serve the study again.")] = False,
    force: Annotated[bool, typer.Option("--force", help="Also if it is not finished.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Stop a study's processes and refuse its sites. Its data stays on the nodes."""
    with Operator(directory) as operator:
        is_archived = operator.get_study(name, timeout).is_archived
        is_finished = name in operator.list_studies(timeout).finished_names
        if not (undo or force or is_finished or is_archived):
            raise ConfigurationError(
                f"study {name!r} is not finished; run `blockfed study finish --study {name}`, "
                "or give --force"
            )
        operator.archive_study(name, undo=undo, timeout=timeout)
    text = f"Study {name!r} {'starts again' if undo else 'is archived'}."
    print_result({"name": name, "is_archived": not undo}, text, as_json)


def _describe_studies(catalog: StudyList) -> list[dict[str, Any]]:
    studies, rows = {study.name: study for study in catalog.studies}, []
    for name in dict.fromkeys([*catalog.latest_numbers, *studies]):
        study = studies.get(name)
        states = {
            "archived": study and study.is_archived,
            "not started": name not in catalog.latest_numbers,
            "finished": name in catalog.finished_names,
        }
        rows.append(
            {
                "name": name,
                "state": next((state for state, applies in states.items() if applies), "running"),
                "latest_version": catalog.latest_numbers.get(name),
                "port_offset": study.port_offset if study else 0,
                "origin": study and study.origin,
            }
        )
    return rows


def _describe_best_version(
    operator: Operator, metric: str, direction: Direction, timeout: float | None
) -> dict[str, Any]:
    try:
        number = operator.find_best_version(metric, direction=direction, timeout=timeout)
    except ConfigurationError:  # no retained version has that metric
        number = None
    summary = None if number is None else operator.get_evaluation(number, timeout).get(metric)
    return {
        "name": operator.study_name,
        "best_version": number,
        "mean": summary and summary.mean,
        "site_count": summary and summary.site_count,
        "example_count": summary and summary.example_count,
    }


def _print_rows(rows: list[dict[str, Any]], as_json: bool) -> None:
    if as_json:
        print_json(rows)
    elif rows:
        headers = [key.replace("_", " ") for key in rows[0]]
        print_table(headers, ([_format_value(value) for value in row.values()] for row in rows))


def _format_value(value: object) -> str:
    return "-" if value is None else f"{value:.6g}" if isinstance(value, float) else str(value)
