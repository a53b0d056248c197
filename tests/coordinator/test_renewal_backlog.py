"""Many sites' simultaneous renewals, whose callers time out, delay no other request."""

import asyncio
import time
from functools import partial
from unittest import mock

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import SigningRequest, SiteRecord, SiteState
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.coordinator.api.certificates import renew_certificate
from blockfed.server.coordinator.term import LeaderTerm
from tests.coordinator.test_store_limits import CheckedLeadership, create_state_store
from tests.virtual_time import run_in_virtual_time

WRITE_SECONDS = 1
SITE_COUNT = 50


class SlowLeadership(CheckedLeadership):
    async def write_transaction(self, transaction):
        await asyncio.sleep(WRITE_SECONDS)
        return await super().write_transaction(transaction)


class Renewals:
    def __init__(self):
        self.state_store = create_state_store(SlowLeadership())
        self._context = mock.AsyncMock(state_store=self.state_store, request_reconcile=mock.Mock())
        self._context.find_enrollment = partial(LeaderTerm.find_enrollment, self._context)
        self._authority = mock.Mock(generation=0, sign_replacement=lambda *_: b"certificate")
        key = ec.generate_private_key(ec.SECP256R1()).public_key()
        pem = key.public_bytes(
            serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
        )
        self._request = SigningRequest(public_key_pem=pem.decode())

    def start_renewal(self, index):
        expires_at = int(time.time()) + 3600
        peer = Peer(Role.SITE, f"s{index}", f"{index}", key_id=f"old{index}", expires_at=expires_at)
        site = SiteRecord(name=peer.name, credential_id=peer.credential_id, modalities=())
        self.state_store.registry[peer.name] = site
        renewal = renew_certificate(self._authority, self._context, peer, self._request)
        return asyncio.create_task(renewal)

    async def pause_rounds(self):
        async with asyncio.timeout(3 * WRITE_SECONDS):
            await self.state_store.change_state(lambda state: state.replace(is_paused=True), None)


def test_operator_and_stored_retry_do_not_wait_for_other_renewals():
    async def run_scenario():
        renewals = Renewals()
        await renewals.start_renewal(0)
        tasks = [renewals.start_renewal(index) for index in range(1, SITE_COUNT)]
        await asyncio.sleep(WRITE_SECONDS / 2)

        await asyncio.wait_for(renewals.start_renewal(0), WRITE_SECONDS / 10)
        await renewals.pause_rounds()

        await asyncio.gather(*tasks)
        assert len(renewals.state_store.state.key_replacements) == SITE_COUNT

    run_in_virtual_time(run_scenario())


def test_renewals_of_disconnected_callers_leave_the_queue():
    async def run_scenario():
        renewals = Renewals()
        tasks = [renewals.start_renewal(index) for index in range(SITE_COUNT)]
        await asyncio.sleep(WRITE_SECONDS / 2)
        for task in tasks:
            await cancel_tasks([task])

        await asyncio.wait_for(renewals.start_renewal(SITE_COUNT), 2 * WRITE_SECONDS)

        assert renewals.state_store.state.key_replacements.keys() == {"old0", f"old{SITE_COUNT}"}

    run_in_virtual_time(run_scenario())


def test_site_that_is_revoked_while_it_waits_gets_no_certificate():
    async def run_scenario():
        renewals = Renewals()
        first, second = map(renewals.start_renewal, range(2))
        await asyncio.sleep(WRITE_SECONDS / 2)
        registry = renewals.state_store.registry
        registry["s1"] = registry["s1"].replace(state=SiteState.REVOKED)

        await first
        with pytest.raises(RequestError, match="revoked"):
            await second
        assert renewals.state_store.state.key_replacements.keys() == {"old0"}

    run_in_virtual_time(run_scenario())
