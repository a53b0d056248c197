"""The assignment of chunks to owners, and of owners to backups. Pure functions."""

import operator
from collections import Counter, defaultdict
from collections.abc import Container, Mapping, Sequence
from functools import cached_property

import numpy as np
from pydantic import Field

from blockfed.model.layout import Chunk, Layout
from blockfed.model.record import Record
from blockfed.protocol.sites import Routing
from blockfed.protocol.workers import WorkerInfo

MAX_EXCESS_CHUNKS = 4  # of one block, beyond a worker's quota


class Placement(Record):
    """Workers are referred to by their index in `workers`."""

    workers: tuple[WorkerInfo, ...]
    owners: tuple[int, ...]  # by chunk index
    backups: tuple[int | None, ...]  # by worker
    measured_weights: dict[str, float] = Field(default={}, exclude_if=operator.not_)  # by worker ID
    # By the ID of a slow worker: the factor on its weight. From `Feature.PEER_PROBES`.
    shares: dict[str, float] = Field(default={}, exclude_if=operator.not_)

    def get_weight(self, worker: WorkerInfo) -> float:
        """Return it without the worker's share."""
        return self.measured_weights.get(worker.worker_id, worker.weight)

    @property
    def group_name(self) -> str:
        return self.workers[0].group_name

    @cached_property
    def worker_ids(self) -> frozenset[str]:
        return frozenset(worker.worker_id for worker in self.workers)

    @cached_property
    def backup_ids(self) -> dict[str, str]:
        """By the ID of an owner."""
        pairs = zip(self.workers, self.backups, strict=True)
        return {w.worker_id: self.workers[i].worker_id for w, i in pairs if i is not None}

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
        indexes = [
            index
            for index, worker in enumerate(self.workers)
            if worker.machine not in excluded_machines and worker.worker_id not in self.shares
        ]
        return self.workers[indexes[owner % len(indexes)] if indexes else backup]


def place_chunks(
    layout: Layout,
    workers: Sequence[WorkerInfo],
    site_counts: Mapping[str, int],
    previous: Placement | None,
    measured_weights: Mapping[str, float] | None = None,
    shares: Mapping[str, float] = {},
) -> Placement:
    """Divide the expected load, bytes times sites, by weight, and move as few chunks as possible.

    A chunk that moves must be sent again by every site that has staged it, so only a new worker or
    weight takes one from a remaining owner. Without `measured_weights`, those of `previous` stay.
    """
    workers = sorted(workers, key=lambda worker: (worker.machine, worker.address.port))
    worker_indexes = {worker.worker_id: worker_index for worker_index, worker in enumerate(workers)}
    old_owners: list[int | None] = [None] * len(layout.chunks)
    may_rebalance = True
    if previous:
        for index, owner in enumerate(previous.owners[: len(old_owners)]):
            old_owners[index] = worker_indexes.get(previous.workers[owner].worker_id)
        old_weights = {worker.worker_id: worker.weight for worker in previous.workers}
        may_rebalance = bool(measured_weights) or any(
            old_weights.get(worker.worker_id) != worker.weight
            or previous.shares.get(worker.worker_id) != shares.get(worker.worker_id)
            for worker in workers
        )
    measured_weights = measured_weights or (previous.measured_weights if previous else {})
    weights = [
        measured_weights.get(w.worker_id, w.weight) * shares.get(w.worker_id, 1) for w in workers
    ]
    owners = _select_owners(layout, weights, site_counts, old_owners, may_rebalance=may_rebalance)
    return Placement(
        workers=tuple(workers),
        owners=tuple(owners),
        backups=_pair_backups(workers, shares),
        shares=dict(shares),
        measured_weights={
            w.worker_id: measured_weights[w.worker_id]
            for w in workers
            if w.worker_id in measured_weights
        },
    )


