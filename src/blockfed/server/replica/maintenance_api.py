"""A replica's handlers for verification and restores."""

from collections.abc import Awaitable, Callable
from pathlib import Path

from blockfed.model.record import Digest
from blockfed.protocol.control import CHECK_STORAGE, GET_RESTORE_POINT, Snapshot, StoredItems
from blockfed.protocol.rpc import Empty, Peer, Router
from blockfed.server.replica.history import History

RESTORE_POINT_FILE_NAME = "restore-point.json"


def add_maintenance_routes(
    router: Router,
    data_directory: Path,
    history: History,
    read_chunk: Callable[[Digest], Awaitable[memoryview | None]],
) -> None:
    async def check_storage(_: Peer, items: StoredItems) -> StoredItems:
        """Return what is missing or corrupt. The replica then repairs it from its peers."""
        versions = [
            version
            for version in items.versions
            if history.get_digest(version.number) != version.digest
            or not await history.verify_record(version.number)
        ]
        digests = [digest for digest in items.chunk_digests if await read_chunk(digest) is None]
        return StoredItems(versions=tuple(versions), chunk_digests=tuple(digests))

    async def get_restore_point(_peer: Peer, _request: Empty) -> Snapshot:
        path = data_directory / RESTORE_POINT_FILE_NAME
        return Snapshot.decode(path.read_bytes()) if path.exists() else Snapshot()

    router.add_call(CHECK_STORAGE, check_storage)
    router.add_call(GET_RESTORE_POINT, get_restore_point)
