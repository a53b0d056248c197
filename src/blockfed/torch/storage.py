"""Safetensors files of PyTorch tensors, and the one that holds a site's private blocks."""

import logging
import shutil
from collections.abc import Mapping
from pathlib import Path

import torch
from safetensors import SafetensorError
from safetensors.torch import load_file, save_file

from blockfed.errors import ConfigurationError
from blockfed.files import TEMPORARY_SUFFIX, stage_file
from blockfed.model.schema import format_names
from blockfed.torch.binding import copy_tensors

PRIVATE_FILE_NAME = "private.safetensors"

logger = logging.getLogger(__name__)


def save_tensors(
    path: Path, tensors: Mapping[str, torch.Tensor], metadata: Mapping[str, str] | None = None
) -> None:
    """Replace `path` atomically. `tensors` may be tied, non-contiguous and on any device."""
    contents, storage_addresses = {}, set()
    for name, tensor in tensors.items():
        # safetensors writes raw memory, without a view's lazy sign, and refuses any overlap.
        content = tensor.detach().cpu().resolve_conj().resolve_neg().contiguous()
        address = content.untyped_storage().data_ptr()
        contents[name] = content.clone() if address in storage_addresses else content
        storage_addresses.add(contents[name].untyped_storage().data_ptr())
    with stage_file(path) as staged_path:
        save_file(contents, staged_path, {"format": "pt", **(metadata or {})})


class PrivateStore:
    """The private tensors of a site, in one file so that they change together."""

    def __init__(self, site_directory: Path) -> None:
        self.path = site_directory / PRIVATE_FILE_NAME
        for abandoned in site_directory.glob(f".{PRIVATE_FILE_NAME}.*{TEMPORARY_SUFFIX}"):
            shutil.rmtree(abandoned)

    def restore_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        """Copy the saved values into `tensors`. A tensor that was never saved keeps its value."""
        saved = {name: value for name, value in self._read_tensors().items() if name in tensors}
        if names := [name for name, value in saved.items() if value.shape != tensors[name].shape]:
            raise ConfigurationError(
                f"the private tensors {format_names(names)} have other shapes in {self.path} than "
                "in the module; move that file away to restart them from the module's values"
            )
        copy_tensors(saved, tensors)

    def save_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        """Save `tensors` if they changed. If training diverged, restore the saved values."""
        saved = self._read_tensors()
        changed_names = [
            name
            for name, tensor in tensors.items()
            if name not in saved or not torch.equal(tensor, saved[name].to(tensor))
        ]
        if diverged_names := [
            name
            for name in changed_names
            if name in saved and saved[name].isfinite().all() and not tensors[name].isfinite().all()
        ]:
            logger.warning(
                "private tensors %s are not finite; restoring the private blocks from %s",
                format_names(diverged_names),
                self.path,
            )
            self.restore_tensors(tensors)
        elif changed_names:
            save_tensors(self.path, {**saved, **tensors})

    def _read_tensors(self) -> dict[str, torch.Tensor]:
        try:
            return load_file(self.path) if self.path.exists() else {}
        except SafetensorError as error:
            raise ConfigurationError(f"cannot read {self.path}: {error}") from None
