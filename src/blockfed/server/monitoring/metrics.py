"""Serves /metrics and /health. Values are read at each scrape, so the data path pays nothing."""

from collections.abc import Callable, Iterable, Iterator, Mapping

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.metrics_core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.monitoring import GET_HEALTH, GET_METRICS, RoundTiming
from blockfed.protocol.rpc import Role, Router
from blockfed.server.coordinator.api.region_status import describe_regions
from blockfed.server.coordinator.api.status import (
    count_updates,
    describe_blocks,
    find_regressions,
    get_overdue_seconds,
)
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.monitoring.traffic.meter import TrafficMeter
from blockfed.server.monitoring.usage import add_usage_route
from blockfed.server.replica.service import Replica
from blockfed.server.worker.service import Worker
from blockfed.transport.connections.byte_counts import COUNTS_BY_PEER
from blockfed.transport.tls import Credentials


class _FunctionCollector(Collector):
    def __init__(self, function: Callable[[], Iterable[Metric]]) -> None:
        self._function = function

    def collect(self) -> Iterable[Metric]:
        return self._function()


def monitor_replica(replica: Replica, credentials: Credentials) -> None:
    def list_faults() -> list[str]:
        return replica.get_status().list_faults()

    _add_routes(replica.router, credentials, lambda: _collect_replica(replica), list_faults)
    add_usage_route(replica.router)


def monitor_worker(worker: Worker, credentials: Credentials) -> None:
    def list_faults() -> list[str]:
        faults = [] if worker.has_leader() else ["no contact with a leader"]
        return [*faults, alert] if (alert := worker.disk.find_alert()) else faults

    _add_routes(worker.router, credentials, lambda: _collect_worker(worker), list_faults)
    add_usage_route(worker.router, worker.staging)


def _add_routes(
    router: Router,
    credentials: Credentials,
    collect_metrics: Callable[[], Iterable[Metric]],
    list_faults: Callable[[], list[str]],
) -> None:
    def collect_all() -> Iterator[Metric]:
        expiry_time = credentials.certificate.not_valid_after_utc.timestamp()
        yield _build_gauge("certificate_expiry_timestamp_seconds", "Of this node.", expiry_time)
        yield _build_gauge("healthy", "1 if /health answers 200.", not list_faults())
        yield from _collect_bytes()
        yield from collect_metrics()

    def check_health() -> bytes:
        if faults := list_faults():
            raise RequestError(ErrorCode.UNAVAILABLE, "; ".join(faults))
        return b"healthy\n"

    TrafficMeter(router)
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(_FunctionCollector(collect_all))
    router.add_page(GET_METRICS, lambda: generate_latest(registry))
    router.add_page(GET_HEALTH, check_health)


def _collect_bytes() -> Iterator[Metric]:
    for direction in ("received", "sent"):
        totals = dict.fromkeys((Role.SITE, Role.REPLICA, Role.WORKER, Role.OPERATOR), 0)
        for (role, _), counts in COUNTS_BY_PEER.items():
            totals[role] = totals.get(role, 0) + getattr(counts, direction)
        description = "By the role of the other end, without the overhead of TLS and TCP."
        family = CounterMetricFamily(f"blockfed_{direction}_bytes", description, labels=["peer"])
        for role, total in totals.items():
            family.add_metric([role], total)
        yield family


def _collect_timing(timing: RoundTiming | None) -> Iterator[Metric]:
    if timing is None:
        return
    description = "From the last measured round's first upload, until that share had finished."
    family = GaugeMetricFamily(
        "blockfed_round_phase_seconds", description, labels=["phase", "share"]
    )
    for phase, times in timing.phases.items():
        seconds = times.median_seconds, times.p90_seconds, times.last_seconds
        for share, value in zip(("0.5", "0.9", "1"), seconds, strict=True):
            family.add_metric([phase, share], value)
    family.add_metric(["computed", "1"], timing.computed_seconds)
    family.add_metric(["committed", "1"], timing.committed_seconds)
    yield family
    sizes = {"upload": timing.uploaded_bytes, "download": timing.downloaded_bytes}
    yield _build_gauges("round_bytes", "Of the last measured round.", "direction", sizes)
    delays = {
        machine.name: machine.delay_seconds for machine in filter(None, [timing.slowest_machine])
    }
    yield _build_gauges("round_machine_delay_seconds", "Of its slowest machine.", "machine", delays)


