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
    """Request the change, unless a version since the operator first asked already has it."""
    store = context.state_store

    def change_study(state: ClusterState) -> ClusterState:
        state.require_feature_level(4, f"`{command}`")
        if state.latest != latest:
            return state
        spent_budget = find_spent_budget(state, store.round.parent.manifest.round_count)
        if spent_budget and not request.is_finished:
            detail = (
                f"the study has reached stopping.{spent_budget}; first raise it with `blockfed "
                "config set`, or set it to default"
            )
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        return state.set_finished(request.is_finished)

    await context.confirm_leadership()
    latest, is_settled = store.state.latest, bool(get_finish_reason(store)) == request.is_finished
    for number in range(request.after + (not is_settled), latest.number + 1):
        manifest = (await store.history.read_version(number)).manifest
        if bool(manifest.finish_reason) == request.is_finished:
            return FinishProgress(number=number)
    command = FINISH_COMMAND if request.is_finished else RESUME_COMMAND
    await store.change_state(change_study, build_action(peer, command))
    context.scheduler_signal.notify()
    if bool(store.round.parent.manifest.finish_reason) != request.is_finished:
        await context.version_signal.wait_until(
            lambda: store.state.latest != latest or context.leadership.is_lost, POLL_SECONDS
        )
    return FinishProgress(awaited_sites=tuple(store.list_awaited_sites()))


async def report_error(context: LeaderContext, peer: Peer, request: ErrorReport) -> Empty:
    def add_error(state: ClusterState) -> ClusterState:
        state.require_feature_level(4, "an error report")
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


def list_study_alerts(store: StateStore) -> list[str]:
    alerts, errors = [], list_site_errors(store)
    for name in sorted({error.error_class for error in errors.values()}):
        sites = [site for site, error in errors.items() if error.error_class == name]
        alerts.append(f"the job of {format_names(sites)} ended with {name}; see the site's log")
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
