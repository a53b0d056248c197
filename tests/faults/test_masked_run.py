"""Secure aggregation on real processes, under load and faults."""

import pytest

from blockfed.protocol.sites import Completion
from blockfed.testing.faults.disks import has_plaintext_update
from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import run_faults
from blockfed.testing.history import Probe
from blockfed.testing.record import read_events
from tests.faults.harness import remove_data_directories, start_scenario


def test_three_rare_sites_and_a_minority_of_both_services_fail(tmp_path):
    plan = Plan(probe=Probe(chunk_bytes=4096), round_seconds=2).enable_masking()
    schedule = [("kill_each_role", "sustained"), ("partition_each_role", "brief")]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
    events = read_events(tmp_path / "record")
    assert [len(event.targets) for event in events if event.kind == "fault"] == [3, 3]
    assert len({event.location for event in events if event.kind == "scan"}) == 10


@pytest.mark.parametrize("is_masked", [False, True])
def test_scan_finds_a_staged_update_unless_it_is_masked(tmp_path, monkeypatch, is_masked):
    plan, results = Plan(probe=Probe(site_count=2, is_masked=is_masked, replica_count=1)), []
    options = {"worker_count": 1, "staging_memory_bytes": 1}

    def scan_and_build_completion(**fields):
        nodes = scenario.cluster.nodes
        results.append([n.name for n in nodes if has_plaintext_update(n.directory, n.pid)])
        return Completion(**fields)

    with start_scenario(tmp_path, plan, options) as scenario:
        monkeypatch.setattr("blockfed.site.submission.upload.Completion", scan_and_build_completion)
        scenario.submit_updates(scenario.sites[:1])

    assert results[-1] == ([] if is_masked else ["worker-0"])
