"""A peer that answers but never calls shows that this replica is unreachable."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from blockfed.concurrency import run_until_first
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.recovery.reachability import Reachability
from blockfed.server.metadata.leadership import LeadershipLostError
from tests.deterministic.test_regressions import run_scenario


def test_silence_ends_a_term_while_peers_answer():
    replicas = [Address(node=f"replica-{i}", host="127.0.0.1", port=i + 1) for i in range(3)]

    async def scenario(_):  # for its virtual time
        reachability = Reachability("replica-0", replicas, SimpleNamespace(call=AsyncMock()), 3)
        with pytest.raises(LeadershipLostError):
            await run_until_first(
                reachability.run_probes(), reachability.end_unreachable_term(), asyncio.sleep(20)
            )

    run_scenario(scenario)
