"""The decision of which blocks a site declares."""

import logging
from collections import defaultdict
from collections.abc import Mapping

import torch
from torch import nn

from blockfed.model.schema import Schema
from blockfed.torch.binding import Arrays, ModelBinding
from blockfed.torch.probes import GradientProbe, InputProbe, ModuleIndex

logger = logging.getLogger(__name__)


class TrainingObserver:
    """Observes one round of training at a time, and selects the blocks that really trained."""

    def __init__(self) -> None:
        self._gradient_probes: dict[str, GradientProbe] = {}
        self._input_probes: dict[str, InputProbe] = {}

    def start_round(self, binding: ModelBinding) -> None:
        self._remove_gradient_hooks()
        modules, parameters_by_address = ModuleIndex(binding.model), defaultdict(list)
        for parameter in filter(torch.is_floating_point, binding.model.parameters()):
            parameters_by_address[parameter.data_ptr()].append(parameter)
        for block in binding.shared_blocks & binding.permitted_blocks:
            tensors = binding.block_tensors[block].values()
            # Distinct parameters can share their data, while the schema names only one of them.
            addresses = {tensor.data_ptr() for tensor in tensors}
            if parameters := [value for key in addresses for value in parameters_by_address[key]]:
                self._gradient_probes[block] = GradientProbe(parameters)
            self._reset_input_probe(block, modules.find_enclosing_module(tensors))

    def select_blocks(
        self, binding: ModelBinding, base: Arrays, block_counts: Mapping[str, int]
    ) -> dict[str, int]:
        """Return the entries of `block_counts` for the blocks to declare."""
        zero_input_blocks = self._find_zero_input_blocks(binding.schema)
        declared_counts = {}
        for block, count in block_counts.items():
            if count == 0:
                logger.debug("block %s is not declared: its example count is 0", block)
            elif block not in binding.permitted_blocks:
                logger.warning("block %s is not declared: the site lacks its modalities", block)
            elif block in zero_input_blocks:
                logger.warning("block %s is not declared: every input was zero", block)
            elif block in self._gradient_probes and not self._gradient_probes[block].has_gradient:
                logger.info("block %s is not declared: it had no finite, nonzero gradient", block)
            elif not binding.has_changed(block, base):
                logger.info("block %s is not declared: its parameters did not change", block)
            else:
                declared_counts[block] = count
        return declared_counts

    def close(self) -> None:
        self._remove_gradient_hooks()
        for probe in self._input_probes.values():
            probe.remove_hook()

    def _remove_gradient_hooks(self) -> None:
        while self._gradient_probes:
            self._gradient_probes.popitem()[1].remove_hooks()

    def _reset_input_probe(self, block: str, module: nn.Module) -> None:
        if block in self._input_probes and self._input_probes[block].module is not module:
            self._input_probes.pop(block).remove_hook()
        if not isinstance(module, torch.jit.ScriptModule):  # TorchScript supports no hooks
            self._input_probes.setdefault(block, InputProbe(module)).reset()

    def _find_zero_input_blocks(self, schema: Schema) -> set[str]:
        """Return the blocks with zero input, and all blocks of a modality whose first block had it.

        The blocks after an encoder with zero input read a nonzero constant, which is no data.
        """
        probes = self._input_probes
        zero_input_blocks = {block for block, probe in probes.items() if probe.has_only_zeros}
        calls = [
            (call_time, block.name, block.modalities[0])
            for block in schema.blocks
            if block.name in probes and len(block.modalities) == 1
            if (call_time := probes[block.name].first_call_time) is not None
        ]
        first_blocks = {modality: block for _, block, modality in sorted(calls, reverse=True)}
        absent_modalities = {
            key for key, block in first_blocks.items() if block in zero_input_blocks
        }
        return zero_input_blocks | {
            block.name for block in schema.blocks if absent_modalities & set(block.modalities)
        }
