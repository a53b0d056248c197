"""Encodings that the operator changes on a running federation, on real processes."""

import numpy as np
import pytest

from blockfed import Client
from blockfed.codec import kernels
from blockfed.protocol.errors import RequestError
from blockfed.site.submission.outbox import OutboxRecord
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT, RawSite, add_noise
from tests.operations.proxy import Proxy
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "encodings"
rounds = { duration_seconds = 3600, min_contributors = 1, max_norm_ratio = inf }
cluster = { chunk_bytes = 1048576, batch_delay_seconds = 0.1 }
blocks = [{ name = "all", tensors = ["*"] }]
"""
COUNTS = {"all": 1}
VALUE_COUNT = 3_000_001


def start_cluster(directory, settings="", **options):
    values = np.random.default_rng(0).normal(0, 0.04, VALUE_COUNT).astype(np.float32)
    tensors = {"adapter": values[:1000], "weight": values[1000:]}
    inputs = write_init_inputs(directory, CONFIG + settings, tensors)
    return LocalCluster(*inputs, directory, 1, 2, partitionable=False, **options)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("encodings")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client(cluster.enroll_site("site")) as client:
        yield client


def set_encodings(cluster, upload, download=None):
    values = {"encodings.upload": upload, "encodings.download": download}
    return cluster.operator.change_settings(values, TIMEOUT)


def submit_noise(client, seed=0):
    """Return the submission and the weight's delta."""
    base = client.fetch_version(timeout=TIMEOUT)
    tensors = add_noise(base, [base.number, seed], 1e-3)
    submission = client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)
    return submission, tensors["weight"] - base.tensors["weight"]


def read_upload_size(client, submission):
    path = client.directory / "outbox" / f"{submission.update_id}.json"
    return sum(OutboxRecord.decode(path.read_bytes()).sizes.values())


def commit_round(cluster):
    """Return each site's encoding in the ledger, and the new version's chunks."""
    record = cluster.operator.get_record(cluster.close_round(TIMEOUT))
    encodings = {update.site: update.encoding.precision for update in record.ledger.updates}
    return encodings, record.manifest.blocks["all"].chunks


def test_command_switches_both_directions_to_int4_and_back(cluster, client):
    def set_config(*assignments):
        arguments = "config", "set", *assignments, "--directory", cluster.federation_directory
        return run_blockfed(*arguments, check=True).stdout

    output = set_config("encodings.upload=INT4", "encodings.download=int4")
    base = client.fetch_version(timeout=TIMEOUT)
    submission, delta = submit_noise(client)
    upload_size = read_upload_size(client, submission)
    encodings, chunks = commit_round(cluster)
    step = client.fetch_version(timeout=TIMEOUT).tensors["weight"] - base.tensors["weight"]

    assert "encodings.upload = int4\nencodings.download = int4" in output
    assert encodings == {"site": "int4"}
    assert upload_size == sum(chunk.steps[-1].size for chunk in chunks) < 4 * VALUE_COUNT / 7.5
    assert not any(chunk.step for chunk in chunks)  # a 0.2.0 site would decode it as int8
    assert 1 / 30 < np.abs(step - delta).max() / np.abs(delta).max() < 1 / 13.9
    output = set_config('encodings.upload=["int4", "lossless"]', "encodings.download=default")
    assert "encodings.upload = float32,int4\nencodings.download = float32" in output
    submit_noise(client)
    assert commit_round(cluster)[0] == {"site": "float32"}


def test_slow_site_selects_a_smaller_encoding_for_its_first_update(cluster, client, monkeypatch):
    set_encodings(cluster, ["lossless", "int4"])
    directory = cluster.enroll_site("slow")
    with Client(directory) as unlimited_client:
        base = unlimited_client.fetch_version(timeout=TIMEOUT)
    # Lossless would take 50 s, and int4 takes 8 s.
    with Proxy([node.address.port for node in cluster.nodes], bytes_per_second=2e5) as proxy:
        for name, value in proxy.environment.items():
            monkeypatch.setenv(name, value)
        with Client(directory) as slow_client:
            cluster.close_round(TIMEOUT)
            cluster.operator.change_settings({"rounds.duration_seconds": 45}, TIMEOUT)
            deltas = [
                submit_noise(site, seed)[1] for seed, site in enumerate([slow_client, client])
            ]
            encodings, _ = commit_round(cluster)
    cluster.operator.change_settings({"rounds.duration_seconds": 3600}, TIMEOUT)

    assert encodings == {"slow": "int4", "site": "float32"}
    step = client.fetch_version(timeout=TIMEOUT).tensors["weight"] - base.tensors["weight"]
    np.testing.assert_allclose(step, np.mean(deltas, 0), 0, np.abs(deltas[0]).max() / 27.9)


def test_change_loses_no_update_and_a_retry_in_another_encoding_counts_once(cluster, client):
    set_encodings(cluster, "int8")
    base = client.fetch_version(timeout=TIMEOUT)
    set_encodings(cluster, "bfloat16")
    tensors = add_noise(base, 0, 1e-3)

    first = client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)
    retry = client.submit_update(client.fetch_version(), tensors, COUNTS, timeout=TIMEOUT)

    assert commit_round(cluster)[0] == {"site": "int8"}
    assert retry.update_id == first.update_id
    with RawSite(cluster.enroll_site("raw")) as site:
        declaration = site.build_declaration(client.fetch_version(timeout=TIMEOUT).id, COUNTS)
        refusal = site.submit_declaration(declaration.replace(encoding=first.encoding)).refusal
    assert refusal.detail == "the update has the encoding int8; expected bfloat16"


@pytest.mark.skipif(not kernels.HAS_LOSSLESS_EXTENSION, reason="no C extension")
@pytest.mark.parametrize(
    ("upload", "download"),
    [("lossless", None), ("bfloat16", None), ("int8", None), ("int4", "int4")],
)
def test_frozen_tensor_costs_no_bytes_even_in_an_adapters_chunk(cluster, client, upload, download):
    set_encodings(cluster, upload, download)
    _, old_chunks = commit_round(cluster)
    base = client.fetch_version(timeout=TIMEOUT)
    tensors = {**base.tensors, "adapter": add_noise(base, base.number, 1e-3)["adapter"]}

    submission = client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)

    assert read_upload_size(client, submission) < 1.2 * tensors["adapter"].nbytes
    _, chunks = commit_round(cluster)
    assert chunks[1:] == old_chunks[1:]
    assert chunks[0].steps[-1].base_digest == old_chunks[0].digest
    assert chunks[0].steps[-1].size < 1.2 * tensors["adapter"].nbytes


@pytest.mark.parametrize(
    ("upload", "download", "expected"),
    [("int2", None, "'int4'"), ([], None, "at least 1"), (None, "bfloat16", "encodings.download")],
)
def test_invalid_encodings_are_refused(cluster, upload, download, expected):
    with pytest.raises(RequestError, match=expected):
        set_encodings(cluster, upload, download)


def test_encoding_that_exceeds_the_staging_budgets_is_refused(tmp_path):
    budgets = {"staging_memory_bytes": 2 * VALUE_COUNT, "staging_disk_bytes": 0}
    with start_cluster(tmp_path, 'encodings.upload = "int4"', **budgets) as cluster:
        with pytest.raises(RequestError, match="exceeds the staging budgets"):
            set_encodings(cluster, ["int4", "lossless"])

        assert cluster.operator.get_status(TIMEOUT).settings.encodings.upload == ("int4",)
