"""Renders the dashboard's regions. Each template fills the element that has its name as the ID."""

import json
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import takewhile

from jinja2 import Environment, PackageLoader, StrictUndefined

from blockfed.model.best_versions import Selections
from blockfed.model.evaluation import Summaries, format_site_values
from blockfed.model.rollbacks import RollbackIndex
from blockfed.model.scores import PooledResult
from blockfed.operator import pooled_results
from blockfed.protocol.activity import DashboardView, SiteActivities, SiteFilter
from blockfed.protocol.membership import SiteState
from blockfed.protocol.monitoring import RoundTiming
from blockfed.protocol.operators import ClusterStatus
from blockfed.protocol.replicas import ReplicaStatus
from blockfed.server.dashboard.blocks import build_block_rows
from blockfed.server.dashboard.history import (
    RECENT_VERSION_COUNT,
    Curve,
    VersionSummary,
    build_curves,
    list_marks,
    select_curves,
)
from blockfed.server.dashboard.results import build_results
from blockfed.server.dashboard.sites import NEEDS_ATTENTION, SITE_STATES, build_rows, select_page

REGIONS = (
    "summary",
    "alerts",
    "study",
    "blocks",
    "curves",
    "results",
    "timing",
    "progress",
    "sites",
    "replicas",
    "workers",
)
MAX_VALUE_LENGTH = 200  # of a hyperparameter
OUTAGE_ALERT = "No leader answers, so nothing commits. Only the replicas' table is current."


class Overview:
    """One state of the cluster, from which any page of sites can be rendered."""

    def __init__(
        self,
        status: ClusterStatus,
        activities: SiteActivities,
        summaries: Sequence[VersionSummary],
        means: Mapping[int, Summaries] = {},
        old_means: Mapping[int, Summaries] = {},
        selections: Selections | None = None,
        unread_ledger_count: int = 0,
        timing: RoundTiming | None = None,
        pooled: Mapping[int, Sequence[PooledResult]] = {},  # by version
    ) -> None:
        latest_number = status.latest.number
        rounds = [item for item in summaries if item.is_round and item.number <= latest_number]
        recent_rounds = [r for r in rounds if r.number > latest_number - RECENT_VERSION_COUNT]
        absence_seconds = 2 * status.settings.rounds.duration_seconds
        self._rows = build_rows(
            activities, absence_seconds, rounds, status.site_errors, status.is_finished
        )
        state_counts = Counter(row.state for row in self._rows)
        site_counts = {summary.number: float(summary.counted_site_count) for summary in rounds}
        rollbacks = status.rollbacks or RollbackIndex(
            last_number=latest_number, sources=activities.rollbacks
        )
        results = build_results(status, rollbacks, means, old_means, selections)
        curves, omitted_names = select_curves(build_curves(summaries, results, rollbacks))
        codes = [s.code for s in activities.sites if s.code and s.membership is SiteState.ENROLLED]
        self._context = {
            "status": status,
            "replicas": status.replicas,
            "alerts": status.alerts_by_topic,
            "blocks": build_block_rows(status.blocks, self._rows, recent_rounds),
            "round_count": len(recent_rounds),
            "state_counts": {state: state_counts[state] for state in SITE_STATES},
            "attention_count": sum(row.needs_attention for row in self._rows),
            "bundle_digest": codes[0].current_digest if codes else None,
            "code_counts": Counter(code.describe_state() for code in codes),
            "results": results,
            "pooled": pooled,
            "latest": summaries[-1] if summaries else None,
            "timing": timing,
            "unread_ledger_count": unread_ledger_count,
            "omitted_curve_names": omitted_names,
            "curves": curves + ([Curve("Sites counted", site_counts)] if rounds else []),
            "marks": list_marks(summaries, activities, status.version_names),
        }

    def render_view(self, site_filter: SiteFilter) -> DashboardView:
        page = select_page(self._rows, site_filter)
        context = self._context | {"site_filter": site_filter, "page": page, "now": time.time()}
        return DashboardView(has_leader=True, regions=_render_regions(REGIONS, context))


def render_outage(replicas: dict[str, ReplicaStatus | None]) -> DashboardView:
    context = {"status": None, "replicas": replicas, "alerts": {"round": [OUTAGE_ALERT]}}
    regions = _render_regions(("alerts", "replicas"), context)
    regions["summary"] = _environment.get_template("outage.html").render(
        context, silent_names=[name for name, status in replicas.items() if not status]
    )
    return DashboardView(has_leader=False, regions=regions)


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{max(seconds, 0):.0f} s"


def format_bit_rate(bytes_per_second: float) -> str:
    for unit, unit_bytes in (("Gbit/s", 125e6), ("Mbit/s", 125e3)):
        if bytes_per_second >= 0.9995 * unit_bytes:
            return f"{bytes_per_second / unit_bytes:.3g} {unit}"
    return f"{bytes_per_second / 125:.3g} kbit/s"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_difference(text: str, other_text: str) -> str:
    """Shorten `text` to a part that includes its first difference from `other_text`."""
    index = sum(takewhile(bool, map(str.__eq__, text, other_text)))
    start = index - MAX_VALUE_LENGTH // 2 if text != other_text and index >= MAX_VALUE_LENGTH else 0
    end = start + MAX_VALUE_LENGTH
    return "…" * (start > 0) + text[start:end] + "…" * (end < len(text))


def _render_regions(names: Sequence[str], context: Mapping[str, object]) -> dict[str, str]:
    return {name: _environment.get_template(f"{name}.html").render(context) for name in names}


_environment = Environment(
    loader=PackageLoader("blockfed.server.dashboard"),
    autoescape=True,
    undefined=StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.filters.update(duration=format_duration, bit_rate=format_bit_rate, plural=format_count)
_environment.filters.update(difference=format_difference, site_values=format_site_values, zip=zip)
_environment.filters["json"] = partial(json.dumps, ensure_ascii=False)
_environment.globals["NEEDS_ATTENTION"] = NEEDS_ATTENTION
_environment.globals["pooled_results"] = pooled_results
