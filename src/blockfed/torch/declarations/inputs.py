"""Records what entered each block in its eager calls, and whether the loss depended on them.

A call that is compiled, scripted or replayed from a CUDA graph is not recorded. The record
therefore shows that a block had no data only if `is_complete`, and unless `has_unknown_ranks`.
"""

import copy
import threading
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from typing import Any, NamedTuple

import torch
import xxhash
from torch import Tensor, distributed, fx, nn
from torch.nn.modules.conv import _ConvNd
from torch.optim import Optimizer
from torch.utils.hooks import unserializable_hook
from torch.utils.weak import WeakIdKeyDictionary

from blockfed.site.updates.tensor_names import COMPILED_COMPONENT
from blockfed.torch.declarations.arguments import (
    collapse_axes,
    describe_structure,
    flatten_values,
    get_base,
    is_blank,
    is_data,
    is_readable,
    is_uniform,
    remove_output_caches,
)
from blockfed.torch.declarations.calls import disable_dispatch_modes, observe_calls, replay_call
from blockfed.torch.declarations.data_flow import DataFlow
from blockfed.torch.declarations.gathered_parameters import GatheredParameters
from blockfed.torch.declarations.gradients import is_nonzero
from blockfed.torch.declarations.layer_inputs import LayerInputs, LayerSummary, is_layer
from blockfed.torch.declarations.script_flow import ScriptCalls, has_script_forward
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    is_continued_step,
    list_parameters,
    observe_steps,
)
from blockfed.torch.tensors.arrays import convert_to_array

MAX_REPLAYED_CALLS = 8  # each keeps a batch in memory
NO_BACKWARD_PASS = -1
# The fields of `BlockCalls` that are true for a job if they are for any of its ranks.
MERGED_FLAGS = (
    "has_data",
    "adds_noise",
    "has_zero_gradient",
    "has_gradient",
    "has_own_fixed_input",
    "is_called_after_step",
)


class InputKind(IntEnum):
    """In increasing order of the evidence of data."""

    ZERO = 0  # floating-point zeros, or the output of a call on them
    ZERO_INDEXES = 1  # likewise, for integers
    PLACEHOLDER = 2  # the same for each example of each batch, or the output of a call on that
    UNIFORM_ACTIVATION = 3  # computed from parameters, and the same for each example of a batch
    ACTIVATION = 4  # computed from parameters
    DATA = 5  # anything else


@dataclass
class BlockCalls:
    """The outermost calls of the modules whose tensors are all in one block."""

    modules: dict[int, nn.Module] = field(default_factory=dict)  # by key
    name: str = ""
    input_kinds: set[InputKind] = field(default_factory=set)  # the highest of each call
    has_data: bool = False  # a layer read data, or the block read activations that varied
    adds_noise: bool = False  # an output differed between equal examples, as after dropout
    has_zero_gradient: bool = False  # an output of any of its modules had one
    has_gradient: bool = False  # likewise
    has_own_fixed_input: bool = False  # that no earlier call received or returned
    is_called_after_step: bool = False
    active_module: nn.Module | None = None
    on_change: Callable[[], object] | None = None  # of the result of `list_observations`
    _reported: object = None

    @property
    def has_read_data(self) -> bool:
        return self.has_data and max(self.input_kinds, default=0) >= InputKind.ACTIVATION

    def is_settled(self, is_trainable: bool) -> bool:
        """Return whether no further call of this round can exclude the block."""
        return self.has_read_data and (self.has_gradient or not is_trainable)

    @unserializable_hook  # type: ignore[untyped-decorator]
    def record_gradient(self, gradient: Tensor | None) -> None:
        if gradient is not None and not self.has_gradient:
            is_unknown = is_capturing_graph() or not is_readable(gradient)
            with disable_dispatch_modes():
                self.has_gradient = is_unknown or bool(is_nonzero(gradient))
                self.has_zero_gradient |= not (self.has_gradient or gradient.any())
                self.report_change()

    def list_observations(self) -> tuple[frozenset[InputKind], list[str]]:
        """Return the kinds of the inputs, and those of `MERGED_FLAGS` that are true."""
        return frozenset(self.input_kinds), [name for name in MERGED_FLAGS if getattr(self, name)]

    def report_change(self) -> None:
        if self.on_change and (observations := self.list_observations()) != self._reported:
            self._reported = observations
            self.on_change()


