"""Each metric's results, with the figures and marks of `version compare`."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import NamedTuple

from blockfed.model.best_versions import Selections, group_by_metric, select_comparable
from blockfed.model.evaluation import Summaries
from blockfed.model.rollbacks import RollbackIndex
from blockfed.operator.evaluations import EvaluationRow, EvaluationTable
from blockfed.protocol.errors import RequestError
from blockfed.protocol.evaluation import EvaluationOverview
from blockfed.protocol.operators import ClusterStatus

MAX_REQUESTED_COUNT = 4
READ_TIMEOUT_SECONDS = 1  # the next overview continues the reads


class MetricResults(NamedTuple):
    rows: list[EvaluationRow]  # by ascending version
    current: EvaluationRow | None  # the lineage's newest version that enough sites have evaluated

    def select_rows(self, status: ClusterStatus) -> list[EvaluationRow]:
        """Return the current, the best and the last requested versions, the newest first."""
        numbers = status.requested_versions[-MAX_REQUESTED_COUNT:]
        rows = reversed(self.rows)
        return [r for r in rows if r is self.current or r.is_best or r.version_number in numbers]


class OldResultCache:
    """The means of the sampled versions that the leader's overview does not have."""

    def __init__(self) -> None:
        self._revision = ""
        self._summaries: dict[int, Summaries] = {}

    async def read_summaries(
        self,
        overview: EvaluationOverview,
        numbers: Iterable[int],
        fetch_summaries: Callable[[int], Awaitable[Summaries]],
    ) -> dict[int, Summaries]:
        """Return the means of those `numbers` that are cached, or can be read in time."""
        old_numbers = sorted(set(numbers) - overview.summaries.keys()) if overview.revision else []
        cached = self._summaries if overview.revision == self._revision else {}
        summaries = {number: cached[number] for number in old_numbers if number in cached}
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                for number in [n for n in old_numbers if n not in cached]:
                    with contextlib.suppress(RequestError):
                        summaries[number] = await fetch_summaries(number)
        self._revision, self._summaries = overview.revision, summaries
        return summaries


def build_results(
    status: ClusterStatus,
    rollbacks: RollbackIndex,
    means: Mapping[int, Summaries],
    old_means: Mapping[int, Summaries],
    selections: Selections | None,
) -> dict[str, MetricResults]:
    """`means` has the versions that `version compare` lists, which alone decide their marks."""
    retained, stopping = frozenset(status.retained_versions), status.settings.stopping
    discarded = frozenset(filter(rollbacks.is_discarded, {*means, *old_means}))
    compared = EvaluationTable(dict(means), retained, discarded, stopping, selections)
    sampled = EvaluationTable({**old_means, **means}, retained, discarded, stopping)
    results, compared_names = {}, set(compared.metric_names)
    for name in sampled.metric_names:
        rows = compared.list_rows(name) if name in compared_names else []
        rows += [row for row in sampled.list_rows(name) if row.version_number not in means]
        rows.sort(key=lambda row: row.version_number)
        current = next((r for r in rows[::-1] if r.is_comparable and not r.is_discarded), None)
        results[name] = MetricResults(rows, current)
    return results


def select_pooled_version(summaries: Mapping[int, Summaries]) -> int | None:
    """Return the newest version that enough sites have evaluated in a pooled metric."""
    pooled = {n: {k: v for k, v in x.items() if v.is_pooled} for n, x in summaries.items()}
    return max((max(select_comparable(x)) for x in group_by_metric(pooled).values()), default=None)
