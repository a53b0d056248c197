"""Keeps normalization layers in evaluation mode if the federation freezes their statistics.

See journal/overtraining.md.
"""

import contextlib
from collections.abc import Iterable, Iterator

from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm

from blockfed.model.schema import TensorKind
from blockfed.torch.module.binding import ModelBinding


def find_frozen_layers(binding: ModelBinding) -> list[str]:
    """Return the paths of the submodules whose running variance is a shared constant."""
    constant_ids = {
        id(tensor)
        for name, tensor in binding.shared_tensors.items()
        if binding.schema.tensors[name].kind is TensorKind.CONSTANT
    }
    return [
        path
        for path, module in binding.model.named_modules()
        for name, buffer in module.named_buffers(recurse=False)
        if name == "running_var" and id(buffer) in constant_ids
    ]


def list_frozen_buffers(model: nn.Module) -> list[tuple[nn.Module, str, Tensor]]:
    layers = (layer for layer in model.modules() if isinstance(layer.train, _TrainOverride))
    return [(layer, *item) for layer in layers for item in layer.named_buffers(recurse=False)]


def get_requested_mode(module: nn.Module) -> bool:
    """Return the mode of the last `train` call, which a frozen layer's `training` does not show."""
    is_frozen = isinstance(module.train, _TrainOverride)
    return vars(module)["train"].requested_mode if is_frozen else module.training


def find_pretrained_variances(model: nn.Module) -> set[int]:
    """Return the IDs of the batch-norm variances that differ from their initial value of 1."""
    return {
        id(module.running_var)
        for module in model.modules()
        if isinstance(module, _BatchNorm) and module.running_var is not None
        if (module.running_var != 1).any()
    }


@contextlib.contextmanager
def freeze_layers(model: nn.Module, paths: Iterable[str]) -> Iterator[None]:
    """A hook would change what `torch.compile` compiles, so each layer's `train` is replaced."""
    modules = dict(model.named_modules())  # a scripted module has no `get_submodule`
    layers = (modules[path] for path in paths)
    overrides = [_TrainOverride(x) for x in layers if not isinstance(x.train, _TrainOverride)]
    for override in overrides:
        vars(override.layer)["train"], override.layer.training = override, False
        vars(override.layer)["reset_running_stats"] = override.keep_statistics
    try:
        yield
    finally:
        for override in overrides:
            vars(override.layer).pop("train", None)
            vars(override.layer).pop("reset_running_stats", None)
            override.layer.training = override.requested_mode


class _TrainOverride:
    """Unlike a closure, it follows its layer through `deepcopy` and `pickle`."""

    def __init__(self, layer: nn.Module) -> None:
        self.layer, self.requested_mode = layer, layer.training

    def keep_statistics(self) -> None:
        """Replaces `reset_running_stats`, which `swa_utils.update_bn` calls."""

    def __call__(self, mode: bool = True) -> nn.Module:
        type(self.layer).train(self.layer, mode)
        self.requested_mode, self.layer.training = mode, False
        return self.layer
