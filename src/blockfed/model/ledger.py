"""The ledger: the updates that one version counted, and their weights. For operators only."""

from enum import StrEnum
from functools import cached_property
from typing import Annotated, Self

from pydantic import JsonValue

from blockfed.model.codec import Encoding
from blockfed.model.evaluation import Evaluations
from blockfed.model.record import EMPTY_DICT, OMIT_IF_EMPTY, Record


class Quantity(StrEnum):
    """What the guard compares across the sites of a block."""

    NORM = "norm"
    BUFFER_NORM = "buffer_norm"
    EXAMPLE_COUNT = "example_count"
    STEP_COUNT = "step_count"


class AcceptedUpdate(Record):
    site: str
    update_id: str
    base_version: int
    example_counts: dict[str, int]  # by declared block
    weight_factor: float  # site multiplier / sqrt(1 + staleness)
    norms: dict[str, float]  # of the parameter delta, by block that has one
    metrics: dict[str, float]
    buffer_only_blocks: tuple[str, ...] = ()  # without weight in the blocks' parameters
    buffer_norms: dict[str, float] = EMPTY_DICT  # by declared block that has buffers
    step_count: int | None = None
    trained_counts: Annotated[dict[str, int], OMIT_IF_EMPTY] = EMPTY_DICT  # as in `Declaration`
    unchanged_mask: Annotated[str, OMIT_IF_EMPTY] = ""  # as in `Declaration`
    # By block: the lower count with which the guard weights the update.
    limited_counts: Annotated[dict[str, int], OMIT_IF_EMPTY] = EMPTY_DICT
    encoding: Annotated[Encoding | None, OMIT_IF_EMPTY] = None  # as declared
    # By block, for a masked update: the signed weight, which the site has applied.
    applied_weights: Annotated[dict[str, float], OMIT_IF_EMPTY] = EMPTY_DICT
    script_digest: Annotated[str | None, OMIT_IF_EMPTY] = None  # as in `Declaration`
    min_examples: Annotated[dict[str, int], OMIT_IF_EMPTY] = EMPTY_DICT  # as in `Declaration`

    def get_samples(self, block: str) -> dict[Quantity, float]:
        """Return each quantity of `block`, or 0 if the update has none."""
        return {
            Quantity.NORM: self.norms.get(block, 0),
            Quantity.BUFFER_NORM: self.buffer_norms.get(block, 0),
            Quantity.EXAMPLE_COUNT: self.example_counts[block],
            Quantity.STEP_COUNT: self.step_count or 0,
        }

    @property
    def effective_counts(self) -> dict[str, int]:
        return self.example_counts | self.limited_counts

    @property
    def weights(self) -> dict[str, float]:
        if self.encoding is Encoding.MASKED:
            return self.applied_weights
        return {block: count * self.weight_factor for block, count in self.effective_counts.items()}


class HoldReason(StrEnum):
    TOO_FEW_CONTRIBUTORS = "too_few_contributors"
    TOO_FEW_EXAMPLES = "too_few_examples"
    # Fewer than K of the contributors trained the parameters, so only the buffers advanced.
    TOO_FEW_PARAMETER_CONTRIBUTORS = "too_few_parameter_contributors"
    NON_FINITE_RESULT = "non_finite_result"
    FROZEN = "frozen"  # by an operator
    OUTLIER = "outlier"  # by the guard, for an accepted norm or count
    REGION_POLICY = "region_policy"  # the `allowed_regions` of its sites leave no region to add it
    # Only with secure aggregation:
    MASK_SUM_WITHHELD = "mask_sum_withheld"  # by a rule of the mask service
    INVALID_MASKED_SUM = "invalid_masked_sum"  # a contributor's mask or values were wrong
    SEALED_UPDATE_LOST = "sealed_update_lost"  # its site did not resend it in time
    SEALED_SITE_REVOKED = "sealed_site_revoked"


class BlockHealth(Record):
    contributor_count: int = 0
    hold_reason: HoldReason | None = None
    consecutive_holds: int = 0
    step_norm: float = 0
    outlier_sites: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # with `HoldReason.OUTLIER`

    def is_held_for(self, is_buffer_only: bool) -> bool:
        """Return whether the block discarded a contribution, or that contribution's delta."""
        if self.hold_reason is HoldReason.TOO_FEW_PARAMETER_CONTRIBUTORS:
            return not is_buffer_only
        return self.hold_reason is not None


