"""Finds frozen parameters that the program has changed since its last step.

SIGTERM may interrupt a validation, for which an adapter is merged into its frozen base. The program
would have undone that before its next step. A permanent merge differs in that it also resets the
adapter. See journal/bug-sigterm-in-validation.md.
"""

import contextlib
import threading
from collections.abc import Mapping

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.torch.arrays import convert_to_tensor, get_local_values
from blockfed.torch.binding import ModelBinding
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.host_copy import get_trained_tensor
from blockfed.torch.snapshot import select_tensors
from blockfed.torch.steps import observe_steps
from blockfed.torch.tensor_jumps import RUN_LENGTH, RunSampler

# Of a trained tensor's norm. Master weights reach the module only after their step was sampled.
MIN_RESET_RATIO = 0.1


class FrozenParameterLog:
    """Create it after a load of `version`. It samples nothing if no parameter is frozen."""

    def __init__(self, binding: ModelBinding, version: Version) -> None:
        parameters = select_tensors(binding, binding.permitted_blocks, TensorKind.PARAMETER)
        frozen = {name: value for name, value in parameters.items() if not value.requires_grad}
        # If all are frozen, the program trains a copy or writes its steps by hand.
        self._sampler = sampler = RunSampler(frozen if len(frozen) < len(parameters) else {})
        trained = {k: v for k, v in binding.tensors.items() if sampler.names and v.requires_grad}
        self._trained_sampler = RunSampler(trained)
        self._small_tensors = {k: v for k, v in trained.items() if v.numel() < RUN_LENGTH}
        self._trained_samples: list[Tensor] = []
        self._step_sample: Tensor | None = None
        self._version_sample: Tensor | None = None
        if sampler.names:
            runs = sampler.read_values(
                {x: convert_to_tensor(version.tensors[x]) for x in sampler.names}
            )
            for run, name in zip(runs, sampler.names, strict=True):
                run.copy_(run.to(frozen[name].dtype))  # as the load has rounded it
            self._version_sample = runs
        self._thread_id = threading.get_ident()
        self.finish_step()
        observe_steps(self)

    def record_step(self, optimizer: object) -> None:
        if threading.get_ident() == self._thread_id and not is_capturing_graph():
            self.finish_step()

    def finish_step(self) -> None:
        if self._sampler.names:
            self._step_sample = self._sampler.read_sample()
            with contextlib.suppress(IndexError, RuntimeError):  # a private tensor has shrunk
                self._trained_samples = self._read_trained_samples()

    def list_edited_names(self) -> list[str]:
        """Return those that equaled the version at the last step, and no longer do."""
        if self._step_sample is None or self._version_sample is None:
            return []
        last, current = (x.float().cpu() for x in (self._step_sample, self._sampler.read_sample()))
        are_edited = (last == self._version_sample).all(1) & (current != last).any(1)
        return [self._sampler.names[index] for index in are_edited.nonzero()[:, 0].tolist()]

    def has_trained_reset(self, tensors: Mapping[str, Tensor]) -> bool:
        """Return whether the program has reset one of the trained `tensors` since the last step."""
        self._trained_sampler.select_tensors(tensors)  # it may have replaced a parameter
        self._small_tensors = {name: tensors[name] for name in self._small_tensors}
        for samples in zip(self._trained_samples, self._read_trained_samples(), strict=True):
            last, current = (x.float().cpu() for x in samples)
            if ((current - last).norm(dim=-1) > MIN_RESET_RATIO * last.norm(dim=-1)).any():
                return True
        return False

    def _read_trained_samples(self) -> list[Tensor]:
        tensors = map(get_trained_tensor, self._small_tensors.values())
        samples = [get_local_values(tensor).flatten().clone() for tensor in tensors]
        if self._trained_sampler.names:
            samples.append(self._trained_sampler.read_sample())
        return samples
