"""A site's earlier summaries, because two that differ by a few values reveal those values.

A summary stays under the name with which it was sent. A new one is compared with all of them,
except those that the reports show to be of another column. See journal/bugs/statistics-history.md.
"""

import hashlib
import logging
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from blockfed.client.site_directory import SiteDirectory
from blockfed.model.record import Record
from blockfed.protocol.statistics import MISSING_CELL, PRESENT_CELL, FeatureSummary
from blockfed.site.privacy.policy import SitePolicy
from blockfed.site.privacy.related_features import assign_cells, determines_small_cell
from blockfed.site.privacy.summaries import (
    convert_edges,
    find_bins,
    parse_categories,
    summarize_feature,
)
from blockfed.storage.records import read_record, write_record

HISTORY_FILE_NAME = "statistics-history.json"
LEGACY_FILE_NAME = "statistics.json"  # release 0.4.0 reads and writes only this file
BUCKET_COUNT = 4096
MAX_SUMMARY_COUNT = 32  # of one name, besides those of release 0.4.0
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


_Keys = Mapping[str, tuple[_Fingerprint, int]]  # with the example count, by a report's names


class _LegacyRelease(Record):
    example_count: int  # not rounded
    policy_limits: tuple[int, int]
    summary: FeatureSummary


class _Release(_LegacyRelease):
    edges: tuple[float, ...] = ()
    fingerprint: _Fingerprint | None = None  # None: from release 0.4.0
    number_fingerprint: _Fingerprint | None = None  # of categories that all spell numbers

    @property
    def is_legacy(self) -> bool:
        return not (self.fingerprint and self.fingerprint.digest)

    def describes(self, fingerprint: _Fingerprint, example_count: int) -> bool:
        return (self.fingerprint, self.example_count) == (fingerprint, example_count)

    def convert_to_legacy(self) -> _LegacyRelease:
        return _LegacyRelease(**{name: getattr(self, name) for name in _LegacyRelease.model_fields})


class _LegacyHistory(Record):
    features: dict[str, _LegacyRelease] = {}


class SummaryHistory(Record):
    features: dict[str, tuple[_Release, ...]] = {}  # the last sent one first
    distinct_names: dict[str, frozenset[str]] = {}  # for each name, those of other columns


def read_history(site_directory: Path) -> SummaryHistory:
    """Include the summaries of release 0.4.0, which may have run again since the last report."""
    root = SiteDirectory(site_directory).root
    path = root / HISTORY_FILE_NAME
    history = read_record(path, SummaryHistory) if path.exists() else SummaryHistory()
    groups = dict(history.features)
    if (path := root / LEGACY_FILE_NAME).exists():
        for name, release in read_record(path, _LegacyHistory).features.items():
            group = groups.get(name, ())
            if all(x.convert_to_legacy() != release for x in group):
                groups[name] = (_Release(**dict(release)), *group)
    return history.replace(features=groups)


def write_history(site_directory: Path, history: SummaryHistory) -> None:
    """Also store each name's last summary for release 0.4.0, to which the site may return."""
    root = SiteDirectory(site_directory).root
    write_record(root / HISTORY_FILE_NAME, history)  # first: it has the imported ones
    features = {name: group[0].convert_to_legacy() for name, group in history.features.items()}
    write_record(root / LEGACY_FILE_NAME, _LegacyHistory(features=features))


