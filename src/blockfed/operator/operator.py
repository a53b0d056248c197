"""The operator's client."""

import contextlib
import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from pydantic import JsonValue, ValidationError

from blockfed.client.connection import CONNECTION_FILE_NAME
from blockfed.client.fetch import Profile, VersionFetcher, fetch_profile
from blockfed.client.leases import lease_versions
from blockfed.client.progress import ProgressCallback
from blockfed.client.revocations import record_revocations
from blockfed.client.session import Session
from blockfed.client.version_cache import Version, VersionCache
from blockfed.client.version_file import write_version_file
from blockfed.concurrency import get_monotonic_time
from blockfed.errors import ConfigurationError
from blockfed.model.adapters import ADAPTERS_KEY
from blockfed.model.best_versions import (
    Direction,
)
from blockfed.model.config import Settings
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, Summaries
from blockfed.model.layout import Layout
from blockfed.model.record import Digest, describe_validation_error
from blockfed.model.version import VersionRecord
from blockfed.operator.adapters import ADAPTER_FILE_NAME, read_adapter_index, write_adapters
from blockfed.operator.evaluations import EvaluationTable
from blockfed.operator.roster import build_entry
from blockfed.protocol import membership, operators
from blockfed.protocol.control import (
    CHANGE_SETTINGS,
    SET_PAUSED,
    SET_PINNED,
    PauseRequest,
    PinRequest,
    SettingsChange,
)
from blockfed.protocol.errors import RequestError
from blockfed.protocol.evaluation import GET_EVALUATION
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
from blockfed.storage.files import create_directory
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

    def get_evaluation(self, number: int, timeout: float | None = None) -> Summaries:
        """Return each metric's mean, site count and example count for a version."""
        return self.call(GET_EVALUATION, VersionNumber(number=number), timeout).metrics

    def compare_versions(
        self, recent_count: int = MAX_REPORT_DELAY_ROUNDS, timeout: float | None = None
    ) -> EvaluationTable:
        """Return the evaluations of the retained versions and of the `recent_count` latest."""
        status = self.get_status(timeout)
        end, retained = status.latest.number + 1, frozenset(status.retained_versions)
        numbers = sorted(retained.union(range(max(0, end - recent_count), end)))
        return EvaluationTable({n: self.get_evaluation(n, timeout) for n in numbers}, retained)

    def find_best_version(
        self,
        metric_name: str,
        *,
        direction: Direction | None = None,
        timeout: float | None = None,
    ) -> int:
        """Return the retained version with the best evaluation in a metric that is not a loss."""
        return self.compare_versions(timeout=timeout).find_best_version(metric_name, direction)

    def pin_version(self, number: int, timeout: float | None = None) -> None:
        """Keep a retained version's tensors until `unpin_version`."""
        self.call(SET_PINNED, PinRequest(number=number, is_pinned=True), timeout)

    def unpin_version(self, number: int, timeout: float | None = None) -> None:
        self.call(SET_PINNED, PinRequest(number=number, is_pinned=False), timeout)

    def get_settings(self, timeout: float | None = None) -> Settings:
        return self.get_status(timeout).settings

    def change_settings(
        self, values: Mapping[str, JsonValue], timeout: float | None = None
    ) -> Settings:
        """Like `blockfed config set`, with `values` by key. None restores a key's default."""
        change = SettingsChange.model_construct(values=dict(values))  # the leader validates it
        return self.call(CHANGE_SETTINGS, change, timeout)

    def pause_rounds(self, timeout: float | None = None) -> None:
        """Keep the round open past its deadline, until `close_round` or `resume_rounds`."""
        self.call(SET_PAUSED, PauseRequest(is_paused=True), timeout)

    def resume_rounds(self, timeout: float | None = None) -> None:
        self.call(SET_PAUSED, PauseRequest(is_paused=False), timeout)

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
        schema = profile.layout.schema
        if path.name == ADAPTER_FILE_NAME and ADAPTERS_KEY in schema.file_metadata:
            raise ConfigurationError(
                f"PEFT would ignore the tensor names of a whole version in {path}; "
                "use --adapter DIRECTORY or Operator.export_adapter"
            )
        version, layout = self._download_version(profile, path.parent, number, timeout, on_progress)
        write_version_file(path, layout.schema, version)
        return version.number

    def export_adapter(
        self,
        output_directory: str | Path,
        number: int | None = None,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Like `export_version`, but write a directory for `PeftModel.from_pretrained`."""
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        read_adapter_index(profile.layout)  # raises before the download
        directory = create_directory(Path(output_directory))
        version, layout = self._download_version(profile, directory, number, timeout, on_progress)
        write_adapters(directory, read_adapter_index(layout), layout.schema, version)
        return version.number

    def get_registry(self, timeout: float | None = None) -> membership.Registry:
        """Return the invited, enrolled and revoked sites, and the model's modalities."""
        return self.call(membership.LIST_SITES, Empty(), timeout)

    def update_site(
        self,
        name: str,
        *,
        modalities: Sequence[str] | None = None,
        weight_multiplier: float | None = None,
        timeout: float | None = None,
    ) -> SiteRecord:
        """Replace the values that are not None, from the site's next update on."""
        multiplier = 1 if weight_multiplier is None else weight_multiplier
        entry = build_entry(name, modalities or (), multiplier)
        change = membership.SiteChange(
            name=name,
            modalities=None if modalities is None else entry.modalities,
            weight_multiplier=weight_multiplier,
        )
        return self.call(membership.UPDATE_SITE, change, timeout)

    def revoke_site(self, name: str, timeout: float | None = None) -> membership.RevocationResult:
        """Refuse a site's key or token on every node, and drop its update from the open round."""
        request = membership.SiteName(name=build_entry(name, (), 1).name)
        result = self.call(membership.REVOKE_SITE, request, timeout)
        sites = self.get_registry(timeout).sites
        revoked_sites = (site for site in sites if site.state is membership.SiteState.REVOKED)
        record_revocations(self.directory, (site.credential_id for site in revoked_sites))
        return result

    def revoke_credentials(
        self, node_name: str, credential_ids: Sequence[str], timeout: float | None = None
    ) -> None:
        """Refuse the certificates of a node or a monitor that have one of `credential_ids`."""
        for credential_id in credential_ids:
            request = membership.Revocation(name=node_name, credential_id=credential_id)
            self.call(membership.REVOKE_CREDENTIAL, request, timeout)
        record_revocations(self.directory, credential_ids)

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

    def _download_version(
        self,
        profile: Profile,
        parent_directory: Path,
        number: int | None,
        timeout: float | None,
        on_progress: ProgressCallback | None,
    ) -> tuple[Version, Layout]:
        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(
                tempfile.TemporaryDirectory(dir=parent_directory, ignore_cleanup_errors=True)
            )
            while number is None:  # a slow export that followed the latest version might never end
                latest = self.call(operators.GET_LATEST, Empty(), timeout).number
                if stack.enter_context(self.lease_versions([latest], timeout)):
                    number = latest
            cache = VersionCache(Path(directory), profile.layout)
            stack.callback(cache.close_files)  # NFS cannot remove a directory with an open file
            fetch = VersionFetcher(self._leader, profile).fetch_version(
                cache, lambda layout: layout.blocks, number=number, on_progress=on_progress
            )
            version_id, manifest = self.run_coroutine(fetch, timeout)
            layout = profile.layout.select_extensions(manifest.extensions)
            version = cache.open_version(version_id, manifest, list(layout.blocks))
            return replace(version, file=None), layout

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
