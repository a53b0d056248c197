"""The weight limits and wide chunks that the leader derives from successive ledgers."""

from collections import Counter
from types import SimpleNamespace

import pytest

from blockfed.model.codec import Encoding
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.ledger import AcceptedUpdate, BlockHealth, HoldReason, Ledger
from blockfed.protocol.masks import MaskLimits, contains_chunk
from blockfed.protocol.membership import SiteRecord
from blockfed.server.coordinator.masking_hints import MaskingHints
from tests.coordinator.test_wide_chunks import build_layout

LAYOUT = build_layout()
LIMITS = MaskLimits(
    service_key="0" * 64,
    min_contributors=3,
    max_weight_share=0.8,
    weight_limits={"large": 4096},
    weight_capacity=2**16,
)


class Leader:
    def __init__(self):
        self.state_store = SimpleNamespace(
            round=SimpleNamespace(number=1, layout=LAYOUT, parent=SimpleNamespace(ledger=Ledger())),
            state=SimpleNamespace(feature_level=3),
            placement=None,
            site_counts=Counter(trunk=5, rare=2, head=5),
        )
        self.hints = MaskingHints(self.state_store)

    def commit_round(self, counts, *, weight=None, weight_factor=1, is_held=False):
        """`weight` is the one that site `large` has applied."""
        updates = tuple(
            AcceptedUpdate(
                site=site,
                update_id="",
                base_version=0,
                example_counts={"trunk": count},
                weight_factor=weight_factor,
                norms={},
                metrics={},
                encoding=Encoding.MASKED,
                applied_weights={"trunk": weight if site == "large" and weight else count},
            )
            for site, count in counts.items()
        )
        health = BlockHealth(hold_reason=HoldReason.MASK_SUM_WITHHELD, consecutive_holds=2)
        self.state_store.round.number += 1
        self.state_store.round.parent.ledger = Ledger(
            updates=updates, blocks={"trunk": health} if is_held else {}
        )

    def fetch_limit(self, name="large"):
        site = SiteRecord(name=name, credential_id="id", modalities=())
        return self.hints.refresh_weight_limits(site, LIMITS).get("trunk")

    def fetch_wide_chunks(self):
        chunk_set = self.hints.refresh_wide_chunks(SecureAggregationConfig(enabled=True), 2**16)
        return [chunk for chunk in LAYOUT.chunks if contains_chunk(chunk_set, chunk.index)]


def test_staleness_at_the_acceptance_neither_prevents_nor_ends_a_limit():
    leader, counts = Leader(), {"large": 1000, "a": 100, "b": 100}

    leader.commit_round(counts, weight_factor=0.5**0.5, is_held=True)
    assert leader.fetch_limit() == 512
    leader.commit_round(counts, weight=512, weight_factor=0.5**0.5)
    assert leader.fetch_limit() == 512


def test_hold_for_another_reason_starts_no_limit():
    leader = Leader()

    leader.commit_round({"large": 1000, "a": 100, "b": 100}, weight=707, is_held=True)

    assert leader.fetch_limit() is None


@pytest.mark.parametrize(
    ("count", "other_count", "expected"), [(2000, 150, 1024), (2000, 190, None), (1700, 150, None)]
)
def test_limit_of_an_absent_site_follows_its_last_count(count, other_count, expected):
    leader, others = Leader(), dict.fromkeys("abc", 150)
    leader.commit_round({"large": 2000} | others, is_held=True)
    assert leader.fetch_limit() == 1024
    leader.commit_round({"large": count} | others, weight=1024)
    assert leader.fetch_limit("a") is None

    leader.commit_round(dict.fromkeys("abc", other_count))

    assert leader.fetch_limit() == expected


@pytest.mark.parametrize(
    ("memory_bytes", "spare_bytes", "is_wholly_wide"),
    [(7 << 20, 1 << 20, False), (7 << 20, 4 << 20, True), (0, 0, True), (2 * LAYOUT.size, 0, True)],
)
def test_selection_counts_the_memory_that_no_chunk_fits(memory_bytes, spare_bytes, is_wholly_wide):
    leader, disk_bytes = Leader(), 2 * LAYOUT.size + spare_bytes - memory_bytes
    worker = SimpleNamespace(memory_bytes=memory_bytes, disk_bytes=disk_bytes)
    leader.state_store.placement = SimpleNamespace(workers=[worker])

    assert (len(leader.fetch_wide_chunks()) == len(LAYOUT.chunks)) == is_wholly_wide


def test_fraction_bytes_of_a_round_count_every_site():
    leader = Leader()
    counts = leader.state_store.site_counts

    expected = sum(counts[chunk.block] * chunk.size for chunk in leader.fetch_wide_chunks())

    assert leader.hints.compute_round_fraction_bytes() == expected > 0
