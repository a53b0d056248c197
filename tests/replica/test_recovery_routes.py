"""A replica's handler of `version accept-loss`."""

import asyncio
from unittest import mock

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.protocol.witnesses import ACCEPT_LOSS, LossAcceptance
from blockfed.server.replica.recovery import add_recovery_routes


def test_refused_request_accepts_no_outdated_disk():
    router, witnesses, coordinator = Router(lambda _: None), mock.Mock(), mock.Mock()
    coordinator.accept_loss.side_effect = RequestError(ErrorCode.BAD_REQUEST, "too low")
    add_recovery_routes(router, witnesses, coordinator)
    _, handle_request = router.routes[ACCEPT_LOSS.path]

    with pytest.raises(RequestError, match="too low"):
        asyncio.run(handle_request(Peer(Role.OPERATOR, "a", ""), LossAcceptance(highest_number=0)))

    witnesses.disk_evidence.accept_outdated_disk.assert_not_called()
