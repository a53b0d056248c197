"""The archives of the published bundles, in etcd. See journal/code-delivery.md.

Invariant: every part of each bundle that the state lists is stored. Parts are written before the
state lists their bundle, and deleted after it no longer does.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from blockfed.concurrency import run_to_completion
from blockfed.model.record import Digest
from blockfed.protocol.code.endpoints import ArchivePart
from blockfed.protocol.code.records import PART_BYTES, PublishedBundle
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.coordinator.records import CODE_PREFIX, ClusterState
from blockfed.server.coordinator.rules.code_bundles import find_bundle, get_bundle
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction


def list_part_keys(bundle: PublishedBundle) -> list[str]:
    return [f"{CODE_PREFIX}{bundle.digest}/{index:02d}" for index in range(bundle.part_count)]


def join_archive(bundle: PublishedBundle, values: Mapping[str, str]) -> bytes:
    """Concatenate the parts that are among etcd's `values`."""
    keys = (key for key in list_part_keys(bundle) if key in values)
    return b"".join(ArchivePart.decode(values[key]).content for key in keys)


class CodeArchives:
    def __init__(
        self, store: MetadataStore, leadership: Leadership, get_state: Callable[[], ClusterState]
    ) -> None:
        self._store, self._leadership, self._get_state = store, leadership, get_state
        self._write_lock = asyncio.Lock()
        self._read_lock = asyncio.Lock()  # all sites ask for a new bundle at once
        self._parts: dict[str, ArchivePart] = {}  # by key

    async def store_archive(
        self, bundle: PublishedBundle, archive: bytes, list_bundle: Callable[[], Awaitable[None]]
    ) -> None:
        """`list_bundle` adds `bundle` to the state, once a majority has its archive."""

        async def store_locked() -> None:
            async with self._write_lock:
                try:
                    if not find_bundle(self._get_state(), bundle.digest):
                        await self._write_parts(bundle, archive)
                    await list_bundle()
                    await self._remove_unlisted_parts()
                except StoreUnavailableError as error:
                    raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None

        await run_to_completion(store_locked())

    async def read_part(self, digest: Digest, index: int) -> ArchivePart:
        keys = list_part_keys(get_bundle(self._get_state(), digest))
        if index >= len(keys):
            detail = f"the archive of {digest} has only {len(keys)} parts"
            raise RequestError(ErrorCode.NOT_FOUND, detail)
        async with self._read_lock:
            if (key := keys[index]) not in self._parts:
                try:
                    value = await self._store.get(key)
                except StoreUnavailableError as error:
                    raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
                if value is None:
                    raise RequestError(ErrorCode.NOT_FOUND, f"etcd lacks the key {key}")
                self._parts[key] = ArchivePart.decode(value)
            return self._parts[key]

    async def _write_parts(self, bundle: PublishedBundle, archive: bytes) -> None:
        for index, key in enumerate(list_part_keys(bundle)):
            content = archive[index * PART_BYTES : (index + 1) * PART_BYTES]
            part = ArchivePart(content=content, is_last=index + 1 == bundle.part_count)
            await self._leadership.write_transaction(Transaction(puts={key: part.encode()}))

    async def _remove_unlisted_parts(self) -> None:
        """These include the parts of a publication that an earlier leader did not complete."""
        keys = {key for bundle in self._get_state().code_bundles for key in list_part_keys(bundle)}
        async with self._read_lock:
            self._parts.clear()
        for key in sorted((await self._store.get_prefix(CODE_PREFIX)).keys() - keys):
            await self._leadership.write_transaction(Transaction(deletes=[key]))
