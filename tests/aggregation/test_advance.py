"""The finalization in one native pass has the bits of its definition."""

import numpy as np
import pytest

from blockfed.codec import kernels
from blockfed.codec.advance import StepInputs, advance_in_passes, advance_values
from blockfed.model.codec import Encoding
from tests.aggregation.test_kernels import SIZES, generate_values, select_numpy

pytestmark = pytest.mark.skipif(not kernels.IS_NATIVE, reason="the C extension is not built")
LOSSY_ENCODINGS = pytest.mark.parametrize(
    "encoding", [Encoding.INT8, Encoding.INT4, Encoding.TERNARY]
)


def list_contents(result):
    step, velocity, largest_velocity, residual = result
    arrays = step.values, step.payload.content, velocity, residual
    magnitudes = step.largest_magnitude, largest_velocity
    return [*(None if a is None else bytes(a) for a in arrays), step.payload.encoding, *magnitudes]


@LOSSY_ENCODINGS
@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("has_residual", [False, True])
@pytest.mark.parametrize("momentum", ["none", "initial", "later"])
def test_one_pass_equals_numpy(monkeypatch, encoding, size, has_residual, momentum):
    base, total, residual, velocity = (generate_values(size, seed) for seed in range(4))
    inputs = StepInputs(
        base,
        total,
        37.3,
        0.7,
        residual if has_residual else None,
        None if momentum == "none" else 0.9,
        velocity if momentum == "later" else None,
    )
    originals = [values.copy() for values in (base, total, residual, velocity)]

    actual = advance_values(inputs, encoding)
    select_numpy(monkeypatch)
    expected = advance_in_passes(inputs, encoding)

    assert list_contents(actual) == list_contents(expected)
    assert actual.step.squared_norm == pytest.approx(
        expected.step.squared_norm, rel=1e-4, abs=1e-30
    )
    np.testing.assert_array_equal(originals, [base, total, residual, velocity])


@LOSSY_ENCODINGS
def test_zero_step_keeps_the_values_and_leaves_no_residual(encoding):
    base = np.linspace(1, 2, 1000, dtype=np.float32)

    result = advance_values(StepInputs(base, np.zeros_like(base), 3, 1, None), encoding)

    assert result.step.values.tobytes() == base.tobytes()
    assert result.residual is None


@LOSSY_ENCODINGS
@pytest.mark.parametrize("index", [0, 299])
@pytest.mark.parametrize("value", [np.nan, -np.inf, 3e38])
def test_one_pass_reports_a_non_finite_result(encoding, value, index):
    base, total, velocity = np.ones((3, 300), np.float32)
    total[index] = velocity[index] = value

    result = advance_values(StepInputs(base, total, 1, 1, None, 0.9, velocity), encoding)

    assert not np.isfinite(result.step.largest_magnitude)
    assert not np.isfinite(result.largest_velocity)


@LOSSY_ENCODINGS
@pytest.mark.parametrize("name", ["total", "residual", "velocity"])
def test_one_pass_refuses_an_array_of_another_size(encoding, name):
    values = np.ones(300, np.float32)
    inputs = StepInputs(values, values, 1, 1, values, 0.9, values)._replace(**{name: values[1:]})

    with pytest.raises(ValueError, match="300 values"):
        advance_values(inputs, encoding)
