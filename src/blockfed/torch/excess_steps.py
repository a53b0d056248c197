"""Undoes each step beyond a limit that an optimizer cannot skip, on one rank.

The program's edit after its last step then applies to the values at the limit. Afterwards, the two
could not be separated. See journal/bug-steps-beyond-limit.md.
"""

from collections.abc import Collection

from torch import Tensor, nn

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.limits import IterateCopies
from blockfed.torch.step_tracker import StepTracker
from blockfed.torch.tensor_file import TensorFile
from blockfed.torch.weight_copies import copy_tensors


class ExcessStepReverter(IterateCopies):
    """Valid for one round of `join_federation`. It uses no collective."""

    def __init__(self, model: nn.Module, tracker: StepTracker) -> None:
        super().__init__(model)
        self._tracker = tracker
        self._values: dict[str, Tensor] = {}  # at the limit, by the parameter's path
        self._checksums: dict[str, int] = {}

    def save_values(self, paths: Collection[str]) -> None:
        """Call it when the parameters with `paths` reach their limit."""
        self.save_iterates(paths)
        values = {
            path: get_local_values(parameter)
            for path, parameter in self._model.named_parameters()
            if path in paths and parameter.requires_grad
            if path not in self._tracker.skippable_paths
        }
        if values:
            (file := TensorFile()).write_tensors(values)
            self._values |= file.map_tensors()
            self._checksums |= {path: int(compute_checksum(x)) for path, x in values.items()}

    def revert_step(self) -> bool:
        """Call it after each step. Returns whether that step had changed a limited parameter."""
        parameters = {
            path: parameter
            for path, parameter in (self._model.named_parameters() if self._values else ())
            if path in self._values
            and (values := get_local_values(parameter)).shape == self._values[path].shape
            and int(compute_checksum(values)) != self._checksums[path]
        }
        copy_tensors({path: self._values[path] for path in parameters}, parameters, self._model)
        self.restore_iterates(parameters)
        return bool(parameters)

    def close(self) -> None:
        self._values = {}
