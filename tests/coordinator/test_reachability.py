"""Only a peer that sends probes can show that this replica is unreachable."""

import asyncio
from types import SimpleNamespace

import pytest

from blockfed.concurrency import run_until_first
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.recovery.reachability import Reachability
from blockfed.server.metadata.leadership import LeadershipLostError
from tests.deterministic.test_regressions import run_scenario


@pytest.mark.parametrize("protocol_versions", [(2, 2), (2, 3), (3, 3)], ids=str)
def test_silence_ends_a_term_only_beside_a_peer_that_probes(protocol_versions):
    replicas = [Address(node=f"replica-{i}", host="127.0.0.1", port=i + 1) for i in range(3)]

    async def call_peer(address, *_):
        return SimpleNamespace(protocol_version=protocol_versions[replicas.index(address) - 1])

    async def scenario(_):  # for its virtual time
        reachability = Reachability("replica-0", replicas, SimpleNamespace(call=call_peer), 3)
        has_term_ended = False
        try:
            await run_until_first(
                reachability.run_probes(), reachability.end_unreachable_term(), asyncio.sleep(20)
            )
        except LeadershipLostError:
            has_term_ended = True
        assert has_term_ended == (3 in protocol_versions)

    run_scenario(scenario)
