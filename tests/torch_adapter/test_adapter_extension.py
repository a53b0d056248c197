"""An adapter export must stay complete after `model extend`, whatever values its file holds."""

import json
from types import SimpleNamespace

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn

from blockfed import ConfigurationError
from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.model.config import Settings, parse_config
from blockfed.model.extension import build_extension
from blockfed.model.layout import Layout
from blockfed.model.schema import build_schema
from blockfed.operator import adapters
from blockfed.storage.model_file import ModelFile
from blockfed.torch import write_initial_model

peft = pytest.importorskip("peft")

CONFIG = 'name = "peft"\n[[blocks]]\nname = "old"\ntensors = ["*.0.*", "*.1.*"]\n'
NEW_BLOCK = '[[blocks]]\nname = "new"\ntensors = ["*head.*"]\n'


def build_base():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))


def build_adapted_module(lora_alpha=8):
    config = peft.LoraConfig(r=2, target_modules=["0"], lora_alpha=lora_alpha)
    return peft.get_peft_model(build_base(), config)


def write_model_file(model, directory, config, is_plain):
    (directory / "config").write_text(config)
    if is_plain:
        save_file(model.state_dict(), directory / "model")
    else:
        write_initial_model(model, directory / "model", directory / "config")
    file = ModelFile(directory / "model")
    return parse_config(config), file.headers, file.metadata


def train_module(module):
    module.train()(3 + torch.randn(16, 4))
    with torch.no_grad():
        module.base_model.model[0].lora_B["default"].weight.normal_()
    module.eval()


def export_adapters(model, layout, directory, monkeypatch):
    monkeypatch.setattr(adapters, "build_version_metadata", lambda version: {BASE_VERSION_KEY: "1"})
    version = SimpleNamespace(tensors={k: v.numpy() for k, v in model.state_dict().items()})
    adapters.write_adapters(directory, adapters.read_adapter_index(layout), layout.schema, version)
    return directory


@pytest.mark.parametrize("is_stored_unmerged", [False, True])
@pytest.mark.parametrize("is_initial_file_plain", [False, True])
def test_trained_statistics_are_exported_although_the_extension_file_has_them(
    tmp_path, monkeypatch, is_initial_file_plain, is_stored_unmerged
):
    model = nn.ModuleDict({"xray": build_adapted_module()})
    schema = build_schema(*write_model_file(model, tmp_path, CONFIG, is_initial_file_plain))
    train_module(model["xray"])
    model["head"] = nn.Linear(4, 1)
    config, headers, metadata = write_model_file(model, tmp_path, CONFIG + NEW_BLOCK, False)
    extension = build_extension(schema, Settings(), config, headers, metadata)
    if is_stored_unmerged:  # as by release 0.3.0
        extension = extension.replace(file_metadata=metadata)

    path = export_adapters(model, Layout(schema, (extension,)), tmp_path / "out", monkeypatch)

    inputs = 3 + torch.randn(8, 4)
    loaded = peft.PeftModel.from_pretrained(build_base(), path / "xray").eval()
    torch.testing.assert_close(loaded(inputs), model["xray"](inputs))


def test_extension_file_does_not_rescale_an_existing_adapter(tmp_path, monkeypatch):
    model = nn.ModuleDict({"xray": build_adapted_module(lora_alpha=8)})
    schema = build_schema(*write_model_file(model, tmp_path, CONFIG, False))
    model = nn.ModuleDict({"xray": build_adapted_module(lora_alpha=32), "head": nn.Linear(4, 1)})
    inputs = write_model_file(model, tmp_path, CONFIG + NEW_BLOCK, False)
    layout = Layout(schema, (build_extension(schema, Settings(), *inputs),))

    path = export_adapters(model, layout, tmp_path / "out", monkeypatch)

    assert json.loads((path / "xray" / "adapter_config.json").read_text())["lora_alpha"] == 8


def test_tensors_that_a_plain_file_adds_to_an_adapted_module_are_exported(tmp_path, monkeypatch):
    model = build_adapted_module()
    schema = build_schema(*write_model_file(model, tmp_path, CONFIG, False))
    model.head = nn.Linear(4, 1)
    inputs = write_model_file(model, tmp_path, CONFIG + NEW_BLOCK, True)
    layout = Layout(schema, (build_extension(schema, Settings(), *inputs),))

    path = export_adapters(model, layout, tmp_path / "out", monkeypatch)

    expected = model.head.state_dict(prefix="head.")
    torch.testing.assert_close(load_file(path / adapters.OTHER_FILE_NAME), expected)


@pytest.mark.parametrize("has_new_adapter", [False, True])
def test_export_leaves_no_file_of_another_version(tmp_path, monkeypatch, has_new_adapter):
    model = nn.ModuleDict({"xray": build_adapted_module()})
    config = CONFIG.replace('"*.0.*", "*.1.*"', '"xray.*"')
    schema = build_schema(*write_model_file(model, tmp_path, config, False))
    path = export_adapters(model, Layout(schema, ()), tmp_path / "out", monkeypatch)
    model["head"] = build_adapted_module() if has_new_adapter else nn.Linear(4, 1)
    inputs = write_model_file(model, tmp_path, config + NEW_BLOCK, False)
    layout = Layout(schema, (build_extension(schema, Settings(), *inputs),))
    build_adapted_module().save_pretrained(path / "checkpoint-1")  # not an export
    export_adapters(model, layout, path, monkeypatch)
    contents = {file: file.read_bytes() for file in path.rglob("*.safetensors")}
    del model["head"]
    train_module(model["xray"])

    if has_new_adapter:
        with pytest.raises(ConfigurationError, match="from an earlier export"):
            export_adapters(model, Layout(schema, ()), path, monkeypatch)
        assert {file: file.read_bytes() for file in path.rglob("*.safetensors")} == contents
    else:
        export_adapters(model, Layout(schema, ()), path, monkeypatch)
        assert set(contents) - set(path.rglob("*")) == {path / adapters.OTHER_FILE_NAME}
        inputs = torch.randn(8, 4)
        loaded = peft.PeftModel.from_pretrained(build_base(), path / "xray").eval()
        torch.testing.assert_close(loaded(inputs), model["xray"](inputs))


def test_export_ignores_files_that_no_export_wrote(tmp_path, monkeypatch):
    model = build_adapted_module()
    layout = Layout(build_schema(*write_model_file(model, tmp_path, CONFIG, False)), ())
    (tmp_path / "clone").mkdir()
    (tmp_path / "clone" / adapters.ADAPTER_FILE_NAME).write_text("a pointer of Git LFS")
    save_file({"own": torch.ones(1)}, tmp_path / adapters.OTHER_FILE_NAME)

    export_adapters(model, layout, tmp_path, monkeypatch)

    assert list(load_file(tmp_path / adapters.OTHER_FILE_NAME)) == ["own"]
