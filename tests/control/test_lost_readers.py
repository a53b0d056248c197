"""A certificate whose site or operator a restore has lost reads no chunk from any node."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from blockfed import Client
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.sites import SequenceId
from blockfed.security.revocation import MAX_LIST_AGE_SECONDS
from blockfed.server.cluster.backup import write_backup
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.reader_list import ReaderList
from blockfed.server.replica.readers import ReaderRegistry
from blockfed.server.worker import state as worker_state
from tests.control.harness import create_cluster
from tests.control.test_restore import TIMEOUT, move_data_aside, restore_cluster
from tests.operations.test_access import get_status_code
from tests.support import wait_until

NAMED_OPERATOR = Peer(Role.OPERATOR, "person", "id", access=SimpleNamespace())


def test_only_registered_readers_get_chunks_after_a_restore(tmp_path):
    def add_readers(name):
        directory = tmp_path / f"operator-{name}"
        cluster.operator.add_operator(name, directory, role="operator", timeout=TIMEOUT)
        return [directory, cluster.enroll_site(name)]

    def list_serving_nodes(directories):
        return [
            node.name
            for directory in directories
            for node in cluster.nodes
            if get_status_code(node, directory, "/v1/chunks", request) == 200
        ]

    def wait_for_access(directories):
        expected_count = len(directories) * len(cluster.nodes)
        wait_until(lambda: len(list_serving_nodes(directories)) == expected_count)

    with create_cluster(tmp_path, replica_count=1) as cluster:
        digests = sorted(cluster.operator.get_record(0, TIMEOUT).chunk_digests)
        request = json.dumps({"digests": digests}).encode()
        kept_directories = add_readers("kept")
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        lost_directories = add_readers("lost")
        lost_directories[1] = lost_directories[1].rename(tmp_path / "lost-site")
        wait_for_access(lost_directories)
        move_data_aside(cluster, tmp_path / "survivor")

        restore_cluster(cluster, 10)

        wait_for_access(kept_directories)
        assert list_serving_nodes(lost_directories) == []
        lost_directories[0] = lost_directories[0].rename(tmp_path / "lost-operator")
        new_directories = add_readers("lost")  # the same names, with other credentials
        with Client(new_directories[1]) as client:
            assert client.fetch_version(timeout=TIMEOUT).number == 12
        wait_for_access(new_directories)
        assert list_serving_nodes(lost_directories) == []


@pytest.mark.parametrize(("lost_versions", "is_sent"), [(((1, 10),), True), ((), False)])
def test_list_is_sent_only_after_a_loss_and_until_it_is_reported(lost_versions, is_sent):
    state = ClusterState.model_construct(lost_versions=lost_versions)
    registry = {"site": SiteRecord(name="site", credential_id="id", modalities=())}
    state_store = SimpleNamespace(state=state, registry=registry, registry_revision=1)
    reader_list = ReaderList(state_store, lambda: SequenceId(1, 1))

    list_id, credential_ids = reader_list.build_fields(None)

    assert (list_id, credential_ids) == ((SequenceId(1, 1), ("id",)) if is_sent else (None, None))
    report = SimpleNamespace(reader_list_id=list_id)
    assert reader_list.build_fields(report) == (list_id, None)


def assert_no_quorum(check):
    with pytest.raises(RequestError) as error:
        asyncio.run(check(NAMED_OPERATOR))
    assert error.value.code is ErrorCode.NO_QUORUM


def test_worker_serves_a_named_operator_only_with_a_current_list(monkeypatch):
    clock = SimpleNamespace(seconds=0)
    monkeypatch.setattr(worker_state, "get_monotonic_time", lambda: clock.seconds)
    state = worker_state.WorkerState(info=None)
    assert_no_quorum(state.is_reader_registered)

    attestation = SimpleNamespace(supersedes=lambda _: False)
    fields = dict.fromkeys(["reader_list_id", "reader_credentials", "live_upload_ids"])
    state.record_reconcile(SimpleNamespace(attestation=attestation, **fields))
    clock.seconds = MAX_LIST_AGE_SECONDS
    assert asyncio.run(state.is_reader_registered(NAMED_OPERATOR))

    clock.seconds += 1
    assert_no_quorum(state.is_reader_registered)


def test_replica_serves_a_named_operator_only_with_a_current_state():
    state = SimpleNamespace(first_valid_number=0, age_seconds=MAX_LIST_AGE_SECONDS)
    registry = ReaderRegistry(None, lambda: state, lambda: state.age_seconds)
    assert asyncio.run(registry.is_registered(NAMED_OPERATOR))

    state.age_seconds += 1
    assert_no_quorum(registry.is_registered)
