"""A client of a large model transfers on several threads. These tests lower that limit."""

import asyncio
import functools
import threading
from concurrent.futures import wait

import numpy as np
import pytest

from blockfed import BlockfedError, Client
from blockfed.client import chunk_io
from blockfed.client.fetch import VersionFetcher
from blockfed.client.version_cache import VersionCache
from blockfed.protocol.errors import ErrorCode, RequestTimeoutError
from blockfed.site import client as client_module
from blockfed.transport import transfers
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean


@pytest.fixture(autouse=True)
def enable_threads(monkeypatch, frequent_thread_switches):
    monkeypatch.setattr(client_module, "MIN_THREADED_BYTES", 0)
    monkeypatch.setattr(client_module, "MIN_THREADED_CHUNK_BYTES", 0)


def test_round_on_threads_gives_the_mean_and_ordered_progress(federation):
    clients, trained, calls = federation.add_clients(3), [], []

    def record_progress(completed_bytes, total_bytes):
        calls.append((completed_bytes, total_bytes, threading.current_thread()))

    for seed, client in enumerate(clients):
        base = client.fetch_version(timeout=TIMEOUT)
        trained.append(add_noise(base, seed))
        calls.clear()
        client.submit_update(
            base, trained[-1], {"fusion": 1}, timeout=TIMEOUT, on_progress=record_progress
        )
    federation.close_round()

    completed_counts, total_counts, threads = zip(*calls, strict=True)
    assert list(completed_counts) == sorted(set(completed_counts))
    assert completed_counts[-1] == total_counts[-1]
    assert len(set(threads)) > 1
    assert_is_mean(clients[0].fetch_version(timeout=TIMEOUT), "fusion.weight", trained)


def test_callback_on_a_transfer_thread_cannot_call_the_client(federation):
    (client,) = federation.add_clients(1)

    def call_client(completed_bytes, _):
        if completed_bytes:
            client.get_schema()

    with pytest.raises(BlockfedError, match="cannot call the client"):
        client.fetch_version(timeout=TIMEOUT, on_progress=call_client)

    assert client.fetch_version(timeout=TIMEOUT).tensors


def test_call_that_races_with_close_raises(federation, monkeypatch):
    client = Client(federation.enroll_site(["xray"]))

    def close_after_check():
        monkeypatch.setattr(client, "_find_misuse", find_misuse)
        client.close()

    find_misuse = client._find_misuse
    monkeypatch.setattr(client, "_find_misuse", close_after_check)

    with pytest.raises(BlockfedError, match="is closed"):
        client.get_schema()


def test_close_ends_the_threads_during_a_transfer(federation):
    earlier_threads, workers = set(threading.enumerate()), federation.cluster.workers
    with Client(federation.enroll_site(["xray"])) as client:
        client.get_schema(TIMEOUT)
        threads = {t for t in threading.enumerate() if t.name == "blockfed-transfer"}
        for worker in workers:  # else the others take over its chunks, and the fetch ends
            worker.pause()
        try:
            with pytest.raises(TimeoutError):
                client.fetch_version(timeout=0.3)
            schedule_close = functools.cache(threading.Timer(0.3, client.close).start)
            with pytest.raises(BlockfedError, match="was closed"):
                client.fetch_version(timeout=TIMEOUT, on_progress=lambda *_: schedule_close())
        finally:
            for worker in workers:
                worker.resume()

    assert threads - earlier_threads
    for thread in threads - earlier_threads:
        thread.join(TIMEOUT)
        assert not thread.is_alive()


def test_fetch_does_not_retry_while_an_abandoned_thread_writes(federation, monkeypatch):
    client, reader = federation.add_clients(2)
    expected = reader.fetch_version(timeout=TIMEOUT).tensors
    stalled, retry_due, released = threading.Event(), threading.Event(), threading.Event()
    write_chunk, first_call = chunk_io.write_chunk, threading.Lock()

    def stall_first_write(*arguments):
        if first_call.acquire(blocking=False):
            stalled.set()
            released.wait(TIMEOUT)
        return write_chunk(*arguments)

    async def time_out_first_attempt(*_):
        while retry_due.is_set() or not stalled.is_set():
            await asyncio.sleep(0.01)
        retry_due.set()
        raise RequestTimeoutError(ErrorCode.UNREACHABLE, "silent")  # the retry asks the replicas

    monkeypatch.setattr(chunk_io, "write_chunk", stall_first_write)
    monkeypatch.setattr(VersionFetcher, "_detect_lost_worker", time_out_first_attempt)
    monkeypatch.setattr(transfers, "CANCELLATION_TIMEOUT_SECONDS", 0.01)
    fetch = client.start_fetch()
    try:
        assert retry_due.wait(TIMEOUT)
        assert not wait([fetch], timeout=2).done
    finally:
        released.set()

    np.testing.assert_equal(fetch.result(TIMEOUT).tensors, expected)


def test_version_with_a_missing_chunk_is_not_exposed(federation, monkeypatch):
    (client,) = federation.add_clients(1)
    begin_version = VersionCache.begin_version

    async def omit_first_chunk(*arguments):
        return list(await begin_version(*arguments))[1:]

    monkeypatch.setattr(VersionCache, "begin_version", omit_first_chunk)

    with pytest.raises(OSError, match=r"chunk 0 of version \d+ was not loaded"):
        client.fetch_version(timeout=TIMEOUT)
