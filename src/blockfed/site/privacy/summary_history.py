"""A site's earlier summaries, because two that differ by a few values reveal those values.

See journal/bug-repeated-statistics.md.
"""

import hashlib
import logging
from collections.abc import Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from blockfed.model.record import Record
from blockfed.protocol.statistics import MISSING_CELL, FeatureSummary
from blockfed.site.privacy.policy import SitePolicy
from blockfed.site.privacy.summaries import convert_edges, find_bins, summarize_feature
from blockfed.storage.records import read_record

HISTORY_FILE_NAME = "statistics-history.json"
LEGACY_FILE_NAME = "statistics.json"  # only release 0.4.0 wrote it
BUCKET_COUNT = 4096
MAX_SUMMARY_COUNT = 32  # of one feature
# With fewer distinct values, as in flags and scores, unrelated features have similar counts.
MIN_IDENTIFYING_VALUE_COUNT = 44

logger = logging.getLogger(__name__)


class _Fingerprint(Record):
    """Describes a feature's present values, in any order."""

    digest: str
    bucket_counts: dict[int, int]  # of the values' hashes

    def has_more_values(self, other: "_Fingerprint", value_count: int) -> bool:
        """Return whether at least `value_count` of these values are certainly not in `other`."""
        excesses = (
            max(0, n - other.bucket_counts.get(i, 0)) for i, n in self.bucket_counts.items()
        )
        return any(total >= value_count for total in accumulate(excesses))


class _Release(Record):
    example_count: int  # not rounded
    policy_limits: tuple[int, int]
    summary: FeatureSummary
    edges: tuple[float, ...] = ()
    fingerprint: _Fingerprint | None = None  # None: from release 0.4.0


class _LegacyHistory(Record):
    features: dict[str, _Release] = {}


class SummaryHistory(Record):
    features: dict[str, tuple[_Release, ...]] = {}  # the last sent one first


def read_history(site_directory: Path) -> SummaryHistory:
    if (path := site_directory / HISTORY_FILE_NAME).exists():
        return read_record(path, SummaryHistory)
    if (path := site_directory / LEGACY_FILE_NAME).exists():
        releases = read_record(path, _LegacyHistory).features
        return SummaryHistory(features={name: (x,) for name, x in releases.items()})
    return SummaryHistory()


def release_summary(
    history: SummaryHistory,
    name: str,
    values: NDArray[Any],
    edges: Sequence[float] | None,
    policy: SitePolicy,
) -> tuple[FeatureSummary | None, SummaryHistory]:
    """Return the summary that may be sent for a result of `convert_values`, and the new history."""
    minimum, edges = policy.get_min_cell_count(), convert_edges(name, values, edges)
    limits, fingerprint = (minimum, policy.round_counts_to), _compute_fingerprint(values)
    releases = [  # the values of release 0.4.0 are unknown, so they may be these
        x.replace(fingerprint=fingerprint.replace(digest=""))
        if x.fingerprint is None and abs(len(values) - x.example_count) < minimum
        else x
        for x in history.features.get(name, ())
    ]
    similar = [x for x in releases if _is_similar(x, fingerprint, len(values), minimum)]
    reusable = [x for x in similar if x.policy_limits == limits]
    release = next((x for x in reusable if x.edges == edges), None)
    distinct_count = len(fingerprint.bucket_counts)  # another name may have the same quantity
    if not release and distinct_count >= max(MIN_IDENTIFYING_VALUE_COUNT, 4 * minimum):
        others = (x for key, group in history.features.items() if key != name for x in group)
        similar += [x for x in others if _is_similar(x, fingerprint, len(values), minimum)]
    cause = ""
    if any((x.fingerprint, x.example_count) != (fingerprint, len(values)) for x in similar):
        cause = f"fewer than {minimum} of its values differ from those of an earlier summary"
    elif not release and any(_has_small_gap(values, x.edges, edges, minimum) for x in similar):
        cause = f"fewer than {minimum} examples lie between a bin edge and an earlier summary's"
    elif len(values) < minimum:
        cause = f"it has fewer than {minimum} examples"
    if cause:
        release = release or next(iter(reusable), None)
        logger.warning("feature %r is %s: %s", name, "not updated" if release else "omitted", cause)
    elif not release:
        release = _Release(
            example_count=len(values),
            policy_limits=limits,
            summary=summarize_feature(values, edges, policy),
            edges=edges,
            fingerprint=fingerprint,
        )
    if not release:
        return None, history
    releases = [release, *(x for x in releases if x is not release)][:MAX_SUMMARY_COUNT]
    return release.summary, SummaryHistory(features=history.features | {name: tuple(releases)})


def _is_similar(
    release: _Release, fingerprint: _Fingerprint, example_count: int, minimum: int
) -> bool:
    """Further missing values conceal no change of the present ones, which the moments show."""
    if release.fingerprint is None:
        return False
    if release.fingerprint.digest == fingerprint.digest:
        return abs(example_count - release.example_count) < minimum
    return not (
        release.fingerprint.has_more_values(fingerprint, minimum)
        or fingerprint.has_more_values(release.fingerprint, minimum)
    )


def _has_small_gap(
    values: NDArray[Any], old_edges: Sequence[float], new_edges: Sequence[float], minimum: int
) -> bool:
    """Return whether the difference of two histograms of `values` has a small cell."""
    if not (old_edges and new_edges):
        return False
    edges = np.union1d(old_edges, new_edges)
    counts_below = np.bincount(find_bins(values, edges), minlength=len(edges)).cumsum()
    old_counts, new_counts = (counts_below[edges.searchsorted(x)] for x in (old_edges, new_edges))
    gaps = np.abs(np.subtract.outer(old_counts, new_counts))
    return bool(((gaps > 0) & (gaps < minimum)).any())


def _compute_fingerprint(values: NDArray[Any]) -> _Fingerprint:
    if values.dtype == object:
        items = [x.encode(errors="surrogatepass") for x in values[values != MISSING_CELL]]
        hashes = exact_hashes = np.array([*map(xxh3_64_intdigest, items)], np.uint64)
    else:
        exact_hashes = (values[np.isfinite(values)] + 0.0).view(np.uint64)  # -0.0 becomes 0.0
        # At the precision of float32, so that a conversion to it changes no value.
        mantissas, exponents = np.frexp(exact_hashes.view(np.float64))
        rounded = np.ldexp(mantissas.astype(np.float32).astype(np.float64), exponents)
        hashes = np.array([*map(xxh3_64_intdigest, rounded.view("V8").tolist())], np.uint64)
    buckets, counts = np.unique(hashes % BUCKET_COUNT, return_counts=True)
    return _Fingerprint(
        digest=hashlib.sha256(np.sort(exact_hashes).tobytes()).hexdigest(),
        bucket_counts=dict(zip(buckets.tolist(), counts.tolist(), strict=True)),
    )
