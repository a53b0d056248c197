"""The evaluation of a version at the sites. Served by the coordinator."""

from typing import Annotated, Self

from pydantic import Field, FiniteFloat, model_validator

from blockfed.model.evaluation import MAX_METRICS_PER_SITE, MetricSummary
from blockfed.model.manifest import VersionId
from blockfed.model.record import PositiveCount, Record
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Call, Role
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, Label, Refusal

ExampleCount = Annotated[PositiveCount, Field(le=MAX_EXAMPLE_COUNT)]


class EvaluationRequest(Record):
    """Idempotent: each metric of a site and a version counts once."""

    version: VersionId
    metrics: Annotated[
        dict[Label, FiniteFloat], Field(min_length=1, max_length=MAX_METRICS_PER_SITE)
    ]
    example_counts: Annotated[dict[Label, ExampleCount], Field(max_length=MAX_METRICS_PER_SITE)]

    @model_validator(mode="after")
    def validate_names(self) -> Self:
        if names := sorted(self.metrics.keys() - self.example_counts.keys()):
            raise ValueError(f"the metrics {names} have no example count")
        return self


class EvaluationReceipt(Record):
    refusal: Refusal | None = None


class EvaluationSummary(Record):
    metrics: dict[str, MetricSummary]


REPORT_EVALUATION = Call("/v1/evaluation/report", {Role.SITE}, EvaluationRequest, EvaluationReceipt)
GET_EVALUATION = Call("/v1/evaluation/get", {Role.OPERATOR}, VersionNumber, EvaluationSummary)
