"""The decision of which blocks a site declares, from their values before and after training.

Nothing is attached to the module, and a change counts whatever caused it, unless it is shown to be
rounding, weight decay, old momentum or the effect of zero input.
"""

import logging
from collections.abc import Collection, Mapping
from typing import NamedTuple

from blockfed.errors import BlockfedError
from blockfed.model.schema import TensorKind, format_names
from blockfed.torch.binding import ModelBinding
from blockfed.torch.comparison import Comparison, ReferenceReader
from blockfed.torch.gradients import GradientLog
from blockfed.torch.inputs import InputLog
from blockfed.torch.zero_input import InputAnalysis

logger = logging.getLogger(__name__)


class AmbiguousTrainingError(BlockfedError):
    """The values do not show whether `blocks` trained. Their values are unmodified and unsent."""

    def __init__(self, reasons: Mapping[str, str]) -> None:
        super().__init__(reasons)
        self.blocks = sorted(reasons)
        self._reasons = reasons

    def __str__(self) -> str:
        details = "; ".join(f"{block!r} {self._reasons[block]}" for block in self.blocks)
        return (
            f"cannot tell whether blocks trained: {details}. Call submit again, with the example "
            f"count of {format_names(self.blocks)} in example_counts, or with 0 if none was used"
        )


class BlockSelection(NamedTuple):
    example_counts: dict[str, int]  # by declared block
    buffer_only_blocks: tuple[str, ...]  # declared, although their parameters did not train


class BlockSelector:
    """Selects the blocks that trained, once for each update of one module."""

    def __init__(self) -> None:
        self._gradient_log = GradientLog()
        self.input_log = InputLog()
        self._decaying_blocks: set[str] = set()

    def start_round(self, binding: ModelBinding) -> None:
        """Call this when the module equals the reference of the next `select_blocks`."""
        self._gradient_log.start_round(binding.model)
        self.input_log.start_round(binding.model)

    def close(self) -> None:
        """Remove the global forward hook, which otherwise lasts until garbage collection."""
        self.input_log.close()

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
        comparison = Comparison(binding, read_reference, self._gradient_log, self._decaying_blocks)
        candidates = [block for block in block_counts if _is_eligible(binding, block, block_counts)]
        inferred_blocks = [block for block in candidates if block not in explicit_blocks]
        analysis = InputAnalysis(comparison, self.input_log)
        zero_inputs = analysis.find_zero_input_blocks(inferred_blocks)
        modalities = {block.name: block.modalities for block in binding.schema.blocks}
        counts, buffer_only_blocks, decaying_blocks, ambiguities = {}, [], set(), {}
        for block in candidates:
            parameters = comparison.list_tensors(block, TensorKind.PARAMETER)
            has_trained: bool | None = comparison.has_changed(parameters)
            if has_trained and block not in explicit_blocks:
                has_trained = comparison.has_trained(parameters)
                if has_trained is False or zero_inputs[block]:
                    decaying_blocks.add(block)
            has_zero_input = zero_inputs.get(block, False)
            if has_zero_input:
                logger.warning("block %s is not declared: its input was zero", block)
            elif has_zero_input is None and len(modalities[block]) == 1:
                ambiguities[block] = "has a layer whose input was zero, and may have no other input"
            elif has_trained is None:
                ambiguities[block] = "changed as weight decay would, but has too few values to tell"
            elif has_trained:
                counts[block] = block_counts[block]
            elif comparison.has_changed(comparison.list_tensors(block, TensorKind.BUFFER)):
                counts[block] = block_counts[block]
                if parameters:
                    logger.info("block %s is declared with its buffers only", block)
                    buffer_only_blocks.append(block)
            elif block in decaying_blocks:
                logger.warning("block %s is not declared: it changed without a gradient", block)
            else:
                logger.info("block %s is not declared: its values did not change", block)
        if ambiguities:
            raise AmbiguousTrainingError(ambiguities)
        self._decaying_blocks = decaying_blocks
        return BlockSelection(counts, tuple(buffer_only_blocks))


def _is_eligible(binding: ModelBinding, block: str, block_counts: Mapping[str, int]) -> bool:
    if block_counts[block] == 0:
        logger.debug("block %s is not declared: its example count is 0", block)
    elif block not in binding.permitted_blocks:
        logger.warning("block %s is not declared: the site lacks its modalities", block)
    return block_counts[block] > 0 and block in binding.permitted_blocks
