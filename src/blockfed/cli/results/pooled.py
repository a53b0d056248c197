"""The output of `version compare --pooled`."""

import contextlib
from collections.abc import Mapping, Sequence
from pathlib import Path

from blockfed.cli.output import console, print_json, print_table
from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.model.scores import POOLED_SUFFIX, PooledResult, get_pooled_name
from blockfed.operator.evaluations import EvaluationRow, EvaluationTable
from blockfed.operator.pooled_results import (
    RESULT_HEADERS,
    describe_method,
    format_result,
    render_plots,
)
from blockfed.storage.files import write_file_durably


def print_pooled_results(
    results: Mapping[int, Sequence[PooledResult]],
    table: EvaluationTable,
    names: Sequence[str] | None,
    plots_path: Path | None,
    as_json: bool,
) -> None:
    """Print a table for each finding in `names`, by default for all. `results` is by version."""
    known = {result.finding for items in results.values() for result in items}
    findings = {x if x in known else x.removesuffix(POOLED_SUFFIX) for x in names or known}
    if unknown := findings - known:
        raise ConfigurationError(
            f"these versions have no scores of {format_names(unknown)}; the findings are "
            f"{format_names(known) or 'none'}"
        )
    results = {n: [x for x in items if x.finding in findings] for n, items in results.items()}
    if plots_path:
        write_file_durably(plots_path, render_plots(results).encode())
    items = [(number, result) for number in results for result in results[number]]
    rows = {finding: _index_rows(table, finding) for finding in findings}
    if as_json:
        print_json(
            [
                {
                    "version_number": n,
                    "is_best": n in rows[x.finding] and rows[x.finding][n].is_best,
                }
                | x.model_dump()
                for n, x in items
            ]
        )
        return
    for finding in sorted(findings):
        console.print(f"{finding}, over all examples:")
        marks = {number: row.format_marks() for number, row in rows[finding].items()}
        print_table(
            ("version", *RESULT_HEADERS, ""),
            (
                (number, *format_result(x), "" if x.subgroup else marks.get(number, ""))
                for number, x in items
                if x.finding == finding
            ),
        )
        console.print()
    empty_text = "No site has reported scores of these versions; see `report_scores`."
    console.print(describe_method(x for _, x in items) if items else empty_text)


def _index_rows(table: EvaluationTable, finding: str) -> dict[int, EvaluationRow]:
    with contextlib.suppress(ConfigurationError):  # no version has both classes
        return {row.version_number: row for row in table.list_rows(get_pooled_name(finding))}
    return {}
