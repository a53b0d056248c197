"""The handlers for the registry of named operators."""

from pydantic import JsonValue

from blockfed.protocol.announcements import Adoption
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.operators import OperatorList, OperatorRecord
from blockfed.protocol.rpc import Empty, Peer
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.term import LeaderTerm

ADD_COMMAND = "operator add"
MAX_OPERATOR_COUNT = 100  # each commit rewrites their records with the cluster's state


async def list_operators(term: LeaderTerm, _peer: Peer, _request: Empty) -> OperatorList:
    await term.confirm_leadership()
    records = term.state_store.state.active_operators
    return OperatorList(operators=tuple(records[name] for name in sorted(records)))


async def add_operator(term: LeaderTerm, peer: Peer, record: OperatorRecord) -> Empty:
    def add_record(state: ClusterState) -> ClusterState:
        records = state.active_operators
        if records.get(record.name) == record:  # a retry
            return state
        if record.name.lower() in map(str.lower, [peer.name, *records]):
            detail = f"operator {record.name!r} exists; choose another name, or revoke it first"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        if len(records) >= MAX_OPERATOR_COUNT:
            detail = f"a federation has at most {MAX_OPERATOR_COUNT} named operators; revoke one"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        return state.set_operator(record)

    await term.confirm_leadership()
    action = build_action(peer, ADD_COMMAND, **record.model_dump())
    await term.state_store.change_state(add_record, action)
    return Empty()


async def record_operator_adoption(term: LeaderTerm, peer: Peer, adoption: Adoption) -> None:
    """Record that `peer` holds the announced generation's certificate, or addresses, once."""

    def adopt_announcement(state: ClusterState) -> ClusterState:
        record, announcement = get_operator(state, peer), state.announcement
        changes: dict[str, JsonValue] = {}
        if record.authority_generation < adoption.authority_generation == announcement.generation:
            changes["authority_generation"] = adoption.authority_generation
        digest = announcement.replicas and announcement.replicas.digest
        if record.replicas_digest != adoption.replicas_digest == digest:
            changes["replicas_digest"] = adoption.replicas_digest
        action.arguments.update(changes)
        return state.set_operator(record.replace(**changes)) if changes else state

    action = build_action(peer, "operator refresh")
    if adopt_announcement(term.state_store.state) is not term.state_store.state:
        await term.state_store.change_state(adopt_announcement, action)


def get_operator(state: ClusterState, peer: Peer) -> OperatorRecord:
    """Refuse a certificate that `operator list` would not show, as after a restore."""
    record = state.operators.get(peer.name)
    if record is None or record.credential_id != peer.credential_id:
        detail = f"operator {peer.name!r} is not registered; repeat `blockfed operator add`"
        raise RequestError(ErrorCode.FORBIDDEN, detail)
    return record
