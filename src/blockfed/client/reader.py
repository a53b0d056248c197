"""Reads of retained versions that leave a site's cache and highest seen version unchanged."""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator
from concurrent.futures import CancelledError
from dataclasses import replace
from pathlib import Path

from blockfed.client.fetch import Profile, VersionFetcher, VersionUnavailableError, fetch_profile
from blockfed.client.frozen_base import FrozenBaseReader
from blockfed.client.leases import RELEASE_TIMEOUT_SECONDS, lease_versions
from blockfed.client.progress import ProgressCallback
from blockfed.client.session import Session
from blockfed.client.version_cache import Version, VersionCache
from blockfed.client.version_file import write_version_file
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema, format_names
from blockfed.protocol import operators
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION_NAMES
from blockfed.storage.temporary_directory import create_temporary_directory


class VersionReader(Session):
    """A site's or an operator's session. Unlike `Client`, it does not resume an outbox."""

    def fetch_schema(self, timeout: float | None = None) -> Schema:
        """Return the servers' current schema."""
        return self.run_coroutine(fetch_profile(self._leader), timeout).layout.schema

    def get_version_names(self, timeout: float | None = None) -> dict[str, int]:
        """Return the number of each version that an operator has named, by name."""
        return self.run_coroutine(self._leader.call(GET_VERSION_NAMES, Empty()), timeout).numbers

    def fetch_named_version(
        self,
        name: str,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Return every shared block of the version `name`, however old it is."""
        read = self._read_named_version(self.directory, name, on_progress)
        return self.run_coroutine(read, timeout)[0]

    def fetch_retained_version(
        self,
        number: int,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
        timeout: float | None = None,
    ) -> Version:
        """Like `fetch_named_version`, for any retained version."""
        read = self._read_version(
            self.directory,
            number,
            site_blocks_only=site_blocks_only,
            with_frozen_base=with_frozen_base,
        )
        return self.run_coroutine(read, timeout)[0]

    def export_named_version(
        self,
        path: str | Path,
        name: str,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Like `fetch_named_version`, but also write the version to `path` as safetensors."""

        async def export_version() -> Version:
            version, layout = await self._read_named_version(Path(path).parent, name, on_progress)
            await asyncio.to_thread(write_version_file, Path(path), layout.schema, version)
            return version

        return self.run_coroutine(export_version(), timeout)

    def resolve_version_name(self, name: str, timeout: float | None = None) -> int:
        """Return the number of the version `name`, or raise `VersionUnavailableError`."""
        return self.run_coroutine(self._resolve_name(name), timeout)

    @contextlib.contextmanager
    def lease_versions(
        self, numbers: Iterable[int], timeout: float | None = None
    ) -> Iterator[set[int]]:
        """Yield those of `numbers` that are retained, and keep them until the block ends."""
        stack, release_timeout = contextlib.AsyncExitStack(), 0
        lease = lease_versions(self._leader, numbers)
        try:
            leased_numbers = self.run_coroutine(stack.enter_async_context(lease), timeout)
            release_timeout = RELEASE_TIMEOUT_SECONDS
            yield leased_numbers
        finally:
            with contextlib.suppress(TimeoutError, CancelledError):  # the release continues
                self._start_coroutine(stack.aclose()).result(release_timeout)

    def _download_version(
        self,
        profile: Profile,
        parent_directory: Path,
        number: int | None,
        timeout: float | None,
        on_progress: ProgressCallback | None,
    ) -> tuple[Version, Layout]:
        read = self._read_version(parent_directory, number, on_progress, profile)
        return self.run_coroutine(read, timeout)

    async def _resolve_name(self, name: str) -> int:
        if name not in (numbers := (await self._leader.call(GET_VERSION_NAMES, Empty())).numbers):
            detail = f"the names are {format_names(numbers)}" if numbers else "none has a name"
            raise VersionUnavailableError(f"no version is named {name!r:.100}; {detail}")
        return numbers[name]

    async def _fetch_profile(self) -> Profile:
        return await fetch_profile(self._leader)

    def _read_highest_version(self) -> VersionId | None:
        """Return the version that the cluster's history must contain."""
        return None

    def _get_frozen_base(self, profile: Profile) -> FrozenBaseReader:
        return FrozenBaseReader(self._leader, profile.layout.initial_schema, None)

    async def _read_named_version(
        self,
        parent_directory: Path,
        name: str,
        on_progress: ProgressCallback | None,
        profile: Profile | None = None,
    ) -> tuple[Version, Layout]:
        number = await self._resolve_name(name)
        return await self._read_version(parent_directory, number, on_progress, profile)

    async def _read_version(
        self,
        parent_directory: Path,
        number: int | None,
        on_progress: ProgressCallback | None = None,
        profile: Profile | None = None,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
    ) -> tuple[Version, Layout]:
        profile = profile or await self._fetch_profile()

        def select_blocks(layout: Layout) -> list[str]:
            if site_blocks_only:
                return layout.get_permitted_blocks(profile.modalities)
            return list(layout.blocks)

        async with contextlib.AsyncExitStack() as stack:
            # Creating and removing it can delete gigabytes, which must not block the event loop.
            files = contextlib.ExitStack()
            stack.push_async_callback(asyncio.to_thread, files.close)
            directory = await asyncio.to_thread(
                files.enter_context, create_temporary_directory(parent_directory)
            )
            while number is None:  # a slow export that followed the latest version might never end
                latest = (await self._leader.call(operators.GET_LATEST, Empty())).number
                if await stack.enter_async_context(lease_versions(self._leader, [latest])):
                    number = latest
            cache = VersionCache(directory, profile.layout)
            stack.callback(cache.close_files)  # NFS cannot remove a directory with an open file
            seen = self._read_highest_version()
            fetcher = VersionFetcher(self._leader, profile, seen, allows_older=True)
            version_id, manifest = await fetcher.fetch_version(
                cache, select_blocks, number=number, on_progress=on_progress
            )
            layout = profile.layout.select_extensions(manifest.extensions)

            def open_version() -> Version:  # closes the file before the directory's removal
                version = cache.open_version(version_id, manifest, select_blocks(layout))
                return replace(version, file=None)

            version = await asyncio.to_thread(open_version)
        if with_frozen_base:
            version = await self._get_frozen_base(profile).complete_version(version)
        return version, layout
