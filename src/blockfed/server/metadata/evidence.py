"""The disk generations that workers and sites keep on behalf of the etcd supervisors."""

from collections.abc import Callable, Iterable, Mapping

from blockfed.concurrency import Signal
from blockfed.protocol.witnesses import MAX_ATTESTED_DISK_COUNT
from blockfed.server.metadata.identity import (
    ABANDONED_GENERATION,
    GENERATIONS_PER_LOST_NUMBER,
    DiskIdentity,
    compute_generation_after_loss,
)
from blockfed.server.metadata.start_markers import select_disks


class DiskEvidence:
    def __init__(self) -> None:
        self.member_generations: dict[str, int] = {}  # to attest, by disk ID
        self.min_generation = 0  # for this disk's next one
        self.blocking_witness: str | None = None  # for whose attestation etcd does not start
        self._attested: dict[str, tuple[int, str]] = {}  # by disk ID: (generation, witness)
        self._is_outdated_disk_accepted = False
        self.changed = Signal()
        self.get_highest_number: Callable[[], int] = lambda: 0  # of the versions on this disk
        self._accepted_number = -1  # the highest number of the latest accepted loss
        # By divergent member: the lowest such number that abandons that member's history.
        self._fork_numbers: dict[str, int] = {}

    def update_members(self, own: DiskIdentity, peers: Iterable[DiskIdentity]) -> None:
        """Attest these disks, and the newest other ones: they may belong to absent members."""
        seen_generations = select_disks(own.seen_generations)
        generations = list(seen_generations.items())[-MAX_ATTESTED_DISK_COUNT // 2 :]
        generations += [(disk.disk_id, disk.generation) for disk in (*peers, own)]
        self.member_generations = dict(sorted(generations))  # the highest one of each disk

    def record_generations(self, generations: Mapping[str, int], witness: str) -> None:
        """Record the `generations` of a verified attestation."""
        for disk_id, generation in generations.items():
            if generation > self._attested.get(disk_id, (0, ""))[0]:
                self._attested[disk_id] = generation, witness

    def record_accepted_loss(self, highest_number: int) -> None:
        """Let this disk pass every generation of the lost history, which witnesses still attest.

        The bound depends only on the state, so an old copy of a disk that has passed it cannot
        overtake that disk's generation by passing it again.
        """
        self.min_generation = compute_generation_after_loss(highest_number)
        self._accepted_number = highest_number

    def record_fork(
        self, own: DiskIdentity, name: str, peer: DiskIdentity, highest_number: int = 0
    ) -> None:
        """Record that the member `name`, whose `peer` diverges from `own`, may prove a loss.

        Each accepted loss raises the generations, so they show the last one that `peer` has read.
        Only a later one abandons its history. It must include `highest_number`, the highest
        version on that member's disk.
        """
        is_abandoned = own.seen_generations.get(peer.disk_id, 0) >= ABANDONED_GENERATION
        has_other_founders = peer.founder_disk_ids != own.founder_disk_ids
        if is_abandoned or (has_other_founders and not peer.is_restored_after(own)):
            return  # by `accept-loss` on an outdated disk, or by a restore
        generation = peer.generation
        if own.generation < peer.seen_generations.get(own.disk_id, 0) < ABANDONED_GENERATION:
            generation = max(generation, peer.seen_generations[own.disk_id])
        number = max(generation // GENERATIONS_PER_LOST_NUMBER, highest_number)
        if number > self._fork_numbers.get(name, -1):
            self._fork_numbers[name] = number
            self.changed.notify()

    def find_forks(self, accepted_number: int | None = None) -> dict[str, int]:
        """Return, by member, the number up to which an operator must still accept a loss.

        `accepted_number` defaults to that of the last `record_accepted_loss`.
        """
        limit = self._accepted_number if accepted_number is None else accepted_number
        return {name: number for name, number in self._fork_numbers.items() if number > limit}

    def clear_forks(self) -> None:
        """Forget the forks of a history that this member has left."""
        self._fork_numbers.clear()

    def find_witness(self, disk: DiskIdentity) -> str | None:
        """Return a witness of a generation that `disk` lacks, unless an operator accepted it."""
        generation, witness = self._attested.get(disk.disk_id, (0, ""))
        is_outdated = generation > disk.generation and not self._is_outdated_disk_accepted
        return witness if is_outdated else None

    def is_accepted_as_outdated(self, disk: DiskIdentity) -> bool:
        generation, _ = self._attested.get(disk.disk_id, (0, ""))
        return self._is_outdated_disk_accepted and generation > disk.generation

    def list_disk_ids(self, own: DiskIdentity) -> set[str]:
        """Return every disk that `own` or a witness knows."""
        attested = dict.fromkeys(self._attested, 0)  # a leader of 0.3.0 attests markers too
        return {*own.founder_disk_ids, *select_disks(own.known_generations | attested)}

    def accept_outdated_disk(self) -> None:
        """Let etcd start without the absent members, if only a witness prevents that."""
        self._is_outdated_disk_accepted |= self.blocking_witness is not None
