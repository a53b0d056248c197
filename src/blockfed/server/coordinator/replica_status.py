"""Asks all replicas for their status at once."""

import asyncio
from collections.abc import Sequence

from blockfed.protocol.errors import RequestError
from blockfed.protocol.replicas import GET_REPLICA_STATUS, ReplicaStatus
from blockfed.protocol.rpc import Address, Empty, Network

REPLICA_STATUS_TIMEOUT_SECONDS = 1


async def get_replica_statuses(
    network: Network, replicas: Sequence[Address]
) -> dict[str, ReplicaStatus | None]:
    statuses = await asyncio.gather(*(_get_replica_status(network, a) for a in replicas))
    return {address.node: status for address, status in zip(replicas, statuses, strict=True)}


async def _get_replica_status(network: Network, address: Address) -> ReplicaStatus | None:
    try:
        return await network.call(
            address, GET_REPLICA_STATUS, Empty(), REPLICA_STATUS_TIMEOUT_SECONDS
        )
    except RequestError:
        return None
