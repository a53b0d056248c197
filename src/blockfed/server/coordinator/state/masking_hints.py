"""What the leader derives from the previous round for the sites that mask an update."""

import math
from collections import Counter

from blockfed.codec.masked import compute_scale
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.ledger import Ledger
from blockfed.protocol.masks import encode_chunk_set
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.rules.wide_chunks import select_wide_chunks
from blockfed.server.coordinator.state.state_store import StateStore


class MaskingHints:
    """In memory only: a sum is valid whichever hints its members have received."""

    def __init__(self, state_store: StateStore) -> None:
        self.wide_chunks = ""  # as last announced
        self._fraction_bytes: Counter[str] = Counter()  # that `wide_chunks` adds, by block
        self._state_store = state_store
        self._wide_inputs: object = None

    def compute_round_fraction_bytes(self) -> int:
        """Return the bytes that `wide_chunks` adds to one update of every site."""
        site_counts = self._state_store.site_counts
        return sum(site_counts[block] * size for block, size in self._fraction_bytes.items())

    def refresh_wide_chunks(
        self, config: SecureAggregationConfig, capacity: float, roster_capacity: float
    ) -> str:
        """Return the wide chunks that sites must use.

        No sum is narrow while `capacity` has a reserve, which would make it less exact.
        """
        may_narrow = capacity <= roster_capacity
        open_round, workers = self._state_store.round, self._state_store.list_placed_workers()
        chunk_bytes = open_round.layout.schema.chunk_bytes
        budget = min((_compute_usable_bytes(w, chunk_bytes) for w in workers), default=math.inf)
        if (inputs := (open_round.number, capacity, may_narrow, budget)) != self._wide_inputs:
            layout, scale = open_round.layout, compute_scale(config.max_delta, capacity)
            # Any one worker must still be able to stage a whole update.
            max_bytes = budget - sum(c.size for c in layout.get_trainable_chunks(layout.blocks))
            ledger = open_round.parent.ledger if may_narrow else Ledger()
            indexes = select_wide_chunks(layout, ledger, scale, max_bytes)
            self._wide_inputs, self.wide_chunks = inputs, encode_chunk_set(indexes)
            self._fraction_bytes = Counter()
            for index in indexes:
                self._fraction_bytes[layout.chunks[index].block] += layout.chunks[index].size
        return self.wide_chunks


def _compute_usable_bytes(worker: WorkerInfo, chunk_bytes: int) -> int:
    """A chunk is never split between the budgets, so up to one wide chunk of memory stays free."""
    return max(
        worker.memory_bytes, worker.disk_bytes + max(worker.memory_bytes - 2 * chunk_bytes, 0)
    )
