"""The default upload encoding, on real processes."""

import numpy as np
import pytest

from blockfed import Client
from blockfed.codec import kernels
from blockfed.model.codec import Encoding
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Frame
from blockfed.site.submission.outbox import OutboxRecord
from tests.cluster.federation import TIMEOUT, Federation, add_noise
from tests.cluster.test_exited_sites import restart_nodes

COUNTS = {"fusion": 1}

pytestmark = pytest.mark.skipif(not kernels.HAS_LOSSLESS_EXTENSION, reason="no C extension")


def read_outbox_record(directory):
    [path] = directory.glob("outbox/*.json")
    return OutboxRecord.decode(path.read_bytes())


def train_slightly(base, seed):
    tensors = add_noise(base, seed)
    for name in ("fusion.weight", "fusion.bias"):
        tensors[name] = base.tensors[name] + (tensors[name] - base.tensors[name]) / 100
    return tensors


def test_versions_have_the_same_bits_with_any_mix_of_encodings(tmp_path, monkeypatch):
    results, sent_bytes = [], []
    # The staging budget is below one round, so that some chunks are spilled.
    with Federation(tmp_path, replica_count=1, staging_memory_bytes=6000) as federation:
        clients = federation.add_clients(3)
        for lossless_count in (0, 1, 3):
            sent_bytes.append(0)
            submissions = []
            for index, client in enumerate(clients):
                monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", index < lossless_count)
                base = client.fetch_version(timeout=TIMEOUT)
                # Equal terms make the sum independent of their order.
                submission = client.submit_update(
                    base, train_slightly(base, 0), COUNTS, timeout=TIMEOUT
                )
                sent_bytes[-1] += sum(read_outbox_record(client.directory).sizes.values())
                submissions.append(submission)
            version = client.fetch_version(federation.close_round(), timeout=TIMEOUT)
            for submission in submissions:
                assert submission.wait(TIMEOUT).counted_blocks == ["fusion"]
            results.append(version.tensors["fusion.weight"].tobytes())
            federation.cluster.operator.roll_back(0)

    assert results == [results[0]] * 3
    assert results[0] != base.tensors["fusion.weight"].tobytes()
    assert sent_bytes[0] > sent_bytes[1] > sent_bytes[2]


@pytest.mark.parametrize("has_extension", [True, False])
def test_resubmission_in_another_encoding_is_a_retry(federation, monkeypatch, has_extension):
    directory, records = federation.enroll_site(["xray"]), []
    for is_native in (has_extension, not has_extension):
        monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", is_native)
        with Client(directory) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            client.submit_update(base, train_slightly(base, 0), COUNTS, timeout=TIMEOUT)
            records.append(read_outbox_record(directory))

    assert records[0] == records[1]


@pytest.mark.parametrize("upload", ["float32", "int8"])
def test_unchanged_chunks_are_empty_and_survive_a_restart(tmp_path, upload):
    tables = f'[encodings]\nupload = "{upload}"'
    with Federation(tmp_path, fusion=tables, replica_count=1) as federation:
        for client in federation.add_clients(3):
            base = client.fetch_version(timeout=TIMEOUT)
            tensors = {name: tensor.copy() for name, tensor in base.tensors.items()}
            tensors["fusion.bias"] += 1
            client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)
            sizes = sorted(read_outbox_record(client.directory).sizes.values())
            client.close()

        restart_nodes([*federation.cluster.replicas, *federation.cluster.workers])
        [reader] = federation.add_clients(1)
        version = reader.fetch_version(federation.close_round(), timeout=TIMEOUT)

        assert len(sizes) > 1
        assert not any(sizes[:-1])
        actual, expected = version.tensors["fusion.bias"], base.tensors["fusion.bias"] + 1
        np.testing.assert_allclose(actual, expected, atol=1e-5)
        assert version.tensors["fusion.weight"].tobytes() == base.tensors["fusion.weight"].tobytes()


def test_server_refuses_a_malformed_payload_and_an_undeclared_encoding(federation):
    [client] = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)

    def declare_update(encoding):
        site = federation.add_raw_site()
        declaration = site.build_declaration(base.id, COUNTS).replace(encoding=encoding)
        frames = [
            Frame(index, payload[:-8]) for index, payload, _ in site.build_frames(declaration, 0)
        ]
        return site, site.submit_declaration(declaration).plan, frames

    site, plan, frames = declare_update(Encoding.FLOAT32)
    with pytest.raises(RequestError, match="declared encoding: float32"):
        site.send_frames(plan, frames)
    declaration = plan.grant.declaration.replace(encoding=Encoding.INT8)
    refusal = federation.add_raw_site().submit_declaration(declaration).refusal
    assert refusal.detail == "the update has the encoding int8; expected float32"
    site, plan, frames = declare_update(Encoding.LOSSLESS)
    site.send_frames(plan, frames)

    assert site.report_completion(plan, frames).refusal.reason == "non_finite_value"
