"""bfloat16 and int8 uploads and int8 steps, on real processes."""

import ml_dtypes
import numpy as np
import pytest

from blockfed import UpdateRefusedError
from blockfed.client.version_cache import VersionCache
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Frame
from blockfed.testing.faults.chunk_files import corrupt_chunk, read_payloads
from tests.cluster.federation import TIMEOUT, Federation, add_noise

COUNTS = {"fusion": 1, "encoder.xray": 1}


def start_federation(directory, upload, download, optimizer="none"):
    tables = f'optimizer = "{optimizer}"\n[encodings]\nupload = "{upload}"\ndownload = "{download}"'
    # The staging budget is below one round, so that some encoded chunks are spilled.
    return Federation(directory, fusion=tables, replica_count=1, staging_memory_bytes=6000)


@pytest.fixture(scope="module")
def shared_int8(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("int8"), "int8", "int8") as federation:
        yield federation


@pytest.fixture
def int8(shared_int8):
    shared_int8.close_round()
    return shared_int8


@pytest.fixture
def downloads(monkeypatch):
    """The (block, kind, "step" or "full") of each chunk that a site received."""
    received, bases = set(), {}
    read_base, store_chunk = VersionCache.read_base, VersionCache.store_chunk

    def record_base(cache, chunk, digest):
        bases[chunk.index] = read_base(cache, chunk, digest)
        return bases[chunk.index]

    async def record_chunk(cache, chunk, payload):
        base = bases.pop(chunk.index, None)  # steps are added to it in place
        is_rebuilt = base is not None and np.shares_memory(base, payload)
        received.add((chunk.block, chunk.kind.value, "step" if is_rebuilt else "full"))
        await store_chunk(cache, chunk, payload)

    monkeypatch.setattr(VersionCache, "read_base", record_base)
    monkeypatch.setattr(VersionCache, "store_chunk", record_chunk)
    return received


def run_round(federation, clients, seed=0, counts=COUNTS):
    """Return the base and each site's trained tensors, once the round has committed."""
    tensor_sets = []
    for index, client in enumerate(clients):
        base = client.fetch_version(timeout=TIMEOUT)
        tensor_sets.append(add_noise(base, [seed, index]))
        client.submit_update(base, tensor_sets[-1], counts, timeout=TIMEOUT)
    federation.close_round()
    return base, tensor_sets


def assert_equals_full_download(federation, version):
    [new_client] = federation.add_clients(1)
    expected = new_client.fetch_version(version.number, timeout=TIMEOUT)
    for name, tensor in expected.tensors.items():
        assert version.tensors[name].tobytes() == tensor.tobytes(), name


def assert_is_near_mean(base, version, tensor_sets, relative_error):
    for name in ("fusion.weight", "fusion.bias", "xray.weight"):
        deltas = np.float64([tensors[name] for tensors in tensor_sets]) - base.tensors[name]
        errors = np.abs(version.tensors[name] - (base.tensors[name] + deltas.mean(0)))
        assert 1e-6 < errors.max() < relative_error * np.abs(deltas).max()
    name = "xray.norm.running_var"  # a buffer, which is lossless
    expected = np.mean([tensors[name] for tensors in tensor_sets], axis=0)
    np.testing.assert_allclose(version.tensors[name], expected, rtol=0, atol=1e-6)


def test_site_rebuilds_the_version_from_steps_and_skips_a_held_block(int8, downloads):
    clients = int8.add_clients(3)
    base, tensor_sets = run_round(int8, clients)
    downloads.clear()

    version = clients[0].fetch_version(timeout=TIMEOUT)

    assert downloads == {
        ("fusion", "parameter", "step"),
        ("encoder.xray", "parameter", "step"),
        ("encoder.xray", "buffer", "full"),
    }
    assert_is_near_mean(base, version, tensor_sets, 2 / 254)
    assert version.tensors["xray.bfloat16"].dtype == ml_dtypes.bfloat16
    assert_equals_full_download(int8, version)


@pytest.mark.parametrize(("revision_count", "expected"), [(3, "step"), (4, "full")])
def test_stale_site_fetches_a_chain_if_it_is_smaller(int8, downloads, revision_count, expected):
    stale_client, *clients = int8.add_clients(4)
    stale_client.fetch_version(timeout=TIMEOUT)
    run_round(int8, clients)
    for seed in range(1, revision_count):
        run_round(int8, clients, seed, counts={"fusion": 1})
    downloads.clear()

    version = stale_client.fetch_version(timeout=TIMEOUT)

    assert {download for download in downloads if download[1] == "parameter"} == {
        ("fusion", "parameter", expected),
        ("encoder.xray", "parameter", "step"),
    }
    assert_equals_full_download(int8, version)


