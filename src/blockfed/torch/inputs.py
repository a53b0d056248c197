"""Records which modules were called on zeros only, which a frozen first layer does not show.

PyTorch's global forward hook attaches nothing to the model. It does not see a call that is
compiled, scripted, replayed from a CUDA graph or made by another rank, so its record counts only
if a backward pass followed the calls that it saw, and each optimizer step had such a call. It never
counts after a capture or with several ranks.
"""

import threading
import warnings
import weakref
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, distributed, nn
from torch.nn.modules.module import _global_forward_hooks_with_kwargs, register_module_forward_hook
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle, unserializable_hook

from blockfed.torch.gradients import is_capturing_graph, observe_steps

# It says that a global hook also runs for the wrapper, which this hook relies on.
COMPILE_WARNING = r"Using `torch.compile\(module\)` when there are global hooks"


@dataclass
class _Calls:
    """What holds for every call of `module`. A flag is a tensor until it is first read."""

    module: nn.Module  # keeps its ID in use
    count: int = 0
    is_zero: Tensor | bool = True
    is_constant: Tensor | bool = True  # the same for each example of the batch
    is_activation: bool = False  # some argument depended on a trainable parameter


class _PendingCall:
    """Whether a call that was not recorded followed the last recorded backward pass."""

    is_unrecorded = False


class InputLog:
    """A module's input is read until it differs between examples, normally in its first call."""

    def __init__(self) -> None:
        self.on_call: Callable[[nn.Module, Any], None] | None = None  # also gets the output
        self._calls: dict[int, _Calls] = {}  # by the ID of the module
        self._has_zero_call = self._has_backward_pass = self._has_seen_capture = False
        self._remove_hook: weakref.finalize[[RemovableHandle], InputLog] | None = None
        self._thread_id = 0
        self._stepped_optimizer_ids: set[int] = set()  # stepped since a layer's last call
        self._has_unexplained_step = False
        self._pending_call = _PendingCall()
        observe_steps(self)

    def start_round(self, model: nn.Module) -> None:
        self._has_zero_call = self._has_backward_pass = self._has_unexplained_step = False
        self._thread_id, self._stepped_optimizer_ids = threading.get_ident(), set()
        is_distributed = distributed.is_available() and distributed.is_initialized()
        if is_distributed and distributed.get_world_size() > 1:
            self._calls = {}
            return
        self._calls = {
            id(module): _Calls(module)
            for module in model.modules()
            if next(module.parameters(), None) is not None
        }
        warnings.filterwarnings("ignore", COMPILE_WARNING)
        if self._remove_hook is None:  # a new hook in each round would force recompilations
            self._register_hook()

    def close(self) -> None:
        if self._remove_hook is not None:
            self._remove_hook()

    def record_step(self, optimizer: Optimizer) -> None:
        if threading.get_ident() == self._thread_id:
            self._has_unexplained_step |= (
                id(optimizer) in self._stepped_optimizer_ids or self._pending_call.is_unrecorded
            )
            self._stepped_optimizer_ids.add(id(optimizer))

    def has_zero_input(self, module: nn.Module) -> bool:
        calls = self._get_calls(module)
        return calls is not None and bool(calls.is_zero)

    def has_constant_input(self, module: nn.Module) -> bool:
        calls = self._get_calls(module)
        return calls is not None and bool(calls.is_constant)

    def reads_activations(self, module: nn.Module) -> bool | None:
        """Return whether a trainable layer precedes `module`, or None if that is not recorded."""
        calls = self._get_calls(module)
        return None if calls is None else calls.is_activation

    def _get_calls(self, module: nn.Module) -> _Calls | None:
        calls = self._calls.get(id(module))
        has_unrecorded_calls = self._has_seen_capture or self._has_unexplained_step
        is_reliable = self._has_backward_pass and not has_unrecorded_calls
        return calls if is_reliable and calls and calls.count else None

    def _register_hook(self) -> None:
        reference, pending_call = weakref.ref(self), self._pending_call

        @torch.compiler.disable  # type: ignore[untyped-decorator]
        def record_eager_call(*arguments: Any) -> None:
            if (log := reference()) is not None:
                log._record_call(*arguments)

        def record_call(*arguments: Any) -> None:
            # A call that overlaps this hook's registration or removal omits the keyword arguments.
            if len(arguments) < 4 or not torch.is_grad_enabled():
                return
            if torch.compiler.is_compiling():
                pending_call.is_unrecorded = True  # compiled code repeats this assignment
            else:
                record_eager_call(*arguments)

        handle = register_module_forward_hook(record_call, with_kwargs=True)
        self._remove_hook = weakref.finalize(self, _remove_forward_hook, handle)

    def _record_call(self, module: nn.Module, args: Any, kwargs: Any, output: Any) -> None:
        if (calls := self._calls.get(id(module))) is None:
            if threading.get_ident() == self._thread_id:
                self._pending_call.is_unrecorded = True
            return
        if self.on_call:
            self.on_call(module, output)
        if module._parameters:  # the wrapper of a compiled module has none
            self._stepped_optimizer_ids.clear()
        if is_capturing_graph():
            self._has_seen_capture = True  # its replays will have other inputs
        if self._has_seen_capture or calls.is_constant is False:
            return
        calls.count += 1
        values = [x for x in _flatten_values([args, kwargs]) if not isinstance(x, bool | None)]
        calls.is_activation |= any(isinstance(x, Tensor) and x.requires_grad for x in values)
        is_zero, is_constant = _classify_arguments(values)
        calls.is_zero = calls.is_zero is not False and is_zero & calls.is_zero
        calls.is_constant = is_constant & calls.is_constant
        # Reading a flag blocks on its device, so only calls 1, 2, 4, 8 and so on do.
        if calls.count.bit_count() == 1:
            calls.is_zero, calls.is_constant = bool(calls.is_zero), bool(calls.is_constant)
            self._has_zero_call |= calls.is_zero
        if self._has_zero_call:
            for value in _flatten_values(output):
                if _is_readable(value) and value.grad_fn is not None:
                    value.register_hook(self._record_backward_pass)

    @unserializable_hook  # type: ignore[untyped-decorator]
    def _record_backward_pass(self, _: Tensor) -> None:
        self._has_backward_pass, self._pending_call.is_unrecorded = True, False


