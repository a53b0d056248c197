"""The calls and reads that the operator's commands are built from."""

import asyncio
import logging
import math
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager, nullcontext

from cryptography import x509

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.client.fetch import fetch_profile
from blockfed.client.reader import VersionReader
from blockfed.client.revocations import REVOCATIONS_FILE_NAME, read_revocations
from blockfed.client.study_leader import locate_replicas
from blockfed.concurrency import get_monotonic_time
from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import SiteResult, Summaries
from blockfed.model.layout import Layout
from blockfed.model.record import Digest
from blockfed.model.scores import DEFAULT_SPECIFICITY, PooledResult
from blockfed.model.version import VersionRecord
from blockfed.protocol import membership, operators
from blockfed.protocol.control import SET_PAUSED
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.evaluation import (
    GET_EVALUATION,
    GET_POOLED_RESULTS,
    GET_SITE_RESULTS,
    PoolingRequest,
)
from blockfed.protocol.membership import SiteName, SiteState
from blockfed.protocol.operators import (
    ClusterStatus,
    VersionNumber,
)
from blockfed.protocol.rpc import Address, Call, Empty, Network, Reply, Request
from blockfed.protocol.studies.catalog import LIST_STUDIES, Study, StudyList
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.storage.records import read_record
from blockfed.transport.download import ChunkDownloader, StoreChunk
from blockfed.transport.leader import Backoff, LeaderClient
from blockfed.transport.outage import OutageLog
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

HANDSHAKE_TIMEOUT_SECONDS = 5

logger = logging.getLogger(__name__)


