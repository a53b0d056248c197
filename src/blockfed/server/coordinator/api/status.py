"""The snapshot of the cluster that operators see."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from blockfed.concurrency import get_monotonic_time
from blockfed.model.best_versions import Regression
from blockfed.model.evaluation import MAX_METRICS_PER_VERSION
from blockfed.model.ledger import AcceptedUpdate, BlockHealth, HoldReason, Ledger
from blockfed.model.schema import format_names
from blockfed.model.thresholds import REMEDIES, compute_thresholds
from blockfed.model.token_inputs import list_table_alerts
from blockfed.protocol.errors import RequestError
from blockfed.protocol.masks import GET_MASK_LIMITS, MaskLimits
from blockfed.protocol.operators import BlockStatus, ClusterStatus, LostWorker, WorkerStatus
from blockfed.protocol.replicas import ReplicaStatus
from blockfed.protocol.rpc import Address, Empty, Peer
from blockfed.protocol.sites import UpdateState
from blockfed.server.coordinator.api.agreement import list_agreement_alerts
from blockfed.server.coordinator.api.memory_status import list_memory_alerts
from blockfed.server.coordinator.api.region_status import describe_regions, list_region_alerts
from blockfed.server.coordinator.api.study import (
    list_error_alerts,
    list_site_errors,
    list_study_alerts,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import CAPACITY_COMMAND
from blockfed.server.coordinator.replica_status import (
    REPLICA_STATUS_TIMEOUT_SECONDS,
    get_replica_statuses,
)
from blockfed.server.coordinator.rules.example_threshold import Cohort, find_smallest_cohorts
from blockfed.server.coordinator.rules.slow_links import (
    SiteLink,
    list_delay_alerts,
    list_link_alerts,
)
from blockfed.server.coordinator.state.stopping import get_finish_reason

LOST_WORKER_ALERT_SECONDS = 7 * 86_400
ALERT_HOLD_COUNT = 3
FAULT_HOLD_REASONS = (  # one such hold raises an alert
    HoldReason.NON_FINITE_RESULT,
    HoldReason.REGION_POLICY,
    HoldReason.MASK_SUM_WITHHELD,
    HoldReason.INVALID_MASKED_SUM,
    HoldReason.SEALED_SITE_REVOKED,
    HoldReason.SEALED_UPDATE_LOST,
)
ALERT_REGRESSION_COUNT = 5  # as in alerts.yml
MAX_REGRESSION_ALERTS = 5
# A round is overdue once its commit has taken this share of its duration, within the bounds.
OVERDUE_FRACTION = 0.05
MIN_OVERDUE_SECONDS = 5
MAX_OVERDUE_SECONDS = 30


async def get_status(context: LeaderContext, _peer: Peer, _request: Empty) -> ClusterStatus:
    await context.confirm_leadership()
    replicas, mask_replies = await asyncio.gather(
        get_replica_statuses(context.network, context.replicas), _probe_mask_nodes(context)
    )
    state_store = context.state_store
    # An old ledger must not delay the status.
    comparison = await state_store.compare_versions(REPLICA_STATUS_TIMEOUT_SECONDS)
    state, parent = state_store.state, state_store.round.parent
    best_numbers = set(state.best_versions)
    if comparison.is_complete:
        best_numbers = state_store.evaluation_history.select_best_versions(
            comparison, state, parent
        )
    blocks, lost_workers = describe_blocks(context), _find_lost_workers(context)
    mask_nodes = {name: r if isinstance(r, str) else None for name, r in mask_replies.items()}
    regions = describe_regions(context)
    alerts = {
        "round": _list_round_alerts(context)
        + _list_link_alerts(context)
        + list_study_alerts(state_store)
        + _list_capacity_alerts(context, mask_replies.values()),
        "sites": list_error_alerts(state_store),
        "blocks": _list_block_alerts(context, blocks)
        + list_table_alerts(context.layout.schema, state.settings),
        "learning": [
            *list_agreement_alerts(state_store),
            *_list_regression_alerts(context),
            *_list_limit_alerts(state_store.round.parent.ledger),
        ],
        "machines": list_region_alerts(regions)
        + list_memory_alerts(context)
        + list_delay_alerts(context.latest_timing, state.latest.number)
        + _list_machine_alerts(context, replicas, lost_workers, mask_nodes),
    }
    return ClusterStatus(
        federation="/".join(filter(None, [context.federation.name, context.federation.study_name])),
        leader=context.leadership.replica,
        latest=state.latest,
        retained_versions=tuple(state.retained_versions),
        pinned_versions=state.pinned_versions,
        version_names=state.version_names,
        best_versions=tuple(sorted(best_numbers)),
        requested_versions=tuple(state.evaluation_changes.get_open_requests(state.latest.number)),
        report_exclusions=state.evaluation_changes.exclusions,
        rollbacks=comparison.get_rollbacks(state),
        seconds_to_deadline=context.schedule.deadline - get_monotonic_time(),
        waiting_for=None if _get_due_time(context) is None else context.activity,
        overdue_seconds=get_overdue_seconds(context),
        is_paused=state.is_paused,
        is_finished=state_store.is_finished,
        finish_reason=get_finish_reason(state_store),
        site_errors=list_site_errors(state_store),
        is_sealed=state_store.round.is_sealed,
        settings=state.settings.replace(encodings=context.state_store.encodings),
        site_count=len(state_store.sites),
        update_counts=count_updates(context),
        blocks=blocks,
        workers=_describe_workers(context),
        replicas=replicas,
        feature_level=state.feature_level,
        sites_by_release=_group_sites_by_release(context),
        lost_workers=lost_workers,
        regions=regions,
        mask_nodes=mask_nodes,
        weight_capacity=state_store.weight_capacity.value,
        alerts=tuple(alert for group in alerts.values() for alert in group),
        alerts_by_topic={topic: group for topic, group in alerts.items() if group},
    )


async def _probe_mask_nodes(context: LeaderContext) -> dict[str, MaskLimits | str]:
    """Return each node's reply or error code."""

    async def probe_node(address: Address) -> tuple[str, MaskLimits | str]:
        timeout = REPLICA_STATUS_TIMEOUT_SECONDS
        try:
            limits = await context.network.call(address, GET_MASK_LIMITS, Empty(), timeout)
        except RequestError as error:
            return address.node, error.code
        return address.node, limits

    return dict(await asyncio.gather(*map(probe_node, context.federation.mask_nodes)))


