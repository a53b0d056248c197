"""Reads a module that no longer matches the federation's model, in order to save its values.

No update may use these tensors. See journal/bugs/pruning-mask.md.
"""

import copy
from collections.abc import Collection, Mapping

from torch import Tensor

from blockfed.site.updates.tensor_names import match_names
from blockfed.torch.module.binding import PRUNED_SUFFIX, ModelBinding, ModelMismatchError
from blockfed.torch.tensors.naming import get_state_tensors


def find_bound_tensors(binding: ModelBinding, names: Collection[str]) -> dict[str, Tensor]:
    """Return the module's current tensors for `names`, which the earlier `binding` has."""
    state = get_state_tensors(binding.model)
    matches = match_renamed_tensors(binding.schema.tensors, state)
    if missing_names := set(names) - matches.keys():
        raise ModelMismatchError(missing_names, (), ())
    return {name: state[matches[name]] for name in names}


def rebind_shared_tensors(binding: ModelBinding) -> ModelBinding:
    """Return a copy of the earlier `binding` that has the module's current shared tensors."""
    tensors = find_bound_tensors(binding, binding.shared_tensors)
    if names := [
        name for name, x in tensors.items() if x.shape != binding.schema.tensors[name].shape
    ]:
        raise ModelMismatchError((), (), names)
    result = copy.copy(binding)
    result.shared_tensors, result.tensors = tensors, binding.tensors | tensors
    result.block_tensors = copy.copy(binding.block_tensors)
    for block in binding.shared_blocks:
        result.block_tensors[block] = {name: tensors[name] for name in binding.block_tensors[block]}
    return result


def match_renamed_tensors(names: Collection[str], state: Mapping[str, object]) -> dict[str, str]:
    """Like `match_names`, but it also finds a parameter that pruning has renamed."""
    pruned = match_names([name + PRUNED_SUFFIX for name in names], state)
    renamed = {name.removesuffix(PRUNED_SUFFIX): match for name, match in pruned.items()}
    return renamed | match_names(names, state)
