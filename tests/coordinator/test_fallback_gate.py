"""A lost group's sites wait only while the other group is busy, and only once."""

import pytest

from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.workers.fallback import FallbackGate

BUSY, IDLE, CLOSING = (0.5, False), (0.01, False), (0.01, True)


@pytest.mark.parametrize(
    ("has_deadline", "steps"),
    [
        pytest.param(False, [(1, 7, IDLE, False), (2, 7, BUSY, True)], id="load"),
        pytest.param(False, [(1, 7, BUSY, True), (9, 7, IDLE, False)], id="idle before the commit"),
        pytest.param(False, [(149, 7, BUSY, True), (150, 7, BUSY, False)], id="timeout"),
        pytest.param(
            False, [(1, 7, BUSY, True), (2, 8, BUSY, False), (3, 8, CLOSING, False)], id="released"
        ),
        pytest.param(
            True, [(1, 7, BUSY, False), (2, 7, CLOSING, True), (3, 8, BUSY, False)], id="deadline"
        ),
    ],
)
def test_deferral_follows_the_load(has_deadline, steps):
    gate = FallbackGate()
    gate.defer_sites(["remote"], round_number=7, duration_seconds=600, now=0)

    for now, round_number, (utilization, is_closing), expected in steps:
        reports = [WorkerReport.model_construct(cpu_utilization=utilization)]
        gate.record_load(
            reports, round_number, now, is_closing=is_closing, has_deadline=has_deadline
        )

        assert gate.is_deferred("remote", now) is expected
        assert not gate.is_deferred("local", now)
