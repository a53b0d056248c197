"""Schedules of the other kinds, in which every transfer goes to one or two delegates.

With an even seed, sites also start their fetches from early offers.
"""

import contextlib
import math
from dataclasses import replace
from unittest import mock

from blockfed.client import fetch
from blockfed.server.coordinator.workers import delegates
from tests.deterministic.combined import run_combined_schedule
from tests.deterministic.masked import run_masked_schedule
from tests.deterministic.regions import run_region_schedule
from tests.deterministic.schedule import run_schedule

RUNNERS = (
    run_schedule,
    run_combined_schedule,
    run_schedule,
    run_masked_schedule,
    run_region_schedule,
)


@contextlib.contextmanager
def force_delegation(delegate_count):
    """Yield the growing list of the transfers' delegate counts."""
    counts = []

    def count_delegates(planner, _blocks):
        counts.append(min(delegate_count, len(planner._placement.workers) // 2))
        return counts[-1]

    with mock.patch.object(delegates.DelegatePlanner, "count_delegates", count_delegates):
        yield counts


def run_delegated_schedule(seed):
    with (
        force_delegation(1 + seed // 3 % 2) as counts,
        mock.patch.object(fetch, "MIN_PREFETCH_BYTES", math.inf if seed % 2 else 0),
    ):
        result = RUNNERS[seed % len(RUNNERS)](seed)
    common_counts = {name: result.counts[name] for name in ("virtual_seconds", "versions")}
    return replace(result, counts=common_counts | {"delegations": sum(map(bool, counts))})
