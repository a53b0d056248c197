"""Which rounds count a site on a 10 Mbit/s link, and in which encoding.

    python -m benchmarks.slow_link --scale 0.05 --download int4

At scale 1, a site has 1.1 GB of blocks and a round takes 600 s. There is one site for each
interface, each behind its own proxy, and one on an unlimited link. All begin with version 0 in
their caches, but without an estimate of their links.
"""

import argparse
import logging
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import torch

from blockfed import Client
from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation
from tests.operations.proxy import Proxy
from tests.support import write_init_inputs

LINK_BYTES_PER_SECOND = 10e6 / 8
MODEL_BYTES, ROUND_SECONDS = 1.1e9, 600
TRAINING_FRACTION = 0.2  # of a round, for `Client`
INPUT_WIDTH, BATCH_SIZE = 4096, 8
CONFIG = """
name = "slow-link"
rounds = {{ duration_seconds = {duration_seconds}, min_contributors = 1 }}
encodings = {{ upload = ["lossless", "bfloat16", "int8", "int4"], download = "{download}" }}
blocks = [{{ name = "all", tensors = ["*"] }}]
"""


def run_client(directory, scale):
    generator = np.random.default_rng()
    with Client(directory) as client:
        base = client.fetch_version()
        while True:
            finished_at = time.monotonic() + TRAINING_FRACTION * ROUND_SECONDS * scale
            weight = base.tensors["weight"]
            weight = weight + 3e-4 * generator.standard_normal(weight.shape, np.float32)
            time.sleep(max(finished_at - time.monotonic(), 0))
            client.submit_update(base, {"weight": weight}, {"all": 100}).wait()
            base = client.fetch_version()


def build_trainer(scale):
    model = torch.nn.Linear(INPUT_WIDTH, count_rows(scale), bias=False)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)

    def train_step():
        optimizer.zero_grad()
        model(torch.randn(BATCH_SIZE, INPUT_WIDTH)).square().mean().backward()
        optimizer.step()
        time.sleep(ROUND_SECONDS * scale / 100)

    return model, train_step


def run_blocking_loop(directory, scale):
    model, train_step = build_trainer(scale)
    for training_round in join_federation(model, directory):
        train_step()
        while training_round.seconds_left:
            train_step()
        training_round.submit({"all": 100})


def run_continuous_loop(directory, scale):
    model, train_step = build_trainer(scale)
    with join_continuously(model, directory, example_counts={"all": 100}) as site:
        while True:
            train_step()
            site.finish_step(example_count=BATCH_SIZE)


INTERFACES = {
    "Client": run_client,
    "join_federation": run_blocking_loop,
    "join_continuously": run_continuous_loop,
}


def run_site(directory, scale, ports, barrier):
    """`ports` is empty for the site on an unlimited link."""
    logging.basicConfig(format=f"%(asctime)s {directory.name}: %(message)s")
    logging.getLogger("blockfed.site.updates.precision").setLevel(logging.INFO)
    with Client(directory) as client:
        client.fetch_version()
    barrier.wait()
    barrier.wait()
    with Proxy(ports, 10 * ROUND_SECONDS, LINK_BYTES_PER_SECOND) as proxy:
        os.environ.update(proxy.environment if ports else {})
        INTERFACES.get(directory.name, run_client)(directory, scale)


def start_round(operator):
    """Return the number of a new round that has its whole duration left."""
    number = operator.close_round() + 1
    operator.call(SET_PAUSED, PauseRequest(is_paused=False))
    return number


def count_rows(scale):
    return round(MODEL_BYTES * scale / 4 / INPUT_WIDTH)


def measure_rounds(cluster, interfaces, scale, round_count):
    operator, context = cluster.operator, multiprocessing.get_context("spawn")
    operator.call(SET_PAUSED, PauseRequest(is_paused=True))
    ports = dict.fromkeys(interfaces, tuple(node.address.port for node in cluster.nodes))
    barrier = context.Barrier(len(ports) + 2)
    processes = [
        context.Process(
            target=run_site, args=(cluster.enroll_site(name), scale, ports.get(name, ()), barrier)
        )
        for name in (*interfaces, "unlimited")
    ]
    for process in processes:
        process.start()
    try:
        barrier.wait()
        first_number = start_round(operator)
        barrier.wait()
        for number in range(first_number, first_number + round_count):
            while operator.get_status().latest.number < number:
                assert all(process.is_alive() for process in processes)
                time.sleep(1)
            updates = operator.get_record(number).ledger.updates
            entries = sorted(f"{update.site} {update.encoding}" for update in updates)
            print(f"round {number - first_number + 1}:", ", ".join(entries), flush=True)
    finally:
        for process in processes:
            process.kill()
            process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--download", default="lossless")
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    arguments = parser.parse_args()
    scale = arguments.scale
    config = CONFIG.format(duration_seconds=ROUND_SECONDS * scale, download=arguments.download)
    weight = np.random.default_rng(0).standard_normal((count_rows(scale), INPUT_WIDTH), np.float32)
    with tempfile.TemporaryDirectory(prefix="blockfed-slow-link-") as directory:
        inputs = write_init_inputs(Path(directory), config, {"weight": 0.04 * weight})
        with LocalCluster(*inputs, directory, 1, 2, partitionable=False) as cluster:
            measure_rounds(cluster, arguments.interfaces, scale, arguments.rounds)


if __name__ == "__main__":
    main()
