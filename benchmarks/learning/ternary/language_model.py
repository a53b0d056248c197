"""Trains a language model of 21M parameters from scratch at 14 sites, and prints a JSON line.

The seed fixes the initial values, the batches and the absences, so runs with one seed are paired.

    python -m benchmarks.learning.ternary.corpus corpus.pt
    python -m benchmarks.learning.ternary.language_model corpus.pt ternary ternary+residual --seed 0
"""

import argparse
import json
import sys
import time
from pathlib import Path

import torch
from torch import Tensor

from benchmarks.learning.ternary.formats import Sender
from benchmarks.learning.ternary.transformer import SEQUENCE_LENGTH, Transformer

ABSENCE_PROBABILITY = 0.1
WARM_UP_STEP_COUNT = 60
EVALUATION_INTERVAL = 5  # rounds
HELD_OUT_ROW_COUNT = 48  # per site


def sample_rows(stream: Tensor, row_count: int, seed: int, device: str) -> Tensor:
    windows = stream.unfold(0, SEQUENCE_LENGTH + 1, 1)
    starts = torch.randint(
        len(windows), (row_count,), generator=torch.Generator().manual_seed(seed)
    )
    return windows[starts].long().to(device)


def train_federation(options: argparse.Namespace) -> dict[int, float]:
    """Return the sites' mean held-out loss by round number."""
    sites, device = torch.load(options.corpus_path), options.device
    model = Transformer(options.width, options.depth, options.seed, device)
    version = model.values.clone()
    uploaders = [Sender(options.upload, version, torch.bfloat16) for _ in sites]
    server, velocity = Sender(options.download, version, torch.float32), torch.zeros_like(version)
    moments, step_counts = [version.new_zeros(2, len(version)) for _ in sites], [0] * len(sites)
    held_out = torch.cat(
        [sample_rows(site["held_out"], HELD_OUT_ROW_COUNT, 0, device) for site in sites]
    )
    draws = torch.rand(
        options.rounds, len(sites), generator=torch.Generator().manual_seed(options.seed)
    )
    losses = {}
    for round_number, is_present in enumerate(draws >= ABSENCE_PROBABILITY, 1):
        weights = {
            index: len(site["train"]) for index, site in enumerate(sites) if is_present[index]
        }
        step = torch.zeros_like(version)
        for index, weight in weights.items():
            model.load_values(version)
            batch_seed = 1_000_000 * options.seed + 100 * round_number + index
            rows = sample_rows(
                sites[index]["train"], options.steps * options.batch_size, batch_seed, device
            )
            for batch in rows.split(options.batch_size):
                step_counts[index] += 1
                learning_rate = options.learning_rate * min(
                    1, step_counts[index] / WARM_UP_STEP_COUNT
                )
                model.train_step(batch, moments[index], step_counts[index], learning_rate)
            delta = uploaders[index].transfer_values(model.values.sub_(version))
            step.add_(delta, alpha=weight / sum(weights.values()))
        if options.momentum:
            step.add_(velocity.mul_(options.momentum).add_(step), alpha=options.momentum)
        version += server.transfer_values(step)
        if round_number % EVALUATION_INTERVAL == 0 or round_number == options.rounds:
            model.load_values(version)
            with torch.no_grad():
                loss = torch.stack([model.compute_loss(rows) for rows in held_out.split(8)]).mean()
            losses[round_number] = round(float(loss), 5)
        print(
            f"round {round_number}, {len(version)} parameters, {time.process_time():.0f} CPU s",
            file=sys.stderr,
        )
    return losses


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("corpus_path", type=Path)
    for direction in ("upload", "download"):
        parser.add_argument(
            direction,
            choices=["float32", "ternary", "ternary+gain", "ternary+residual", "top+residual"],
        )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--steps", type=int, default=20, help="AdamW steps of a site in one round")
    parser.add_argument("--batch-size", type=int, default=2)
    parser.add_argument("--learning-rate", type=float, default=6e-4)
    parser.add_argument(
        "--momentum", type=float, default=0.0, help="of the server's Nesterov optimizer"
    )
    parser.add_argument("--width", type=int, default=512)
    parser.add_argument("--depth", type=int, default=6)
    options = parser.parse_args()
    settings = {name: value for name, value in vars(options).items() if name != "corpus_path"}
    print(json.dumps(settings | {"losses": train_federation(options)}))


if __name__ == "__main__":
    main()
