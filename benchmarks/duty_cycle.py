"""Measures the share of the wall time in which real sites train, on emulated links.

    python -m benchmarks.duty_cycle [ROUND_SECONDS] [ROUND_COUNT]

Three sites of each loop, and three trainers without blockfed, run at the same time on one thread
each. A transfer takes the share of a round that 1.1 GB takes of 600 s at 600, 300 and 100 Mbit/s.
"""

import multiprocessing
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import torch
from torch import nn

from blockfed.client import session
from blockfed.simulation.links import Link, LinkNetwork
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.transport.leader import LeaderClient

CONFIG = """
name = "duty-cycle"
rounds = {{ duration_seconds = {}, min_contributors = 1 }}
blocks = [{{ name = "all", tensors = ["*"] }}]
"""
COUNTS = {"examples": 1000}
LINK_MBIT_S = (600, 300, 100)
ROUND_TRIP_SECONDS = 0.04
LOOPS = ("none", "join_federation", "join_continuously")


def build_model():
    return nn.Sequential(*(nn.Sequential(nn.Linear(1024, 1024), nn.Tanh()) for _ in range(8)))


def run_site(loop, mbit_s, site_directory, round_seconds, round_count):
    torch.set_num_threads(1)
    model, step_times = build_model(), []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    model_bytes = sum(parameter.nbytes for parameter in model.parameters())
    transfer_seconds = 1.1e9 * 8 / (mbit_s * 1e6) * round_seconds / 600
    link = Link(model_bytes / transfer_seconds, ROUND_TRIP_SECONDS)

    def create_leader_client(network, replicas):
        return LeaderClient(LinkNetwork(network, link, 2 << 20), replicas)

    def train_step():
        started_at, inputs = time.monotonic(), torch.randn(64, 1024)
        optimizer.zero_grad()
        (model(inputs) - inputs).square().mean().backward()
        optimizer.step()
        step_times.append((started_at, time.monotonic()))

    def is_running():
        return not step_times or time.monotonic() - step_times[0][0] < round_seconds * round_count

    with mock.patch.object(session, "LeaderClient", create_leader_client):
        if loop == "join_continuously":
            with join_continuously(model, site_directory, COUNTS) as site:
                while is_running():
                    train_step()
                    site.finish_step()
        elif loop == "join_federation":
            for training_round in join_federation(model, site_directory):
                while is_running() and training_round.seconds_left > 0:
                    train_step()
                if not is_running():
                    break
                training_round.submit(COUNTS)
        else:
            while is_running():
                train_step()
    wall_seconds = round_seconds * round_count
    training_seconds = sum(ended_at - started_at for started_at, ended_at in step_times)
    return training_seconds / wall_seconds, len(step_times) / wall_seconds


def main(round_seconds=20, round_count=5):
    round_seconds, round_count = float(round_seconds), int(round_count)
    sites = {f"{loop}-{mbit_s}": (loop, mbit_s) for loop in LOOPS for mbit_s in LINK_MBIT_S}
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "federation.toml"), Path(directory, "model.safetensors")
        paths[0].write_text(CONFIG.format(round_seconds))
        write_initial_model(build_model(), paths[1], paths[0])
        with (
            LocalCluster(*paths, Path(directory, "cluster"), worker_count=2) as cluster,
            multiprocessing.get_context("spawn").Pool(len(sites)) as pool,
        ):
            arguments = [
                (*site, cluster.enroll_site(name), round_seconds, round_count)
                for name, site in sites.items()
            ]
            results = pool.starmap(run_site, arguments, chunksize=1)
            numbers = range(1, cluster.close_round() + 1)
            ledgers = {number: cluster.operator.get_record(number).ledger for number in numbers}
    print(f"{'site':24}{'training':>9}{'steps/s':>9}  staleness of each counted update")
    for name, (duty_cycle, step_rate) in zip(sites, results, strict=True):
        staleness = [
            number - 1 - update.base_version
            for number, ledger in ledgers.items()
            for update in ledger.updates
            if update.site == name
        ]
        print(f"{name:24}{duty_cycle:9.1%}{step_rate:9.2f}  {staleness}")


if __name__ == "__main__":
    main(*sys.argv[1:])
