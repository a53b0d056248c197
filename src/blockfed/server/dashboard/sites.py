"""Each site's state and the blocks that lack it, and the selection of one page of sites."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property

from blockfed.model.ledger import HoldReason
from blockfed.protocol.activity import Contribution, SiteActivities, SiteActivity, SiteFilter
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteState
from blockfed.protocol.sites import Refusal
from blockfed.protocol.study import SiteError
from blockfed.server.dashboard.history import VersionSummary

PAGE_SIZE = 10
# Those that need attention are first.
SITE_STATES = (
    *("failed", "refused", "absent", "waiting", "uploading", "complete", "training", "accepted"),
    *("finished", "quarantined", "read-only", "invited", "revoked"),
)
NEEDS_ATTENTION = "needs attention"  # a further value of `SiteFilter.state`
BUDGET_WARNING_FRACTION = 0.9
MISSED_VERSION_LIMIT = 3
# The refusals that recur until someone acts. After any other, the site's next update can count.
REMEDIES = {
    RefusalReason.SITE_QUARANTINED: (
        "Once it is repaired, run `blockfed site quarantine {site} --undo`."
    ),
    RefusalReason.UNEXPECTED_CODE: (
        "Ask the site to approve the current bundle, and to use `blockfed site run`."
    ),
    RefusalReason.NON_FINITE_VALUE: (
        "Ask the site to check its inputs for NaN, and to lower its learning rate or clip its "
        "gradients."
    ),
    RefusalReason.VALUE_OUT_OF_RANGE: (
        "Ask the site to check the scale of its inputs, and to lower its learning rate."
    ),
    RefusalReason.NORM_OUTLIER: (
        "Ask the site to check its learning rate and the scale of its inputs, and to report its "
        "step_count. If the update is valid, raise rounds.max_norm_ratio."
    ),
    RefusalReason.SCHEMA_MISMATCH: "Ask the site to compare its model with a fetched version.",
    RefusalReason.BLOCK_NOT_PERMITTED: (
        "Permit the block with `blockfed site update`, or ask the site to omit it."
    ),
    RefusalReason.INVALID_EXAMPLE_COUNT: (
        "Ask the site to count examples, not tokens. If it is that large, raise "
        "rounds.max_count_ratio."
    ),
    RefusalReason.MASKING_REQUIRED: "Ask the site to run `blockfed site mask-setup`.",
}


@dataclass(frozen=True)
class SiteRow:
    site: SiteActivity
    absence_seconds: float
    expected_blocks: Sequence[str]  # those that it could train now
    last_round_number: int  # of the latest version that a round produced
    first_bases: Mapping[str, int]  # by block that was appended or frozen: the first that offers it
    parameter_blocks: frozenset[str]
    error_class: str | None  # of an exception that has ended its job
    is_study_finished: bool

    @cached_property
    def state(self) -> str:
        state = _get_site_state(self.site, self.absence_seconds)
        if state == "refused" and not self.refusal:
            state = "training"
        if self.error_class and state in ("training", "absent", "read-only"):
            return "failed"
        if self.is_study_finished and state in ("training", "absent"):
            return "finished"
        return "refused" if state == "training" and self.refusal else state

    @property
    def remedy(self) -> str:
        remedy = REMEDIES.get(self.refusal.reason, "") if self.refusal else ""
        return remedy.format(site=self.site.name)

    @property
    def last_refusal(self) -> Refusal | None:
        """None for the refusals by a finish or by a past quarantine, which need no action."""
        reason = self.site.last_refusal.reason if self.site.last_refusal else None
        is_resolved = reason is RefusalReason.STUDY_FINISHED or (
            reason is RefusalReason.SITE_QUARANTINED and not self.site.is_quarantined
        )
        return None if is_resolved else self.site.last_refusal

    @property
    def last_contribution(self) -> Contribution | None:
        return self.site.contributions[0] if self.site.contributions else None

    @property
    def encoding(self) -> str | None:
        last = self.last_contribution
        return self.site.declared_encoding or (last.encoding if last else None)

    @property
    def refusal(self) -> Refusal | None:
        """The last refusal, unless that round or a later one has another update of the site."""
        site, last = self.site, self.last_contribution
        is_superseded = last and last.version_number >= (site.last_refusal_round or 0)
        return None if site.declared_blocks or is_superseded else self.last_refusal

    @cached_property
    def omitted_blocks(self) -> list[str]:
        """The expected blocks that its newest update did not train, although its base had them."""
        site = self.site
        if site.declared_blocks:
            sent, buffer_only, base = (
                site.declared_blocks,
                site.buffer_only_blocks,
                site.declared_base,
            )
        elif last := self.last_contribution:
            sent, buffer_only, base = last.blocks, last.buffer_only_blocks, site.last_counted_base
        else:
            return []
        blocks = set(sent) - self.parameter_blocks.intersection(buffer_only)
        return [
            block
            for block in self.expected_blocks
            if block not in blocks and (base is None or base >= self.first_bases.get(block, 0))
        ]

    @property
    def missing_blocks(self) -> Sequence[str]:
        """The omitted blocks, or all if neither the open nor the last round has its update."""
        last = self.last_contribution
        if self.site.declared_blocks or (last and last.version_number >= self.last_round_number):
            return self.omitted_blocks
        return self.expected_blocks

    @property
    def last_active_number(self) -> int | None:
        """The version of its last contribution or, without one, of its first request."""
        last = self.last_contribution
        return last.version_number if last else self.site.first_seen_number

    @property
    def has_stopped_contributing(self) -> bool:
        """Unlike absence, this also finds a site that still fetches versions."""
        number = self.last_active_number
        if number is None or self.site.declared_blocks or not self.expected_blocks:
            return False
        return self.last_round_number - number >= MISSED_VERSION_LIMIT

    @property
    def is_budget_low(self) -> bool:
        budget = self.site.telemetry.privacy_budget
        return budget is not None and budget[0] >= BUDGET_WARNING_FRACTION * budget[1]

    @cached_property
    def needs_attention(self) -> bool:
        causes = (
            self.state == "absent",
            self.refusal,
            self.omitted_blocks,
            self.has_stopped_contributing,
            self.is_budget_low,
            self.error_class,
            self.site.disagreeing_block,
            self.site.code and self.site.code.is_blocked,
        )
        return self.site.membership is SiteState.ENROLLED and any(causes)

    @cached_property
    def search_text(self) -> str:
        site, reason = self.site, self.refusal.reason if self.refusal else None
        words = (site.name, self.state, *site.modalities, reason, self.encoding, site.release)
        code_words = (site.code.short_digest, site.code.describe_state()) if site.code else ()
        return " ".join(filter(None, (*words, self.error_class, *code_words))).lower()

    def find_contribution(self, block: str) -> Contribution | None:
        """Return the last committed update that had `block`."""
        return next((item for item in self.site.contributions if block in item.blocks), None)


@dataclass(frozen=True)
class SitePage:
    rows: Sequence[SiteRow]
    index: int
    page_count: int
    match_count: int


def build_rows(
    activities: SiteActivities,
    absence_seconds: float,
    rounds: Sequence[VersionSummary],
    site_errors: Mapping[str, SiteError] = {},
    is_study_finished: bool = False,
) -> list[SiteRow]:
    """Return the sites that need attention first, then by state and by the oldest update."""
    first_bases = {block: n for n, blocks in activities.extensions.items() for block in blocks}
    for summary in rounds:
        frozen_blocks = (b for b, h in summary.blocks.items() if h.hold_reason is HoldReason.FROZEN)
        first_bases |= dict.fromkeys(frozen_blocks, summary.number + 1)
    parameter_blocks = frozenset(activities.parameter_blocks)
    rows = [
        SiteRow(
            site,
            absence_seconds,
            _list_expected_blocks(site, activities.block_modalities),
            rounds[-1].number if rounds else 0,
            first_bases,
            parameter_blocks,
            site_errors[site.name].error_class if site.name in site_errors else None,
            is_study_finished,
        )
        for site in activities.sites
    ]
    return sorted(rows, key=_rank_row)


def select_page(rows: Sequence[SiteRow], site_filter: SiteFilter) -> SitePage:
    if site_filter.state == NEEDS_ATTENTION:
        rows = [row for row in rows if row.needs_attention]
    elif site_filter.state:
        rows = [row for row in rows if row.state == site_filter.state]
    if site_filter.missing_block:
        rows = [row for row in rows if site_filter.missing_block in row.missing_blocks]
    for word in site_filter.text.lower().split():
        rows = [row for row in rows if word in row.search_text]
    page_count = max(math.ceil(len(rows) / PAGE_SIZE), 1)
    index = min(site_filter.page_index, page_count - 1)
    return SitePage(rows[index * PAGE_SIZE :][:PAGE_SIZE], index, page_count, len(rows))


def _get_site_state(site: SiteActivity, absence_seconds: float) -> str:
    """A site makes no request while it trains, so only a long silence counts as absence."""
    if site.membership is not SiteState.ENROLLED:
        return site.membership.value
    if site.is_quarantined:
        return "quarantined"
    if site.update_state:
        return site.update_state.value
    if site.is_read_only:
        return "read-only"
    is_absent = site.seconds_since_contact is None or site.seconds_since_contact > absence_seconds
    return "absent" if is_absent else "training"


def _list_expected_blocks(
    site: SiteActivity, block_modalities: Mapping[str, Sequence[str]]
) -> list[str]:
    if site.is_read_only or site.is_quarantined or site.membership is not SiteState.ENROLLED:
        return []
    modalities = set(site.modalities)
    return [name for name, required in block_modalities.items() if modalities.issuperset(required)]


def _rank_row(row: SiteRow) -> tuple[bool, int, int]:
    base = row.site.last_counted_base
    return not row.needs_attention, SITE_STATES.index(row.state), -1 if base is None else base
