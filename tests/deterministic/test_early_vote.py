"""The vote before the deadline, which the probe model is too small to trigger by itself."""

import pytest

from blockfed.server.coordinator import driver
from blockfed.server.coordinator.schedule import Schedule
from tests.deterministic.schedule import run_schedule


@pytest.mark.parametrize("first_seed", [0, 15])
def test_schedules_with_early_votes_keep_every_promise(first_seed, monkeypatch):
    early_records = []
    store_candidate = driver.store_candidate

    async def record_early_vote(context, record):
        early_records.append(record)
        return await store_candidate(context, record)

    monkeypatch.setattr(driver, "store_candidate", record_early_vote)
    monkeypatch.setattr(driver, "EARLY_VOTE_BYTES_PER_SECOND", 3000)
    monkeypatch.setattr(driver, "MIN_EARLY_VOTE_SECONDS", 0)

    for seed in range(first_seed, first_seed + 15):
        result = run_schedule(seed)
        if result.failures:
            pytest.fail(result.format_report(), pytrace=False)

    assert len(early_records) > 15


def test_round_has_one_early_vote_and_none_just_before_its_deadline():
    schedule, late_schedule = Schedule(0, 600, 600), Schedule(0, 600, 600)

    assert [schedule.claim_early_vote(now, 16) for now in (583, 585, 586)] == [False, True, False]
    assert not late_schedule.claim_early_vote(593, 16)
