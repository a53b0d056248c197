import pytest

from blockfed.errors import ConfigurationError
from blockfed.model.config import FederationConfig, Settings
from blockfed.model.extension import build_extension, select_new_settings
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.site.counts import compute_block_counts

HEADER = TensorHeader(dtype="F32", shape=(200,))
TRUNK = {"name": "trunk", "tensors": ["trunk.*"]}
ENCODER = {"name": "encoder", "tensors": ["encoder.*"], "modalities": ["ecg"]}
OLD_HEADERS = {"trunk.bias": HEADER, "trunk.weight": HEADER}
NEW_HEADERS = OLD_HEADERS | {"encoder.weight": HEADER}


def build_config(blocks, **sections):
    return FederationConfig(name="test", blocks=blocks, cluster={"chunk_bytes": 512}, **sections)


SCHEMA = build_schema(build_config([TRUNK]), OLD_HEADERS)


@pytest.mark.parametrize("headers", [NEW_HEADERS, {"encoder.weight": HEADER}])
def test_new_block_is_appended_wherever_the_configuration_lists_it(headers):
    extension = build_extension(SCHEMA, Settings(), build_config([ENCODER, TRUNK]), headers, {})
    old, new = Layout(SCHEMA), Layout(SCHEMA, (extension,))

    assert new.chunks[: len(old.chunks)] == old.chunks
    assert list(new.schema.tensors) == list(NEW_HEADERS)  # the bit order of `unchanged_mask`
    assert new.select_extensions(()).chunks == old.chunks
    # The sites of a federation without modalities have named their examples freely.
    assert compute_block_counts(new.schema, {"patients": 5}) == {"trunk": 5, "encoder": 0}


@pytest.mark.parametrize(
    ("blocks", "headers", "message"),
    [
        ([TRUNK], OLD_HEADERS, "already has every block"),
        ([ENCODER], NEW_HEADERS, "lacks the blocks 'trunk'"),
        ([TRUNK], NEW_HEADERS, "tensors in no block"),
        ([TRUNK, ENCODER], OLD_HEADERS, "matches no tensor"),
        ([TRUNK | {"private": True}, ENCODER], NEW_HEADERS, "changes private"),
        ([TRUNK | {"modalities": ["ecg"]}, ENCODER], NEW_HEADERS, "modalities or labels"),
        ([TRUNK | {"learning_rate": 2}, ENCODER], NEW_HEADERS, "set blocks.trunk.learning_rate"),
        ([TRUNK, ENCODER], NEW_HEADERS | {"trunk.scale": HEADER}, "is new in block 'trunk'"),
        ([TRUNK, ENCODER], NEW_HEADERS | {"trunk.bias": HEADER.replace(shape=(3,))}, "its shape"),
        ([TRUNK, ENCODER], NEW_HEADERS | {"trunk.bias": HEADER.replace(dtype="F16")}, "its dtype"),
        ([TRUNK, ENCODER], {"trunk.bias": HEADER, "encoder.weight": HEADER}, "is missing"),
        (
            [TRUNK | {"tensors": ["*.bias"]}, ENCODER | {"tensors": ["*.weight"]}],
            NEW_HEADERS,
            "its block from trunk to encoder",
        ),
    ],
)
def test_any_other_change_is_refused(blocks, headers, message):
    with pytest.raises(ConfigurationError, match=message):
        build_extension(SCHEMA, Settings(), build_config(blocks), headers, {})


def test_only_the_settings_of_new_blocks_and_modalities_are_taken():
    config = build_config(
        [TRUNK, ENCODER],
        rounds={"min_contributors": 9},
        modalities={"ecg": {"min_contributors": 5}},
        min_examples={"trunk": 1, "encoder": 2},
        frozen={"trunk": True},
    )
    expected = {"modalities.ecg.min_contributors": 5, "min_examples.encoder": 2}
    assert select_new_settings(SCHEMA, config) == expected
