"""A real client starts its fetch from the offer that arrived with the commit."""

import math

import pytest

from blockfed.client import fetch
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean
from tests.support import wait_until


@pytest.mark.parametrize("is_superseded", [False, True])
def test_fetch_after_an_early_offer_returns_the_latest_version(
    federation, monkeypatch, is_superseded
):
    monkeypatch.setattr(fetch, "MIN_PREFETCH_BYTES", 0)
    monkeypatch.setattr(fetch, "MAX_EARLY_OFFER_SECONDS", math.inf)
    reader, *others = federation.add_clients(4)

    def commit_updates(clients):
        bases = [client.fetch_version(timeout=TIMEOUT) for client in clients]
        tensor_sets = [add_noise(base, seed) for seed, base in enumerate(bases)]
        for client, base, tensors in zip(clients, bases, tensor_sets, strict=True):
            client.submit_update(base, tensors, {"fusion": 10}, timeout=TIMEOUT)
        return federation.close_round(), tensor_sets

    number, tensor_sets = commit_updates([reader, *others])
    prefetch = reader._site._fetcher._prefetch
    wait_until(prefetch.done)
    assert prefetch.result()[0].version.number == number
    if is_superseded:
        number, tensor_sets = commit_updates(others)

    version = reader.fetch_version(timeout=TIMEOUT)

    assert version.number == number
    assert_is_mean(version, "fusion.weight", tensor_sets)
