"""The connection test that a hospital runs: what is wrong, and how to fix it."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from blockfed.client.connection import open_network
from blockfed.client.fetch import Profile, fetch_profile
from blockfed.client.site_directory import SiteDirectory
from blockfed.client.study_leader import locate_replicas, select_study_leader
from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.errors import ConfigurationError
from blockfed.model.codec import MAX_TRANSFER_FRACTION
from blockfed.model.record import Record
from blockfed.model.schema import format_names
from blockfed.protocol import membership
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.masks import contains_chunk
from blockfed.protocol.membership import RoundRequirements
from blockfed.protocol.regions import RegionChoice
from blockfed.protocol.rpc import Address, Empty, Frame
from blockfed.site.diagnostics.directory_check import check_site_directory
from blockfed.site.diagnostics.tls_diagnostics import (
    CheckError,
    check_identity,
    check_validity,
    fetch_certificate,
)
from blockfed.site.pinned_profile import read_pinned_profile
from blockfed.site.privacy.masking import UpdateMask, fetch_masking_parameters
from blockfed.site.privacy.policy import POLICY_FILE_NAME, PolicyError, PolicyFile, read_policy
from blockfed.site.privacy.residency import check_server_regions
from blockfed.site.privacy.threshold_consent import REMEDY, preview_consent
from blockfed.site.updates.counts import describe_record_batch
from blockfed.transport.connections.connector import read_environment_proxy
from blockfed.transport.leader import LeaderClient
from blockfed.transport.regions import RegionSelector
from blockfed.transport.sockets import TcpStatistics
from blockfed.transport.tls import CREDENTIAL_FILE_NAME

REQUEST_TIMEOUT_SECONDS = 15
MAX_CLOCK_OFFSET_SECONDS = 3600  # certificates tolerate a day
MAX_REPEATED_FAILURES = 2
REPEAT_DELAY_SECONDS = 0.2  # for a firewall to notice that the last connection is closed
MAX_PARALLEL_HANDSHAKES = 64
PROBE_STREAM_COUNT = 4
PARALLEL_PROBE_ATTEMPTS = 2
PROBE_RETRY_SECONDS = 1  # for a proxy to drain and close the tunnels of cancelled probes
MIN_PROBE_SECONDS = 2  # in each direction
MAX_PROBE_SECONDS = 12
PROBE_ROUND_TRIPS = 60  # the handshake and slow start take about 10
X509_V_FLAG_NO_CHECK_TIME = 0x200000  # from OpenSSL's x509_vfy.h
INVITATION_REMEDY = "Ask the operator for a new token, and run `blockfed site join` again."


class Finding(Record):
    subject: str
    result: str
    remedy: str | None = None  # None: the check passed

    def __str__(self) -> str:
        if self.remedy is None:
            return f"ok    {self.subject}: {self.result}"
        return f"FAIL  {self.subject}: {self.result}\n      {self.remedy}"


class Diagnosis:
    def __init__(self, directory: Path) -> None:
        self._directory, self._paths = directory, SiteDirectory(directory)
        self._network, self._connection = open_network(self._paths.root)
        self._findings: list[Finding] = []
        self._clock_offset_seconds = 0.0  # how far this machine is ahead of the replicas
        # Only this network ignores dates, so that it can read the time despite a wrong clock.
        store = self._network.credentials.context.get_cert_store()
        assert store is not None
        store.set_flags(X509_V_FLAG_NO_CHECK_TIME)

    async def find_handshake_faults(self) -> list[str]:
        """Test only what needs no site certificate."""
        await self._check_nodes("replicas", self._connection.replicas)
        return [str(finding) for finding in self._findings if finding.remedy]

    async def run_checks(self) -> list[Finding]:
        async with self._network:
            with self._record_failure("directory"):
                check_site_directory(
                    self._directory if self._directory.exists() else self._paths.root
                )
            with self._record_failure("policy"):
                self._check_policy()
            with self._record_failure("key"):
                self._check_key_mode()
            with self._record_failure("certificate"):
                await self._check_clock_and_certificate()
            if replicas := await self._check_nodes("replicas", self._connection.replicas):
                with self._record_failure("cluster"):
                    await self._check_round(replicas)
        return self._findings

    @contextlib.contextmanager
    def _record_failure(self, subject: str) -> Iterator[None]:
        try:
            yield
        except CheckError as error:
            self._add_finding(subject, error.problem, error.remedy)
        except RequestError as error:
            self._add_finding(subject, str(error), "Run the check again, then tell the operator.")

    def _add_finding(self, subject: str, result: str, remedy: str | None = None) -> None:
        self._findings.append(Finding(subject=subject, result=result, remedy=remedy))

    def _check_policy(self) -> None:
        try:
            PolicyFile(self._directory).check_study()
        except (ConfigurationError, PolicyError) as error:
            raise CheckError(
                str(error), "Correct the file; until then, no update is sent."
            ) from None

    def _check_key_mode(self) -> None:
        path = self._paths.root / CREDENTIAL_FILE_NAME
        if path.stat().st_mode & 0o077:
            remedy = f"Run `chmod 600 {path}`; on SMB, mount the share with file_mode=0600."
            raise CheckError("other users may read the private key", remedy)

    async def _check_clock_and_certificate(self) -> None:
        """Check both against the replicas. If none is reachable, `_check_nodes` reports why."""
        credentials = self._network.credentials
        expiry_date = f"{credentials.certificate.not_valid_after_utc:%F}"
        replies = await asyncio.gather(*map(self._read_clock_offset, self._connection.replicas))
        for error in (reply for reply in replies if isinstance(reply, RequestError)):
            if error.code is ErrorCode.FORBIDDEN:
                raise CheckError(error.detail, INVITATION_REMEDY)
            if "alert unknown ca" in error.detail:
                raise CheckError(
                    "the authority that signed this site is retired", INVITATION_REMEDY
                )
            if "certificate expired" in error.detail:  # the server's TLS alert
                problem = f"this site's certificate expired on {expiry_date}"
                raise CheckError(problem, INVITATION_REMEDY)
        if offsets := [reply for reply in replies if isinstance(reply, float)]:
            result = f"accepted as site {credentials.peer.name!r}; valid until {expiry_date}"
            self._add_finding("certificate", result)
            self._clock_offset_seconds = offset = min(offsets, key=abs)
            direction = "ahead of" if offset > 0 else "behind"
            is_wrong = abs(offset) > MAX_CLOCK_OFFSET_SECONDS
            amount = f"{abs(offset) / 3600:,.1f} hours" if is_wrong else f"{abs(offset):.0f} s"
            remedy = "Set this machine's date, time and time zone, and enable NTP."
            self._add_finding(
                "clock", f"{amount} {direction} the servers'", remedy if is_wrong else None
            )

    async def _read_clock_offset(self, address: Address) -> float | RequestError:
        try:
            reply = await self._network.call(address, membership.GET_TIME, Empty(), 5)
        except RequestError as error:
            return error
        return time.time() - reply.unix_time

    async def _check_nodes(self, role: str, addresses: Sequence[Address]) -> list[Address]:
        """Add one finding for each distinct failure, and return the reachable `addresses`."""
        semaphore, proxy = asyncio.Semaphore(MAX_PARALLEL_HANDSHAKES), read_environment_proxy()
        now = datetime.fromtimestamp(time.time() - self._clock_offset_seconds, UTC)
        errors: dict[Address, CheckError] = {}
        await self._network.close()  # pooled connections count against a firewall's limit

        async def is_reachable(address: Address) -> bool:
            try:
                async with semaphore:
                    certificate = await fetch_certificate(address, self._connection.gateway, proxy)
                await check_identity(certificate, self._network, address)
                check_validity(certificate, now)
            except CheckError as error:
                errors[address] = error
                return False
            errors.pop(address, None)
            return True

        await run_all(map(is_reachable, addresses))
        # A firewall may limit concurrent connections, so repeat the failed checks one at a time.
        failure_count = 0
        for address in list(errors):
            if len(addresses) > 1 and failure_count < MAX_REPEATED_FAILURES:
                await asyncio.sleep(REPEAT_DELAY_SECONDS)
                failure_count += not await is_reachable(address)
        failures: dict[tuple[str, str], list[str]] = defaultdict(list)
        for address, error in errors.items():
            failures[error.problem, error.remedy].append(str(address))
        reachable = [address for address in addresses if address not in errors]
        if reachable:
            self._add_finding(role, f"{len(reachable)} of {len(addresses)} are reachable")
        for (problem, remedy), names in failures.items():
            self._add_finding(format_names(names), problem, remedy)
        return reachable

    async def _check_round(self, replicas: Sequence[Address]) -> None:
        if any(finding.subject == "certificate" and finding.remedy for finding in self._findings):
            return
        leader = select_study_leader(
            LeaderClient(self._network, replicas), self._paths.further_study_name
        )
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                requirements = await leader.call(membership.GET_REQUIREMENTS, Empty())
        except TimeoutError:
            problem = f"no leader answers: {leader.describe_errors()}"
            raise CheckError(problem, "Fix any failure above; else tell the operator.") from None
        if self._paths.further_study_name:
            await self._check_nodes("study", await locate_replicas(leader))
        if not requirements.workers:
            self._add_finding("workers", "none is running", "Tell the operator.")
        await self._check_nodes("workers", requirements.workers)
        with self._record_failure("masking"):
            upload_bytes = requirements.upload_bytes + await self._check_masking(leader)
            requirements = requirements.replace(upload_bytes=upload_bytes)
        with self._record_failure("regions"):
            await self._check_regions(leader.regions)
        local_names = leader.regions.list_local_replica_names()
        replicas = sorted(replicas, key=lambda address: address.node not in local_names)
        with self._record_failure("link"):
            seconds = select_probe_seconds(self._network.pool.path.scale_handshake_seconds(0.5))
            upload_rate = await _measure_rate(partial(self._send_probe, replicas[0]), seconds)
            if statistics := self._network.pool.read_statistics():
                self._add_finding("path", describe_path(statistics))
            download_rate = await _measure_rate(partial(self._read_probe, replicas[0]), seconds)
            self._findings.append(assess_link(requirements, upload_rate, download_rate))

    async def _check_masking(self, leader: LeaderClient) -> int:
        """Return the bytes that wide chunks now add to an update of all permitted blocks."""
        if any(finding.subject == "policy" for finding in self._findings):
            return 0
        try:
            async with asyncio.timeout(4 * REQUEST_TIMEOUT_SECONDS):  # a schema can be large
                profile = await fetch_profile(leader)
                self._describe_training_loop(profile)
                parameters = await fetch_masking_parameters(self._directory, leader, profile)
            self._check_thresholds(profile)
            if parameters:
                UpdateMask(
                    self._directory, parameters, parameters.latest_number, profile.schema_digest
                )
                self._add_finding("masking", f"the weight limit is {parameters.weight_limit:g}")
        except TimeoutError:
            problem = f"no answer: {leader.describe_errors()}"
            raise CheckError(problem, "Tell the operator.") from None
        except (ConfigurationError, PolicyError) as error:
            raise CheckError(str(error), "Until then, no update is sent.") from None
        layout, wide_chunks = profile.layout, parameters.wide_chunks if parameters else ""
        chunks = layout.get_trainable_chunks(layout.get_permitted_blocks(profile.modalities))
        return sum(chunk.size for chunk in chunks if contains_chunk(wide_chunks, chunk.index))

    def _check_thresholds(self, profile: Profile) -> None:
        is_upgrade = read_pinned_profile(self._directory) is not None
        consent = preview_consent(self._directory, profile, is_upgrade=is_upgrade)
        blocks = frozenset(profile.layout.get_permitted_blocks(profile.modalities))
        if names := blocks & consent.omitted_blocks:
            cause = consent.describe_blocks(names)
            self._add_finding("thresholds", f"updates omit {cause}. {REMEDY} in {POLICY_FILE_NAME}")
        if names := blocks.intersection({*consent.minimums, *consent.thresholds}) - names:
            self._add_finding("thresholds", consent.describe_blocks(names))

    def _describe_training_loop(self, profile: Profile) -> None:
        """The site's program is unknown, so this is no failure."""
        blocks = (
            x for x in profile.layout.schema.blocks if set(x.modalities) <= set(profile.modalities)
        )
        if len(keys := {key for x in blocks for key in (*x.modalities, *x.labels)}) > 1:
            self._add_finding(
                "training loop",
                "with two or more modalities or labels, a PyTorch loop raises in its first step "
                f"unless you {describe_record_batch(keys)}",
            )

    async def _check_regions(self, selector: RegionSelector) -> None:
        """Follows `_check_masking`, whose request for the profile tells `selector` the regions."""
        if any(finding.subject == "policy" for finding in self._findings):
            return
        await selector.rank_regions()
        choice = RegionChoice(allowed=read_policy(self._directory).allowed_regions)
        if not selector.regions and choice.allowed is None:
            return
        names, seconds = selector.list_preferred_names(), selector.round_trip_seconds
        parts = [f"{name} {seconds[name] * 1e3:,.0f} ms" for name in names]
        parts += [f"{name} unreachable" for name in selector.regions if name not in names]
        result = ", ".join(parts) or "the federation has none"
        if home_name := next(filter(choice.allows_region, names), None):
            try:
                if not read_policy(self._directory).mask_service_key:
                    async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                        await check_server_regions(self._directory, selector)
            except TimeoutError:
                raise CheckError("no leader lists the regions", "Tell the operator.") from None
            except ConfigurationError as error:
                raise CheckError(str(error), "Until then, no update is sent.") from None
            self._add_finding("regions", f"{result}; uploads go to {home_name}")
        else:
            remedy = (
                "Check allowed_regions in policy.toml and the firewall; else tell the operator."
            )
            self._add_finding("regions", f"{result}; no allowed region is reachable", remedy)

    async def _send_probe(self, address: Address, deadline: float) -> int:
        payload, frame_count = memoryview(bytes(membership.PROBE_FRAME_BYTES)), 0

        async def generate_frames() -> AsyncIterator[Frame]:
            nonlocal frame_count
            while frame_count < membership.MAX_PROBE_FRAME_COUNT:
                frame_count += 1
                yield Frame(0, payload)
                if get_monotonic_time() > deadline:
                    return

        # The socket's buffer must drain before the reply, which takes long on a slow link.
        timeout = 4 * REQUEST_TIMEOUT_SECONDS
        frames = generate_frames()
        await self._network.upload(address, membership.PROBE_UPLOAD, Empty(), frames, timeout)
        return frame_count * len(payload)

    async def _read_probe(self, address: Address, deadline: float) -> int:
        size, endpoint = 0, membership.PROBE_DOWNLOAD
        async with self._network.download(
            address, endpoint, Empty(), REQUEST_TIMEOUT_SECONDS
        ) as frames:
            while not (size and get_monotonic_time() > deadline) and await frames.read_header():
                size += len(await frames.read_payload())
        return size


