"""Samples of a module's earlier values, by which a stale checkpoint of any job is recognized.

Each load has one file. All recent ones remain, and fewer the older they are.

The samples of earlier loads are kept in `samples/` in the site directory.
"""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path

import safetensors.torch
from safetensors import SafetensorError
from torch import Tensor

DIRECTORY_NAME = "samples"
RECENT_LOAD_COUNT = 8  # half as many remain of each further doubling of the age

logger = logging.getLogger(__name__)


class LoadHistory:
    """Without `site_directory`, it has only the loads of this object."""

    def __init__(self, site_directory: Path | None) -> None:
        self._directory = site_directory / DIRECTORY_NAME if site_directory else None
        self._entries: dict[int, dict[str, Tensor]] = {}  # by the index of the load
        for path in self._directory.glob("*") if self._directory else ():
            with contextlib.suppress(OSError, ValueError, SafetensorError):  # a partial write
                self._entries[int(path.name)] = safetensors.torch.load(path.read_bytes())
        self._index = max(self._entries, default=-1)

    def list_samples(self, key: str) -> list[Tensor]:
        """Return what each remaining load recorded for `key`, the oldest first."""
        return [entry[key] for _, entry in sorted(self._entries.items()) if key in entry]

    def start_load(self) -> None:
        self._index += 1
        for index in list(self._entries):
            if index % 2 ** ((self._index - index - 1) // RECENT_LOAD_COUNT).bit_length():
                del self._entries[index]
                if self._directory:
                    (self._directory / str(index)).unlink(missing_ok=True)

    def record_samples(self, samples: Mapping[str, Tensor]) -> None:
        """Replace the samples of the current load."""
        if not samples:
            return
        self._entries[self._index] = entry = dict(samples)
        if self._directory:
            try:
                self._directory.mkdir(mode=0o700, exist_ok=True)
                (self._directory / str(self._index)).write_bytes(safetensors.torch.save(entry))
            except OSError as error:
                logger.warning("a later job may not recognize a stale checkpoint: %s", error)
