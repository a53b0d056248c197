"""The leader collects each process's traffic, and stores the rounds' timing and the daily totals.

No round waits for this. A report that is lost with its process or its reply is not repeated.
"""

import asyncio
import contextlib
import logging
import time
from typing import NamedTuple, NoReturn

from blockfed.concurrency import get_monotonic_time, run_all, run_until_first
from blockfed.protocol.errors import RequestError
from blockfed.protocol.monitoring import (
    COLLECT_TRAFFIC,
    RETAINED_DAY_COUNT,
    RETAINED_ROUND_COUNT,
    DayTraffic,
    RoundTiming,
    Traffic,
    TrafficReport,
    TrafficRequest,
)
from blockfed.protocol.rpc import Address
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import SECONDS_PER_DAY, TIMING_PREFIX, TRAFFIC_PREFIX
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.server.monitoring.traffic.summary import Commit, Transfers, summarize_round

COLLECT_INTERVAL_SECONDS = 10
TIMEOUT_SECONDS = 3  # of one process
SAVE_INTERVAL_SECONDS = 60  # of the daily totals, unless a round's timing has changed

logger = logging.getLogger(__name__)


class _Process(NamedTuple):
    address: Address
    machine: str
    region: str


class _Interval:
    """The time between two commits: the downloads of the first, and the uploads of the second."""

    def __init__(self, commit: Commit | None, committed_uploads: Transfers) -> None:
        self.commit = commit  # at its start; None for the start of the term, or a rollback
        self.committed_uploads = committed_uploads
        self.uploads, self.downloads = Transfers(), Transfers()
        self.is_changed = True


