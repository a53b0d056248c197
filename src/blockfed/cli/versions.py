"""Commands on the history of versions."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any

import typer

from blockfed.cli.options import (
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    OUTPUT_FILE_OPTION,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import (
    console,
    format_time,
    print_json,
    print_result,
    print_table,
    show_transfer,
)
from blockfed.cli.results.pooled import print_pooled_results
from blockfed.cli.results.tables import print_site_results
from blockfed.errors import ConfigurationError
from blockfed.model.best_versions import Direction
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, Summaries, format_site_values
from blockfed.model.schema import format_names
from blockfed.model.scores import DEFAULT_SPECIFICITY
from blockfed.model.version import VersionRecord
from blockfed.operator.evaluations import EvaluationRow
from blockfed.operator.operator import Operator
from blockfed.protocol.operators import ClusterStatus

VersionArgument = Annotated[
    str | None, typer.Argument(help="A number or a name. Default: the latest.")
]
DirectionOption = Annotated[
    Direction | None, typer.Option(help="Which extreme is best. Default: by the metric's name.")
]


def list_versions(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    limit: Annotated[int, typer.Option(min=1, help="How many of the newest versions.")] = 20,
    best_only: Annotated[
        bool, typer.Option("--best", help="List the versions with the best evaluations instead.")
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the newest versions."""
    with Operator(directory) as operator:
        status = operator.get_status(timeout)
        numbers = status.best_versions if best_only else range(status.latest.number + 1)[-limit:]
        summaries: list[dict[str, Any]] = [
            _summarize_version(record)
            | {"is_retained": number in status.retained_versions}
            | {"is_pinned": number in status.pinned_versions}
            | {"names": [name for name, n in status.version_names.items() if n == number]}
            | {"is_best": number in status.best_versions}
            for number in numbers
            if (record := operator.find_record(number, timeout))
        ]
    if as_json:
        print_json(summaries)
        return
    print_table(
        ("version", "created", "updates", "held blocks", "tensors", "digest"),
        (
            (
                summary["number"],
                summary["created_at"],
                summary["update_count"],
                len(summary["held_blocks"]),
                _describe_retention(summary),
                summary["digest"][:12],
            )
            for summary in summaries
        ),
    )


