import pytest

from blockfed.protocol.errors import RefusalReason, RequestError
from blockfed.protocol.sites import build_refusal
from blockfed.server.coordinator.state.records import RefusalRecord
from blockfed.server.coordinator.state.refusals import STORED_REFUSAL_THRESHOLD, RefusalTable

REFUSAL = build_refusal(RefusalReason.SCHEMA_MISMATCH, "")


def add_refusals(table, site, round_number):
    for index in range(1000):
        table.check_limit(site)
        record = RefusalRecord(
            site=site,
            update_id=f"{round_number}-{index}",
            round_number=round_number,
            refusal=REFUSAL,
        )
        table.add_records([record], round_number)


def test_stored_refusals_of_one_site_grow_slowly_above_the_threshold():
    table = RefusalTable()
    for round_number in range(20):
        table.round_counts.clear()
        with pytest.raises(RequestError, match="rate_limited"):
            add_refusals(table, "a", round_number)

    assert len(table.records) == STORED_REFUSAL_THRESHOLD + 2 * 16
    table.check_limit("b")
