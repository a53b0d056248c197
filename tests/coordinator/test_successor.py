from blockfed.model.ledger import Action, Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.optimizer_resets import RESET_ARGUMENT
from blockfed.server.coordinator.restore import build_successor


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
