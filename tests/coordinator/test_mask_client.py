"""The client of the mask service shares requests, and uses the nodes that answer."""

import asyncio

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import Envelope, EnvelopeFaults
from blockfed.protocol.rpc import Address
from blockfed.server.mask_client import MaskClient

NODES = [Address(node=f"mask-{index}", host="unused", port=1) for index in range(3)]


class EchoNetwork:
    """Reports each envelope's header as its fault. A node in `error_codes` fails instead."""

    def __init__(self, *error_codes):
        self.error_codes = dict(zip(NODES, error_codes, strict=False))
        self.requests = []
        self.started = asyncio.Event()

    async def call(self, node, _endpoint, request, _timeout):
        self.requests.append((node.node, len(request.envelopes)))
        self.started.set()
        await asyncio.sleep(0)
        if code := self.error_codes.get(node):
            raise RequestError(code, "injected")
        return EnvelopeFaults(faults=tuple(e.header_json for e in request.envelopes))


def check_envelope(client, text):
    envelope = Envelope(header_json=text, encrypted_seed="0" * 160, signature="0" * 128)
    return asyncio.ensure_future(client.check_envelopes({"site": envelope}))


def test_callers_share_the_next_request_and_get_their_own_results():
    async def scenario():
        client = MaskClient(network := EchoNetwork(), NODES)
        first = check_envelope(client, "0")
        await network.started.wait()
        cancelled, *others = (check_envelope(client, text) for text in "x123")
        await asyncio.sleep(0)
        cancelled.cancel()

        assert await asyncio.gather(first, *others) == [{"site": text} for text in "0123"]
        assert network.requests == [("mask-0", 1), ("mask-0", 4)]

    asyncio.run(scenario())


def test_failed_node_is_tried_last():
    async def scenario():
        client = MaskClient(network := EchoNetwork(ErrorCode.UNREACHABLE), NODES)

        for text in "ab":
            await check_envelope(client, text)

        assert [node for node, _ in network.requests] == ["mask-0", "mask-1", "mask-1"]

    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("second_code", "expected_code"),
    [(ErrorCode.UNREACHABLE, ErrorCode.NO_QUORUM), (ErrorCode.FORBIDDEN, ErrorCode.FORBIDDEN)],
)
def test_refusal_is_permanent_only_from_a_majority(second_code, expected_code):
    async def scenario():
        network = EchoNetwork(ErrorCode.FORBIDDEN, second_code, ErrorCode.UNREACHABLE)
        await check_envelope(MaskClient(network, NODES), "")

    with pytest.raises(RequestError) as error:
        asyncio.run(scenario())

    assert error.value.code is expected_code
