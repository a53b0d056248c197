import numpy as np
import pytest
from ml_dtypes import bfloat16
from safetensors.numpy import save_file

from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.site.block_changes import BlockChange, BlockClassifier
from blockfed.site.exchange import TrainedFile

GENERATOR = np.random.default_rng(0)
BASE = {
    "weight": GENERATOR.normal(size=(40, 30)).astype(np.float32),
    "scale": np.ones(30, np.float32),
    "running_mean": GENERATOR.normal(size=30).astype(np.float32),
}
SCHEMA = build_schema(
    parse_config('name = "changes"\nblocks = [{ name = "model", tensors = ["*"] }]'),
    {name: TensorHeader(dtype="F32", shape=array.shape) for name, array in BASE.items()},
)
STEP = GENERATOR.normal(0, 1e-5, BASE["weight"].shape).astype(np.float32)


def classify_block(trained, is_explicit=False):
    classifier = BlockClassifier(SCHEMA, BASE.__getitem__, trained.__getitem__)
    return classifier.classify_block("model", is_explicit)


def decay_parameters(rate, step_count, dtype=np.float32):
    tensors = {name: BASE[name].astype(dtype) for name in ("weight", "scale")}
    for _ in range(step_count):
        tensors = {
            name: (array * np.float32(1 - rate)).astype(dtype) for name, array in tensors.items()
        }
    return tensors


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, BlockChange.NONE),
        (
            {name: array.astype(bfloat16).astype("f4") for name, array in BASE.items()},
            BlockChange.NONE,
        ),
        (decay_parameters(1e-6, 1000), BlockChange.DECAY),
        (decay_parameters(1e-5, 1), BlockChange.DECAY),
        (decay_parameters(0.01, 10, bfloat16), BlockChange.DECAY),
        ({"weight": BASE["weight"] - np.sign(BASE["weight"]) / 1000}, BlockChange.DECAY),
        ({"running_mean": BASE["running_mean"] + 1}, BlockChange.BUFFERS),
        (
            decay_parameters(0.01, 1) | {"running_mean": BASE["running_mean"] / 2},
            BlockChange.BUFFERS,
        ),
        ({"weight": BASE["weight"] + STEP}, BlockChange.TRAINED),
        ({"weight": decay_parameters(1e-3, 1)["weight"] + STEP}, BlockChange.TRAINED),
        ({"scale": BASE["scale"] - np.float32(0.1)}, BlockChange.TRAINED),
        ({"weight": np.zeros_like(BASE["weight"])}, BlockChange.TRAINED),
        ({"weight": BASE["weight"] * np.nan}, BlockChange.TRAINED),
        ({"weight": BASE["weight"].T}, BlockChange.TRAINED),
    ],
)
def test_change_is_classified(changes, expected):
    assert classify_block(BASE | changes) is expected


def test_explicit_count_declares_a_decayed_block():
    trained = BASE | decay_parameters(0.01, 1)

    assert classify_block(trained, is_explicit=True) is BlockChange.TRAINED


@pytest.mark.parametrize("prefix", ["", "module.", "_orig_mod.", "module._orig_mod."])
def test_file_names_lose_their_wrapper_prefixes(tmp_path, prefix):
    tensors = BASE | {"tied": BASE["weight"], "unknown": BASE["scale"]}
    save_file(
        {prefix + name: array for name, array in tensors.items()},
        path := tmp_path / "trained.safetensors",
    )

    file = TrainedFile(path, SCHEMA.replace(file_metadata={"tied": "weight"}))

    np.testing.assert_equal(dict(file), BASE | {f"{prefix}unknown": BASE["scale"]})
