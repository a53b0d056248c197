import asyncio
import time
from unittest import mock

from blockfed.client.revocations import store_revocations
from blockfed.protocol.membership import RevocationList
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.replica import revocations
from tests.support import wait_until_async


def test_replica_repeats_a_replaced_key_until_the_state_has_it(tmp_path, monkeypatch):
    """A leader whose clock is ahead acknowledges the list, but drops the key as expired."""
    monkeypatch.setattr(revocations, "RETRY_SECONDS", 0)
    replacements = {"old": ("new", int(time.time()) + 1000)}
    stored = RevocationList(revoked_credentials=("old",), key_replacements=replacements)
    store_revocations(tmp_path, stored)
    state = mock.Mock(revoked_credentials=(), revocations=RevocationList())
    peer, leader = Peer(Role.REPLICA, "replica", "0" * 16), mock.AsyncMock()
    synchronizer = revocations.RevocationSynchronizer(
        tmp_path, peer, mock.Mock(state=state), leader
    )

    async def wait_for_repetitions():
        task = asyncio.create_task(synchronizer.run())
        await wait_until_async(lambda: leader.call.call_count >= 2)
        task.cancel()

    asyncio.run(wait_for_repetitions())

    assert leader.call.call_args.args[1] == stored
