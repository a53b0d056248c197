"""Recognizes a checkpoint whose private blocks are newer than `private.safetensors`.

Each step appends a fingerprint of the private parameters to a file, and each save deletes the file.
A module with a fingerprint in that file therefore holds training that was never saved.
"""

import os
from collections.abc import Iterable
from pathlib import Path

import torch
from blake3 import blake3
from torch import Tensor

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.host_copy import get_trained_tensor

HISTORY_FILE_NAME = "private.steps"
FINGERPRINT_BYTES = 8


class PrivateHistory:
    def __init__(self, site_directory: Path) -> None:
        self._path = site_directory / HISTORY_FILE_NAME
        self._fingerprint: bytes | None = None  # of the last step, load or save
        self._has_steps = False  # in this process, since the last save

    def has_unsaved_steps(self) -> bool:
        return self._path.exists()

    def has_step(self, parameters: Iterable[Tensor]) -> bool:
        """Return whether a step after the last save produced `parameters`."""
        try:
            self._has_steps = _compute_fingerprint(parameters) in self._path.read_bytes().split()
        except FileNotFoundError:
            return False
        return self._has_steps

    def record_step(self, parameters: Iterable[Tensor]) -> None:
        previous, self._fingerprint = self._fingerprint, _compute_fingerprint(parameters)
        if self._fingerprint and self._fingerprint != previous:
            self._has_steps = True
            flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
            with open(os.open(self._path, flags, 0o600), "wb") as file:
                file.write(self._fingerprint + b"\n")

    def record_save(self, parameters: Iterable[Tensor]) -> None:
        """A process that only evaluates leaves another's steps in the file."""
        if self._has_steps:
            self._path.unlink(missing_ok=True)
        self._fingerprint, self._has_steps = _compute_fingerprint(parameters), False


def _compute_fingerprint(parameters: Iterable[Tensor]) -> bytes | None:
    """Hash a 32-bit checksum of each trainable tensor."""
    sums = []
    for parameter in (value for value in parameters if value.requires_grad):
        value = get_local_values(get_trained_tensor(parameter))  # a shard, under FSDP2
        sums.append(compute_checksum(value.real.float()))
    if not sums:
        return None
    content = torch.stack([value.to(sums[0].device) for value in sums]).cpu().numpy().tobytes()
    return blake3(content).hexdigest(FINGERPRINT_BYTES).encode()
