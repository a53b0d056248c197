"""The handlers that announce authorities and addresses, and record who has adopted them."""

from blockfed.protocol.announcements import Adoption, Announcement, SelfRenewal
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.server.coordinator.api.named_operators import record_operator_adoption
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.term import LeaderTerm


async def get_announcement(term: LeaderTerm, peer: Peer, _: Empty) -> Announcement:
    if peer.role is not Role.WORKER:  # a worker polls, so it needs no write for a current reply
        await term.confirm_leadership()
    return term.state_store.state.announcement


async def set_announcement(term: LeaderTerm, peer: Peer, request: Announcement) -> Empty:
    def change_announcement(state: ClusterState) -> ClusterState:
        old, new = state.announcement.authorities, request.authorities
        if old and new and new.generation <= old.generation:
            allowed_pems = old.certificate_pems, old.certificate_pems[:1]  # a retry, a retirement
            if new.certificate_pems not in allowed_pems:
                detail = "the authority in this operator's directory is outdated"
                raise RequestError(ErrorCode.BAD_REQUEST, detail)
        replicas = request.replicas or state.announcement.replicas
        return state.replace(announcement=Announcement(authorities=new or old, replicas=replicas))

    if authorities := request.authorities:
        command = "authority rotate" if authorities.certificate_pems[1:] else "authority retire"
        action = build_action(peer, command, generation=authorities.generation)
    else:
        action = build_action(peer, "node announce", replicas=request.replicas)
    await term.confirm_leadership()
    await term.state_store.change_state(change_announcement, action)
    return Empty()


async def record_adoption(term: LeaderTerm, peer: Peer, request: Adoption) -> Empty:
    """Record only announced values, so that a site cannot fill the audit log."""
    if peer.role is Role.OPERATOR:
        await record_operator_adoption(term, peer, request)
        return Empty()
    await term.get_enrollment(peer)
    announcement, changes = term.state_store.state.announcement, dict[str, object]()
    if request.authority_generation == announcement.generation:
        changes["authority_generation"] = request.authority_generation
    if announcement.replicas and request.replicas_digest == announcement.replicas.digest:
        changes["replicas_digest"] = request.replicas_digest

    def change_site() -> list[SiteRecord]:
        return [site.replace(**changes)] if (site := term.find_enrollment(peer)) else []

    state_store, action = term.state_store, build_action(peer, "site refresh", **changes)
    await state_store.run_site_request(lambda: state_store.save_sites(change_site, action))
    return Empty()


async def record_renewal(term: LeaderTerm, peer: Peer, request: SelfRenewal) -> Empty:
    action = build_action(peer, "certificate self-renew", **request.model_dump())
    await term.state_store.log_request(action)
    return Empty()
