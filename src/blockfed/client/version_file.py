"""A version as a safetensors file that names it."""

from pathlib import Path

from blockfed.client.derived_buffers import recompute_arrays
from blockfed.client.version_cache import Version
from blockfed.model.schema import Schema, TensorHeader, TensorKind
from blockfed.storage.model_file import ModelFile, write_safetensors

BASE_VERSION_KEY = "blockfed.base_version"


def build_version_metadata(version: Version) -> dict[str, str]:
    return {BASE_VERSION_KEY: version.id.model_dump_json()}


def write_version_file(
    path: Path, schema: Schema, version: Version, private_file: ModelFile | None = None
) -> None:
    """Write the tensors of `version`, with its number and digest in the file's metadata."""
    headers: dict[str, TensorHeader] = {name: schema.tensors[name] for name in version.tensors}
    metadata, arrays = schema.file_metadata | build_version_metadata(version), version.tensors
    if private_file:
        headers, arrays = private_file.headers | headers, {**private_file, **arrays}
    # `submit` takes any difference between a file's and its version's parameter for training.
    parameter_names = {k for k, x in schema.tensors.items() if x.kind is TensorKind.PARAMETER}
    arrays = recompute_arrays(arrays, schema.file_metadata, parameter_names)
    write_safetensors(path, headers, arrays.__getitem__, metadata)
