"""Small errors that remain after a fix. See docs/known-issues.md."""

import numpy as np
import pytest

from blockfed.site.updates.master_weights import infer_base_dtype
from blockfed.site.updates.rounding import round_base
from tests.client.test_master_weights import SCHEMA, draw_tensors, round_tensors

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_float32_step_onto_the_16_bit_cast_is_training():
    base = np.full(1000, 1.001, np.float32)
    trained = base.astype(np.float16).astype(np.float32)

    np.testing.assert_array_equal(round_base(base, trained), base)


def test_cast_of_master_weights_is_inferred_after_large_steps():
    generator = np.random.default_rng(0)
    base, steps = draw_tensors(generator, 1, 0.1), draw_tensors(generator, 0, 0.03)
    masters = {name: x + steps[name] for name, x in round_tensors(base, "BF16").items()}

    assert infer_base_dtype(SCHEMA, base.get, masters, ["model"]) == "BF16"


def test_cast_of_master_weights_is_inferred_for_a_tiny_model():
    generator = np.random.default_rng(0)
    base, steps = draw_tensors(generator, 1, 0.1), draw_tensors(generator, 0, 1e-6)
    masters = {"small": round_tensors(base, "BF16")["small"] + steps["small"]}

    assert infer_base_dtype(SCHEMA, base.get, masters, ["model"]) == "BF16"
