"""Draws the figures in docs/images from the other benchmarks' --output files."""

import argparse
import json
from pathlib import Path

from blockfed.demo.display import TASK_TITLES
from blockfed.demo.evaluation import PATHOLOGY_TASKS
from blockfed.demo.plots import plot_curves

IMAGE_DIRECTORY = Path(__file__).parents[2] / "docs" / "images"
ROUND_COUNT = 40
PATHOLOGY_TITLES = {task: TASK_TITLES[task] for task in PATHOLOGY_TASKS}
FIGURES = {  # panel titles by task, and legend labels by experiment
    "tasks": (TASK_TITLES, {"blockwise": "Block-wise", "fedavg": "Whole-model FedAvg"}),
    "pathology": (
        PATHOLOGY_TITLES,
        {
            "blockwise": "Block-wise",
            "fedavg": "FedAvg",
            "sites-alone": "Each site alone",
            "blockwise-faults": "Block-wise with faults",
        },
    ),
    "min-contributors": (PATHOLOGY_TITLES, {f"12-late-K={k}": f"K = {k}" for k in (1, 3, 5, 7)}),
    "max-staleness": (
        PATHOLOGY_TITLES,
        {"12-late-K=3": "S = 12"} | {f"12-late-S={s}": f"S = {s}" for s in (3, 0)},
    ),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="from pathology.py and settings.py")
    results = {}
    for path in parser.parse_args().paths:
        results |= json.loads(path.read_text())
    for name, (titles, labels) in FIGURES.items():
        curves = {
            label: [curve[:ROUND_COUNT] for curve in results[experiment]]
            for experiment, label in labels.items()
        }
        plot_curves(curves, titles).savefig(IMAGE_DIRECTORY / f"learning-{name}.png", dpi=90)
