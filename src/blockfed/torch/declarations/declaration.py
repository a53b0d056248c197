"""The decision of which blocks a site declares.

Enrollment and a positive count select a block, and its change counts whatever caused it. It is
excluded only on direct evidence that no example trained it. Indirect evidence raises an error.
So does direct evidence that lacks a rank, because a gradient does not show that rank's inputs.
"""

import logging
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from torch import Tensor

from blockfed.errors import BlockfedError
from blockfed.model.schema import format_names
from blockfed.site.updates.block_changes import BlockChange, Gradient
from blockfed.torch.declarations.evidence import (
    MIN_STEPS_WITHOUT_GRADIENT,
    ReferenceReader,
    RoundEvidence,
)
from blockfed.torch.declarations.gradients import GradientLog
from blockfed.torch.declarations.inputs import CallSummary, InputLog
from blockfed.torch.module.binding import ModelBinding

UNKNOWN_RANK_REASON = (
    "had no data on this rank ({}), and another rank's inputs are unknown unless every rank runs "
    "the loop"
)

logger = logging.getLogger(__name__)


class AmbiguousTrainingError(BlockfedError):
    """`blocks` may have trained without data. Their values are unmodified and unsent."""

    def __init__(self, reasons: Mapping[str, str]) -> None:
        super().__init__(reasons)
        self.blocks = sorted(reasons)
        self._reasons = reasons

    def __str__(self) -> str:
        details = "; ".join(f"{block!r} {self._reasons[block]}" for block in self.blocks)
        return (
            f"cannot tell whether blocks trained on data: {details}. In example_counts, give a "
            f"missing modality the count 0, or give {format_names(self.blocks)} a count by name; "
            "then submit again"
        )


class BlockSelection(NamedTuple):
    example_counts: dict[str, int]  # by declared block
    buffer_only_blocks: tuple[str, ...]  # declared, although their parameters did not train


class RecordScope(NamedTuple):
    """What another rank needs to observe its calls as the owner does."""

    number: int  # of the calls of `start_round` so far
    blocks_by_path: dict[str, str]
    observed_blocks: set[str]


class RankRecord(NamedTuple):
    number: int  # of its `RecordScope`
    inputs: CallSummary | None  # None on the owner
    shard_gradients: dict[str, Gradient]  # by path