def show_version(
    version: VersionArgument = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show a version's blocks and metrics. With --json, also every counted update."""
    with Operator(directory) as operator:
        number = resolve_version(operator, version, timeout)
        number = operator.get_status(timeout).latest.number if number is None else number
        record = operator.get_record(number, timeout)
        evaluation = operator.get_evaluation(number, timeout)
    summary, ledger = _summarize_version(record), record.ledger
    blocks = {
        name: {"revision": entry.revision}
        | (ledger.blocks[name].model_dump() if name in ledger.blocks else {})
        for name, entry in record.manifest.blocks.items()
    }
    if as_json:
        print_json(
            summary | {"blocks": blocks, **_describe_means(evaluation), "updates": ledger.updates}
        )
        return
    console.print(f"Version {number}, created {summary['created_at']}, digest {record.digest}")
    if summary["new_blocks"]:
        console.print(f"It appends the blocks {', '.join(summary['new_blocks'])}.")
    if record.manifest.rollback_of is not None:
        console.print(f"It restores version {record.manifest.rollback_of}.")
    print_table(
        ("block", "revision", "contributors", "step norm", "held"),
        (
            (
                name,
                block["revision"],
                block.get("contributor_count", 0),
                f"{block.get('step_norm', 0):.3g}",
                block.get("hold_reason") or "",
            )
            for name, block in blocks.items()
        ),
    )
    if ledger.metrics:
        print_table(("metric", "mean"), ((k, f"{v:.6g}") for k, v in ledger.metrics.items()))
    if evaluation:
        print_table(
            ("evaluation at the sites", "mean of the sites", "sites", "examples", "worst site"),
            (
                (
                    name,
                    f"{metric.mean:.6g}" + " (pooled)" * metric.is_pooled,
                    metric.site_count,
                    metric.example_count,
                    format_site_values(metric.list_worst_sites(name)),
                )
                for name, metric in evaluation.items()
            ),
        )
    if names := [name for name, metric in evaluation.items() if metric.omitted_site_count]:
        console.print(
            f"The means of {format_names(names)} omit a report with an impossible example count."
        )
    for name, metric in evaluation.items():
        if metric.outlier_sites or metric.limited_sites:
            console.print(f"The mean of {name!r} has {metric.format_omissions()}.")


def compare_versions(
    metrics: Annotated[list[str] | None, typer.Argument(help="Default: every metric.")] = None,
    limit: Annotated[
        int, typer.Option(min=0, help="How many of the newest versions, besides the retained ones.")
    ] = MAX_REPORT_DELAY_ROUNDS,
    direction: DirectionOption = None,
    by_site: Annotated[
        bool, typer.Option("--by-site", help="Show each site's values, the worst site first.")
    ] = False,
    pooled: Annotated[
        bool, typer.Option("--pooled", help="Show each finding's results over all examples.")
    ] = False,
    specificity: Annotated[
        float | None, typer.Option(help="For --pooled: of the sensitivity. Default: 0.9.")
    ] = None,
    plots: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="For --pooled: write the ROC and calibration as SVG."),
    ] = None,
    versions: Annotated[
        list[str] | None,
        typer.Option(
            "--version",
            help="For --by-site or --pooled: a number or a name. Repeatable. Default for "
            "--by-site: the named, requested, best and newest versions.",
        ),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show each metric's evaluation at the sites by version, and mark the best version."""
    if direction and not metrics:
        raise ConfigurationError("--direction needs the names of the metrics that it applies to")
    if versions and not (by_site or pooled):
        raise ConfigurationError("--version needs --by-site or --pooled")
    if pooled and (by_site or direction):
        raise ConfigurationError("--pooled takes neither --by-site nor --direction")
    if not pooled and (plots or specificity is not None):
        raise ConfigurationError("--specificity and --plots need --pooled")
    with Operator(directory) as operator:
        numbers, rows = {resolve_version(operator, x, timeout) or 0 for x in versions or ()}, {}
        if pooled:
            specificity = DEFAULT_SPECIFICITY if specificity is None else specificity
            table = operator.compare_versions(limit, timeout)
            pooled_results = {
                number: operator.get_pooled_results(number, specificity, timeout)
                for number in sorted(numbers or table.summaries)
            }
            print_pooled_results(pooled_results, table, metrics, plots, as_json)
            return
        if not numbers:
            table = operator.compare_versions(limit, timeout)
            rows = {
                name: table.list_rows(name, direction) for name in metrics or table.metric_names
            }
        if by_site:
            numbers = numbers or _select_versions(operator.get_status(timeout), rows.values())
            results = {n: operator.get_site_results(n, timeout) for n in sorted(numbers)}
            print_site_results(results, metrics, direction, as_json)
            return
    if as_json or not rows:
        print_result(rows, "No site has reported an evaluation of these versions.", as_json)
        return
    for name in rows:
        headers = "version", name, "sites", "examples", "worst site", ""
        print_table(headers, map(_format_evaluation, rows[name]))
        is_pooled = rows[name][-1].is_pooled
        console.print("Over all examples; see --pooled." if is_pooled else "The mean of the sites.")
        console.print()


def export_version(
    version: VersionArgument = None,
    output: Annotated[Path | None, OUTPUT_FILE_OPTION] = None,
    adapter: Annotated[
        Path | None, typer.Option(file_okay=False, help="Write a PEFT adapter there instead.")
    ] = None,
    best: Annotated[
        str | None, typer.Option(metavar="METRIC", help="Export the version that is best in it.")
    ] = None,
    direction: DirectionOption = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Write a retained version's shared tensors as a safetensors file, or its PEFT adapter."""
    if (path := output or adapter) is None or (output and adapter):
        raise ConfigurationError("give either --output FILE or --adapter DIRECTORY")
    if best is not None and version is not None:
        raise ConfigurationError("give either a version number or --best METRIC")
    if direction and best is None:
        raise ConfigurationError("--direction needs --best METRIC")
    with Operator(directory) as operator, show_transfer("Exporting") as on_progress:
        number = resolve_version(operator, version, timeout)
        if best is not None:
            number = operator.find_best_version(best, direction=direction, timeout=timeout)
        export = operator.export_adapter if adapter else operator.export_version
        number = export(path, number, timeout=timeout, on_progress=on_progress)
        digest = operator.get_record(number, timeout).digest
        evaluation = operator.get_evaluation(number, timeout)
        untrained_blocks = operator.list_untrained_blocks(number, timeout)
    text = f"Wrote version {number} to {path}. Its digest is {digest}."
    if best is not None and (summary := evaluation.get(best)):
        text += (
            f"\nIts {best} is {summary.mean:.6g}, over {summary.site_count} sites and "
            f"{summary.example_count:,} examples"
        )
        text += f", with {omissions}." if (omissions := summary.format_omissions()) else "."
    result = {"version_number": number, "digest": digest, "path": path} | _describe_means(
        evaluation
    )
    print_result(result | {"untrained_blocks": untrained_blocks}, text, as_json)


def roll_back(
    number: Annotated[int, typer.Argument(min=0, help="A retained version.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Commit an earlier version's content again, and refuse every update with an older base."""
    with Operator(directory) as operator:
        new_number = operator.roll_back(number, timeout)
    text = f"Committed version {new_number} with the content of version {number}."
    print_result({"version_number": new_number, "rollback_of": number}, text, as_json)


def pin_version(
    number: Annotated[int, typer.Argument(min=0, help="A retained version.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Keep a version's tensors on every replica, and in backups, until it is unpinned."""
    with Operator(directory) as operator:
        operator.pin_version(number, timeout)
    print(f"Version {number} is pinned.")


def unpin_version(
    number: Annotated[int, typer.Argument(min=0, help="A pinned version.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Return a version to ordinary retention, which may delete its tensors at once."""
    with Operator(directory) as operator:
        operator.unpin_version(number, timeout)
    print(f"Version {number} is not pinned.")


def resolve_version(operator: Operator, text: str | None, timeout: float | None) -> int | None:
    """Return the number that a `VersionArgument` stands for."""
    if text is None:
        return None
    return int(text) if text.isdecimal() else operator.resolve_version_name(text, timeout)


def _describe_means(summaries: Summaries) -> dict[str, Any]:
    return {
        "evaluation": {k: v.replace(lowest=None, highest=None) for k, v in summaries.items()},
        "worst_sites": {name: item.list_worst_sites(name) for name, item in summaries.items()},
    }


def _format_evaluation(row: EvaluationRow) -> tuple[object, ...]:
    worst = format_site_values(row.worst_sites)
    return (
        row.version_number,
        f"{row.mean:.6g}",
        row.site_count,
        row.example_count,
        worst,
        row.format_marks(),
    )


def _select_versions(status: ClusterStatus, series: Iterable[list[EvaluationRow]]) -> set[int]:
    numbers = {*status.version_names.values(), *status.requested_versions}
    for rows in series:
        numbers.update(row.version_number for row in rows if row.is_best or row in rows[-2:])
    return numbers


def _summarize_version(record: VersionRecord) -> dict[str, Any]:
    manifest, ledger = record.manifest, record.ledger
    return {
        "number": manifest.number,
        "digest": record.digest,
        "created_at": format_time(manifest.created_at),
        "rollback_of": manifest.rollback_of,
        "new_blocks": [b.name for b in manifest.new_extension.blocks]
        if manifest.new_extension
        else [],
        "update_count": len(ledger.updates),
        "held_blocks": [name for name, health in ledger.blocks.items() if health.hold_reason],
        "metrics": ledger.metrics,
    }


def _describe_retention(summary: dict[str, Any]) -> str:
    if summary["names"]:
        return f"named {', '.join(summary['names'])}"
    if summary["is_pinned"]:
        return "pinned"
    if summary["is_best"]:
        return "best"
    return "retained" if summary["is_retained"] else "deleted"
