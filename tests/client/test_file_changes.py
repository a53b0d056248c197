import os

import numpy as np
import pytest
from ml_dtypes import bfloat16
from safetensors.numpy import save_file

from blockfed import ConfigurationError
from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.model.config import parse_config
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.site.exchange import TrainedFile, read_base_version
from blockfed.site.updates.block_changes import BlockChange, BlockClassifier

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


def test_file_may_have_only_the_second_name_of_a_tie(tmp_path):
    tensors = {"tied" if name == "weight" else name: array for name, array in BASE.items()}
    save_file(tensors, path := tmp_path / "trained.safetensors")

    file = TrainedFile(path, SCHEMA.replace(file_metadata={"tied": "weight"}))

    np.testing.assert_equal(dict(file), BASE)


@pytest.mark.parametrize("newer_name", ["train.log", "model-00001-of-00002.safetensors"])
@pytest.mark.parametrize("argument", ["", "model-00001-of-00002.safetensors"])
def test_newer_file_does_not_conceal_a_shard_older_than_the_base(tmp_path, newer_name, argument):
    (directory := tmp_path / "output").mkdir()
    (directory / "train.log").touch()
    for number, name in enumerate(("weight", "scale"), start=1):
        save_file({name: BASE[name]}, directory / f"model-0000{number}-of-00002.safetensors")
    version_id = VersionId(number=1, digest="0" * 64)
    base_path = tmp_path / "base.safetensors"
    save_file(BASE, base_path, {BASE_VERSION_KEY: version_id.model_dump_json()})
    for path in (directory, *directory.iterdir()):
        os.utime(path, (0, 3000 if path.name == newer_name else 1000))
    os.utime(base_path, (0, 2000))

    with pytest.raises(ConfigurationError, match=r"touch .*model-00002-of-00002"):
        read_base_version(directory / argument, base_path)
    for path in directory.glob("*.safetensors"):
        path.touch()
    assert read_base_version(directory / argument, base_path) == version_id
