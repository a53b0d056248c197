import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import FrameHeader
from blockfed.protocol.sites import SequenceId
from blockfed.server.worker.staging import Staging
from blockfed.server.worker.upload_handlers import UploadHandlers
from tests.deterministic.cluster import create_federation
from tests.deterministic.config import BASE_PROBE


def stage_chunk(blocks, index, memory_bytes):
    """Return the error code, if any, and whether the worker reports progress."""
    layout = create_federation(BASE_PROBE)[0].layout
    size, staging = layout.blocks["trunk"].chunks[0].size, Staging(memory_bytes, 0, None)
    state = SimpleNamespace(
        shard=SimpleNamespace(chunks=range(len(layout.chunks))),
        info=SimpleNamespace(address="a"),
        get_grant_key=str,
    )
    declaration = SimpleNamespace(
        example_counts=dict.fromkeys(blocks, 1),
        buffer_only_blocks=(),
        encoding=None,
        wide_chunks="",
        update_id="",
        unchanged_mask="",
    )
    claims = SimpleNamespace(site="a", declaration=declaration)
    upload = staging.open_upload(
        SimpleNamespace(upload_id=SequenceId(1, 1), declaration=declaration, claims=claims)
    )
    handlers, error_code = UploadHandlers(layout, state, staging), None
    frames = SimpleNamespace(
        read_checked_payload=lambda _: asyncio.sleep(0, (memoryview(bytes(size)), 0))
    )
    header = FrameHeader(layout.blocks["trunk"].chunks[0].index + index, size, None)
    try:
        asyncio.run(handlers.stage_chunk(upload, header, frames))
    except RequestError as error:
        error_code = error.code
    return error_code, bool(handlers.active_upload_ids or handlers.ingested_bytes)


def test_only_a_staged_chunk_is_progress():
    assert stage_chunk(["trunk"], 0, 1 << 20) == (None, True)
    assert stage_chunk(["trunk"], 0, 0) == (ErrorCode.STORAGE_FULL, False)


@pytest.mark.parametrize(
    ("blocks", "error_code"),
    [(["trunk"], ErrorCode.BAD_REQUEST), (["trunk", "appended"], ErrorCode.STALE_GRANT)],
)
def test_unknown_chunk_is_a_permanent_error_only_if_the_worker_knows_every_block(
    blocks, error_code
):
    assert stage_chunk(blocks, 1000, 1 << 20) == (error_code, False)


@pytest.mark.parametrize(
    ("received_bytes", "failure", "failure_count", "is_active"),
    [
        pytest.param(64 << 10, None, 0, True, id="slow"),
        pytest.param(100, None, 0, False, id="below_minimum"),
        pytest.param(64 << 10, ErrorCode.UNREACHABLE, 4, True, id="aborted_streams"),
        pytest.param(64 << 10, ErrorCode.UNREACHABLE, 16, False, id="repeatedly_aborted"),
        pytest.param(64 << 10, ErrorCode.STORAGE_FULL, 1, False, id="refused"),
    ],
)
def test_partly_received_chunk_is_progress(received_bytes, failure, failure_count, is_active):
    layout = create_federation(BASE_PROBE)[0].layout
    chunk = layout.blocks["trunk"].chunks[0]
    state = mock.Mock(is_upload_obsolete=lambda _: False, shard=mock.Mock(chunks=[chunk.index]))
    declaration = SimpleNamespace(
        example_counts={"trunk": 1}, buffer_only_blocks=(), encoding=None, wide_chunks=""
    )
    claims = SimpleNamespace(delegates=())
    grant = SimpleNamespace(upload_id=SequenceId(1, 1), declaration=declaration, claims=claims)
    handlers = UploadHandlers(layout, state, Staging(0, 0, None))
    read_header = mock.AsyncMock(return_value=FrameHeader(chunk.index, chunk.size, None))
    frames = mock.Mock(transferred_bytes=0, read_header=read_header)

    async def receive_part():
        frames.read_checked_payload = mock.AsyncMock(
            return_value=(memoryview(bytes(chunk.size)), 0),
            side_effect=RequestError(failure, "") if failure is ErrorCode.UNREACHABLE else None,
        )
        for _ in range(failure_count):
            with pytest.raises(RequestError, match=failure):
                await handlers.stage_chunks(None, grant, frames)
        frames.read_checked_payload = lambda _: asyncio.Event().wait()
        task = asyncio.create_task(handlers.stage_chunks(None, grant, frames))
        await asyncio.sleep(0)
        frames.transferred_bytes += received_bytes

        handlers.record_partial_progress()
        assert bool(handlers.active_upload_ids) is is_active
        handlers.active_upload_ids.clear()
        handlers.record_partial_progress()
        assert not handlers.active_upload_ids
        task.cancel()

    asyncio.run(receive_part())
