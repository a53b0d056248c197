"""Lets a cluster with an empty etcd continue from a restored backup."""

import time
from collections.abc import Iterable, Sequence

from blockfed.model.evaluation import Evaluations
from blockfed.model.ledger import Action
from blockfed.model.version import VersionRecord
from blockfed.protocol.control import GET_RESTORE_POINT
from blockfed.protocol.membership import GET_REVOCATIONS, SiteRecord, SiteState
from blockfed.protocol.rpc import Address, Empty, Network
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.server.coordinator.rules.optimizer_resets import (
    clear_optimizer_state,
    list_reset_blocks,
)
from blockfed.server.coordinator.state.audit import append_actions
from blockfed.server.coordinator.state.initial_state import write_restored_values
from blockfed.server.metadata.leadership import Leadership, LeadershipLostError
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS


async def load_restore_point(
    network: Network, replicas: Sequence[Address], leadership: Leadership
) -> ClusterState | None:
    """Write every key of the restore point but the state, and return the state.

    Only one replica holds it, so every replica must answer.
    """
    snapshots = {}
    for address in replicas:
        snapshot = await network.call(address, GET_RESTORE_POINT, Empty(), CALL_TIMEOUT_SECONDS)
        if snapshot.values:
            snapshots[address.node] = snapshot
    if not snapshots:
        return None
    snapshot, *others = snapshots.values()
    if any(other != snapshot for other in others):
        detail = f"{list(snapshots)} have different restore points; empty `data/` on all but one"
        raise LeadershipLostError(detail)
    await write_restored_values(leadership, snapshot.values)
    state = ClusterState.decode(snapshot.values[STATE_KEY])
    return await _add_later_revocations(network, replicas, state)


async def _add_later_revocations(
    network: Network, replicas: Sequence[Address], state: ClusterState
) -> ClusterState:
    for address in replicas:
        revocations = await network.call(address, GET_REVOCATIONS, Empty(), CALL_TIMEOUT_SECONDS)
        state = state.add_revocations(revocations, time.time())
    return state


def expire_invitations(sites: Iterable[SiteRecord]) -> list[SiteRecord]:
    """Return the invited `sites` with expired tokens, which a lost history may have used."""
    return [s.replace(invitation_expires_at=0) for s in sites if s.state is SiteState.INVITED]


def build_successor(
    parent: VersionRecord,
    restored_number: int,
    actions: Sequence[Action],
    evaluations: Evaluations | None = None,
) -> VersionRecord:
    """Return a version with the content of `parent`, whose revisions pass those of a lost one."""
    manifest = parent.manifest
    blocks = {name: e.replace(revision=e.revision + 1) for name, e in manifest.blocks.items()}
    blocks = clear_optimizer_state(blocks, list_reset_blocks(actions))
    ledger = parent.ledger.build_successor(keep_holds=True).replace(
        evaluations=evaluations or parent.ledger.evaluations.build_successor(manifest.number + 1)
    )
    ledger = append_actions(ledger, parent, actions)
    return VersionRecord.build(
        parent.id,
        manifest.schema_digest,
        blocks,
        ledger,
        time.time(),
        restored_number,
        manifest.extensions,
        manifest.hyperparameters,
        manifest.finish_reason,
    )
