"""A short fault run with overlapping updates, model extensions and machines of two workers."""

from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import run_faults
from blockfed.testing.history import Probe
from blockfed.testing.history.events import Extension
from blockfed.testing.record import read_events
from tests.faults.harness import remove_data_directories


def test_extensions_and_machine_faults_lose_no_update(tmp_path):
    plan = Plan(probe=Probe(site_count=5, chunk_bytes=16384)).combine_features()
    schedule = [("extend_and_kill_machine", "brief"), ("cut_machine_link", "sustained")]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
    events = read_events(tmp_path / "record")
    assert [e.blocks for e in events if isinstance(e, Extension)] == [{"encoder.image"}]