def release_summaries(
    history: SummaryHistory,
    features: Mapping[str, NDArray[Any]],
    bins: Mapping[str, Sequence[float]],
    policy: SitePolicy,
) -> tuple[dict[str, FeatureSummary], SummaryHistory]:
    """Return what may be sent for the results of `convert_values`, and the new history."""
    keys = {name: (_compute_fingerprint(x), len(x)) for name, x in features.items()}
    distinct_names = _find_distinct_names(history, features, keys)
    groups, predecessors = history.features, _find_predecessors(history, keys, distinct_names)
    history, summaries = history.replace(distinct_names=distinct_names), {}
    minimum = policy.get_min_cell_count()
    sent_cells = {
        name: assign_cells(features[name], groups[name][0].edges, groups[name][0].summary)
        for name in features
        if name in groups
        and (
            _is_similar(groups[name][0], *keys[name], minimum)
            if groups[name][0].fingerprint
            else _may_summarize(groups[name][0], features[name], minimum)
        )
    }
    numbers = {k: parse_categories(x) if x.dtype == object else x for k, x in features.items()}
    for name, values in features.items():
        edges = convert_edges(name, values, bins.get(name))
        others = predecessors[name]
        releases = _select_release(history, name, values, keys[name][0], edges, others, policy)
        if not releases:
            continue
        cells = assign_cells(values, releases[0].edges, releases[0].summary)
        other_cells = {k: x for k, x in sent_cells.items() if k != name and len(x) == len(cells)}
        related_names = (
            k for k, x in other_cells.items() if determines_small_cell(cells, x, minimum)
        )
        is_new = all(x.summary != releases[0].summary for x in groups.get(name, ()))
        if is_new and (other_name := next(related_names, None)):
            logger.warning(
                "feature %r is omitted: its cells and those of %r differ by under %d examples; "
                "other bins may avoid that",
                name,
                other_name,
                minimum,
            )
            continue
        original_names = (
            k
            for k in sent_cells
            if k != name
            and _describes_values(releases[0].summary)
            and _describes_values(history.features[k][0].summary)
            and (
                _is_similar(releases[0], *keys[k], minimum)
                and _is_changed_copy(values, features[k], minimum)
                if values.dtype == features[k].dtype
                else _is_changed_copy(numbers[name], numbers[k], minimum)
            )
        )
        if is_new and (other_name := next(original_names, None)):
            logger.warning(
                "feature %r is omitted: it differs from %r in under %d examples",
                name,
                other_name,
                minimum,
            )
            continue
        summaries[name], sent_cells[name] = releases[0].summary, cells
        history = history.replace(features=history.features | {name: releases})
    return summaries, history


def _find_distinct_names(
    history: SummaryHistory, features: Mapping[str, NDArray[Any]], keys: _Keys
) -> dict[str, frozenset[str]]:
    """Add that the columns of one report are distinct, unless they are copies."""
    columns = {k: tuple(x) if x.dtype == object else x.tobytes() for k, x in features.items()}
    copy_counts = Counter(columns.values())
    names = frozenset(name for name, column in columns.items() if copy_counts[column] == 1)
    return history.distinct_names | {
        name: _find_earlier_distinct_names(history, keys, name) | (names - {name}) for name in names
    }


def _find_earlier_distinct_names(history: SummaryHistory, keys: _Keys, name: str) -> frozenset[str]:
    """A new name with exactly the last values of an absent one has that one's distinct names."""
    if name in history.features:
        return history.distinct_names.get(name, frozenset())
    if sum(key == keys[name] for key in keys.values()) > 1:  # either may be the absent one
        return frozenset()
    name_sets = [
        history.distinct_names.get(other, frozenset())
        for other, group in history.features.items()
        if other not in keys and group[0].describes(*keys[name])
    ]
    return frozenset.intersection(*name_sets) if name_sets else frozenset()


def _find_predecessors(
    history: SummaryHistory, keys: _Keys, distinct_names: Mapping[str, frozenset[str]]
) -> dict[str, list[_Release]]:
    """Return, for each name of a report, other names' summaries that may be of its column."""
    candidates = [
        (name, release)
        for name, group in history.features.items()
        for release in group
        if _has_content(release.summary)
    ]
    # A summary whose values the report still has is of that column, under any one column's names.
    for name, key in keys.items():
        aliases = {name}
        for other, release in candidates:
            is_alias = other not in keys and release.describes(*key)
            if is_alias and aliases.isdisjoint(distinct_names.get(other, ())):
                aliases.add(other)
        candidates = [(k, x) for k, x in candidates if not (k in aliases and x.describes(*key))]
    predecessors = {}
    for name in keys:
        if name in history.features:
            names = distinct_names.get(name, frozenset())
            names |= {k for k, key in keys.items() if key != keys[name]}  # also for copies
        else:  # it may have the earlier values of a name in the same report
            names = _find_earlier_distinct_names(history, keys, name)
        predecessors[name] = [x for k, x in candidates if k != name and k not in names]
    return predecessors


