"""Learning curves, one panel per task."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from matplotlib.figure import Figure

from blockfed.demo.evaluation import TaskAucs

Curve = Sequence[TaskAucs]  # by round, from round 1

COLORS = ("#0b62a4", "#d9600b", "#555555", "#2e8b57", "#8e44ad", "#b8860b")


def plot_curves(
    curves: Mapping[str, Sequence[Curve]], titles: Mapping[str, str], max_column_count: int = 3
) -> Figure:
    """Plot each method's mean over its seeds and their range, for each task in `titles`."""
    column_count = min(len(titles), max_column_count)
    row_count = math.ceil(len(titles) / column_count)
    figure = Figure(figsize=(3.9 * column_count, 2.9 * row_count + 0.5), layout="constrained")
    grid = figure.subplots(row_count, column_count, sharex=True, sharey=True, squeeze=False)
    for axes, (task, title) in zip(grid.flat, titles.items(), strict=True):
        for (method, seed_curves), color in zip(curves.items(), COLORS, strict=False):
            aucs = np.array([[point[task] for point in curve] for curve in seed_curves])
            rounds = np.arange(1, aucs.shape[1] + 1)
            axes.plot(rounds, aucs.mean(0), color=color, label=method, linewidth=2)
            axes.fill_between(rounds, aucs.min(0), aucs.max(0), color=color, alpha=0.15, lw=0)
        axes.set(title=title, xlabel="Round", ylabel="AUC on held-out examples", ylim=(0.45, 1))
        axes.label_outer()
        axes.grid(alpha=0.25)
        axes.spines[["top", "right"]].set_visible(False)
    handles, labels = grid[0, 0].get_legend_handles_labels()
    legend_column_count = len(curves) if max_column_count > 1 else 1
    figure.legend(
        handles, labels, loc="outside upper center", ncols=legend_column_count, frameon=False
    )
    return figure
