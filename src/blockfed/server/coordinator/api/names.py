"""The handlers for the names of versions."""

import re

from blockfed.protocol.control import NamingRequest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.sites import VersionNames
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.term import LeaderTerm

MAX_NAME_COUNT = 200
NAME_PATTERN = re.compile(r"(?![0-9]+$)[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


async def get_names(term: LeaderTerm, peer: Peer, _: Empty) -> VersionNames:
    if peer.role is Role.SITE:
        await term.get_enrolled_site(peer)
    await term.confirm_leadership()
    state = term.state_store.state
    requests = state.evaluation_changes.get_open_requests(state.latest.number)
    selected = {state.latest.number, *state.pinned_versions, *state.best_versions, *requests}
    numbers = sorted(state.retained_versions, key=lambda n: (n in selected, n), reverse=True)
    return VersionNames(numbers=state.version_names, retained_numbers=tuple(numbers))


async def set_name(term: LeaderTerm, peer: Peer, request: NamingRequest) -> Empty:
    def change_names(state: ClusterState) -> ClusterState:
        if request.number is not None:
            state.check_retained(request.number)
            _check_name(state, request)
        return state.set_version_name(request.name, request.number)

    await term.confirm_leadership()
    command = "version unname" if request.number is None else "version name"
    action = build_action(peer, command, name=request.name, number=request.number)
    await term.state_store.change_state(change_names, action)
    return Empty()


def _check_name(state: ClusterState, request: NamingRequest) -> None:
    old_number = state.version_names.get(request.name)
    if not NAME_PATTERN.fullmatch(request.name):
        problem = (
            "must have 1 to 64 ASCII letters, digits, '.', '_' or '-', start with a letter or a "
            "digit, and not be an integer"
        )
    elif old_number not in (None, request.number) and not request.may_move:
        problem = f"belongs to version {old_number}, which sites may use; pass --move to change it"
    elif old_number is None and len(state.version_names) >= MAX_NAME_COUNT:
        problem = f"exceeds the limit of {MAX_NAME_COUNT} names; see `blockfed version unname`"
    else:
        return
    raise RequestError(ErrorCode.BAD_REQUEST, f"the name {request.name!r} {problem}")
