import asyncio
import os
import shutil
import threading
from types import SimpleNamespace

import pytest

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import SequenceId
from blockfed.server.worker.persistence import MAX_WRITES_PER_CHUNK, PersistedChunks
from tests.deterministic.cluster import create_federation
from tests.deterministic.config import BASE_PROBE

PERSISTED_ID = SequenceId(1, 7)


def start_process(layout, directory, secret="secret"):
    persisted = PersistedChunks(layout, directory, lambda: secret)
    asyncio.run(persisted.scan_files(lambda _: False))
    return persisted


@pytest.fixture
def layout():
    return create_federation(BASE_PROBE)[0].layout


@pytest.fixture
def persisted(layout, tmp_path):
    return start_process(layout, tmp_path)


@pytest.fixture
def frame(layout):
    return Frame(0, memoryview(b"\x07" * layout.chunks[0].max_upload_bytes))


def collect_frames(frames):
    async def collect():
        return [frame async for frame in frames]

    return asyncio.run(collect())


def write_frames(persisted, frames, error=None, encrypt=False):
    async def generate_frames():
        for frame in frames:
            yield frame
        if error:
            raise error

    collect_frames(persisted.write_frames(PERSISTED_ID, generate_frames(), encrypt=encrypt))


@pytest.mark.parametrize("corrupt_index", [0, 1])
def test_new_process_reads_the_intact_copy(persisted, frame, layout, tmp_path, corrupt_index):
    for _ in range(2):
        write_frames(persisted, [frame])
    with sorted(tmp_path.iterdir())[corrupt_index].open("r+b") as file:
        file.write(b"\x00")

    frames = start_process(layout, tmp_path).read_frames(PERSISTED_ID, [frame.index])

    assert collect_frames(frames) == [frame]


@pytest.mark.parametrize("encrypt", [False, True])
def test_encrypted_file_is_readable_only_with_the_secret(
    persisted, frame, layout, tmp_path, encrypt
):
    write_frames(persisted, [frame], encrypt=encrypt)

    def read_frames(secret):
        return collect_frames(
            start_process(layout, tmp_path, secret).read_frames(PERSISTED_ID, [0])
        )

    assert (frame.payload[:16] in next(tmp_path.iterdir()).read_bytes()) != encrypt
    assert read_frames("secret") == [frame]
    assert read_frames("other") == ([] if encrypt else [frame])


def test_no_request_lists_the_directory(persisted, frame, monkeypatch):
    with monkeypatch.context() as patch:
        patch.delattr(os, "listdir")
        write_frames(persisted, [frame])
        listing = asyncio.run(persisted.list_chunks(PERSISTED_ID, verify_checksums=True))
        assert listing.chunk_indexes == (0,)


def test_empty_or_failed_stream_leaves_no_file(persisted, frame, tmp_path):
    write_frames(persisted, [])
    for _ in range(MAX_WRITES_PER_CHUNK + 1):
        with pytest.raises(EOFError):
            write_frames(persisted, [frame], EOFError)

    assert not list(tmp_path.iterdir())


def test_repeated_streams_cannot_fill_the_disk(persisted, frame):
    for _ in range(MAX_WRITES_PER_CHUNK):
        write_frames(persisted, [frame])

    with pytest.raises(RequestError, match="chunk 0 is already persisted"):
        write_frames(persisted, [frame])


def test_files_leave_most_of_the_free_space_to_staging(persisted, frame, monkeypatch):
    write_frames(persisted, [frame])
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=len(frame.payload)))
    asyncio.run(persisted.scan_files(lambda _: False))

    with pytest.raises(RequestError, match=r"storage_full.*free_bytes"):
        write_frames(persisted, [frame])


def test_file_of_a_stream_that_is_cancelled_during_its_creation_is_removed(
    persisted, frame, tmp_path, monkeypatch
):
    is_creating, may_create = threading.Event(), threading.Event()

    def delay_creation(directory):
        is_creating.set()
        may_create.wait(60)
        return directory

    async def generate_frames():
        yield frame

    async def cancel_stream():
        frames = persisted.write_frames(PERSISTED_ID, generate_frames(), encrypt=False)
        task = asyncio.ensure_future(anext(frames))
        await asyncio.to_thread(is_creating.wait, 60)
        await cancel_tasks([task])
        await asyncio.sleep(0.1)  # the stream's own removal finds no file yet
        may_create.set()

    monkeypatch.setattr("blockfed.server.worker.persistence.create_directory", delay_creation)
    asyncio.run(cancel_stream())

    assert list(tmp_path.iterdir())
    asyncio.run(persisted.scan_files(lambda _: True))
    assert not list(tmp_path.iterdir())


def test_stream_may_end_while_its_obsolete_files_are_removed(persisted, frame, tmp_path):
    write_frames(persisted, [frame])
    is_removing, is_written = threading.Event(), threading.Event()

    class BlockingDirectory(type(tmp_path)):
        def unlink(self):
            is_removing.set()
            is_written.wait(60)
            super().unlink()

    async def generate_frames():
        yield frame

    async def end_stream_during_scan():
        stream = persisted.write_frames(PERSISTED_ID, generate_frames(), encrypt=False)
        await anext(stream)
        persisted._has_files = False  # as if the listing had preceded the file's creation
        scan = asyncio.create_task(persisted.scan_files(lambda _: True))
        await asyncio.to_thread(is_removing.wait, 60)
        await anext(stream, None)
        is_written.set()
        await scan

    persisted._directory = BlockingDirectory(tmp_path)
    asyncio.run(end_stream_during_scan())

    assert is_removing.is_set()
    assert len(list(tmp_path.iterdir())) == 1  # of the second stream
