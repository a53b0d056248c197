import os

import pytest

from blockfed import resources

GIB = 1 << 30
V1_MEMBERSHIP = "4:memory:/pods/a\n2:cpu,cpuacct:/pods/a\n1:name=systemd:/\n"


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        pytest.param(None, {}, (16, 64, 60), id="no_cgroups"),
        pytest.param(
            "0::/\n", {"cpu.max": "max 100000", "memory.max": "max"}, (16, 64, 60), id="unlimited"
        ),
        pytest.param(
            "0::/\n",
            {
                "cpu.max": "150000 100000",
                "memory.max": 8 * GIB,
                "memory.stat": f"anon {GIB}\nfile {5 * GIB}",
            },
            (2, 8, 7),
            id="container",
        ),
        pytest.param(
            "0::/system.slice/worker.service\n",
            {
                "system.slice/cpu.max": "400000 100000",
                "system.slice/worker.service/cpu.max": "800000 100000",
                "system.slice/worker.service/memory.high": 4 * GIB,
                "system.slice/other.service/memory.max": GIB,
            },
            (4, 4, 4),
            id="nested_unit",
        ),
        pytest.param(
            V1_MEMBERSHIP,
            {
                "cpu/cpu.cfs_quota_us": 10_000,
                "cpu/cpu.cfs_period_us": 100_000,
                "memory/memory.limit_in_bytes": 2 * GIB,
                "memory/memory.stat": f"rss 5\ntotal_rss {GIB}",
            },
            (1, 2, 1),
            id="v1_container_without_a_namespace",
        ),
        pytest.param(
            V1_MEMBERSHIP,
            {
                "cpu/pods/a/cpu.cfs_quota_us": -1,
                "cpu/pods/a/cpu.cfs_period_us": 100_000,
                "memory/pods/a/memory.limit_in_bytes": 2**63 - 4096,
            },
            (16, 64, 60),
            id="v1_unlimited",
        ),
        pytest.param("0::/\n", {"cpu.max": "3200000 100000"}, (16, 64, 60), id="above_the_mask"),
    ],
)
def test_cores_and_memory_follow_the_lowest_limit(
    tmp_path, monkeypatch, membership, files, expected
):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(16), raising=False)
    monkeypatch.setattr(resources, "read_machine_memory_bytes", lambda: 64 * GIB)
    monkeypatch.setattr(resources, "CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(resources, "MEMBERSHIP_PATH", tmp_path / "membership")
    for name, value in (files | ({"membership": membership[:-1]} if membership else {})).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{value}\n")

    sizes = resources.read_memory_bytes(), resources.limit_available_bytes(60 * GIB)

    assert (resources.count_cores(), *(size / GIB for size in sizes)) == expected