def _get_due_time(context: LeaderContext) -> float | None:
    """Return when the round became due, even if the driver is blocked and has not noticed."""
    schedule, is_paused = context.schedule, context.state_store.is_idle
    is_paused = is_paused and not context.state_store.round.is_sealed
    if is_paused and not schedule.is_close_requested:
        return None
    if schedule.due_at is None and not is_paused and schedule.deadline <= get_monotonic_time():
        return schedule.deadline
    return schedule.due_at


def get_overdue_seconds(context: LeaderContext) -> float | None:
    """Return the time since the round became due, once that is longer than a commit should take."""
    if (due_at := _get_due_time(context)) is None:
        return None
    limit = OVERDUE_FRACTION * context.state_store.state.settings.rounds.duration_seconds
    seconds = get_monotonic_time() - due_at
    return seconds if seconds > min(max(limit, MIN_OVERDUE_SECONDS), MAX_OVERDUE_SECONDS) else None


def count_updates(context: LeaderContext) -> dict[str, int]:
    """Return the number of the open round's updates in each state."""
    counts = dict(
        Counter(u.state.value for u in context.updates.uploads_by_site.values() if u.state)
    )
    open_round, refusals = context.state_store.round, context.updates.refusals.values()
    counts[UpdateState.ACCEPTED] = len(open_round.updates)
    counts[UpdateState.REFUSED] = sum(r.round_number == open_round.number for r in refusals)
    return counts


def describe_blocks(context: LeaderContext) -> dict[str, BlockStatus]:
    open_round, settings = context.state_store.round, context.state_store.state.settings
    thresholds = compute_thresholds(context.layout.schema, settings)
    cohorts = _find_cohorts(context, open_round.updates.values())
    last_health = {  # A block of constants never advances, which is no reason for an alert.
        name: health
        for name, health in open_round.parent.ledger.last_round_health.items()
        if name in context.layout.blocks and context.layout.blocks[name].trainable_chunks
    }
    trainer_counts = Counter(  # K applies to a block's parameters and to its buffers separately
        name
        for update in open_round.updates.values()
        for name in update.example_counts.keys() - update.buffer_only_blocks
    )
    stricter_sites: dict[str, dict[int, tuple[str, ...]]] = defaultdict(dict)
    for site, update in (open_round.parent.ledger.updates_by_site | open_round.updates).items():
        for name, minimum in update.min_examples.items():
            if name not in thresholds or minimum > thresholds[name].min_examples:
                stricter_sites[name][minimum] = (*stricter_sites[name].get(minimum, ()), site)
    return {
        name: BlockStatus(
            revision=open_round.parent.manifest.blocks[name].revision,
            min_contributors=settings.get_min_contributors(block.config),
            contributor_count=trainer_counts[name] or open_round.contributor_counts[name],
            last_round=last_health.get(name, BlockHealth()),
            min_examples=thresholds[name].min_examples if name in thresholds else 0,
            example_count=cohorts[name].example_count if name in cohorts else 0,
            stricter_sites=stricter_sites[name],
        )
        for name, block in context.layout.blocks.items()
    }


