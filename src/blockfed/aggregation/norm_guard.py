"""The guard against deltas that are far larger than the other sites'."""

import statistics
from collections.abc import Collection

MIN_NORM_COUNT = 3


def compute_norm_limit(latest_norms: Collection[float], max_ratio: float) -> float:
    """Return the largest acceptable norm of a block's delta, given each site's latest norm."""
    median = statistics.median(latest_norms) if len(latest_norms) >= MIN_NORM_COUNT else 0
    return median * max_ratio if median > 0 else float("inf")
