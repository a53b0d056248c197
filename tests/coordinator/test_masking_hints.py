"""The wide chunks that the leader announces."""

from collections import Counter
from types import SimpleNamespace

import pytest

from blockfed.model.config import SecureAggregationConfig
from blockfed.model.ledger import Ledger
from blockfed.protocol.masks import contains_chunk
from blockfed.server.coordinator.state.masking_hints import MaskingHints
from tests.coordinator.test_wide_chunks import build_layout, build_ledger

LAYOUT = build_layout()


class Leader:
    def __init__(self):
        self.state_store = SimpleNamespace(
            round=SimpleNamespace(number=1, layout=LAYOUT, parent=SimpleNamespace(ledger=Ledger())),
            list_placed_workers=list,
            site_counts=Counter(trunk=5, rare=2, head=5),
        )
        self.hints = MaskingHints(self.state_store)

    def fetch_wide_chunks(self, roster_capacity=2**16):
        config = SecureAggregationConfig(enabled=True)
        chunk_set = self.hints.refresh_wide_chunks(config, 2**16, roster_capacity)
        return [chunk for chunk in LAYOUT.chunks if contains_chunk(chunk_set, chunk.index)]


@pytest.mark.parametrize(
    ("memory_bytes", "spare_bytes", "is_wholly_wide"),
    [(7 << 20, 1 << 20, False), (7 << 20, 4 << 20, True), (0, 0, True), (2 * LAYOUT.size, 0, True)],
)
def test_selection_counts_the_memory_that_no_chunk_fits(memory_bytes, spare_bytes, is_wholly_wide):
    leader, disk_bytes = Leader(), 2 * LAYOUT.size + spare_bytes - memory_bytes
    worker = SimpleNamespace(memory_bytes=memory_bytes, disk_bytes=disk_bytes)
    leader.state_store.list_placed_workers = lambda: [worker]

    assert (len(leader.fetch_wide_chunks()) == len(LAYOUT.chunks)) == is_wholly_wide


def test_fraction_bytes_of_a_round_count_every_site():
    leader = Leader()
    counts = leader.state_store.site_counts

    expected = sum(counts[chunk.block] * chunk.size for chunk in leader.fetch_wide_chunks())

    assert leader.hints.compute_round_fraction_bytes() == expected > 0


def test_every_chunk_is_wide_while_the_capacity_exceeds_that_of_the_roster():
    leader = Leader()
    leader.state_store.round.parent.ledger = build_ledger(4000, 1e-3)

    assert len(leader.fetch_wide_chunks(roster_capacity=2**15)) == len(LAYOUT.chunks)
    assert len(leader.fetch_wide_chunks(roster_capacity=2**16)) == 2  # the buffers and the head
