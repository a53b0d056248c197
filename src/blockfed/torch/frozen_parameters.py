"""Finds frozen parameters that the program has changed since its last step.

SIGTERM may interrupt a validation, for which an adapter is merged into its frozen base. The program
would have undone that before its next step. A permanent merge differs in that it also resets the
adapter. See journal/bug-sigterm-in-validation.md.
"""

import threading
from collections.abc import Mapping

import torch
from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.axis_sampling import AxisSampler
from blockfed.torch.binding import ModelBinding
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.snapshot import select_tensors
from blockfed.torch.steps import observe_steps

MIN_BASE_ELEMENT_COUNT = 32  # a smaller parameter is no base, but may be a calibrated scale
# Of a trained tensor's norm. Master weights reach the module only after their step was sampled.
MIN_RESET_RATIO = 0.1
# An earlier merge and its undoing leave rounding errors, which are small in both of these senses.
MAX_ROUNDING_EPSILONS = 8  # of the merged tensor's norm
MAX_ROUNDING_RATIO = 0.25  # of the norm of the edit


class FrozenParameterLog:
    """Create it after a load of `version`. It samples nothing if no parameter is frozen."""

    def __init__(self, binding: ModelBinding, version: Version) -> None:
        parameters = select_tensors(binding, binding.permitted_blocks, TensorKind.PARAMETER)
        frozen = {name: value for name, value in parameters.items() if not value.requires_grad}
        if len(frozen) == len(parameters):  # the program trains a copy or writes its steps by hand
            frozen = {}
        self._sampler = sampler = AxisSampler(
            {name: x for name, x in frozen.items() if x.numel() >= MIN_BASE_ELEMENT_COUNT}
        )
        self._trained_sampler = AxisSampler(
            {name: x for name, x in binding.tensors.items() if sampler.names and x.requires_grad}
        )
        self._step_sample: Tensor | None = None
        self._trained_sample: Tensor | None = None
        if sampler.names:
            values = {name: convert_to_tensor(version.tensors[name]) for name in sampler.names}
            self._version_sample = sampler.read_values(values)
            epsilons = [torch.finfo(frozen[name].dtype).eps for name in sampler.names]
            self._epsilons = torch.tensor(epsilons, device="cpu")
        self._thread_id = threading.get_ident()
        self.finish_step()
        observe_steps(self)

    def record_step(self, optimizer: object) -> None:
        if threading.get_ident() == self._thread_id and not is_capturing_graph():
            self.finish_step()

    def finish_step(self) -> None:
        self._step_sample = self._sampler.read_sample()
        self._trained_sample = self._trained_sampler.read_sample()

    def list_edited_names(self) -> list[str]:
        """Return those that equaled the version at the last step, and no longer do."""
        if self._step_sample is None or (current := self._sampler.read_sample()) is None:
            return []
        last, current = (x.float().cpu() for x in (self._step_sample, current))
        errors, edits, norms = map(
            self._sampler.compute_norms, (last - self._version_sample, current - last, current)
        )
        is_rounding = errors <= MAX_ROUNDING_EPSILONS * self._epsilons * norms
        return self._sampler.select_names(is_rounding & (errors < MAX_ROUNDING_RATIO * edits))

    def has_trained_reset(self, tensors: Mapping[str, Tensor]) -> bool:
        """Return whether the program has reset one of the trained `tensors` since the last step."""
        sampler = self._trained_sampler
        sampler.select_tensors(tensors)  # it may have replaced a parameter
        if self._trained_sample is None or (current := sampler.read_sample()) is None:
            return bool(sampler.names)  # one has shrunk
        last, current = (x.float().cpu() for x in (self._trained_sample, current))
        changes, norms = map(sampler.compute_norms, (current - last, last))
        return bool((changes > MIN_RESET_RATIO * norms).any())
