"""Derived and frozen buffers at a site that uses neither PyTorch loop."""

import json
import uuid

import ml_dtypes
import numpy as np
import pytest

from blockfed import Client, ConfigurationError
from blockfed.client.derived_buffers import recompute_arrays
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT
from tests.support import write_init_inputs

CONFIG = """
name = "buffers"
rounds = { min_contributors = 1 }
model = { buffers = ["*_u", "*_v"], frozen_statistics = ["norm.*", "wide.*", "encoder.*"] }
blocks = [
    { name = "all", tensors = ["weight*", "norm.*", "wide.*"] },
    { name = "encoder", tensors = ["encoder.*"], modalities = ["pathology"] },
]
"""
# The vectors are no estimates for this weight, and have the larger product with its transpose.
SPECTRAL_TENSORS = {
    "weight_orig": np.array([[1, 4, 0], [0, 0, 0], [0, 3, 0]], np.float32),
    "weight_u": np.array([0, 0.3, 0.4], np.float32),
    "weight_v": np.array([0.5, 0, 0], np.float32),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("buffers")
    statistics = {f"norm.running_{x}": np.full(4, 0.1, np.float32) for x in ("mean", "var")}
    variances = np.random.default_rng(0).uniform(0.01, 4, 20_000).astype(np.float32)
    for prefix in ("wide", "encoder"):
        statistics |= {
            f"{prefix}.{x}": variances for x in ("weight", "running_mean", "running_var")
        }
    paths = write_init_inputs(directory, CONFIG, SPECTRAL_TENSORS | statistics)
    with LocalCluster(*paths, directory, 1, 1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.enroll_site(uuid.uuid4().hex, [])) as client:
        yield client


def assert_vectors_give_the_norm(tensors, output_axis=0):
    matrix = np.moveaxis(tensors["weight_orig"], output_axis, 0)
    product = tensors["weight_u"] @ matrix @ tensors["weight_v"]
    assert product == pytest.approx(np.linalg.norm(matrix, 2), rel=1e-4)


def test_version_has_the_singular_vectors(client):
    assert_vectors_give_the_norm(client.fetch_version(timeout=TIMEOUT).tensors)


@pytest.mark.parametrize("output_axis", [None, 0, 1])
def test_square_weight_has_the_recorded_or_the_default_axis(output_axis):
    axes = {} if output_axis is None else {"weight_u": output_axis}
    metadata = {"blockfed.spectral_axes": json.dumps(axes)}

    assert_vectors_give_the_norm(recompute_arrays(SPECTRAL_TENSORS, metadata), output_axis or 0)


def test_changed_frozen_statistics_are_refused_but_rounded_ones_are_not(client):
    base = client.fetch_version(timeout=TIMEOUT)
    rounded = {name: (x + 0).astype(ml_dtypes.bfloat16) for name, x in base.tensors.items()}
    base.tensors["norm.running_var"] *= 1.001

    with pytest.raises(ConfigurationError, match=r"freezes the statistics 'norm\.running_var'"):
        client.submit_update(base, base.tensors, {"all": 1}, timeout=TIMEOUT)
    client.submit_update(base, rounded, {"all": 1}, timeout=TIMEOUT)


@pytest.mark.parametrize(
    ("decay", "trained_dtype", "saved_dtype"),
    [
        (0.9, np.float32, np.float32),
        (0.9, ml_dtypes.bfloat16, np.float32),
        (0.9999, np.float32, np.float16),
        (0.999, np.float32, np.float32),
        (0.9999, np.float32, np.float32),
    ],
)
def test_moving_average_of_frozen_statistics_is_accepted(client, decay, trained_dtype, saved_dtype):
    base = client.fetch_version(timeout=TIMEOUT)
    average = variances = base.tensors["wide.running_var"].astype(trained_dtype).astype(np.float32)
    for _ in range(5000):
        average = decay * average + (1 - decay) * variances
    average = average.astype(saved_dtype)
    assert not np.array_equal(average, variances.astype(saved_dtype))

    tensors = base.tensors | {"wide.running_var": average}
    client.submit_update(base, tensors, {"all": 1}, timeout=TIMEOUT)


def test_frozen_statistics_are_checked_only_for_the_modalities_of_the_site(cluster, client):
    def submit_update(client):
        base = client.fetch_version(timeout=TIMEOUT)
        tensors = base.tensors | {"encoder.running_var": base.tensors["encoder.running_var"] + 1}
        client.submit_update(base, tensors, {"all": 1}, timeout=TIMEOUT)

    submit_update(client)
    with (
        Client(cluster.enroll_site("pathology", ["pathology"])) as pathology_client,
        pytest.raises(ConfigurationError, match=r"freezes the statistics 'encoder\.running_var'"),
    ):
        submit_update(pathology_client)


def test_quantizer_that_has_never_run_keeps_its_grid():
    arrays = {
        "fake_quant_enabled": np.ones(1, np.uint8),
        "scale": np.ones(1, np.float32),
        "zero_point": np.zeros(1, np.int32),
        "activation_post_process.min_val": np.empty(0, np.float32),
        "activation_post_process.max_val": np.empty(0, np.float32),
    }
    result = recompute_arrays(arrays, {"blockfed.quantizers": json.dumps({"": [0, 255]})})

    assert (result["scale"].tolist(), result["zero_point"].tolist()) == ([1], [0])
