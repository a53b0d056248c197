"""Removes an etcd voter without lowering the quorum below a majority of the configured members."""

from collections.abc import Mapping

from blockfed.server.metadata.gateway import EtcdGateway
from blockfed.server.metadata.messages import EtcdMember


async def remove_member(
    gateway: EtcdGateway, member: EtcdMember, peer_urls: Mapping[str, str]
) -> None:
    """Remove `member`. `peer_urls` are those of all configured members, by name.

    From an even number of voters, a removal lowers the quorum, and an addition does not raise it.
    So a missing member first gets a placeholder, a voter that never starts, until it rejoins.
    """
    members = await gateway.list_members()
    voters = [other for other in members if not other.is_learner]
    if not member.is_learner and len(voters) % 2 == 0 and len(voters) < len(peer_urls):
        vacant_url = next(
            url
            for name, url in peer_urls.items()
            if not any(voter.name == name or url in voter.peer_urls for voter in voters)
        )
        for learner in members:
            if vacant_url in learner.peer_urls:
                await gateway.remove_member(learner.member_id)
        await gateway.add_voter(vacant_url)
    await gateway.remove_member(member.member_id)
