"""The demo's report: one self-contained HTML page, and its figure as a PNG file."""

import base64
from html import escape
from pathlib import Path

from blockfed.demo.comparison import Comparison
from blockfed.demo.display import (
    COLUMN_TITLES,
    build_task_rows,
    describe_pathology,
    describe_updates,
)
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.plots import plot_curves

PAGE = """<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>blockfed demo</title>
<style>
body {{ font: 16px/1.5 system-ui, sans-serif; max-width: 60rem; margin: auto; padding: 1rem }}
img {{ width: 100% }}
table {{ border-collapse: collapse }}
th, td {{ padding: 0.3rem 0.8rem; border-bottom: 1px solid #ccc; text-align: right }}
th:first-child, td:first-child {{ text-align: left }}
</style>
<h1>blockfed demo</h1>
<p><strong>{headline}</strong>, after {round_count} rounds. That is the mean of the two tasks that
need slides. An AUC of 0.5 is chance.
<p><img src="data:image/png;base64,{image}" alt="AUC by round for each task and both methods">
<table>{rows}</table>
<p>{updates}.
<h2>Method</h2>
<p>{site_count} simulated hospitals trained a five-modality model on generated patients (seed
{seed}). One in ten was slow or offline. Each task's AUC is the mean over held-out patients at 14 or
more sites, or at every site that has the task if there are fewer.
<p>With both methods, a site trained on after it sent its update. It carried half of that training
to the next version, and kept all its progress on a held block. On the cluster, one pathology site
in each process called <code>join_continuously</code>, and the others applied its rule in batches.
<p><b>Block-wise</b> versions came from a local cluster of three replicas and two workers, over
mutual TLS. Each block is averaged over the sites that trained it. {thresholds}
<p><b>Whole-model FedAvg</b> was computed in memory from the same initial model, batches, late sites
and server optimizer. Every site counts in every block, so the sites without slides dilute each step
of the pathology encoder with their unchanged copies.
</html>
"""


def write_report(comparison: Comparison, output_directory: Path) -> Path:
    """Write `report.html` and `learning-curves.png`, and return the page's path."""
    task_rows = build_task_rows(comparison)
    curves = {
        "Block-wise (blockfed)": [[result.aucs for result in comparison.results]],
        "Whole-model FedAvg": [comparison.fedavg_aucs],
    }
    titles = {task: f"{row.title} ({row.site_count} sites)" for task, row in task_rows.items()}
    image_path = output_directory / "learning-curves.png"
    plot_curves(curves, titles).savefig(image_path, dpi=130)
    rows = [_format_row("th", list(COLUMN_TITLES))]
    rows += [_format_row("td", row.format_cells()) for row in task_rows.values()]
    page = PAGE.format(
        headline=describe_pathology(comparison),
        round_count=len(comparison.results),
        image=base64.b64encode(image_path.read_bytes()).decode(),
        rows="\n".join(rows),
        updates=describe_updates(comparison),
        site_count=len(comparison.federation.sites),
        thresholds=_describe_thresholds(comparison.federation.lowered_thresholds),
        seed=comparison.federation.seed,
    )
    page_path = output_directory / "report.html"
    page_path.write_text(page, encoding="utf-8")
    return page_path


def _describe_thresholds(lowered_thresholds: dict[str, int]) -> str:
    if not lowered_thresholds:
        return "The blocks that read reports had the default example thresholds."
    settings = " and ".join(f"rounds.{key} = {value}" for key, value in lowered_thresholds.items())
    return (
        f"This run has fewer than {FULL_SITE_COUNT} sites, so it set {settings}. With real "
        "reports, those settings would let members read words from versions."
    )


def _format_row(tag: str, cells: list[str]) -> str:
    return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>"
