"""Decides to which servers a caller may open a tunnel through this replica."""

from collections.abc import Collection

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.server.coordinator.records import PLACEMENT_PREFIX
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError


class TunnelTargets:
    """A worker may name only a mask node or a placed worker, so that it reaches no other host."""

    def __init__(self, store: MetadataStore, mask_nodes: Collection[Address]) -> None:
        self._store = store
        self._mask_nodes = mask_nodes
        self._worker_addresses: set[Address] = set()

    async def is_allowed(self, peer: Peer, target: Address) -> bool:
        if peer.role is Role.REPLICA or target in self._mask_nodes:
            return True
        if target not in self._worker_addresses:
            try:
                values = (await self._store.get_prefix(PLACEMENT_PREFIX)).values()
            except StoreUnavailableError as error:
                raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
            placements = map(Placement.decode, values)
            self._worker_addresses = {w.address for p in placements for w in p.workers}
        return target in self._worker_addresses
