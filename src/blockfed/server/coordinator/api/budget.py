"""The cluster's copy of each site's privacy charges, from which a restored site catches up."""

from blockfed.protocol.budget import MAX_JOB_COUNT, Charges
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state import BUDGET_PREFIX
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction


async def merge_charges(
    store: MetadataStore, context: LeaderContext, peer: Peer, request: Charges
) -> Charges:
    site = await context.get_enrolled_site(peer)
    try:
        return await _store_charges(store, site.name, request)
    except StoreUnavailableError as error:
        raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None


async def _store_charges(store: MetadataStore, site_name: str, request: Charges) -> Charges:
    """A compare-and-swap makes the merge atomic, so it needs neither the term nor a lock."""
    key = BUDGET_PREFIX + site_name
    value = await store.get(key)
    while True:
        merged = (Charges.decode(value) if value else Charges()).merge_charges(request)
        if len(merged.jobs) > MAX_JOB_COUNT:
            detail = f"site {site_name!r} has charges of more than {MAX_JOB_COUNT} jobs"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        transaction = Transaction(expected={key: value}, puts={key: merged.encode()})
        if (result := await store.transact(transaction)).succeeded:
            return merged
        value = result.actual[key]
