"""The demo's report: one self-contained HTML page, and its figure as a PNG file."""

import base64
import io
from html import escape
from pathlib import Path

from blockfed.demo.comparison import Comparison
from blockfed.demo.display import (
    COLUMN_TITLES,
    POOLED_TITLES,
    build_task_rows,
    describe_pathology,
    describe_updates,
    format_pooled_rows,
)
from blockfed.demo.plots import plot_curves
from blockfed.operator.pooled_results import render_plots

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
dt {{ font-weight: bold }}
dd {{ margin: 0 0 0.6rem }}
p {{ overflow-wrap: anywhere }}
@media (max-width: 40rem) {{ th, td {{ padding: 0.3rem 0.2rem; font-size: 0.75rem }} }}
</style>
<h1>blockfed demo</h1>
<p>{site_count} simulated hospitals trained one model for {round_count} rounds, without sharing
their records. Only a few of them have pathology slides. Does the model still learn to read slides?
<p><strong>{headline}.</strong>
<dl>
<dt>AUC<dd>The area under the ROC curve, a score in which 0.5 is chance and 1 is perfect. Pathology
AUC is the mean of the two tasks that need slides.
<dt>Round<dd>Each hospital, or site, trains the model on its own patients and sends the change, an
update. The server averages the updates into the model's next version.
<dt>Block-wise<dd>The method of blockfed. Each block, a part of the model such as the one that reads
slides, is averaged over only the sites that trained it.
<dt>Whole-model FedAvg<dd>Federated averaging, the usual method. Every site counts in every block,
so the sites without slides dilute what the few others have learned.
</dl>
<picture>
<source media="(max-width: 40rem)" srcset="{narrow_image}">
<img src="{image}" alt="AUC by round for each task and both methods">
</picture>
<h2>After the last round</h2>
<table>{rows}</table>
<p>"Sites" have data for the task. "Counted in round" are those whose update was in the last round.
<p>{updates}. A late update started from an older version, and has less weight. A stale one is too
old to count.
{pooled_section}
<h2>Method</h2>
<p>The patients were generated (seed {seed}), with up to five kinds of data. One site in ten was
slow or offline. Each task's AUC is the mean over patients that no site trained on, at 14 or more
sites, or at every site that has the task if there are fewer.
<p>With both methods, a site trained on after it sent its update. It carried half of that training
to the next version, and kept all its progress on a block that had too few updates to be averaged.
On the cluster, one pathology site in each process ran the PyTorch loop
<code>join_continuously</code>, and the others applied its rule in batches.
<p>The block-wise versions came from a real local cluster, over mutual TLS: three servers stored
them, and two averaged the updates. Whole-model FedAvg was computed in memory from the same initial
model, batches, late sites and server optimizer.
<p>To protect patients, a block that reads reports is averaged only above a threshold of examples.
{thresholds}
</html>
"""
POOLED_SECTION = """<h2>Over all patients</h2>
<p>A mean of the sites' AUCs ignores that their scores differ. So each test site also sent
histograms of its scores for the first finding of each task, and the cluster pooled them. The exact
AUC needs every patient's score, which only a demo has.
<table>{rows}</table>
<img src="{image}" alt="ROC and calibration curves of each task">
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
    narrow_image = io.BytesIO()
    plot_curves(curves, titles, max_column_count=1).savefig(narrow_image, format="png", dpi=180)
    rows = [_format_row("th", list(COLUMN_TITLES))]
    rows += [_format_row("td", row.format_cells()) for row in task_rows.values()]
    page = PAGE.format(
        pooled_section=_render_pooled_section(comparison),
        headline=describe_pathology(comparison),
        round_count=len(comparison.results),
        image=_encode_data_url(image_path.read_bytes()),
        narrow_image=_encode_data_url(narrow_image.getvalue()),
        rows="\n".join(rows),
        updates=describe_updates(comparison),
        site_count=len(comparison.federation.sites),
        thresholds=_describe_thresholds(comparison.federation.lowered_thresholds),
        seed=comparison.federation.seed,
    )
    page_path = output_directory / "report.html"
    page_path.write_text(page, encoding="utf-8")
    return page_path


def _render_pooled_section(comparison: Comparison) -> str:
    if not (last := comparison.results[-1]).pooled_tasks:
        return ""
    rows = [_format_row("th", list(POOLED_TITLES))]
    rows += [_format_row("td", cells) for cells in format_pooled_rows(comparison)]
    plots = render_plots({last.number: [task.result for task in last.pooled_tasks.values()]})
    image = _encode_data_url(plots.encode(), "svg+xml")
    return POOLED_SECTION.format(rows="\n".join(rows), image=image)


def _describe_thresholds(lowered_thresholds: dict[str, int]) -> str:
    if not lowered_thresholds:
        return ""
    settings = " and ".join(f"rounds.{key} = {value}" for key, value in lowered_thresholds.items())
    return (
        f"This run's sites have too few reports for the defaults, so it set {settings}. With real "
        "reports, that would let members read words from versions. At the defaults, the prognosis "
        "head is never averaged."
    )


def _encode_data_url(image: bytes, subtype: str = "png") -> str:
    return f"data:image/{subtype};base64," + base64.b64encode(image).decode()


def _format_row(tag: str, cells: list[str]) -> str:
    return "<tr>" + "".join(f"<{tag}>{escape(cell)}</{tag}>" for cell in cells) + "</tr>"
