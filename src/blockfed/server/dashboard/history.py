"""A bounded sample of the committed versions, and the learning curves drawn from it."""

import itertools
import json
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from blockfed.model.ledger import BlockHealth
from blockfed.model.manifest import VersionId
from blockfed.model.schema import format_names
from blockfed.protocol.activity import SiteActivities
from blockfed.server.dashboard.results import MetricResults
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
    rollback_of: int | None = None
    is_round: bool = True  # False for a rollback, an extension, or an empty finish or resumption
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
    notes: dict[int, str] = field(default_factory=dict)  # by version: its marks
    # The versions that are not on the line, because they are rolled back or have few sites.
    detached_numbers: frozenset[int] = frozenset()

    @property
    def line_numbers(self) -> list[int]:
        return [number for number in self.values if number not in self.detached_numbers]

    def format_value(self, value: float) -> str:
        """Use enough digits to tell both ends of the axis apart."""
        low, high = min(self.values.values()), max(self.values.values())
        digits = next((n for n in range(4, 18) if f"{low:.{n}g}" != f"{high:.{n}g}"), 4)
        return f"{value:.{digits}g}"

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
        return VersionSummary(
            number,
            len(ledger.updates),
            ledger.blocks,
            ledger.metrics,
            manifest.rollback_of,
            is_round=bool(ledger.blocks),
            hyperparameters=manifest.hyperparameters,
            round_counts={name: entry.round_count for name, entry in manifest.blocks.items()},
        )


def select_numbers(latest_number: int) -> list[int]:
    """Return the recent versions and a stride through all. A power of two keeps samples stable."""
    stride = 1 << (max(latest_number, 0) // MAX_SAMPLE_COUNT).bit_length()
    numbers = range(1, latest_number + 1)
    return sorted({*numbers[::stride], *numbers[-RECENT_VERSION_COUNT:]})


def build_curves(
    summaries: Sequence[VersionSummary], results: Mapping[str, MetricResults] = {}
) -> list[Curve]:
    values: dict[str, dict[int, float]] = defaultdict(dict)
    for summary in summaries:
        for name, value in summary.metrics.items():
            values[name][summary.number] = value
    curves = [Curve(name, series) for name, series in values.items()]
    for name, (rows, _) in results.items():
        means = {row.version_number: row.mean for row in rows}
        notes = {r.version_number: replace(r, is_retained=True).format_marks() for r in rows}
        detached = (row.version_number for row in rows if row.is_discarded or not row.is_comparable)
        curves.append(Curve(f"{name} (evaluation)", means, notes, frozenset(detached)))
    return sorted(curves, key=lambda curve: curve.name)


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
        old, new = (  # as JSON, because Python takes 1, 1.0 and true for equal
            {key: json.dumps(value) for key, value in item.hyperparameters.items()}
            for item in (previous, summary)
        )
        if keys := [key for key in {**old, **new} if old.get(key) != new.get(key)]:
            since = f" since version {previous.number}" * (summary.number > previous.number + 1)
            description = f"changed {format_names(keys, 3)}{since}"
            marks.append(Mark(summary.number, "hyperparameters", description))
    return sorted(marks)


def _scale_values(values: Sequence[float], length: float) -> list[float]:
    halves = [value / 2 for value in values]  # the range of two finite values can overflow
    low, span = min(halves), max(halves) - min(halves)
    return [round((half - low) / span * length, 1) if span else length / 2 for half in halves]
