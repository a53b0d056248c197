"""Finds the reset of an adapter, which follows a permanent merge however small that is."""

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.optim.steps import is_capturing_graph, observe_step_starts, observe_steps
from blockfed.torch.stale_weights.tensor_jumps import RunSampler


class ResetCheck:
    """Reads a short run of each of this rank's trainable matrices, around each step."""

    def __init__(self) -> None:
        self._sampler: RunSampler | None = None
        self._was_nonzero: Tensor | None = None  # by tensor, like the next
        self._is_reset: Tensor | None = None
        self._has_step = False  # since the last `finish_step`
        observe_step_starts(self)
        observe_steps(self)

    def watch_parameters(self, model: nn.Module | None) -> None:
        """Call it after each load. Without `model`, nothing is read."""
        parameters = model.named_parameters() if model else ()
        sampler = RunSampler({k: x for k, x in parameters if x.requires_grad and x.ndim > 1})
        self._sampler = sampler if sampler.names else None
        self._was_nonzero = self._is_reset = None
        self._take_sample()

    def record_step(self, optimizer: Optimizer) -> None:
        self._has_step = True
        self._take_sample()

    record_step_start = record_step

    def finish_step(self) -> None:
        """A compiled step calls no hook."""
        if not self._has_step:
            self._take_sample()
        self._has_step = False

    def release_views(self) -> None:
        if self._sampler:
            self._sampler.release_views()

    def has_reset(self) -> bool:
        """Return whether a matrix has become zero since the last load."""
        self._take_sample()
        return self._is_reset is not None and bool(self._is_reset.any())

    def _take_sample(self) -> None:
        if not self._sampler or is_capturing_graph():
            return
        is_nonzero = self._sampler.read_sample().any(1)
        if self._was_nonzero is None or self._is_reset is None:
            self._is_reset = torch.zeros_like(is_nonzero)
        else:
            was_nonzero, is_reset = (x.to(is_nonzero) for x in (self._was_nonzero, self._is_reset))
            self._is_reset = is_reset | (was_nonzero & ~is_nonzero)
        self._was_nonzero = is_nonzero