def select_probe_seconds(round_trip_seconds: float) -> float:
    return min(max(PROBE_ROUND_TRIPS * round_trip_seconds, MIN_PROBE_SECONDS), MAX_PROBE_SECONDS)


async def _measure_rate(transfer: Callable[[float], Awaitable[int]], seconds: float) -> float:
    """Retry, finally with one stream: a rejected tunnel can pass for a server's failure."""
    for _ in range(PARALLEL_PROBE_ATTEMPTS):
        try:
            return await _time_transfers(transfer, seconds, PROBE_STREAM_COUNT)
        except RequestError as error:
            if error.code is not ErrorCode.UNREACHABLE or isinstance(error, RequestTimeoutError):
                raise
        await asyncio.sleep(PROBE_RETRY_SECONDS)
    return await _time_transfers(transfer, seconds, stream_count=1)


async def _time_transfers(
    transfer: Callable[[float], Awaitable[int]], seconds: float, stream_count: int
) -> float:
    """Return the bytes per second of `stream_count` parallel `transfer(deadline)` calls."""
    started_at = get_monotonic_time()
    sizes = await run_all(transfer(started_at + seconds) for _ in range(stream_count))
    return sum(sizes) / (get_monotonic_time() - started_at)


def describe_path(statistics: Sequence[TcpStatistics]) -> str:
    round_trip_seconds = min(entry.round_trip_seconds for entry in statistics)
    retransmitted_bytes = sum(entry.retransmitted_bytes for entry in statistics)
    fraction = retransmitted_bytes / sum(entry.sent_bytes for entry in statistics)
    return (
        f"{round_trip_seconds * 1e3:,.1f} ms round trip to the server, gateway or proxy; "
        f"{fraction:.2%} of the uploaded bytes were retransmitted"
    )


