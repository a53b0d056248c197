"""A worker under a container's limits. The cgroup files are a mock, so nothing enforces them."""

import ctypes
import subprocess
from pathlib import Path

import psutil
import pytest

from blockfed import resources
from blockfed.server.cluster.worker_node import DEFAULT_MEMORY_FRACTION, resolve_staging_budgets
from blockfed.server.deployment.federation import Federation as Model
from blockfed.server.deployment.nodes import WorkerConfig
from blockfed.storage.records import read_record
from tests.networks.harness import Federation, run_scenario

CLONE_NEWCGROUP = 0x02000000


def mount_cgroup_files(core_count, memory_bytes):
    """Show the limits as a container sees them, in the layouts of cgroup v2 and v1."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWCGROUP) == 0
    subprocess.run(["mount", "-t", "tmpfs", "none", resources.CGROUP_DIRECTORY], check=True)
    for name, value in {
        "cpu.max": f"{core_count * 100_000} 100000",
        "memory.max": memory_bytes,
        "cpu/cpu.cfs_quota_us": core_count * 100_000,
        "cpu/cpu.cfs_period_us": 100_000,
        "memory/memory.limit_in_bytes": memory_bytes,
    }.items():
        (path := resources.CGROUP_DIRECTORY / name).parent.mkdir(exist_ok=True)
        path.write_text(f"{value}\n")


def start_worker_with_one_process(core_count, memory_mib):
    mount_cgroup_files(int(core_count), memory_bytes := int(memory_mib) << 20)
    federation = Federation(["127.0.0.1"], "127.0.0.1")
    federation.start_nodes(worker_options=())
    federation.enroll_site()
    federation.verify_round()

    assert not psutil.Process(federation.processes["worker-0"].pid).children()
    assert len(federation.get_status().workers) == 1
    model = read_record(Path("federation/nodes/worker-0/federation.json"), Model)
    config = read_record(Path("federation/nodes/worker-0/worker.json"), WorkerConfig)
    staging_bytes, _ = resolve_staging_budgets(model, config, 1, Path())
    assert staging_bytes == int(DEFAULT_MEMORY_FRACTION * memory_bytes / int(core_count))


@pytest.mark.skipif(resources.count_cores() < 2, reason="needs two cores")
@pytest.mark.parametrize(
    ("core_count", "memory_mib"), [("1", "1500"), ("2", "600")], ids=["cpu_quota", "memory_limit"]
)
def test_worker_sizes_itself_from_its_cgroup(tmp_path, core_count, memory_mib):
    run_scenario(start_worker_with_one_process, tmp_path, core_count, memory_mib)
