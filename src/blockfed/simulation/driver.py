"""Starts each round, gathers the sites' results, and verifies each committed version."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from blockfed.client.fetch import Profile
from blockfed.concurrency import run_all, run_until_first
from blockfed.model.ledger import Ledger
from blockfed.protocol.operators import (
    CLOSE_ROUND,
    GET_RECORD,
    GET_STATUS,
    ClusterStatus,
    VersionNumber,
)
from blockfed.protocol.rpc import Empty
from blockfed.simulation.audit import check_ledger
from blockfed.simulation.collector import Collector
from blockfed.simulation.control import RoundStart, SimulationError, SiteResult
from blockfed.simulation.display import ProgressDisplay
from blockfed.simulation.history import HistoryChecker
from blockfed.simulation.monitor import ServerMonitor
from blockfed.simulation.population import SitePlan, build_sites
from blockfed.simulation.reference import Contribution, Reference, Samples
from blockfed.simulation.regions import LOSS_ROUND_INDEX, LocalRegions
from blockfed.simulation.report import (
    Report,
    RoundReport,
    compute_deadline_figures,
    compute_medians,
    compute_region_figures,
    compute_timings,
)
from blockfed.simulation.versions import fetch_manifest, fetch_samples
from blockfed.simulation.workload import Workload
from blockfed.transport.leader import LeaderClient

START_DELAY_SECONDS = 0.5  # for the start time to reach every process
OUTCOME_TIMEOUT_SECONDS = 30
PEAK_POLL_SECONDS = 0.05


class _Usage(NamedTuple):
    server_cpu_seconds: float
    site_cpu_seconds: float
    cross_region_bytes: int


@dataclass(frozen=True)
class _CommittedRound:
    start: RoundStart
    deadline_at: float | None
    committed_at: float


@dataclass(frozen=True)
class Cluster:
    """The driver's access to the servers. `leader` has the operator's certificate."""

    leader: LeaderClient
    profile: Profile
    monitor: ServerMonitor
    regions: LocalRegions | None = None


class Driver:
    def __init__(
        self,
        workload: Workload,
        cluster: Cluster,
        collector: Collector,
        display: ProgressDisplay,
    ) -> None:
        self._workload = workload
        self._cluster = cluster
        self._collector = collector
        self._display = display
        self._sites = build_sites(workload)
        self._on_time_sites = [site for site in self._sites if site.is_on_time]
        round_bytes = sum(site.update_bytes for site in self._sites)
        self._reference = Reference(workload, cluster.profile.layout, round_bytes)
        self._history = HistoryChecker(workload, self._sites, len(cluster.leader.replicas))
        self._committed: asyncio.Queue[_CommittedRound] = asyncio.Queue()
        self._errors: list[str] = []

    async def run(self, round_count: int) -> Report:
        await self._collector.wait_until(
            lambda: len(self._collector.ready_sites) == len(self._sites)
        )
        latest_number = await self._prepare_first_round()
        rounds: list[RoundReport] = []

        async def evaluate_rounds() -> None:
            for _ in range(round_count):
                rounds.append(await self._evaluate_round(await self._committed.get()))
                self._display.end_round(rounds[-1], len(self._errors))
                self._committed.task_done()

        await run_all([self._start_rounds(latest_number + 1, round_count), evaluate_rounds()])
        return await self._build_report(rounds)

    async def _prepare_first_round(self) -> int:
        """Sample the version that the first round builds on, and return its number."""
        status = await self._get_status()
        if status.site_count > len(self._sites) and not self._workload.has_deadline:
            raise SimulationError(
                f"no round can complete: the cluster has {status.site_count} enrolled sites, "
                f"but the workload has {len(self._sites)}"
            )
        number = status.latest.number
        self._samples = await self._fetch_samples(number)
        if number == 0:
            self._errors += self._reference.check_initial_version(self._samples)
        if self._workload.has_deadline:  # an early close restarts the schedule with a whole round
            number += 1
            await self._cluster.leader.call(CLOSE_ROUND, VersionNumber(number=number))
            await self._wait_for_commit(number)
            self._samples = await self._fetch_samples(number)
        return number

    async def _start_rounds(self, first_number: int, round_count: int) -> None:
        """Without a deadline, a round starts only after the previous one has been verified."""
        for number in range(first_number, first_number + round_count):
            if number == first_number or not self._workload.has_deadline:
                await self._committed.join()
                self._usage = await self._measure_usage()
            start_at, deadline_at = time.monotonic() + START_DELAY_SECONDS, None
            if self._workload.has_deadline:
                status = await self._get_status()
                deadline_at = time.monotonic() + status.seconds_to_deadline
                start_at = deadline_at - self._workload.rounds.duration_seconds
                if status.latest.number >= number:  # `deadline_at` belongs to a later round
                    deadline_at = None
            start = RoundStart(number=number, start_at=start_at)
            self._display.start_round(number)
            self._collector.broadcast_start(start)
            has_loss = number == first_number + LOSS_ROUND_INDEX
            await run_until_first(self._wait_for_commit(number), self._watch_peak(number, has_loss))
            self._committed.put_nowait(_CommittedRound(start, deadline_at, time.monotonic()))

    async def _watch_peak(self, number: int, has_loss: bool) -> None:
        """With regions, report the middle of the upload and lose a region then. Never returns."""
        if self._workload.regions:
            round_bytes = sum(site.update_bytes * site.wire_fraction for site in self._sites)
            peak_bytes = self._collector.uploaded_bytes + round_bytes / 2
            while self._collector.uploaded_bytes < peak_bytes:
                await asyncio.sleep(PEAK_POLL_SECONDS)
            self._display.print_upload_peak(number)
            if has_loss and self._cluster.regions and self._cluster.regions.lost_region:
                await asyncio.to_thread(self._cluster.regions.lose_region)
        await asyncio.Event().wait()

    async def _wait_for_sites(self, number: int, ledger: Ledger) -> None:
        """After a region's loss, a site may hold the version while its update awaits the next."""
        collector, counted_names = self._collector, {update.site for update in ledger.updates}

        def is_done(site: SitePlan) -> bool:
            if collector.finished_rounds.get(site.index, 0) >= number:
                return True
            result = collector.results[number].get(site.index)
            return bool(site.region and result and result.fetch) and site.name not in counted_names

        await collector.wait_until(lambda: all(map(is_done, self._on_time_sites)))

    async def _evaluate_round(self, committed: _CommittedRound) -> RoundReport:
        number, collector, regions = committed.start.number, self._collector, self._cluster.regions
        record = await self._cluster.leader.call(GET_RECORD, VersionNumber(number=number))
        await self._wait_for_sites(number, record.ledger)
        if regions and not self._workload.has_deadline:
            await regions.wait_until_idle()
        before, self._usage = self._usage, await self._measure_usage()
        after = self._usage
        counted = await self._verify_version(number, record.ledger)
        link_bytes = after.cross_region_bytes - before.cross_region_bytes

        results = list(collector.results[number].values())
        on_time_results = [r for r in results if self._sites[r.site_index].is_on_time]
        counted_indexes = {r.site_index for r in counted if r.round_number == number}
        return RoundReport(
            version_number=number,
            version_digest=record.digest,
            counted_site_count=len(counted),
            stale_site_count=sum(result.base_version < number - 1 for result in counted),
            refused_site_count=sum(result.refusal_reason is not None for result in results),
            stream_timeout_count=sum(result.stream_timeout_count for result in results),
            missed_sites=tuple(
                site.name for site in self._on_time_sites if site.index not in counted_indexes
            ),
            uploaded_bytes=sum(result.uploaded_bytes for result in on_time_results),
            downloaded_bytes=sum(result.downloaded_bytes for result in on_time_results),
            cross_region_bytes=link_bytes if regions else None,
            regions=compute_region_figures(self._sites, on_time_results, committed.start.start_at),
            deferred_site_count=0,  # known after the next round
            lost_regions=tuple(sorted(self._cluster.monitor.lost_regions)),
            deadline_to_commit_seconds=committed.deadline_at
            and committed.committed_at - committed.deadline_at,
            server_cpu_seconds=after.server_cpu_seconds - before.server_cpu_seconds,
            site_cpu_seconds=after.site_cpu_seconds - before.site_cpu_seconds,
            **compute_deadline_figures(self._sites, on_time_results, committed.deadline_at),
            **compute_timings(
                self._sites, on_time_results, committed.start.start_at, committed.committed_at
            ),
        )

    async def _verify_version(self, number: int, ledger: Ledger) -> list[SiteResult]:
        """Check version `number` against its parent, and return the updates that it counts."""
        # A late site's outcome may still be on its way. The ledger only says how long to wait.
        await self._collector.wait_until(
            lambda: len(self._collector.find_counted_results(number)) >= len(ledger.updates),
            OUTCOME_TIMEOUT_SECONDS,
        )
        counted = self._collector.find_counted_results(number)
        self._errors += check_ledger(self._sites, number, counted, ledger)
        contributions = [
            Contribution(self._sites[r.site_index], r.base_version, r.masked_staleness)
            for r in counted
        ]
        parent, self._samples = self._samples, await self._fetch_samples(number)
        errors = self._reference.check_version(number, parent, self._samples, contributions)
        self._errors += await asyncio.to_thread(list, errors)
        advancing_blocks = self._reference.list_advancing_blocks(number, contributions)
        self._history.add_contributions(number, counted, advancing_blocks)
        return counted

    def _separate_deferred_sites(self, report: RoundReport) -> RoundReport:
        """A lost region's site may count one round late, and then sends no update for that one."""
        number, find_results = report.version_number, self._collector.find_counted_results
        late_names = {
            self._sites[result.site_index].name
            for counting_number in (number, number + 1)
            for result in find_results(counting_number)
            if result.round_number == counting_number - 1
            and self._sites[result.site_index].region in report.lost_regions
        }
        missed_sites = tuple(name for name in report.missed_sites if name not in late_names)
        deferred_count = len(report.missed_sites) - len(missed_sites)
        return report.replace(missed_sites=missed_sites, deferred_site_count=deferred_count)

    async def _build_report(self, rounds: Sequence[RoundReport]) -> Report:
        rounds = list(map(self._separate_deferred_sites, rounds))
        results = self._collector.list_results()  # before the read of the latest version
        status = await self._get_status()
        events = self._history.build_events(
            results, self._collector.process_names, status.latest.number
        )
        self._errors += map(str, self._history.check_events(events))
        for report in rounds:
            number = report.version_number
            if len(self._collector.find_counted_results(number)) != report.counted_site_count:
                self._errors.append(f"version {number}: an outcome is missing from its ledger")
        return Report(
            site_count=len(self._sites),
            on_time_site_count=len(self._on_time_sites),
            counted_site_count=min(report.counted_site_count for report in rounds),
            all_on_time_sites_counted=not any(report.missed_sites for report in rounds),
            site_process_count=self._collector.process_count,
            worker_count=len(status.workers),
            history_event_count=len(events),
            verified=not self._errors,
            verified_every_element=self._reference.is_exhaustive and not self._errors,
            verification_errors=tuple(self._errors),
            rounds=tuple(rounds),
            **self._cluster.monitor.compute_peaks(),
            **compute_medians(rounds),
        )

    async def _get_status(self) -> ClusterStatus:
        return await self._cluster.leader.call(GET_STATUS, Empty())

    async def _wait_for_commit(self, number: int) -> None:
        await fetch_manifest(self._cluster.leader, self._cluster.profile, after=number - 1)

    async def _fetch_samples(self, number: int) -> Samples:
        cluster = self._cluster
        manifest, samples = await fetch_samples(
            cluster.leader, cluster.profile, number, self._reference
        )
        self._history.add_version(manifest)
        return samples

    async def _measure_usage(self) -> _Usage:
        server_cpu_seconds = await self._cluster.monitor.measure_cpu_seconds()
        link_bytes = await self._cluster.regions.count_bytes() if self._cluster.regions else 0
        return _Usage(server_cpu_seconds, self._collector.cpu_seconds, link_bytes)
