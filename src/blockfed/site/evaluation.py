"""Builds a site's evaluation report from the caller's values."""

from collections.abc import Mapping

from pydantic import ValidationError

from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.record import describe_validation_error
from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.site.updates.counts import validate_count


def build_evaluation_request(
    version: VersionId, metrics: Mapping[str, float], example_count: int | Mapping[str, int]
) -> EvaluationRequest:
    """`example_count` applies to all `metrics`, or gives each one's count by its name."""
    if isinstance(example_count, Mapping):
        counts = {
            name: validate_count(f"example_count[{name!r}]", count)
            for name, count in example_count.items()
            if name in metrics
        }
    else:
        counts = dict.fromkeys(metrics, validate_count("example_count", example_count))
    if any(counts.values()):  # a task without examples has no weight in the mean
        metrics = {name: value for name, value in metrics.items() if counts.get(name) != 0}
        counts = {name: count for name, count in counts.items() if count}
    try:
        return EvaluationRequest(version=version, metrics=dict(metrics), example_counts=counts)
    except ValidationError as error:
        raise BlockfedError(f"invalid evaluation: {describe_validation_error(error)}") from None