def _collect_replica(replica: Replica) -> Iterator[Metric]:
    status, context = replica.get_status(), replica.coordinator.context
    yield _build_gauge("leader", "1 if this replica leads.", context is not None)
    yield _build_gauge("quorum", "1 if this replica reaches a majority.", status.leader is not None)
    yield _build_gauge(
        "data_lost", "1 if a witness has exposed an outdated disk.", replica.has_lost_data()
    )
    for name, description, number in (
        ("latest_version", "The latest version that this replica knows.", status.latest_version),
        ("stored_version", "The latest version that is whole on its disk.", status.stored_version),
    ):
        yield _build_gauge(name, f"{description} -1: none.", -1 if number is None else number)
    yield _build_gauge("disk_free_bytes", "On the data directory's disk.", status.free_disk_bytes)
    yield _build_gauge("disk_size_bytes", "Of the data directory's disk.", status.total_disk_bytes)
    yield CounterMetricFamily(
        "blockfed_corrupt_chunks", "Found on this disk.", status.corrupt_chunk_count
    )
    if context:
        yield from _collect_round(context)
        yield from _collect_timing(context.latest_timing)
        yield from _collect_regions(context)
        yield from _collect_evaluations(context)


def _collect_round(context: LeaderContext) -> Iterator[Metric]:
    state_store, blocks = context.state_store, describe_blocks(context)
    remaining_seconds = context.schedule.deadline - get_monotonic_time()
    yield _build_gauge("round_remaining_seconds", "Negative once it is overdue.", remaining_seconds)
    seconds = get_overdue_seconds(context)
    overdue = {context.activity: seconds} if seconds else {"": 0.0}
    yield _build_gauges("round_overdue_seconds", "0 unless it is overdue.", "waiting_for", overdue)
    yield _build_gauge(
        "round_paused", "1 while rounds are paused or the study is finished.", state_store.is_idle
    )
    yield _build_gauge("sites", "Enrolled sites.", len(state_store.sites))
    alerts = state_store.agreements.find_alerts(state_store.sites)
    yield _build_gauge("site_disagrees", "1 while a site has an agreement alert.", bool(alerts))
    worker_count = sum(len(a.placement.workers) for a in context.list_assignments())
    yield _build_gauge("assigned_workers", "Worker processes that own chunks.", worker_count)
    yield _build_gauges("round_updates", "In the open round.", "state", count_updates(context))
    refusal_counts = dict.fromkeys(map(str, RefusalReason), 0)
    for record in state_store.updates.refusals.values():
        refusal_counts[record.refusal.reason] += record.round_number == state_store.round.number
    yield _build_gauges("round_refusals", "In the open round.", "reason", refusal_counts)
    for name, description, values in (
        ("revision", "In the latest version.", [b.revision for b in blocks.values()]),
        ("contributors", "In the open round.", [b.contributor_count for b in blocks.values()]),
        ("min_contributors", "K.", [b.min_contributors for b in blocks.values()]),
        ("step_norm", "In the last round.", [b.last_round.step_norm for b in blocks.values()]),
        (
            "consecutive_holds",
            "Rounds since the block advanced.",
            [b.last_round.consecutive_holds for b in blocks.values()],
        ),
    ):
        values_by_block = dict(zip(blocks, values, strict=True))
        yield _build_gauges(f"block_{name}", description, "block", values_by_block)


def _collect_regions(context: LeaderContext) -> Iterator[Metric]:
    regions = describe_regions(context)
    for name, description, field in (
        ("workers", "Worker processes that own chunks.", "worker_count"),
        ("accepted_updates", "In the open round.", "accepted_update_count"),
        ("lost", "1 while the region accepts no uploads.", "is_lost"),
        ("replica_majority", "1 if its loss would stop every commit.", "has_replica_majority"),
    ):
        values = {region: getattr(status, field) for region, status in regions.items()}
        yield _build_gauges(f"region_{name}", description, "region", values or {"": 0})


def _collect_evaluations(context: LeaderContext) -> Iterator[Metric]:
    regressions = find_regressions(context)
    for name, description, field in (
        ("mean", "Of the latest version that enough sites evaluated.", "latest_mean"),
        ("best_mean", "Of the best version.", "best_mean"),
        ("best_version", "The best version's number.", "best_version"),
        (
            "worse_versions",
            "The latest versions that are all worse than the best.",
            "version_count",
        ),
    ):
        values = {metric: getattr(regression, field) for metric, regression in regressions.items()}
        yield _build_gauges(f"evaluation_{name}", description, "metric", values)


def _collect_worker(worker: Worker) -> Iterator[Metric]:
    staging, info = worker.staging, worker.info
    staged_bytes = {"memory": staging.memory_bytes, "disk": staging.disk_bytes}
    budget_bytes = {"memory": info.memory_bytes, "disk": info.disk_bytes}
    yield _build_gauges("staged_bytes", "Of updates that are not folded.", "medium", staged_bytes)
    yield _build_gauges("staging_budget_bytes", "The limit on them.", "medium", budget_bytes)
    yield _build_gauge("staged_uploads", "Updates that are being staged.", len(staging.uploads))


def _build_gauge(name: str, description: str, value: float) -> Metric:
    return GaugeMetricFamily(f"blockfed_{name}", description, value)


def _build_gauges(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"blockfed_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
