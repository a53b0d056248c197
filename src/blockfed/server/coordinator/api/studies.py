"""The default study's handlers for the catalog of further studies."""

from blockfed.concurrency import run_all
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.protocol.studies.catalog import (
    PORT_OFFSET_STEP,
    PORT_OFFSETS,
    KnownStudies,
    RunningStudies,
    Study,
    StudyAddition,
    StudyChange,
    StudyList,
)
from blockfed.protocol.study import StudyLocation, StudyRequest
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import SITE_PREFIX, STATE_KEY, ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.deployment.gateway import MAX_PORT
from blockfed.server.metadata.store import StoreUnavailableError


async def list_studies(context: LeaderContext, peer: Peer, _request: Empty) -> StudyList:
    await context.confirm_leadership()
    state = context.state_store.state
    studies = tuple(s for s in state.studies.values() if _is_covered(peer, s.name))
    values = await run_all(_read_value(context, study.path + STATE_KEY) for study in studies)
    states = {DEFAULT_STUDY_NAME: state} if _is_covered(peer, DEFAULT_STUDY_NAME) else {}
    states |= {s.name: ClusterState.decode(v) for s, v in zip(studies, values, strict=True) if v}
    if peer.access and peer.access.study_names:  # an origin names another study
        studies = tuple(study.replace(origin=None) for study in studies)
    return StudyList(
        studies=studies,
        latest_numbers={name: state.latest.number for name, state in states.items()},
        finished_names=tuple(name for name, state in states.items() if state.finish_reason),
    )


async def watch_studies(context: LeaderContext, _: Peer, known: KnownStudies) -> RunningStudies:
    def is_changed() -> bool:
        return (
            tuple(s.study_id for s in context.state_store.state.running_studies) != known.study_ids
        )

    await context.catalog_signal.wait_until(is_changed, POLL_SECONDS)
    if is_changed():  # a deposed leader would stop the newest study's processes
        await context.confirm_leadership()
    return RunningStudies(studies=context.state_store.state.running_studies)


async def open_study(context: LeaderContext, peer: Peer, request: StudyRequest) -> StudyLocation:
    await context.confirm_leadership()
    study = context.state_store.state.studies.get(request.name)
    if not _is_covered(peer, request.name) or (
        peer.role is Role.SITE and not (study and await _is_invited(context, study, peer))
    ):
        detail = f"{peer.role} {peer.name!r} is not invited to a study {request.name!r}"
        raise RequestError(ErrorCode.FORBIDDEN, detail)
    if (study := _get_study(context.state_store.state, request.name)).is_archived:
        detail = f"study {study.name!r} is archived; see `blockfed study archive --undo`"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    return study.location


async def add_study(context: LeaderContext, peer: Peer, addition: StudyAddition) -> Study:
    """It replaces a study that has never started, or restores an archived one."""
    request = addition.study

    def add_entry(state: ClusterState) -> ClusterState:
        state.require_feature(Feature.STUDIES)
        if (current := state.studies.get(request.name)) and current.study_id == request.study_id:
            return state  # a retry
        if current != old:
            raise RequestError(ErrorCode.UNAVAILABLE, f"study {request.name!r} has just changed")
        study = request.replace(port_offset=_select_port_offset(context, request.port_offset))
        return state.replace(
            studies=state.studies | {study.name: study},
            used_port_offsets=(*state.used_port_offsets, study.port_offset),
        )

    await context.confirm_leadership()
    old = context.state_store.state.studies.get(request.name)
    is_restore = old and old.initial_version == request.initial_version
    if request.name == DEFAULT_STUDY_NAME or (
        old
        and old.study_id != request.study_id
        and not (is_restore and old.is_archived)
        and await _read_value(context, old.path + STATE_KEY)
    ):
        remedy = "archive it before its restore" if is_restore else "choose another name"
        raise RequestError(ErrorCode.BAD_REQUEST, f"study {request.name!r} exists; {remedy}")
    if addition.is_dry_run:
        return add_entry(context.state_store.state).studies[request.name]
    fields = request.model_dump(include={"name", "study_id", "initial_version", "origin"})
    command = "study restore" if is_restore else "study create"
    await context.state_store.change_state(add_entry, build_action(peer, command, **fields))
    context.catalog_signal.notify()
    context.request_reconcile()  # from the first study on, the workers need the allow list
    return context.state_store.state.studies[request.name]


async def set_study_state(context: LeaderContext, peer: Peer, request: StudyChange) -> Empty:
    def change_entry(state: ClusterState) -> ClusterState:
        if (study := _get_study(state, request.name)).study_id != request.study_id:
            raise RequestError(ErrorCode.NOT_FOUND, f"a restore has replaced study {study.name!r}")
        study = study.replace(is_archived=request.is_archived)
        return state.replace(studies=state.studies | {study.name: study})

    await context.confirm_leadership()
    action = build_action(peer, "study archive", name=request.name, undo=not request.is_archived)
    await context.state_store.change_state(change_entry, action)
    context.catalog_signal.notify()
    return Empty()


def _is_covered(peer: Peer, study_name: str) -> bool:
    return peer.access is None or peer.access.covers_study(study_name)


def _get_study(state: ClusterState, name: str) -> Study:
    if study := state.studies.get(name):
        return study
    detail = f"there is no study {name!r}; see `blockfed study list`"
    raise RequestError(ErrorCode.NOT_FOUND, detail)


async def _read_value(context: LeaderContext, key: str) -> bytes | None:
    try:
        return await context.state_store.read_value(key)
    except StoreUnavailableError as error:
        raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None


async def _is_invited(context: LeaderContext, study: Study, peer: Peer) -> bool:
    if not (value := await _read_value(context, study.path + SITE_PREFIX + peer.name)):
        return False
    site = SiteRecord.decode(value)
    return site.admits_credential(peer.credential_id) and site.state is not SiteState.REVOKED


def _select_port_offset(context: LeaderContext, requested_offset: int) -> int:
    """No offset is used twice, so a process that has missed a change reaches no other study."""
    used_offsets = (0, *context.state_store.state.used_port_offsets)
    addresses = (*context.replicas, *(member.info.address for member in context.list_members()))
    max_offset = MAX_PORT - max(address.port for address in addresses)
    for offset in [requested_offset] if requested_offset else PORT_OFFSETS:
        if offset <= max_offset and all(abs(offset - o) >= PORT_OFFSET_STEP for o in used_offsets):
            return offset
    detail = (
        f"give a --port-offset of at most {max_offset} that differs by {PORT_OFFSET_STEP} or more "
        f"from each of {sorted(used_offsets)}"
    )
    raise RequestError(ErrorCode.BAD_REQUEST, detail)
