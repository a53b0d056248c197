"""Hooks that record what training did to each block.

A probe removes its hooks at the first evidence of real training, normally in the first step of a
round, so the other steps run without hooks.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import torch
from torch import nn
from torch.utils.hooks import RemovableHandle


class GradientProbe:
    """Records whether a backward pass computed a finite, nonzero gradient for any parameter.

    It reads each gradient as autograd computes it, and so does not depend on `.grad`. Non-finite
    gradients are no evidence: an overflow under loss scaling turns zero gradients into NaN.
    """

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        self._handles: list[RemovableHandle] = []
        self._flags: dict[torch.device, torch.Tensor] = {}
        self._call_count = 0
        for parameter in parameters:
            # A frozen parameter needs a hook too, because the site may unfreeze it in the round.
            requires_grad = parameter.requires_grad
            handle = parameter.requires_grad_(True).register_hook(self._record_gradient)  # type: ignore[no-untyped-call]
            self._handles.append(handle)
            parameter.requires_grad_(requires_grad)

    @property
    def has_gradient(self) -> bool:
        return any(bool(flag) for flag in list(self._flags.values()))

    def remove_hooks(self) -> None:
        for handle in self._handles:
            handle.remove()

    def _record_gradient(self, gradient: torch.Tensor | None) -> None:
        if gradient is None:
            return
        values = gradient.coalesce().values() if gradient.is_sparse else gradient
        if values.numel() == 0:
            return
        extremes = torch.stack(values.detach().aminmax())  # allocates no copy of the gradient
        flag = extremes.any() & extremes.isfinite().all()
        self._flags[flag.device] = flag | self._flags.get(flag.device, False)
        # Reading a flag blocks on its device, so only calls 1, 2, 4, 8 and so on do.
        self._call_count += 1
        if self._call_count.bit_count() == 1 and self.has_gradient:
            self.remove_hooks()


class InputProbe:
    """Records whether a module was called, with autograd enabled, on zeros only.

    Gradients cannot show this. With zero input, the first layer's bias or batch-norm shift still
    gets a gradient and outputs a nonzero constant, so every later layer gets a gradient too.
    """

    def __init__(self, module: nn.Module) -> None:
        self.module = module
        self.first_call_time: int | None = None
        self._handle: RemovableHandle | None = None

    @property
    def has_only_zeros(self) -> bool:
        return self.first_call_time is not None and self._handle is not None

    def reset(self) -> None:
        self.first_call_time = None
        # Compiled code never removes the hook. Replacing it would recompile in every round.
        if self._handle is None:
            self._handle = self.module.register_forward_pre_hook(
                self._record_input, with_kwargs=True
            )

    def remove_hook(self) -> None:
        if self._handle is not None:
            self._handle.remove()
            self._handle = None

    def _record_input(
        self, module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> None:
        if torch.compiler.is_compiling() or not torch.is_grad_enabled():
            return
        if self.first_call_time is None:
            self.first_call_time = time.perf_counter_ns()
        if not _is_zero_input([args, kwargs]):
            self.remove_hook()


class ModuleIndex:
    """A snapshot of which submodules of `model` contain which tensors."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._parameter_counts = {m: len(list(m.parameters())) for m in model.modules()}
        # By (module, tensor ID): the module's children that contain the tensor, in order.
        self._children: dict[tuple[nn.Module, int], list[nn.Module]] = defaultdict(list)
        for module in model.modules():
            for child in module.children():
                for tensor in (*child.parameters(), *child.buffers()):
                    self._children[module, id(tensor)].append(child)

    def find_enclosing_module(self, tensors: Collection[torch.Tensor]) -> nn.Module:
        """Return the submodule with the fewest parameters that contains all of `tensors`.

        Of several, the outermost callable one is chosen: it sees the input before preprocessing.
        """
        return self._search_submodules(self._model, [id(tensor) for tensor in tensors])

    def _search_submodules(self, module: nn.Module, tensor_ids: list[int]) -> nn.Module:
        for child in self._children[module, tensor_ids[0]]:
            if all(child in self._children[module, tensor_id] for tensor_id in tensor_ids):
                inner = self._search_submodules(child, tensor_ids)
                is_container = getattr(module.forward, "__func__", None) is nn.Module.forward
                has_more_parameters = self._parameter_counts[module] > self._parameter_counts[inner]
                return inner if is_container or has_more_parameters else module
        return module


def _is_zero_input(arguments: Any) -> bool:
    """Return whether `arguments` has tensors, all of them zero, and otherwise only flags."""
    leaves = [leaf for leaf in _flatten_arguments(arguments) if not isinstance(leaf, bool | None)]
    return bool(leaves) and all(_is_zero_tensor(leaf) for leaf in leaves)


def _is_zero_tensor(value: Any) -> bool:
    is_dense = isinstance(value, torch.Tensor) and value.layout == torch.strided
    return is_dense and not value.is_nested and not value.any()


def _flatten_arguments(value: Any) -> list[Any]:
    if isinstance(value, Mapping):
        value = list(value.values())
    if isinstance(value, list | tuple):
        return [leaf for item in value for leaf in _flatten_arguments(item)]
    return [value]