def _find_cohorts(context: LeaderContext, updates: Iterable[AcceptedUpdate]) -> dict[str, Cohort]:
    store = context.state_store
    return find_smallest_cohorts(context.layout.schema, store.state.settings, updates, store.sites)


def _group_sites_by_release(context: LeaderContext) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for name in sorted(context.state_store.sites):
        groups.setdefault(context.observations.sites[name].release or "unknown", []).append(name)
    return groups


def _describe_workers(context: LeaderContext) -> tuple[WorkerStatus, ...]:
    chunk_counts = {}
    for assignment in context.list_assignments():
        placement = assignment.placement
        for worker, shard in zip(placement.workers, placement.shards, strict=True):
            chunk_counts[worker.worker_id] = len(shard)
    return tuple(
        WorkerStatus(
            address=member.info.address,
            machine=member.info.machine,
            region=member.info.region,
            release=member.info.release,
            is_assigned=worker_id in chunk_counts,
            chunk_count=chunk_counts.get(worker_id, 0),
            staged_memory_bytes=member.report.staged_memory_bytes,
            staged_disk_bytes=member.report.staged_disk_bytes,
        )
        for group in context.groups.values()
        for worker_id, member in group.pool.members.items()
        if member.report
    )


def _find_lost_workers(context: LeaderContext) -> dict[str, LostWorker]:
    return {
        name: worker
        for name, worker in sorted(context.observations.lost_workers.items())
        if worker.credential_id not in context.state_store.state.revoked_credentials
        and time.time() - worker.lost_at < LOST_WORKER_ALERT_SECONDS
    }


def _list_round_alerts(context: LeaderContext) -> list[str]:
    alerts = [] if context.list_assignments() else ["no worker is available"]
    if seconds := get_overdue_seconds(context):
        number = context.state_store.round.number
        alerts.append(f"round {number} is {seconds:.0f} s overdue: it waits for {context.activity}")
    if context.last_error:
        alerts.append(f"a step of the open round failed and was retried: {context.last_error}")
    return alerts


def _list_link_alerts(context: LeaderContext) -> list[str]:
    store, links = context.state_store, {}
    for name, site in store.sites.items():
        telemetry = context.observations.sites[name].telemetry
        # Until its upload is measured, the servers may have been the limit.
        if telemetry and telemetry.link_rate and not context.server_limits.get(name, True):
            links[name] = SiteLink(site.modalities, telemetry.link_rate)
    return list_link_alerts(
        context.layout,
        store.round.parent,
        links,
        store.encodings,
        store.state.settings.rounds.duration_seconds,
        is_masked=context.federation.secure_aggregation is not None,
    )


def _list_capacity_alerts(context: LeaderContext, replies: Iterable[MaskLimits | str]) -> list[str]:
    capacity = context.state_store.weight_capacity.value
    limits = next((reply for reply in replies if isinstance(reply, MaskLimits)), None)
    if limits is None or capacity is None or limits.total_weight_limit <= capacity:
        return []
    return [
        f"the mask service's weight limits total {limits.total_weight_limit:.15g}, above the "
        f"weight capacity of {capacity:.15g}, so blocks can be held; pause the rounds and run "
        f"`blockfed {CAPACITY_COMMAND} {limits.weight_capacity:.15g}`"
    ]


