"""An update that has a script's digest reaches a leader of release 0.3.1."""

import asyncio
from unittest import mock

from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import SUBMIT_UPDATE, SubmitRequest, UpdateState, UpdateStatus
from blockfed.transport.leader import LeaderClient
from tests.operations.harness import build_declaration


def test_digest_is_omitted_for_a_leader_that_lacks_the_field():
    declaration = build_declaration(VersionId(number=0, digest="0" * 64))
    request = SubmitRequest(declaration=declaration.replace(script_digest="1" * 64))

    async def call_leader(_address, _endpoint, request, _timeout):
        if b"script_digest" in request.encode():
            raise RequestError(ErrorCode.BAD_REQUEST, "declaration.script_digest: unknown key")
        assert request.declaration == declaration
        return UpdateStatus(state=UpdateState.ACCEPTED)

    leader = LeaderClient(
        mock.Mock(call=call_leader), [Address(node="a", host="localhost", port=1)]
    )
    leader.regions.build_choice = mock.AsyncMock(return_value=None)

    assert asyncio.run(leader.call(SUBMIT_UPDATE, request)).state is UpdateState.ACCEPTED
