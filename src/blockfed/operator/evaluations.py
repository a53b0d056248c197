"""The evaluations of several versions, and the choice among them."""

import contextlib
import logging
from dataclasses import dataclass

from blockfed.errors import ConfigurationError
from blockfed.model.best_versions import (
    NO_STOPPING,
    Direction,
    MetricSeries,
    Selection,
    Selections,
    get_series,
    resolve_sign,
    select_comparable,
    select_versions,
)
from blockfed.model.config import StoppingConfig
from blockfed.model.evaluation import SiteValue, Summaries, format_omissions

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class EvaluationRow:
    version_number: int
    mean: float
    site_count: int
    example_count: int
    is_comparable: bool  # False: it has too few of the metric's sites or examples
    is_retained: bool
    is_best: bool  # `find_best_version` returns it
    omitted_site_count: int = 0  # reports with an impossible example count
    outlier_sites: tuple[str, ...] = ()  # omitted, because their scores are impossible
    mean_with_outliers: float | None = None
    is_discarded: bool = False  # by a rollback
    worst_sites: tuple[SiteValue, ...] = ()  # both extremes if the direction is unknown
    has_other_sites: bool = False  # its mean exceeds the best version's only for that reason
    limited_sites: tuple[str, ...] = ()  # whose weight is below their example count
    is_pooled: bool = False  # `mean` is the AUC over all examples

    def format_marks(self) -> str:
        omissions = format_omissions(
            self.outlier_sites, self.omitted_site_count, self.limited_sites
        )
        marks = {
            "best": self.is_best,
            "few sites": not self.is_comparable,
            "other sites": self.has_other_sites,
            omissions: omissions,
            "rolled back": self.is_discarded,
            "deleted": not self.is_retained,
        }
        return ", ".join(mark for mark, applies in marks.items() if applies)


@dataclass(frozen=True)
class EvaluationTable:
    summaries: dict[int, Summaries]  # by version
    retained_versions: frozenset[int]
    discarded_versions: frozenset[int] = frozenset()  # the latest does not descend from them
    stopping: StoppingConfig = NO_STOPPING
    selections: Selections | None = None  # the leader's, which alone has each site's values

    @property
    def metric_names(self) -> list[str]:
        return sorted({name for metrics in self.summaries.values() for name in metrics})

    def list_rows(
        self, metric_name: str, direction: Direction | None = None
    ) -> list[EvaluationRow]:
        """Return a row for each evaluated version. A metric that `--best` refuses has no best."""
        series, best_number = get_series(self.summaries, metric_name), None
        comparable = select_comparable(self._select_lineage(series))
        if metric_name == self.stopping.metric:
            direction = direction or self.stopping.direction
        higher_numbers = set[int]()
        with contextlib.suppress(ConfigurationError):
            sign = resolve_sign(metric_name, direction, self.stopping)
            best_number = self._get_selection(metric_name, sign).number
            best_score = sign * series[best_number].mean
            higher_numbers = {
                n
                for n in self.retained_versions & comparable.keys()
                if sign * series[n].mean > best_score
            }
        return [
            EvaluationRow(
                version_number=number,
                **{
                    k: v
                    for k, v in summary
                    if k not in ("lowest", "highest", "samples", "score_samples")
                },
                worst_sites=tuple(summary.list_worst_sites(metric_name, direction)),
                is_comparable=number in comparable or number in self.discarded_versions,
                is_retained=number in self.retained_versions,
                is_discarded=number in self.discarded_versions,
                is_best=number == best_number,
                has_other_sites=number in higher_numbers,
            )
            for number, summary in series.items()
        ]

    def find_best_version(self, metric_name: str, direction: Direction | None = None) -> int:
        """Return the lineage's best retained version. Warns if a deleted one is better."""
        series = get_series(self.summaries, metric_name)
        sign = resolve_sign(metric_name, direction, self.stopping)
        selection = self._get_selection(metric_name, sign)
        number, optimum = selection.number, selection.optimum
        if omissions := series[number].format_omissions():
            logger.warning("the %r of version %d has %s", metric_name, number, omissions)
        if optimum not in series or (
            optimum != number and series[optimum].mean != series[number].mean
        ):
            message = "version %d has a better %r than version %d, but is no longer retained"
            logger.warning(message, optimum, metric_name, number)
        return number

    def _get_selection(self, metric_name: str, sign: int) -> Selection:
        if (selections := self.selections) is None:
            series = self._select_lineage(get_series(self.summaries, metric_name))
            summaries = {number: {metric_name: summary} for number, summary in series.items()}
            selections = select_versions(summaries, self.retained_versions)
        if metric_name not in selections:
            raise ConfigurationError(
                f"no retained version has an evaluation of {metric_name!r} by enough sites, "
                "apart from any that a rollback discarded"
            )
        return selections[metric_name][sign]

    def _select_lineage(self, series: MetricSeries) -> MetricSeries:
        return {n: summary for n, summary in series.items() if n not in self.discarded_versions}
