import asyncio
from unittest import mock

import pytest

from blockfed.model.ledger import Action, BlockHealth, HoldReason, Ledger, Quantity, WithheldSum
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import Snapshot
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.recovery.restore import build_successor, load_restore_point
from blockfed.server.coordinator.rules.optimizer_resets import RESET_ARGUMENT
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


def test_restored_version_keeps_the_cumulative_fields_of_the_ledger():
    samples, counts = {"trunk": {"site": 1.0}}, {"trunk": {"site": 1}}
    cumulative_fields = {
        "action_count": 2,
        "previous_action_version": 0,
        "last_counted_bases": {"site": 0},
        "latest_norms": samples,
        "latest_samples": {Quantity.EXAMPLE_COUNT: samples},
        "old_sample_round_counts": counts,
        "withheld_sums": {"trunk": WithheldSum(hold_count=1, weights={"site": 1})},
    }
    holds = {"trunk": BlockHealth(hold_reason=HoldReason.TOO_FEW_EXAMPLES, consecutive_holds=4)}
    parent_ledger = Ledger(blocks=holds | {"head": BlockHealth()}, **cumulative_fields)
    parent = VersionRecord.build(None, "0" * 64, {}, parent_ledger, 0)

    record = build_successor(build_successor(parent, 0, []), 0, [])

    assert {name: getattr(record.ledger, name) for name in cumulative_fields} == cumulative_fields
    assert record.ledger.earlier_holds == holds
    other_fields = {"updates", "blocks", "earlier_holds", "metrics", "evaluations", "actions"}
    other_fields.add("lost_residuals")
    unused_fields = {"sample_bases", "norm_drifts"}
    assert Ledger.model_fields.keys() == cumulative_fields.keys() | other_fields | unused_fields


def test_different_restore_points_are_refused_by_name():
    async def call(address, *_):
        return Snapshot(values={} if address.node == "empty" else {"state": address.node})

    replicas = [Address(node=name, host="127.0.0.1", port=1) for name in ("a", "empty", "b")]

    with pytest.raises(LeadershipLostError, match=r"\['a', 'b'\] have different restore points"):
        asyncio.run(load_restore_point(mock.Mock(call=call), replicas, mock.Mock()))
