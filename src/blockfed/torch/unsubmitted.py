"""Keeps the training of a round that ends without `submit`, which the next load would overwrite."""

import logging
from pathlib import Path

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorHeader, TensorKind, format_names
from blockfed.site.changes import ChangeKind, classify_change
from blockfed.site.exchange import BASE_VERSION_KEY
from blockfed.storage.model_file import write_safetensors
from blockfed.torch.arrays import convert_to_array, get_dtype_name
from blockfed.torch.binding import ModelBinding

UNSUBMITTED_FILE_NAME = "unsubmitted.safetensors"

logger = logging.getLogger(__name__)


def save_unsubmitted_training(binding: ModelBinding, base: Version, site_directory: Path) -> None:
    """Write the shared tensors as a file for `blockfed submit`, if a parameter differs from `base`.

    Forward passes alone change buffers, so a round that only evaluates writes nothing.
    """
    tensors, schema = binding.shared_tensors, binding.schema
    changed_blocks = {
        schema.tensors[name].block
        for name, tensor in tensors.items()
        if schema.tensors[name].kind is TensorKind.PARAMETER
        and classify_change(base.tensors[name], convert_to_array(tensor)).kind > ChangeKind.NONE
    }
    if not changed_blocks:
        return
    path = site_directory / UNSUBMITTED_FILE_NAME
    headers = {
        name: TensorHeader(dtype=get_dtype_name(tensor.dtype), shape=tuple(tensor.shape))
        for name, tensor in tensors.items()
    }
    metadata = {BASE_VERSION_KEY: base.id.model_dump_json()}
    write_safetensors(path, headers, lambda name: convert_to_array(tensors[name]), metadata)
    logger.warning(
        "blocks %s changed from version %d, but the round ended without an accepted update; "
        "their values are in %s, which `blockfed submit` accepts",
        format_names(changed_blocks),
        base.number,
        path,
    )
