"""A short fault run in which the replicas hold the versions as chains of steps."""

from blockfed.model.config import EncodingConfig
from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import run_faults
from blockfed.testing.history import Probe
from tests.faults.harness import remove_data_directories


def test_damaged_chains_and_full_disks_lose_no_version(tmp_path):
    encodings = EncodingConfig(upload="int8", download="int8")
    plan = Plan(probe=Probe(site_count=5, chunk_bytes=65536, encodings=encodings))
    schedule = [("corrupt_chunks", "brief"), ("fill_minority_disks", "brief")]

    violations = run_faults(tmp_path, plan, schedule)

    has_packs = any(tmp_path.rglob("*.pack"))
    remove_data_directories(tmp_path)
    assert violations == []
    assert has_packs


def test_ternary_residual_and_frozen_base_survive_lost_workers_and_disks(tmp_path):
    encodings = EncodingConfig(upload="ternary", download="ternary")
    probe = Probe(site_count=5, chunk_bytes=65536, encodings=encodings, has_frozen_base=True)
    schedule = [("kill_owner_and_backup", "brief"), ("erase_disks", "brief")]

    violations = run_faults(tmp_path, Plan(probe=probe), schedule)

    remove_data_directories(tmp_path)
    assert violations == []
