"""The evaluation of a version at the sites. Served by the coordinator."""

from typing import Annotated

from pydantic import Field

from blockfed.model.evaluation import MetricSummary
from blockfed.model.manifest import VersionId
from blockfed.model.record import PositiveCount, Record
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Call, Role
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, Metrics, Refusal


class EvaluationRequest(Record):
    """Idempotent: only a site's first report of a version counts."""

    version: VersionId
    example_count: Annotated[PositiveCount, Field(le=MAX_EXAMPLE_COUNT)]
    metrics: Annotated[Metrics, Field(min_length=1)]


class EvaluationReceipt(Record):
    refusal: Refusal | None = None


class EvaluationSummary(Record):
    metrics: dict[str, MetricSummary]


REPORT_EVALUATION = Call("/v1/evaluation/report", {Role.SITE}, EvaluationRequest, EvaluationReceipt)
GET_EVALUATION = Call("/v1/evaluation/get", {Role.OPERATOR}, VersionNumber, EvaluationSummary)
