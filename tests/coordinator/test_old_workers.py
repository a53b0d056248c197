"""Which workers hold the feature level, across terms and after a restore."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from blockfed.protocol.rpc import Address
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator import feature_level
from tests.virtual_time import run_in_virtual_time

OLD_LEVEL = PROTOCOL_VERSION - 1


def build_worker(node, protocol_version=PROTOCOL_VERSION):
    address = Address(node=node, host="127.0.0.1", port=1)
    fields = {"machine": node, "memory_bytes": 1, "disk_bytes": 1, "credential_id": node}
    return WorkerInfo(worker_id=node, address=address, protocol_version=protocol_version, **fields)


@pytest.fixture
def run_term(monkeypatch):
    """Returns whether the term has raised the level. Terms share etcd's values."""
    values = {}

    async def get_statuses(_network, _replicas):
        return {"replica": SimpleNamespace(protocol_version=PROTOCOL_VERSION)}

    async def read_values(prefix):
        return {key: value for key, value in values.items() if key.startswith(prefix)}

    async def save_records(records):
        values.update({key: record.encode() for key, record in records.items()})

    def run_term(workers, is_restored=False, seconds=10, revoked_ids=()):
        state = SimpleNamespace(
            feature_level=OLD_LEVEL,
            revoked_credentials=revoked_ids,
            may_be_restored=is_restored,
            is_paused=is_restored,
        )

        async def change_state(_change, action):
            state.feature_level = action.arguments["level"]

        state_store = SimpleNamespace(
            state=state,
            list_placed_workers=list,
            read_values=read_values,
            save_records=save_records,
            change_state=change_state,
        )
        context = SimpleNamespace(
            state_store=state_store,
            network=None,
            replicas=(),
            leadership=SimpleNamespace(replica="replica"),
            observations=SimpleNamespace(lost_workers={}),
            list_members=lambda: [SimpleNamespace(info=worker) for worker in workers],
        )

        async def maintain_level():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await feature_level.maintain_feature_level(context)

        run_in_virtual_time(maintain_level())
        return state.feature_level > OLD_LEVEL

    monkeypatch.setattr(feature_level, "get_replica_statuses", get_statuses)
    run_term.values = values
    return run_term


def test_old_worker_that_no_placement_has_holds_the_level_until_it_is_upgraded(run_term):
    assert not run_term([build_worker("a"), build_worker("b", OLD_LEVEL)])
    assert not run_term([build_worker("a")])
    assert run_term([build_worker("a"), build_worker("b")])


@pytest.mark.parametrize(
    ("reissued_ids", "revoked_ids", "is_raised"),
    [
        ([], ["b"], True),
        (["b"], ["b"], False),
        (["b", "b.1"], ["b", "b.1"], False),
        (["b.1"], ["b", "b.1"], False),
        (["b"], ["b", "b.1"], True),
    ],
)
def test_old_worker_holds_the_level_until_its_newest_credential_is_revoked(
    run_term, reissued_ids, revoked_ids, is_raised
):
    assert not run_term([build_worker("a"), build_worker("b", OLD_LEVEL)])
    run_term.values.update({feature_level.REISSUE_PREFIX + i: b"" for i in reissued_ids})

    assert run_term([build_worker("a")], revoked_ids=revoked_ids) == is_raised


def test_restored_cluster_waits_for_further_workers(run_term):
    assert not run_term([build_worker("a")], is_restored=True)
    assert run_term([build_worker("a")], is_restored=True, seconds=40)
