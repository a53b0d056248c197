"""The commands of the data check: a site's report, and the operator's table."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.exchange import WaitOption, parse_assignments
from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    SiteDirectoryArgument,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_table
from blockfed.cli.quality.patient_table import read_columns
from blockfed.errors import ConfigurationError
from blockfed.model.ledger import HoldReason
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.operator.statistics import DataCheck, PooledFeature
from blockfed.protocol.statistics import PRESENT_CELL, FeatureSummary, StatisticsReport
from blockfed.site import statistics
from blockfed.site.dry_run import format_values

FEATURE_HEADERS = ("feature", "examples", "mean", "deviation", "cells")


def report_statistics(
    site_directory: SiteDirectoryArgument,
    count: Annotated[
        list[str],
        typer.Option(metavar="NAME=N", help="Examples of a modality, label or block. Repeatable."),
    ],
    table_file: Annotated[
        Path | None, typer.Argument(help="A CSV file with a header, and a row for each example.")
    ] = None,
    feature: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME[=EDGE,...]", help="A numeric column, and its bins. Repeatable."),
    ] = None,
    category: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="A categorical column. Repeatable.")
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only list what would be sent. Opens no socket.")
    ] = False,
    timeout: WaitOption = None,
    as_json: JsonOption = False,
) -> None:
    """At a hospital: send counts, and summaries of the named columns, without small cells."""
    counts = parse_assignments("--count", count, int)
    edge_texts = dict(text.partition("=")[::2] for text in feature or ())
    try:
        bins = {name: [*map(float, text.split(","))] for name, text in edge_texts.items() if text}
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--feature") from None
    if bool(table_file) != bool(feature or category):
        raise typer.BadParameter("give TABLE_FILE together with --feature or --category")
    features = read_columns(table_file, list(edge_texts), category or []) if table_file else {}
    if is_dry_run:
        report = statistics.prepare_report(site_directory, counts, features, bins).report
    else:
        report = statistics.report_statistics(
            site_directory, counts, features, bins=bins, timeout=timeout
        )
    if as_json:
        print_json(report)
    else:
        print("This would be sent." if is_dry_run else "This was sent.")
        _print_report(report)


def show_statistics(
    site: Annotated[str | None, typer.Option(help="Show this site's report.")] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the sites' pooled statistics, outlying sites, and the blocks that would be held."""
    with Operator(directory) as operator:
        check = operator.get_statistics(timeout)
    if site is not None and site not in check.reports:
        raise ConfigurationError(f"no enrolled site {site!r} has reported statistics")
    if as_json:
        print_json(check if site is None else check.reports[site])
    elif site is not None:
        _print_report(check.reports[site])
    elif check.reports:
        _print_check(check)
    else:
        print("No site has reported. See `blockfed site report-statistics --help`.")


def _print_report(report: StatisticsReport) -> None:
    print_table(["examples"], [[format_values(report.example_counts)]])
    rows = []
    for name, summary in report.features.items():
        moments = dict(summary.moments).values() if summary.moments else (None, None)
        rows.append(_format_feature(name, summary, *moments))
    if rows:
        print_table(FEATURE_HEADERS, rows)


def _print_check(check: DataCheck) -> None:
    missing_sites = f" Missing: {format_names(check.missing_sites)}." if check.missing_sites else ""
    print(f"Sites that have reported: {len(check.reports)}.{missing_sites}\n")
    if check.features:
        rows = (
            (
                *_format_feature(name, pooled, pooled.mean, pooled.standard_deviation),
                _format_site_count(pooled),
            )
            for name, pooled in check.features.items()
        )
        print_table((*FEATURE_HEADERS, "sites"), rows)
        print()
    if check.outliers:
        headers = ("outlying site", "feature", "cause")
        print_table(headers, ((x.site, x.feature, x.cause) for x in check.outliers))
        print()
    block_rows = (
        (
            name,
            f"{block.site_count} (needs {block.min_contributors})",
            f"{block.example_count:,} (needs {block.min_examples:,})" if block.min_examples else "",
            f"held: {block.hold_reason}" if block.hold_reason else "trains",
        )
        for name, block in check.blocks.items()
    )
    print_table(("block", "sites", "examples", "with these sites"), block_rows)
    if any(block.hold_reason == HoldReason.TOO_FEW_EXAMPLES for block in check.blocks.values()):
        print("\nA lower threshold reveals words. docs/data-quality.md has a recipe for a pilot.")


def _format_site_count(pooled: PooledFeature) -> str:
    if count := len(pooled.sites_without_moments):
        return f"{pooled.site_count} ({count} without moments)"
    return str(pooled.site_count)


def _format_feature(
    name: str, summary: FeatureSummary | PooledFeature, *moments: float | None
) -> list[str]:
    cells = [f"{label}: {n:,}" for label, n in summary.cells.items() if label != PRESENT_CELL]
    cells += [f"(suppressed): {summary.suppressed_count:,}"] if summary.suppressed_count else []
    texts = ("" if value is None else f"{value:.4g}" for value in moments)
    return [name, f"{summary.example_count:,}", *texts, ", ".join(cells)]
