"""Undoes each step beyond a limit that an optimizer of `torch.optim` cannot skip, on one rank.

The program's edit after its last step then applies to the values at the limit. Afterwards, the two
could not be separated. Other optimizers are left alone: Prodigy's step size diverges if its steps
have no effect. See journal/bug-steps-beyond-limit.md.
"""

from collections.abc import Collection

from torch import Tensor, nn

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.step_tracker import StepTracker
from blockfed.torch.tensor_file import TensorFile
from blockfed.torch.weight_copies import TensorWriter, copy_tensors, has_load_hook


class ExcessStepReverter:
    """Valid for one round of `join_federation`. It uses no collective."""

    def __init__(self, model: nn.Module, tracker: StepTracker) -> None:
        self._model, self._tracker = model, tracker
        self._values: dict[str, Tensor] = {}  # at the limit, by the parameter's path
        self._checksums: dict[str, int] = {}
        self._writer: TensorWriter | None = None  # its search for master weights reads the heap
        self._optimizer_count = 0  # when it was created

    def save_values(self, paths: Collection[str]) -> None:
        """Call it when the parameters with `paths` reach their limit."""
        values = {
            path: get_local_values(parameter)
            for path, parameter in self._model.named_parameters()
            if path in paths and path in self._tracker.revertible_paths
        }
        # A load hook may subtract each whole step from an average that has only a part of it.
        if values and not has_load_hook(self._model):
            (file := TensorFile()).write_tensors(values)
            self._values |= file.map_tensors()
            self._checksums |= {path: int(compute_checksum(x)) for path, x in values.items()}

    def revert_step(self) -> bool:
        """Call it after each step. Returns whether that step had changed a limited parameter."""
        parameters = {
            path: parameter
            for path, parameter in (self._model.named_parameters() if self._values else ())
            if path in self._values
            and path in self._tracker.revertible_paths
            and (values := get_local_values(parameter)).shape == self._values[path].shape
            and int(compute_checksum(values)) != self._checksums[path]
        }
        if not parameters:
            return False
        if self._optimizer_count != self._tracker.optimizer_count:
            self._writer = TensorWriter(self._model)
            self._optimizer_count = self._tracker.optimizer_count
        copy_tensors(self._values, parameters, self._model, self._writer)
        return True

    def close(self) -> None:
        self._values, self._writer = {}, None
