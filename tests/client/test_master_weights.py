"""Master weights that started from a 16-bit cast are told from training in float32."""

import itertools

import numpy as np
import pytest

from blockfed.model.config import parse_config
from blockfed.model.dtypes import get_dtype
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.site.updates.master_weights import UnroundedTensors, infer_base_dtype

SIZES = {"weight": 4096, "gain": 1024, "small": 4}
SCHEMA = build_schema(
    parse_config('name = "masters"\nblocks = [{ name = "model", tensors = ["*"] }]'),
    {name: TensorHeader(dtype="F32", shape=(size,)) for name, size in SIZES.items()},
)


def draw_tensors(generator, mean, deviation):
    return {name: generator.normal(mean, deviation, n).astype("f4") for name, n in SIZES.items()}


def round_tensors(tensors, dtype):
    return {name: x.astype(get_dtype(dtype)).astype("f4") for name, x in tensors.items()}


@pytest.mark.parametrize(("dtype", "step"), [("BF16", 1e-6), ("BF16", 1e-3), ("F16", 1e-4)])
def test_cast_is_inferred_and_removed_from_every_tensor(dtype, step):
    generator = np.random.default_rng(0)
    base, steps = draw_tensors(generator, 1, 0.1), draw_tensors(generator, 0, step)
    masters = {name: x + steps[name] for name, x in round_tensors(base, dtype).items()}

    assert infer_base_dtype(SCHEMA, base.get, masters, ["model"]) == dtype
    tensors = UnroundedTensors(SCHEMA, base.get, masters, dtype, is_inferred=True)
    for name, values in tensors.items():
        np.testing.assert_allclose(values - base[name], steps[name], atol=2e-7, rtol=0)


def test_tensor_that_was_not_cast_stays_as_it_is():
    base = draw_tensors(np.random.default_rng(0), 1, 0.1)
    masters = round_tensors(base, "BF16") | {"gain": base["gain"] + np.float32(1e-5)}

    tensors = UnroundedTensors(SCHEMA, base.get, masters, "BF16", is_inferred=True)

    assert np.array_equal(tensors["gain"], masters["gain"])
    assert np.array_equal(tensors["weight"], base["weight"])


@pytest.mark.parametrize(("mean", "deviation"), [(0, 0.02), (1, 0.1), (1, 0)])
@pytest.mark.parametrize("has_equal_steps", [False, True], ids=["sgd", "first step of adam"])
def test_training_that_returns_to_a_16_bit_checkpoint_is_no_cast(mean, deviation, has_equal_steps):
    generator = np.random.default_rng(0)
    checkpoint = round_tensors(draw_tensors(generator, mean, deviation), "BF16")
    for size, reversed_share in itertools.product(np.geomspace(1e-6, 1e-2, 25), (0, 0.6, 1, 1.5)):
        base, trained = {}, {}
        for name, draws in draw_tensors(generator, 0, 1).items():
            step = size * (np.sign(draws) if has_equal_steps else draws)
            noise = generator.normal(0, size / 100, len(step))
            base[name] = (checkpoint[name] + step).astype("f4")
            trained[name] = (base[name] - reversed_share * step + noise).astype("f4")

        assert infer_base_dtype(SCHEMA, base.get, trained, ["model"]) is None, (
            size,
            reversed_share,
        )