class BlockSelector:
    """Selects the blocks that trained, once for each update of one module."""

    has_logging = True

    def __init__(self) -> None:
        self._gradient_log = GradientLog()
        self._input_log = InputLog()
        self._decaying_blocks: set[str] = set()
        self._confirmed_blocks: set[str] = set()  # trained without ambiguity in an earlier round
        self.scope = RecordScope(0, {}, set())
        self._tensors: dict[str, Tensor] = {}  # by path

    def start_round(self, binding: ModelBinding) -> None:
        """Call this when the module equals the reference of the next `select_blocks`."""
        self._gradient_log.start_round(binding.model)
        self._input_log.start_round(binding)
        model, owners = binding.model, self._input_log.data_flow.owners
        self._tensors = dict((*model.named_parameters(), *model.named_buffers()))
        blocks = {path: block for path, x in self._tensors.items() if (block := owners.get(id(x)))}
        self.scope = RecordScope(self.scope.number + 1, blocks, set(binding.permitted_blocks))

    def merge_records(self, records: Sequence[RankRecord | None]) -> None:
        """`records` has an entry for each rank, the owner's first. None is an unknown rank."""
        records = [x if x and x.number == self.scope.number else None for x in records]
        self._input_log.merge_summaries([record and record.inputs for record in records[1:]])
        shards = [record.shard_gradients if record else {} for record in records]
        for path in self._tensors.keys() & shards[0].keys():
            gradients = [shard.get(path, Gradient.UNKNOWN) for shard in shards]
            self._gradient_log.merge_shards(self._tensors[path], gradients)

    def close(self) -> None:
        """Remove the global forward hooks, which otherwise last until garbage collection."""
        self._gradient_log.close()
        self._input_log.close()

    def select_blocks(
        self,
        binding: ModelBinding,
        read_reference: ReferenceReader,
        block_counts: Mapping[str, int],
        explicit_blocks: Collection[str] = (),
    ) -> BlockSelection:
        """Return the entries of `block_counts` to declare, or raise `AmbiguousTrainingError`.

        `read_reference` returns the values that a tensor would have without the site's training.
        Any change declares one of `explicit_blocks`.
        """
        log = logger.log if self.has_logging else lambda *_: None
        evidence = RoundEvidence(
            binding, read_reference, self._gradient_log, self._input_log, self._decaying_blocks
        )
        for config in binding.schema.blocks:
            has_gradient = self._input_log.blocks[config.name].has_gradient
            if config.labels and has_gradient and block_counts.get(config.name) == 0:
                message = "block %s had a gradient, but its count is 0; it needs the labels %s"
                log(logging.WARNING, message, config.name, format_names(config.labels))
        counts, buffer_only_blocks, decaying_blocks = {}, [], set()
        reasons: dict[str, str] = {}  # by ambiguous block
        for block in (name for name in block_counts if _is_eligible(binding, name, block_counts)):
            is_explicit = block in explicit_blocks
            change = evidence.classifier.classify_block(block, is_explicit)
            if change is BlockChange.NONE:
                log(logging.INFO, "block %s is not declared: its values did not change", block)
                continue
            reason = None if is_explicit else evidence.find_exclusion(block)
            is_undecided = self._input_log.has_unknown_ranks and not is_explicit
            is_undecided &= change is BlockChange.TRAINED
            if block in self._confirmed_blocks and not (is_explicit or reason):
                reason = evidence.find_fixed_modality(block, block_counts[block])
            if is_undecided and (reason := reason or evidence.find_missing_evidence(block)):
                reasons[block] = UNKNOWN_RANK_REASON.format(reason)
                continue
            if block in self._confirmed_blocks and not (is_explicit or reason):
                reason = evidence.find_unobserved_zeros(block)
            if reason or change is BlockChange.DECAY:
                decaying_blocks.add(block)
                log(
                    logging.WARNING,
                    "block %s is not declared: %s; its name in example_counts would declare it",
                    block,
                    reason or "it changed without a gradient from examples",
                )
                continue
            counts[block] = block_counts[block]
            if change is BlockChange.BUFFERS:
                log(logging.INFO, "block %s is declared with its buffers only", block)
                buffer_only_blocks.append(block)
        # Once a block has trained on data, a round without any does not contradict its count,
        # so it was excluded above instead, unless a parameter outside its calls may have met data.
        new_blocks = counts.keys() - explicit_blocks - self._confirmed_blocks
        for block in counts.keys() - explicit_blocks:
            if reason := evidence.find_ambiguity(block, counts[block], block not in new_blocks):
                reasons[block] = reason
        if reasons:
            raise AmbiguousTrainingError(reasons)
        if not 0 < self._gradient_log.step_count < MIN_STEPS_WITHOUT_GRADIENT:
            self._confirmed_blocks |= new_blocks
        self._decaying_blocks = decaying_blocks
        return BlockSelection(counts, tuple(buffer_only_blocks))

    def list_suspect_blocks(
        self, binding: ModelBinding, ambiguous_blocks: Collection[str]
    ) -> set[str]:
        """Add the blocks that share a label, or a modality that was not seen to read data."""
        configs, tensors = binding.schema.blocks, binding.block_tensors
        keys = {x.name: {x.name, *x.modalities, *x.labels} for x in configs}
        suspect_keys = {key for block in ambiguous_blocks for key in keys[block]}
        for modality in {name for x in configs for name in x.modalities} - set(ambiguous_blocks):
            blocks = {x.name for x in configs if x.modalities == (modality,)}
            trainable = [
                block
                for block in blocks & tensors.keys()
                if any(tensor.requires_grad for tensor in tensors[block].values())
            ]
            has_data = self._input_log.layer_inputs.has_only_varied_inputs(trainable)
            if has_data and blocks.isdisjoint(ambiguous_blocks):
                suspect_keys.discard(modality)
        return {block for block in keys if keys[block] & suspect_keys}


def _is_eligible(binding: ModelBinding, block: str, block_counts: Mapping[str, int]) -> bool:
    if block_counts[block] == 0:
        logger.debug("block %s is not declared: its example count is 0", block)
    elif block in binding.absent_blocks:
        logger.debug("block %s is not declared: the module does not have it", block)
    elif block not in binding.permitted_blocks:
        logger.warning("block %s is not declared: the site lacks its modalities", block)
    return block_counts[block] > 0 and block in binding.permitted_blocks
