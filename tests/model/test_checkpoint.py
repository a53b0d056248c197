import argparse
import json
import sys

import ml_dtypes
import numpy as np
import pytest
import torch
from safetensors.torch import save_file

from blockfed.errors import ConfigurationError
from blockfed.storage.checkpoint import Checkpoint

STATE = {
    "encoder.weight": torch.arange(6.0).reshape(2, 3),
    "encoder.steps": torch.tensor(7),
    "head.scale": torch.tensor(1.5, dtype=torch.bfloat16),
}
SHARD_NAME = "model-{:05}-of-00003.safetensors"


def write_shards(directory, shard_name=SHARD_NAME, *, has_index=True, first_number=1):
    """Write one tensor to each shard, and return the paths of the shards and of the index."""
    weight_map = {name: shard_name.format(i) for i, name in enumerate(STATE, first_number)}
    save = save_file if shard_name.endswith(".safetensors") else torch.save
    for name, file_name in weight_map.items():
        save({name: STATE[name]}, directory / file_name)
    index_path = directory / "model.safetensors.index.json"
    if has_index:
        index_path.write_text(json.dumps({"weight_map": weight_map}))
    return [directory / name for name in weight_map.values()] + [index_path] * has_index


def assert_is_whole(path):
    checkpoint = Checkpoint(path)
    assert {name: array.tolist() for name, array in checkpoint.items()} == {
        name: tensor.tolist() for name, tensor in STATE.items()
    }
    assert checkpoint["head.scale"].dtype == ml_dtypes.bfloat16


LAYOUTS = pytest.mark.parametrize(
    "options",
    [
        {},
        {"has_index": False},
        {"has_index": False, "first_number": 0},
        {"shard_name": "part{}.safetensors"},
        {"shard_name": "pytorch_model-{:05}-of-00003.bin"},
    ],
)


@LAYOUTS
def test_every_path_of_a_sharded_checkpoint_gives_the_whole_model(tmp_path, options):
    torch.save(argparse.Namespace(), tmp_path / "training_args.bin")
    (tmp_path / "._model.safetensors").write_bytes(b"resource fork")
    for path in (*write_shards(tmp_path, **options), tmp_path):
        assert_is_whole(path)


@LAYOUTS
@pytest.mark.parametrize("missing_index", range(3))
def test_missing_shard_is_refused_through_every_path(tmp_path, options, missing_index):
    paths = write_shards(tmp_path, **options)
    paths.pop(missing_index).unlink()
    for path in (*paths, tmp_path):
        with pytest.raises(ConfigurationError, match="missing shards"):
            Checkpoint(path)


@pytest.mark.parametrize(
    ("names", "base_version", "expected_message"),
    [
        (["encoder.steps"], "1", "lacks tensors that its index lists: 'head.scale'"),
        (["encoder.steps", "head.scale"], "1", "'encoder.steps' is in two shards"),
        (["head.scale"], "2", "differ in metadata key 'blockfed.base_version'"),
    ],
)
def test_shard_of_another_checkpoint_is_refused(tmp_path, names, base_version, expected_message):
    first_path, _, last_path, _ = write_shards(tmp_path)
    key = "blockfed.base_version"
    save_file({"encoder.weight": STATE["encoder.weight"]}, first_path, {key: "1"})
    save_file({name: STATE[name] for name in names}, last_path, {key: base_version})
    with pytest.raises(ConfigurationError, match=expected_message):
        Checkpoint(tmp_path)


def test_directory_must_hold_exactly_one_checkpoint(tmp_path):
    with pytest.raises(ConfigurationError, match="has no file"):
        Checkpoint(tmp_path)
    write_shards(tmp_path)
    save_file({"other": torch.ones(1)}, tmp_path / "other.safetensors")
    with pytest.raises(ConfigurationError, match="several checkpoints"):
        Checkpoint(tmp_path)
    assert list(Checkpoint(tmp_path / "other.safetensors")) == ["other"]


def test_index_names_only_files_in_its_directory(tmp_path):
    (path := tmp_path / "index.json").write_text('{"weight_map": {"w": "../model.safetensors"}}')
    with pytest.raises(ConfigurationError, match="outside its directory"):
        Checkpoint(path)


@pytest.mark.parametrize("is_zip", [True, False])
@pytest.mark.parametrize("content", [STATE, {"state_dict": STATE, "loss": torch.ones(())}])
def test_state_dict_is_read(tmp_path, content, is_zip):
    torch.save(content, tmp_path / "model.pt", _use_new_zipfile_serialization=is_zip)
    assert_is_whole(tmp_path / "model.pt")


def test_transposed_parameter_keeps_its_values(tmp_path):
    torch.save({"w": torch.nn.Parameter(STATE["encoder.weight"].T)}, tmp_path / "model.pt")
    np.testing.assert_array_equal(Checkpoint(tmp_path / "model.pt")["w"], [[0, 3], [1, 4], [2, 5]])


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (torch.nn.Linear(1, 1), "other objects than tensors"),
        ({"model": STATE, "ema": STATE}, "not one state dict.*'ema', 'model'"),
        ({"w": torch.ones(2).to_sparse()}, "'w'.*sparse"),
        ({"w": torch.ones(2, device="meta")}, "'w'.*meta"),
    ],
)
def test_other_content_is_named(tmp_path, content, expected_message):
    torch.save(content, tmp_path / "model.pt")
    with pytest.raises(ConfigurationError, match=expected_message):
        Checkpoint(tmp_path / "model.pt")


def test_refused_file_in_the_old_format_names_that_cause(tmp_path):
    torch.save(argparse.Namespace(), tmp_path / "model.pt", _use_new_zipfile_serialization=False)
    with pytest.raises(ConfigurationError, match=r"format from before torch 1\.6"):
        Checkpoint(tmp_path / "model.pt")


def test_state_dict_without_torch_names_the_extra(tmp_path, monkeypatch):
    torch.save(STATE, tmp_path / "model.pt")
    monkeypatch.setitem(sys.modules, "torch", None)
    with pytest.raises(ConfigurationError, match=r"blockfed\[torch\]"):
        Checkpoint(tmp_path / "model.pt")


@pytest.mark.parametrize("version", ["2.6.0", "2.9.1+cpu"])
def test_state_dict_is_not_loaded_by_a_vulnerable_torch(tmp_path, monkeypatch, version):
    torch.save({"weight": torch.ones(2)}, tmp_path / "model.pt")
    monkeypatch.setattr(torch, "__version__", torch.torch_version.TorchVersion(version))
    monkeypatch.delattr(torch, "load")

    with pytest.raises(ConfigurationError, match=r"needs torch 2\.10 or later.*safetensors"):
        Checkpoint(tmp_path / "model.pt")