class OperatorSession(VersionReader):
    _has_repeated_revocations = False

    @property
    def network(self) -> Network:
        """For coroutines that `run_coroutine` runs."""
        return self._network

    @property
    def is_further_study(self) -> bool:
        return self._paths.further_study_name is not None

    def open_default_study(self) -> AbstractContextManager["OperatorSession"]:
        """Return a session with the study that stores the enrollment."""
        return OperatorSession(self.directory) if self.is_further_study else nullcontext(self)

    def list_replicas(self, timeout: float | None = None) -> tuple[Address, ...]:
        """Return the addresses of the study's replicas. `connection` has the default study's."""
        return self.run_coroutine(locate_replicas(self._leader), timeout)

    def list_studies(self, timeout: float | None = None) -> StudyList:
        """Return the catalog of further studies, and each study's latest version."""
        return self.run_coroutine(self._enrollment_leader.call(LIST_STUDIES, Empty()), timeout)

    def get_study(self, name: str, timeout: float | None = None) -> Study:
        if study := next((s for s in self.list_studies(timeout).studies if s.name == name), None):
            return study
        raise ConfigurationError(f"there is no further study {name!r}; see `blockfed study list`")

    def call(
        self, endpoint: Call[Request, Reply], request: Request, timeout: float | None = None
    ) -> Reply:
        async def call_leader() -> Reply:
            if not self._has_repeated_revocations or endpoint is SET_PAUSED:
                await self._repeat_revocations()
            return await self._leader.call(endpoint, request)

        return self.run_coroutine(call_leader(), timeout)

    def call_replica(
        self,
        address: Address,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float | None = None,
    ) -> Reply:
        """Call one replica, whether or not it leads."""
        client = LeaderClient(self._network, [address], OutageLog(address.node))
        self.run_coroutine(self._network.wait_for_lookup(address), None)
        try:
            return self.run_coroutine(client.call(endpoint, request), timeout)
        except TimeoutError:
            raise TimeoutError(client.describe_errors() or f"{address} does not answer") from None

    def fetch_server_certificate(self, address: Address) -> x509.Certificate:
        fetch = self._network.fetch_server_certificate(address, HANDSHAKE_TIMEOUT_SECONDS)
        return self.run_coroutine(fetch, None)

    def reload_connection(self) -> None:
        """Use the addresses that `blockfed node reissue` has written since this session began."""

        async def move_replicas() -> None:
            self._adopt_connection(read_record(self.directory / CONNECTION_FILE_NAME, Connection))

        self.run_coroutine(move_replicas(), None)

    def download_chunks(
        self, digests: Sequence[Digest], store: StoreChunk, timeout: float | None = None
    ) -> None:
        """Pass each chunk, verified, to `store`. Retries for `timeout` seconds without progress."""
        replicas = self.list_replicas(timeout)
        downloader = ChunkDownloader(self._network, replicas, TRANSFER_TIMEOUT_SECONDS)
        remaining_digests = dict.fromkeys(digests)

        async def store_chunk(digest: Digest, payload: memoryview) -> None:
            await store(digest, payload)
            remaining_digests.pop(digest, None)

        async def download_remaining_chunks() -> None:
            backoff, deadline = Backoff(), None
            while count := len(remaining_digests):
                try:
                    await downloader.download_chunks(dict(remaining_digests), store_chunk)
                except RequestError as error:
                    now = get_monotonic_time()
                    if deadline is None or len(remaining_digests) < count:
                        deadline = now + (math.inf if timeout is None else timeout)
                    if error.is_permanent or now > deadline:
                        raise
                    await backoff.sleep()

        self.run_coroutine(download_remaining_chunks(), None)

    def get_status(self, timeout: float | None = None) -> ClusterStatus:
        """Return the open round, the latest version, the nodes and the alerts."""
        return self.call(operators.GET_STATUS, Empty(), timeout)

    def get_record(self, number: int, timeout: float | None = None) -> VersionRecord:
        """Return the manifest and the ledger of a version. Both are kept forever."""
        return self.call(operators.GET_RECORD, VersionNumber(number=number), timeout)

    def find_record(self, number: int, timeout: float | None = None) -> VersionRecord | None:
        """Return the record of a committed version. Warn and return None if it is lost."""
        try:
            return self.get_record(number, timeout)
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            logger.warning("the record of version %d is lost, so its ledger is omitted", number)
            return None

    def read_records(
        self, numbers: Iterable[int], timeout: float | None = None
    ) -> Iterator[VersionRecord]:
        """Yield the records of the committed versions `numbers`, except for the lost ones."""
        return filter(None, (self.find_record(number, timeout) for number in numbers))

    def get_evaluation(self, number: int, timeout: float | None = None) -> Summaries:
        """Return each metric's mean, site count and example count for a version."""
        return self.call(GET_EVALUATION, VersionNumber(number=number), timeout).metrics

    def get_site_results(self, number: int, timeout: float | None = None) -> list[SiteResult]:
        """Return each site's value of each metric for a version, also those that no mean has."""
        return list(self.call(GET_SITE_RESULTS, VersionNumber(number=number), timeout).results)

    def get_pooled_results(
        self, number: int, specificity: float = DEFAULT_SPECIFICITY, timeout: float | None = None
    ) -> list[PooledResult]:
        """Return each finding's result over all examples of a version, and by subgroup."""
        if not 0 < specificity < 1:
            raise ConfigurationError(f"specificity must be between 0 and 1; got {specificity}")
        if not supports_feature(self.get_status(timeout).feature_level, Feature.POOLED_SCORES):
            return []
        request = PoolingRequest(number=number, specificity=specificity)
        return list(self.call(GET_POOLED_RESULTS, request, timeout).results)

    def get_registry(self, timeout: float | None = None) -> membership.Registry:
        """Return the invited, enrolled and revoked sites, and the model's modalities."""
        return self.call(membership.LIST_SITES, Empty(), timeout)

    def fetch_layout(self, timeout: float | None = None) -> Layout:
        return self.run_coroutine(fetch_profile(self._leader), timeout).layout

    def load_authority(self) -> CertificateAuthority:
        if self._network.credentials.peer.access:
            raise ConfigurationError(
                f"{self.directory} holds no signing key; this command needs the directory that "
                "`blockfed init` wrote"
            )
        if self.is_further_study:
            raise ConfigurationError(
                f"all studies share the authority; omit study={self.study_name!r}"
            )
        return CertificateAuthority(self.directory / AUTHORITY_DIRECTORY_NAME)

    async def _repeat_revocations(self) -> None:
        """Revoke the sites that this directory has revoked, and that a restore has readmitted.

        A session does so before its first call, and before each one that lets a round commit.
        """
        revocations = await asyncio.to_thread(read_revocations, self.directory)
        if revoked_ids := set(revocations.revoked_credentials):
            for site in await self._list_sites_for_revocations():
                if site.credential_id in revoked_ids and site.state is not SiteState.REVOKED:
                    await self._enrollment_leader.call(
                        membership.REVOKE_SITE, SiteName(name=site.name)
                    )
                    logger.warning("site %r is revoked again; the cluster had lost that", site.name)
        self._has_repeated_revocations = True

    async def _list_sites_for_revocations(self) -> Sequence[membership.SiteRecord]:
        """Return the registry's sites. Warn if the cluster refuses this named operator."""
        try:
            return (await self._enrollment_leader.call(membership.LIST_SITES, Empty())).sites
        except RequestError as error:
            if error.code is ErrorCode.FORBIDDEN and self._network.credentials.peer.access:
                logger.warning(
                    "a refused operator cannot repeat its revocations of sites; after a restore, "
                    "copy %s into a new directory from `blockfed operator add --role operator`, "
                    "and run `blockfed status` with that directory before the rounds resume",
                    self.directory / REVOCATIONS_FILE_NAME,
                )
            raise

    async def _serve_calls(self, started: Future[asyncio.AbstractEventLoop]) -> None:
        if self._network.credentials.peer.access:
            self._follower.enable_reports()
        await super()._serve_calls(started)
