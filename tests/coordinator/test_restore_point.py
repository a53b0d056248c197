import asyncio
from unittest import mock

import pytest

from blockfed.model.ledger import Action, Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import Snapshot
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.optimizer_resets import RESET_ARGUMENT
from blockfed.server.coordinator.restore import build_successor, load_restore_point
from blockfed.server.metadata.leadership import LeadershipLostError


def test_restored_version_applies_a_pending_change_of_the_optimizer():
    chunk = StoredChunk(digest="1" * 64, optimizer_digests=("2" * 64,))
    entry = BlockEntry(revision=1, contributor_count=3, chunks=(chunk,))
    parent = VersionRecord.build(None, "0" * 64, {"changed": entry, "other": entry}, Ledger(), 0)
    action = Action(
        created_at=0, actor="", command="config set", arguments={RESET_ARGUMENT: ["changed"]}
    )

    blocks = build_successor(parent, 0, [action]).manifest.blocks

    assert blocks["changed"].chunks == (StoredChunk(digest=chunk.digest),)
    assert blocks["other"].chunks == (chunk,)


def test_different_restore_points_are_refused_by_name():
    async def call(address, *_):
        return Snapshot(values={} if address.node == "empty" else {"state": address.node})

    replicas = [Address(node=name, host="127.0.0.1", port=1) for name in ("a", "empty", "b")]

    with pytest.raises(LeadershipLostError, match=r"\['a', 'b'\] have different restore points"):
        asyncio.run(load_restore_point(mock.Mock(call=call), replicas, mock.Mock()))