def _list_machine_alerts(
    context: LeaderContext,
    replicas: dict[str, ReplicaStatus | None],
    lost_workers: dict[str, LostWorker],
    mask_nodes: dict[str, str | None],
) -> list[str]:
    alerts = [
        f"{name} is down, on machine {worker.machine}" for name, worker in lost_workers.items()
    ]
    alerts += dict.fromkeys(
        f"{member.info.address.node}: its staging budgets are below the largest possible update "
        f"of {group.pool.table.update_bytes} bytes; raise them"
        for group in context.groups.values()
        for member in group.pool.members.values()
        if not group.pool.can_stage_update(member.info)
    )
    alerts += [
        f"a worker process of {node} restarts repeatedly; if its log has no error, check for "
        "out-of-memory kills, and add memory or worker machines, or lower its staging budget"
        for group in context.groups.values()
        for node in group.pool.list_crash_looping_nodes()
    ]
    alerts += dict.fromkeys(  # the processes of a node share its disk
        f"{member.info.address.node}: {member.report.disk_alert}"
        for member in context.list_members()
        if member.report and member.report.disk_alert
    )
    for name, replica in replicas.items():
        # A replica is briefly behind after each commit.
        faults = replica.replace(is_caught_up=True).list_faults() if replica else ["no answer"]
        alerts += [f"{name}: {fault}" for fault in faults]
    for name, error_code in mask_nodes.items():
        if error_code:
            alerts.append(f"{name} of the mask service is unavailable: {error_code}")
    return alerts


def _list_block_alerts(context: LeaderContext, blocks: dict[str, BlockStatus]) -> list[str]:
    alerts = []
    cohorts = _find_cohorts(context, context.state_store.round.parent.ledger.updates)
    for name, block in blocks.items():
        health = block.last_round
        is_fault = health.hold_reason in FAULT_HOLD_REASONS
        if health.hold_reason is HoldReason.TOO_FEW_EXAMPLES and (cohort := cohorts.get(name)):
            is_raised = cohort.min_examples > block.min_examples
            key = "a site's min_threshold_examples" if is_raised else f"min_examples.{name}"
            alerts.append(
                f"block {name} was held in the last round: {health.hold_reason}. Without the "
                f"largest, the {cohort.site_count} sites that changed {cohort.tensor or 'it'} had "
                f"{cohort.example_count:,} {' '.join([*cohort.modalities, 'examples'])}, and "
                f"{key} is {cohort.min_examples:,}. {REMEDIES}"
            )
        elif health.hold_reason is HoldReason.OUTLIER:
            alerts.append(
                f"block {name} was held in the last round: {health.hold_reason}. The norm or the "
                f"example count of {format_names(health.outlier_sites)} was far above the other "
                "sites'; if it is right, raise max_norm_ratio or max_count_ratio"
            )
        elif is_fault or health.consecutive_holds >= ALERT_HOLD_COUNT:
            alerts.append(
                f"block {name} was held in the last {health.consecutive_holds} rounds: "
                f"{health.hold_reason}"
            )
    return alerts


def find_regressions(context: LeaderContext) -> dict[str, Regression]:
    return context.state_store.evaluation_history.find_regressions(context.state_store.round.parent)


def _list_regression_alerts(context: LeaderContext) -> Iterator[str]:
    regressions = find_regressions(context)
    names = [name for name, r in regressions.items() if r.version_count >= ALERT_REGRESSION_COUNT]
    for name in names[:MAX_REGRESSION_ALERTS]:
        best_version, best_mean, latest_mean, version_count = regressions[name]
        yield (
            f"metric {name!r} was worse than its best in the last {version_count} evaluated "
            f"versions: {latest_mean:.4g}, against {best_mean:.4g} in version {best_version}; "
            "see `blockfed version compare`"
        )
    if other_names := names[MAX_REGRESSION_ALERTS:]:
        yield f"the metrics {format_names(other_names)} are also worse than their best"


def _list_limit_alerts(ledger: Ledger) -> Iterator[str]:
    """Describe what the last round limited without telling any site."""
    if updates := [update for update in ledger.updates if update.limited_counts]:
        blocks = {block for update in updates for block in update.limited_counts}
        yield (
            f"the last round limited the weight of {format_names([u.site for u in updates])} in "
            f"{format_names(blocks)}; raise max_count_ratio to count their examples in full"
        )
    summaries = ledger.evaluations.summaries
    if summaries and len(summaries[max(summaries)]) >= MAX_METRICS_PER_VERSION:
        yield (
            f"version {max(summaries)} has means of only the {MAX_METRICS_PER_VERSION} metrics "
            "that most sites reported; have the sites use the same metric names"
        )
