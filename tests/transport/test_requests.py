import asyncio
import random

import numpy as np
import pytest

from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame
from tests.transport.harness import (
    CALL,
    DOWNLOAD,
    EXPECTED_RESULTS,
    UPLOAD,
    Text,
    generate_frames,
    generate_frames_forever,
    read_frames,
    send_request,
    start_pair,
)

pytestmark = pytest.mark.usefixtures("record_loops")

PAYLOAD_SIZES = [1, 0, 7, 16384, 1 << 20, 300_001, MAX_CHUNK_BYTES, 5]
PAYLOADS = [random.Random(size).randbytes(size) for size in PAYLOAD_SIZES]


def test_requests_of_every_kind_alternate_on_one_network(tmp_path):
    async def run():
        async with start_pair(tmp_path) as pair:
            for kind in [*EXPECTED_RESULTS] * 3:
                result = await send_request(pair.network, pair.address, kind)
                assert result == EXPECTED_RESULTS[kind]

    asyncio.run(run())


def test_frames_survive_an_upload_and_a_download(tmp_path):
    stored_payloads = []

    async def store_frames(peer, request, reader):
        while await reader.read_header():
            stored_payloads.append(await reader.read_payload())
        return request

    async def run():
        handlers = {"upload": store_frames, "download": lambda *_: generate_frames(stored_payloads)}
        async with start_pair(tmp_path, **handlers) as pair:
            frames = generate_frames(PAYLOADS)
            reply = await pair.network.upload(pair.address, UPLOAD, Text(text="é"), frames, 10)
            assert reply.text == "é"
            async with pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader:
                assert await read_frames(reader) == list(enumerate(PAYLOADS))

    asyncio.run(run())
    assert all(np.frombuffer(view, np.uint8).ctypes.data % 16 == 0 for view in stored_payloads[2:])


def test_payload_is_read_with_its_checksum(tmp_path):
    async def run():
        async with (
            start_pair(tmp_path, download=lambda *_: generate_frames(PAYLOADS)) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader,
        ):
            for index, payload in enumerate(PAYLOADS):
                await reader.read_header()
                content, checksum = await reader.read_checked_payload(1 << 20)
                assert checksum == compute_chunk_checksum(index, payload)
                assert bytes(content) == payload

    asyncio.run(run())


def test_typed_payload_is_sent_as_bytes_and_unread_payload_is_skipped(tmp_path):
    values = np.arange(100_000, dtype=np.float32)

    async def run():
        payloads = [values, values + 1]
        async with (
            start_pair(tmp_path, download=lambda *_: generate_frames(payloads)) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader,
        ):
            assert await reader.read_header() == (0, values.nbytes, None)
            assert await read_frames(reader) == [(1, payloads[1].tobytes())]
            assert await reader.read_header() is None

    asyncio.run(run())


@pytest.mark.parametrize("kind", EXPECTED_RESULTS)
@pytest.mark.parametrize(
    ("exception", "expected_fields"),
    [
        (RequestError(ErrorCode.NOT_LEADER, "ask r2", "r2"), ("not_leader", "ask r2", "r2")),
        (OSError("secret"), ("internal_error", "/{kind} raised OSError", None)),
        (TimeoutError(), ("internal_error", "/{kind} raised TimeoutError", None)),
    ],
    ids=["request_error", "os_error", "timeout_error"],
)
def test_handler_error_reaches_the_caller(tmp_path, caplog, kind, exception, expected_fields):
    async def raise_error(*arguments):
        raise exception

    async def fail_in_generator(*arguments):
        yield await raise_error()

    async def run():
        async with start_pair(
            tmp_path, call=raise_error, upload=raise_error, download=fail_in_generator
        ) as pair:
            await send_request(pair.network, pair.address, kind)

    with pytest.raises(RequestError) as caught:
        asyncio.run(run())

    code, detail, node = expected_fields
    assert caught.value.args == (code, detail.format(kind=kind), node)
    assert (f"the handler of /{kind} failed" in caplog.text) == (code == "internal_error")


def test_download_error_after_a_frame_is_not_a_clean_end(tmp_path):
    async def fail_late(peer, request):
        yield Frame(4, memoryview(b"data"))
        raise RequestError(ErrorCode.MISSING_STATE, "chunk 5")

    async def run():
        async with (
            start_pair(tmp_path, download=fail_late) as pair,
            pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader,
        ):
            assert await reader.read_header() == (4, 4, None)
            with pytest.raises(RequestError, match="missing_state: chunk 5"):
                await reader.read_header()

    asyncio.run(run())


def test_early_upload_error_reaches_a_client_that_is_still_sending(tmp_path):
    async def refuse_upload(peer, request, reader):
        await reader.read_header()
        await asyncio.sleep(0.05)
        raise RequestError(ErrorCode.STALE_GRANT, "expired")

    async def run():
        async with start_pair(tmp_path, upload=refuse_upload) as pair:
            for _ in range(5):
                frames = generate_frames_forever()
                with pytest.raises(RequestError, match="stale_grant: expired"):
                    await pair.network.upload(pair.address, UPLOAD, Text(), frames, 10)

    asyncio.run(run())


@pytest.mark.parametrize("exception", [OSError("disk"), TimeoutError(), ValueError()], ids=repr)
def test_producer_exception_propagates_and_the_handler_sees_no_clean_end(tmp_path, exception):
    async def run():
        has_started, has_ended, results = asyncio.Event(), asyncio.Event(), []

        async def produce_frames():
            yield Frame(0, memoryview(b"a"))
            await has_started.wait()
            raise exception

        async def receive_frames(peer, request, reader):
            has_started.set()
            try:
                results.append(await read_frames(reader))
            finally:
                has_ended.set()

        async with start_pair(tmp_path, upload=receive_frames) as pair:
            with pytest.raises(type(exception)) as caught:
                await pair.network.upload(pair.address, UPLOAD, Text(), produce_frames(), 10)
            await asyncio.wait_for(has_ended.wait(), 10)
        assert caught.value is exception
        assert results == []

    asyncio.run(run())


def test_abandoned_download_closes_its_handler_and_leaves_the_network_usable(tmp_path):
    async def run():
        is_closed = asyncio.Event()

        async def send_forever(peer, request):
            try:
                while not request.text:
                    yield Frame(9, memoryview(bytes(1 << 20)))
                yield Frame(0, memoryview(b"a"))
            finally:
                is_closed.set()

        async with start_pair(tmp_path, download=send_forever) as pair:
            async with pair.network.download(pair.address, DOWNLOAD, Text(), 10) as reader:
                await reader.read_header()
            await asyncio.wait_for(is_closed.wait(), 10)
            assert await send_request(pair.network, pair.address, "download") == [(0, b"a")]

    asyncio.run(run())


def test_oversized_message_and_frames_are_refused(tmp_path):
    def generate_oversized_frame(*arguments):
        return generate_frames([bytes(MAX_CHUNK_BYTES + 1)])

    async def run():
        async with start_pair(tmp_path, download=generate_oversized_frame) as pair:
            network, address = pair.network, pair.address
            with pytest.raises(RequestError, match=r"too_large: .*limit of 1000"):
                await network.call(address, CALL, Text(text="a" * 1000), 10)
            with pytest.raises(RequestError, match="too_large: frame 0"):
                await network.upload(address, UPLOAD, Text(), generate_oversized_frame(), 10)
            with pytest.raises(RequestError, match="too_large: frame 0"):
                await send_request(network, address, "download")

    asyncio.run(run())
