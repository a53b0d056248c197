"""Progress bars on standard error, and the report as a table."""

from typing import Self

from rich.console import Console
from rich.filesize import decimal
from rich.progress import (
    BarColumn,
    DownloadColumn,
    Progress,
    TimeElapsedColumn,
    TransferSpeedColumn,
)
from rich.table import Table

from blockfed.simulation.collector import Collector
from blockfed.simulation.population import build_sites
from blockfed.simulation.report import Report, RoundFigures, RoundReport
from blockfed.simulation.workload import Workload

MAX_PRINTED_ERROR_COUNT = 10


class ProgressDisplay:
    """One bar per direction, restarted with each round. Without a terminal, one line per round."""

    def __init__(self, workload: Workload, collector: Collector) -> None:
        self._collector = collector
        self._console = Console(stderr=True)
        self._progress = Progress(
            "{task.description}",
            BarColumn(),
            DownloadColumn(),
            TransferSpeedColumn(),
            TimeElapsedColumn(),
            console=self._console,
            auto_refresh=False,
            transient=True,
            disable=not self._console.is_terminal,
        )
        round_bytes = sum(site.update_bytes for site in build_sites(workload) if site.is_on_time)
        self._tasks = [
            self._progress.add_task(name, start=False, total=round_bytes)
            for name in ("upload", "download")
        ]
        self._initial_bytes = (0, 0)

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._progress.stop()

    def start_round(self, number: int) -> None:
        self._console.print(f"Round {number} starts", highlight=False)
        self._initial_bytes = self._get_total_bytes()
        for task in self._tasks:
            self._progress.reset(task)

    def print_upload_peak(self, number: int) -> None:
        self._console.print(f"Round {number} has uploaded half of its bytes", highlight=False)

    def end_round(self, report: RoundReport, error_count: int) -> None:
        figures = ", ".join(
            f"{_format_label(name)} {_format_figure(name, value)}"
            for name in RoundFigures.model_fields
            if (value := getattr(report, name)) is not None
        )
        self._console.print(
            f"Round {report.version_number} counted {report.counted_site_count} sites, with "
            f"{error_count} verification errors so far: {figures}, "
            f"stream timeouts {report.stream_timeout_count}",
            highlight=False,
            soft_wrap=True,
        )

    def refresh_bars(self) -> None:
        for task, initial_bytes, total_bytes in zip(
            self._tasks, self._initial_bytes, self._get_total_bytes(), strict=True
        ):
            self._progress.update(task, completed=total_bytes - initial_bytes)
        self._progress.refresh()

    def _get_total_bytes(self) -> tuple[int, int]:
        return self._collector.uploaded_bytes, self._collector.downloaded_bytes


def print_report(report: Report) -> None:
    """Print the last rounds beside the medians of all rounds."""
    shown_rounds = report.rounds[-5:]
    table = Table("", box=None)
    for title in (*(f"round {shown.version_number}" for shown in shown_rounds), "median"):
        table.add_column(title, justify="right")
    table.add_row("counted sites", *(str(shown.counted_site_count) for shown in shown_rounds))
    for name in RoundFigures.model_fields:
        if getattr(report, name) is not None:
            values = (getattr(figures, name) for figures in (*shown_rounds, report))
            table.add_row(_format_label(name), *(_format_figure(name, value) for value in values))
    for name in shown_rounds[0].regions:
        regions = (shown.regions.get(name) for shown in shown_rounds)
        seconds = (region.turnaround_p99_seconds if region else None for region in regions)
        table.add_row(
            f"turnaround p99 in {name}", *(_format_figure("_seconds", s) for s in seconds)
        )
    console = Console(highlight=False, markup=False)
    console.print(table)
    missed_count = len({name for shown in report.rounds for name in shown.missed_sites})
    console.print(
        f"{report.site_count} sites in {report.site_process_count} processes, "
        f"{report.worker_count} workers. {report.on_time_site_count - missed_count} of "
        f"{report.on_time_site_count} on-time sites were counted in every round."
    )
    console.print(
        f"Peak of a worker: {decimal(report.worker_peak_rss_bytes)} of memory, "
        f"{decimal(report.worker_peak_disk_bytes)} of disk. "
        f"Of a replica: {decimal(report.replica_peak_rss_bytes)} of memory."
    )
    if report.verified:
        extent = "every element" if report.verified_every_element else "samples of every chunk"
        console.print(f"Verified {extent} against a float64 computation.", style="green")
        console.print(f"Checked a history of {report.history_event_count} events.", style="green")
    for error in report.verification_errors[:MAX_PRINTED_ERROR_COUNT]:
        console.print(f"Not verified: {error}", style="red")


def _format_label(field_name: str) -> str:
    label = field_name.removesuffix("_seconds").removesuffix("_bytes")
    return label.replace("_", " ").replace("cpu", "CPU")


def _format_figure(field_name: str, value: float | None) -> str:
    if value is None:
        return "-"
    if field_name.endswith("_bytes"):
        return decimal(int(value))
    return f"{value:.2f} s" if field_name.endswith("_seconds") else f"{value:.1%}"
