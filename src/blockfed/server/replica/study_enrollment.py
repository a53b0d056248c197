"""Binds a further study's replica to the enrollment, which the default study stores.

Each replica polls the default study's state, and the leader copies its revocations. A commit
compares their count in etcd, so no version counts a site after `site revoke` has returned.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable
from typing import NoReturn

from blockfed.concurrency import Signal, run_all
from blockfed.protocol import membership, operators
from blockfed.protocol.budget import MERGE_CHARGES
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import (
    GET_REVOCATIONS,
    MAX_SITES_PER_REQUEST,
    RevocationList,
    SiteBatch,
    SiteNames,
    SiteRecord,
    SiteState,
)
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.studies.catalog import INVITE_SITES
from blockfed.security.revocation import check_revoked_ids
from blockfed.server.coordinator.api.membership import add_sites, revoke_sites
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import (
    REVOCATION_COUNT_KEY,
    SITE_PREFIX,
    STATE_KEY,
    ClusterState,
)
from blockfed.server.metadata.prefix import PARENT_PREFIX
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError
from blockfed.server.replica.service import POLL_INTERVAL_SECONDS, Replica

COUNT_KEY = PARENT_PREFIX + REVOCATION_COUNT_KEY
ROSTER_FIELDS = "modalities", "weight_multiplier", "is_read_only"
# They change the enrollment, so they must not succeed for one study alone.
DEFAULT_STUDY_ENDPOINTS = (
    *(membership.ADD_SITES, membership.REVOKE_SITE, membership.REVOKE_SITES, MERGE_CHARGES),
    *(membership.REVOKE_CREDENTIAL, operators.ADD_OPERATOR),
)

logger = logging.getLogger(__name__)


class EnrollmentFollower:
    def __init__(self, replica: Replica, store: MetadataStore) -> None:
        self._replica = replica
        self._store = store
        self._state: ClusterState | None = None  # of the default study
        self._revoked_ids = frozenset[str]()
        self._changed = Signal()
        self._check_study_state = replica.router.check_peer
        replica.router.check_peer = self._check_peer
        for endpoint in DEFAULT_STUDY_ENDPOINTS:
            del replica.router.routes[endpoint.path]
        replica.router.add_call(GET_REVOCATIONS, self._get_revocations)
        replica.coordinator.add_route(replica.router, INVITE_SITES, self._invite_sites)
        replica.coordinator.term_loops.append(self._start_term)

    async def run(self) -> NoReturn:
        known_value = None
        while True:
            with contextlib.suppress(StoreUnavailableError):
                value = await self._store.get(PARENT_PREFIX + STATE_KEY)
                if value and value != known_value:
                    known_value, self._state = value, ClusterState.decode(value)
                    self._revoked_ids = frozenset(self._state.revoked_credentials)
                    self._changed.notify()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _get_state(self) -> ClusterState:
        if self._state is None:
            raise RequestError(ErrorCode.NO_QUORUM, "this node has not read the revocations yet")
        return self._state

    def _check_peer(self, peer: Peer) -> None:
        check_revoked_ids(peer, self._revoked_ids)
        if peer.role is Role.SITE or peer.access:
            self._get_state()
        try:
            self._check_study_state(peer)
        except RequestError as error:
            if not peer.access or error.code is not ErrorCode.FORBIDDEN:
                raise
            # A new operator's record may not be copied yet. `OPEN_STUDY` refuses a lost one.
            raise RequestError(ErrorCode.UNAVAILABLE, error.detail) from None

    async def _get_revocations(self, _peer: Peer, _request: Empty) -> RevocationList:
        return self._get_state().revocations

    def _start_term(self, context: LeaderContext) -> Awaitable[NoReturn]:
        context.state_store.commit_conditions[COUNT_KEY] = b"unknown"
        return self._follow_revocations(context)

    async def _follow_revocations(self, context: LeaderContext) -> NoReturn:
        applied_state = None
        while True:
            if (state := self._state) and state is not applied_state:
                try:
                    await self._apply_state(context, state)
                    applied_state = state
                except RequestError as error:
                    logger.warning("a revocation is not complete yet: %s", error)
            await self._changed.wait(POLL_INTERVAL_SECONDS)

    async def _apply_state(self, context: LeaderContext, shared: ClusterState) -> None:
        def copy_fields(state: ClusterState) -> ClusterState:
            state = state.add_revocations(shared.revocations, time.time())
            return state.replace(announcement=shared.announcement, operators=shared.operators)

        store = context.state_store
        await store.change_state(copy_fields, None)  # from here on, `add_sites` refuses these IDs
        context.request_reconcile()
        revoked_ids = set(store.state.revoked_credentials)
        names = [
            site.name
            for site in store.registry.values()
            if site.credential_id in revoked_ids and site.state is not SiteState.REVOKED
        ]
        actor = Peer(Role.REPLICA, self._replica.name, credential_id="")
        for start in range(0, len(names), MAX_SITES_PER_REQUEST):
            batch = SiteNames(names=tuple(names[start : start + MAX_SITES_PER_REQUEST]))
            await revoke_sites(context, actor, batch)
        store.commit_conditions[COUNT_KEY] = shared.encode_shared_values().get(
            REVOCATION_COUNT_KEY, b"unknown"
        )

    async def _invite_sites(self, context: LeaderContext, peer: Peer, request: SiteBatch) -> Empty:
        try:
            sites = await run_all(map(self._read_credential, request.sites))
        except StoreUnavailableError as error:
            raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
        for site in sites:
            old_site = context.state_store.sites.get(site.name)
            if old_site and old_site.credential_id != site.credential_id:
                # The site was revoked and invited again since the last poll.
                await revoke_sites(context, peer, SiteNames(names=(site.name,)))
            elif old_site and any(getattr(old_site, x) != getattr(site, x) for x in ROSTER_FIELDS):
                detail = f"site {site.name!r} is in this study; use `blockfed site update --study`"
                raise RequestError(ErrorCode.BAD_REQUEST, detail)
        await add_sites(context, peer, SiteBatch(sites=tuple(sites)))
        context.request_reconcile()
        return Empty()

    async def _read_credential(self, site: SiteRecord) -> SiteRecord:
        """Return `site` with the credential and the state of its enrollment."""
        value = await self._store.get(PARENT_PREFIX + SITE_PREFIX + site.name)
        if not value or (enrolled := SiteRecord.decode(value)).state is SiteState.REVOKED:
            detail = f"site {site.name!r} is revoked or not enrolled"
            raise RequestError(ErrorCode.NOT_FOUND, detail)
        return site.replace(
            credential_id=enrolled.credential_id,
            state=enrolled.state,
            invitation_expires_at=enrolled.invitation_expires_at,
            is_enrollment_only=False,
        )
