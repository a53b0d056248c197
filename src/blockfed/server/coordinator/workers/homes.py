"""Selects a site's home workers and delegates in one group, by a hash of its name."""

import zlib
from collections.abc import Collection, Iterable, Iterator

from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import get_owner_range
from blockfed.server.coordinator.workers.group import Assignment


class HomeSelector:
    """The choices for one site, which cannot reach `avoided_addresses`."""

    def __init__(
        self, assignment: Assignment, site: str, avoided_addresses: Collection[Address]
    ) -> None:
        self._assignment = assignment
        self._workers = assignment.placement.workers
        self._avoided_addresses = avoided_addresses
        self._hash = zlib.crc32(site.encode())

    def iterate_homes(self) -> Iterator[Address]:
        """Yield the usable workers, in order of preference."""
        return (self._workers[index].address for index in self._iterate_home_indexes())

    def select_delegates(self, blocks: Iterable[str]) -> tuple[Address, ...]:
        """Return those for a transfer of `blocks`, one of which is the site's home, or none."""
        count = self._assignment.admission.delegate_planner.count_delegates(blocks)
        if not count or (home_index := next(self._iterate_home_indexes(), None)) is None:
            return ()
        delegates = []
        for rank in range(count):
            indexes = get_owner_range(rank, count, len(self._workers))
            # It depends on the home alone, so that few routings exist.
            first = home_index - indexes.start if home_index in indexes else home_index
            candidates = (
                indexes[(first + offset) % len(indexes)] for offset in range(len(indexes))
            )
            if (index := next(filter(self._is_usable, candidates), None)) is None:
                return ()
            delegates.append(self._workers[index].address)
        return tuple(delegates)

    def _iterate_home_indexes(self) -> Iterator[int]:
        """The stride spreads the sites of a lost worker over all others."""
        count = len(self._workers)
        stride, first_index = divmod(self._hash, count)
        for rank in range(count):
            offset = rank and 1 + (stride + rank) % (count - 1)
            if self._is_usable(index := (first_index + offset) % count):
                yield index

    def _is_usable(self, index: int) -> bool:
        worker, assignment = self._workers[index], self._assignment
        return (
            assignment.group.pool.is_answering(worker.worker_id)
            and worker.worker_id not in assignment.placement.shares  # it is slow
            and worker.address not in self._avoided_addresses
        )
