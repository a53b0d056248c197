"""The administrator's endpoints, which no certificate of the federation's authority reaches."""

import logging
from collections.abc import Callable

from blockfed.protocol import mask_administration as calls
from blockfed.protocol.mask_administration import (
    MaskNodeStatus,
    MaskSiteBatch,
    MaskSiteName,
    MaskSites,
)
from blockfed.protocol.rpc import Empty, Peer, Router
from blockfed.server.masks.service import require_quorum
from blockfed.server.masks.store import MaskStore
from blockfed.server.metadata.store import StoreUnavailableError

logger = logging.getLogger(__name__)


def add_administration_routes(
    router: Router, store: MaskStore, describe_etcd_state: Callable[[], str]
) -> None:
    async def add_sites(peer: Peer, request: MaskSiteBatch) -> Empty:
        with require_quorum():
            await store.change_roster(request.sites, [])
        logger.info("registered %s", ", ".join(site.name for site in request.sites))
        return Empty()

    async def remove_site(peer: Peer, request: MaskSiteName) -> Empty:
        with require_quorum():
            await store.change_roster([], [request.name])
        logger.info("removed %s", request.name)
        return Empty()

    async def list_sites(peer: Peer, request: Empty) -> MaskSites:
        with require_quorum():
            return MaskSites(sites=tuple((await store.read_roster()).sites.values()))

    async def get_status(peer: Peer, request: Empty) -> MaskNodeStatus:
        try:
            roster, seal = await store.read_roster(), await store.read_seal()
        except StoreUnavailableError:
            return MaskNodeStatus(etcd_state=describe_etcd_state())
        return MaskNodeStatus(
            etcd_state=describe_etcd_state(),
            has_quorum=True,
            site_count=len(roster.sites),
            sealed_round=seal.round_number,
        )

    router.add_call(calls.ADD_MASK_SITES, add_sites)
    router.add_call(calls.REMOVE_MASK_SITE, remove_site)
    router.add_call(calls.LIST_MASK_SITES, list_sites)
    router.add_call(calls.GET_MASK_STATUS, get_status)
