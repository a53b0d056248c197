"""Runs named experiments over several seeds, and prints one table row per experiment."""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import torch

from blockfed.demo.evaluation import get_common_auc, get_pathology_auc
from blockfed.transport.runtime import tune_process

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
    parser.add_argument("--rounds", type=int, nargs="+", default=[40], help="rounds to report")
    parser.add_argument("--processes", type=int, default=3, help="experiments to run at once")
    parser.add_argument("--output", type=Path, help="a JSON file for the AUCs of every round")
    return parser


def run_experiments(experiments, arguments, columns=COLUMNS):
    """Call `experiments[name](seed, round_count)`, and return the curves by name and seed."""
    selected = {name: experiments[name] for name in arguments.names or experiments}
    with ProcessPoolExecutor(arguments.processes, get_context("spawn"), _prepare_process) as pool:
        futures = {
            name: [pool.submit(experiment, seed, max(arguments.rounds)) for seed in arguments.seeds]
            for name, experiment in selected.items()
        }
        curves = {name: [future.result() for future in futures[name]] for name in selected}
    for number in arguments.rounds:
        print(f"\nRound {number}, seeds {' / '.join(map(str, arguments.seeds))}\n")
        print(f"| Method | {' | '.join(columns)} |\n|---|{'---|' * len(columns)}")
        for name, seed_curves in curves.items():
            cells = [
                " / ".join(_format_value(get_value(curve[number - 1])) for curve in seed_curves)
                for get_value in columns.values()
            ]
            print(f"| {name} | {' | '.join(cells)} |")
    if arguments.output:
        arguments.output.write_text(json.dumps(curves))
    return curves


def _format_value(value):
    return f"{value:.3f}" if isinstance(value, float) else str(value)


def _prepare_process():
    tune_process()
    torch.set_num_threads(1)
