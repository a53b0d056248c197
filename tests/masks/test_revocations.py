"""The mask service refuses the keys that the federation has revoked."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from blockfed.protocol import masks
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.server.coordinator import revocations
from blockfed.transport.tls import Credentials
from tests.masks.harness import TIMEOUT
from tests.support import wait_until


def issue_key(service, directory, role, credential_id):
    directory.mkdir()
    authority = CertificateAuthority(service.cluster.federation_directory / "authority")
    authority.issue_credentials(Peer(role, "copied", credential_id), directory)
    return directory


def is_refused_as_revoked(send_request):
    try:
        send_request()
    except RequestError as error:
        return "is revoked" in error.detail
    return False


def test_revoked_replica_key_seals_no_round_even_after_a_restart(service, tmp_path):
    directory = issue_key(service, tmp_path / "key", Role.REPLICA, "replica-key")

    def call_node(node, endpoint, request):
        return service.send_request(
            directory, lambda network: network.call(node.address, endpoint, request, TIMEOUT)
        )

    def is_key_refused():
        node, request = service.cluster.mask_nodes[0], masks.Envelopes(envelopes=())
        return is_refused_as_revoked(lambda: call_node(node, masks.CHECK_ENVELOPES, request))

    assert not is_key_refused()
    service.cluster.operator.revoke_credentials("copied", ["replica-key"], TIMEOUT)
    wait_until(is_key_refused)
    for node in service.cluster.mask_nodes:
        node.kill()
        node.start()

    request = masks.SealRequest(round_number=900, envelopes=service.build_envelopes(3), sections=())
    for node in service.cluster.mask_nodes:
        with pytest.raises(RequestError, match="is revoked"):
            call_node(node, masks.SEAL_ROUND, request)


def test_revoked_worker_key_reads_no_mask_sum(service, number):
    service.seal_round(number, service.build_envelopes(3))
    assert service.read_sums(number)
    worker = Credentials(service.cluster.workers[0].directory).peer

    service.cluster.operator.revoke_credentials(worker.name, [worker.credential_id], TIMEOUT)

    for index in range(len(service.cluster.mask_nodes)):
        wait_until(
            lambda i=index: is_refused_as_revoked(lambda: service.read_sums(number, node_index=i))
        )


def test_leader_repeats_the_revocations_for_a_service_with_a_new_key(monkeypatch):
    monkeypatch.setattr(revocations, "REPEAT_SECONDS", 0)
    state = SimpleNamespace(revoked_credentials=("id",), revocations=None)
    network = mock.Mock(call=mock.AsyncMock(side_effect=[None, EOFError("second request")]))
    sending = revocations.send_mask_revocations(network, SimpleNamespace(state=state), None)

    with pytest.raises(EOFError, match="second request"):
        asyncio.run(asyncio.wait_for(sending, TIMEOUT))
