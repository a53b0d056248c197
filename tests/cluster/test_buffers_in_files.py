"""Derived and frozen buffers at a site that uses neither PyTorch loop."""

import json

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
model = { buffers = ["*_u", "*_v"], frozen_statistics = ["norm.*"] }
blocks = [{ name = "all", tensors = ["*"] }]
"""
# The vectors are no estimates for this weight, and have the larger product with its transpose.
SPECTRAL_TENSORS = {
    "weight_orig": np.array([[1, 4, 0], [0, 0, 0], [0, 3, 0]], np.float32),
    "weight_u": np.array([0, 0.3, 0.4], np.float32),
    "weight_v": np.array([0.5, 0, 0], np.float32),
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    directory = tmp_path_factory.mktemp("buffers")
    statistics = {f"norm.running_{x}": np.full(4, 0.1, np.float32) for x in ("mean", "var")}
    paths = write_init_inputs(directory, CONFIG, SPECTRAL_TENSORS | statistics)
    with LocalCluster(*paths, directory, 1, 1) as cluster, Client(cluster.enroll_site("a")) as site:
        yield site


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
