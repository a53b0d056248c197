"""`torch.nn.utils.prune` renames NAME to NAME_orig, and adds the buffer NAME_mask."""

from collections.abc import Iterable, Mapping

from torch import Tensor, nn
from torch.nn.utils.prune import BasePruningMethod

MASK_SUFFIX = "_mask"
PARAMETER_SUFFIX = "_orig"


def list_pruned_names(model: nn.Module, tensors: Mapping[str, Tensor]) -> list[str]:
    """Return the name before pruning of each parameter that `tensors` has with its mask."""
    mask_ids = {
        id(getattr(module, hook._tensor_name + MASK_SUFFIX, None))
        for module in model.modules()
        for hook in module._forward_pre_hooks.values()
        if isinstance(hook, BasePruningMethod)
    }
    names = (name.removesuffix(MASK_SUFFIX) for name, x in tensors.items() if id(x) in mask_ids)
    return [name for name in names if name + PARAMETER_SUFFIX in tensors]


def restore_pruned_names(tensors: Mapping[str, Tensor], names: Iterable[str]) -> dict[str, Tensor]:
    """Return `tensors` with each of `names` in place of its name after pruning."""
    original_names = {name + PARAMETER_SUFFIX: name for name in names}
    return {original_names.get(name, name): tensor for name, tensor in tensors.items()}


def get_tensors_by_original_path(model: nn.Module) -> dict[str, Tensor]:
    """Return the parameters and buffers by paths that pruning does not change."""
    tensors = dict((*model.named_parameters(), *model.named_buffers()))
    return restore_pruned_names(tensors, list_pruned_names(model, tensors))