def test_corrupt_base_falls_back_to_the_full_chunk(int8, downloads):
    clients = int8.add_clients(3)
    run_round(int8, clients)
    [path] = (clients[0].directory / "cache").glob("*.chunks")
    with path.open("r+b") as file:
        file.write(b"corrupt")
    downloads.clear()

    version = clients[0].fetch_version(timeout=TIMEOUT)

    assert ("fusion", "parameter", "full") in downloads
    assert ("encoder.xray", "parameter", "full") not in downloads
    assert_equals_full_download(int8, version)


def test_rollback_restores_the_bytes_and_steps_continue_from_them(int8, downloads):
    clients = int8.add_clients(3)
    run_round(int8, clients)
    restored, _ = run_round(int8, clients, seed=1)
    clients[0].fetch_version(timeout=TIMEOUT)

    int8.cluster.operator.roll_back(restored.number)
    base, _ = run_round(int8, clients, seed=2)
    downloads.clear()
    version = clients[0].fetch_version(timeout=TIMEOUT)

    assert base.tensors["fusion.weight"].tobytes() == restored.tensors["fusion.weight"].tobytes()
    assert ("fusion", "parameter", "full") not in downloads
    assert_equals_full_download(int8, version)


@pytest.mark.parametrize(
    ("value", "expected_detail"), [(np.nan, "has a NaN"), (3.4e38, "overflows the upload encoding")]
)
def test_client_names_the_tensor_that_cannot_be_encoded(int8, value, expected_detail):
    [client] = int8.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    tensors = add_noise(base, 0)
    tensors["fusion.bias"][3] = value

    with pytest.raises(UpdateRefusedError, match=f"'fusion.bias' {expected_detail}") as error:
        client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)

    assert error.value.reason == "non_finite_value"


@pytest.mark.parametrize("scale", [np.nan, np.inf, -1, 3e38])
def test_server_refuses_a_malformed_scale(int8, scale):
    [client], site = int8.add_clients(1), int8.add_raw_site()
    plan = site.submit_declaration(
        site.build_declaration(client.fetch_version(timeout=TIMEOUT).id, {"fusion": 1})
    ).plan
    chunks = site.layout.blocks["fusion"].chunks
    frames = [Frame(chunk.index, memoryview(bytearray(chunk.max_upload_bytes))) for chunk in chunks]
    frames[-1].payload[:4] = np.float32(scale).tobytes()

    with pytest.raises(RequestError, match=f"expected {chunks[0].max_upload_bytes}"):
        site.send_frames(plan, site.build_frames(plan.grant.declaration, 0))
    site.send_frames(plan, frames)

    assert site.report_completion(plan, frames).refusal.reason == "non_finite_value"


def test_bfloat16_uploads_with_lossless_downloads(tmp_path):
    with start_federation(tmp_path, "bfloat16", "float32") as federation:
        clients = federation.add_clients(3)
        base, tensor_sets = run_round(federation, clients)

        assert_is_near_mean(base, clients[0].fetch_version(timeout=TIMEOUT), tensor_sets, 2**-8)
        assert '"step"' not in federation.cluster.operator.get_record(1).manifest_json


def test_steps_follow_the_server_optimizer(tmp_path):
    with start_federation(tmp_path, "float32", "int8", "nesterov") as federation:
        clients, velocity = federation.add_clients(3), 0
        for seed in range(2):
            base, tensor_sets = run_round(federation, clients, seed)
            old = np.float64(base.tensors["fusion.weight"])
            delta = np.mean([tensors["fusion.weight"] for tensors in tensor_sets], axis=0) - old
            velocity = 0.5 * velocity + delta
        version = clients[0].fetch_version(timeout=TIMEOUT)

        step = delta + 0.5 * velocity
        tolerance = np.abs(step).max() / 254 + 1e-6
        np.testing.assert_allclose(version.tensors["fusion.weight"] - old, step, 0, tolerance)
        assert_equals_full_download(federation, version)


def test_new_workers_serve_stored_steps_and_a_lost_step_costs_only_bytes(tmp_path, downloads):
    with start_federation(tmp_path, "int8", "int8") as federation:
        cluster, clients = federation.cluster, federation.add_clients(3)
        run_round(federation, clients)
        data_directory = cluster.replicas[0].data_directory
        snapshot_digests = {payload.digest for payload in read_payloads(data_directory)}
        chunks = cluster.operator.get_record(1).manifest.blocks["fusion"].chunks
        lost_step = next(c.steps[-1] for c in chunks if c.steps and c.digest in snapshot_digests)
        corrupt_chunk(data_directory, lost_step.digest)
        for worker in cluster.workers:
            worker.kill()
            worker.start()
        downloads.clear()

        version = clients[0].fetch_version(timeout=TIMEOUT)

        assert {("fusion", "parameter", "full"), ("encoder.xray", "parameter", "step")} <= downloads
        assert_equals_full_download(federation, version)
