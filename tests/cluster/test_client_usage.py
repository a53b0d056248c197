"""The client under copies, forks, callbacks and NumPy arguments."""

import asyncio
import copy
import gc
import multiprocessing
import pickle
from unittest import mock

import numpy as np
import pytest

from blockfed import BlockfedError, VersionUnavailableError
from blockfed.client.fetch import VersionFetcher
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean


def run_round(federation, clients, bases):
    trained = [add_noise(base, [base.number, seed]) for seed, base in enumerate(bases)]
    for client, base, tensors in zip(clients, bases, trained, strict=True):
        client.submit_update(base, tensors, {"fusion": 1}, timeout=TIMEOUT)
    federation.close_round()
    return trained


@pytest.mark.parametrize(
    "copy_version",
    [copy.deepcopy, lambda version: pickle.loads(pickle.dumps(version))],
    ids=["deepcopy", "pickle"],
)
def test_copied_version_is_a_valid_base_after_the_original_is_freed(federation, copy_version):
    clients = federation.add_clients(3)
    bases = [copy_version(client.fetch_version(timeout=TIMEOUT)) for client in clients]
    gc.collect()

    trained = run_round(federation, clients, bases)

    assert_is_mean(clients[0].fetch_version(timeout=TIMEOUT), "fusion.weight", trained)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_call_in_a_forked_process_raises(federation):
    (client,) = federation.add_clients(1)

    def call_client():
        with pytest.raises(BlockfedError, match="before a fork"):
            client.fetch_version(timeout=1)

    process = multiprocessing.get_context("fork").Process(target=call_client, daemon=True)
    process.start()
    process.join(TIMEOUT)

    assert process.exitcode == 0
    assert client.fetch_version(timeout=TIMEOUT).number > 0


def test_call_from_a_progress_callback_raises(federation):
    (client,) = federation.add_clients(1)

    with pytest.raises(BlockfedError, match="on_progress cannot call"):
        client.fetch_version(timeout=TIMEOUT, on_progress=lambda *_: client.get_schema())


def test_version_numbers_may_be_numpy_integers(federation):
    (client,) = federation.add_clients(1)
    number = np.int64(federation.close_round())

    assert client.wait_for_version(after=number - 1, timeout=TIMEOUT).number == number
    assert client.fetch_version(number, timeout=TIMEOUT).number == number
    with pytest.raises(VersionUnavailableError, match="version -1 does not exist"):
        client.fetch_version(-1)


def test_timeout_without_an_error_names_the_awaited_replica(federation):
    (client,) = federation.add_clients(1)
    number = client.fetch_version(timeout=TIMEOUT).number

    with pytest.raises(TimeoutError, match=r"replica-\d"):
        client.wait_for_version(after=number, timeout=0.5)


def test_fetch_whose_reply_is_overtaken_by_another_thread_returns_the_newer_version(federation):
    (client,) = federation.add_clients(1)
    poll_version, newer_versions = VersionFetcher._poll_version, []

    def fetch_newer_version():
        federation.close_round()
        newer_versions.append(client.fetch_version(timeout=TIMEOUT))

    async def delay_first_reply(fetcher, request):
        reply = await poll_version(fetcher, request)
        patch.stop()
        await asyncio.to_thread(fetch_newer_version)
        return reply

    patch = mock.patch.object(VersionFetcher, "_poll_version", delay_first_reply)
    patch.start()

    assert client.fetch_version(timeout=TIMEOUT).number == newer_versions[0].number
