"""Runs of frames give the same frames as single reads, whatever ends or splits them."""

import asyncio
import random
from contextlib import asynccontextmanager
from itertools import pairwise

import pytest

from blockfed.model.checksum import compute_chunk_checksum
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.transport.http.frame_run import FRAME_HEADER, MIN_PAYLOAD_BYTES
from blockfed.transport.http.framing import ERROR_FRAME_INDEX
from blockfed.transport.http.versioning import VERSION_QUERY
from tests.transport.harness import open_raw_connection, read_raw_reply, start_pair

HEAD = f"POST /upload?{VERSION_QUERY} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
PAYLOAD = random.Random(0).randbytes(MIN_PAYLOAD_BYTES)


def encode_chunks(*contents):
    return b"".join(b"%x\r\n%b\r\n" % (len(content), content) for content in contents)


def encode_frame(index, payload=PAYLOAD):
    return FRAME_HEADER.pack(index, len(payload)) + payload


@asynccontextmanager
async def start_upload(directory, spare_bytes=8 << 20):
    """Yield the connection, a queue of frames or error codes, and counts of buffered frames."""
    results, buffered_counts = asyncio.Queue(), []

    async def store_frames(peer, request, reader):
        try:
            while header := await reader.read_header():
                payload, checksum = await reader.read_checked_payload(spare_bytes)
                assert checksum == compute_chunk_checksum(header.index, payload)
                results.put_nowait((header.index, bytes(payload)))
                buffered_counts.append(len(reader._run.frames))
        except RequestError as error:
            results.put_nowait(error.code)
            raise
        return request

    async with (
        asyncio.timeout(60),
        start_pair(directory, upload=store_frames) as pair,
        open_raw_connection(pair) as (reader, writer),
    ):
        writer.write(HEAD.encode() + encode_chunks(b"\2\0\0\0{}"))
        yield reader, writer, results, buffered_counts


@pytest.mark.parametrize("seed", range(6))
def test_any_chunks_and_records_give_the_same_frames(tmp_path, seed):
    generator = random.Random(seed)
    sizes = generator.choices([0, 5, MIN_PAYLOAD_BYTES, 40_001, 600_000], [1, 1, 6, 6, 1], k=60)
    expected = list(enumerate(map(generator.randbytes, sizes)))

    def split_randomly(content, probability):
        """Split near either end, where a run parses the start of a frame."""
        offset = generator.randint(-25, 25) % len(content) * (generator.random() < probability)
        return [content[a:b] for a, b in pairwise(sorted({0, offset, len(content)}))]

    async def run():
        async with start_upload(tmp_path) as (reader, writer, results, buffered_counts):
            unsent = b""
            for frame in expected:
                for piece in split_randomly(encode_frame(*frame), 0.2):
                    unsent += piece
                    if generator.random() < 0.9 or frame is expected[-1]:
                        for record in split_randomly(encode_chunks(unsent), 0.5):
                            writer.write(record)
                            if generator.random() < 0.3:
                                await asyncio.sleep(0.001)
                        unsent = b""
            writer.write(encode_chunks(b""))

            assert (await read_raw_reply(reader))[0] == 200
            assert [results.get_nowait() for _ in range(results.qsize())] == expected
            assert any(buffered_counts)

    asyncio.run(run())


@pytest.mark.parametrize("ending", ["stall", "close", "invalid_header"])
def test_complete_frames_precede_whatever_ends_their_run(tmp_path, ending):
    last_index = ERROR_FRAME_INDEX if ending == "invalid_header" else 2
    content = encode_chunks(*map(encode_frame, [0, 1, last_index]))

    async def run():
        async with start_upload(tmp_path) as (_, writer, results, buffered_counts):
            writer.write(content[:-100])
            if ending == "close":
                writer.close()

            assert [await results.get() for _ in range(2)] == [(0, PAYLOAD), (1, PAYLOAD)]
            assert buffered_counts == [2, 1]
            if ending == "stall":
                writer.write(content[-100:])
            return await results.get()

    expected = {"stall": (2, PAYLOAD), "close": ErrorCode.UNREACHABLE}
    assert asyncio.run(run()) == expected.get(ending, ErrorCode.BAD_REQUEST)


def test_unvalidated_bytes_are_bounded(tmp_path):
    async def run():
        async with start_upload(tmp_path, 2 * len(PAYLOAD)) as (reader, writer, _, buffered_counts):
            writer.write(encode_chunks(*map(encode_frame, range(10)), b""))
            await read_raw_reply(reader)
            return max(buffered_counts)

    assert asyncio.run(run()) == 2
