"""Which tensors are lookup tables, and which blocks read them."""

import json

import pytest
import torch
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.schema import Schema, TensorHeader, TensorKind, build_schema
from blockfed.model.table_readers import compute_min_examples, find_table_readers
from blockfed.storage.model_file import ModelFile
from blockfed.torch import write_initial_model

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


class SlotEncoder(nn.Module):
    """Its table has no conventional name, so only `lookup` shows what selects the rows."""

    def __init__(self, lookup):
        super().__init__()
        self.slots, self.output, self.lookup = nn.Embedding(8, 4), nn.Linear(4, 4), lookup
        self.register_buffer("indexes", torch.arange(8))
        self.register_buffer("call_count", torch.zeros(()))

    def forward(self, x):
        self.call_count += 1
        return self.output(x + self.lookup(self, x))


@pytest.mark.parametrize("config_text", [None, ONE_BLOCK], ids=["draft", "existing"])
def test_every_embedding_and_its_ties_are_constant(tmp_path, config_text):
    model = nn.ModuleDict(
        {
            "decoder": nn.Linear(4, 10, bias=False),  # the file stores the tie under this name
            "words": nn.Embedding(10, 4),
            "codes": torch.compile(nn.EmbeddingBag(6, 4)),
            "drugs": nn.utils.parametrizations.weight_norm(nn.Embedding(5, 4)),
            "embedding": nn.Linear(4, 4, bias=False),
        }
    )
    model["decoder"].weight = model["words"].weight

    schema = build_module_schema(model, tmp_path, config_text)

    assert schema.tensors.keys() - get_constants(schema) == {"embedding.weight"}
    assert get_constants(schema) >= {"decoder.weight", "codes.weight"}


@pytest.mark.parametrize(
    ("lookup", "is_reader"),
    [
        (lambda self, x: self.slots(torch.arange(x.shape[1], device=x.device)), False),
        (lambda self, x: self.slots(self.indexes[: x.size(1)]), False),
        (lambda self, x: self.slots.weight, False),
        (lambda self, x: self.slots.weight[: x.shape[1]], False),
        (lambda self, x: self.slots(x.argmax(-1)), True),
        (lambda self, x: self.slots.weight[x.argmax(-1)], True),
        (lambda self, x: x @ self.slots.weight, True),
        (lambda self, x: x @ self.slots.weight[:4], True),
        (lambda self, x: self.slots(self.indexes) + self.slots(x.argmax(-1)), True),
        (lambda self, x: self.slots(self.indexes if x.sum() > 0 else self.indexes.flip(0)), True),
    ],
)
def test_only_indexes_from_the_input_values_make_a_reader(tmp_path, lookup, is_reader):
    model = nn.ModuleDict({"encoder": SlotEncoder(lookup)})

    schema = build_module_schema(model, tmp_path)

    assert find_table_readers(schema) == ({"encoder"} if is_reader else set())
    assert "encoder.slots.weight" in get_constants(schema)
    assert model["encoder"].call_count.item() == 0


def test_memory_bank_is_constant_and_holds_no_block(tmp_path):
    model = nn.Linear(4, 4)
    for name in ("queue", "feature_bank", "class_means"):
        model.register_buffer(name, torch.zeros(16, 4))

    schema = build_module_schema(model, tmp_path)

    assert get_constants(schema) == {"queue", "feature_bank"}
    assert not find_table_readers(schema)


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
    shapes = dict.fromkeys(expected_tables, (9, 4)) | {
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


def test_untied_output_layer_is_a_table_but_a_hidden_layer_of_equal_size_is_not():
    shapes = {"wte.weight": (512, 8), "up.weight": (512, 8), "up.bias": (512,)}

    assert get_constants(build_file_schema(shapes)) == shapes.keys()
    assert get_constants(build_file_schema(shapes | {"down.weight": (8, 512)})) == {"wte.weight"}


def test_schema_of_release_0_1_0_keeps_its_parameters_and_gains_readers():
    shapes = {"wte.weight": (9, 4), "layer.weight": (4, 4)}
    document = json.loads(build_file_schema(shapes).encode())
    del document["declared_tables"]
    document["tensors"]["wte.weight"]["kind"] = "parameter"

    schema = Schema.decode(json.dumps(document))

    assert (schema.lookup_tables, get_constants(schema)) == ({"wte.weight": "data"}, set())
    assert find_table_readers(schema) == {"all"}


READER_CONFIG = """
name = "x"
blocks = [
    { name = "text", tensors = ["text.*"], modalities = ["report"] },
    { name = "head", tensors = ["head.*"], modalities = ["report"] },
    { name = "slide", tensors = ["slide.*"], modalities = ["pathology"] },
    { name = "trunk", tensors = ["trunk.*"] },
]
"""
READER_SHAPES = dict.fromkeys(
    ["text.wte.weight", "head.weight", "slide.pos_embed.weight", "slide.weight", "trunk.weight"],
    (4, 4),
)


def test_readers_are_the_blocks_of_the_modality_of_a_data_table():
    schema = build_file_schema(READER_SHAPES | {"text.layer.weight": (4, 4)}, READER_CONFIG)

    assert find_table_readers(schema) == {"text", "head"}


@pytest.mark.parametrize("options", ["", "private = true, "])
def test_trunk_reads_a_table_whose_block_has_no_layer(options):
    config_text = READER_CONFIG.replace('name = "text", ', f'name = "text", {options}')

    assert find_table_readers(build_file_schema(READER_SHAPES, config_text)) == {"head", "trunk"}


def test_threshold_of_a_block_replaces_the_default():
    config_text = READER_CONFIG + "min_examples = { head = 0, slide = 7 }"
    schema = build_file_schema(READER_SHAPES, config_text)

    thresholds = compute_min_examples(schema, parse_config(config_text).settings)

    assert thresholds == {"trunk": 2048, "slide": 7}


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
