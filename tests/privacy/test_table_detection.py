"""Which tensors are lookup tables."""

import json

import pytest
import torch
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.schema import Schema, TensorHeader, TensorKind, build_schema
from blockfed.storage.model_file import ModelFile
from blockfed.torch import write_initial_model
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.module.lookup_tables import find_shared_tables

ONE_BLOCK = 'name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]\n'


def build_module_schema(model, directory, config_text=None):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    if config_text:
        config_path.write_text(config_text)
    write_initial_model(model, model_path, config_path)
    file = ModelFile(model_path)
    return build_schema(parse_config(config_path.read_text()), file.headers, file.metadata)


def build_file_schema(shapes, config_text=ONE_BLOCK, metadata=None):
    headers = {name: TensorHeader(dtype="F32", shape=shape) for name, shape in shapes.items()}
    return build_schema(parse_config(config_text), headers, metadata)


def get_constants(schema):
    return {name for name, tensor in schema.tensors.items() if tensor.kind is TensorKind.CONSTANT}


@pytest.mark.parametrize("config_text", [None, ONE_BLOCK], ids=["draft", "existing"])
def test_every_embedding_and_its_ties_are_constant(tmp_path, config_text):
    model = nn.ModuleDict(
        {
            "decoder": nn.Linear(4, 256, bias=False),  # the file stores the tie under this name
            "words": nn.Embedding(256, 4),
            "codes": torch.compile(nn.EmbeddingBag(600, 4)),
            "drugs": nn.utils.parametrizations.weight_norm(nn.Embedding(500, 4)),
            "embedding": nn.Linear(4, 400, bias=False),
            "sex": nn.Embedding(2, 768),
            "ward": nn.Embedding(255, 4),
        }
    )
    model["decoder"].weight = model["words"].weight

    schema = build_module_schema(model, tmp_path, config_text)

    assert schema.tensors.keys() - get_constants(schema) == {
        "embedding.weight",
        "sex.weight",
        "ward.weight",
    }
    assert get_constants(schema) >= {"decoder.weight", "codes.weight"}


def test_custom_module_is_known_by_its_name_and_positions_are_no_tokens(tmp_path):
    model = nn.ModuleDict({"wte": nn.Module(), "position_embedding": nn.Embedding(577, 4)})
    model["wte"].weight = nn.Parameter(torch.zeros(300, 4))

    schema = build_module_schema(model, tmp_path)

    assert get_constants(schema) == schema.tensors.keys()
    assert schema.token_tables == ["wte.weight"]


@pytest.mark.parametrize("layer_type", [nn.LSTM, nn.LSTMCell])
def test_gates_of_a_recurrent_layer_are_no_output_table(tmp_path, layer_type):
    model = nn.Sequential(nn.Embedding(1024, 8), layer_type(8, 256))

    assert get_constants(build_module_schema(model, tmp_path)) == {"0.weight"}


