"""The evaluation of a version at the sites. Served by the coordinator."""

from typing import Annotated, Self

from pydantic import Field, FiniteFloat, model_validator

from blockfed.model.best_versions import Selections
from blockfed.model.evaluation import (
    MAX_METRICS_PER_SITE,
    MetricSummary,
    ReportExclusion,
    SiteResult,
    Summaries,
)
from blockfed.model.manifest import VersionId
from blockfed.model.record import EMPTY_DICT, OMIT_IF_EMPTY, Name, PositiveCount, Record
from blockfed.model.scores import DEFAULT_SPECIFICITY, FindingName, PooledResult, ScoreReport
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, Label, Refusal

ExampleCount = Annotated[PositiveCount, Field(le=MAX_EXAMPLE_COUNT)]


class EvaluationRequest(Record):
    """Idempotent: each metric of a site and a version counts once."""

    version: VersionId
    metrics: Annotated[dict[Label, FiniteFloat], Field(max_length=MAX_METRICS_PER_SITE)]
    example_counts: Annotated[dict[Label, ExampleCount], Field(max_length=MAX_METRICS_PER_SITE)]
    # In place of `metrics`.
    scores: Annotated[dict[FindingName, ScoreReport], Field(max_length=1), OMIT_IF_EMPTY] = (
        EMPTY_DICT
    )

    @model_validator(mode="after")
    def validate_names(self) -> Self:
        if bool(self.metrics) == bool(self.scores):
            raise ValueError("metrics must have at least 1 item, unless scores replaces it")
        if names := sorted(self.metrics.keys() - self.example_counts.keys()):
            raise ValueError(f"the metrics {names} have no example count")
        return self


class EvaluationReceipt(Record):
    refusal: Refusal | None = None


class EvaluationSummary(Record):
    metrics: dict[str, MetricSummary]


class SiteResults(Record):
    results: tuple[SiteResult, ...]


class PoolingRequest(VersionNumber):
    specificity: Annotated[float, Field(gt=0, lt=1)] = DEFAULT_SPECIFICITY


class PooledResults(Record):
    results: tuple[PooledResult, ...]  # by finding; each one's subgroups follow its total


class EvaluationOrder(VersionNumber):
    request_id: Name  # identifies a retry


class ExclusionChange(Record):
    exclusion: ReportExclusion
    is_excluded: bool


class EvaluationOverview(Record):
    summaries: dict[int, Summaries] = {}  # by version that is retained or recent
    revision: str = ""  # changes if the means of any other version may have changed
    selections: Selections | None = None  # empty unless `is_complete`
    is_complete: bool = True  # False: the leader has not yet read every ledger
    unread_numbers: tuple[int, ...] = ()


REPORT_EVALUATION = Call("/v1/evaluation/report", {Role.SITE}, EvaluationRequest, EvaluationReceipt)
GET_EVALUATION = Call(
    "/v1/evaluation/get", {Role.OPERATOR, Role.REPLICA}, VersionNumber, EvaluationSummary
)
#
GET_SITE_RESULTS = Call("/v1/evaluation/sites", {Role.OPERATOR}, VersionNumber, SiteResults)
GET_POOLED_RESULTS = Call(
    "/v1/evaluation/pooled", {Role.OPERATOR, Role.REPLICA}, PoolingRequest, PooledResults
)
REQUEST_EVALUATION = Call("/v1/evaluation/request", {Role.OPERATOR}, EvaluationOrder, Empty)
SET_EXCLUDED = Call("/v1/evaluation/exclude", {Role.OPERATOR}, ExclusionChange, Empty)
GET_EVALUATION_OVERVIEW = Call(
    "/v1/evaluation/overview", {Role.OPERATOR, Role.REPLICA}, Empty, EvaluationOverview
)
