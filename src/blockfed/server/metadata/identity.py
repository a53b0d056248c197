"""The identity file, from which peers recognize an empty or outdated etcd disk."""

import asyncio
import logging
import secrets
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Self

from pydantic import Field, ValidationError

from blockfed.model.record import Record
from blockfed.server.metadata.start_markers import create_marker, has_conflict, prune_markers
from blockfed.storage.files import TEMPORARY_SUFFIX, create_directory, write_file_durably

IDENTITY_FILE_NAME = "identity.json"
ABANDONED_GENERATION = 1 << 52  # above any that a disk reaches
GENERATIONS_PER_LOST_NUMBER = 1 << 28  # four years of a running disk

logger = logging.getLogger(__name__)


def compute_generation_after_loss(highest_number: int) -> int:
    """Return the first generation of a disk that follows a loss up to version `highest_number`."""
    return min((highest_number + 1) * GENERATIONS_PER_LOST_NUMBER, ABANDONED_GENERATION // 2)


class DiskIdentity(Record):
    """Invariant: `generation` is durable before any peer sees it, and increases while etcd runs.

    So a disk is an outdated copy if any member has seen a higher generation of its `disk_id`.
    """

    disk_id: str = Field(default_factory=lambda: secrets.token_hex(8))
    generation: int = 0
    founder_disk_ids: tuple[str, ...] = ()  # identifies the cluster; empty before bootstrap
    has_started: bool = False  # etcd may have voted, so it must never start as a founder again
    is_invalid: bool = False  # the Raft log is known to be incomplete or of unknown origin
    # The highest generation that any member has seen, by disk ID. Also has the start markers.
    seen_generations: dict[str, int] = Field(default_factory=dict)

    @property
    def must_rejoin(self) -> bool:
        return self.is_invalid or self.seen_generations.get(self.disk_id, 0) > self.generation

    @property
    def is_unstarted_founder(self) -> bool:
        return self.disk_id in self.founder_disk_ids and not (self.has_started or self.must_rejoin)

    @property
    def known_generations(self) -> dict[str, int]:
        generation = max(self.generation, self.seen_generations.get(self.disk_id, 0))
        return self.seen_generations | {self.disk_id: generation}

    @property
    def loss_generation(self) -> int:
        """The generation at which the latest restore or accepted loss started this history."""
        return self.generation - self.generation % GENERATIONS_PER_LOST_NUMBER

    def is_restored_after(self, peer: "DiskIdentity") -> bool:
        """Return whether this disk has other founders than `peer`, and has read a later loss."""
        return (
            bool(self.founder_disk_ids and peer.founder_disk_ids)
            and self.founder_disk_ids != peer.founder_disk_ids
            and self.loss_generation > peer.loss_generation
        )

    def is_divergent_from(self, peer: "DiskIdentity") -> bool:
        """Return whether a restore separates the two, or they ran with other copies of a disk."""
        if self.is_restored_after(peer) or peer.is_restored_after(self):
            return True
        return has_conflict(self.known_generations, peer.known_generations)

    def merge_peer(self, peer: "DiskIdentity") -> Self:
        """Return this identity with everything that `peer` knows, unless `peer` is divergent."""
        if self.is_divergent_from(peer):
            return self  # a merge would hide the conflict
        generations = dict(self.seen_generations)
        for disk_id, generation in peer.known_generations.items():
            if generation > generations.get(disk_id, 0):
                generations[disk_id] = generation
        # Every founder has the restored disk's generation before it learns the cluster's ID.
        is_new_founder = not self.founder_disk_ids and self.disk_id in peer.founder_disk_ids
        return self.replace(
            generation=max(self.generation, peer.loss_generation if is_new_founder else 0),
            seen_generations=prune_markers(generations),
            founder_disk_ids=self.founder_disk_ids or peer.founder_disk_ids,
        )

    def found_cluster(self, peers: Iterable["DiskIdentity"]) -> Self:
        """Return this disk as a founder together with `peers`, unless it has a cluster."""
        if self.founder_disk_ids:
            return self
        disks: list[DiskIdentity] = [self, *peers]
        return self.replace(
            founder_disk_ids=tuple(disk.disk_id for disk in disks),
            generation=max(self.generation, *(disk.loss_generation for disk in disks)),
        )

    def merge_own_generation(self, peer: "DiskIdentity") -> Self:
        """Return this disk as outdated if `peer`, even a divergent one, has seen it newer."""
        generation = peer.seen_generations.get(self.disk_id, 0)
        if generation <= self.known_generations[self.disk_id]:
            return self
        return self.replace(seen_generations=self.seen_generations | {self.disk_id: generation})

    def join_cluster(self, founder_disk_ids: tuple[str, ...], peer: "DiskIdentity") -> Self:
        """Return the identity of this disk after `peer` admitted it and its data was discarded."""
        # A restored disk that never started must not pass for a later history than the peer's.
        is_unused_restore = not self.has_started and self.loss_generation > peer.loss_generation
        disk = self
        if self.must_rejoin or is_unused_restore:
            disk = type(self)(seen_generations=self.seen_generations)
        if self.is_divergent_from(peer):
            disk = type(self)(seen_generations=peer.known_generations)
        return disk.replace(founder_disk_ids=founder_disk_ids, has_started=True)

    def abandon_disks(self, disk_ids: Iterable[str]) -> Self:
        """Return this outdated disk under a new ID, as one that exposes each of `disk_ids`."""
        generations = self.seen_generations | dict.fromkeys(sorted(disk_ids), ABANDONED_GENERATION)
        return self.replace(disk_id=DiskIdentity().disk_id, seen_generations=generations)

    def mark_start(self) -> Self:
        """Return the next generation, with a marker that absent peers compare on their return."""
        if self.must_rejoin:
            return self
        generations = self.seen_generations | {create_marker(self.disk_id, self.generation): 1}
        return self.replace(seen_generations=prune_markers(generations)).advance_generation()

    def advance_generation(self, min_generation: int = 0) -> Self:
        # An outdated disk must not overtake the generation that exposes it.
        generation = max(self.generation + 1, min_generation)
        return self if self.must_rejoin else self.replace(generation=generation)


Change = Callable[[DiskIdentity], DiskIdentity]


def write_restored_identity(directory: Path, highest_number: int) -> None:
    """Create the identity of a disk that restores a loss up to version `highest_number`."""
    identity = DiskIdentity(generation=compute_generation_after_loss(highest_number))
    write_file_durably(create_directory(directory) / IDENTITY_FILE_NAME, identity.encode())


class IdentityFile:
    """The current `DiskIdentity`. Changes are serialized, even if their caller is cancelled."""

    def __init__(self, directory: Path, has_log: bool) -> None:
        self._path = directory / IDENTITY_FILE_NAME
        self._lock = threading.Lock()
        for temporary_path in directory.glob(f"*{TEMPORARY_SUFFIX}"):
            temporary_path.unlink()
        try:
            self.identity = DiskIdentity.decode(self._path.read_bytes())
        except (FileNotFoundError, ValidationError):
            if has_log:
                logger.error("%s is missing or corrupt, so the etcd data is invalid", self._path)
            self.identity = DiskIdentity(has_started=has_log, is_invalid=has_log)
            self._write_identity(self.identity)

    async def commit_change(self, change: Change) -> None:
        """Apply `change` durably, or raise OSError and leave `identity` as it was."""
        await asyncio.to_thread(self._apply_change, change, must_persist=True)

    async def record_observation(self, change: Change) -> None:
        """Apply `change` even on a full disk, where the next successful write persists it."""
        await asyncio.to_thread(self._apply_change, change, must_persist=False)

    def _apply_change(self, change: Change, must_persist: bool) -> None:
        with self._lock:
            identity = change(self.identity)
            try:
                if identity != self.identity:
                    self._write_identity(identity)
            except OSError:
                if must_persist:
                    raise
            self.identity = identity

    def _write_identity(self, identity: DiskIdentity) -> None:
        create_directory(self._path.parent)
        write_file_durably(self._path, identity.encode())
