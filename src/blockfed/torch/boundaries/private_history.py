"""Recognizes a module whose private blocks are newer than `private.safetensors`.

Each step appends a fingerprint of the private parameters to a file, and each save deletes the file.
A module with a fingerprint in that file therefore holds training that was never saved. The steps
that follow a loop are recorded in memory. See journal/bug-displaced-private-blocks.md.
"""

import contextlib
import os
import weakref
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path

import torch
from blake3 import blake3
from torch import Tensor
from torch.optim import Optimizer

from blockfed.site.private_versions import PRIVATE_FILE_NAME
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    list_parameters,
    observe_mode_switches,
    observe_step_starts,
    observe_steps,
)
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.tensors.arrays import compute_checksum, get_local_values

HISTORY_FILE_NAME = "private.steps"
FINGERPRINT_BYTES = 8
ROWS_PREFIX = b"rows:"  # of a line with the row counts of the shards in the next fingerprints

_later_steps: dict[Path, "_LaterSteps"] = {}  # by the path of the saved private blocks


class PrivateHistory:
    def __init__(self, site_directory: Path) -> None:
        self._path = site_directory / HISTORY_FILE_NAME
        self._store_path = site_directory.resolve() / PRIVATE_FILE_NAME
        self._fingerprint: bytes | None = None  # of the last step, load or save
        self._has_steps = self._has_row_counts = False  # in this process, since the last save

    def has_unsaved_steps(self) -> bool:
        return self._path.exists()

    def has_step(self, parameters: Iterable[Tensor]) -> bool:
        """Return whether a step after the last save produced `parameters`, at any world size."""
        parameters, later_steps = list(parameters), _later_steps.get(self._store_path)
        try:
            lines = set(self._path.read_bytes().split())
        except FileNotFoundError:
            lines = set()
        values = [value.detach() for value in parameters if value.requires_grad]
        candidates = [values, _list_local_values(parameters)]
        for line in (line for line in lines if line.startswith(ROWS_PREFIX)):
            counts = line.removeprefix(ROWS_PREFIX).split(b",")
            if len(counts) == len(values) and all(map(bytes.isdigit, counts)):
                pairs = zip(values, map(int, counts), strict=True)
                candidates.append(
                    [value[:count] if value.ndim else value for value, count in pairs]
                )
        self._has_steps = any(_compute_fingerprint(x) in lines for x in candidates if lines)
        return self._has_steps or bool(later_steps and later_steps.has_step(parameters))

    def list_reused_names(self, tensors: Mapping[str, Tensor]) -> list[str]:
        """Return those that the last loop of this process saved, which no new module has."""
        steps = _later_steps.get(self._store_path)
        ids = set(map(id, steps.get_parameters() if steps else ()))
        return [name for name, value in tensors.items() if id(get_trained_tensor(value)) in ids]

    def claim_parameters(self, parameters: Iterable[Tensor]) -> None:
        """Call it when a loop starts. Steps of these parameters are then no other site's."""
        ids = {id(get_trained_tensor(value)) for value in parameters}
        for path, steps in list(_later_steps.items()):
            if path != self._store_path and not ids.isdisjoint(map(id, steps.get_parameters())):
                _later_steps.pop(path, None)

    def record_step(self, parameters: Iterable[Tensor]) -> None:
        values = _list_local_values(parameters)
        previous, self._fingerprint = self._fingerprint, _compute_fingerprint(values)
        if self._fingerprint and self._fingerprint != previous:
            content = self._fingerprint + b"\n"
            if not self._has_row_counts:
                counts = b",".join(b"%d" % (len(value) if value.ndim else 1) for value in values)
                content = ROWS_PREFIX + counts + b"\n" + content
            self._has_steps = self._has_row_counts = True
            flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
            with open(os.open(self._path, flags, 0o600), "wb") as file:
                file.write(content)

    def record_save(self, parameters: Iterable[Tensor]) -> None:
        """A process that only evaluates leaves another's steps in the file."""
        _later_steps.pop(self._store_path, None)
        if self._has_steps:
            self._path.unlink(missing_ok=True)
        self._fingerprint = _compute_fingerprint(_list_local_values(parameters))
        self._has_steps = self._has_row_counts = False

    def observe_later_steps(self, parameters: Collection[Tensor]) -> None:
        """Call it after a loop's last save."""
        if parameters:
            _later_steps[self._store_path] = _LaterSteps(self._store_path, parameters)


class _LaterSteps:
    """The optimizer steps that continue from the saved values, without any edit in between."""

    def __init__(self, store_path: Path, parameters: Collection[Tensor]) -> None:
        self._store_path, self._file_identity = store_path, _read_identity(store_path)
        self._references = [weakref.ref(get_trained_tensor(value)) for value in parameters]
        self._last_fingerprint = _compute_fingerprint(_list_local_values(parameters))
        self._fingerprints = bytearray()  # one line for each step
        self._is_continued = False  # the current step has started from the last one's result
        observe_step_starts(self)
        observe_steps(self)
        observe_mode_switches(self)

    def has_step(self, parameters: Iterable[Tensor]) -> bool:
        """Return False if another process has saved since the loop."""
        fingerprint = _compute_fingerprint(_list_local_values(parameters))
        is_current = _read_identity(self._store_path) == self._file_identity
        return is_current and fingerprint is not None and fingerprint in self._fingerprints

    def get_parameters(self) -> list[Tensor]:
        return [value for reference in self._references if (value := reference()) is not None]

    def record_step_start(self, optimizer: Optimizer) -> None:
        if fingerprint := self._read_fingerprint(list_parameters(optimizer)):
            self._is_continued = fingerprint == self._last_fingerprint

    def record_step(self, optimizer: Optimizer) -> None:
        if self._is_continued:
            self._record_fingerprint(list_parameters(optimizer))

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        is_continued = self._read_fingerprint(parameters) == self._last_fingerprint
        yield
        if is_continued:
            self._record_fingerprint(parameters)

    def _record_fingerprint(self, changed: list[Tensor]) -> None:
        if fingerprint := self._read_fingerprint(changed):
            self._last_fingerprint = fingerprint
            self._fingerprints += fingerprint + b"\n"

    def _read_fingerprint(self, changed: list[Tensor]) -> bytes | None:
        """Return None unless `changed` has a private parameter."""
        parameters = self.get_parameters()
        if not parameters or is_capturing_graph():
            return None
        if set(map(id, parameters)).isdisjoint(map(id, changed)):
            return None
        return _compute_fingerprint(_list_local_values(parameters))


def _read_identity(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mtime_ns


def _list_local_values(parameters: Iterable[Tensor]) -> list[Tensor]:
    """Return the trainable tensors, or under FSDP2 their first shards."""
    return [get_local_values(get_trained_tensor(x)) for x in parameters if x.requires_grad]


def _compute_fingerprint(values: Iterable[Tensor]) -> bytes | None:
    """Hash a 32-bit checksum of each tensor."""
    if not (sums := [compute_checksum(value.real.float()) for value in values]):
        return None
    content = torch.stack([value.to(sums[0].device) for value in sums]).cpu().numpy().tobytes()
    return blake3(content).hexdigest(FINGERPRINT_BYTES).encode()
