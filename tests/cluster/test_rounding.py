"""A trainer's precision adds nothing to its update."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from blockfed import Client
from blockfed.site.updates.changes import ChangeKind, classify_change
from blockfed.site.updates.rounding import round_base
from blockfed.testing import LocalCluster
from tests.support import write_init_inputs

CONFIG = """
name = "rounding"
rounds = { min_contributors = 1, duration_seconds = 600 }
cluster = { chunk_bytes = 4096 }
blocks = [{ name = "model", tensors = ["*"] }]
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, generator = tmp_path_factory.mktemp("rounding"), np.random.default_rng(0)
    tensors = {
        "trained": generator.normal(size=2049).astype(np.float32),
        "frozen": generator.normal(size=2049).astype(np.float32),
        "frozen_float16": generator.normal(size=50).astype(np.float16),
        "frozen_bfloat16": (1e-6 * generator.normal(size=50)).astype(bfloat16),
        "scalar": np.array(0.1, np.float32),
        "norm.running_var": generator.uniform(size=50).astype(np.float32),
    }
    paths = write_init_inputs(directory, CONFIG, tensors)
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("training_dtype", "submitted_dtype"),
    [
        (bfloat16, bfloat16),
        (bfloat16, np.float32),
        (bfloat16, np.float64),
        (np.float16, np.float16),
        (np.float16, np.float32),
        (np.float64, np.float64),
    ],
)
def test_only_training_is_committed(cluster, training_dtype, submitted_dtype):
    name = f"{training_dtype.__name__}-{submitted_dtype.__name__}"
    with Client(cluster.enroll_site(name)) as client:
        first = base = client.fetch_version(timeout=60)
        expected = first.tensors["trained"].copy()
        for _ in range(3):
            tensors = {name: array.astype(training_dtype) for name, array in base.tensors.items()}
            loaded = tensors["trained"].astype(np.float64)
            tensors["trained"][:2000] += training_dtype(0.03)
            expected += tensors["trained"].astype(np.float64) - loaded
            tensors = {name: array.astype(submitted_dtype) for name, array in tensors.items()}
            client.submit_update(base, tensors, {"model": 1}, timeout=60)
            cluster.close_round()
            base = client.wait_for_version(base.number, timeout=60)

    np.testing.assert_allclose(base.tensors["trained"], expected, rtol=0, atol=1e-6)
    for name in first.tensors.keys() - {"trained"}:
        np.testing.assert_array_equal(base.tensors[name], first.tensors[name], name)


@pytest.mark.parametrize("scale", [1e-7, 1, 1e3])
@pytest.mark.parametrize("size", [1, 3, 5000])
@pytest.mark.parametrize(
    "dtypes", [(bfloat16,), (np.float16,), (bfloat16, np.float32), (np.float16, np.float64)]
)
def test_untrained_tensor_has_no_delta(scale, size, dtypes):
    for seed in range(20):
        values = base = np.random.default_rng(seed).normal(0, scale, size).astype(np.float32)
        for dtype in dtypes:
            values = values.astype(dtype)

        np.testing.assert_array_equal(round_base(base, values), values.astype(np.float32))


@pytest.mark.parametrize(
    "replace_values",
    [np.zeros_like, np.ones_like, np.sign, lambda base: np.arange(base.size, dtype="f4") % 100],
)
def test_exact_float32_values_are_not_taken_as_rounded(replace_values):
    base = np.random.default_rng(0).normal(1, 0.7, 5000).astype(np.float32)

    np.testing.assert_array_equal(round_base(base, replace_values(base)), base)


@pytest.mark.parametrize("size", [3, 5000])
@pytest.mark.parametrize("dtypes", [(bfloat16, np.float16), (np.float16, bfloat16)])
@pytest.mark.parametrize("is_converted", [False, True])
def test_cast_to_both_half_dtypes_is_no_change(size, dtypes, is_converted):
    for seed in range(20):
        base = np.random.default_rng(seed).normal(0, 0.02, size).astype(np.float32)
        values = base.astype(dtypes[0]).astype(np.float32).astype(dtypes[1])
        values = values.astype(np.float32) if is_converted else values

        np.testing.assert_array_equal(round_base(base, values), values.astype(np.float32))
        assert classify_change(base, values).kind is ChangeKind.NONE


@pytest.mark.parametrize(("size", "deviation"), [(768, 0.004), (5, 0.5)])
@pytest.mark.parametrize("trained_count", [1, 768])
def test_tensor_with_few_distinct_values_loses_its_rounding(size, deviation, trained_count):
    base = np.random.default_rng(0).normal(1, deviation, size).astype(np.float32)
    loaded = base.astype(bfloat16)
    trained = loaded.copy()
    trained[:trained_count] += bfloat16(2**-7)

    np.testing.assert_array_equal(round_base(base, trained.astype("f4")), loaded.astype("f4"))


@pytest.mark.parametrize("value", [259, 2051])  # the next integer is its cast to 16 bits
def test_float32_increment_is_not_taken_as_rounded(value):
    base = np.full(1000, value, np.float32)

    np.testing.assert_array_equal(round_base(base, base + 1), base)