class WithheldSum(Record):
    """The members of a block's last sum, which the mask service has withheld."""

    hold_count: int  # in a row, apart from rounds with too few contributors
    skipped_round_count: int = 0  # such rounds since
    weights: dict[str, float]  # by site
    # By member of any of the holds: it dominated one if this exceeds `max_weight_share`.
    max_shares: dict[str, float] = {}
    min_contributors: dict[str, int] = {}  # by site, from its policy
    buffer_only_sites: tuple[str, ...] = ()


class Action(Record):
    """One entry of the audit log."""

    sequence: int = 0  # consecutive over the federation's whole history; set when it is recorded
    created_at: float  # Unix time
    actor: str  # role/name, from the caller's certificate
    command: str
    arguments: dict[str, JsonValue]


class Ledger(Record):
    updates: tuple[AcceptedUpdate, ...] = ()
    blocks: dict[str, BlockHealth] = {}
    # In a version that no round produced: the last round's held blocks.
    earlier_holds: Annotated[dict[str, BlockHealth], OMIT_IF_EMPTY] = {}
    metrics: dict[str, float] = {}  # example-weighted means of the updates' metrics
    evaluations: Evaluations = Evaluations()  # of earlier versions
    actions: tuple[Action, ...] = ()  # since those of the parent
    previous_action_version: int | None = None  # the last earlier version that has actions
    # By block: the positions, among its chunks, of those whose residual in the parent was lost.
    lost_residuals: Annotated[dict[str, tuple[int, ...]], OMIT_IF_EMPTY] = {}
    # Cumulative over all versions, so that the latest ledger is enough to open a round.
    action_count: int = 0
    last_counted_bases: dict[str, int] = {}  # by site
    latest_norms: dict[str, dict[str, float]] = {}  # by block, then by site
    latest_samples: dict[Quantity, dict[str, dict[str, float]]] = {}  # of the other quantities
    # By block, then by site: the rounds with reports since the site's samples, if any.
    old_sample_round_counts: Annotated[dict[str, dict[str, int]], OMIT_IF_EMPTY] = {}
    withheld_sums: Annotated[dict[str, WithheldSum], OMIT_IF_EMPTY] = {}
    # Unused. Releases 0.3.0 and 0.3.1 stored them.
    sample_bases: Annotated[dict[str, JsonValue], OMIT_IF_EMPTY] = {}
    norm_drifts: Annotated[dict[str, JsonValue], OMIT_IF_EMPTY] = {}

    @property
    def last_round_health(self) -> dict[str, BlockHealth]:
        return self.blocks or self.earlier_holds

    @property
    def is_empty_round(self) -> bool:
        """Whether the round neither counted an update nor lost one."""
        reasons = {health.hold_reason for health in self.blocks.values()}
        return not self.updates and reasons <= {HoldReason.TOO_FEW_CONTRIBUTORS, HoldReason.FROZEN}

    def get_hold_reasons(self, update: AcceptedUpdate) -> dict[str, str]:
        """Return the reason of each block that discarded `update`."""
        return {
            name: str(health.hold_reason)
            for name in update.example_counts
            if (health := self.blocks.get(name))
            and health.hold_reason
            and health.is_held_for(name in update.buffer_only_blocks)
        }

    def build_successor(self, *, keep_holds: bool) -> Self:
        """Return the guard's state and the counted bases, from which every next ledger starts.

        `keep_holds` is for a version that no round produces.
        """
        health = self.last_round_health if keep_holds else {}
        return type(self)(
            earlier_holds={name: block for name, block in health.items() if block.hold_reason},
            last_counted_bases=self.last_counted_bases,
            latest_norms=self.latest_norms,
            latest_samples=self.latest_samples,
            old_sample_round_counts=self.old_sample_round_counts,
            withheld_sums=self.withheld_sums,
        )

    @cached_property
    def updates_by_site(self) -> dict[str, AcceptedUpdate]:
        return {update.site: update for update in self.updates}
