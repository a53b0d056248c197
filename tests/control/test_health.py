"""What `health` and `status` conclude from the nodes' reports."""

from types import SimpleNamespace
from unittest import mock

import pytest

from blockfed.operator import recovery
from blockfed.protocol.replicas import ReplicaStatus
from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.api.memory_status import list_memory_alerts
from blockfed.server.coordinator.workers.placement import Placement

ADDRESS = Address(node="node", host="127.0.0.1", port=1)
STATUS = ReplicaStatus(
    name="node",
    stored_version=4,
    latest_version=5,
    is_caught_up=True,
    free_disk_bytes=1,
    total_disk_bytes=1,
    leader="node",
    etcd_state="running",
    corrupt_chunk_count=0,
    alerts=(),
)


def test_replica_without_the_latest_version_is_not_healthy(monkeypatch):
    monkeypatch.setattr(recovery, "COPY_TIMEOUT_SECONDS", 0)
    operator = mock.Mock(call_replica=mock.Mock(return_value=STATUS))

    assert recovery.list_replica_faults(operator, ADDRESS) == ["catching up: it lacks version 5"]


def test_later_commits_do_not_prolong_the_wait():
    statuses = [STATUS, STATUS.replace(stored_version=5, latest_version=6)]
    operator = mock.Mock(call_replica=mock.Mock(side_effect=statuses))

    assert recovery.list_replica_faults(operator, ADDRESS) == []


@pytest.mark.parametrize(
    ("second_host", "machine_mib", "alert_count"),
    [
        ("127.0.0.1", 0, 0),
        ("127.0.0.1", 800, 1),
        ("127.0.0.1", 1000, 0),
        ("127.0.0.2", 800, 0),
        ("127.0.0.2", 400, 2),
    ],
)
def test_processes_that_exceed_their_machines_memory_raise_an_alert(
    second_host, machine_mib, alert_count
):
    workers = [
        WorkerInfo(
            worker_id=name, address=address, machine="m", memory_bytes=64 << 20, disk_bytes=0
        )
        for name, address in {"a": ADDRESS, "b": ADDRESS.replace(host=second_host)}.items()
    ]
    report = SimpleNamespace(machine_memory_bytes=machine_mib << 20)
    placement = Placement(workers=workers, owners=(0, 1), backups=(None, None))
    context = SimpleNamespace(
        layout=SimpleNamespace(chunks=[SimpleNamespace(size=32 << 20)] * 2),
        state_store=SimpleNamespace(placements={"": placement}),
        list_members=lambda: [SimpleNamespace(info=info, report=report) for info in workers],
    )

    assert len(list_memory_alerts(context)) == alert_count
