"""Retention while old ledgers are slow or unreadable."""

import asyncio
import time
from unittest import mock

import pytest

from blockfed.model.config import RetentionConfig, Settings
from blockfed.model.evaluation import EvaluationReport, Evaluations, MetricSummary
from blockfed.model.ledger import Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.coordinator.state import evaluations, report_cache
from tests.coordinator.test_store_limits import PARENT, CheckedLeadership, create_state_store

AUCS = {1: 0.7, 40: 0.9, 80: 0.8}  # by version


def create_evaluated_store(before_read):
    """The evaluated versions are recent, until the next retention."""
    records = [PARENT]
    for number in range(1, 121):
        reports = [
            EvaluationReport(site="a", version_number=n, example_count=1, metrics={"auc": auc})
            for n, auc in AUCS.items()
            if n == number - 1
        ]
        summaries = {n: {"auc": MetricSummary()} for n in AUCS if 0 < number - n <= 33}
        ledger = Ledger(evaluations=Evaluations(reports=reports, summaries=summaries))
        records.append(VersionRecord.build(records[-1].id, "0" * 64, {}, ledger, time.time()))

    async def read_version(number):
        await before_read(number)
        return records[number]

    store = create_state_store(CheckedLeadership())
    store.history.read_version = read_version
    store.history.read_record = mock.AsyncMock(return_value=records[-1])
    store._open_round(records[-1])
    store.state = store.state.replace(
        latest=records[-1].id,
        settings=Settings(retention=RetentionConfig(recent_versions=1, initial_version=False)),
        oldest_recent_version=120,
        versions_before_loss=tuple(AUCS),
    )
    return store


def test_versions_stay_until_their_ledgers_are_read(monkeypatch):
    async def scenario():
        is_readable = asyncio.Event()
        store = create_evaluated_store(lambda _: is_readable.wait())
        await store.apply_retention()
        assert set(store.state.retained_versions) >= AUCS.keys()

        monkeypatch.setattr(evaluations, "COMMIT_READ_TIMEOUT_SECONDS", 60)
        is_readable.set()
        task = asyncio.create_task(store.complete_comparisons())
        async with asyncio.timeout(60):
            while store.state.retained_versions != [40, 120]:
                await asyncio.wait([task], timeout=0.01)
        task.cancel()

    monkeypatch.setattr(evaluations, "COMMIT_READ_TIMEOUT_SECONDS", 0.01)
    asyncio.run(scenario())


def test_completed_comparison_releases_no_version_that_a_restore_has_retained(monkeypatch):
    async def scenario():
        store = create_evaluated_store(mock.AsyncMock())
        store.state = store.state.replace(best_versions=tuple(AUCS))
        store.evaluation_history.has_timed_out.set()

        task = asyncio.create_task(store.complete_comparisons())
        async with asyncio.timeout(60):
            while store.state.best_versions != (40,):
                await asyncio.wait([task], timeout=0.01)
        task.cancel()

        assert store.state.retained_versions == [*AUCS, 120]

    monkeypatch.setattr(evaluations, "COMMIT_READ_TIMEOUT_SECONDS", 60)
    asyncio.run(scenario())


@pytest.mark.parametrize(("number", "expected"), [(2, [1, 40, 120]), (41, [40, 80, 120])])
def test_unreadable_ledger_keeps_only_its_version(monkeypatch, number, expected):
    async def before_read(read_number):
        if read_number == number:
            raise RequestError(ErrorCode.UNAVAILABLE, "a read error")

    monkeypatch.setattr(evaluations, "COMMIT_READ_TIMEOUT_SECONDS", 60)
    store = create_evaluated_store(before_read)

    asyncio.run(store.apply_retention())

    assert store.state.retained_versions == expected


def test_comparison_keeps_a_bounded_number_of_ledgers():
    store = create_evaluated_store(mock.AsyncMock())

    assert asyncio.run(store.compare_versions(None)).is_complete

    assert len(store.evaluation_history._reports._indexes) <= 2 * report_cache.MAX_OLD_LEDGER_COUNT


def test_indexed_ledger_with_many_values_does_not_stay_decoded(monkeypatch):
    monkeypatch.setattr("blockfed.model.version.MAX_DECODED_VALUE_COUNT", 0)
    store = create_evaluated_store(mock.AsyncMock())

    asyncio.run(store.compare_versions(None))

    record = asyncio.run(store.history.read_version(41))
    assert "ledger" not in vars(record)
    assert record.ledger.evaluations.reports[0].metrics == {"auc": AUCS[40]}
