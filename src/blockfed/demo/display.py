"""The demo's figures as a table, and its live progress in the terminal."""

from collections.abc import Iterable
from typing import NamedTuple

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.spinner import Spinner
from rich.table import Table

from blockfed.demo.comparison import Comparison
from blockfed.demo.evaluation import get_pathology_auc

TASK_TITLES = {
    "pathology": "Pathology slides",
    "prognosis": "Slides with reports",
    "mri": "MRI volumes",
    "ecg": "ECG signals",
    "xray": "X-ray images",
    "report": "Report text",
}
COLUMN_TITLES = ("Task", "Sites", "Counted in round", "Block-wise AUC", "FedAvg AUC")
POOLED_TITLES = ("First finding of", "Pooled AUC", "95% interval", "Exact", "Mean of the sites")


class TaskRow(NamedTuple):
    title: str
    site_count: int
    contributor_count: int
    auc: float
    fedavg_auc: float

    def format_cells(self) -> list[str]:
        counts = [str(self.site_count), str(self.contributor_count)]
        return [self.title, *counts, f"{self.auc:.3f}", f"{self.fedavg_auc:.3f}"]


def build_task_rows(comparison: Comparison) -> dict[str, TaskRow]:
    """Return the latest round's figures by task."""
    result, sites = comparison.results[-1], comparison.federation.sites
    return {
        task: TaskRow(
            title,
            sum(task in site.training_examples.labels for site in sites),
            result.ledger.blocks[f"head.{task}"].contributor_count,
            result.aucs[task],
            comparison.fedavg_aucs[-1][task],
        )
        for task, title in TASK_TITLES.items()
    }


def format_pooled_rows(comparison: Comparison) -> list[list[str]]:
    """Return the cells below `POOLED_TITLES`. Only the last round has any."""
    tasks = comparison.results[-1].pooled_tasks
    return [
        [title, *tasks[task].format_cells()] for task, title in TASK_TITLES.items() if task in tasks
    ]


def describe_updates(comparison: Comparison) -> str:
    counts = comparison.count_updates().items()
    return "Updates: " + ", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in counts)


def describe_pathology(comparison: Comparison) -> str:
    return (
        f"Pathology AUC {get_pathology_auc(comparison.results[-1].aucs):.3f} block-wise, "
        f"{get_pathology_auc(comparison.fedavg_aucs[-1]):.3f} with whole-model FedAvg"
    )


def show_progress(comparisons: Iterable[Comparison], console: Console) -> Comparison:
    """Display each comparison, and return the last. A log file gets one line per round."""
    with Live(Spinner("dots", "Training round 1"), console=console) as live:
        for comparison in comparisons:
            live.update(_render_comparison(comparison))
            if not console.is_terminal:
                console.print(f"Round {len(comparison.results)}: {describe_pathology(comparison)}")
    return comparison


def _render_comparison(comparison: Comparison) -> RenderableType:
    number, round_count = len(comparison.results), comparison.federation.schedule.round_count
    header = Table.grid(padding=(0, 2))
    header.add_row(
        f"Round {number} of {round_count}",
        ProgressBar(round_count, number, width=40),
        f"{comparison.elapsed_seconds:.0f} s",
    )
    table = Table(*COLUMN_TITLES)
    for column in table.columns[1:]:
        column.justify = "right"
    for row in build_task_rows(comparison).values():
        table.add_row(*row.format_cells(), style="bold" if row.auc - row.fedavg_auc > 0.1 else None)
    tables = [table]
    if pooled_rows := format_pooled_rows(comparison):
        tables.append(Table(*POOLED_TITLES))
        for cells in pooled_rows:
            tables[-1].add_row(*cells)
    return Group(header, *tables, describe_updates(comparison), describe_pathology(comparison), "")
