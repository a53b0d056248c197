"""Records, by value, whether anything that a block's layers read differed between examples.

A single row, a constant option, an argument that nothing reads, and the noise of dropout are no
evidence of data. An input that entered outside the recorded layers is unknown, and counts as data.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from enum import IntFlag, auto
from itertools import chain
from typing import Any, NamedTuple

import torch
import xxhash
from torch import Tensor, nn
from torch.nn.modules.dropout import _DropoutNd
from torch.nn.utils.parametrize import is_parametrized
from torch.utils.weak import WeakIdKeyDictionary

from blockfed.torch.declarations.arguments import collapse_axes, is_blank, is_readable, is_uniform
from blockfed.torch.declarations.frozen_stem import FrozenOutput, is_frozen_output
from blockfed.torch.declarations.gathered_parameters import GatheredParameters
from blockfed.torch.declarations.observed_graph import (
    find_operand_parameters,
    find_origins,
    has_origin,
    has_unobserved_input,
    list_nodes,
    mark_observed,
)
from blockfed.torch.tensors.arrays import compute_checksum, convert_to_array

MAX_HASHED_SIZE = 1 << 18  # elements of a row that are copied to the host
CALL_SUFFIX = "()"  # of a module's path, for its outermost calls

ArgumentKey = tuple[str, str, int]  # the block, the module's path and the argument's index


class Reading(IntFlag):
    """What is known of an input. The first four are constants, the strongest evidence first."""

    ZERO = auto()
    FIXED = auto()  # blank, or equal in several rows of a batch and in every call
    REPEATED_ROW = auto()  # one row, the same in several steps
    FIRST_ROW = auto()  # one row, which only one step has read
    VARIED = auto()  # or unreadable
    VARIED_ACTIVATION = auto()
    OTHER_ACTIVATION = auto()  # of one row, or of unobserved calls, which may have had dropout


CONSTANT = Reading.ZERO | Reading.FIXED | Reading.REPEATED_ROW | Reading.FIRST_ROW
ACTIVATION = Reading.VARIED_ACTIVATION | Reading.OTHER_ACTIVATION


class LayerSummary(NamedTuple):
    varied_blocks: set[str]
    constants: dict[str, dict[str, Reading]]  # by block, like the next
    sources: dict[str, set[str | None]]
    digests: dict[ArgumentKey, object]
    is_intermediate: dict[str, bool]


class LayerInputs:
    """The record of one round. `owners` has the block of each tensor, by ID."""

    def __init__(self, owners: Mapping[int, str | None], gathered: GatheredParameters) -> None:
        self._owners, self._gathered = owners, gathered
        # FSDP2 replaces a layer's parameters by gathered ones during its call.
        self._gathered_owners = WeakIdKeyDictionary()
        self.varied_blocks: set[str] = set()  # that read data, and so need no further record
        # By block and path: the strongest reading of each module that had only constant arguments.
        self._constants: dict[str, dict[str, Reading]] = defaultdict(dict)
        # The other blocks that computed a block's activations. None is a parameter of no block.
        self._sources: dict[str, set[str | None]] = defaultdict(set)
        # By called block: whether each call was of a layer that read only observed activations.
        self._is_intermediate: dict[str, bool] = {}
        # Of the parameters that were operands of an argument without data.
        self.operand_ids: set[int] = set()
        self._first_values: dict[ArgumentKey, tuple[object, int]] = {}  # a digest, and its step
        self._varied_keys: set[ArgumentKey] = set()
        self._traced_paths: set[tuple[str, int]] = set()  # with the count of `varied_blocks`
        self._call_readings = Reading(0)  # of the layers in the current outermost call
        self._has_noise = self._has_noise_in_call = False
        self._frozen_output: FrozenOutput | None = None  # until the next outermost call starts
        self._frozen_input: FrozenOutput | None = None  # the same, during that call
        self.step_count = 0

    @property
    def is_settled(self) -> bool:
        """`has_only_fixed_inputs` is false for any blocks, without further calls."""
        return not any(map(self._has_only_constants, list(self._constants)))

    def has_only_fixed_inputs(self, blocks: Collection[str], example_count: int) -> bool:
        """Return whether `blocks`, which are all of one modality, read a placeholder and no data.

        A fixed input that is not zero stands for a missing one only beside another's data. One
        row is a real example if only one step read it, or if `example_count` is 1.
        """
        max_reading = Reading.REPEATED_ROW if example_count > 1 else Reading.FIXED
        max_reading = max_reading if self.varied_blocks else Reading.ZERO
        return (
            any(map(self._has_only_constants, blocks))
            and self.varied_blocks.isdisjoint(blocks)
            and all(self._find_input_sources(block).issubset(blocks) for block in blocks)
            and all(x <= max_reading for block in blocks for x in self._constants[block].values())
        )

    def has_only_varied_inputs(self, blocks: Collection[str]) -> bool:
        """Return whether one of `blocks` read data, and each other read data or activations."""
        others = set(blocks) - self.varied_blocks
        return len(others) < len(blocks) and all(self._sources[block] for block in others)

    def is_in_constant_call(self, block: str, path: str) -> bool:
        """Return whether a module that contains the one at `path` had only constant arguments."""
        parents = (x.removesuffix(CALL_SUFFIX) for x in self._constants[block] if CALL_SUFFIX in x)
        return any(path.startswith(f"{parent}.") for parent in parents)

    def start_outermost_call(self) -> None:
        self._call_readings, self._has_noise_in_call = Reading(0), False
        self._frozen_input, self._frozen_output = self._frozen_output, None

    def record_dropout(self, module: nn.Module, args: Sequence[Any], output: Any) -> None:
        if isinstance(module, _DropoutNd) and module.training and module.p:
            if self._frozen_output and args:
                self._frozen_output.mark_activation(args[0])
            self._has_noise = self._has_noise_in_call = True
            for node in list_nodes([output]):
                mark_observed([output], [x for x, _ in node.next_functions])

    def record_layer(
        self, block: str, path: str, layer: nn.Module, inputs: Sequence[Any], outputs: list[Any]
    ) -> None:
        for parameter in layer.parameters():
            if self._gathered.find_original_id(parameter) not in self._owners:
                self._gathered_owners[parameter] = block
        if Reading.VARIED not in self._call_readings:
            if isinstance(layer, nn.RNNBase):  # its integers are a packed batch's sizes and order
                inputs = [x for x in inputs if not torch.is_tensor(x) or x.is_floating_point()]
            self._add_call_readings(self._read_arguments(block, path, layer, inputs))
            mark_observed(outputs, list_nodes(x for x in inputs if has_origin(x)))

    def record_outermost_call(
        self, block: str, path: str, module: nn.Module, inputs: Sequence[Any], outputs: list[Any]
    ) -> None:
        """A layer's input can differ between examples only if an argument of this call does."""
        arguments = self._read_arguments(block, path + CALL_SUFFIX, module, inputs)
        if self._frozen_input and inputs and self._frozen_input.mark_activation(inputs[0]):
            self._sources[block] |= {self._frozen_input.block} - {block}
        has_varied_output = any(is_readable(x) and _has_varied_rows(x) for x in outputs)
        if has_varied_output:
            self._add_call_readings(Reading.VARIED_ACTIVATION)
        # Data may enter without a layer, as a graph's edges do. Beside zeros, it may be a length.
        signs = self._call_readings & (Reading.VARIED_ACTIVATION | Reading.ZERO)
        has_constant_arguments = bool(inputs) and arguments in CONSTANT
        if (
            (Reading.VARIED in self._call_readings and not has_constant_arguments)
            or (Reading.VARIED in arguments and signs == Reading.VARIED_ACTIVATION)
            or (Reading.VARIED_ACTIVATION in arguments and not self._has_noise)
            or (Reading.VARIED in arguments and has_unobserved_input(outputs))
            or (arguments & ACTIVATION and has_unobserved_input(filter(has_origin, inputs)))
        ):
            self.varied_blocks.add(block)
            return
        if self._is_intermediate.get(block, True):
            has_only_activations = bool(inputs) and all(map(has_origin, inputs))
            self._is_intermediate[block] = (
                is_layer(module) and has_only_activations and not has_unobserved_input(inputs)
            )
        operand_ids = map(self._gathered.find_original_id, find_operand_parameters(inputs))
        self.operand_ids |= self._owners.keys() & operand_ids
        if arguments and has_constant_arguments and not has_varied_output and len(outputs) == 1:
            self._frozen_output = (
                FrozenOutput(block, outputs[0]) if is_frozen_output(outputs[0]) else None
            )
        mark_observed(outputs, [])
        self._has_noise |= has_varied_output
        trace_key = path, len(self.varied_blocks)
        if arguments & ACTIVATION and trace_key not in self._traced_paths:
            self._traced_paths.add(trace_key)
            parameters = filter(torch.is_tensor, chain(*map(find_origins, inputs)))
            self._sources[block] |= set(map(self._get_owner, parameters)) - {block}

    def summarize(self) -> LayerSummary:
        return LayerSummary(
            set(self.varied_blocks),
            {block: dict(readings) for block, readings in self._constants.items() if readings},
            {block: set(sources) for block, sources in self._sources.items() if sources},
            {key: x for key, (x, _) in self._first_values.items() if key not in self._varied_keys},
            dict(self._is_intermediate),
        )

    def merge_summary(self, summary: LayerSummary) -> None:
        """Add another rank's record."""
        self.varied_blocks |= summary.varied_blocks
        for block, readings in summary.constants.items():
            for path, reading in readings.items():
                self._add_constant(block, path, reading)
        for block, sources in summary.sources.items():
            self._sources[block] |= sources
        for block, is_intermediate in summary.is_intermediate.items():
            self._is_intermediate[block] = self._is_intermediate.get(block, True) & is_intermediate
        for key, digest in summary.digests.items():
            block, path, _ = key
            first_digest, _ = self._first_values.setdefault(key, (digest, 0))
            if first_digest != digest and path in self._constants[block]:
                self.varied_blocks.add(block)

    def _get_owner(self, parameter: Tensor) -> str | None:
        key = self._gathered.find_original_id(parameter)
        return self._owners.get(key, self._gathered_owners.get(parameter))  # type: ignore[no-untyped-call]

    def _find_input_sources(self, block: str) -> set[str | None]:
        """Omit the blocks, such as private norms, that only transformed others' activations."""
        intermediate_blocks = {name for name, value in self._is_intermediate.items() if value}
        return self._sources[block] - (intermediate_blocks - self.varied_blocks)

    def _has_only_constants(self, block: str) -> bool:
        has_other_input = block in self.varied_blocks or self._find_input_sources(block)
        return bool(self._constants[block]) and not has_other_input

    def _add_constant(self, block: str, path: str, reading: Reading) -> None:
        self._constants[block][path] = min(reading, self._constants[block].get(path, reading))

    def _add_call_readings(self, readings: Reading) -> None:
        self._call_readings |= readings & ~ACTIVATION if self._has_noise_in_call else readings

    def _read_arguments(
        self, block: str, path: str, module: nn.Module, inputs: Sequence[Any]
    ) -> Reading:
        """Return the union of the arguments' readings, and record the weakest constant one."""
        readings = [self._read_value((block, path, i), x) for i, x in enumerate(inputs)]
        tensor_readings = [x for x, y in zip(readings, inputs, strict=True) if torch.is_tensor(y)]
        union = Reading(sum(set(readings)))
        if not (tensor_readings and all(tensor_readings) and union in CONSTANT):
            if Reading.VARIED in union:
                self._constants[block].pop(path, None)
            return union & ~CONSTANT
        if isinstance(module, nn.Embedding):  # with a fixed index, it is a learned vector
            return Reading(0)
        reading = max(tensor_readings)
        if path.endswith(CALL_SUFFIX) or reading <= Reading.FIXED or not self._has_noise_in_call:
            self._add_constant(block, path, reading)
        return reading

    def _read_value(self, key: ArgumentKey, value: Any) -> Reading:
        """Return no reading for a constant option, or for an activation with equal rows."""
        digest: object = value
        reading = Reading(0)
        if is_readable(value):
            if (origin := next(find_origins(value), None)) is not None:
                if is_uniform(value):
                    return reading
                is_varied = torch.is_tensor(origin) and _has_varied_rows(value)
                return Reading.VARIED_ACTIVATION if is_varied else Reading.OTHER_ACTIVATION
            if not value.any():
                digest, reading = 0, Reading.ZERO
            elif _has_varied_rows(value):
                self._varied_keys.add(key)
            else:
                pattern = collapse_axes(value.detach()).resolve_conj().resolve_neg().flatten()
                # An array that shared the argument's storage would make it unresizable.
                prefix = convert_to_array(pattern[:MAX_HASHED_SIZE].clone()).tobytes()
                digest = xxhash.xxh3_64_intdigest(prefix), int(compute_checksum(pattern))
                is_fixed = is_blank(value, pattern) or is_uniform(value)
                reading = Reading.FIXED if is_fixed else Reading.FIRST_ROW
        elif not isinstance(value, int | float | str):
            self._varied_keys.add(key)
        if key in self._varied_keys:
            return Reading.VARIED
        first_digest, step_index = self._first_values.setdefault(key, (digest, self.step_count))
        if first_digest != digest:
            self._varied_keys.add(key)
            return Reading.VARIED
        is_repeated = reading is Reading.FIRST_ROW and step_index < self.step_count
        return Reading.REPEATED_ROW if is_repeated else reading


def is_layer(module: nn.Module) -> bool:
    """Return whether `module` itself applies parameters to its arguments."""
    has_inner_weights = is_parametrized(module) or isinstance(module, nn.MultiheadAttention)
    return has_inner_weights or bool(module._parameters and not module._modules)


def _has_varied_rows(value: Tensor) -> bool:
    return value.ndim > 0 and len(value) > 1 and not is_uniform(value)
