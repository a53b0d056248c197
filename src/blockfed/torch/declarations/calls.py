"""Reports eager module calls through PyTorch's global hooks, which attach nothing to a model.

In code that `torch.compile` traces, the hooks add no operation, side effect or graph break.
"""

import contextlib
import warnings
import weakref
from collections.abc import Callable
from typing import Any, Protocol

import torch
from torch import fx, nn
from torch.nn.modules.module import (
    _global_forward_hooks_with_kwargs,
    register_module_forward_hook,
    register_module_forward_pre_hook,
)
from torch.utils._python_dispatch import _disable_current_modes
from torch.utils.hooks import RemovableHandle

from blockfed.torch.optim.steps import is_capturing_graph

# It says that a global hook also runs for the wrapper, which an observer relies on.
COMPILE_WARNING = r"Using `torch.compile\(module\)` when there are global hooks"


class CallObserver(Protocol):
    def record_graph(self, graph: fx.Graph) -> None: ...

    def start_call(self, module: nn.Module) -> None: ...

    def abort_call(self, module: nn.Module) -> None: ...

    def finish_call(self, module: nn.Module, args: Any, kwargs: Any, output: Any) -> None: ...


def observe_calls(observer: CallObserver) -> Callable[[], object]:
    """Report calls with gradients enabled, until the result is called or `observer` is freed."""
    from torch._dynamo.comptime import comptime  # a slow import

    def report_graph(context: Any) -> None:
        """The compiler runs this while it traces, and the compiled code omits it."""
        if state := finalizer.peek():
            with contextlib.suppress(Exception):  # must not fail the compilation
                state[0].record_graph(context.graph())

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def report_eager_call(module: nn.Module, *arguments: Any) -> None:
        if (state := finalizer.peek()) is None:
            if len(arguments) == 1:  # after an exception, PyTorch iterates over the live hooks
                _remove_hooks(*handles)
        elif torch.is_grad_enabled():
            if len(arguments) == 1:
                state[0].start_call(module)
            elif len(arguments) == 3:
                # Tensors such as MONAI's also override functions.
                with torch._C.DisableTorchFunction(), disable_dispatch_modes():
                    state[0].finish_call(module, *arguments)
            else:  # a call that has raised, or that overlaps a hook's removal, omits `kwargs`
                state[0].abort_call(module)

    def report_call(*arguments: Any) -> None:
        if torch.compiler.is_compiling():
            comptime(report_graph)
        else:
            report_eager_call(*arguments)

    warnings.filterwarnings("ignore", COMPILE_WARNING)
    handles: list[RemovableHandle] = []
    finalizer = weakref.finalize(observer, lambda: _remove_hooks(*handles))
    handles.append(register_module_forward_pre_hook(report_call))
    handles.append(register_module_forward_hook(report_call, with_kwargs=True, always_call=True))
    return finalizer


def disable_dispatch_modes() -> contextlib.AbstractContextManager[object]:
    """Hide a check's operations from modes, such as a selective checkpoint's, which caches them.

    The mode of `make_fx` stays, because `is_capturing_graph` reads it.
    """
    if torch._C._len_torch_dispatch_stack() and not is_capturing_graph():
        return _disable_current_modes()
    return contextlib.nullcontext()


def replay_call(module: nn.Module, args: Any, kwargs: Any) -> None:
    """Call `module` without changing its buffers or the random state, or saving activations."""
    buffers = {name: buffer.clone() for name, buffer in module.named_buffers()}
    devices = {parameter.device for parameter in module.parameters() if parameter.is_cuda}
    with (
        torch.random.fork_rng(devices),
        torch.enable_grad(),
        torch.autograd.graph.saved_tensors_hooks(lambda _: None, lambda value: value),
    ):
        torch.func.functional_call(module, buffers, args, kwargs)


def _remove_hooks(*handles: RemovableHandle) -> None:
    """Leave them to their next eager call during a compilation, which reads them for its guards.

    The garbage collector can end a loop at any time, in any thread.
    """
    lock = torch._dynamo.convert_frame.compile_lock
    if lock._is_owned() or not lock.acquire(blocking=False):  # type: ignore[attr-defined]
        return
    try:
        for handle in handles:
            handle.remove()
            _global_forward_hooks_with_kwargs.pop(handle.id, None)  # `remove` leaves this entry
    finally:
        lock.release()
