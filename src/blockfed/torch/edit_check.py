"""Tells an edit of some parameters from a schedule-free optimizer's mode switch."""

import contextlib
from collections.abc import Iterable, Iterator

from torch import Tensor

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.steps import observe_mode_switches

CHECKSUM_SAMPLE_SIZE = 251


class EditCheck:
    """Unlike a `Boundary`, it still matches after a move of the parameters to another device."""

    def __init__(self, parameters: Iterable[Tensor]) -> None:
        self._parameters = list(parameters)
        self._checksums = self._compute_checksums()
        observe_mode_switches(self)

    def has_edit(self) -> bool:
        """Return whether anything but a mode switch has changed them since the constructor."""
        return self._checksums != self._compute_checksums()

    def has_same_values(self, other: "EditCheck") -> bool:
        return self._checksums == other._checksums

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        had_edit = self.has_edit()
        yield
        if not had_edit:
            self._checksums = self._compute_checksums()

    def _compute_checksums(self) -> list[Tensor]:
        """A tensor's checksum ignores a permutation, so a strided sample has its own."""
        checksums = []
        for parameter in self._parameters:
            values = get_local_values(parameter).reshape(-1)
            sample = values[:: len(values) // CHECKSUM_SAMPLE_SIZE + 2].contiguous()
            checksums += [compute_checksum(values), compute_checksum(sample)]
        return checksums