def _select_release(
    history: SummaryHistory,
    name: str,
    values: NDArray[Any],
    fingerprint: _Fingerprint,
    edges: tuple[float, ...],
    predecessors: Sequence[_Release],
    policy: SitePolicy,
) -> tuple[_Release, ...]:
    """Return the feature's releases, with the one to send first, or none if it is omitted."""
    minimum = policy.get_min_cell_count()
    limits = minimum, policy.round_counts_to
    releases = [  # release 0.4.0 stored no fingerprint
        x.replace(fingerprint=fingerprint.replace(digest=""))
        if x.fingerprint is None and _may_summarize(x, values, minimum)
        else x
        for x in history.features.get(name, ())
    ]
    similar = [x for x in releases if _is_similar(x, fingerprint, len(values), minimum)]
    reusable = [x for x in similar if x.policy_limits == limits]
    release = next((x for x in reusable if x.edges == edges), None)
    distinct_count = len(fingerprint.bucket_counts)  # another name may have the same quantity
    is_identifying = distinct_count >= max(MIN_IDENTIFYING_VALUE_COUNT, 4 * minimum)
    others = [x for key, group in history.features.items() if key != name for x in group]
    related = releases + ([] if release else others if is_identifying else [*predecessors])
    similar = [x for x in related if _is_similar(x, fingerprint, len(values), minimum)]
    # Further missing values change no bin, so this includes summaries with any example count.
    other_edges = {x.edges for x in releases + others if x.fingerprint == fingerprint} - {edges}
    cause = ""
    if any(x.is_legacy for x in similar):
        cause = (
            f"its summary from release 0.4.0 may differ by fewer than {minimum} values, so it "
            f"stays until {minimum} more change"
        )
    elif any(not x.describes(fingerprint, len(values)) for x in similar):
        cause = f"fewer than {minimum} of its values differ from those of an earlier summary"
        if predecessors and not (is_identifying or reusable):
            cause += "; if that is another feature, report both together"
    elif not release and any(_has_small_bin(values, x, edges, minimum) for x in other_edges):
        cause = f"its bin edges and an earlier summary's give a bin of under {minimum} examples"
    elif len(values) < minimum:
        cause = f"it has fewer than {minimum} examples"
    elif not release:
        release = _create_release(values, fingerprint, edges, related, policy)
        if not release:
            cause = "its summaries as a category and as a number would together reveal a small cell"
            cause += "; fewer bins may avoid that" if edges else ""
    if cause:
        release = release or next(iter(reusable), None)
        logger.warning("feature %r is %s: %s", name, "not updated" if release else "omitted", cause)
    if not release:
        return ()
    releases = [release, *(x for x in releases if x is not release)]
    return tuple(x for i, x in enumerate(releases) if i < MAX_SUMMARY_COUNT or x.is_legacy)


def _create_release(
    values: NDArray[Any],
    fingerprint: _Fingerprint,
    edges: tuple[float, ...],
    related: Sequence[_Release],
    policy: SitePolicy,
) -> _Release | None:
    """Return None if a summary of these values in their other type forbids this one."""
    minimum, is_category = policy.get_min_cell_count(), values.dtype == object
    numbers = parse_categories(values) if is_category else values
    release = _Release(
        example_count=len(values),
        policy_limits=(minimum, policy.round_counts_to),
        summary=summarize_feature(values, edges, policy),
        edges=edges,
        fingerprint=fingerprint,
        number_fingerprint=_compute_fingerprint(numbers)
        if is_category and numbers is not None
        else None,
    )
    for other in related:
        category, number = (release, other) if is_category else (other, release)
        if not (
            numbers is not None
            and category.number_fingerprint
            and category.summary.cells.keys() - {MISSING_CELL}
            and not number.number_fingerprint
            and number.fingerprint
        ):
            continue
        if number.fingerprint != category.number_fingerprint:
            if _is_similar(number, category.number_fingerprint, category.example_count, minimum):
                return None
        elif 0 < abs(number.example_count - category.example_count) < minimum:
            return None
        elif category.summary.suppressed_count:
            if _divides_suppressed_cells(numbers, category.summary, number.edges, minimum):
                return None
            if not is_category:  # exact moments give the sum of the suppressed values
                release = release.replace(summary=summarize_feature(values, edges, policy, True))
            elif number.summary.moments and not number.summary.suppressed_count:
                return None
    return release