class CallSummary(NamedTuple):
    """One rank's `InputLog`, for the owner's. A module has its path in the model."""

    observations: dict[str, tuple[frozenset[InputKind], list[str]]]  # by block, like the next
    module_paths: dict[str, list[str]]
    example_digests: dict[tuple[str, int], int]  # of the fixed inputs, by module and argument
    has_unrecorded_calls: bool
    layer_inputs: LayerSummary
    operand_paths: set[str]  # of `LayerInputs.operand_ids`


class InputLog:
    """A block's inputs and output gradients are read until they show data, normally in one step."""

    def __init__(self, on_change: Callable[[], object] | None = None) -> None:
        """`on_change` runs in each pass or step that adds evidence to `summarize_calls`."""
        self._on_change = on_change
        self.blocks: dict[str, BlockCalls] = defaultdict(BlockCalls)
        self.has_compiled_calls = self.has_other_ranks = False
        self.has_unknown_ranks = False  # whose calls `merge_summaries` has not added
        self.data_flow = DataFlow()
        self.layer_inputs = LayerInputs({}, GatheredParameters(lambda _: None))
        self._reported_layers: LayerSummary | None = None
        self.script_calls: dict[int, ScriptCalls] = {}  # by key
        self._module_calls: dict[int, BlockCalls | None] = {}  # by key; None for several blocks
        self._modules: dict[int, nn.Module] = {}  # by key
        self._paths: dict[int, str] = {}  # by key
        self._parameter_paths: dict[int, str] = {}  # by ID
        self._first_examples: dict[tuple[int, int], Tensor] = {}  # by key and argument index
        self._compiled_calls: dict[object, tuple[int, Any, Any]] = {}  # one of each signature
        self._unread_arguments: dict[int, Tensor] = {}  # of a replay, by the ID of their base
        self._observed_blocks: dict[str, bool] = {}  # with whether each is trainable
        self._compiled_call_count = 0
        self._has_fixed_argument = False
        self._data_calls: set[object] = set()  # keys and structures whose tensors all had data
        self._output_kinds = WeakIdKeyDictionary()
        self._remove_hooks: Callable[[], object] | None = None
        self._thread_id = self._step_count = 0
        self._stepped_ids: set[int] | None = None  # optimizers, since the last recorded call
        self._has_unrecorded_step = self._has_seen_capture = False
        self._has_foreign_call = self._has_foreign_step = False  # of a module outside the model
        observe_steps(self)

    def is_complete(self, block: str) -> bool:
        """Return whether this rank took optimizer steps, and each followed recorded calls."""
        calls = self.blocks[block]
        # Calls before the first step may be a warm-up for code that is not recorded.
        has_other_passes = self._step_count > 1 or self.has_compiled_calls or self._has_foreign_step
        if calls.modules and has_other_passes and not calls.is_called_after_step:
            return False
        return self._step_count > 0 and not (self._has_unrecorded_step or self._has_seen_capture)

    @property
    def can_replay_fixed_inputs(self) -> bool:
        """A compiled module had a fixed argument, and the kept calls represent every step."""
        return (
            self._has_fixed_argument
            and self._compiled_call_count >= self._step_count > 0
            and len(self._compiled_calls) < MAX_REPLAYED_CALLS
            and not (self._has_seen_capture or self.has_other_ranks)
        )

    @property
    def has_script_calls_only(self) -> bool:
        """The calls of TorchScript modules represent every step."""
        call_count = max((calls.call_count for calls in self.script_calls.values()), default=0)
        has_other_calls = self.has_compiled_calls or self._has_seen_capture or self.has_other_ranks
        return call_count >= self._step_count > 0 and not has_other_calls

    def start_round(self, binding: ModelBinding) -> None:
        tensors = binding.schema.tensors
        owners = {id(tensor): tensors[name].block for name, tensor in binding.tensors.items()}
        self.observe_model(binding.model, owners, binding.permitted_blocks)

    def observe_model(
        self, model: nn.Module, owners: Mapping[int, str], block_names: Collection[str]
    ) -> None:
        """Start a new record. `owners` has the block of each tensor, by ID."""
        self.blocks = defaultdict(partial(BlockCalls, on_change=self._on_change))
        self._module_calls, self._first_examples = {}, {}
        self._modules = {_get_key(module): module for module in model.modules()}
        self._paths = {_get_key(module): path for path, module in model.named_modules()}
        self._parameter_paths = {id(x): path for path, x in model.named_parameters()}
        self._index_modules(model, owners)
        self.data_flow.owners = dict.fromkeys(map(id, model.buffers())) | dict(owners)
        gathered = GatheredParameters(lambda module: self._modules.get(_get_key(module)))
        self.layer_inputs = LayerInputs(self.data_flow.owners, gathered)
        self._reported_layers = None
        self._has_foreign_call = self._has_foreign_step = False
        self._compiled_call_count, self._has_fixed_argument, self.script_calls = 0, False, {}
        self._data_calls = set()
        self._thread_id, self._step_count, self._stepped_ids = threading.get_ident(), 0, None
        is_distributed = distributed.is_available() and distributed.is_initialized()
        self._has_unrecorded_step, self._compiled_calls = False, {}
        self.has_other_ranks = is_distributed and distributed.get_world_size() > 1
        self.has_unknown_ranks = self.has_other_ranks
        tensors = (*model.parameters(), *model.buffers())
        trainable_blocks = {owners.get(id(tensor)) for tensor in tensors if tensor.requires_grad}
        self._observed_blocks = {x: x in trainable_blocks for x in self.blocks.keys() & block_names}
        self._remove_hooks = self._remove_hooks or observe_calls(self)
        self._report_change()

    def replay_compiled_calls(self, binding: ModelBinding) -> "InputLog":
        """Repeat the kept calls of compiled modules eagerly, and return their log as one step."""
        # With other ranks, a collective in the call would never return.
        calls = {} if self.has_other_ranks else self._compiled_calls
        round_state = vars(self).copy()
        try:
            self.start_round(binding)
            self._step_count = 1
            for signature, (key, args, kwargs) in calls.items():
                # A loader may have reused a batch's memory.
                self._has_unrecorded_step |= (
                    self._read_signature(key, args, kwargs, True) != signature
                )
                self._replay_call(key, args, kwargs)
            return copy.copy(self)
        finally:
            vars(self).update(round_state, _remove_hooks=self._remove_hooks)

    def record_graph(self, graph: fx.Graph) -> None:
        self.has_compiled_calls = True
        self.data_flow.record_graph(graph)

    def summarize_calls(self) -> CallSummary:
        paths, operand_ids = self._paths, self.layer_inputs.operand_ids
        return CallSummary(
            {name: calls.list_observations() for name, calls in self.blocks.items()},
            {name: [paths[key] for key in calls.modules] for name, calls in self.blocks.items()},
            {
                (paths[key], index): xxhash.xxh3_64_intdigest(convert_to_array(x).tobytes())
                for (key, index), x in self._first_examples.items()
            },
            self._has_unrecorded_step or self._has_seen_capture,
            self.layer_inputs.summarize(),
            {path for key, path in self._parameter_paths.items() if key in operand_ids},
        )

    def merge_summaries(self, summaries: Sequence[CallSummary | None]) -> None:
        """Add the calls of every other rank, as if this one had made them. None is unknown."""
        self.has_unknown_ranks = None in summaries
        keys = {path: key for key, path in self._paths.items()}  # another rank may have more
        digests = self.summarize_calls().example_digests
        for summary in filter(None, summaries):
            self._has_unrecorded_step |= summary.has_unrecorded_calls
            self.layer_inputs.merge_summary(summary.layer_inputs)
            self.layer_inputs.operand_ids.update(
                key for key, path in self._parameter_paths.items() if path in summary.operand_paths
            )
            for name, (kinds, flags) in summary.observations.items():
                calls = self.blocks[name]
                calls.input_kinds |= kinds
                vars(calls).update(dict.fromkeys(flags, True))
                module_keys = (keys[path] for path in summary.module_paths[name] if path in keys)
                calls.modules |= {key: self._modules[key] for key in module_keys}
            for argument, digest in summary.example_digests.items():
                is_fixed = digests.setdefault(argument, digest) == digest
                key = keys.get(argument[0])
                if not is_fixed and key is not None and (entry_calls := self._module_calls[key]):
                    entry_calls.input_kinds.add(InputKind.DATA)

    def close(self) -> None:
        if self._remove_hooks:
            self._remove_hooks()
            self._remove_hooks = None

    def record_step(self, optimizer: Optimizer) -> None:
        """Any optimizer counts, because one with master weights has no parameter of the model."""
        is_observed = threading.get_ident() == self._thread_id and self._remove_hooks
        if is_observed and not is_continued_step(optimizer):
            self._step_count += 1
            self.layer_inputs.step_count = self._step_count
            if self._has_foreign_call and self._step_count == 1:  # it may have trained a copy
                ids = map(id, list_parameters(optimizer))
                self._has_foreign_step = self.data_flow.owners.keys().isdisjoint(ids)
            if self._stepped_ids is None or id(optimizer) in self._stepped_ids:
                was_recorded, self._has_unrecorded_step = not self._has_unrecorded_step, True
                if was_recorded:
                    self._report_change()
            else:
                self._stepped_ids.add(id(optimizer))
            # Global hooks slow every call. In compiled code, new ones could force a recompilation.
            blocks = self._observed_blocks.items()
            is_settled = all(self.blocks[k].is_settled(x) for k, x in blocks)
            if is_settled and self.layer_inputs.is_settled and not self.has_compiled_calls:
                self.close()

    def start_call(self, module: nn.Module) -> None:
        if not (calls := self._module_calls.get(_get_key(module))):
            return
        if calls.active_module is None:
            calls.active_module = module
            self.layer_inputs.start_outermost_call()

    def abort_call(self, module: nn.Module) -> None:
        """A checkpoint's recomputation ends with an exception, and a nested one may follow."""
        if (calls := self._module_calls.get(_get_key(module))) and calls.active_module is module:
            calls.active_module = None

    def finish_call(self, module: nn.Module, args: Any, kwargs: Any, output: Any) -> None:
        calls = self._module_calls.get(key := _get_key(module))
        if module._parameters and threading.get_ident() == self._thread_id:
            self._has_foreign_call |= key not in self._modules
            self._stepped_ids = set() if key in self._modules else self._stepped_ids
        self.layer_inputs.record_dropout(module, args, output)
        if COMPILED_COMPONENT in module._modules:
            self._record_compiled_call(key, args, kwargs)
        elif key in self._modules and has_script_forward(module):
            self._record_script_call(key, args, kwargs)
        if calls is not None:
            if calls.name not in self.layer_inputs.varied_blocks and not is_capturing_graph():
                self._record_layer_inputs(calls, module, [args, kwargs], output)
            self._record_call(calls, module, args, kwargs, output)
            if not self._has_seen_capture:
                calls.report_change()

    def _report_change(self) -> None:
        if self._on_change and not is_capturing_graph():
            self._on_change()

    def _record_layer_inputs(
        self, calls: BlockCalls, module: nn.Module, arguments: Any, output: Any
    ) -> None:
        log, path = self.layer_inputs, self._paths[_get_key(module)]
        if (
            calls.active_module is not None
            and torch._C._current_graph_task_id() != NO_BACKWARD_PASS
            and log.is_in_constant_call(calls.name, self._paths[_get_key(calls.active_module)])
        ):
            return  # a checkpoint's recomputation, whose inputs may have passed through dropout
        call = calls.name, path, module, remove_output_caches(list(flatten_values(arguments)))
        outputs = list(flatten_values(output))
        if is_layer(module):
            log.record_layer(*call, outputs)
        if calls.active_module is module:
            log.record_outermost_call(*call, outputs)
            if self._on_change and (summary := log.summarize()) != self._reported_layers:
                self._reported_layers = summary
                self._on_change()

    def _record_call(
        self, calls: BlockCalls, module: nn.Module, args: Any, kwargs: Any, output: Any
    ) -> None:
        key = _get_key(module)
        if is_outermost := calls.active_module is module:
            calls.active_module, calls.modules[key] = None, self._modules[key]
            calls.is_called_after_step = self._step_count > 0
            if self._unread_arguments:  # also in a later replay, whose inputs are not classified
                for value in filter(is_readable, flatten_values([args, kwargs])):
                    self._unread_arguments.pop(id(get_base(value)), None)
        is_input_read = is_outermost and max(calls.input_kinds, default=0) < InputKind.ACTIVATION
        if calls.has_gradient and calls.has_data and not is_input_read:
            return
        if is_capturing_graph():
            self._has_seen_capture = True  # its replays will have other inputs
            if _is_entry_layer(module, args):
                self.data_flow.entry_weight_ids.add(
                    id(self._modules[key]._parameters.get("weight"))
                )
            return
        outputs = list(flatten_values(output))
        for value in outputs:
            calls.has_gradient |= not is_readable(value)
            if not calls.has_gradient and value.grad_fn is not None:
                value.register_hook(calls.record_gradient)
        inputs = list(flatten_values([args, kwargs]))
        if is_input_read:
            self._record_input(calls, key, inputs, outputs)
        # A block may receive a whole batch, and select only a placeholder from it.
        may_have_data = InputKind.DATA in calls.input_kinds or not calls.input_kinds
        if may_have_data and module._parameters and not (module._modules or calls.has_data):
            calls.has_data = any(map(is_data, inputs))

    def _record_compiled_call(self, key: int, args: Any, kwargs: Any) -> None:
        """Keep a batch for `replay_compiled_calls`, but no activation, which holds its graph."""
        self.has_compiled_calls = True
        if key not in self._modules or len(self._compiled_calls) >= MAX_REPLAYED_CALLS:
            return
        tensors = [value for value in flatten_values([args, kwargs]) if isinstance(value, Tensor)]
        if self.has_other_ranks or any(value.requires_grad for value in tensors):
            return
        self._has_seen_capture |= is_capturing_graph()
        self._compiled_call_count += not self._has_seen_capture
        if (key, describe_structure([args, kwargs])) in self._data_calls:
            return  # reading the arguments synchronizes their device
        signature = key if self._has_seen_capture else self._read_signature(key, args, kwargs)
        self._compiled_calls.setdefault(signature, (key, args, kwargs))

    def _record_script_call(self, key: int, args: Any, kwargs: Any) -> None:
        calls = self.script_calls.setdefault(key, ScriptCalls(self._modules[key]))
        calls.call_count += 1
        self._has_seen_capture |= is_capturing_graph()
        # Other ranks and a graph's replays have other arguments.
        is_read = not self.has_other_ranks
        for index, argument in calls.index_arguments(args, kwargs).items():
            values = list(flatten_values(argument))
            if any(isinstance(value, Tensor) and value.requires_grad for value in values):
                calls.activation_indexes.add(index)
            elif index in calls.data_indexes or self._has_seen_capture or not is_read:
                calls.data_indexes.add(index)
            else:
                first_index = -1 - (index << 16)  # unlike those of `_record_input`
                kinds = (
                    self._classify_value(x, (key, first_index - i)) for i, x in enumerate(values)
                )
                is_fixed = all(kind <= InputKind.PLACEHOLDER for kind in kinds)
                (calls.fixed_indexes if is_fixed else calls.data_indexes).add(index)

    def _replay_call(self, key: int, args: Any, kwargs: Any) -> None:
        """A fixed argument may have replaced data that no block read, as in modality dropout."""
        tensors = list(filter(is_readable, flatten_values([args, kwargs])))
        fixed_types = {
            (x.dtype, x.shape[1:]) for x in tensors if self._get_recorded_kind(x) is not None
        }
        self._unread_arguments = {id(get_base(x)): x for x in tensors if is_data(x)}
        try:
            replay_call(self._modules[key], args, kwargs)
        except Exception:
            self._has_unrecorded_step = True
        if any((x.dtype, x.shape[1:]) in fixed_types for x in self._unread_arguments.values()):
            self._has_unrecorded_step = True

    def _read_signature(self, key: int, args: Any, kwargs: Any, is_replay: bool = False) -> object:
        """Return the structure of a call's arguments, and the kind of each tensor."""
        kinds = []
        for index, value in enumerate(filter(is_readable, flatten_values([args, kwargs]))):
            kinds.append(kind := self._read_kind(value, (key, -1 - index)))
            if kind <= InputKind.PLACEHOLDER and get_base(value).numel() <= value.numel():
                self._has_fixed_argument = True
                if is_replay:
                    self._output_kinds[get_base(value)] = kind, value._version
        if all(kind is InputKind.DATA for kind in kinds):
            self._data_calls.add((key, describe_structure([args, kwargs])))
        return key, describe_structure([args, kwargs]), tuple(kinds)

    def _index_modules(self, module: nn.Module, owners: Mapping[int, str]) -> set[str]:
        """Return the blocks of the tensors of `module` and its submodules."""
        tensors = (*module.parameters(recurse=False), *module.buffers(recurse=False))
        blocks = {owners[id(tensor)] for tensor in tensors if id(tensor) in owners}
        blocks.update(*(self._index_modules(child, owners) for child in module.children()))
        calls = self.blocks[min(blocks)] if len(blocks) == 1 else None
        self._module_calls[_get_key(module)] = calls
        if calls:
            calls.name = min(blocks)
        return blocks

    def _record_input(
        self, calls: BlockCalls, key: int, inputs: list[Any], outputs: list[Any]
    ) -> None:
        kinds = [self._classify_value(x, (key, index)) for index, x in enumerate(inputs)]
        kind = max(kinds, default=InputKind.DATA)
        if kind <= InputKind.PLACEHOLDER:
            kind = kinds[0]  # the other arguments are fixed, such as a mask
            calls.has_own_fixed_input |= self._get_recorded_kind(inputs[0]) is None
        calls.input_kinds.add(kind)
        calls.has_data |= InputKind.ACTIVATION in kinds
        if kind < InputKind.ACTIVATION:
            for value in filter(is_readable, outputs):
                calls.adds_noise |= not is_uniform(value)
                self._output_kinds[get_base(value)] = kind, value._version

    def _get_recorded_kind(self, value: Tensor) -> InputKind | None:
        kind, version = self._output_kinds.get(get_base(value), (None, None))  # type: ignore[no-untyped-call]
        return InputKind(kind) if kind is not None and version == value._version else None

    def _classify_value(self, value: Any, key: tuple[int, int]) -> InputKind:
        if not is_readable(value):
            return InputKind.DATA
        if (kind := self._get_recorded_kind(value)) is not None:
            return kind
        return self._read_kind(value, key)

    def _read_kind(self, value: Tensor, key: tuple[int, int]) -> InputKind:
        if value.requires_grad:
            return InputKind.UNIFORM_ACTIVATION if is_uniform(value) else InputKind.ACTIVATION
        if not value.any():
            return InputKind.ZERO if value.is_floating_point() else InputKind.ZERO_INDEXES
        is_compiled_row = key[1] < 0 and value.shape[:1] == (1,)  # no layer's input is seen
        if not (is_blank(value, collapse_axes(value)) if is_compiled_row else is_uniform(value)):
            return InputKind.DATA
        first_example = self._first_examples.setdefault(key, value[0].clone())
        is_fixed = torch.equal(first_example.to(value), value[0])
        return InputKind.PLACEHOLDER if is_fixed else InputKind.DATA


def _get_key(module: nn.Module) -> int:
    """A module has the key of its compiled wrapper, and of a shallow copy such as FSDP2's."""
    original: Any = module._orig_mod if COMPILED_COMPONENT in module._modules else module
    return id(original._forward_hooks)


def _is_entry_layer(module: nn.Module, args: Any) -> bool:
    """Return whether `module` multiplies its weight by an input that no trained layer computed."""
    return isinstance(module, nn.Linear | _ConvNd) and bool(args) and not args[0].requires_grad