def _select_owners(
    layout: Layout,
    weights: Sequence[float],
    site_counts: Mapping[str, int],
    old_owners: Sequence[int | None],
    *,
    may_rebalance: bool,
) -> list[int]:
    """Give each worker its quota of every block, and divide the remaining chunks by load.

    A quota is the worker's share, rounded down. Quotas spread each upload over all workers, and
    also their memory: by load alone, a few workers would own all chunks of a rare block.
    """

    def get_load(chunk: Chunk) -> int:
        return chunk.size * (1 + site_counts.get(chunk.block, 0))

    total_load = sum(map(get_load, layout.chunks))
    shares = np.array(weights) / sum(weights)
    quotas: dict[str, Counter[int]] = {}  # the unfilled part, by worker
    mean_loads: dict[str, float] = {}
    loads = np.zeros(len(weights))  # with the unfilled quotas at their block's mean load
    for name, block in layout.blocks.items():
        count = len(block.chunks)
        quotas[name] = +Counter({index: int(count * share) for index, share in enumerate(shares)})
        mean_loads[name] = sum(map(get_load, block.chunks)) / max(count, 1)
        for index, quota in quotas[name].items():
            loads[index] += quota * mean_loads[name]
    excess_counts = {name: np.zeros(len(weights), int) for name in layout.blocks}
    owners = [0] * len(layout.chunks)

    def assign_chunk(chunk: Chunk, owner: int) -> None:
        owners[chunk.index] = owner
        loads[owner] += get_load(chunk)
        if owner in quotas[chunk.block]:
            quotas[chunk.block] -= Counter([owner])
            loads[owner] -= mean_loads[chunk.block]
        else:
            excess_counts[chunk.block][owner] += 1

    def has_capacity(owner: int, chunk: Chunk) -> bool:
        return owner in quotas[chunk.block] or (
            not excess_counts[chunk.block][owner]
            and loads[owner] + get_load(chunk) / 2 <= total_load * shares[owner]
        )

    moved_chunks = []
    for chunk in sorted(layout.chunks, key=get_load, reverse=True):
        owner = old_owners[chunk.index]
        if owner is not None and (not may_rebalance or has_capacity(owner, chunk)):
            assign_chunk(chunk, owner)
        else:
            moved_chunks.append(chunk)

    remaining_chunks = []
    for chunk in moved_chunks:
        if quotas[chunk.block]:
            assign_chunk(chunk, quotas[chunk.block].most_common(1)[0][0])
        else:
            remaining_chunks.append(chunk)
    for name, unfilled_quotas in quotas.items():
        for index, quota in unfilled_quotas.items():
            loads[index] -= quota * mean_loads[name]

    for chunk in remaining_chunks:
        relative_loads = (loads + get_load(chunk)) / shares
        relative_loads[excess_counts[chunk.block] >= MAX_EXCESS_CHUNKS] += total_load
        assign_chunk(chunk, int(relative_loads.argmin()))
    return owners


def _pair_backups(
    workers: Sequence[WorkerInfo], slow_ids: Container[str]
) -> tuple[int | None, ...]:
    """Pair machines, so that only the loss of both machines of a pair voids a round.

    A slow machine is no backup if two others are fast, because it would receive a full share.
    """
    workers_by_machine: dict[str, list[int]] = defaultdict(list)
    for worker_index, worker in enumerate(workers):
        workers_by_machine[worker.machine].append(worker_index)
    groups = list(workers_by_machine.values())
    if len(groups) == 1:  # one machine: still survive the loss of a process
        groups = [[worker_index] for worker_index in groups[0]]
    backups: list[int | None] = [None] * len(workers)
    fast_groups = [g for g in groups if any(workers[i].worker_id not in slow_ids for i in g)]
    if len(fast_groups) > 1:
        fast_indexes = [index for group in fast_groups for index in group]
        slow_indexes = (i for group in groups if group not in fast_groups for i in group)
        for offset, worker_index in enumerate(slow_indexes):
            backups[worker_index] = fast_indexes[offset % len(fast_indexes)]
        groups = fast_groups
    if len(groups) > 1:
        partners = [index ^ 1 for index in range(len(groups))]
        if len(groups) % 2:  # the last three form a ring
            partners[-2:] = [len(groups) - 1, len(groups) - 3]
        for group, partner in zip(groups, partners, strict=True):
            for offset, worker_index in enumerate(group):
                backups[worker_index] = groups[partner][offset % len(groups[partner])]
    return tuple(backups)
