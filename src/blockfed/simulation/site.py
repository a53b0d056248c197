"""One simulated site: the real client's transfer code between generated chunks and no storage.

Each site has its own certificate and connections, and runs the client's transfer and retry code. It
draws its chunks from payloads that are encoded in advance, and starts out with the latest version,
so the first round includes its TLS handshakes.
"""

import asyncio
import math
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from blockfed.client.connection import open_network
from blockfed.client.fetch import Profile, VersionFetcher
from blockfed.concurrency import run_all
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.manifest import Manifest, VersionId
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_MASKING_PARAMETERS, Declaration
from blockfed.simulation.control import DriverClock, RoundStart, SiteResult
from blockfed.simulation.history import observe_blocks
from blockfed.simulation.links import LinkNetwork
from blockfed.simulation.population import SitePlan
from blockfed.simulation.sinks import DigestSink, StepBases
from blockfed.simulation.snapshots import SnapshotScheduler
from blockfed.simulation.values import DELTA_SCALE, ValueTable
from blockfed.site.privacy.masking import UpdateMask
from blockfed.site.privacy.policy import ALLOWED_STALENESS
from blockfed.site.submission.upload import UpdateSender
from blockfed.testing.history.events import Fetch
from blockfed.transport.leader import LeaderClient


class SiteConnection:
    """A site's own certificate, connections and link."""

    def __init__(
        self,
        plan: SitePlan,
        directory: Path,
        chunk_bytes: int,
        ports: Mapping[int, int] | None = None,
    ) -> None:
        self.directory = directory
        self._http, connection = open_network(directory)
        self.network = LinkNetwork(
            self._http, plan.link, min(chunk_bytes, plan.update_bytes), ports
        )
        self.leader = LeaderClient(self.network, connection.replicas)
        self.direct_leader = LeaderClient(self._http, connection.replicas)  # for the set-up

    async def close(self) -> None:
        """Close every connection. The next request opens a new one."""
        await self._http.close()
        self.network.clear_connections()


class GeneratedUpdate:
    """An `UpdateSource` whose content depends only on the site and the base version."""

    def __init__(self, plan: SitePlan, base: VersionId, table: ValueTable) -> None:
        update_id = compute_digest(f"{plan.name}/{base.digest}".encode())[:32]
        self.declaration = Declaration(
            update_id=update_id,
            base=base,
            example_counts=plan.example_counts,
            encoding=table.encoding,
        )
        self._site_index = plan.index
        self._table = table

    async def read_payload(self, chunk: Chunk) -> Payload:
        base_version = self.declaration.base.number
        return self._table.generate_payload(self._site_index, base_version, chunk)


class MaskedUpdate(GeneratedUpdate):
    """Masks a chunk at each read. Its values never change, so every read gives the same bytes."""

    def __init__(
        self, plan: SitePlan, base: VersionId, table: ValueTable, layout: Layout, mask: UpdateMask
    ) -> None:
        super().__init__(plan, base, table)
        expected_norms = {
            name: DELTA_SCALE * math.sqrt(sum(c.value_count for c in layout.blocks[name].chunks))
            for name in plan.example_counts
        }
        self.declaration = mask.attach_envelope(
            layout, self.declaration.replace(norms=expected_norms)
        )
        self._mask = mask

    async def read_payload(self, chunk: Chunk) -> Payload:
        delta = self._table.get_delta(self._site_index, self.declaration.base.number, chunk)
        return self._mask.mask_chunk(chunk, delta, self.declaration.example_counts[chunk.block])[0]


class _InjectedCrashError(Exception):
    pass


