"""The training metrics of a continuous loop's next update, each from one step."""

import logging
from collections.abc import Mapping
from typing import NamedTuple, SupportsFloat

from torch import Tensor

from blockfed.model.metric_names import contains_word
from blockfed.model.schema import format_names
from blockfed.torch.loops.examples import Counts

logger = logging.getLogger(__name__)


class _Metric(NamedTuple):
    value: SupportsFloat
    counts: Counts  # empty if they are unknown


class StepMetrics:
    def __init__(self) -> None:
        self._metrics: dict[str, _Metric] = {}
        self._logged_names: set[str] = set()

    def record_values(self, values: Mapping[str, SupportsFloat], counts: Counts) -> None:
        """`counts` are the examples from which `values` were computed."""
        for name, value in values.items():
            # A CUDA graph's next replay overwrites its outputs.
            copy = value.detach().clone() if isinstance(value, Tensor) else value
            self._metrics[name] = _Metric(copy, counts)

    def select_values(self, min_example_count: int) -> dict[str, SupportsFloat]:
        """Omit each metric that is not known to be computed from `min_example_count` examples."""
        names = {
            name
            for name, metric in self._metrics.items()
            if _count_examples(name, metric.counts) < min_example_count > 1
        }
        if new_names := names - self._logged_names:
            self._logged_names |= new_names
            logger.warning(
                "metrics %s are not sent, because their example count is unknown or below the "
                "policy's min_example_count=%d; only finish_step(metrics, example_count=...) "
                "states it",
                format_names(new_names),
                min_example_count,
            )
        return {name: metric.value for name, metric in self._metrics.items() if name not in names}

    def clear_values(self) -> None:
        self._metrics = {}


def _count_examples(name: str, counts: Counts) -> int:
    """A metric that names a modality has that count, as in the version's mean."""
    named_counts = (count for key, count in counts.items() if contains_word(name, key))
    return min(named_counts, default=max(counts.values(), default=0))
