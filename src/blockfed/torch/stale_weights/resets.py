"""Finds the reset of an adapter, which follows a permanent merge however small that is."""

from itertools import compress

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.optim.steps import is_capturing_graph, observe_step_starts, observe_steps
from blockfed.torch.stale_weights.tensor_jumps import RunSampler


class ResetCheck:
    """Reads a short run of each of this rank's trainable matrices, around each step."""

    def __init__(self) -> None:
        self._sampler: RunSampler | None = None
        # For each tensor, whether its run is all zeros and whether it is all ones.
        self._loaded_flags = self._last_flags = torch.empty(0, device="cpu")
        self._reset_flags: Tensor | None = None  # those that have become true
        # The runs of the load, and for each whether the last sample had it.
        self._loaded_sample = self._was_loaded = torch.empty(0, device="cpu")
        self._last_sample: Tensor | None = None
        self._has_step = False  # since the last `finish_step`
        observe_step_starts(self)
        observe_steps(self)

    def watch_parameters(self, model: nn.Module | None) -> None:
        """Call it after each load. Without `model`, nothing is read."""
        parameters = model.named_parameters() if model else ()
        sampler = RunSampler({k: x for k, x in parameters if x.requires_grad and x.ndim > 1})
        self._sampler = sampler if sampler.names else None
        self._reset_flags = None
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
        """Return whether a matrix has become zeros, as LoRA's, or ones, except by a reload."""
        self._take_sample()
        return self._reset_flags is not None and bool(self._reset_flags.any())

    def list_rescaled_layers(self) -> set[str]:
        """Return each `layer` whose `layer.ia3_l.ADAPTER` has become ones.

        It counts only if it was loaded with other values, which its reset removes from a version.
        """
        if not self._sampler or self._reset_flags is None:
            return set()
        flags = (self._reset_flags.cpu() & ~self._loaded_flags)[1].tolist()
        parts = (name.partition(".ia3_l.") for name in compress(self._sampler.names, flags))
        return {layer for layer, separator, _ in parts if separator}

    def clear_resets(self) -> None:
        if self._reset_flags is not None:
            self._reset_flags = torch.zeros_like(self._reset_flags)

    def _take_sample(self) -> None:
        if not self._sampler or is_capturing_graph():
            return
        previous, self._last_sample = self._last_sample, (sample := self._sampler.read_sample())
        if sample is previous and self._reset_flags is not None:
            return
        flags = torch.stack((sample == 0, sample == 1)).all(2)
        if self._reset_flags is None:
            self._loaded_flags, self._reset_flags = flags.cpu(), torch.zeros_like(flags)
            self._loaded_sample, self._was_loaded = sample, torch.ones_like(flags[0])
        else:
            self._loaded_sample = self._loaded_sample.to(sample)
            is_loaded = (sample == self._loaded_sample).all(1)
            # A reload also returns the adapter's other matrix, which a reset keeps or draws anew.
            has_returned = is_loaded & ~self._was_loaded.to(flags) & ~flags.any(0)
            is_reload = is_loaded & (has_returned.any() | is_loaded.all())
            new_flags = flags & ~self._last_flags.to(flags) & ~is_reload
            self._reset_flags, self._was_loaded = self._reset_flags.to(flags) | new_flags, is_loaded
        self._last_flags = flags
