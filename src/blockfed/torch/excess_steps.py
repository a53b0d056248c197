"""Undoes each step beyond a limit that an optimizer of `torch.optim` cannot skip, on one rank.

The program's edit after its last step then applies to the values at the limit. Afterwards, the two
could not be separated. Other optimizers are left alone: Prodigy's step size diverges if its steps
have no effect. See journal/bug-steps-beyond-limit.md.
"""

from collections.abc import Collection, Mapping

from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.axis_sampling import AxisSampler
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.step_tracker import StepTracker
from blockfed.torch.steps import observe_step_starts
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
        self._merges: _MergeDetector | None = _MergeDetector(model)
        self._is_between_steps = False
        observe_step_starts(self)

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
            if self._merges:
                self._merges.record_samples()
            self._is_between_steps = True

    def record_step_start(self, optimizer: Optimizer) -> None:
        """Keep the merge of an adapter, whose earlier values would count again beside its base."""
        if not (self._merges and self._is_between_steps) or is_capturing_graph():
            return
        if self._tracker.list_paths(optimizer):
            if self._merges.poll_base_change():
                self.save_values(self._find_changed_parameters())
            self._is_between_steps = False

    def revert_step(self) -> bool:
        """Call it after each step. Returns whether it has written a limited parameter."""
        if not (self._merges and self._values):
            return False
        self._is_between_steps, has_base_changed = True, self._merges.poll_base_change()
        if not (parameters := self._find_changed_parameters()):
            return False
        if has_base_changed and self._merges.has_reset(parameters):
            self.save_values(parameters)  # the base already has this step
            return False
        if self._optimizer_count != self._tracker.optimizer_count:
            self._writer = TensorWriter(self._model)
            self._optimizer_count = self._tracker.optimizer_count
        copy_tensors(self._values, parameters, self._model, self._writer)
        return True

    def close(self) -> None:
        self._values, self._writer, self._merges = {}, None, None

    def _find_changed_parameters(self) -> dict[str, Tensor]:
        return {
            path: parameter
            for path, parameter in (self._model.named_parameters() if self._values else ())
            if path in self._values
            and path in self._tracker.revertible_paths
            and (values := get_local_values(parameter)).shape == self._values[path].shape
            and int(compute_checksum(values)) != self._checksums[path]
        }


class _MergeDetector:
    """A merge changes a frozen base, as a teacher's update does, but also resets the adapter."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._sampler = AxisSampler(dict(model.named_parameters()))
        self._start_sample = self._sampler.read_sample()
        self._trained_paths: set[str] = set()  # a sample may miss the training of a sparse table
        self._base_sampler = AxisSampler({})
        self._base_sample: Tensor | None = None

    def record_samples(self) -> None:
        bases = {path: x for path, x in self._model.named_parameters() if not x.requires_grad}
        self._base_sampler = AxisSampler(bases)
        self._base_sample = self._base_sampler.read_sample()
        self._trained_paths |= self._find_changed_paths()

    def poll_base_change(self) -> bool:
        """Return whether a frozen parameter has changed since the last call or `record_samples`."""
        last, self._base_sample = self._base_sample, self._base_sampler.read_sample()
        if last is None or self._base_sample is None:
            return False
        return not self._base_sample.equal(last.to(self._base_sample))

    def has_reset(self, parameters: Mapping[str, Tensor]) -> bool:
        """Return whether one of `parameters` is zero, or has its values from the round's start."""
        if not all(get_local_values(x).any() for x in parameters.values()):
            return True
        return bool((self._trained_paths - self._find_changed_paths()) & parameters.keys())

    def _find_changed_paths(self) -> set[str]:
        if self._start_sample is None or (sample := self._sampler.read_sample()) is None:
            return set(self._trained_paths)
        is_changed = self._sampler.reduce_mask(sample.cpu() != self._start_sample.cpu())
        return set(self._sampler.select_names(is_changed))
