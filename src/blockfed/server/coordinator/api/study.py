"""The handlers that finish and resume the study and record sites' errors, and their alerts."""

import time

from blockfed.model.schema import format_names
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import POLL_SECONDS
from blockfed.protocol.study import ErrorReport, FinishProgress, FinishRequest, SiteError
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import FINISH_COMMAND, RESUME_COMMAND, ClusterState
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.state.stopping import find_spent_budget, get_finish_reason

MAX_SITE_ERROR_COUNT = 100  # the cluster's state is one etcd value
SITE_ERROR_SECONDS = 7 * 86_400


async def set_finished(
    context: LeaderContext, peer: Peer, request: FinishRequest
) -> FinishProgress:
    """Apply the command, unless the request only polls, and return the resulting version."""
    store, command = context.state_store, FINISH_COMMAND if request.is_finished else RESUME_COMMAND
    await context.confirm_leadership()
    old_state = store.state
    if (number := await _find_transition(store, request)) is not None:
        return FinishProgress(number=number)
    is_applied = request.is_poll

    def change_study(state: ClusterState) -> ClusterState:
        nonlocal is_applied
        if state.latest != old_state.latest:  # that version may be the result of an earlier attempt
            return state
        spent_budget = find_spent_budget(state, store.round.parent.manifest.round_count)
        if spent_budget and not request.is_finished:
            detail = (
                f"the study has reached stopping.{spent_budget}; first raise it with `blockfed "
                "config set`, or set it to default"
            )
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        is_applied = True
        return state.set_finished(request.is_finished)

    if not request.is_poll:
        await store.change_state(change_study, build_action(peer, command))
        context.scheduler_signal.notify()
    if not is_applied:
        return FinishProgress()
    if store.state.latest == old_state.latest:
        is_final = bool(store.round.parent.manifest.finish_reason)
        if is_final == bool(get_finish_reason(store)) == request.is_finished:
            return FinishProgress(number=store.state.latest.number)
        _check_still_pending(store, request)
    if store.state is old_state:  # a change is acknowledged at once, so that it is not repeated
        await context.version_signal.wait_until(
            lambda: store.state.latest != old_state.latest or context.leadership.is_lost,
            POLL_SECONDS,
        )
    return FinishProgress(
        awaited_sites=tuple(store.list_awaited_sites()),
        accepts_polls=True,
    )


async def _find_transition(store: StateStore, request: FinishRequest) -> int | None:
    """Return the first version since the operator asked that has finished or resumed the study."""
    was_final = None
    for number in range(request.after, store.state.latest.number + 1):
        is_final = bool((await store.history.read_version(number)).manifest.finish_reason)
        if is_final == request.is_finished and was_final == (not is_final):
            return number
        was_final = is_final
    return None


def _check_still_pending(store: StateStore, request: FinishRequest) -> None:
    """Raise if a later command prevents the commit that `request` waits for."""
    if bool(get_finish_reason(store)) != request.is_finished:
        detail = "the study was finished again before it resumed"
        if request.is_finished:
            detail = f"`{RESUME_COMMAND}` has cancelled the finish"
    elif store.state.is_paused:
        verb = "finishes" if request.is_finished else "resumes"
        detail = f"the rounds were paused; the study {verb} after `blockfed round resume`"
    else:
        return
    raise RequestError(ErrorCode.BAD_REQUEST, detail)


async def report_error(context: LeaderContext, peer: Peer, request: ErrorReport) -> Empty:
    def add_error(state: ClusterState) -> ClusterState:
        error = SiteError(
            **dict(request), reported_at=int(time.time()), version_number=state.latest.number
        )
        others = [item for item in list_site_errors(store).items() if item[0] != site.name]
        return state.replace(
            site_errors=dict([*others, (site.name, error)][-MAX_SITE_ERROR_COUNT:])
        )

    site, store = await context.get_enrolled_site(peer), context.state_store
    context.error_limiter.acquire_units(site.name)
    await store.run_site_request(lambda: store.change_state(add_error, None))
    return Empty()


def list_site_errors(store: StateStore) -> dict[str, SiteError]:
    """Return the recent errors of the sites that have sent no update from a later version."""
    bases = store.round.parent.ledger.last_counted_bases

    def get_last_base(site: str) -> int:
        update = store.round.updates.get(site)
        return update.base_version if update else bases.get(site, -1)

    return {
        site: error
        for site, error in store.state.site_errors.items()
        if site in store.sites
        and get_last_base(site) <= error.version_number
        and time.time() - error.reported_at < SITE_ERROR_SECONDS
    }


def list_error_alerts(store: StateStore) -> list[str]:
    alerts, errors = [], list_site_errors(store)
    for name in sorted({error.error_class for error in errors.values()}):
        sites = [site for site, error in errors.items() if error.error_class == name]
        alerts.append(f"the job of {format_names(sites)} ended with {name}; see the site's log")
    return alerts


def list_study_alerts(store: StateStore) -> list[str]:
    alerts = []
    if get_finish_reason(store) and (sites := store.list_awaited_sites()):
        alerts.append(
            f"the study finishes once the confirmed updates of {format_names(sites)} are resent, "
            "or are stale"
        )
    metric = store.state.settings.stopping.metric
    summaries = store.round.parent.ledger.evaluations.summaries.values()
    names = {name for summary in summaries for name in summary}
    if metric and metric not in names and store.round.parent.manifest.round_count > 1:
        alerts.append(f"no recent version has an evaluation of stopping.metric {metric!r}")
    return alerts
