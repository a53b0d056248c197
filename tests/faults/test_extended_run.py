"""A short extended fault run: rounds are voided while they hold the updates of exited sites."""

from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import run_faults
from blockfed.testing.history import Probe
from blockfed.testing.record import read_events
from tests.faults.harness import remove_data_directories


def test_voided_rounds_lose_no_persisted_update_or_evaluation(tmp_path):
    plan = Plan(probe=Probe(site_count=5, chunk_bytes=16384), is_extended=True)
    schedule = [("revoke_site", "sustained"), ("restart_workers_paused", "brief")]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
    assert {"exit", "summary"} <= {event.kind for event in read_events(tmp_path / "record")}
