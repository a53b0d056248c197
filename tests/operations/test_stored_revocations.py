"""A replica refuses the keys in its `revocations.json` before its state has them again."""

from types import SimpleNamespace

import pytest

from blockfed.client.revocations import store_revocations
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import RevocationList
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.server.replica.revocations import RevocationSynchronizer


def test_first_request_after_a_start_from_an_old_disk_is_refused(tmp_path):
    store_revocations(tmp_path, RevocationList(revoked_credentials=("stolen",)))
    checked_peers = []
    router = Router(checked_peers.append)  # as with a state from before the revocation
    replica = SimpleNamespace(router=router)
    RevocationSynchronizer(tmp_path, Peer(Role.REPLICA, "replica-0", "id"), replica, None)

    with pytest.raises(RequestError, match="is revoked"):
        router.check_peer(Peer(Role.SITE, "a", "stolen"))
    router.check_peer(other := Peer(Role.SITE, "b", "valid"))
    assert checked_peers == [other]
