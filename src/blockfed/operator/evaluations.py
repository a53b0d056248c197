"""The evaluations of several versions, and the choice among them."""

import logging
from dataclasses import dataclass

from blockfed.errors import ConfigurationError
from blockfed.model.best_versions import (
    Direction,
    MetricSeries,
    find_optimum,
    get_series,
    resolve_sign,
    select_comparable,
)
from blockfed.model.evaluation import SiteValue, Summaries
from blockfed.model.metric_names import is_loss_metric, list_directions
from blockfed.model.schema import format_names

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class EvaluationRow:
    version_number: int
    mean: float
    site_count: int
    example_count: int
    is_comparable: bool  # False: too few of the metric's sites evaluated this version
    is_retained: bool
    is_best: bool  # `find_best_version` returns it
    omitted_site_count: int = 0  # reports with an implausible example count
    outlier_sites: tuple[str, ...] = ()  # omitted, because their values have another scale
    mean_with_outliers: float | None = None
    is_discarded: bool = False  # by a rollback
    worst_sites: tuple[SiteValue, ...] = ()  # both extremes if the direction is unknown


@dataclass(frozen=True)
class EvaluationTable:
    summaries: dict[int, Summaries]  # by version
    retained_versions: frozenset[int]
    discarded_versions: frozenset[int] = frozenset()  # the latest does not descend from them

    @property
    def metric_names(self) -> list[str]:
        return sorted({name for metrics in self.summaries.values() for name in metrics})

    def list_rows(
        self, metric_name: str, direction: Direction | None = None
    ) -> list[EvaluationRow]:
        """Return a row for each evaluated version. A loss or an unknown direction has no best."""
        series, best_number = get_series(self.summaries, metric_name), None
        comparable = select_comparable(self._select_lineage(series))
        has_direction = direction or len(list_directions(metric_name)) == 1
        candidates = self._select_retained(comparable)
        if candidates and has_direction and not is_loss_metric(metric_name):
            number = find_optimum(candidates, sign := resolve_sign(metric_name, direction))
            best_number = None if _is_ambiguous(candidates, number, sign) else number
        return [
            EvaluationRow(
                version_number=number,
                **{k: v for k, v in summary if k not in ("lowest", "highest")},
                worst_sites=tuple(summary.list_worst_sites(metric_name, direction)),
                is_comparable=number in comparable or number in self.discarded_versions,
                is_retained=number in self.retained_versions,
                is_discarded=number in self.discarded_versions,
                is_best=number == best_number,
            )
            for number, summary in series.items()
        ]

    def find_best_version(self, metric_name: str, direction: Direction | None = None) -> int:
        """Return the lineage's best retained version. Warns if a deleted one is better."""
        series = select_comparable(self._select_lineage(get_series(self.summaries, metric_name)))
        sign = resolve_sign(metric_name, direction)
        if not (candidates := self._select_retained(series)):
            raise ConfigurationError(
                f"no retained version has an evaluation of {metric_name!r} by enough sites, "
                "apart from any that a rollback discarded"
            )
        number, optimum = find_optimum(candidates, sign), find_optimum(series, sign)
        if series[number].outlier_sites:
            sites = format_names(series[number].outlier_sites)
            detail = f"the {metric_name!r} of version {number} omits the outlying values of {sites}"
            if _is_ambiguous(candidates, number, sign):
                raise ConfigurationError(
                    f"{detail}, and is the best only without them; check whether they have another "
                    "unit, and give a version number from `blockfed version compare`"
                )
            logger.warning("%s, which seem to have another unit", detail)
        if series[optimum].mean != series[number].mean:
            message = "version %d has a better %r than version %d, but is no longer retained"
            logger.warning(message, optimum, metric_name, number)
        return number

    def _select_retained(self, series: MetricSeries) -> MetricSeries:
        return {n: summary for n, summary in series.items() if n in self.retained_versions}

    def _select_lineage(self, series: MetricSeries) -> MetricSeries:
        return {n: summary for n, summary in series.items() if n not in self.discarded_versions}


def _is_ambiguous(series: MetricSeries, number: int, sign: int) -> bool:
    """Return whether version `number` may be the best only because it omits a real, bad value.

    A site with another unit is omitted from every version. Any other one may have failed here.
    """
    if (mean := (best := series[number]).mean_with_outliers) is None:
        return False
    return any(
        not set(best.outlier_sites).issubset(other.outlier_sites)
        and sign * other.mean > sign * mean
        for other in series.values()
    )
