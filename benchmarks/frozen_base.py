"""Compares rounds of adapters on a frozen base with rounds of the same adapters alone.

    python -m benchmarks.frozen_base --parameters 4e9

One PyTorch site takes one step in each round, without a forward pass, and checks every version.
The runs alternate. Each reports the medians of its rounds, apart from the first two and the last.
The disk needs the base's size for each replica, and once more.
"""

import argparse
import itertools
import json
import math
import multiprocessing
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

TIMEOUT_SECONDS = 1800
CONFIG = """
name = "adapters"
rounds = { duration_seconds = 86400, min_contributors = 1, close_when_complete = false }
cluster = { batch_size = 1 }
has_table.all = false
blocks = [{ name = "all", tensors = ["*"] }]
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=float, default=200e6, help="of the bfloat16 base")
    parser.add_argument("--adapter-parameters", type=float, default=4e6)
    parser.add_argument("--layers", type=int, default=64)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    return parser.parse_args()


def build_model(arguments: argparse.Namespace, has_base: bool) -> nn.Module:
    width = math.isqrt(int(arguments.parameters) // arguments.layers)
    rank = max(1, round(arguments.adapter_parameters / arguments.layers / 2 / width))
    model = nn.ModuleList(nn.Module() for _ in range(arguments.layers))
    for layer in model:
        layer.down, layer.up = (nn.Parameter(torch.randn(rank, width) / 50) for _ in range(2))
        if has_base:
            values = torch.outer(*torch.randn(2, width, dtype=torch.bfloat16))
            layer.base = nn.Parameter(values, requires_grad=False)
    return model


def read_counters(cluster: LocalCluster) -> dict[str, float]:
    servers = [psutil.Process(node.pid) for node in cluster.nodes]
    return {
        "site_cpu_seconds": time.process_time(),
        "site_read_megabytes": psutil.Process().io_counters().read_chars / 1e6,  # also if cached
        "server_cpu_seconds": sum(sum(server.cpu_times()[:2]) for server in servers),
    }


def run_rounds(model: nn.Module, cluster: LocalCluster, round_count: int) -> dict[str, float]:
    adapters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer, site_directory = torch.optim.SGD(adapters, lr=1e-3), cluster.enroll_site("site")
    expected = nn.utils.parameters_to_vector(adapters).detach()
    counters, commit_seconds, start_cpu_seconds = [], [], time.process_time()
    for training_round in join_federation(
        model, site_directory, round_count=round_count, timeout=TIMEOUT_SECONDS
    ):
        counters.append(read_counters(cluster))
        if not (nn.utils.parameters_to_vector(adapters) - expected).abs().max() < 1e-7:
            raise RuntimeError(f"version {training_round.base_version} is not the site's update")
        for parameter in adapters:
            parameter.grad = torch.randn_like(parameter)
        optimizer.step()
        expected = nn.utils.parameters_to_vector(adapters).detach()
        training_round.finish_step({"all": 100}, example_count=1)
        training_round.submit({"all": 100})
        start_time = time.monotonic()
        cluster.close_round(TIMEOUT_SECONDS)
        commit_seconds.append(time.monotonic() - start_time)
    pairs = list(itertools.pairwise(counters[2:]))
    memory = sum(psutil.Process(node.pid).memory_info().rss for node in cluster.nodes)
    return {key: statistics.median(b[key] - a[key] for a, b in pairs) for key in counters[0]} | {
        "commit_seconds": statistics.median(commit_seconds[2:-1]),
        "server_megabytes": memory / 1e6,
        "job_start_cpu_seconds": counters[0]["site_cpu_seconds"] - start_cpu_seconds,
    }


def measure_federation(arguments: argparse.Namespace, has_base: bool) -> dict[str, float]:
    torch.set_num_threads(1)
    model = build_model(arguments, has_base)
    with tempfile.TemporaryDirectory() as name:
        paths = Path(name, "federation.toml"), Path(name, "model.safetensors")
        paths[0].write_text(CONFIG + ('model = { constants = ["*.base"] }' if has_base else ""))
        write_initial_model(model, paths[1], paths[0])
        with LocalCluster(
            *paths, name, arguments.replicas, 2, partitionable=False, planned_site_count=1
        ) as cluster:
            paths[1].unlink()
            cluster.wait_until_ready(timeout=TIMEOUT_SECONDS)
            return run_rounds(model, cluster, arguments.rounds)


def main() -> None:
    arguments, context = parse_arguments(), multiprocessing.get_context("spawn")
    for _ in range(arguments.repeats):
        with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
            alone, with_base = executor.map(measure_federation, [arguments] * 2, (False, True))
        ratios = {key: with_base[key] / alone[key] for key in alone}
        for label, values in {"alone": alone, "with_base": with_base, "ratio": ratios}.items():
            print(json.dumps({label: {k: round(x, 3) for k, x in values.items()}}), flush=True)


if __name__ == "__main__":
    main()
