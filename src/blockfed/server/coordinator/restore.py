"""Lets a cluster with an empty etcd continue from a restored backup."""

import time
from collections.abc import Sequence

from blockfed.model.evaluation import Evaluations
from blockfed.model.ledger import Action, Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import GET_RESTORE_POINT
from blockfed.protocol.rpc import Address, Empty, Network
from blockfed.server.coordinator.audit import append_actions
from blockfed.server.coordinator.state import STATE_KEY, ClusterState
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import Transaction
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS

KEYS_PER_TRANSACTION = 100


async def load_restore_point(
    network: Network, replicas: Sequence[Address], leadership: Leadership
) -> ClusterState | None:
    """Write every key of the restore point but the state, and return the state.

    Only one replica holds it, so None requires an answer from every replica.
    """
    for address in replicas:
        snapshot = await network.call(address, GET_RESTORE_POINT, Empty(), CALL_TIMEOUT_SECONDS)
        if snapshot.values:
            puts = [(k, value.encode()) for k, value in snapshot.values.items() if k != STATE_KEY]
            for start in range(0, len(puts), KEYS_PER_TRANSACTION):
                batch = dict(puts[start : start + KEYS_PER_TRANSACTION])
                await leadership.write_transaction(Transaction(puts=batch))
            return ClusterState.decode(snapshot.values[STATE_KEY])
    return None


def build_successor(
    parent: VersionRecord,
    restored_number: int,
    actions: Sequence[Action],
    evaluations: Evaluations | None = None,
) -> VersionRecord:
    """Return a version with the content of `parent`, whose revisions pass those of a lost one."""
    manifest = parent.manifest
    blocks = {name: e.replace(revision=e.revision + 1) for name, e in manifest.blocks.items()}
    ledger = Ledger(
        evaluations=evaluations or parent.ledger.evaluations.build_successor(manifest.number + 1),
        last_counted_bases=parent.ledger.last_counted_bases,
        latest_norms=parent.ledger.latest_norms,
        latest_samples=parent.ledger.latest_samples,
    )
    ledger = append_actions(ledger, parent, actions)
    return VersionRecord.build(
        parent.id, manifest.schema_digest, blocks, ledger, time.time(), restored_number
    )