def assess_link(
    requirements: RoundRequirements, upload_rate: float, download_rate: float
) -> Finding:
    """Return whether the rates, in bytes per second, meet `requirements`."""
    upload_seconds = requirements.upload_bytes / upload_rate
    download_seconds = requirements.download_bytes / download_rate
    result = (
        f"{upload_rate * 8e-6:,.1f} Mbit/s up and {download_rate * 8e-6:,.1f} Mbit/s down; before "
        f"compression, an update of {requirements.upload_bytes / 1e6:,.1f} MB takes about "
        f"{upload_seconds:,.0f} s and a version of {requirements.download_bytes / 1e6:,.1f} MB "
        f"about {download_seconds:,.0f} s of each {requirements.duration_seconds:g} s round"
    )
    allowed_seconds = MAX_TRANSFER_FRACTION * requirements.duration_seconds
    if upload_seconds + download_seconds <= allowed_seconds:
        return Finding(subject="link", result=f"fast enough: {result}")
    required_rate = (requirements.upload_bytes + requirements.download_bytes) / allowed_seconds
    remedy = (
        f"Provide {required_rate * 8e-6:,.1f} Mbit/s or more in each direction. Until then, this "
        "site's updates count in later rounds with less weight, or are refused as stale."
    )
    return Finding(subject="link", result=f"too slow: {result}", remedy=remedy)
