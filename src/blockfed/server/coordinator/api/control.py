"""The handlers for pauses, pins, settings, the audit log and snapshots."""

from blockfed.concurrency import run_to_completion
from blockfed.errors import ConfigurationError
from blockfed.model.config import Settings, list_modalities
from blockfed.model.hyperparameters import check_new_values
from blockfed.protocol.control import (
    PauseRequest,
    PinRequest,
    RecentActions,
    SettingsChange,
    Snapshot,
)
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.study import STUDIES_DIRECTORY_NAME
from blockfed.protocol.versioning import PROTOCOL_VERSION, Feature
from blockfed.server.coordinator import records as keys
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.rules.encodings import validate_encodings, validate_ternary
from blockfed.server.coordinator.rules.optimizer_resets import RESET_ARGUMENT
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.observations import CLUSTER_SHARD_KEY
from blockfed.server.coordinator.state.settings import (
    apply_change,
    resolve_mixed_threshold,
    validate_optimizers,
    validate_table_statements,
)
from blockfed.server.metadata.leadership import LEADER_KEY
from blockfed.server.metadata.store import StoreUnavailableError

SNAPSHOT_READ_TIMEOUT_SECONDS = 2  # a snapshot then names every version that may be the best
TRANSIENT_KEY_PREFIXES = (
    LEADER_KEY,
    keys.PLACEMENT_KEY,
    keys.PLACEMENT_PREFIX,
    keys.BATCH_PREFIX,
    keys.ACCEPTANCE_PREFIX,
    keys.FURTHER_ACCEPTANCE_PREFIX,
    keys.MULTIPLIER_PREFIX,
    keys.PERSISTED_PREFIX,
    keys.ACTION_PREFIX,
    keys.EVALUATION_PREFIX,
    keys.INCARNATION_PREFIX,
    keys.TIMING_PREFIX,
    keys.REVOCATION_COUNT_KEY,
    f"{STUDIES_DIRECTORY_NAME}/",  # each study has its own backup
)


async def set_paused(context: LeaderContext, peer: Peer, request: PauseRequest) -> Empty:
    await context.confirm_leadership()  # a deposed leader would find nothing to change
    action = build_action(peer, "round pause" if request.is_paused else "round resume")
    await context.state_store.change_state(
        lambda old: old.replace(is_paused=request.is_paused), action
    )
    context.scheduler_signal.notify()
    return Empty()


async def set_pinned(context: LeaderContext, peer: Peer, request: PinRequest) -> Empty:
    def change_pins(state: ClusterState) -> ClusterState:
        numbers = set(state.pinned_versions) - {request.number}
        if request.is_pinned:
            state.check_retained(request.number)
            numbers.add(request.number)
        return state.replace(pinned_versions=tuple(sorted(numbers)))

    await context.confirm_leadership()
    command = "version pin" if request.is_pinned else "version unpin"
    action = build_action(peer, command, number=request.number)
    await context.state_store.change_state(change_pins, action)
    return Empty()


async def change_settings(context: LeaderContext, peer: Peer, request: SettingsChange) -> Settings:
    """Apply the change to the open round too. Its deadline moves with the round's duration."""
    try:
        check_new_values(request.values)
    except ConfigurationError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, str(error)) from None
    known_modalities = list_modalities(context.layout.schema.blocks)
    action = build_action(peer, "config set", values=request.values)

    def replace_settings(state: ClusterState) -> ClusterState:
        values = {**request.values, **resolve_mixed_threshold(state, request.values)}
        action.arguments.update(build_action(peer, action.command, values=values).arguments)
        old, state = state.settings, apply_change(context.layout, state, values)
        new = state.settings
        validate_table_statements(context.layout, old, state)
        if new.rounds.require_current_bundle:
            state.require_feature(Feature.CODE_BUNDLES)
        if new.encodings and new.encodings != old.encodings:
            is_masked = context.federation.secure_aggregation is not None
            validate_ternary(new.encodings, is_masked)
            workers = (member.info for member in context.list_members() if member.report)
            validate_encodings(context.layout, state, workers)
        if unknown := sorted(new.modalities.keys() - known_modalities):
            detail = f"the modalities {unknown} are not among {known_modalities}"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        if unknown := sorted(
            (new.min_examples.keys() - old.min_examples.keys()).union(new.frozen)
            - context.layout.blocks.keys()
        ):
            raise RequestError(ErrorCode.BAD_REQUEST, f"the model has no shared blocks {unknown}")
        if names := validate_optimizers(context.layout, old, state, request.values):
            action.arguments[RESET_ARGUMENT] = list(names)  # known only under the state's lock
        added_seconds = new.rounds.duration_seconds - old.rounds.duration_seconds
        return state.replace(deadline=state.deadline + added_seconds)

    async def apply_settings() -> None:
        await context.state_store.change_state(replace_settings, action)
        context.schedule.deadline = context.build_schedule().deadline
        context.refresh_update_bytes()
        if any(key.startswith("retention.") for key in request.values):
            await context.state_store.apply_retention()

    await context.confirm_leadership()
    await run_to_completion(apply_settings())  # the caller may disconnect between its two steps
    return context.state_store.state.settings.replace(encodings=context.state_store.encodings)


async def get_recent_actions(context: LeaderContext, _peer: Peer, _request: Empty) -> RecentActions:
    await context.confirm_leadership()
    return RecentActions(
        latest=context.state_store.state.latest, actions=tuple(context.state_store.actions)
    )


async def get_snapshot(context: LeaderContext, _peer: Peer, _request: Empty) -> Snapshot:
    await context.state_store.compare_versions(SNAPSHOT_READ_TIMEOUT_SECONDS)  # without the lock
    async with context.state_store.request_lock, context.state_store.lock:
        try:
            values = await context.state_store.read_values()
        except StoreUnavailableError as error:
            raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
        state, actions = context.state_store.state, tuple(context.state_store.actions)
        state = state.replace(best_versions=await context.state_store.list_best_versions())
        evaluations = tuple(context.state_store.evaluations)
    await context.confirm_leadership()
    if state.feature_level < PROTOCOL_VERSION:  # a restored cluster must wait for these workers
        workers = [member.info for member in context.list_members()]
        workers += context.state_store.list_placed_workers()
        values[CLUSTER_SHARD_KEY] = context.observations.encode_cluster_shard(workers)
    values[keys.STATE_KEY] = state.replace(grant_key="").encode()
    return Snapshot(
        values={
            key: value.decode()
            for key, value in values.items()
            if not key.startswith(TRANSIENT_KEY_PREFIXES)
        },
        actions=actions,
        evaluations=evaluations,
    )
