"""Lets a cluster with an empty etcd continue from a restored backup."""

from collections.abc import Sequence

from blockfed.coordinator.state import STATE_KEY, ClusterState
from blockfed.metadata.leadership import Leadership
from blockfed.metadata.store import Transaction
from blockfed.protocol.control import GET_RESTORE_POINT
from blockfed.protocol.rpc import Address, Empty, Network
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
