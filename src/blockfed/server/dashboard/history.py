"""A bounded sample of the committed versions, and the learning curves drawn from it."""

import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from blockfed.model.evaluation import ReportExclusion, Summaries
from blockfed.model.ledger import BlockHealth
from blockfed.model.manifest import VersionId
from blockfed.model.schema import format_names
from blockfed.protocol.activity import SiteActivities
from blockfed.server.replica.history import History

RECENT_VERSION_COUNT = 30
MAX_SAMPLE_COUNT = 128
MAX_CURVE_COUNT = 64
CURVE_WIDTH, CURVE_HEIGHT = 300, 100


@dataclass(frozen=True)
class VersionSummary:
    number: int
    update_count: int
    blocks: dict[str, BlockHealth]
    metrics: dict[str, float]
    evaluations: dict[int, dict[str, float]] = field(default_factory=dict)  # by evaluated version
    rollback_of: int | None = None
    is_round: bool = True  # False for a rollback or a model extension
    hyperparameters: Mapping[str, object] = field(default_factory=dict)
    round_counts: dict[str, int] = field(default_factory=dict)  # by block


class Mark(NamedTuple):
    """An event that every curve shows at its version."""

    number: int
    kind: Literal["rollback", "extension", "name", "hyperparameters"]
    description: str


@dataclass(frozen=True)
class Curve:
    name: str
    values: dict[int, float]  # by version number, ascending

    def compute_coordinates(self, latest_number: int) -> list[tuple[float, float]]:
        """All curves share one horizontal axis, from version 0 to `latest_number`."""
        xs = _scale_values([0, latest_number, *self.values], CURVE_WIDTH)[2:]
        ys = _scale_values([-value for value in self.values.values()], CURVE_HEIGHT)
        return list(zip(xs, ys, strict=True))


class VersionSampler:
    """Reads each sampled ledger once."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._summaries: dict[int, VersionSummary] = {}

    async def list_summaries(self) -> list[VersionSummary]:
        summaries = {}
        for number in select_numbers(self._history.highest_number):
            if summary := self._summaries.get(number) or await self._read_summary(number):
                summaries[number] = self._summaries[number] = summary
        self._summaries = summaries
        return list(summaries.values())

    async def _read_summary(self, number: int) -> VersionSummary | None:
        digest = self._history.get_digest(number)
        records = digest and await self._history.read_local_chain(
            VersionId(number=number, digest=digest), max_count=1
        )
        if not records:
            return None
        manifest, ledger = records[0].manifest, records[0].ledger
        evaluations = {
            evaluated_number: {name: summary.mean for name, summary in summaries.items()}
            for evaluated_number, summaries in ledger.evaluations.summaries.items()
        }
        return VersionSummary(
            number,
            len(ledger.updates),
            ledger.blocks,
            ledger.metrics,
            evaluations,
            manifest.rollback_of,
            is_round=manifest.rollback_of is None and not manifest.new_extension,
            hyperparameters=manifest.hyperparameters,
            round_counts={name: entry.round_count for name, entry in manifest.blocks.items()},
        )


def select_numbers(latest_number: int) -> list[int]:
    """Return the recent versions and a stride through all. A power of two keeps samples stable."""
    stride = 1 << (max(latest_number, 0) // MAX_SAMPLE_COUNT).bit_length()
    numbers = range(1, latest_number + 1)
    return sorted({*numbers[::stride], *numbers[-RECENT_VERSION_COUNT:]})


def build_curves(
    summaries: Sequence[VersionSummary],
    current: Mapping[int, Summaries] | None = None,
    exclusions: Sequence[ReportExclusion] = (),
) -> list[Curve]:
    """The leader's `current` means replace the ledgers', which include every excluded report."""
    evaluations: dict[int, dict[str, float]] = {}
    values: dict[str, dict[int, float]] = defaultdict(dict)
    for summary in summaries:
        for name, value in summary.metrics.items():
            values[name][summary.number] = value
        evaluations |= summary.evaluations  # a later ledger has more reports
    for number, means in evaluations.items():
        metrics = {exclusion.metric for exclusion in exclusions if exclusion.has_version(number)}
        evaluations[number] = {k: v for k, v in means.items() if metrics.isdisjoint((k, None))}
    for number, metric_summaries in (current or {}).items():
        evaluations[number] = {name: item.mean for name, item in metric_summaries.items()}
    for number, means in evaluations.items():
        for name, value in means.items():
            values[f"{name} (evaluation)"][number] = value
    return [Curve(name, dict(sorted(values[name].items()))) for name in sorted(values)]


def select_curves(curves: Sequence[Curve]) -> tuple[list[Curve], list[str]]:
    """Return the curves with the most versions, and the names of the others."""
    ranked = sorted(curves, key=lambda curve: -len(curve.values))
    omitted_names = {curve.name for curve in ranked[MAX_CURVE_COUNT:]}
    return [curve for curve in curves if curve.name not in omitted_names], sorted(omitted_names)


def list_marks(
    summaries: Sequence[VersionSummary], activities: SiteActivities, names: Mapping[str, int]
) -> list[Mark]:
    """`summaries` add the rollbacks that no leader has recorded, as before an upgrade."""
    rollbacks = {s.number: s.rollback_of for s in summaries if s.rollback_of is not None}
    marks = [Mark(number, "name", f"named {name}") for name, number in names.items()]
    for number, restored_number in (rollbacks | activities.rollbacks).items():
        marks.append(Mark(number, "rollback", f"rollback to version {restored_number}"))
    for number, blocks in activities.extensions.items():
        marks.append(Mark(number, "extension", f"extended with {format_names(blocks, 3)}"))
    for previous, summary in itertools.pairwise(summaries):
        old, new = previous.hyperparameters, summary.hyperparameters
        if keys := [key for key in {**old, **new} if old.get(key) != new.get(key)]:
            since = f" since version {previous.number}" * (summary.number > previous.number + 1)
            description = f"changed {format_names(keys, 3)}{since}"
            marks.append(Mark(summary.number, "hyperparameters", description))
    return sorted(marks)


def _scale_values(values: Sequence[float], length: float) -> list[float]:
    halves = [value / 2 for value in values]  # the range of two finite values can overflow
    low, span = min(halves), max(halves) - min(halves)
    return [round((half - low) / span * length, 1) if span else length / 2 for half in halves]
