"""The training metrics of a continuous loop's next update, each from one step."""

import logging
from collections.abc import Mapping
from typing import NamedTuple, SupportsFloat

from torch import Tensor

from blockfed.model.metric_names import contains_word
from blockfed.model.schema import Schema, format_names
from blockfed.site.updates.counts import add_modality_counts
from blockfed.torch.loops.example_tally import Counts

logger = logging.getLogger(__name__)


class _Metric(NamedTuple):
    value: SupportsFloat
    own_counts: Counts  # of the keys that the step counted separately
    row_count: int  # 0 if it is unknown


class StepMetrics:
    def __init__(self) -> None:
        self._metrics: dict[str, _Metric] = {}
        self._logged_names: set[str] = set()

    def record_values(
        self,
        values: Mapping[str, SupportsFloat],
        own_counts: Counts | None = None,
        row_count: int = 0,
    ) -> None:
        """The counts describe the examples from which `values` were computed."""
        for name, value in values.items():
            # A CUDA graph's next replay overwrites its outputs.
            copy = value.detach().clone() if isinstance(value, Tensor) else value
            self._metrics[name] = _Metric(copy, own_counts or {}, row_count)

    def select_values(self, schema: Schema, min_example_count: int) -> dict[str, SupportsFloat]:
        """Omit each metric that is not known to be computed from `min_example_count` examples."""
        names = {
            name
            for name, metric in self._metrics.items()
            if _count_examples(schema, name, metric) < min_example_count > 1
        }
        if new_names := names - self._logged_names:
            self._logged_names |= new_names
            logger.warning(
                "metrics %s are not sent, because their example count is unknown or below the "
                "policy's min_example_count=%d; only finish_step(metrics, example_count=...) "
                "states it, with a mapping for a metric that names a modality or label",
                format_names(new_names),
                min_example_count,
            )
        return {name: metric.value for name, metric in self._metrics.items() if name not in names}

    def clear_values(self) -> None:
        self._metrics = {}


def _count_examples(schema: Schema, name: str, metric: _Metric) -> int:
    """A metric that names a modality or a label needs that key's own count."""
    counts = add_modality_counts(schema, metric.own_counts) | metric.own_counts
    keys = {key for block in schema.blocks for key in (*block.modalities, *block.labels)}
    named_counts = (counts.get(key, 0) for key in keys.union(counts) if contains_word(name, key))
    return min(named_counts, default=metric.row_count)
