"""A model that may have an unrecognized token table is refused, and named in a running cluster."""

import contextlib
import re

import numpy as np
import pytest
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.extension import build_extension, select_new_settings
from blockfed.model.schema import TensorHeader
from blockfed.model.thresholds import compute_thresholds
from blockfed.model.token_inputs import validate_token_inputs
from blockfed.testing import LocalCluster
from blockfed.torch import write_initial_model
from tests.control.harness import run_command
from tests.privacy.test_table_detection import build_file_schema
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "x"
blocks = [
    { name = "encoder.text", tensors = ["text.*"], modalities = ["report"] },
    { name = "trunk", tensors = ["trunk.*"] },
]
"""
SHAPES = {"text.lexicon": (256, 4), "text.weight": (4, 4), "trunk.weight": (4, 4)}
HAS_TOKENS = "modalities.report.has_tokens = true\n"
PRIVATE_LEXICON = '{ name = "lexicon", tensors = ["text.lexicon"], private = true }'
LISTED_TABLE = 'model.lookup_tables = ["text.lexicon"]\n'


def validate_model(config_text, shapes):
    schema, settings = build_file_schema(shapes, config_text), parse_config(config_text).settings
    validate_token_inputs(schema, settings)
    return compute_thresholds(schema, settings)


@pytest.mark.parametrize(
    ("setting", "shapes", "subject"),
    [
        ("", {}, "modality 'report'"),
        ("", {"text.lexicon": (4, 256)}, "modality 'report'"),
        ("", {"text.lexicon": (4, 256, 3)}, "modality 'report'"),
        ("", {"trunk.wte.weight": (300, 8)}, "modality 'report'"),
        (HAS_TOKENS, {}, "modality 'report'"),
        ("has_table.trunk = false", {}, "modality 'report'"),
        ('has_table."encoder.text" = true', {}, "modality 'report'"),
        ("modalities.report.has_tokens = false", {"trunk.weight": (256, 4)}, "without modalities"),
    ],
)
def test_possible_table_is_refused(setting, shapes, subject):
    with pytest.raises(ConfigurationError, match=subject):
        validate_model(CONFIG + setting, SHAPES | shapes)


@pytest.mark.parametrize(
    ("setting", "shapes", "has_threshold"),
    [
        ("", {"text.lexicon": (255, 255), "text.bias": (1000,)}, False),
        ("", {"text.wte.weight": (300, 256), "trunk.weight": (500, 500)}, True),
        (LISTED_TABLE, {}, True),
        ("modalities.report.has_tokens = false", {}, False),
        (f'{HAS_TOKENS}has_table."encoder.text" = false', {}, True),
    ],
)
def test_listed_or_denied_table_is_accepted(setting, shapes, has_threshold):
    assert bool(validate_model(CONFIG + setting, SHAPES | shapes)) == has_threshold


def test_init_refuses_the_draft_until_it_has_the_printed_statement(tmp_path):
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    write_initial_model(nn.Sequential(nn.Linear(2000, 8), nn.Linear(8, 1)), *paths[::-1])
    command = "init", *paths, "--directory", tmp_path / "federation"

    result = run_blockfed(*command)

    assert (result.returncode, (tmp_path / "federation").exists()) == (2, False)
    assert "'0.weight'" in result.stderr
    paths[0].write_text(paths[0].read_text() + result.stderr.partition("configuration:")[2])
    assert run_blockfed(*command).returncode == 0


def test_extension_is_refused_only_for_its_own_blocks():
    schema = build_file_schema(SHAPES, CONFIG)
    text = CONFIG.replace("\n]", '{ name = "codes", tensors = ["codes"], modalities = ["icd"] }]')
    headers = {"codes": TensorHeader(dtype="F32", shape=(900, 4))}

    def extend_model(setting):
        config = parse_config(text + setting)
        build_extension(schema, parse_config(CONFIG).settings, config, headers, {})
        return select_new_settings(schema, config)

    with pytest.raises(ConfigurationError, match="modality 'icd'") as error:
        extend_model("modalities.icd.has_tokens = true")
    assert "report" not in str(error.value)
    assert extend_model('model.lookup_tables = ["codes"]') == {}
    assert extend_model("has_table.codes = false") == {"has_table.codes": False}


def test_extension_of_an_existing_modality_passes_with_the_printed_statement():
    schema = build_file_schema(SHAPES | {"text.lexicon": (4, 4)}, CONFIG)
    text = CONFIG.replace("\n]", '{ name = "new", tensors = ["new"], modalities = ["report"] }]')
    headers, settings = (
        {"new": TensorHeader(dtype="F32", shape=(900, 4))},
        parse_config(CONFIG).settings,
    )

    with pytest.raises(ConfigurationError, match="modality 'report'") as error:
        build_extension(schema, settings, parse_config(text), headers, {})

    config = parse_config(text + str(error.value).partition("configuration:")[2])
    assert build_extension(schema, settings, config, headers, {}).tensors.keys() == {"new"}


@pytest.mark.parametrize("modalities", [["report", "ecg"], ["ecg"]])
def test_statements_for_several_modalities_are_valid_toml(modalities):
    text = CONFIG.replace('["trunk.*"]', f'["trunk.*"], modalities = {modalities}')
    text += HAS_TOKENS + "modalities.ecg.has_tokens = true\n"
    shapes = SHAPES | {"trunk.weight": (500, 4)}

    with pytest.raises(ConfigurationError, match="modality 'ecg'") as error:
        validate_model(text, shapes)

    assert "modality 'report'" in str(error.value)
    validate_model(text + str(error.value).partition("configuration:")[2], shapes)


def test_table_of_several_modalities_covers_no_block_of_one():
    text = CONFIG.replace('["trunk.*"]', '["trunk.*"], modalities = ["report", "codes"]')
    shapes = SHAPES | {"trunk.wte.weight": (300, 8), "trunk.weight": (500, 500)}

    with pytest.raises(ConfigurationError, match=r"modality 'report', but 'text\.lexicon'"):
        validate_model(text, shapes)
    assert validate_model(text + LISTED_TABLE + "has_table.trunk = false", shapes)
    assert validate_model(text + "modalities.codes.has_tokens = false", shapes)


def test_status_of_an_earlier_federation_names_the_modality_and_its_remedy(tmp_path, monkeypatch):
    monkeypatch.setattr("blockfed.server.cluster.initialize.validate_token_inputs", lambda *_: None)
    tensors = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    paths = write_init_inputs(tmp_path, CONFIG + HAS_TOKENS, tensors)
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        (alert,) = cluster.operator.get_status().alerts_by_topic["blocks"]
        assert "modality 'report'" in alert

        output = run_command(cluster, *re.search("`blockfed (.*)`", alert)[1].split())

        assert "has_table.encoder.text = false" in output
        assert "blocks" not in cluster.operator.get_status().alerts_by_topic
        error = run_command(cluster, "config", "set", "has_table.other=false", expected_status=2)
        assert "no shared blocks ['other']" in error


@pytest.mark.parametrize(
    ("setting", "shapes", "statement"),
    [
        ("", {"text.wte.weight": (300, 4)}, '"encoder.text" = false'),
        ("", {"text.wte.weight": (256, 4), "text.lexicon": (4, 256)}, '"encoder.text" = false'),
        (HAS_TOKENS, {"text.lexicon": (5000,)}, '"encoder.text" = false'),
        ("", {"text.wte.weight": (300, 4), "text.lexicon": (5000,)}, '"encoder.text" = false'),
        ('model.constants = ["text.lexicon"]\n', {}, "has_tokens = false"),
    ],
    ids=["second", "same_vocabulary", "vector", "second_vector", "constant"],
)
def test_tensor_with_an_unmatched_axis_is_refused(setting, shapes, statement):
    with pytest.raises(ConfigurationError, match=rf"'text\.lexicon'(?s:.*){statement}$") as error:
        validate_model(CONFIG + setting, SHAPES | shapes)

    validate_model(
        CONFIG + setting + str(error.value).partition("configuration:")[2], SHAPES | shapes
    )
    assert validate_model(CONFIG + setting + LISTED_TABLE, SHAPES | shapes)


def test_text_encoder_with_a_table_needs_no_statement():
    layer = nn.TransformerEncoderLayer(256, 4, 1024)
    encoder = nn.ModuleDict(
        {"wte": nn.Embedding(3000, 256), "layer": layer, "head": nn.Linear(256, 500)}
    )
    shapes = {f"text.{name}": tuple(x.shape) for name, x in encoder.state_dict().items()}

    assert validate_model(CONFIG, shapes | {"trunk.weight": (8, 900)})


@pytest.mark.xfail(strict=True, reason="its rows have the size of a width")
def test_second_table_with_the_size_of_another_axis_is_refused():
    with pytest.raises(ConfigurationError):
        validate_model(CONFIG, SHAPES | {"text.wte.weight": (300, 256)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize(
    ("config_text", "shapes"),
    [
        (CONFIG + "modalities.report.has_tokens = false", {}),
        (
            CONFIG + 'model.constants = ["text.lexicon", "trunk.weight"]',
            {"trunk.weight": (4, 256)},
        ),
        (CONFIG.replace("text.*", "text.weight").replace("[\n", f"[\n{PRIVATE_LEXICON},\n", 1), {}),
    ],
    ids=["wrong_statement", "constant", "private"],
)
def test_unlisted_table_is_refused_or_sets_a_threshold(config_text, shapes):
    with contextlib.suppress(ConfigurationError):
        assert validate_model(config_text, SHAPES | shapes)


@pytest.mark.xfail(strict=True, reason="a model that is one flat vector has the same shape")
def test_vector_with_a_weight_for_each_word_is_refused():
    with pytest.raises(ConfigurationError):
        validate_model(CONFIG, SHAPES | {"text.lexicon": (5000,)})
