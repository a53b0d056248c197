"""The learning curves, drawn from a sample of the committed versions."""

import itertools
import json
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from blockfed.model.ledger import BlockHealth
from blockfed.model.rollbacks import RollbackIndex
from blockfed.model.schema import format_names
from blockfed.protocol.activity import SiteActivities
from blockfed.server.dashboard.results import MetricResults

RECENT_VERSION_COUNT = 30
MAX_CURVE_COUNT = 64
CURVE_WIDTH, CURVE_HEIGHT = 300, 100


@dataclass(frozen=True)
class VersionSummary:
    number: int
    counted_site_count: int  # whose update entered at least one block
    blocks: dict[str, BlockHealth]
    metrics: dict[str, float]  # without the revoked sites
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


def build_curves(
    summaries: Sequence[VersionSummary],
    results: Mapping[str, MetricResults] = {},
    rollbacks: RollbackIndex | None = None,
) -> list[Curve]:
    values: dict[str, dict[int, float]] = defaultdict(dict)
    for summary in summaries:
        for name, value in summary.metrics.items():
            values[name][summary.number] = value
    discarded = {s.number for s in summaries if rollbacks and rollbacks.is_discarded(s.number)}
    curves = []
    for name, series in values.items():
        notes = dict.fromkeys(discarded.intersection(series), "rolled back")
        curves.append(Curve(name, series, notes, frozenset(notes)))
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
