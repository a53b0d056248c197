"""Decides which version finishes the study. See journal/study-end.md."""

import asyncio
import contextlib
import time

from blockfed.model.best_versions import (
    group_by_metric,
    resolve_sign,
    select_comparable,
)
from blockfed.model.manifest import FinishReason
from blockfed.model.site_comparison import VersionComparer
from blockfed.protocol.errors import RequestError
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.evaluations import (
    COMMIT_READ_TIMEOUT_SECONDS,
    select_lineage,
)
from blockfed.server.coordinator.state.state_store import StateStore

SECONDS_PER_HOUR = 3600


def find_spent_budget(state: ClusterState, round_count: int) -> FinishReason | None:
    limits, now = state.settings.stopping, time.time()
    if limits.max_rounds and round_count >= limits.max_rounds:
        return FinishReason.MAX_ROUNDS
    if limits.max_hours and now - (state.started_at or now) >= limits.max_hours * SECONDS_PER_HOUR:
        return FinishReason.MAX_HOURS
    return None


def get_finish_reason(store: StateStore) -> str | None:
    """Return why the study is finished or finishing, whatever the open round adds."""
    round_count = store.round.parent.manifest.round_count
    return store.state.finish_reason or find_spent_budget(store.state, round_count)


def is_transition_due(store: StateStore) -> bool:
    """Return whether the open round must close now, to finish or to resume the study.

    It also closes if the finish awaits only updates that no earlier round than the next can accept.
    """
    if store.round.parent.manifest.finish_reason:
        return not store.state.finish_reason
    return bool(get_finish_reason(store)) and all(
        site in store.round.updates or store.round.is_deferred(site)
        for site in store.list_awaited_sites()
    )


async def select_finish_reason(store: StateStore, round_count: int) -> str | None:
    """Return the reason in the open round's version, whose manifest has `round_count`."""
    reason = store.state.finish_reason or find_spent_budget(store.state, round_count)
    if not reason and store.state.settings.stopping.metric:
        with contextlib.suppress(TimeoutError, RequestError):  # the next commit asks again
            async with asyncio.timeout(2 * COMMIT_READ_TIMEOUT_SECONDS):
                reason = FinishReason.NO_IMPROVEMENT if await _has_plateau(store) else None
    return None if reason and store.list_awaited_sites() else reason


async def _has_plateau(store: StateStore) -> bool:
    """Only evaluated rounds that advanced a block count, from the best version or a resume."""
    state = store.state
    limits = state.settings.stopping
    if not (limits.metric and limits.max_rounds_without_improvement):
        return False
    comparison = await store.compare_versions(COMMIT_READ_TIMEOUT_SECONDS)
    if comparison.is_timed_out or not (rollbacks := comparison.rollbacks):
        return False
    all_series = group_by_metric(select_lineage(comparison.summaries, rollbacks))
    if not (series := select_comparable(all_series.get(limits.metric, {}))):
        return False
    sign = resolve_sign(limits.metric, None, limits)
    first_number = VersionComparer(all_series[limits.metric], sign).find_optimum(series)
    if not rollbacks.is_discarded(state.resumed_number):
        first_number = max(first_number, state.resumed_number)
    first, last = [
        (await store.history.read_version(n)).manifest for n in (first_number, max(series))
    ]
    return last.round_count - first.round_count >= limits.max_rounds_without_improvement
