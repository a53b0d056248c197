"""An exported adapter on the pretrained base must give the outputs of the trained module."""

import copy

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from blockfed import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import build_schema
from blockfed.operator.adapters import read_adapter_index
from blockfed.site.exchange import read_version_id
from blockfed.storage.model_file import ModelFile
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from tests.control.harness import run_command

transformers = pytest.importorskip("transformers")
peft = pytest.importorskip("peft")

CONFIG = """
name = "peft"
rounds = { min_contributors = 1, min_table_examples = 0 }
cluster = { batch_delay_seconds = 0.05 }
blocks = [{ name = "all", tensors = ["*"] }]
"""
TOKENS = torch.arange(24).reshape(4, 6)


def build_llama():
    torch.manual_seed(1)
    config = transformers.LlamaConfig(
        vocab_size=32,
        hidden_size=16,
        intermediate_size=16,
        num_hidden_layers=1,
        num_attention_heads=2,
    )
    return transformers.LlamaForCausalLM(config)


def build_perceptron():
    torch.manual_seed(2)
    return nn.Sequential(nn.Linear(6, 8), nn.BatchNorm1d(8), nn.Linear(8, 2))


def train_and_export(model, compute_output, directory):
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        site_directory = cluster.enroll_site("site")
        for training_round in join_federation(model, site_directory, round_count=1, timeout=60):
            optimizer = torch.optim.Adam(model.parameters(), lr=0.05)
            for _ in range(3):
                optimizer.zero_grad()
                (compute_output() - 1).square().mean().backward()
                optimizer.step()
            training_round.submit({"all": 4})
            cluster.close_round()
        run_command(cluster, "version", "export", "--adapter", directory / "adapter")
        with pytest.raises(ConfigurationError, match="--adapter"):
            cluster.operator.export_version(directory / "adapter_model.safetensors")
    model.eval()
    return directory / "adapter"


def test_adapter_has_the_head_and_the_changed_statistics(tmp_path):
    config = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["2"], use_dora=True)
    model, inputs = peft.get_peft_model(build_perceptron(), config), torch.randn(4, 6)

    directory = train_and_export(model, lambda: model(inputs), tmp_path)

    loaded = peft.PeftModel.from_pretrained(build_perceptron(), directory).eval()
    torch.testing.assert_close(loaded(inputs), model(inputs))
    assert not torch.allclose(build_perceptron().eval()(inputs), model(inputs), atol=0.01)
    assert read_version_id(path := directory / "adapter_model.safetensors").number == 1
    assert not [key for key in load_file(path) if "base_layer" in key]


def test_each_adapted_submodule_gets_a_directory(tmp_path):
    configs = {
        "lora": peft.LoraConfig(task_type="CAUSAL_LM", r=2, target_modules="all-linear"),
        "ia3": peft.IA3Config(task_type="CAUSAL_LM"),
        "prompt": peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2),
        "prefix": peft.PrefixTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2),
    }
    model = nn.ModuleDict({k: peft.get_peft_model(build_llama(), v) for k, v in configs.items()})
    model["head"] = nn.Linear(32, 1)
    initial_logits = {name: model[name](TOKENS).logits for name in configs}

    def compute_output():
        return model["head"](sum(model[name](TOKENS).logits[:, -1] for name in configs))

    directory = train_and_export(model, compute_output, tmp_path)

    for name in configs:
        logits = peft.PeftModel.from_pretrained(build_llama(), directory / name)(TOKENS).logits
        torch.testing.assert_close(logits, model[name](TOKENS).logits)
        assert not torch.allclose(logits, initial_logits[name], atol=1e-4)
    other_tensors = load_file(directory / "other_tensors.safetensors")
    torch.testing.assert_close(other_tensors, model["head"].state_dict(prefix="head."))


@pytest.mark.parametrize("message", ["describes no PEFT adapter", "computed by PEFT"])
def test_adapter_that_no_version_contains_is_refused(tmp_path, message):
    model = build_llama()
    if message == "computed by PEFT":
        config = peft.PromptEncoderConfig(task_type="CAUSAL_LM", num_virtual_tokens=2)
        model = peft.get_peft_model(model, config)
    write_initial_model(model, tmp_path / "model", tmp_path / "config")
    file = ModelFile(tmp_path / "model")

    with pytest.raises(ConfigurationError, match=message):
        read_adapter_index(Layout(build_schema(parse_config(CONFIG), file.headers, file.metadata)))


@pytest.mark.parametrize("initialization", ["pissa_niter_2", "olora"])
def test_adapter_that_changed_its_base_fits_the_pretrained_and_the_written_one(
    tmp_path, initialization
):
    config = peft.LoraConfig(r=2, target_modules=["0"], init_lora_weights=initialization)
    model, inputs = peft.get_peft_model(build_perceptron(), config), torch.randn(4, 6)
    written_base = copy.deepcopy(model).unload()

    directory = train_and_export(model, lambda: model(inputs), tmp_path)

    for base in (build_perceptron(), written_base):
        loaded = peft.PeftModel.from_pretrained(base, directory).eval()
        torch.testing.assert_close(loaded(inputs), model(inputs))


def test_adapter_may_have_constant_tensors(tmp_path):
    model = peft.get_peft_model(build_perceptron(), peft.LoraConfig(r=2, target_modules=["0"]))
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(config := CONFIG + 'model = { constants = ["*.lora_A.*"] }')
    write_initial_model(model, paths[1], paths[0])
    file = ModelFile(paths[1])

    layout = Layout(build_schema(parse_config(config), file.headers, file.metadata))

    names = read_adapter_index(layout).modules[""].adapters["default"].tensor_names.values()
    assert len(layout.schema.frozen_base.keys() & names) == 1
