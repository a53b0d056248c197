"""Identifies the unsharded parameters that FSDP2 puts into a module during its calls."""

import sys
from collections.abc import Callable

from torch import Tensor, nn
from torch.utils.weak import WeakIdKeyDictionary


class GatheredParameters:
    """`find_observed` returns the observed model's module: the argument, a copy of it, or None."""

    def __init__(self, find_observed: Callable[[nn.Module], nn.Module | None]) -> None:
        # FSDP2's registry also has a module that only `register_fsdp_forward_method` enters.
        registry = sys.modules.get("torch.distributed._composable_state")
        roots = list(getattr(registry, "_module_state_mapping", ()))
        modules = {id(module): module for root in roots for module in root.modules()}
        self._slots = [
            (module._parameters, name, id(parameter))
            for module in modules.values()
            if (observed := find_observed(module)) is not None
            for name, parameter in observed._parameters.items()
        ]
        self._original_ids = WeakIdKeyDictionary()

    def find_original_id(self, parameter: Tensor) -> int:
        """Return the ID of the observed parameter that `parameter` replaces, or else its own.

        A gathered parameter is identified only if some lookup occurs while it is in its module.
        """
        if not self._slots:
            return id(parameter)
        if parameter not in self._original_ids:
            self._original_ids[parameter] = id(parameter)
            for parameters, name, original_id in self._slots:
                # A scripted module's `_parameters` has no `get`.
                if name in parameters and (current := parameters[name]) is not None:
                    self._original_ids[current] = original_id
        return int(self._original_ids[parameter])