def _divides_suppressed_cells(
    numbers: NDArray[Any], categories: FeatureSummary, edges: Sequence[float], minimum: int
) -> bool:
    """Return whether a bin, less its sent categories, has too few examples to conceal a cell."""
    sent_numbers = parse_categories(categories.cells)
    assert sent_numbers is not None
    counts = np.bincount(find_bins(numbers[~np.isin(numbers, sent_numbers)], edges)).tolist()
    counts += [] if MISSING_CELL in categories.cells else [int((~np.isfinite(numbers)).sum())]
    return bool(edges) and any(0 < count < 2 * minimum - 1 for count in counts)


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


def _has_content(summary: FeatureSummary) -> bool:
    return bool(summary.cells or summary.moments)


def _describes_values(summary: FeatureSummary) -> bool:
    """Return whether `summary` has a category, a bin, or moments of unequal values."""
    labels, moments = summary.cells.keys() - {PRESENT_CELL, MISSING_CELL}, summary.moments
    return bool(labels or (moments and moments.standard_deviation))


@np.errstate(over="ignore")
def _is_changed_copy(first: NDArray[Any] | None, second: NDArray[Any] | None, minimum: int) -> bool:
    """Return whether two columns of one dtype have other counts, and differ in few rows.

    If either has the precision of float32, they are compared at that precision.
    """
    if first is None or second is None:
        return False
    columns, row_count = [first, second], min(len(first), len(second))
    if first.dtype != object:
        rounded = [x.astype(np.float32).astype(np.float64) for x in columns]
        if any(np.array_equal(x, y, equal_nan=True) for x, y in zip(columns, rounded, strict=True)):
            columns = rounded
    is_changed = columns[0][:row_count] != columns[1][:row_count]
    if first.dtype != object:
        is_changed &= np.isfinite(first[:row_count]) | np.isfinite(second[:row_count])
    if not 0 < is_changed.sum() + abs(len(first) - len(second)) < minimum:
        return False
    return len(first) != len(second) or len({_compute_fingerprint(x).digest for x in columns}) > 1


def _may_summarize(release: _Release, values: NDArray[Any], minimum: int) -> bool:
    """Return False only if `release.summary` proves that `minimum` or more values have changed."""
    cells = release.summary.cells  # rounded down or suppressed, so they bound the present values
    min_count = sum(count for label, count in cells.items() if label != MISSING_CELL)
    max_count = release.example_count - cells.get(MISSING_CELL, 0)
    is_present = values != MISSING_CELL if values.dtype == object else np.isfinite(values)
    if not min_count - minimum < is_present.sum() < max_count + minimum:
        return False
    if values.dtype == object:
        counts = Counter(values)
        deficits = (max(0, cells[x] - counts[x]) for x in cells.keys() - {MISSING_CELL})
        return sum(deficits) < minimum
    if (moments := release.summary.moments) is None:
        return True
    # The unchanged values' squared deviations are part of the old sum. So are those of the removed
    # values, which must cancel the unchanged values' deviations. Each term is a lower bound.
    deviations, change_count = np.sort(values[is_present] - moments.mean), minimum - 1
    kept_count = max(0, len(deviations) - change_count)
    lowest, highest = deviations[:change_count], deviations[kept_count:]
    total = deviations.sum()
    imbalance = max(0, total - highest.clip(min=0).sum(), lowest.clip(max=0).sum() - total)
    square_sum = np.sort(deviations**2)[:kept_count].sum() + imbalance**2 / max(1, change_count)
    max_deviation = moments.standard_deviation + 1e-6 * abs(moments.mean)  # for float32's rounding
    return bool(square_sum <= release.example_count * max_deviation**2)


def _has_small_bin(
    values: NDArray[Any], old_edges: Sequence[float], new_edges: Sequence[float], minimum: int
) -> bool:
    """Return whether both sets of edges together give a small bin, which two histograms reveal."""
    if not (old_edges and new_edges):
        return False
    counts = np.bincount(find_bins(values, np.union1d(old_edges, new_edges)))
    return bool(((counts > 0) & (counts < minimum)).any())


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