class SimulatedSite:
    """Takes part in each announced round, or in the newest one if it has fallen behind."""

    def __init__(
        self,
        plan: SitePlan,
        connection: SiteConnection,
        profile: Profile,
        table: ValueTable,
        clock: DriverClock,
        report_result: Callable[[SiteResult], None],
    ) -> None:
        self._plan = plan
        self._connection = connection
        self._profile = profile
        self._table = table
        self._clock = clock
        self._report_result = report_result
        self._rounds: asyncio.Queue[RoundStart] = asyncio.Queue()
        self._bytes_per_second = plan.link.bytes_per_second if plan.link else None
        self._training_started_at: float | None = None
        self._scheduler = SnapshotScheduler(connection.leader, plan.download_seconds)

    def set_initial_version(
        self, version: VersionId, manifest: Manifest, bases: StepBases | None
    ) -> None:
        """Start out holding `version`, without downloading it."""
        self._version = version
        self._sink = DigestSink(self._profile.layout, manifest, self._plan.example_counts, bases)
        self._fetcher = VersionFetcher(self._connection.leader, self._profile, version)
        self._connection.leader.on_upload_complete = self._fetcher.prefetch_offer

    def announce_round(self, start: RoundStart) -> None:
        self._rounds.put_nowait(start)

    async def run(self) -> None:
        polls = [self._scheduler.poll_rounds()] if self._plan.is_continuous else []
        await run_all([self._run_rounds(), *polls])

    async def _run_rounds(self) -> None:
        finished_number = 0
        while True:
            start = await self._rounds.get()
            staleness = start.number - 1 - self._version.number
            is_open = self._rounds.empty() and start.number > finished_number
            if is_open and staleness >= self._plan.offline_rounds:
                if self._plan.is_cold:
                    await self._connection.close()
                await self._clock.sleep_until(start.start_at + self._plan.arrival_seconds)
                if self._plan.is_continuous:
                    await self._scheduler.wait_until_due(self._version.number)
                await self._run_round(start)
                finished_number = self._result.last_round_number

    async def _run_round(self, start: RoundStart) -> None:
        number, network = start.number, self._connection.network
        self._initial_bytes = network.uplink.byte_count, network.downlink.byte_count
        network.start_update()
        self._result = SiteResult(
            site_index=self._plan.index,
            round_number=number,
            base_version=self._version.number,
            submitted_at=self._clock.get_time(),
            training_started_at=self._training_started_at or start.start_at,
        )
        self._fetcher.connector.connect_for_upload()
        update = await self._build_update()
        try:
            sender = await self._upload_update(update)
        except UpdateRefusedError as error:
            self._update_result(refusal_reason=error.reason)
            self._report_result(self._result)
            await self._fetch_version(number)
        else:
            accepted_at = self._clock.get_time()
            sent_at = accepted_at - sender.batch_wait_seconds
            self._update_result(sent_at=sent_at, accepted_at=accepted_at)
            if self._plan.is_continuous:
                self._scheduler.record_upload(sent_at - self._result.submitted_at)
            await run_all([self._follow_update(sender), self._fetch_version(number)])
        self._update_result(is_done=True)
        self._report_result(self._result)

    async def _build_update(self) -> GeneratedUpdate:
        if self._table.encoding is not Encoding.MASKED:
            return GeneratedUpdate(self._plan, self._version, self._table)
        parameters = await self._connection.leader.call(GET_MASKING_PARAMETERS, Empty())
        mask = UpdateMask(
            self._connection.directory,
            parameters,
            self._version.number,
            self._profile.schema_digest,
        )
        staleness = parameters.latest_number - self._version.number
        self._update_result(masked_staleness=min(staleness, ALLOWED_STALENESS))
        return MaskedUpdate(self._plan, self._version, self._table, self._profile.layout, mask)

    async def _upload_update(self, update: GeneratedUpdate) -> UpdateSender:
        """Return the sender once `update` is accepted. A crash loses all but the update."""
        on_progress = None if self._plan.crash_fraction is None else self._inject_crash
        while True:
            sender = UpdateSender(
                self._connection.leader,
                self._profile.layout,
                update,
                on_progress,
                self._bytes_per_second,
            )
            try:
                await sender.wait_until_accepted()
                return sender
            except _InjectedCrashError:
                on_progress = None
                await self._connection.close()
                await asyncio.sleep(self._plan.restart_seconds)

    def _inject_crash(self, sent_bytes: int, total_bytes: int) -> None:
        is_accepted = self._result.accepted_at is not None
        if not is_accepted and sent_bytes >= total_bytes * (self._plan.crash_fraction or 0):
            raise _InjectedCrashError

    async def _follow_update(self, sender: UpdateSender) -> None:
        try:
            outcome = await sender.wait_until_committed()
            self._update_result(outcome=outcome, outcome_at=self._clock.get_time())
        except UpdateRefusedError as error:
            self._update_result(refusal_reason=error.reason)
        self._report_result(self._result)

    async def _fetch_version(self, number: int) -> None:
        after = max(number - 1, self._version.number)
        started_at = self._clock.get_time()
        self._version, manifest = await self._fetcher.fetch_version(
            self._sink, list(self._plan.example_counts), after=after
        )
        fetch = Fetch(
            actor=self._plan.name,
            started_at=started_at,
            finished_at=self._clock.get_time(),
            number=manifest.number,
            blocks=observe_blocks(manifest, self._sink.list_digests()),
            is_latest=True,
            site_blocks_only=True,
        )
        self._update_result(fetch=fetch)
        self._training_started_at = fetch.finished_at
        if self._plan.region and not self._result.outcome:  # it may count only in the next round
            self._report_result(self._result)

    def _update_result(self, **changes: Any) -> None:
        network = self._connection.network
        self._result = self._result.replace(
            uploaded_bytes=network.uplink.byte_count - self._initial_bytes[0],
            downloaded_bytes=network.downlink.byte_count - self._initial_bytes[1],
            stream_timeout_count=network.stream_timeout_count,
            resent_bytes=network.resent_bytes,
            **changes,
        )
