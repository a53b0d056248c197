import asyncio
from unittest import mock

from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.server.metadata import peers
from blockfed.server.metadata.identity import DiskIdentity
from blockfed.server.metadata.messages import EtcdMember
from blockfed.server.metadata.peers import AdmissionRequest, MemberSpec, PeerGroup


def test_learner_that_blocks_another_rejoin_is_removed_after_a_growing_timeout():
    specs = [
        MemberSpec(
            address=Address(node=name, host="127.0.0.1", port=1),
            etcd_peer_port=port,
            etcd_client_port=1,
        )
        for port, name in enumerate(("voter", "stuck", "joining"), start=1)
    ]

    async def create_group():
        return PeerGroup("voter", specs, None)

    group = asyncio.run(create_group())
    group.absent_names, group.identity_file = set(), mock.Mock(identity=DiskIdentity())

    def is_learner_removed(member_id, now):
        learner = EtcdMember(ID=member_id, peerURLs=[specs[1].peer_url], isLearner=True)
        group.gateway = gateway = mock.AsyncMock()
        gateway.list_members.return_value, gateway.add_learner.return_value = [learner], []
        request = AdmissionRequest(peer_url=specs[2].peer_url)
        with mock.patch.object(peers, "get_monotonic_time", return_value=now, create=True):
            asyncio.run(group._handle_admission(Peer(Role.REPLICA, "joining", ""), request))
        return gateway.remove_member.called

    assert [is_learner_removed(1, now) for now in (0, 19, 20)] == [False, False, True]
    assert [is_learner_removed(2, now) for now in (100, 139, 140)] == [False, False, True]
