"""A short run of the fault runner: site processes under continuous load, and the checker."""

from collections import Counter

from blockfed.testing.faults.catalog import FAULT_TYPES
from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import draw_schedule, run_faults
from blockfed.testing.history import Probe
from blockfed.testing.record import read_events
from tests.faults.harness import remove_data_directories


def test_schedule_depends_only_on_the_seed_and_covers_every_fault_type():
    schedule = draw_schedule(1, 2 * len(FAULT_TYPES))

    assert schedule == draw_schedule(1, len(schedule)) != draw_schedule(2, len(schedule))
    assert Counter(name for name, _ in schedule) == dict.fromkeys(FAULT_TYPES, 2)


def test_faults_under_load_on_five_replicas_break_no_promise(tmp_path):
    plan = Plan(probe=Probe(site_count=5, replica_count=5, chunk_bytes=16384))
    schedule = [
        ("kill_sites", "brief"),
        ("partition_minority", "sustained"),
        ("roll_back", "brief"),
        ("kill_leader_and_worker", "brief"),
    ]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
    counts = Counter(event.kind for event in read_events(tmp_path / "record"))
    assert (counts["fault"], counts["isolation"], counts["rollback"]) == (4, 1, 1)


def test_slow_and_lossy_workers_break_no_promise(tmp_path):
    plan = Plan(probe=Probe(site_count=5, chunk_bytes=16384))
    schedule = [("slow_worker_link", "sustained"), ("lossy_worker", "sustained")]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
