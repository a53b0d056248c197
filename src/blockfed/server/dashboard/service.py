"""Serves the dashboard on any replica, with or without a quorum."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from blockfed.concurrency import get_monotonic_time
from blockfed.model.evaluation import Summaries
from blockfed.model.layout import Layout
from blockfed.model.scores import PooledResult
from blockfed.protocol.activity import GET_DASHBOARD, GET_SITE_ACTIVITY, DashboardView, SiteFilter
from blockfed.protocol.errors import RequestError
from blockfed.protocol.evaluation import (
    GET_EVALUATION,
    GET_EVALUATION_OVERVIEW,
    GET_POOLED_RESULTS,
    EvaluationOverview,
    PoolingRequest,
)
from blockfed.protocol.membership import SiteState
from blockfed.protocol.monitoring import GET_TIMING, TimingRequest
from blockfed.protocol.operators import GET_STATUS, VersionNumber
from blockfed.protocol.rpc import Address, Call, Empty, Network, Peer, Reply, Request
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.server.coordinator.replica_status import get_replica_statuses
from blockfed.server.dashboard.rendering import Overview, render_outage
from blockfed.server.dashboard.results import OldResultCache, select_pooled_version
from blockfed.server.dashboard.sampling import EvaluationSampler, VersionSampler
from blockfed.server.replica.service import Replica

LEADER_TIMEOUT_SECONDS = 3
RETRY_INTERVAL_SECONDS = 0.2
# An overview's cost grows with the site count, so this bounds the load from any number of pages.
CACHE_SECONDS_PER_SITE = 0.002


class DashboardService:
    def __init__(
        self, replica: Replica, replicas: Sequence[Address], network: Network, layout: Layout
    ) -> None:
        self._replicas = replicas
        self._network = network
        self._election = replica.coordinator.election
        self._sampler = VersionSampler(replica.history, layout)
        self._evaluation_sampler = EvaluationSampler(replica.history)
        self._old_results = OldResultCache()
        self._overview: Overview | None = None
        self._expires_at = 0.0
        self._pooled_key: object = None  # the version and the summaries of `_pooled_results`
        self._pooled_results: dict[int, Sequence[PooledResult]] = {}

    async def get_dashboard(self, _peer: Peer, site_filter: SiteFilter) -> DashboardView:
        try:
            overview = await self._fetch_overview()
        except TimeoutError:
            return render_outage(await get_replica_statuses(self._network, self._replicas))
        return await asyncio.to_thread(overview.render_view, site_filter)

    async def _fetch_overview(self) -> Overview:
        if self._overview is None or get_monotonic_time() >= self._expires_at:
            status = await self._call_leader(GET_STATUS, Empty())
            activities = await self._call_leader(GET_SITE_ACTIVITY, Empty())
            overview = await self._call_leader(GET_EVALUATION_OVERVIEW, Empty())
            timing = None
            if supports_feature(status.feature_level, Feature.TRAFFIC_REPORTS):
                timing = (await self._call_leader(GET_TIMING, TimingRequest(is_cached=True))).timing
            revoked_sites = (s.name for s in activities.sites if s.membership is SiteState.REVOKED)
            summaries = await self._sampler.list_summaries(frozenset(revoked_sites))
            numbers = await self._evaluation_sampler.list_numbers()
            numbers = [number for number in numbers if number <= status.latest.number]
            old_means = await self._old_results.read_summaries(
                overview, numbers, partial(self._fetch_summaries, status.leader)
            )
            self._overview = await asyncio.to_thread(
                Overview,
                status,
                activities,
                summaries,
                overview.summaries,
                old_means,
                overview.selections,
                self._evaluation_sampler.unread_count,
                timing,
                await self._fetch_pooled_results(overview),
            )
            self._expires_at = get_monotonic_time() + CACHE_SECONDS_PER_SITE * len(activities.sites)
        return self._overview

    async def _fetch_pooled_results(
        self, overview: EvaluationOverview
    ) -> dict[int, Sequence[PooledResult]]:
        if (number := select_pooled_version(overview.summaries)) is None:
            return {}
        if (key := (number, overview.summaries[number])) != self._pooled_key:
            reply = await self._call_leader(GET_POOLED_RESULTS, PoolingRequest(number=number))
            self._pooled_key, self._pooled_results = key, {number: reply.results}
        return self._pooled_results

    async def _fetch_summaries(self, leader: str, number: int) -> Summaries:
        request, timeout = VersionNumber(number=number), LEADER_TIMEOUT_SECONDS
        address = next(address for address in self._replicas if address.node == leader)
        return (await self._network.call(address, GET_EVALUATION, request, timeout)).metrics

    async def _call_leader(self, endpoint: Call[Request, Reply], request: Request) -> Reply:
        """etcd names the leader. A search would spend the whole timeout on a silent replica."""
        async with asyncio.timeout(LEADER_TIMEOUT_SECONDS):
            while True:
                for address in (a for a in self._replicas if a.node == self._election.leader):
                    with contextlib.suppress(RequestError):
                        return await self._network.call(
                            address, endpoint, request, LEADER_TIMEOUT_SECONDS
                        )
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)


def add_dashboard(
    replica: Replica, replicas: Sequence[Address], network: Network, layout: Layout
) -> None:
    service = DashboardService(replica, replicas, network, layout)
    replica.router.add_call(GET_DASHBOARD, service.get_dashboard)
