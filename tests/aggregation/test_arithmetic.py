import math

import numpy as np
import pytest

from blockfed.aggregation.optimizers import advance_chunk
from blockfed.aggregation.weights import average_metrics
from blockfed.codec.kernels import compute_squared_norm, encode_values, fold_payloads
from blockfed.model.codec import Encoding
from blockfed.model.config import BlockConfig
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind


@pytest.mark.parametrize("size", [1, 1000, 70_001])
@pytest.mark.parametrize("input_count", [1, 3, 9])
def test_fold_equals_float64_and_leaves_the_parent_unchanged(size, input_count):
    parent, *inputs = np.random.default_rng(size).normal(size=(input_count + 1, size)).astype("f4")
    weights, original = np.arange(1.5, input_count + 1.5), parent.copy()

    result = fold_payloads(parent, list(zip(map(encode_values, inputs), weights, strict=True)))

    np.testing.assert_allclose(result, original + weights @ np.float64(inputs), atol=2e-5)
    assert np.array_equal(parent, original)


@pytest.mark.parametrize(("value", "is_finite"), [(3e38, True), (np.inf, False), (np.nan, False)])
def test_squared_norm_is_finite_exactly_for_finite_values(value, is_finite):
    assert math.isfinite(compute_squared_norm(np.float32([1, value]))) == is_finite


def test_adam_follows_its_recurrence():
    config = BlockConfig(name="b", tensors=("*",), optimizer="adam", learning_rate=0.1)
    chunk = Chunk(0, "b", TensorKind.PARAMETER, "F32", 0, 4, ())
    values, state, expected, first, second = np.float32([1]), (), 1, 0, 0
    for delta in (0.5, -0.2, 0.3):
        step = advance_chunk(config, chunk, values, state, np.float32([4 * delta]), 4)
        values, state = step.values, step.optimizer_state
        first, second = 0.9 * first + 0.1 * delta, 0.99 * second + 0.01 * delta**2
        expected += 0.1 * first / (math.sqrt(second) + 1e-3)

    assert values[0] == pytest.approx(expected, rel=1e-5)


def test_metrics_are_averaged_over_the_sites_that_report_them():
    means = average_metrics([({"loss": 1, "auc": 0.5}, 1), ({"loss": 3}, 3)])

    assert means == {"loss": 2.5, "auc": 0.5}


def test_mean_of_the_lowest_float16_value_is_that_value():
    chunk, counts = Chunk(0, "b", TensorKind.BUFFER, "F16", 0, 4, ()), (2523, 2705, 3849)
    values = np.float32([np.finfo(np.float16).min])
    total = None
    for count in counts:
        total = fold_payloads(total, [(encode_values(values), count)])
    assert total / np.float32(sum(counts)) < values

    step = advance_chunk(
        BlockConfig(name="b", tensors=("*",)), chunk, values, (), total, sum(counts)
    )

    assert step.values == values


def test_ternary_steps_near_the_float16_maximum_are_finite():
    config = BlockConfig(name="block", tensors=("*",))
    chunk = Chunk(0, "block", TensorKind.PARAMETER, "F16", 0, 4 * 4096, ())
    values, residual = np.zeros(4096, np.float32), None
    delta = np.random.default_rng(0).uniform(-65_000, 65_000, 4096).astype(np.float32)

    for _ in range(12):
        step = advance_chunk(config, chunk, values, (), delta, 1, Encoding.TERNARY, residual)
        values, residual, delta = step.values, step.residual, -0.001 * step.values

    assert np.abs(values).max() <= 65_504
    assert not advance_chunk(config, chunk, values, (), values, 1, Encoding.TERNARY, residual)
