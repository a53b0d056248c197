"""Keeps the training of a round that ends without `submit`, which the next load would overwrite."""

import logging
from pathlib import Path

from blockfed.client.version_cache import Version
from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.model.schema import TensorKind, format_names
from blockfed.site.changes import ChangeKind, classify_change
from blockfed.torch.arrays import convert_to_array
from blockfed.torch.binding import ModelBinding
from blockfed.torch.progress import write_tensors

UNSUBMITTED_FILE_NAME = "unsubmitted.safetensors"

logger = logging.getLogger(__name__)


def find_changed_blocks(binding: ModelBinding, base: Version) -> set[str]:
    """Compare the parameters only, because forward passes alone change buffers."""
    tensors, schema = binding.shared_tensors, binding.schema
    return {
        schema.tensors[name].block
        for name, tensor in tensors.items()
        if schema.tensors[name].kind is TensorKind.PARAMETER
        and classify_change(base.tensors[name], convert_to_array(tensor)).kind > ChangeKind.NONE
    }


def save_unsubmitted_training(binding: ModelBinding, base: Version, site_directory: Path) -> None:
    """Write the shared tensors as a file for `blockfed submit`, if a parameter has changed."""
    if not (changed_blocks := find_changed_blocks(binding, base)):
        return
    path = site_directory / UNSUBMITTED_FILE_NAME
    write_tensors(path, binding.shared_tensors, {BASE_VERSION_KEY: base.id.model_dump_json()})
    logger.warning(
        "blocks %s changed from version %d, but the round ended without an accepted update; "
        "their values are in %s, which `blockfed submit` accepts",
        format_names(changed_blocks),
        base.number,
        path,
    )
