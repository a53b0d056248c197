"""Each public call of `Client` has one deadline, and keeps it while the replicas are silent."""

import contextlib
import inspect
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from blockfed import Client
from blockfed.client.fetch import fetch_profile
from blockfed.errors import BlockfedError
from blockfed.site.privacy.score_histograms import ScoredExamples
from tests.cluster.federation import TIMEOUT, Federation, add_noise

# `close` warns instead, and `run_coroutine` is what gives the others their deadline.
CALL_NAMES = [
    name
    for name, function in inspect.getmembers(Client, inspect.isfunction)
    if not name.startswith("_") and name not in ("close", "run_coroutine")
    if "timeout" in inspect.signature(function).parameters
]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(
        tmp_path_factory.mktemp("deadlines"), replica_count=1, worker_count=1
    ) as result:
        result.cluster.operator.name_version(0, "release", timeout=TIMEOUT)
        yield result


@pytest.fixture(scope="module")
def base(federation):
    return federation.add_clients(1)[0].fetch_version(timeout=TIMEOUT)


def call_client(client, name, base, timeout):
    scores, labels = [0.2, 0.8] * 20, [0, 1] * 20
    values = {
        "after": -1,
        "examples": ScoredExamples.parse_arguments("finding", scores, labels),
        "labels": labels,
        "scores": scores,
        "base": base,
        "example_count": 100,
        "example_counts": {"fusion": 100},
        "ledger": SimpleNamespace(synchronize_charges=fetch_profile),
        "metrics": {"auc": 0.5},
        "name": "release",
        "number": 0,
        "numbers": [0],
        "path": client.directory / "export.safetensors",
        "tensors": add_noise(base, 0),
        "version": base.id,
    }
    parameters = inspect.signature(function := getattr(client, name)).parameters
    arguments = [values[key] for key, x in parameters.items() if x.default is x.empty]
    result = function(*arguments, timeout=timeout)
    if name == "lease_versions":
        result.__enter__()
    return result


@pytest.mark.parametrize("name", CALL_NAMES)
def test_call_does_not_restart_its_timeout(federation, base, monkeypatch, name):
    (client,) = federation.add_clients(1)
    timeouts, run_coroutine = [], client.run_coroutine

    def record_timeout(coroutine, timeout):
        timeouts.append(timeout)
        return run_coroutine(coroutine, timeout)

    monkeypatch.setattr(client, "run_coroutine", record_timeout)
    result = None
    with contextlib.suppress(BlockfedError):  # the site has no private values and no frozen base
        result = call_client(client, name, base, TIMEOUT)

    assert timeouts == [TIMEOUT]
    del result  # this releases a lease
    client.close(persist=False)


def test_each_call_times_out_while_the_replicas_are_silent(federation, base):
    clients = federation.add_clients(len(CALL_NAMES))
    with ThreadPoolExecutor(len(clients)) as executor:
        federation.cluster.replicas[0].pause()
        try:
            futures = {
                name: executor.submit(call_client, client, name, base, 0.2)
                for name, client in zip(CALL_NAMES, clients, strict=True)
            }
            errors = {name: future.exception(TIMEOUT) for name, future in futures.items()}
        finally:
            federation.cluster.replicas[0].resume()

    assert {k: e for k, e in errors.items() if not isinstance(e, TimeoutError)} == {}
