"""Finds frozen parameters that the program has changed since its last step.

SIGTERM may interrupt a validation, for which an adapter is merged into its frozen base. The program
would have undone that before its next step. See journal/bug-sigterm-in-validation.md.
"""

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.binding import ModelBinding
from blockfed.torch.snapshot import select_tensors
from blockfed.torch.tensor_jumps import RunSampler


class FrozenParameterLog:
    """Create it after a load of `version`. It samples nothing if no parameter is frozen."""

    def __init__(self, binding: ModelBinding, version: Version) -> None:
        parameters = select_tensors(binding, binding.permitted_blocks, TensorKind.PARAMETER)
        frozen = {name: value for name, value in parameters.items() if not value.requires_grad}
        # If all are frozen, the program trains a copy or writes its steps by hand.
        self._sampler = sampler = RunSampler(frozen if len(frozen) < len(parameters) else {})
        self._step_sample: Tensor | None = None
        self._version_sample: Tensor | None = None
        if sampler.names:
            runs = sampler.read_values(
                {x: convert_to_tensor(version.tensors[x]) for x in sampler.names}
            )
            for run, name in zip(runs, sampler.names, strict=True):
                run.copy_(run.to(frozen[name].dtype))  # as the load has rounded it
            self._version_sample = runs
        self.record_step()

    def record_step(self) -> None:
        if self._sampler.names:
            self._step_sample = self._sampler.read_sample()

    def list_edited_names(self) -> list[str]:
        """Return those that equaled the version at the last step, and no longer do."""
        if self._step_sample is None or self._version_sample is None:
            return []
        last, current = (x.float().cpu() for x in (self._step_sample, self._sampler.read_sample()))
        are_edited = (last == self._version_sample).all(1) & (current != last).any(1)
        return [self._sampler.names[index] for index in are_edited.nonzero()[:, 0].tolist()]
