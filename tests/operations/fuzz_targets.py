"""Our parsers as functions of bytes. Each returns, or raises only its documented error.

For coverage-guided fuzzing, install atheris and run, for example:
    python -m tests.operations.fuzz_targets roster -max_total_time=60
"""

import asyncio
import base64
import sys
import tempfile
import zlib
from contextlib import suppress
from pathlib import Path

if __name__ == "__main__":
    import atheris

    atheris.instrument_imports(include=["blockfed", "h11", "tomllib"]).__enter__()

from blockfed.client.connection import Connection
from blockfed.client.token import TOKEN_PREFIX, Invitation, decode_token, encode_token
from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.operator.roster import parse_roster
from blockfed.protocol import evaluation, membership, sites
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Call, Download, Empty, Frame, Peer, Role, Router, Upload
from blockfed.security.authority import encode_public_key, generate_private_key
from blockfed.server.coordinator.api.certificates import _parse_public_key
from blockfed.transport.http.framing import decode_message
from blockfed.transport.http.request_handler import RequestHandler
from blockfed.transport.http.versioning import VERSION_QUERY

MESSAGE_TYPES = (
    *(sites.SubmitRequest, sites.VersionRequest, sites.ChunkRequest, sites.Grant),
    *(evaluation.EvaluationRequest, membership.SigningRequest),
)
QUERY = VERSION_QUERY.encode()
DECLARATION = (
    b'{"update_id":"%b","base":{"number":1,"digest":"%b"},"example_counts":{"a":1},'
    b'"metrics":{"loss":0.5}}' % (b"0" * 32, b"0" * 64)
)
INVITATION = Invitation(
    connection=Connection(federation="a", replicas=(), gateway=("b", 1)),
    ca_pem="c",
    credential_pem="d",
)


class MemoryStream:
    """The part of `TlsStream` that an `RequestHandler` uses."""

    is_turn_over, transferred_bytes, prefix_bytes = False, 0, 0

    def __init__(self, content):
        self.content, self.output = bytearray(content), bytearray()

    def take_bytes(self, size):
        if not 0 <= size <= len(self.content):
            raise RequestError(ErrorCode.UNREACHABLE, "the peer closed the connection")
        content, self.content = bytes(self.content[:size]), self.content[size:]
        return content

    async def read_into(self, buffer):
        buffer[:] = self.take_bytes(len(buffer))

    async def read_until(self, delimiter, description, start=0):
        index = self.content.find(delimiter, start)
        return self.take_bytes(index + len(delimiter) if index >= 0 else -1)

    async def write(self, prefix=b"", payload=b""):
        self.output += prefix + bytes(payload)

    async def write_run(self, pieces, payload_size):
        while pieces:
            await self.write(*pieces.pop(0))

    def take_buffered_bytes(self, size):
        return self.take_bytes(size) if size <= len(self.content) else b""

    def read_statistics(self):
        return None

    def start_watching(self, callback):
        pass

    watch_disconnection = start_watching

    def stop_watching(self):
        pass


def fuzz_request(content):
    async def handle_request(peer, request, frames=None):
        while frames and await frames.read_header():
            await frames.read_payload()
        return Empty()

    async def generate_frames(peer, request):
        yield Frame(0, memoryview(b"a"))

    router, stream = Router(lambda peer: None), MemoryStream(content)
    router.add_call(Call("/call", [Role.SITE], Empty, Empty), handle_request)
    router.add_upload(Upload("/put", [Role.SITE], Empty, Empty), handle_request)
    router.add_download(Download("/get", [Role.SITE], Empty), generate_frames)
    asyncio.run(RequestHandler(router, Peer(Role.SITE, "a", "1"), stream, None).answer_request())
    assert stream.output.startswith(b"HTTP/1.1 ")
    assert b"HTTP/1.1 500 " not in stream.output.removeprefix(b"HTTP/1.1 100 Continue")[:20]
    return bytes(stream.output) if b"HTTP/1.1 200" in stream.output[:50] else None


def fuzz_message(content):
    result = None
    for message_type in MESSAGE_TYPES:
        with suppress(RequestError):
            result = decode_message(message_type, content)
            assert decode_message(message_type, result.encode()) == result
    return result


def fuzz_public_key(content):
    with suppress(RequestError):
        text = content[:1000].decode("latin-1")
        return _parse_public_key(membership.SigningRequest(public_key_pem=text))


def fuzz_token(content):
    with suppress(ConfigurationError):
        return decode_token(content.decode(errors="replace"))


def fuzz_token_payload(content):
    return fuzz_token(TOKEN_PREFIX.encode() + base64.urlsafe_b64encode(zlib.compress(content)))


def fuzz_roster(content):
    with suppress(ConfigurationError):
        entries = parse_roster(content.decode(errors="replace"), ["report", "xray"])
        assert all(Path(entry.name).name == entry.name and entry.modalities for entry in entries)
        return entries


def fuzz_config(content):
    with suppress(ConfigurationError):
        return parse_config(content.decode(errors="replace"))


# By name: the target, which returns None for refused input, and valid inputs to mutate.
TARGETS = {
    "request": (
        fuzz_request,
        [
            b"POST /call?%b HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}" % QUERY,
            b"POST /get?%b HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
            b"2\r\n{}\r\n0\r\n\r\n" % QUERY,
            b"POST /put?%b HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n"
            b"Content-Length: 15\r\n\r\n\2\0\0\0{}\0\0\0\0\1\0\0\0a" % QUERY,
        ],
    ),
    "message": (
        fuzz_message,
        [
            b'{"declaration":%b,"completion":{"upload_id":[1,2],"checksum":3},"wait_while":'
            b'["waiting"],"unreachable_workers":[{"node":"a","host":"b","port":1}]}' % DECLARATION,
            b'{"content":"{}","signature":"%b"}' % (b"0" * 64),
            b'{"number":1,"after":0}',
        ],
    ),
    "public_key": (fuzz_public_key, [encode_public_key(generate_private_key()).encode()]),
    "token": (fuzz_token, [encode_token(INVITATION).encode()]),
    "token_payload": (fuzz_token_payload, [INVITATION.encode()]),
    "roster": (fuzz_roster, [b'Title\nname;modalities;weight\na;"report, xray";1,5\nb;xray\n']),
    "config": (
        fuzz_config,
        [b'name="a"\n[rounds]\nmax_staleness=1\n[[blocks]]\nname="b"\ntensors=["*"]\n'],
    ),
}

if __name__ == "__main__":
    target, seeds = TARGETS[sys.argv.pop(1)]
    with tempfile.TemporaryDirectory() as corpus_directory:
        for index, seed in enumerate(seeds):
            Path(corpus_directory, str(index)).write_bytes(seed)
        atheris.Setup([*sys.argv, corpus_directory], target)
        atheris.Fuzz()
