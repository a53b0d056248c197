"""The assignment of chunks to owners, and of owners to backups. Pure functions."""

import heapq
import operator
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property

from pydantic import Field

from blockfed.model.layout import Chunk, Layout
from blockfed.model.record import Record
from blockfed.protocol.sites import Routing
from blockfed.protocol.workers import WorkerInfo


class Placement(Record):
    """Workers are referred to by their index in `workers`."""

    workers: tuple[WorkerInfo, ...]
    owners: tuple[int, ...]  # by chunk index
    backups: tuple[int | None, ...]  # by worker
    measured_weights: dict[str, float] = Field(default={}, exclude_if=operator.not_)  # by worker ID

    def get_weight(self, worker: WorkerInfo) -> float:
        return self.measured_weights.get(worker.worker_id, worker.weight)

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

    def select_mirror(self, owner: int) -> WorkerInfo | None:
        """Return the worker that holds the second copy of the chunks that `owner` persists.

        If possible, it is on a machine whose loss together with the owner's voids no round.
        """
        if (backup := self.backups[owner]) is None:
            return None
        machines = [worker.machine for worker in self.workers]
        excluded_machines = {machines[owner], machines[backup]} | {
            machines[index]
            for index, other_backup in enumerate(self.backups)
            if other_backup is not None and machines[other_backup] == machines[owner]
        }
        indexes = [index for index, name in enumerate(machines) if name not in excluded_machines]
        return self.workers[indexes[owner % len(indexes)] if indexes else backup]


def place_chunks(
    layout: Layout,
    workers: Sequence[WorkerInfo],
    site_counts: Mapping[str, int],
    previous: Placement | None,
    measured_weights: Mapping[str, float] | None = None,
) -> Placement:
    """Divide the expected load, bytes times sites, by weight, and move as few chunks as possible.

    A chunk that moves must be sent again by every site that has staged it. Without
    `measured_weights`, those of `previous` stay.
    """
    workers = sorted(workers, key=lambda worker: (worker.machine, worker.address.port))
    worker_indexes = {worker.worker_id: worker_index for worker_index, worker in enumerate(workers)}

    def get_load(chunk: Chunk) -> int:
        return chunk.size * (1 + site_counts.get(chunk.block, 0))

    total_load = sum(map(get_load, layout.chunks))
    measured_weights = measured_weights or (previous.measured_weights if previous else {})
    weights = [measured_weights.get(worker.worker_id, worker.weight) for worker in workers]
    total_weight = sum(weights)
    owners = [0] * len(layout.chunks)
    loads = [0] * len(workers)
    kept_counts: Counter[tuple[str, int]] = Counter()

    def has_capacity(owner: int, chunk: Chunk) -> bool:
        # A proportional share of every block keeps each single upload spread over all workers.
        block_share = len(layout.blocks[chunk.block].chunks) * weights[owner] / total_weight
        return (
            kept_counts[chunk.block, owner] < block_share
            and loads[owner] + get_load(chunk) / 2 <= total_load * weights[owner] / total_weight
        )

    unplaced_chunks = []
    for chunk in sorted(layout.chunks, key=get_load, reverse=True):
        old_owner = previous.workers[previous.owners[chunk.index]] if previous else None
        owner = worker_indexes.get(old_owner.worker_id) if old_owner else None
        if owner is not None and has_capacity(owner, chunk):
            owners[chunk.index] = owner
            loads[owner] += get_load(chunk)
            kept_counts[chunk.block, owner] += 1
        else:
            unplaced_chunks.append(chunk)

    heap = sorted((load / weights[owner], owner) for owner, load in enumerate(loads))
    for chunk in unplaced_chunks:
        owners[chunk.index] = owner = heap[0][1]
        loads[owner] += get_load(chunk)
        heapq.heapreplace(heap, (loads[owner] / weights[owner], owner))
    return Placement(
        workers=tuple(workers),
        owners=tuple(owners),
        backups=_pair_backups(workers),
        measured_weights={
            w.worker_id: measured_weights[w.worker_id]
            for w in workers
            if w.worker_id in measured_weights
        },
    )


def _pair_backups(workers: Sequence[WorkerInfo]) -> tuple[int | None, ...]:
    """Pair machines, so that only the loss of both machines of a pair voids a round."""
    workers_by_machine: dict[str, list[int]] = defaultdict(list)
    for worker_index, worker in enumerate(workers):
        workers_by_machine[worker.machine].append(worker_index)
    groups = list(workers_by_machine.values())
    if len(groups) == 1:  # one machine: still survive the loss of a process
        groups = [[worker_index] for worker_index in groups[0]]
    backups: list[int | None] = [None] * len(workers)
    if len(groups) > 1:
        partners = [index ^ 1 for index in range(len(groups))]
        if len(groups) % 2:  # the last three form a ring
            partners[-2:] = [len(groups) - 1, len(groups) - 3]
        for group, partner in zip(groups, partners, strict=True):
            for offset, worker_index in enumerate(group):
                backups[worker_index] = groups[partner][offset % len(groups[partner])]
    return tuple(backups)
