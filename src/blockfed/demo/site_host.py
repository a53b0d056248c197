"""Many simulated hospitals in one process, each with its own certificate, disk and connections."""

import asyncio
import threading
from collections.abc import Awaitable, Collection, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AsyncExitStack
from dataclasses import dataclass
from pathlib import Path

from blockfed.client.connection import open_network
from blockfed.client.progress import ProgressCallback
from blockfed.client.version_cache import Version
from blockfed.concurrency import run_all
from blockfed.demo.continuous_site import ContinuousHospital
from blockfed.demo.federation import Federation
from blockfed.demo.schedule import TrainingJob
from blockfed.demo.training import SiteTrainer, Update
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.site.site import Site
from blockfed.site.submission.delivery import PendingUpdate
from blockfed.transport.leader import LeaderClient

ROUND_TIMEOUT_SECONDS = 120
DISK_THREAD_COUNT = 4  # more threads only contend for the interpreter lock


@dataclass(frozen=True)
class RoundPlan:
    number: int
    starting_jobs: Sequence[TrainingJob]
    submitting_jobs: Sequence[TrainingJob]


class Hospital:
    """The client of one site, which runs one job at a time."""

    base: Version
    update: Update
    refusal_reason: RefusalReason | None = None

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._resources = AsyncExitStack()

    async def open_client(self) -> None:
        network, connection = open_network(self._directory)
        await self._resources.enter_async_context(network)
        self._site = Site(self._directory, LeaderClient(network, connection.replicas))
        self._resources.push_async_callback(self._site.close)
        await self._site.resume_updates()

    async def fetch_base(self) -> None:
        self.base = await self._site.fetch_version(site_blocks_only=True)

    async def submit_update(self) -> None:
        """Return once the update is accepted or refused."""
        self.refusal_reason = None
        try:
            if self.update.job.is_crashing:
                await self.open_client()
                (pending_update,) = self._site.pending_updates.values()
            else:
                pending_update = await self._start_update()
            await pending_update.wait_until_accepted()
        except UpdateRefusedError as error:
            self.refusal_reason = error.reason

    async def crash_during_upload(self) -> None:
        """Stop half-way through the upload, and keep nothing but the site's directory."""
        has_crashed = asyncio.Event()

        def interrupt_upload(sent_bytes: int, total_bytes: int) -> None:
            if 2 * sent_bytes >= total_bytes:
                has_crashed.set()
                raise asyncio.CancelledError

        await self._start_update(interrupt_upload)
        await has_crashed.wait()
        await self._resources.aclose()

    async def _start_update(self, on_progress: ProgressCallback | None = None) -> PendingUpdate:
        update = self.update
        return await self._site.submit_update(
            self.base,
            update.tensors,
            update.example_counts,
            on_progress=on_progress,
            step_count=update.step_count,
            trained_counts=update.trained_counts,
        )


class SiteHost:
    """Handles one `RoundPlan` per call. Between calls, the clients keep resending on request."""

    def __init__(
        self,
        federation: Federation,
        directories: Mapping[int, Path],
        continuous_indexes: Collection[int],
    ) -> None:
        self._trainer = SiteTrainer(federation)
        self._hospitals = {
            index: Hospital(path)
            for index, path in directories.items()
            if index not in continuous_indexes
        }
        self._continuous_hospitals = [
            ContinuousHospital(federation, site, directories[site.index], ROUND_TIMEOUT_SECONDS)
            for site in federation.sites
            if site.index in continuous_indexes
        ]
        self._loop = asyncio.new_event_loop()
        self._loop.set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT))
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self._run_all(hospital.open_client() for hospital in self._hospitals.values())

    def __call__(self, plan: RoundPlan) -> dict[int, RefusalReason]:
        """Return the reason for each refused update, by site index."""
        hospitals = self._hospitals
        starting_jobs = [job for job in plan.starting_jobs if job.site_index in hospitals]
        self._run_all(hospitals[job.site_index].fetch_base() for job in starting_jobs)
        for hospital in self._continuous_hospitals:
            hospital.train_round(plan.number)
        updates = self._trainer.run_jobs(
            starting_jobs, lambda job: hospitals[job.site_index].base.tensors
        )
        for update in updates:
            hospitals[update.job.site_index].update = update
        crashing_indexes = [job.site_index for job in starting_jobs if job.is_crashing]
        self._run_all(hospitals[index].crash_during_upload() for index in crashing_indexes)
        indexes = [job.site_index for job in plan.submitting_jobs if job.site_index in hospitals]
        self._run_all(hospitals[index].submit_update() for index in indexes)
        refusals = {i: reason for i in indexes if (reason := hospitals[i].refusal_reason)}
        self._trainer.drop_progress(refusals)
        for hospital in self._continuous_hospitals:
            hospital.loop.wait_for_upload()
        return refusals

    def _run_all(self, operations: Iterable[Awaitable[None]]) -> None:
        future = asyncio.run_coroutine_threadsafe(run_all(operations), self._loop)
        if wait([future], ROUND_TIMEOUT_SECONDS).not_done:
            raise TimeoutError(f"the sites waited {ROUND_TIMEOUT_SECONDS} s for the local cluster")
        future.result()
