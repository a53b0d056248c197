"""Runs named experiments over several seeds, and prints one table row per experiment."""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import torch

from blockfed.demo.evaluation import get_common_auc, get_pathology_auc

COLUMNS = {
    "Pathology AUC": get_pathology_auc,
    "Slides only": lambda aucs: aucs["pathology"],
    "Prognosis": lambda aucs: aucs["prognosis"],
    "Common tasks": get_common_auc,
}


def create_parser(description, experiments):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(experiments)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--processes", type=int, default=3, help="experiments to run at once")
    parser.add_argument("--output", type=Path, help="a JSON file for the AUCs of every round")
    return parser


def run_experiments(experiments, arguments, columns=COLUMNS):
    """Call `experiments[name](seed, round_count)`, and return the curves by name and seed."""
    selected = {name: experiments[name] for name in arguments.names or experiments}
    print(f"Round {arguments.rounds}, seeds {' / '.join(map(str, arguments.seeds))}\n")
    print(f"| Method | {' | '.join(columns)} |\n|---|{'---|' * len(columns)}")
    curves = {}
    with ProcessPoolExecutor(
        arguments.processes, get_context("spawn"), torch.set_num_threads, (1,)
    ) as pool:
        futures = {
            name: [pool.submit(experiment, seed, arguments.rounds) for seed in arguments.seeds]
            for name, experiment in selected.items()
        }
        for name in selected:
            curves[name] = [future.result() for future in futures[name]]
            cells = [
                " / ".join(f"{get_value(curve[-1]):.3f}" for curve in curves[name])
                for get_value in columns.values()
            ]
            print(f"| {name} | {' | '.join(cells)} |", flush=True)
    if arguments.output:
        arguments.output.write_text(json.dumps(curves))
    return curves
