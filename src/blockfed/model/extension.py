"""Derives an extension from the running model and a new configuration. Pure."""

import json
from collections.abc import Mapping

from pydantic import JsonValue

from blockfed.errors import ConfigurationError
from blockfed.model.adapters import ADAPTERS_KEY, merge_adapter_metadata
from blockfed.model.config import FederationConfig, OptimizerSettings, Settings, list_modalities
from blockfed.model.dtypes import FLOAT8_NAMES
from blockfed.model.lookup_tables import METADATA_KEY, LookupTables, detect_tables
from blockfed.model.schema import (
    Schema,
    SchemaExtension,
    TensorHeader,
    build_schema,
    format_names,
    match_model_patterns,
)
from blockfed.model.token_inputs import validate_token_inputs

APPEND_ONLY = "a running model can only gain new blocks"


def build_extension(
    schema: Schema,
    settings: Settings,
    config: FederationConfig,
    headers: Mapping[str, TensorHeader],
    file_metadata: Mapping[str, str],
) -> SchemaExtension:
    """Return the blocks of `config` that `schema` lacks, or raise if an existing one differs.

    `headers` describes the model file, which may omit existing blocks as a whole. `schema` alone
    describes the existing tensors, and the file alone the new ones.
    """
    _validate_existing_blocks(schema, settings, config)
    all_headers = {**schema.tensors, **headers}
    merged_metadata = {**schema.file_metadata, **file_metadata}
    if METADATA_KEY in merged_metadata:  # it replaces the detection by name for every tensor
        merged_metadata[METADATA_KEY] = json.dumps(_detect_tables(schema, headers, file_metadata))
    new = build_schema(config, all_headers, merged_metadata, schema.tensors)
    configured = match_model_patterns(config, all_headers, merged_metadata)
    _validate_existing_tensors(schema, new, headers, set().union(*configured.values()))
    existing_names = {block.name for block in schema.blocks}
    if not (blocks := tuple(b for b in config.blocks if b.name not in existing_names)):
        raise ConfigurationError("the running model already has every block of the configuration")
    tensors = {name: value for name, value in new.tensors.items() if name not in schema.tensors}
    if names := [name for name, tensor in tensors.items() if tensor.dtype in FLOAT8_NAMES]:
        raise ConfigurationError(
            f"the new tensors {format_names(names)} have a float8 dtype, which only the initial "
            "model may have; convert them to bfloat16"
        )
    metadata = {k: v for k, v in new.file_metadata.items() if schema.file_metadata.get(k) != v}
    if text := metadata.get(ADAPTERS_KEY):
        earlier_text = schema.file_metadata.get(ADAPTERS_KEY)
        metadata[ADAPTERS_KEY] = merge_adapter_metadata(earlier_text, text, tensors)
    keys = (metadata.keys() & schema.file_metadata.keys()) - {METADATA_KEY, ADAPTERS_KEY}
    if keys and len(headers) < len(all_headers):
        raise ConfigurationError(
            f"the model file omits existing blocks and changes the metadata {format_names(keys)}; "
            "write the file from the whole module"
        )
    extension = SchemaExtension(
        blocks=blocks,
        tensors=tensors,
        file_metadata=metadata,
        lookup_tables={name: value for name, value in new.lookup_tables.items() if name in tensors},
    )
    old_modalities = list_modalities(schema.blocks)  # the running settings apply to these
    modalities = {
        name: table
        for name in config.modality_names
        if (table := (settings if name in old_modalities else config).modalities.get(name))
    }
    settings = config.settings.replace(modalities=modalities)
    validate_token_inputs(schema.append_extension(extension), settings, existing_names)
    return extension


def select_new_settings(schema: Schema, config: FederationConfig) -> dict[str, JsonValue]:
    """Return the settings of the new blocks and modalities, by key of `config set`."""
    blocks, modalities = {block.name for block in schema.blocks}, list_modalities(schema.blocks)
    values: dict[str, JsonValue] = {}
    for name in sorted(config.modalities.keys() - modalities):
        table = config.modalities[name].model_dump(exclude_none=True)
        values |= {f"modalities.{name}.{key}": value for key, value in table.items()}
    for section in ("min_examples", "frozen", "has_table"):
        table = getattr(config, section)
        values |= {f"{section}.{name}": table[name] for name in sorted(table.keys() - blocks)}
    return values


def _detect_tables(
    schema: Schema, headers: Mapping[str, TensorHeader], file_metadata: Mapping[str, str]
) -> LookupTables:
    old_shapes = {name: tensor.shape for name, tensor in schema.tensors.items()}
    tables = detect_tables({name: header.shape for name, header in headers.items()}, file_metadata)
    new_tables = {name: source for name, source in tables.items() if name not in old_shapes}
    return detect_tables(old_shapes, schema.file_metadata) | new_tables


def _validate_existing_blocks(schema: Schema, settings: Settings, config: FederationConfig) -> None:
    new_blocks = {block.name: block for block in config.blocks}
    if names := {block.name for block in schema.blocks} - new_blocks.keys():
        raise ConfigurationError(
            f"the configuration lacks the blocks {format_names(names)}; {APPEND_ONLY}"
        )
    for old in schema.blocks:
        new, live = new_blocks[old.name], settings.apply_optimizer_settings(old)
        if new.private != old.private or any(
            set(getattr(new, key)) != set(getattr(old, key)) for key in ("modalities", "labels")
        ):
            raise ConfigurationError(
                f"the configuration changes private, modalities or labels of block {old.name!r}; "
                f"{APPEND_ONLY}"
            )
        for key in OptimizerSettings.model_fields:
            if (value := getattr(new, key)) not in (getattr(old, key), getattr(live, key)):
                raise ConfigurationError(
                    f"the configuration changes {key} of block {old.name!r}; first run "
                    f"`blockfed config set blocks.{old.name}.{key}=...` for the value {value}"
                )


def _validate_existing_tensors(
    old: Schema, new: Schema, headers: Mapping[str, TensorHeader], configured_names: set[str]
) -> None:
    """Releases derive other kinds by default, so only one that `[model]` sets is compared."""
    existing_blocks = {block.name for block in old.blocks}
    blocks_in_file = {new.tensors[name].block for name in headers}
    for name, tensor in new.tensors.items():
        if (expected := old.tensors.get(name)) is None:
            fault = tensor.block in existing_blocks and f"is new in block {tensor.block!r}"
        elif keys := [
            key
            for key, value in tensor
            if value != getattr(expected, key) and (key != "kind" or name in configured_names)
        ]:
            key = keys[0]
            fault = f"changes its {key} from {getattr(expected, key)} to {getattr(tensor, key)}"
        else:
            is_missing = name not in headers and tensor.block in blocks_in_file
            fault = is_missing and f"of block {tensor.block!r} is missing from the model file"
        if fault:
            raise ConfigurationError(f"tensor {name!r} {fault}; {APPEND_ONLY}")
