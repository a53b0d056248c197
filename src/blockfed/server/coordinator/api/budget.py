"""The cluster's copy of each site's privacy charges, from which a restored site catches up."""

from blockfed.protocol.budget import Charges
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer
from blockfed.server.coordinator.term import LeaderTerm
from blockfed.server.metadata.store import StoreUnavailableError


async def merge_charges(term: LeaderTerm, peer: Peer, request: Charges) -> Charges:
    site = await term.get_enrollment(peer)
    try:
        return await term.state_store.merge_charges(site.name, request)
    except StoreUnavailableError as error:
        raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
