"""Follows a constant input through PyTorch's operations, until the next optimizer step.

A tensor is marked if it was computed only from constants, the model's tensors and random numbers.
It then holds no data, however its rows differ. An operation that is not seen marks nothing.
"""

import contextlib
import threading
from collections.abc import Callable, Container, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.overrides import (
    TorchFunctionMode,
    _get_current_function_mode_stack,
    _pop_mode,
    _push_mode,
)
from torch.utils.weak import WeakIdKeyDictionary

from blockfed.torch.declarations.arguments import flatten_values, get_base, is_readable
from blockfed.torch.declarations.observed_graph import find_origins
from blockfed.torch.optim.steps import is_capturing_graph

# Their results hold Python values, or what a kernel outside PyTorch will write.
UNTRACED_SOURCES = ("tensor", "as_tensor", "asarray", "new_tensor", "empty", "new_empty")
INPUT_TYPES = (Tensor, float, np.ndarray)  # an integer is taken for a size
RANDOM_FILLS = ("bernoulli_", "normal_", "uniform_")  # they ignore their tensor's values


class ConstantFlow(TorchFunctionMode):
    """A mark is the largest of the marks of a tensor's operands, and 0 if none was an input."""

    def __init__(self, model_ids: Container[int], read_operand: Callable[[Any], int | None]):
        """`read_operand` returns the mark of an input by its values, or None if it is data."""
        super().__init__()
        self.is_enabled = True
        self.parameter_ids: set[int] = set()  # that an operation has applied to a constant
        self._is_in_call = False
        # From a call's first constant on, operations without a marked operand are traced too.
        # Those before it are not, because an earlier call may not have recorded their operands.
        self._has_constant_in_call = False
        self._model_ids, self._read_operand = model_ids, read_operand
        self._marks = WeakIdKeyDictionary()
        self.is_active = False
        self._thread_id = threading.get_ident()  # each thread has its own stack of modes

    def set_call_state(self, is_in_call: bool) -> None:
        self._is_in_call, self._has_constant_in_call = is_in_call, False

    def start_tracing(self, values: Iterable[Any], mark: int) -> None:
        """Give `mark` to each of `values`, unless it has a smaller one that is not 0."""
        if not self.is_enabled or is_backward_pass() or threading.get_ident() != self._thread_id:
            return
        if not self.is_active:
            # The exit of a `with` block pops the top of the stack, whichever mode that is.
            default_device = getattr(torch._GLOBAL_DEVICE_CONTEXT, "device_context", None)
            if any(mode is not default_device for mode in _list_modes()):
                return
            self.is_active = True
            _push_mode(self)  # type: ignore[no-untyped-call]
        self._has_constant_in_call = self._is_in_call
        for value in values:
            self._mark_tensors([value], min(self._get_tensor_mark(value) or mark, mark))

    def stop_tracing(self) -> None:
        if self.is_active and self in _list_modes():
            modes = [_pop_mode() for _ in _list_modes()]  # type: ignore[no-untyped-call]
            for mode in reversed(modes):
                if mode is not self:
                    _push_mode(mode)  # type: ignore[no-untyped-call]
            self.is_active, self._marks = False, WeakIdKeyDictionary()

    def get_mark(self, values: Iterable[Any]) -> int | None:
        """Return None unless `values` are marked tensors."""
        marks = [self._get_tensor_mark(value) for value in values]
        return None if None in marks or not marks else max(filter(None, marks), default=0)

    def remove_marks(self, values: Iterable[Any]) -> None:
        for value in filter(is_readable, values):
            for tensor in (value, get_base(value)):
                self._marks.pop(tensor, None)  # type: ignore[no-untyped-call]

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if torch.compiler.is_compiling() or not self.is_enabled:
            return func(*args, **kwargs)
        name = getattr(func, "__name__", "")
        operands = list(flatten_values([args[name in RANDOM_FILLS :], kwargs]))
        with torch._C.DisableTorchFunction():
            marks = [self._get_tensor_mark(x) for x in operands]  # before an in-place change
        result = func(*args, **kwargs)
        if not name.startswith(UNTRACED_SOURCES):
            # The values of a packed dtype cannot be compared, which leaves the result unmarked.
            with torch._C.DisableTorchFunction(), contextlib.suppress(NotImplementedError):
                self._record_operation(
                    operands, marks, args[0] if name == "__setitem__" else result
                )
        return result

    def _record_operation(self, operands: list[Any], marks: list[int | None], result: Any) -> None:
        outputs = list(filter(is_readable, flatten_values(result)))
        if not outputs or is_capturing_graph():
            return
        pairs = list(zip(operands, marks, strict=True))
        inputs = [x for x, mark in pairs if mark is None and isinstance(x, INPUT_TYPES)]
        self._has_constant_in_call |= self._is_in_call and any(marks)
        is_model_operation = 0 in marks and not inputs
        if not (self._has_constant_in_call or any(marks) or is_model_operation):
            return
        if any(getattr(x, "grad_fn", None) is not None for x in inputs):
            return
        if None in (input_marks := list(map(self._read_operand, inputs))):
            return
        self._mark_tensors(outputs, max(filter(None, marks + input_marks), default=0))
        if any(marks):
            self.parameter_ids.update(
                id(y) for x, mark in pairs if mark == 0 for y in find_origins(x)
            )

    def _get_tensor_mark(self, value: Any) -> int | None:
        if not isinstance(value, Tensor):
            return None
        if isinstance(value, nn.Parameter) or id(value) in self._model_ids:
            return 0
        # FSDP2 passes on a view of each argument, from an operation that is not seen.
        for tensor in (value, get_base(value)):
            if (entry := self._marks.get(tensor)) and entry[1] == value._version:  # type: ignore[no-untyped-call]
                return int(entry[0])
        return None

    def _mark_tensors(self, values: Iterable[Any], mark: int) -> None:
        for value in values:
            if is_readable(value) and not value.is_inference():
                self._marks[value] = mark, value._version


def is_backward_pass() -> bool:
    return torch._C._current_graph_task_id() >= 0


def _list_modes() -> list[object]:
    return list(_get_current_function_mode_stack())  # type: ignore[no-untyped-call]
