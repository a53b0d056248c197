"""Undoes a validation's temporary edit, such as a swapped-in average, if the validation never ends.

Only a trainer's hooks can tell such an edit from a permanent one. See
journal/bug-sigterm-in-validation.md.
"""

import logging
from pathlib import Path

import torch
from torch import Tensor, nn

from blockfed.model.schema import format_names
from blockfed.torch.arrays import compute_checksum
from blockfed.torch.tensor_file import TensorFile

logger = logging.getLogger(__name__)


class ValidationBackup:
    """Create it before the validation. The copies are in an unnamed file in `directory`.

    Without `copies_frozen_parameters`, those only have a checksum.
    """

    def __init__(self, model: nn.Module, directory: Path, copies_frozen_parameters: bool) -> None:
        self._model, self._file = model, TensorFile(directory)
        self._checksums = {
            path: compute_checksum(parameter)
            for path, parameter in self._list_tensors().items()
            if isinstance(parameter, nn.Parameter)
            and not (parameter.requires_grad or copies_frozen_parameters)
        }
        tensors = self._list_tensors().items()
        self._file.write_tensors({path: x for path, x in tensors if path not in self._checksums})

    def restore_tensors(self) -> None:
        """Write nothing if a parameter without a copy has changed: it may hold a merged adapter.

        Like the end of the validation, this leaves the trainer's own copies alone.
        """
        tensors = self._list_tensors()
        for path, checksum in self._checksums.items():
            if path not in tensors or int(compute_checksum(tensors[path])) != int(checksum):
                return
        changed_values = {
            path: values
            for path, values in self._file.map_tensors().items()
            if path in tensors and tensors[path].shape == values.shape
            if not torch.equal(tensors[path].detach().cpu(), values)
        }
        with torch.inference_mode():  # the validation may have created a buffer in that mode
            for path, values in changed_values.items():
                tensors[path].copy_(values)
        if changed_values:
            message = "the validation was interrupted, so its changes of %s are undone"
            logger.warning(message, format_names(changed_values))

    def _list_tensors(self) -> dict[str, Tensor]:
        """Omit sharded, quantized, sparse and expanded tensors."""
        return {
            path: tensor
            for path, tensor in (*self._model.named_parameters(), *self._model.named_buffers())
            if type(tensor) in (Tensor, nn.Parameter) and tensor.layout == torch.strided
            if not (tensor.is_quantized or tensor.is_meta) and all(tensor.stride())
        }
