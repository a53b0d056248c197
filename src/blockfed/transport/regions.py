"""Ranks the regions by a client's round trip to their workers. See journal/region-choice.md.

The leader uses the first region that is active, so a loss and a return need no new ranking.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Collection

from blockfed.concurrency import cancel_tasks, get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.regions import (
    MAX_REGION_COUNT,
    RegionChoice,
    RegionInfo,
    RegionList,
)
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest, SiteProfile, VersionOffer

LIST_TIMEOUT_SECONDS = 15
PROBE_TIMEOUT_SECONDS = 3  # without progress
PROBED_WORKER_COUNT = 3
SAMPLE_COUNT = 3  # under a connection limit, the first includes a handshake
# Queues only lengthen a round trip, so later rankings correct one that was made under load.
MIN_REFRESH_SECONDS = 30
MAX_REFRESH_SECONDS = 3600
MIN_RETRY_SECONDS = 2  # while a region is unreachable
MAX_RETRY_SECONDS = 240

logger = logging.getLogger(__name__)


class RegionSelector:
    def __init__(self, network: Network, list_regions: Callable[[], Awaitable[RegionList]]) -> None:
        self.round_trip_seconds: dict[str, float] = {}  # the lowest so far, by region
        self.regions: dict[str, RegionInfo] = {}  # as last listed, including lost ones
        self.get_allowed_names: Callable[[], tuple[str, ...] | None] = lambda: None
        self._network = network
        self._list_regions = list_regions
        self._offered_names: Collection[str] = ()
        self._probed_names: set[str] = set()
        self._unreachable_names: set[str] = set()  # that the leader may still reach
        self._refresh_at, self._refresh_seconds = -math.inf, MIN_REFRESH_SECONDS
        self._task: asyncio.Task[None] | None = None

    def record_reply(self, reply: SiteProfile | VersionOffer) -> None:
        if isinstance(reply, SiteProfile) or reply.digest:  # else a poll has ended without news
            self._offered_names = reply.region_names

    def list_preferred_names(self) -> list[str]:
        names = (name for name in self.round_trip_seconds if name not in self._unreachable_names)
        return sorted(names, key=self.round_trip_seconds.__getitem__)

    def list_local_replica_names(self) -> tuple[str, ...]:
        """Return the replicas of the nearest region that has any."""
        regions = filter(None, map(self.regions.get, self.list_preferred_names()))
        return next((region.replica_names for region in regions if region.replica_names), ())

    async def build_choice(self, *, is_upload: bool) -> RegionChoice | None:
        """Return the `regions` of a request. Only the first ranking delays it."""
        is_first = not self._probed_names
        has_new_region = not self._probed_names.issuperset(self._offered_names)
        if len(self._offered_names) > 1 and (
            has_new_region or get_monotonic_time() > self._refresh_at
        ):
            task = self._start_ranking()
            if is_first:
                await asyncio.wait([task])
        preferred_names = self.list_preferred_names()
        allowed_names = self.get_allowed_names() if is_upload or preferred_names else None
        if allowed_names is not None:
            first_names = [name for name in preferred_names if name in allowed_names]
            if not is_upload:  # the leader then sees the site in one region, which any may replace
                first_names += [name for name in preferred_names if name not in allowed_names]
                allowed_names = None
            preferred_names = first_names
        if allowed_names is None and not preferred_names:
            return None
        return RegionChoice(
            preferred=tuple(preferred_names[:MAX_REGION_COUNT]), allowed=allowed_names
        )

    async def rank_regions(self) -> None:
        if self._offered_names:
            await asyncio.wait([self._start_ranking()])

    async def has_any_region(self, names: Collection[str]) -> bool:
        """Return whether the federation has one of the regions `names`, even if it is lost."""
        if {*self._offered_names, *self.regions}.intersection(names):
            return True
        await self._fetch_regions()
        return not self.regions.keys().isdisjoint(names)

    async def fetch_server_regions(self) -> tuple[str | None, ...]:
        """Return the leader's current `RegionList.server_regions`."""
        return (await self._list_regions()).server_regions

    async def verify_region(self, name: str | None = None) -> None:
        """Drop region `name`, by default the nearest one, if none of its workers answers.

        Call this after a failed transfer. The leader may reach a region that this client cannot.
        """
        names = self.list_preferred_names()
        if len(names) < 2 or not (region := self.regions.get(name or names[0])):
            return
        if not await self._find_worker(region):
            logger.warning("no worker of region %s is reachable", region.name)
            self._unreachable_names.add(region.name)
            self._schedule_refresh(MIN_REFRESH_SECONDS)

    def _start_ranking(self) -> asyncio.Task[None]:
        if self._task is None or self._task.done():
            self._schedule_refresh(self._refresh_seconds)
            self._task = asyncio.create_task(self._measure_regions())
        return self._task

    def _schedule_refresh(self, delay_seconds: int) -> None:
        self._refresh_at = get_monotonic_time() + delay_seconds
        is_complete = set(self._offered_names) <= set(self.list_preferred_names())
        max_seconds = MAX_REFRESH_SECONDS if is_complete else MAX_RETRY_SECONDS
        self._refresh_seconds = min(2 * delay_seconds, max_seconds)

    async def _fetch_regions(self) -> None:
        self.regions = {region.name: region for region in (await self._list_regions()).regions}

    async def _measure_regions(self) -> None:
        """Time whole requests, because TCP's own round trip ends at a proxy."""
        offered_names = self._offered_names
        try:
            await asyncio.wait_for(self._fetch_regions(), LIST_TIMEOUT_SECONDS)
        except (RequestError, TimeoutError) as error:
            logger.info("cannot list the regions: %r", error)
            return
        regions, results = self.regions, self.round_trip_seconds
        addresses = await run_all(map(self._find_worker, regions.values()))
        for name, address in zip(regions, addresses, strict=True):
            if address or not regions[name].probe_addresses:
                self._unreachable_names.discard(name)
            with contextlib.suppress(RequestError):
                if address:  # one at a time, so that no sample waits for another's connection
                    seconds = min([await self._time_request(address) for _ in range(SAMPLE_COUNT)])
                    results[name] = min(seconds, results.get(name, math.inf))
        if not self._probed_names.union(results).issuperset(offered_names):
            self._schedule_refresh(MIN_RETRY_SECONDS)  # a new region may just be starting
        self._probed_names.update(offered_names)
        logger.info("round trips to the regions, in seconds: %s", results)

    async def _find_worker(self, region: RegionInfo) -> Address | None:
        """Return the first of a few of the workers of `region` to answer."""

        async def probe_worker(address: Address) -> Address:
            await self._time_request(address)
            return address

        addresses = region.probe_addresses[:PROBED_WORKER_COUNT]
        tasks = [asyncio.create_task(probe_worker(address)) for address in addresses]
        try:
            for next_result in asyncio.as_completed(tasks):
                with contextlib.suppress(RequestError):
                    return await next_result
        finally:
            await cancel_tasks(tasks)
        return None

    async def _time_request(self, address: Address) -> float:
        started_at, request = get_monotonic_time(), ChunkRequest(digests=())
        download = self._network.download(address, READ_CHUNKS, request, PROBE_TIMEOUT_SECONDS)
        async with download as frames:
            await frames.read_header()
        return get_monotonic_time() - started_at
