"""Tells an edit of some parameters from a schedule-free optimizer's mode switch."""

import contextlib
from collections.abc import Collection, Iterator
from typing import NamedTuple

from torch import Tensor, nn

from blockfed.torch.optim.steps import observe_mode_switches
from blockfed.torch.tensors.arrays import compute_checksum, get_local_values

CHECKSUM_SAMPLE_SIZE = 251


class Edits(NamedTuple):
    """The paths of the watched parameters that anything but a mode switch has changed."""

    before_last_step: set[str]
    after_last_step: set[str]  # or since `watch_parameters`, without a step


class EditLog:
    """Under FSDP2, each rank has one for its shards, in `HostCopy.edit_logs`."""

    def __init__(self, model: nn.Module) -> None:
        self.gathered_edits: list[Edits] = []  # of each rank, as of the last gather
        self._model = model
        self._first_checks: dict[str, _EditCheck] = {}
        self._last_checks: dict[str, _EditCheck] = {}

    def watch_parameters(self, paths: Collection[str]) -> None:
        for path, parameter in self._model.named_parameters() if paths else ():
            if path in paths:
                self._first_checks[path] = self._last_checks[path] = _EditCheck(parameter)

    def record_step(self) -> None:
        self._last_checks = {k: _EditCheck(x.parameter) for k, x in self._last_checks.items()}

    def find_edits(self) -> Edits:
        columns = zip(*(self.gathered_edits or [self.find_local_edits()]), strict=True)
        return Edits(*(set().union(*column) for column in columns))

    def find_local_edits(self) -> Edits:
        checks = self._last_checks.items()
        return Edits(
            {path for path, check in checks if not check.has_same_values(self._first_checks[path])},
            {path for path, check in checks if check.has_edit()},
        )


class _EditCheck:
    """Unlike a `Boundary`, it still matches after a move of `parameter` to another device."""

    def __init__(self, parameter: Tensor) -> None:
        self.parameter = parameter
        self._checksums = self._compute_checksums()
        observe_mode_switches(self)

    def has_edit(self) -> bool:
        """Return whether anything but a mode switch has changed it since the constructor."""
        return self._checksums != self._compute_checksums()

    def has_same_values(self, other: "_EditCheck") -> bool:
        return self._checksums == other._checksums

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        had_edit = self.has_edit()
        yield
        if not had_edit:
            self._checksums = self._compute_checksums()

    def _compute_checksums(self) -> list[Tensor]:
        """A tensor's checksum ignores a permutation, so a strided sample has its own."""
        values = get_local_values(self.parameter).reshape(-1)
        sample = values[:: len(values) // CHECKSUM_SAMPLE_SIZE + 2].contiguous()
        return [compute_checksum(values), compute_checksum(sample)]
