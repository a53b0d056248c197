"""Decides which of two versions is better. See journal/bugs/absent-site-best-version.md."""

import functools
from collections.abc import Collection, Container, Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, MetricSummary
from blockfed.model.scores import ScoreSamples


class VersionComparer:
    """Compares the versions of one metric's `series`, in which `sign * value` is better if larger.

    An absent site shifts a mean. So a later version replaces the best only if it is better at the
    sites that evaluated both, and also if each absent site that evaluated a later version counts
    with the better of its next value and its previous one. The latter counts up to the version's
    mean, since the site's results may have collapsed meanwhile. Without `samples`, means decide.
    A pooled AUC has no term for each site, so it is only pooled again over the common sites.
    """

    def __init__(self, series: Mapping[int, MetricSummary], sign: int) -> None:
        self._series, self._sign = series, sign
        samples = {n: x.samples for n, x in sorted(series.items()) if x.samples}
        self._rows = {number: row for row, number in enumerate(samples)}
        self._gains: dict[tuple[int, int], float | None] = {}
        columns, column_count = _list_columns(tuple(x.sites for x in samples.values()))
        self._values = np.full((len(samples), column_count), np.nan)
        self._weights = np.zeros_like(self._values)
        for row, (_, values, weights, codes) in enumerate(samples.values()):
            self._values[row, columns[row]] = np.frombuffer(values, codes[0])
            self._weights[row, columns[row]] = np.frombuffer(weights, codes[1])
        self._values *= sign / 4  # a weighted mean of differences then cannot overflow

    def find_optimum(
        self, numbers: Collection[int], candidates: Container[int] | None = None
    ) -> int:
        """Return the best of `numbers`, or if that is not among `candidates`, the best of those.

        Comparisons across site sets are not transitive, so the first pass only selects the set.
        """
        site_mask = self._compute_site_mask(self._find_last_improvement(numbers))
        best_number = self._find_last_improvement(
            n for n in numbers if self._compute_site_mask(n) == site_mask
        )
        if candidates is None or best_number in candidates:
            return best_number
        return self.find_optimum([n for n in numbers if n in candidates])

    def compute_gain(self, new_number: int, old_number: int) -> float:
        """Return by how much the first version is better, at the sites that evaluated both."""
        if (gain := self._compute_common_gain(new_number, old_number)) is None:
            return self._sign * (self._series[new_number].mean - self._series[old_number].mean)
        return gain

    def _compute_site_mask(self, number: int) -> object:
        if scores := self._series[number].score_samples:
            return set(scores.sites)
        return np.isnan(self._values[self._rows[number]]).tobytes() if number in self._rows else b""

    def _find_last_improvement(self, numbers: Iterable[int]) -> int:
        best_number, *later_numbers = sorted(numbers)
        for number in later_numbers:
            if self._is_improvement(number, best_number):
                best_number = number
        return best_number

    def _is_improvement(self, number: int, best_number: int) -> bool:
        if self.compute_gain(number, best_number) <= 0:
            return False
        if number not in self._rows or best_number not in self._rows:
            return True
        new, old = self._rows[number], self._rows[best_number]
        if (is_filled := np.isnan(self._values[new] - self._values[old])).all():
            return True
        values, weights = self._filled_samples
        differences = values[new] - values[old]
        return (
            not (differences[is_filled] < 0).any() or _compute_mean(differences, weights[new]) > 0
        )

    def _compute_common_gain(self, new_number: int, old_number: int) -> float | None:
        """Return None if the means decide, because the weights are equal or no site is common."""
        key = new_number, old_number
        new_scores, old_scores = (self._series[number].score_samples for number in key)
        if key not in self._gains and new_scores and old_scores:
            gain = _compute_pooled_gain(new_scores, old_scores)
            self._gains[key] = gain and self._sign * gain
        if key not in self._gains and new_number in self._rows and old_number in self._rows:
            new, old = self._rows[new_number], self._rows[old_number]
            differences = self._values[new] - self._values[old]
            self._gains[key] = None
            if (self._weights[new] != self._weights[old]).any() and not np.isnan(differences).all():
                self._gains[key] = 4 * _compute_mean(differences, self._weights[new])
        return self._gains.get(key)

    @functools.cached_property
    def _filled_samples(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """The values and the weights, with each absent site that has a next value.

        Retention deletes the successors of an old version, so its value may not be the previous.
        """
        numbers = list(self._rows)
        previous_values, next_values = self._values.copy(), self._values.copy()
        weights, is_absent = self._weights.copy(), np.isnan(self._values)
        for row in range(1, len(weights)):
            is_recent = numbers[-1] - numbers[row - 1] < MAX_REPORT_DELAY_ROUNDS
            if is_recent or numbers[row] == numbers[row - 1] + 1:
                np.copyto(previous_values[row], previous_values[row - 1], where=is_absent[row])
            for array in (next_values, weights):
                np.copyto(array[-row - 1], array[-row], where=is_absent[-row - 1])
        means = np.array([[self._series[number].mean * self._sign / 4] for number in numbers])
        np.minimum(previous_values, means, out=previous_values)
        return np.where(previous_values > next_values, previous_values, next_values), weights


@functools.lru_cache(maxsize=2)  # the metrics of a version share their `sites`
def _list_columns(site_lists: tuple[tuple[str, ...], ...]) -> tuple[list[NDArray[Any]], int]:
    indexes = {site: index for index, site in enumerate(sorted(set().union(*site_lists)))}
    return [np.array([indexes[site] for site in sites]) for sites in site_lists], len(indexes)


def _compute_pooled_gain(new: ScoreSamples, old: ScoreSamples) -> float | None:
    """Return None if both have the same sites, or if the common ones lack a class."""
    if (new_sites := set(new.sites)) == (old_sites := set(old.sites)):
        return None
    new_auc, old_auc = (samples.compute_auc(new_sites & old_sites) for samples in (new, old))
    return None if new_auc is None or old_auc is None else new_auc - old_auc


def _compute_mean(values: NDArray[Any], weights: NDArray[Any]) -> float:
    """Return the weighted mean of the `values` that are not NaN."""
    weights = weights[is_present := ~np.isnan(values)]
    return float((values[is_present] * (weights / weights.sum())).sum())
