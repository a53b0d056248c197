"""Lossless steps to sites and replicas, on real processes."""

import numpy as np
import pytest

from blockfed.codec import kernels
from blockfed.transport.http.framing import BodyFrameReader
from tests.cluster.federation import TIMEOUT, Federation
from tests.cluster.test_encodings import assert_equals_full_download
from tests.cluster.test_lossless_uploads import COUNTS, train_slightly

pytestmark = pytest.mark.skipif(not kernels.HAS_LOSSLESS_EXTENSION, reason="no C extension")


@pytest.fixture(scope="module")
def single_replica(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("steps"), replica_count=1) as federation:
        yield federation


@pytest.fixture
def measure_fetch(single_replica, monkeypatch):
    """Return a function that fetches the latest version, checks it, and returns the wire bytes."""
    read_payload, sizes = BodyFrameReader.read_payload, []

    async def record_payload(reader):
        sizes.append(len(payload := await read_payload(reader)))
        return payload

    def fetch_version(client):
        sizes.clear()
        version = client.fetch_version(timeout=TIMEOUT)
        byte_count = sum(sizes)
        assert_equals_full_download(single_replica, version)
        return byte_count

    monkeypatch.setattr(BodyFrameReader, "read_payload", record_payload)
    return fetch_version


def run_round(federation, clients, train=train_slightly):
    """Return the fusion block's stored chunks, and the size of its values."""
    for index, client in enumerate(clients):
        base = client.fetch_version(timeout=TIMEOUT)
        client.submit_update(base, train(base, [base.number, index]), COUNTS, timeout=TIMEOUT)
    record = federation.cluster.operator.get_record(federation.close_round())
    size = base.tensors["fusion.weight"].nbytes + base.tensors["fusion.bias"].nbytes
    return record.manifest.blocks["fusion"].chunks, size


def train_one_value(base, _):
    weight = base.tensors["fusion.weight"].copy()
    weight.flat[0] += np.float32(0.01)
    return base.tensors | {"fusion.weight": weight}


def test_site_downloads_steps_unless_it_lacks_the_extension(
    single_replica, measure_fetch, monkeypatch
):
    clients = single_replica.add_clients(3)
    chunks, size = run_round(single_replica, clients)

    assert measure_fetch(clients[0]) == sum(chunk.steps[-1].size for chunk in chunks) < size / 1.3
    assert not any(chunk.step for chunk in chunks)  # a 0.2.0 site would decode it as int8
    monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", False)
    assert measure_fetch(clients[1]) == size


def test_unchanged_chunks_cost_nothing_and_keep_their_steps(single_replica, measure_fetch):
    stale_client, *clients = single_replica.add_clients(4)
    stale_client.fetch_version(timeout=TIMEOUT)
    first_chunks, _ = run_round(single_replica, clients)
    chunks, _ = run_round(single_replica, clients, train_one_value)

    sparse_size = measure_fetch(clients[0])

    assert chunks[1:] == first_chunks[1:]
    assert 0 < sparse_size == chunks[0].steps[-1].size < 200
    assert measure_fetch(stale_client) == sum(c.steps[-1].size for c in first_chunks) + sparse_size


def test_unwritten_base_costs_no_step(single_replica, measure_fetch):
    clients = single_replica.add_clients(3)
    run_round(single_replica, clients)
    [path] = (clients[0].directory / "cache").glob("*.chunks")
    path.write_bytes(bytes(path.stat().st_size))

    assert measure_fetch(clients[0]) == measure_fetch(*single_replica.add_clients(1))


def test_replica_recomputes_the_steps_for_new_workers(single_replica, measure_fetch):
    cluster, clients = single_replica.cluster, single_replica.add_clients(3)
    steps = [chunk.steps[-1] for chunk in run_round(single_replica, clients)[0]]
    for worker in cluster.workers:
        worker.kill()
        worker.start()

    assert measure_fetch(clients[0]) == sum(step.size for step in steps)
    directory = cluster.replicas[0].data_directory / "chunks"
    assert not any((directory / step.digest).exists() for step in steps)
