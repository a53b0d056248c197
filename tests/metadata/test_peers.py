"""What member b tells member c about the absent member a."""

import asyncio

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.server.metadata.identity import DiskIdentity, IdentityFile
from blockfed.server.metadata.peers import EXCHANGE_IDENTITY, ExchangeReply, PeerGroup
from tests.metadata.harness import create_spec


class ScriptedNetwork:
    def __init__(self):
        self.generations = {}  # of the members that answer

    async def call(self, address, endpoint, request, timeout):
        if address.node not in self.generations:
            raise RequestError(ErrorCode.UNREACHABLE, "timeout")
        identity = DiskIdentity(disk_id=address.node, generation=self.generations[address.node])
        return ExchangeReply(identity=identity, earlier_absent_names=frozenset())


async def exchange_after(directory, exchanges, caller_name, generation):
    network, router = ScriptedNetwork(), Router(check_peer=lambda peer: None)
    group = PeerGroup("b", [create_spec(name) for name in "abc"], network)
    group.identity_file = IdentityFile(directory, has_log=False)
    group.add_routes(router)
    for network.generations in exchanges:
        await group.exchange_identities()
    _, handle_exchange = router.routes[EXCHANGE_IDENTITY.path]
    identity = DiskIdentity(disk_id=caller_name, generation=generation)
    return await handle_exchange(Peer(Role.REPLICA, caller_name, "1"), identity)


@pytest.mark.parametrize(
    ("exchanges", "generation", "expected_names"),
    [
        pytest.param([{"c": 1}, {"c": 2}, {}], 2, {"a"}, id="a_stopped_first"),
        pytest.param([{"a": 1, "c": 1}, {"a": 2, "c": 2}, {}], 2, set(), id="both_at_once"),
        pytest.param([{"c": 1}, {"c": 2}, {"a": 1}, {}], 2, set(), id="a_returned"),
        pytest.param([{"c": 1}, {"c": 2}, {}], 3, set(), id="b_was_cut_off"),
        pytest.param([{"c": 1}, {"c": 2}], 9, set(), id="b_was_paused"),
        pytest.param([{"c": 2}], 2, set(), id="b_restarted"),
    ],
)
def test_absence_is_confirmed_only_after_continuous_contact(
    tmp_path, exchanges, generation, expected_names
):
    reply = asyncio.run(exchange_after(tmp_path, exchanges, "c", generation))

    assert reply.earlier_absent_names == expected_names


def test_replica_outside_member_list_is_refused(tmp_path):
    with pytest.raises(RequestError, match="forbidden: d is not one of the peers"):
        asyncio.run(exchange_after(tmp_path, [], "d", 1))
