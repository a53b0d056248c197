"""What the leader derives from the previous round for the sites that mask an update."""

import math

from blockfed.codec.masked import compute_scale
from blockfed.model.config import SecureAggregationConfig
from blockfed.protocol.masks import MaskLimits, encode_chunk_set
from blockfed.server.coordinator.state_store import StateStore
from blockfed.server.coordinator.wide_chunks import WIDE_FEATURE_LEVEL, select_wide_chunks
from blockfed.server.coordinator.withholding import compute_weight_limits


class MaskingHints:
    """In memory only: a sum is valid whichever hints its members have received."""

    def __init__(self, state_store: StateStore) -> None:
        self.wide_chunks = ""  # as last announced
        self._state_store = state_store
        self._wide_inputs: object = None
        self._weight_limits: dict[str, dict[str, float]] = {}  # by site and block

    def refresh_weight_limits(self, site: str, limits: MaskLimits) -> dict[str, float]:
        ledger, old_limits = (
            self._state_store.round.parent.ledger,
            self._weight_limits.get(site, {}),
        )
        self._weight_limits[site] = compute_weight_limits(ledger, limits, site, old_limits)
        return self._weight_limits[site]

    def refresh_wide_chunks(self, config: SecureAggregationConfig, capacity: float) -> str:
        open_round, placement = self._state_store.round, self._state_store.placement
        if self._state_store.state.feature_level < WIDE_FEATURE_LEVEL:
            return ""
        workers = placement.workers if placement else ()
        budget = min((w.memory_bytes + w.disk_bytes for w in workers), default=math.inf)
        if (inputs := (open_round.number, capacity, budget)) != self._wide_inputs:
            layout, scale = open_round.layout, compute_scale(config.max_delta, capacity)
            # Any one worker must still be able to stage a whole update.
            max_bytes = budget - sum(c.size for c in layout.get_trainable_chunks(layout.blocks))
            indexes = select_wide_chunks(layout, open_round.parent.ledger, scale, max_bytes)
            self._wide_inputs, self.wide_chunks = inputs, encode_chunk_set(indexes)
        return self.wide_chunks
