"""Decides how many workers a small transfer touches. Pure. See journal/small-updates.md.

A request costs a handshake and two round trips, whatever its size. So a site sends a small update
to a few delegates, each of which stands in for a range of owners. In a batch, an owner adds one
partial sum from each delegate of its range.
"""

import functools
import math
from collections.abc import Iterable, Mapping

from blockfed.model.layout import Layout
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.server.coordinator.workers.placement import Placement

MIN_REQUEST_BYTES = 4 << 20
# Of the model in float32, for one delegate. It sends this much in each batch, and caches it.
MAX_RANGE_BYTES = 32 << 20
MAX_RANGE_MEMORY_FRACTION = 1 / 8  # of the staging memory
# For each block and delegate. Fewer would not pay for a partial sum, or show who disagrees.
MIN_SITES_PER_DELEGATE = 16
MAX_CACHED_ROUTINGS = 1024


class DelegatePlanner:
    """The delegations of one placement."""

    def __init__(
        self, layout: Layout, placement: Placement, site_counts: Mapping[str, int]
    ) -> None:
        self._placement = placement
        self._site_counts = site_counts  # by block; it changes as sites enroll
        encoding = layout.schema.encodings.upload
        self._block_bytes = {b: layout.compute_transfer_size([b], encoding) for b in layout.blocks}
        memory_bytes = min(worker.memory_bytes for worker in placement.workers)
        range_bytes = min(MAX_RANGE_BYTES, MAX_RANGE_MEMORY_FRACTION * memory_bytes)
        self._min_count = math.ceil(layout.size / max(range_bytes, 1))
        self.get_routing = functools.lru_cache(MAX_CACHED_ROUTINGS)(self._build_routing)
        self.get_holders = functools.lru_cache(MAX_CACHED_ROUTINGS)(self._list_holders)

    def count_delegates(self, blocks: Iterable[str]) -> int:
        """Return the count for a transfer of `blocks`, or 0 if it goes to the owners."""
        worker_count, size, site_count = len(self._placement.workers), 0, math.inf
        if 2 * self._min_count > worker_count:
            return 0
        for block in blocks:
            size += self._block_bytes.get(block, 0)
            site_count = min(site_count, self._site_counts.get(block, 0))
        count = max(
            self._min_count,
            size // MIN_REQUEST_BYTES,
            math.ceil(MIN_SITES_PER_DELEGATE * worker_count / max(site_count, 1)),
        )
        return count if 2 * count <= worker_count else 0

    def _build_routing(self, delegates: tuple[Address, ...]) -> Routing:
        return self._placement.routing.delegate_chunks(delegates)

    def _list_holders(self, delegates: tuple[Address, ...]) -> tuple[int, ...]:
        """Return, by chunk index, the index of the placement's worker that stages it."""
        routing, addresses = self.get_routing(delegates), self._placement.routing.addresses
        indexes = {address: index for index, address in enumerate(addresses)}
        holders = [indexes[address] for address in routing.addresses]
        return tuple(holders[owner] for owner in routing.owners)
