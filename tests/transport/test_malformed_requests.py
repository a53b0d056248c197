import asyncio
import json
import random
import struct

import pytest

from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.transport.http import server
from blockfed.transport.http.versioning import VERSION_QUERY
from tests.transport.harness import (
    EXPECTED_RESULTS,
    Text,
    encode_request,
    open_raw_connection,
    read_frames,
    read_raw_reply,
    send_request,
    start_pair,
)

MESSAGE = struct.pack("<I", 2) + b"{}"
CHUNKED_HEAD = (
    f"POST /upload?{VERSION_QUERY} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
).encode()


def encode_frame(size, payload=b""):
    return struct.pack("<II", 3, size) + payload


CASES = {
    "unknown_path": (encode_request("/other", b"{}"), 404, "POST /other"),
    "get": (b"GET /call HTTP/1.1\r\nHost: a\r\n\r\n", 404, "GET /call"),
    "no_version": (encode_request("/call", b"{}", query=""), 400, "runs blockfed 0.1.0"),
    "invalid_version": (encode_request("/call", b"{}", query="protocol=x"), 400, "invalid version"),
    "invalid_json": (encode_request("/call", b"{"), 400, "Invalid JSON"),
    "invalid_utf8": (encode_request("/call", b'{"text":"\xff"}'), 400, "Invalid JSON"),
    "deep_json": (encode_request("/call", b"[" * 999), 400, "Invalid JSON"),
    "unknown_key": (encode_request("/download", b'{"txt":""}'), 400, "txt: unknown key"),
    "large_call": (encode_request("/call", b"", 1 << 40), 413, "limit of 1000"),
    "large_message": (encode_request("/upload", b"\xff" * 4, 1 << 40), 413, "limit of 1000"),
    "large_frame": (
        encode_request("/upload", MESSAGE + encode_frame(MAX_CHUNK_BYTES + 1), 1 << 40),
        413,
        "frame 3",
    ),
    "empty_upload": (encode_request("/upload", b""), 400, "0 of the 4 bytes of the message length"),
    "short_message": (encode_request("/upload", MESSAGE[:-1]), 400, "1 of the 2 bytes"),
    "short_header": (encode_request("/upload", MESSAGE + b"abc"), 400, "a frame header"),
    "short_payload": (
        encode_request("/upload", MESSAGE + encode_frame(9, b"ab")),
        400,
        "2 of the 9 bytes of a frame payload",
    ),
    "not_http": (b"hello\r\n\r\n", 400, "invalid HTTP head"),
    "http_1_0": (b"POST /call HTTP/1.0\r\n\r\n", 400, "must be 1.1"),
    "large_head": (b"POST /" + b"a" * 100_000, 413, "the HTTP head"),
    "negative_length": (encode_request("/call", b"", -1), 400, "Content-Length"),
    "compressed": (CHUNKED_HEAD.replace(b"chunked", b"gzip"), 400, "Transfer-Encoding"),
    "invalid_chunk_size": (CHUNKED_HEAD + b"-1\r\n", 400, "invalid HTTP chunk size"),
    "overlong_chunk": (CHUNKED_HEAD + b"1\r\nab\r\n", 400, "after an HTTP chunk"),
}


@pytest.mark.parametrize(
    ("request_bytes", "expected_status", "expected_detail"), CASES.values(), ids=CASES
)
def test_malformed_request_is_refused_with_its_cause(
    tmp_path, request_bytes, expected_status, expected_detail
):
    async def run():
        async with start_pair(tmp_path) as pair, open_raw_connection(pair) as (reader, writer):
            writer.write(request_bytes)
            reply = await read_raw_reply(reader)
            assert (
                await send_request(pair.network, pair.address, "call") == EXPECTED_RESULTS["call"]
            )
            return reply

    status, body = asyncio.run(run())

    assert status == expected_status
    assert expected_detail in json.loads(body)["detail"]


@pytest.mark.parametrize("seed", range(5))
def test_frames_are_independent_of_chunk_and_record_boundaries(tmp_path, seed):
    generator = random.Random(seed)
    payloads = [generator.randbytes(generator.choice([0, 5, 3000, 400_000])) for _ in range(8)]
    body = MESSAGE + b"".join(encode_frame(len(payload), payload) for payload in payloads)

    def split_randomly(content):
        while content:
            size = generator.choice([1, 3, 11, 5000, 70_000])
            yield content[:size]
            content = content[size:]

    async def compare_replies(peer, request, reader):
        return Text(text=str(await read_frames(reader) == [(3, payload) for payload in payloads]))

    async def run():
        chunks = b"".join(b"%X;a=b\r\n%b\r\n" % (len(c), c) for c in split_randomly(body))
        async with (
            start_pair(tmp_path, upload=compare_replies) as pair,
            open_raw_connection(pair) as (reader, writer),
        ):
            for piece in split_randomly(CHUNKED_HEAD + chunks + b"0\r\n\r\n"):
                writer.write(piece)
                await asyncio.sleep(0)
            return await read_raw_reply(reader)

    assert asyncio.run(run()) == (200, b'{"text":"True"}')


def test_caller_that_stalls_in_the_body_is_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "STALL_TIMEOUT_SECONDS", 0.5)

    async def run():
        async with start_pair(tmp_path) as pair, open_raw_connection(pair) as (reader, writer):
            writer.write(encode_request("/upload", MESSAGE + encode_frame(9, b"ab"), 100))
            _, body = await read_raw_reply(reader)
            assert b"no progress for 0.5 s" in body
            assert await asyncio.wait_for(reader.read(), 10) == b""

    asyncio.run(run())
