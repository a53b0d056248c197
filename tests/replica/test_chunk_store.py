import asyncio
import errno
import fcntl
import os
import random
import sys
import threading
from unittest import mock

import pytest

from blockfed.model.record import compute_digest
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.chunk_writer import SMALL_CHUNK_BYTES, open_chunk_writer
from blockfed.storage.direct_io import ALIGNMENT_BYTES, DIRECT_FLAG


def test_chunk_names_are_not_interned(tmp_path):
    """On Python 3.12 each interned name would stay in the replica's memory forever."""
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)

    with mock.patch.object(sys, "intern", wraps=sys.intern) as intern:
        store.write_chunk(digest, payload)
        assert store.read_chunk(digest) == payload
        store.remove_except(())

    assert store.list_digests() == set()
    assert mock.call(digest) not in intern.call_args_list


def test_unreadable_chunk_counts_as_missing_but_is_kept(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)
    store.write_chunk(digest, payload)

    with mock.patch("os.open", side_effect=OSError(errno.EIO, "Input/output error")):
        assert store.read_chunk(digest) is None

    assert store.list_missing_digests([digest]) == [digest]
    assert store.read_chunk(digest) == payload
    assert store.list_missing_digests([digest]) == []


def test_short_read_before_a_bad_sector_deletes_nothing(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    store.write_chunk(digest := compute_digest(payload), payload)

    with mock.patch("os.pread", side_effect=[b"ch", OSError(errno.EIO, "Input/output error")] * 2):
        assert store.read_chunk(digest) is None

    assert store.read_chunk(digest) == payload


def test_verification_reads_the_disk_instead_of_the_page_cache(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)
    store.write_chunk(digest, payload)

    with mock.patch("os.posix_fadvise") as advise:
        store.read_chunk(digest)
        assert advise.call_count == 0
        assert store.read_chunk(digest, DiskCheck()) == payload
        assert advise.call_count == 1


def test_failed_batch_of_small_chunks_leaves_no_file_and_can_be_repeated(tmp_path):
    store = ChunkStore(tmp_path)
    payloads = {compute_digest(content): memoryview(content) for content in (b"a", b"bb", b"ccc")}
    error = OSError(errno.ENOSPC, "no space")

    with mock.patch("os.fsync", side_effect=[None, error]), pytest.raises(OSError, match="space"):
        store.write_small_chunks(payloads)
    assert list(tmp_path.iterdir()) == []
    store.write_small_chunks(payloads)

    assert {digest: store.read_chunk(digest) for digest in store.list_digests()} == payloads


@pytest.mark.parametrize("has_direct_io", [True, False])
@pytest.mark.parametrize("size", [0, 512, ALIGNMENT_BYTES, (2 << 20) + 512])
def test_chunk_of_any_size_and_alignment_is_read_back(tmp_path, monkeypatch, size, has_direct_io):
    store, payload = ChunkStore(tmp_path), memoryview(random.Random(0).randbytes(size + 1))[1:]
    digest, control_file = compute_digest(payload), fcntl.fcntl

    def refuse_direct_io(descriptor, command, flags=0):
        if flags & DIRECT_FLAG:
            raise OSError(errno.EINVAL, "Invalid argument")
        return control_file(descriptor, command, flags)

    def refuse_direct_open(path, flags, *arguments, open_file=os.open, **options):
        if flags & DIRECT_FLAG:
            raise OSError(errno.EINVAL, "Invalid argument")
        return open_file(path, flags, *arguments, **options)

    if not has_direct_io:
        monkeypatch.setattr(os, "open", refuse_direct_open)
        monkeypatch.setattr(fcntl, "fcntl", refuse_direct_io)
    store.write_chunk(digest, payload)
    store.write_chunk(digest, store.read_chunk(digest, DiskCheck()))  # an aligned buffer

    assert (tmp_path / digest).read_bytes() == payload
    assert store.read_chunk(digest, DiskCheck()) == payload


def test_chunks_leave_a_reserve_on_the_disk(tmp_path):
    store, payload = ChunkStore(tmp_path, keeps_reserve=True), memoryview(bytes(1000))
    digest = compute_digest(payload)

    with mock.patch("shutil.disk_usage", return_value=mock.Mock(total=100_000, free=2999)):
        with pytest.raises(OSError, match="No space left"):
            store.write_chunk(digest, payload)
        with pytest.raises(OSError, match="No space left"):
            store.write_small_chunks({digest: payload})
    with mock.patch("shutil.disk_usage", return_value=mock.Mock(total=100_000, free=3000)):
        store.write_chunk(digest, payload)

    assert store.list_digests() == {digest}


def test_garbage_collection_ignores_other_entries(tmp_path):
    (tmp_path / "lost+found").mkdir()

    ChunkStore(tmp_path).remove_except(())

    assert (tmp_path / "lost+found").is_dir()


def test_cancelled_stream_loses_no_job_that_the_writer_has_taken(tmp_path):
    is_released, taken_indexes, finished_indexes = threading.Event(), set(), set()

    def run_job(index):
        is_released.wait()
        finished_indexes.add(index)
        return ()

    async def run_stream(writer):
        for index in range(1000):
            await writer.start_job(lambda index=index: run_job(index), SMALL_CHUNK_BYTES)
            taken_indexes.add(index)

    async def cancel_stream():
        async with open_chunk_writer(ChunkStore(tmp_path)) as writer:
            stream = asyncio.create_task(run_stream(writer))
            for _ in range(1000):
                await asyncio.sleep(0)
            stream.cancel()
            is_released.set()

    asyncio.run(cancel_stream())

    assert 16 < len(taken_indexes) < 100
    assert taken_indexes <= finished_indexes


def test_corrupt_chunk_on_a_read_only_disk_counts_as_missing(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    store.write_chunk(digest := compute_digest(payload), payload)
    (tmp_path / digest).write_bytes(b"other")

    with mock.patch("os.unlink", side_effect=OSError(errno.EROFS, "Read-only file system")):
        assert store.verify_file(digest) == 0

    assert store.list_missing_digests([digest]) == [digest]
