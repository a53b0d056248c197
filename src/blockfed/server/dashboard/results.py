"""Each metric's newest result with its worst site."""

from collections.abc import Mapping
from typing import NamedTuple

from blockfed.model.best_versions import group_by_metric, select_comparable
from blockfed.model.evaluation import MetricSummary, Summaries, format_site_values
from blockfed.protocol.operators import ClusterStatus

MAX_REQUESTED_COUNT = 4


class ResultRow(NamedTuple):
    metric_name: str
    number: int
    summary: MetricSummary
    worst_site: str


def build_result_rows(status: ClusterStatus, summaries: Mapping[int, Summaries]) -> list[ResultRow]:
    """Return the last requested versions, and the newest one that enough sites have evaluated."""
    requested_numbers = status.requested_versions[-MAX_REQUESTED_COUNT:]
    return [
        ResultRow(name, n, series[n], format_site_values(series[n].list_worst_sites(name)))
        for name, series in group_by_metric(summaries).items()
        for n in sorted(series.keys() & {max(select_comparable(series)), *requested_numbers})[::-1]
    ]