@pytest.mark.parametrize(
    ("config_name", "options", "tensor_name", "is_constant"),
    [
        ("LoraConfig", {"trainable_token_indices": [5, 6]}, "trainable_tokens_delta", True),
        ("LoraConfig", {"target_modules": ["embed_tokens"]}, "lora_embedding_A", True),
        ("PromptTuningConfig", {"num_virtual_tokens": 300}, "prompt_encoder", False),
    ],
)
def test_peft_tokens_are_constant_and_prompts_train(
    tmp_path, config_name, options, tensor_name, is_constant
):
    peft, transformers = map(pytest.importorskip, ["peft", "transformers"])
    sizes = {"hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=300, num_hidden_layers=1, **sizes)
    peft_config = getattr(peft, config_name)(task_type="CAUSAL_LM", **options)
    model = peft.get_peft_model(transformers.LlamaForCausalLM(config), peft_config)

    schema = build_module_schema(model, tmp_path)

    (name,) = (name for name in schema.tensors if tensor_name in name)
    assert (name in get_constants(schema)) == is_constant


def test_listed_tables_are_constant_and_only_large_ones_have_tokens(tmp_path):
    model = nn.ModuleDict({"counts": nn.Linear(2000, 8, bias=False), "sex": nn.Embedding(2, 768)})

    schema = build_module_schema(model, tmp_path, ONE_BLOCK + 'model.lookup_tables = ["*"]')

    assert get_constants(schema) == schema.tensors.keys()
    assert schema.token_tables == ["counts.weight"]


def test_memory_bank_is_constant_and_holds_no_block(tmp_path):
    model = nn.Linear(4, 4)
    for name in ("queue", "feature_bank", "class_means"):
        model.register_buffer(name, torch.zeros(16, 4))

    schema = build_module_schema(model, tmp_path)

    assert get_constants(schema) == {"queue", "feature_bank"}
    assert not schema.token_tables


@pytest.mark.parametrize("pointer_name", ["negatives_ptr", "write_index"])
def test_matrix_with_a_write_pointer_is_constant(tmp_path, pointer_name):
    model = nn.ModuleDict({"loss": nn.Linear(4, 4), "head": nn.Linear(4, 4)})
    model["loss"].register_buffer("negatives", torch.zeros(16, 4))
    model["loss"].register_buffer(pointer_name, torch.zeros(1, dtype=torch.long))
    model["head"].register_buffer("class_means", torch.zeros(16, 4))

    schema = build_module_schema(model, tmp_path)

    assert get_constants(schema) == {"loss.negatives", f"loss.{pointer_name}"}


def test_file_without_a_list_of_tables_has_those_with_conventional_names():
    expected_tables = {
        "bert.embeddings.word_embeddings.weight": "data",
        "disposition_embedding.weight": "data",
        "wte.base_layer.weight": "data",
        "wte.lora_embedding_A.default": "data",
        "codeEmbeddings.0.weight": "data",
        "transformer.wpe.weight": "position",
        "vision.position_embedding.weight": "position",
    }
    shapes = dict.fromkeys(expected_tables, (900, 4)) | {
        "bert.embeddings.LayerNorm.weight": (4,),
        "patch_embedding.weight": (4, 16),
        "patch_embedding.bias": (4,),
        "membrane.weight": (4, 4),
        "heads.shared.weight": (9, 4),
        "shared.weight": (300, 4),
    }
    expected_tables["shared.weight"] = "data"

    schema = build_file_schema(shapes)

    assert schema.lookup_tables == expected_tables
    assert get_constants(schema) == expected_tables.keys()


@pytest.mark.parametrize("row_count", [500, 512, 513])
def test_untied_output_layer_is_a_table_but_a_hidden_layer_of_equal_size_is_not(row_count):
    shapes = {"wte.weight": (row_count, 8), "up.weight": (512, 8), "up.bias": (512,)}

    assert build_file_schema(shapes).token_tables == ["wte.weight"]
    assert get_constants(build_file_schema(shapes)) == shapes.keys()
    assert get_constants(build_file_schema(shapes | {"down.weight": (8, 512)})) == {"wte.weight"}


def test_schema_of_release_0_1_0_keeps_its_parameters_and_gains_a_token_table():
    shapes = {"wte.weight": (900, 4), "layer.weight": (4, 4)}
    document = json.loads(build_file_schema(shapes).encode())
    del document["declared_tables"]
    document["tensors"]["wte.weight"]["kind"] = "parameter"

    schema = Schema.decode(json.dumps(document))

    assert (schema.lookup_tables, get_constants(schema)) == ({"wte.weight": "data"}, set())
    assert schema.token_tables == ["wte.weight"]


@pytest.mark.parametrize(
    ("text", "metadata", "message"),
    [
        ('model.trained_tables = ["w"]', {}, "'w' of model.trained_tables matches no tensor"),
        ('model = { trained_tables = ["*"], constants = ["*"] }', {}, "are in both"),
        ("min_examples.other = 1", {}, r"unknown blocks \['other'\]"),
        ("", {"blockfed.lookup_tables": "[]"}, "invalid model metadata"),
    ],
)
def test_invalid_table_configuration_names_the_cause(text, metadata, message):
    with pytest.raises(ConfigurationError, match=message):
        build_file_schema({"wte.weight": (2, 2)}, ONE_BLOCK + text, metadata)


@pytest.mark.parametrize("is_trained", [False, True])
def test_site_warns_if_it_trains_a_constant_output_layer(tmp_path, caplog, is_trained):
    model = nn.ModuleDict({"words": nn.Embedding(300, 4), "lm_head": nn.Linear(4, 300)})
    model["hidden"] = nn.Linear(4, 4)
    schema = build_module_schema(model, tmp_path, ONE_BLOCK)
    model.requires_grad_(False)["lm_head"].requires_grad_(is_trained)

    find_shared_tables(ModelBinding(model, schema, []))

    assert ("'lm_head.weight' are constants" in caplog.text) == is_trained
