"""The wide chunks that a site adds when the leader announces none."""

import json
import uuid

import numpy as np
import pytest

from blockfed import Client
from blockfed.site.privacy.masking import fetch_masking_parameters
from blockfed.testing import LocalCluster
from tests.support import write_init_inputs

TIMEOUT = 60
CHUNK_VALUE_COUNT = 1 << 16
CONFIG = f"""
name = "wide"
rounds = {{ duration_seconds = 3600 }}
cluster = {{ chunk_bytes = {4 * CHUNK_VALUE_COUNT}, batch_delay_seconds = 0.02 }}
secure_aggregation = {{ enabled = true }}
blocks = [{{ name = "trunk", tensors = ["t.*"] }}, {{ name = "head", tensors = ["head"] }}]
"""
CHUNK_COUNTS = {"t.0.bias": 1, "t.0.weight": 2, "t.1.bias": 1, "t.1.weight": 2, "head": 1}
EXAMPLE_COUNT = 1000
UNIT = 2**-9 / EXAMPLE_COUNT


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wide")
    tensors = {name: np.zeros(n * CHUNK_VALUE_COUNT, "f4") for name, n in CHUNK_COUNTS.items()}
    with LocalCluster(*write_init_inputs(directory, CONFIG, tensors), directory, 1, 1) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("units", "policy", "expected_word_counts"),
    [
        pytest.param({"t.0.bias": 0.4}, "", [2, 1, 1, 2, 1, 1, 1], id="first_bias"),
        pytest.param({"t.1.bias": 31.4}, "", [2, 1, 1, 2, 1, 1, 1], id="second_bias"),
        pytest.param({"t.1.weight": 0.4}, "", [1, 2, 2, 1, 2, 2, 1], id="weight"),
        pytest.param({"t.0.bias": 33}, "", [1] * 7, id="large"),
        pytest.param({"head": 31.4}, "", [1, 1, 1, 1, 1, 1, 2], id="head"),
        # The sizes must not distinguish an unchanged tensor from a small one.
        pytest.param({"head": 0}, "", [1, 1, 1, 1, 1, 1, 2], id="unchanged_head"),
        pytest.param({"t.0.bias": 0}, "", [2, 1, 1, 2, 1, 1, 1], id="unchanged_bias"),
        pytest.param({"t.1.weight": 0}, "", [1, 2, 2, 1, 2, 2, 1], id="unchanged_weight"),
        pytest.param({}, "fixed_upload_size = true\n", [2] * 7, id="fixed_upload_size"),
    ],
)
def test_small_tensor_is_exact_and_not_identified(
    cluster, monkeypatch, units, policy, expected_word_counts
):
    async def fetch_narrow_parameters(*arguments):
        return (await fetch_masking_parameters(*arguments)).replace(wide_chunks="")

    monkeypatch.setattr("blockfed.site.site.fetch_masking_parameters", fetch_narrow_parameters)
    for _ in range(3):
        directory = cluster.enroll_site(uuid.uuid4().hex)
        (directory / "policy.toml").write_text(policy + (directory / "policy.toml").read_text())
        with Client(directory) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            trained = {n: v + UNIT * units.get(n, 100) for n, v in base.tensors.items()}
            counts = dict.fromkeys(("trunk", "head"), EXAMPLE_COUNT)
            client.submit_update(base, trained, counts, timeout=TIMEOUT)
        (path,) = directory.glob("outbox/*.json")
        sizes = json.loads(path.read_text())["sizes"]
        assert [
            sizes[key] // 4 // CHUNK_VALUE_COUNT for key in sorted(sizes)
        ] == expected_word_counts

    with Client(directory) as client:
        version = client.fetch_version(cluster.close_round(TIMEOUT), timeout=TIMEOUT)
    for name, expected in trained.items():
        tolerance = UNIT * (0.001 if units.get(name, 100) < 32 else 0.51)
        np.testing.assert_allclose(version.tensors[name], expected, rtol=0, atol=tolerance)
