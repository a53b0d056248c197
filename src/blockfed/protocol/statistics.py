"""The data check: summaries of each site's data. See journal/data-check.md."""

from typing import Annotated, Self

from pydantic import Field, model_validator
from pydantic_core import to_json

from blockfed.model.record import Count, Record
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, MAX_TRAINED_COUNT_KEYS, Label

MAX_FEATURE_BYTES = 16 << 10  # etcd stores one report of each site
MAX_MAGNITUDE = 1e100  # so that no pooled sum of squares overflows
MISSING_CELL, PRESENT_CELL = "(missing)", "(present)"

CellCount = Annotated[Count, Field(le=MAX_EXAMPLE_COUNT)]


class Moments(Record):
    mean: Annotated[float, Field(ge=-MAX_MAGNITUDE, le=MAX_MAGNITUDE)]
    standard_deviation: Annotated[float, Field(ge=0, le=2 * MAX_MAGNITUDE)]  # of the population


class FeatureSummary(Record):
    cells: dict[Label, CellCount]  # by category or bin; an empty or suppressed cell is absent
    suppressed_count: CellCount = 0  # the examples in all suppressed cells
    moments: Moments | None = None

    @property
    def example_count(self) -> int:
        return sum(self.cells.values()) + self.suppressed_count


class StatisticsReport(Record):
    """It replaces the site's previous report."""

    # The distinct examples in one round's training, by modality, label or block.
    example_counts: Annotated[dict[Label, CellCount], Field(max_length=MAX_TRAINED_COUNT_KEYS)]
    features: dict[Label, FeatureSummary] = {}
    # What an update would declare for `example_counts`, as its weights and its trained counts.
    block_counts: dict[Label, CellCount] = {}
    trained_counts: Annotated[dict[Label, CellCount], Field(max_length=MAX_TRAINED_COUNT_KEYS)] = {}

    @model_validator(mode="after")
    def validate_size(self) -> Self:
        if (size := len(to_json(self.features))) > MAX_FEATURE_BYTES:
            raise ValueError(
                f"the features take {size:,} bytes, above the limit of {MAX_FEATURE_BYTES:,}; use "
                "fewer features, categories or bins"
            )
        return self


class SiteStatistics(StatisticsReport):
    credential_id: str  # a site that is enrolled again does not inherit the report
    reported_at: int  # Unix time


class BlockForecast(Record):
    """A block in a round that has an update of every reporting site."""

    site_count: int
    min_contributors: int
    example_count: int | None  # as the example threshold counts; None: no threshold applies
    min_examples: int | None
    hold_reason: str | None


class StatisticsReports(Record):
    reports: dict[str, SiteStatistics]  # by site
    missing_sites: tuple[str, ...]  # that may train, but have no report
    blocks: dict[str, BlockForecast]


# Served by the coordinator.
REPORT_STATISTICS = Call("/v1/statistics", {Role.SITE}, StatisticsReport, Empty)
GET_STATISTICS = Call("/v1/operator/statistics", {Role.OPERATOR}, Empty, StatisticsReports)
