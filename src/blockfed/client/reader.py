"""Reads of retained versions that leave a site's cache and highest seen version unchanged."""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

from blockfed.client.fetch import Profile, VersionFetcher, VersionUnavailableError, fetch_profile
from blockfed.client.frozen_base import FrozenBaseReader
from blockfed.client.leases import lease_versions
from blockfed.client.progress import ProgressCallback
from blockfed.client.session import Session
from blockfed.client.version_cache import Version, VersionCache
from blockfed.client.version_file import write_version_file
from blockfed.model.layout import Layout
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
        return self._download_named_version(name, self.directory, timeout, on_progress)[0]

    def fetch_retained_version(
        self,
        number: int,
        *,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
        timeout: float | None = None,
    ) -> Version:
        """Like `fetch_named_version`, for any retained version."""
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        arguments = (
            profile,
            self.directory,
            number,
            timeout,
            None,
            site_blocks_only,
            with_frozen_base,
        )
        return self._download_version(*arguments)[0]

    def export_named_version(
        self,
        path: str | Path,
        name: str,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Like `fetch_named_version`, but also write the version to `path` as safetensors."""
        version, layout = self._download_named_version(
            name, Path(path).parent, timeout, on_progress
        )
        write_version_file(Path(path), layout.schema, version)
        return version

    def resolve_version_name(self, name: str, timeout: float | None = None) -> int:
        """Return the number of the version `name`, or raise `VersionUnavailableError`."""
        if name not in (numbers := self.get_version_names(timeout)):
            detail = f"the names are {format_names(numbers)}" if numbers else "none has a name"
            raise VersionUnavailableError(f"no version is named {name!r:.100}; {detail}")
        return numbers[name]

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

    def _download_named_version(
        self,
        name: str,
        parent_directory: Path,
        timeout: float | None,
        on_progress: ProgressCallback | None,
    ) -> tuple[Version, Layout]:
        number = self.resolve_version_name(name, timeout)
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        return self._download_version(profile, parent_directory, number, timeout, on_progress)

    def _download_version(
        self,
        profile: Profile,
        parent_directory: Path,
        number: int | None,
        timeout: float | None,
        on_progress: ProgressCallback | None,
        site_blocks_only: bool = False,
        with_frozen_base: bool = True,
    ) -> tuple[Version, Layout]:
        def select_blocks(layout: Layout) -> list[str]:
            if site_blocks_only:
                return layout.get_permitted_blocks(profile.modalities)
            return list(layout.blocks)

        with contextlib.ExitStack() as stack:
            directory = stack.enter_context(create_temporary_directory(parent_directory))
            while number is None:  # a slow export that followed the latest version might never end
                call = self._leader.call(operators.GET_LATEST, Empty())
                latest = self.run_coroutine(call, timeout).number
                if stack.enter_context(self.lease_versions([latest], timeout)):
                    number = latest
            cache = VersionCache(directory, profile.layout)
            stack.callback(cache.close_files)  # NFS cannot remove a directory with an open file
            fetch = VersionFetcher(self._leader, profile).fetch_version(
                cache, select_blocks, number=number, on_progress=on_progress
            )
            version_id, manifest = self.run_coroutine(fetch, timeout)
            layout = profile.layout.select_extensions(manifest.extensions)
            version = cache.open_version(version_id, manifest, select_blocks(layout))
            version = replace(version, file=None)  # closes the file before the directory's removal
        if not with_frozen_base:
            return version, layout
        reader = FrozenBaseReader(self._leader, layout.schema, None)
        return self.run_coroutine(reader.complete_version(version), timeout), layout
