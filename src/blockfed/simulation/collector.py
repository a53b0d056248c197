"""The driver's side of the channels: merges what all site processes report."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from typing import NoReturn

from blockfed.concurrency import Signal, cancel_tasks
from blockfed.model.record import compute_digest
from blockfed.simulation.control import (
    Channel,
    Hello,
    ProcessReport,
    RoundStart,
    SimulationError,
    SiteResult,
    answer_clock_probes,
)
from blockfed.simulation.workload import Workload

STOP_TIMEOUT_SECONDS = 5


class Collector:
    def __init__(self, workload: Workload) -> None:
        self.ready_sites: set[int] = set()
        self.results: dict[int, dict[int, SiteResult]] = defaultdict(dict)  # by round, then site
        self.finished_rounds: dict[int, int] = {}  # each site's latest
        self.process_names: dict[int, str] = {}  # by site
        self.uploaded_bytes = 0
        self.downloaded_bytes = 0
        self.cpu_seconds = 0.0
        self.progressed_at = time.monotonic()
        self._workload = workload
        self._readers: dict[Channel, asyncio.Task[None]] = {}
        self._changed = Signal()
        self._errors: asyncio.Queue[Exception] = asyncio.Queue()

    @property
    def process_count(self) -> int:
        return len(self._readers)

    def add_channel(self, channel: Channel) -> None:
        self._readers[channel] = asyncio.create_task(self._read_reports(channel))

    def broadcast_start(self, start: RoundStart) -> None:
        self.progressed_at = time.monotonic()
        for channel in self._readers:
            channel.send_message(start)

    def list_results(self) -> list[SiteResult]:
        """Return every result, in the order of the rounds."""
        return [r for _, results in sorted(self.results.items()) for r in results.values()]

    def find_counted_results(self, version_number: int) -> list[SiteResult]:
        """Return the updates whose sites were told that `version_number` counts them."""
        return [
            result
            for result in self.list_results()
            if result.outcome and result.outcome.version_number == version_number
        ]

    async def wait_until(self, condition: Callable[[], bool], timeout: float | None = None) -> None:
        await self._changed.wait_until(condition, timeout)

    async def raise_first_error(self) -> NoReturn:
        raise await self._errors.get()

    async def stop_processes(self) -> None:
        """Announce the end of the simulation, and wait for each process to close its channel."""
        self.broadcast_start(RoundStart(number=0, start_at=0))
        await asyncio.wait(self._readers.values(), timeout=STOP_TIMEOUT_SECONDS)

    async def close(self) -> None:
        await cancel_tasks(self._readers.values())
        for channel in self._readers:
            channel.close()

    async def _read_reports(self, channel: Channel) -> None:
        try:
            await answer_clock_probes(channel)
            previous = ProcessReport()
            while True:
                report = await channel.receive_message(ProcessReport)
                if report.error:
                    raise SimulationError(f"{channel.peer_name}: {report.error}")
                if report.hello:
                    self._add_sites(channel, report.hello)
                self._add_report(report, previous)
                previous = report
        except OSError as error:
            self._errors.put_nowait(SimulationError(f"lost {channel.peer_name}: {error}"))
        except Exception as error:
            self._errors.put_nowait(error)

    def _add_sites(self, channel: Channel, hello: Hello) -> None:
        if hello.workload_digest != compute_digest(self._workload.encode()):
            raise SimulationError(
                f"{channel.peer_name} has a different workload; "
                "give every machine the same WORKLOAD and workload options"
            )
        if duplicates := self.ready_sites.intersection(hello.site_indexes):
            raise SimulationError(
                f"{channel.peer_name} runs site {min(duplicates)}, as another process does; "
                "give every machine its own shard index and the same shard count"
            )
        self.ready_sites.update(hello.site_indexes)
        self.process_names |= dict.fromkeys(hello.site_indexes, channel.peer_name)

    def _add_report(self, report: ProcessReport, previous: ProcessReport) -> None:
        uploaded_bytes = report.uploaded_bytes - previous.uploaded_bytes
        downloaded_bytes = report.downloaded_bytes - previous.downloaded_bytes
        self.uploaded_bytes += uploaded_bytes
        self.downloaded_bytes += downloaded_bytes
        self.cpu_seconds += report.cpu_seconds - previous.cpu_seconds
        for result in report.results:
            if result.refusal_reason and not self._workload.has_deadline:
                raise SimulationError(
                    f"round {result.round_number} cannot complete: the update of site "
                    f"{result.site_index} was refused with {result.refusal_reason}"
                )
            self.results[result.round_number][result.site_index] = result
            if result.is_done:
                self.finished_rounds[result.site_index] = result.last_round_number
        if uploaded_bytes or downloaded_bytes or report.results or report.hello:
            self.progressed_at = time.monotonic()
        if report.results or report.hello:
            self._changed.notify()
