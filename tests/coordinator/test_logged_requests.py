"""Which repeated requests enter the audit log."""

import asyncio

import pytest

from blockfed.protocol.rpc import Peer, Role
from blockfed.server.coordinator.records import EXTEND_COMMAND
from blockfed.server.coordinator.state.audit import build_action
from tests.coordinator.test_store_limits import CheckedLeadership, create_state_store


@pytest.mark.parametrize(
    ("command", "expected"), [(EXTEND_COMMAND, "aba"), ("version rollback", "ab")]
)
def test_last_logged_extension_is_the_last_attempt(command, expected):
    state_store, operator = create_state_store(CheckedLeadership()), Peer(Role.OPERATOR, "o", "")

    async def log_requests():
        for value in "aabaa":
            await state_store.log_request(build_action(operator, command, value=value))

    asyncio.run(log_requests())

    assert "".join(action.arguments["value"] for action in state_store.actions) == expected
