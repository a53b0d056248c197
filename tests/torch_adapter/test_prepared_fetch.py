"""Both loops prepare their fetch while the round is still open."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed.client import verified_chunks
from blockfed.client.verified_chunks import BasePreloader
from blockfed.torch import join_continuously, join_federation
from blockfed.transport.http.client import HttpNetwork
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step


def run_blocking_loop(model, directory, start_observing):
    for training_round in join_federation(model, directory, round_count=1, timeout=TIMEOUT):
        train_step(model, 1)
        start_observing()
        training_round.submit(COUNTS)


def run_continuous_loop(model, directory, start_observing):
    with join_continuously(model, directory, COUNTS, steps_per_round=1, timeout=TIMEOUT) as site:
        number = site.base_version
        train_step(model, 1)
        start_observing()
        deadline = time.monotonic() + 2 * TIMEOUT  # a failed test must end this thread
        while site.base_version == number and time.monotonic() < deadline:
            site.finish_step()


@pytest.mark.parametrize("run_loop", [run_blocking_loop, run_continuous_loop])
def test_loop_connects_and_preloads_before_the_outcome(federation, monkeypatch, run_loop):
    nodes, preloaded, buffers = [], threading.Event(), []
    load_chunks, take_buffer = BasePreloader.load_chunks, BasePreloader.take_buffer
    open_idle_connections = HttpNetwork.open_idle_connections

    def record_preload(preloader):
        load_chunks(preloader)
        preloaded.set()

    def record_buffer(*arguments):
        buffers.append(take_buffer(*arguments))
        return buffers[-1]

    def record_connection(network, address, count):
        nodes.append(address.node.partition("-")[0])
        open_idle_connections(network, address, count)

    def start_observing():
        monkeypatch.setattr(verified_chunks, "MIN_PRELOADED_CHUNK_BYTES", 0)
        monkeypatch.setattr(BasePreloader, "load_chunks", record_preload)
        monkeypatch.setattr(BasePreloader, "take_buffer", record_buffer)
        monkeypatch.setattr(HttpNetwork, "has_long_path", lambda _: True)
        monkeypatch.setattr(HttpNetwork, "open_idle_connections", record_connection)

    with ThreadPoolExecutor(1) as executor:
        loop = executor.submit(run_loop, StepModel(), federation.enroll_site(), start_observing)
        try:
            assert preloaded.wait(TIMEOUT)
            wait_until(lambda: len(nodes) >= 3)
            assert nodes[1:3] == ["worker", "worker"]  # for the upload and for the download
            federation.wait_until_accepted()  # otherwise the update misses the only round
        finally:
            federation.cluster.close_round(TIMEOUT)
        loop.result()

    _, preloaded_indexes = buffers[0]
    assert preloaded_indexes
