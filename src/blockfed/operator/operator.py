"""The operator's client."""

import contextlib
import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from pydantic import JsonValue, ValidationError

from blockfed.client.connection import CONNECTION_FILE_NAME
from blockfed.client.fetch import VersionFetcher, fetch_profile
from blockfed.client.leases import lease_versions
from blockfed.client.progress import ProgressCallback
from blockfed.client.session import Session
from blockfed.client.version_cache import VersionCache
from blockfed.concurrency import get_monotonic_time
from blockfed.errors import ConfigurationError
from blockfed.model.config import Settings
from blockfed.model.record import Digest, describe_validation_error
from blockfed.model.version import VersionRecord
from blockfed.protocol import operators
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import ADD_SITES, MAX_SITES_PER_REQUEST, SiteBatch, SiteRecord
from blockfed.protocol.operators import (
    ClusterStatus,
    Progress,
    RollbackRequest,
    VersionNumber,
)
from blockfed.protocol.rpc import Address, Call, Empty, Peer, Reply, Request, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.storage.model_file import write_safetensors
from blockfed.storage.records import write_record
from blockfed.transport.download import ChunkDownloader, StoreChunk
from blockfed.transport.leader import Backoff, LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS


class Operator(Session):
    """Operates the federation whose directory `blockfed init` wrote."""

    def call(
        self, endpoint: Call[Request, Reply], request: Request, timeout: float | None = None
    ) -> Reply:
        return self.run_coroutine(self._leader.call(endpoint, request), timeout)

    def call_replica(
        self,
        address: Address,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float | None = None,
    ) -> Reply:
        """Call one replica, whether or not it leads."""
        client = LeaderClient(self._network, [address])
        try:
            return self.run_coroutine(client.call(endpoint, request), timeout)
        except TimeoutError:
            raise TimeoutError(client.describe_errors() or f"{address} does not answer") from None

    @contextlib.contextmanager
    def lease_versions(
        self, numbers: Iterable[int], timeout: float | None = None
    ) -> Iterator[set[int]]:
        """Yield those of `numbers` that are retained, and keep them until the block ends."""
        stack = contextlib.AsyncExitStack()
        lease = lease_versions(self._leader, numbers)
        try:
            yield self.run_coroutine(stack.enter_async_context(lease), timeout)
        finally:
            self.run_coroutine(stack.aclose(), None)

    def download_chunks(
        self, digests: Sequence[Digest], store: StoreChunk, timeout: float | None = None
    ) -> None:
        """Pass each chunk, verified, to `store`. Retries for `timeout` seconds without progress."""
        replicas = self.connection.replicas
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
        return self.call(operators.GET_STATUS, Empty(), timeout)

    def get_record(self, number: int, timeout: float | None = None) -> VersionRecord:
        """Return the manifest and the ledger of a version. Both are kept forever."""
        return self.call(operators.GET_RECORD, VersionNumber(number=number), timeout)

    def change_settings(
        self, values: Mapping[str, JsonValue], timeout: float | None = None
    ) -> Settings:
        """Like `blockfed config set`, with `values` by key. None restores a key's default."""
        change = SettingsChange.model_construct(values=dict(values))  # the leader validates it
        return self.call(CHANGE_SETTINGS, change, timeout)

    def close_round(self, timeout: float | None = None) -> int:
        """Close the open round now, and return its version's number once it is committed."""

        async def request_close() -> int:
            latest = await self._leader.call(operators.GET_LATEST, Empty())
            return await self._poll_progress(
                operators.CLOSE_ROUND, VersionNumber(number=latest.number + 1)
            )

        return self.run_coroutine(request_close(), timeout)

    def roll_back(self, number: int, timeout: float | None = None) -> int:
        """Commit the content of version `number` again, and return its new number."""

        async def request_rollback() -> int:
            latest = await self._leader.call(operators.GET_LATEST, Empty())
            request = RollbackRequest(number=number, after=latest.number)
            return await self._poll_progress(operators.ROLL_BACK, request)

        return self.run_coroutine(request_rollback(), timeout)

    def export_version(
        self,
        path: str | Path,
        number: int | None = None,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Write a retained version, by default the latest, as safetensors. Returns its number."""
        path = Path(path)
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        schema, block_names = profile.layout.schema, list(profile.layout.blocks)
        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(tempfile.TemporaryDirectory(dir=path.parent))
            while number is None:  # a slow export that followed the latest version might never end
                latest = self.call(operators.GET_LATEST, Empty(), timeout).number
                if stack.enter_context(self.lease_versions([latest], timeout)):
                    number = latest
            cache = VersionCache(Path(directory), profile.layout)
            fetch = VersionFetcher(self._leader, profile).fetch_version(
                cache, block_names, number=number, on_progress=on_progress
            )
            version = cache.open_version(*self.run_coroutine(fetch, timeout), block_names)
            headers = {name: schema.tensors[name] for name in version.tensors}
            write_safetensors(path, headers, version.tensors.__getitem__, schema.file_metadata)
        return version.number

    def enroll_sites(
        self,
        sites: Mapping[str, Sequence[str]],
        output_directory: Path,
        *,
        weight_multiplier: float = 1,
        timeout: float | None = None,
    ) -> dict[str, Path]:
        """Enroll `sites`, given as modalities by name, and write their directories, keys included.

        This is for sites that the operator runs, as in tests. A hospital makes its own key.
        """
        try:
            records = [
                SiteRecord(
                    name=name,
                    credential_id=generate_credential_id(),
                    modalities=tuple(modalities),
                    weight_multiplier=weight_multiplier,
                )
                for name, modalities in sites.items()
            ]
        except ValidationError as error:
            raise ConfigurationError(f"invalid site: {describe_validation_error(error)}") from None
        authority = CertificateAuthority(self.directory / AUTHORITY_DIRECTORY_NAME)
        for start in range(0, len(records), MAX_SITES_PER_REQUEST):
            batch = SiteBatch(sites=tuple(records[start : start + MAX_SITES_PER_REQUEST]))
            self.call(ADD_SITES, batch, timeout)
            for site in batch.sites:
                peer = Peer(Role.SITE, site.name, site.credential_id)
                authority.issue_credentials(peer, output_directory / site.name)
                write_record(output_directory / site.name / CONNECTION_FILE_NAME, self.connection)
        return {name: output_directory / name for name in sites}

    async def _write_credential(self) -> None:
        """Sign locally if possible, which also replaces a certificate that has expired."""
        if (path := self.directory / AUTHORITY_DIRECTORY_NAME).exists():
            peer = self._network.credentials.peer
            CertificateAuthority(path).issue_credentials(peer, self.directory)
        else:
            await super()._write_credential()

    async def _poll_progress(self, endpoint: Call[Request, Progress], request: Request) -> int:
        while (number := (await self._leader.call(endpoint, request)).number) is None:
            pass
        return number
