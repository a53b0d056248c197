"""The assignment of chunks to owners, and of owners to backups. Pure functions."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property

from blockfed.model.layout import Chunk, Layout
from blockfed.model.record import Record
from blockfed.protocol.sites import Routing
from blockfed.protocol.workers import WorkerInfo


class Placement(Record):
    """Workers are referred to by their index in `workers`."""

    workers: tuple[WorkerInfo, ...]
    owners: tuple[int, ...]  # by chunk index
    backups: tuple[int | None, ...]  # by worker

    @cached_property
    def worker_ids(self) -> frozenset[str]:
        return frozenset(worker.worker_id for worker in self.workers)

    @cached_property
    def routing(self) -> Routing:
        addresses = tuple(worker.address for worker in self.workers)
        return Routing(addresses=addresses, owners=self.owners)

    @cached_property
    def shards(self) -> list[list[int]]:
        """The indexes of the chunks that each worker owns."""
        shards: list[list[int]] = [[] for _ in self.workers]
        for chunk_index, owner in enumerate(self.owners):
            shards[owner].append(chunk_index)
        return shards


def place_chunks(
    layout: Layout,
    workers: Sequence[WorkerInfo],
    site_counts: Mapping[str, int],
    previous: Placement | None,
) -> Placement:
    """Balance the expected load, bytes times sites, and move as few chunks as that allows.

    A chunk that moves must be sent again by every site that has staged it.
    """
    workers = sorted(workers, key=lambda worker: (worker.machine, worker.address.port))
    positions = {worker.worker_id: position for position, worker in enumerate(workers)}

    def get_load(chunk: Chunk) -> int:
        return chunk.size * (1 + site_counts.get(chunk.block, 0))

    mean_load = sum(map(get_load, layout.chunks)) / len(workers)
    owners = [0] * len(layout.chunks)
    loads = [0] * len(workers)
    kept_counts: Counter[tuple[str, int]] = Counter()
    unplaced_chunks = []
    for chunk in sorted(layout.chunks, key=get_load, reverse=True):
        old_owner = previous.workers[previous.owners[chunk.index]] if previous else None
        owner = positions.get(old_owner.worker_id) if old_owner else None
        # An even share of every block keeps each single upload spread over all workers.
        block_share = math.ceil(len(layout.blocks[chunk.block].chunks) / len(workers))
        if (
            owner is not None
            and kept_counts[chunk.block, owner] < block_share
            and loads[owner] + get_load(chunk) / 2 <= mean_load
        ):
            owners[chunk.index] = owner
            loads[owner] += get_load(chunk)
            kept_counts[chunk.block, owner] += 1
        else:
            unplaced_chunks.append(chunk)

    heap = sorted((load, owner) for owner, load in enumerate(loads))
    for chunk in unplaced_chunks:
        load, owner = heap[0]
        owners[chunk.index] = owner
        heapq.heapreplace(heap, (load + get_load(chunk), owner))
    return Placement(workers=tuple(workers), owners=tuple(owners), backups=_pair_backups(workers))


def _pair_backups(workers: Sequence[WorkerInfo]) -> tuple[int | None, ...]:
    """Pair machines, so that only the loss of both machines of a pair voids a round."""
    workers_by_machine: dict[str, list[int]] = defaultdict(list)
    for position, worker in enumerate(workers):
        workers_by_machine[worker.machine].append(position)
    groups = list(workers_by_machine.values())
    if len(groups) == 1:  # one machine: still survive the loss of a process
        groups = [[position] for position in groups[0]]
    backups: list[int | None] = [None] * len(workers)
    if len(groups) > 1:
        partners = [index ^ 1 for index in range(len(groups))]
        if len(groups) % 2:  # the last three form a ring
            partners[-2:] = [len(groups) - 1, len(groups) - 3]
        for group, partner in zip(groups, partners, strict=True):
            for offset, position in enumerate(group):
                backups[position] = groups[partner][offset % len(groups[partner])]
    return tuple(backups)