def _remove_forward_hook(handle: RemovableHandle) -> None:
    handle.remove()
    _global_forward_hooks_with_kwargs.pop(handle.id, None)  # `remove` leaves this entry


def _classify_arguments(values: list[Any]) -> tuple[Tensor | bool, Tensor | bool]:
    """Return whether `values` are zeros and masks, and whether all examples are equal."""
    if not values or not all(_is_readable(value) for value in values):
        return False, False
    device = values[0].device
    are_zero, are_constant = [], []
    for index, value in enumerate(value.detach() for value in values):
        is_zero = ~value.any()
        if index > 0 and not value.is_floating_point() and value.numel() > 1:
            is_zero = is_zero | (value == 1).all()  # an attention mask
        has_examples = value.ndim > 1 and len(value) > 1
        are_zero.append(is_zero.to(device))
        are_constant.append(((value == value[:1]).all() if has_examples else is_zero).to(device))
    return torch.stack(are_zero).all(), torch.stack(are_constant).all()


def _is_readable(value: Any) -> bool:
    """Return whether `value` is a dense tensor with values, outside `vmap` and tracing."""
    return (
        isinstance(value, Tensor)
        and not (torch._C._are_functorch_transforms_active() or torch.jit.is_tracing())  # type: ignore[attr-defined,no-untyped-call]
        and type(value).__torch_dispatch__ is Tensor.__torch_dispatch__
        and value.layout == torch.strided
        and not (value.is_nested or value.is_meta or value.is_quantized)
    )


def _flatten_values(value: Any) -> Iterator[Any]:
    if isinstance(value, Mapping | list | tuple):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from _flatten_values(item)
    else:
        yield value
