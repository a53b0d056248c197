"""What a vote knows of the frozen base."""

import asyncio
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from blockfed.model.record import compute_digest
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.frozen_base import FrozenBaseStore

DECAY_MARK = pytest.mark.xfail(strict=True, reason="only the scrub finds a sector's decay")


@pytest.mark.parametrize("has_new_time", [True, pytest.param(False, marks=DECAY_MARK)])
def test_file_that_changed_since_the_last_vote_is_read_again(tmp_path, has_new_time):
    chunks, content = ChunkStore(tmp_path), memoryview(b"constant")
    chunks.write_chunk(digest := compute_digest(content), content)
    schema = SimpleNamespace(frozen_digests=frozenset([digest]), chunk_bytes=512)
    if not has_new_time:
        chunks.read_change_times = mock.Mock(return_value={digest: 0})
    downloader = mock.Mock(download_chunks=mock.AsyncMock(side_effect=OSError("no peer")))

    async def vote_twice():
        store, path = FrozenBaseStore(schema, chunks, downloader), tmp_path / digest
        await store.verify_chunks()
        change_time = os.stat(path).st_ctime_ns
        while os.stat(path).st_ctime_ns == change_time:  # the clock of file times is coarse
            path.write_bytes(b"damaged!")

        with pytest.raises(OSError, match="no peer"):
            await store.verify_chunks()

    asyncio.run(vote_twice())
