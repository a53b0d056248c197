"""Writes a version's PEFT adapters in the layout of `PeftModel.save_pretrained`."""

import json
from collections.abc import Container, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import quote

from blockfed.client.version_cache import Version
from blockfed.client.version_file import BASE_VERSION_KEY, build_version_metadata
from blockfed.errors import ConfigurationError
from blockfed.model.adapters import (
    ADAPTERS_KEY,
    AdapterIndex,
    compute_tensor_digest,
    merge_adapter_metadata,
)
from blockfed.model.layout import Layout
from blockfed.model.schema import Schema, format_names
from blockfed.storage.files import create_directory, write_file_durably
from blockfed.storage.model_file import ModelFile, write_safetensors

ADAPTER_FILE_NAME = "adapter_model.safetensors"
OTHER_FILE_NAME = "other_tensors.safetensors"
INITIALIZATION_KEY = "init_lora_weights"
BASE_PRESERVING_INITIALIZATIONS = ("gaussian", "orthogonal", "eva", "mica")
ALTERNATIVE = (
    "export the whole version, load it into the sites' module with load_state_dict, and call "
    "save_pretrained"
)


def read_adapter_index(layout: Layout) -> AdapterIndex:
    """Raises unless a version has every tensor of every adapter."""
    text = layout.initial_schema.file_metadata.get(ADAPTERS_KEY)
    for extension in layout.extensions:  # release 0.3.0 stored each file's index unmerged
        if extension_text := extension.file_metadata.get(ADAPTERS_KEY):
            text = merge_adapter_metadata(text, extension_text, extension.tensors)
    if text is None:
        raise ConfigurationError(
            "the initial model describes no PEFT adapter, which write_initial_model does from "
            f"release 0.3.0; {ALTERNATIVE}"
        )
    index = AdapterIndex.decode_tolerantly(text)
    shared_names = {name for name, x in layout.schema.tensors.items() if x.block in layout.blocks}
    if keys := [
        key
        for module in index.modules.values()
        for adapter in module.adapters.values()
        for key, name in adapter.tensor_names.items()
        if name not in shared_names
    ]:
        raise ConfigurationError(
            f"the adapter tensors {format_names(keys)} are private or computed by PEFT; "
            f"{ALTERNATIVE}"
        )
    return index


def write_adapters(directory: Path, index: AdapterIndex, schema: Schema, version: Version) -> None:
    """Each adapter also has the base's changed tensors, such as batch-norm statistics."""
    names = {name: name for name in version.tensors}
    names |= {alias: name for alias, name in schema.file_metadata.items() if name in names}
    names_by_path: dict[Path, dict[str, str]] = {}
    configs: dict[Path, bytes] = {}
    for prefix, module in index.modules.items():
        # Such a base differs from the pretrained one, and with these tensors either one fits.
        has_residual_base = any(_has_residual_base(x.config) for x in module.adapters.values())
        changed_names = {
            key.removeprefix(prefix): name
            for key, name in names.items()
            if key.startswith(prefix)
            and name in module.base_digests
            and (
                (has_residual_base and ".base_layer." in key)
                or compute_tensor_digest(version.tensors[name]) != module.base_digests[name]
            )
        }
        for adapter_name, adapter in module.adapters.items():
            path = _get_subdirectory(directory, prefix.removesuffix("."))
            path = path if adapter_name == "default" else _get_subdirectory(path, adapter_name)
            adapter_names = {key: name for key, name in adapter.tensor_names.items() if name}
            names_by_path[path / ADAPTER_FILE_NAME] = changed_names | adapter_names
            # PEFT repeats the initialization at each load, which would change the base again.
            overrides = {INITIALIZATION_KEY: True} if _has_residual_base(adapter.config) else {}
            config = json.dumps(adapter.config | overrides, indent=2).encode()
            configs[path / "adapter_config.json"] = config
    # An extension's file without an index can add tensors under an adapted module's prefix.
    prefixes, modules = tuple(index.modules), index.modules.values()
    indexed_names: set[str | None] = {name for m in modules for name in m.base_digests}
    indexed_names.update(*(a.tensor_names.values() for m in modules for a in m.adapters.values()))
    if other_names := {
        key: name
        for key, name in names.items()
        if not key.startswith(prefixes) or name not in indexed_names
    }:
        names_by_path[directory / OTHER_FILE_NAME] = other_names
    _check_earlier_export(directory, names_by_path)
    if _is_exported_file(directory / OTHER_FILE_NAME):
        (directory / OTHER_FILE_NAME).unlink()
    metadata = {"format": "pt", **build_version_metadata(version)}
    for path, file_names in names_by_path.items():
        create_directory(path.parent)
        headers = {key: schema.tensors[name] for key, name in file_names.items()}
        arrays = {key: version.tensors[name] for key, name in file_names.items()}
        write_safetensors(path, headers, arrays.__getitem__, metadata)
    for path, config in configs.items():
        write_file_durably(path, config)


def _check_earlier_export(directory: Path, new_paths: Container[Path]) -> None:
    """Raise if an adapter that blockfed exported would remain beside `new_paths`."""
    patterns = ("*/" * depth + ADAPTER_FILE_NAME for depth in range(3))
    for path in (path for pattern in patterns for path in directory.glob(pattern)):
        if path not in new_paths and _is_exported_file(path):
            raise ConfigurationError(
                f"{path} is from an earlier export, and this version would not replace it; "
                "export to an empty directory"
            )


def _is_exported_file(path: Path) -> bool:
    try:
        return BASE_VERSION_KEY in ModelFile(path).metadata
    except ConfigurationError:  # missing, or not a safetensors file
        return False


def _has_residual_base(config: Mapping[str, Any]) -> bool:
    """Return whether the initialization may have changed the base, as PiSSA and OLoRA do."""
    method = config.get(INITIALIZATION_KEY)
    return isinstance(method, str) and method.lower() not in BASE_PRESERVING_INITIALIZATIONS


def _get_subdirectory(directory: Path, name: str) -> Path:
    """Escape `name`, which comes from the model file. An empty one returns `directory`."""
    return directory / quote(name, safe="").replace("..", "%2E%2E")
