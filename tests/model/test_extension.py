import pytest

from blockfed.errors import ConfigurationError
from blockfed.model.config import FederationConfig, Settings
from blockfed.model.extension import build_extension, select_new_settings
from blockfed.model.layout import Layout
from blockfed.model.lookup_tables import METADATA_KEY
from blockfed.model.schema import TensorHeader, TensorKind, build_schema
from blockfed.model.thresholds import compute_thresholds
from blockfed.site.updates.counts import compute_block_counts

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


def build_table_header(*shape):
    return TensorHeader(dtype="F32", shape=shape)


@pytest.mark.parametrize("existing_headers", [OLD_HEADERS, {}])
def test_new_table_is_detected_by_name_although_the_initial_file_lists_tables(existing_headers):
    schema = build_schema(build_config([TRUNK]), OLD_HEADERS, {METADATA_KEY: "{}"})
    table_name, output_name = "encoder.word_embeddings.weight", "encoder.output.weight"
    headers = {name: build_table_header(1000, 8) for name in (table_name, output_name)}

    config = build_config([TRUNK, ENCODER])
    extension = build_extension(schema, Settings(), config, existing_headers | headers, {})

    extended = schema.append_extension(extension)
    assert {tensor.kind for tensor in extension.tensors.values()} == {TensorKind.CONSTANT}
    assert extended.token_tables == [table_name]
    assert compute_thresholds(extended, Settings()).keys() == {"trunk"}
    # An export repeats the metadata, and may be the initial file of another federation.
    assert (
        build_schema(config, extended.tensors, extended.file_metadata).tensors == extended.tensors
    )


def test_new_output_layer_of_an_existing_table_is_a_constant():
    headers = {"trunk.input.weight": build_table_header(1000, 8)}
    metadata = {METADATA_KEY: '{"trunk.input.weight": "data"}'}
    schema = build_schema(build_config([TRUNK]), headers, metadata)
    headers |= {"encoder.output.weight": build_table_header(1000, 8)}

    extension = build_extension(schema, Settings(), build_config([TRUNK, ENCODER]), headers, {})

    assert extension.tensors["encoder.output.weight"].kind is TensorKind.CONSTANT


@pytest.mark.parametrize(
    ("row_count", "stored_kind"), [(2, TensorKind.CONSTANT), (1000, TensorKind.PARAMETER)]
)
def test_tensor_keeps_the_kind_that_an_earlier_release_gave_it(row_count, stored_kind):
    name = "trunk.embeddings.weight"
    headers = {name: build_table_header(row_count, 8)}
    schema = build_schema(build_config([TRUNK]), headers)
    assert schema.tensors[name].kind is not stored_kind
    schema = schema.replace(tensors={name: schema.tensors[name].replace(kind=stored_kind)})
    headers |= {"encoder.weight": HEADER}

    extension = build_extension(schema, Settings(), build_config([TRUNK, ENCODER]), headers, {})

    assert schema.append_extension(extension).tensors[name].kind is stored_kind


def test_listing_an_existing_tensor_as_a_table_is_refused():
    config = build_config([TRUNK, ENCODER], model={"lookup_tables": ["trunk.weight"]})

    with pytest.raises(ConfigurationError, match="its kind from parameter to constant"):
        build_extension(SCHEMA, Settings(), config, NEW_HEADERS, {})