class TrafficRecorder:
    """For one term."""

    def __init__(self, context: LeaderContext) -> None:
        self.context = context
        self._intervals = [_Interval(None, Transfers())]  # from that of the last collection
        self._commit_times: list[float] = []  # between those
        self._day: DayTraffic | None = None
        self._saved_at = get_monotonic_time()
        self._lock = asyncio.Lock()

    async def run(self) -> NoReturn:
        await run_until_first(self._observe_commits(), self._collect_periodically())

    async def read_timing(self, number: int | None) -> RoundTiming | None:
        """Return the timing of round `number`, by default of the newest one that has any."""
        latest, store = self.context.latest_timing, self.context.state_store
        if latest and number in (None, latest.version_number):
            return latest
        prefix = TIMING_PREFIX if number is None else _build_timing_key(number)
        timings = map(RoundTiming.decode_tolerantly, (await store.read_values(prefix)).values())
        matches = (timing for timing in timings if number in (None, timing.version_number))
        timing = max(matches, key=lambda timing: timing.version_number, default=None)
        if number is None and not self.context.latest_timing:
            self.context.latest_timing = timing
        return timing

    async def read_days(self, day_count: int) -> list[DayTraffic]:
        values = await self.context.state_store.read_values(TRAFFIC_PREFIX)
        days = [*map(DayTraffic.decode_tolerantly, values.values()), *filter(None, [self._day])]
        first_day = int(time.time() // SECONDS_PER_DAY) - day_count + 1
        return [
            day for number, day in sorted({d.day: d for d in days}.items()) if number >= first_day
        ]

    async def collect_traffic(self) -> None:
        async with self._lock:
            today = int(time.time() // SECONDS_PER_DAY)
            if not self._day or self._day.day != today:
                await self._save_records([])
                self._day = next(iter(await self.read_days(1)), DayTraffic(day=today))
            commit_times, processes = list(self._commit_times), self._list_processes()
            regions = {process.address.node: process.region for process in processes}
            await run_all(self._collect_report(p, commit_times, regions) for p in processes)
            intervals = self._intervals[: len(commit_times) + 1]
            del self._intervals[: len(commit_times)], self._commit_times[: len(commit_times)]
            if timings := await asyncio.to_thread(self._summarize_intervals, intervals):
                self.context.latest_timing = timings[-1]
            if timings or get_monotonic_time() > self._saved_at + SAVE_INTERVAL_SECONDS:
                await self._save_records(timings)

    async def _observe_commits(self) -> NoReturn:
        store = self.context.state_store
        while True:
            number = store.round.number
            while store.round.number == number:
                await self.context.version_signal.wait()
            record, now, unix_time = store.round.parent, get_monotonic_time(), time.time()
            sites = [update.site for update in record.ledger.updates]
            commit = Commit(
                record.manifest.number,
                sites,
                {
                    site: store.acceptance_times[site]
                    for site in sites
                    if site in store.acceptance_times
                },
                now - max(unix_time - record.manifest.created_at, 0),
                now,
                unix_time,
            )
            store.acceptance_times.clear()
            if store.state.supports_feature(Feature.TRAFFIC_REPORTS):
                uploads = self._intervals[-1].uploads
                self._intervals.append(_Interval(commit if record.ledger.blocks else None, uploads))
                self._commit_times.append(now)

    async def _collect_periodically(self) -> NoReturn:
        while True:
            await asyncio.sleep(COLLECT_INTERVAL_SECONDS)
            if self.context.state_store.state.supports_feature(Feature.TRAFFIC_REPORTS):
                with contextlib.suppress(StoreUnavailableError):
                    await self.collect_traffic()

    def _list_processes(self) -> list[_Process]:
        regions = self.context.state_store.state.replica_regions
        workers = (member.info for member in self.context.list_members())
        return [
            *(_Process(a, a.node, regions.get(a.node, "")) for a in self.context.replicas),
            *(_Process(w.address, w.machine, w.region or "") for w in workers),
        ]

    async def _collect_report(
        self, process: _Process, commit_times: list[float], regions: dict[str, str]
    ) -> None:
        ages = tuple(get_monotonic_time() - commit_time for commit_time in commit_times)
        try:
            report = await self.context.network.call(
                process.address,
                COLLECT_TRAFFIC,
                TrafficRequest(commit_ages_seconds=ages),
                TIMEOUT_SECONDS,
            )
        except RequestError as error:
            logger.debug("the traffic of %s is unknown: %s", process.address, error)
            return
        now = get_monotonic_time()
        for interval, uploads, downloads in zip(
            self._intervals, report.uploads, report.downloads, strict=False
        ):
            interval.uploads.add_spans(process.machine, uploads, now)
            interval.downloads.add_spans(process.machine, downloads, now)
            interval.is_changed |= bool(uploads.sites or downloads.sites)
        if day := self._day:
            traffic = _classify_traffic(report, process.region, regions)
            total = day.regions.get(process.region, Traffic()).add_traffic(traffic)
            self._day = day.replace(regions=day.regions | {process.region: total})

    def _summarize_intervals(self, intervals: list[_Interval]) -> list[RoundTiming]:
        timings = []
        for interval in (interval for interval in intervals if interval.is_changed):
            interval.is_changed = False
            self.context.server_limits |= interval.uploads.find_server_limits()
            if commit := interval.commit:
                timings.append(
                    summarize_round(commit, interval.committed_uploads, interval.downloads)
                )
        return timings

    async def _save_records(self, timings: list[RoundTiming]) -> None:
        days = {
            f"{TRAFFIC_PREFIX}{d.day % RETAINED_DAY_COUNT}": d for d in filter(None, [self._day])
        }
        await self.context.state_store.save_records(
            {**days, **{_build_timing_key(timing.version_number): timing for timing in timings}}
        )
        self._saved_at = get_monotonic_time()


def _build_timing_key(number: int) -> str:
    return f"{TIMING_PREFIX}{number % RETAINED_ROUND_COUNT:04d}"


def _classify_traffic(report: TrafficReport, region: str, regions: dict[str, str]) -> Traffic:
    counts = report.sent_to_nodes
    remote_bytes = sum(
        count for node, count in counts.items() if regions.get(node, region) != region
    )
    return Traffic(
        received_from_sites=report.received_from_sites,
        sent_to_sites=report.sent_to_sites,
        sent_within_region=sum(counts.values()) - remote_bytes,
        sent_across_regions=remote_bytes,
    )
