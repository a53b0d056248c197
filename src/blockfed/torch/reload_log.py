"""Tells a reload of some parameters from the merge of an adapter, which also resets it.

A merge changes another parameter between two optimizer steps. A reload only returns parameters to
their values from before the round's training. See journal/bug-held-progress-restore.md.
"""

import threading

from torch import Tensor, nn

from blockfed.torch.axis_sampling import AxisSampler
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.steps import observe_step_starts, observe_steps


class ReloadLog:
    """Create it after a load. From the first `record_write`, it samples around each step."""

    def __init__(self, model: nn.Module) -> None:
        self.reset_paths: set[str] = set()  # as of the load; the caller removes those it handles
        self.has_other_edits = False  # between steps, since the first write
        self._sampler = AxisSampler(dict(model.named_parameters()))
        self._start_samples: list[Tensor] = []
        self._last_sample: Tensor | None = None
        self._thread_id = threading.get_ident()
        self.record_start()
        observe_step_starts(self)
        observe_steps(self)

    def record_start(self) -> list[str]:
        """Call it before each write. A copy from before the first one lacks all progress.

        Before that one, it returns the paths that the program has edited since the load.
        """
        if self._last_sample is not None or (sample := self._sampler.read_sample()) is None:
            return []
        self._start_samples.append(sample := sample.cpu())
        is_edited = self._sampler.reduce_mask(sample != self._start_samples[0])
        return self._sampler.select_names(is_edited)

    def record_write(self) -> None:
        self._last_sample = self._sampler.read_sample()

    def record_step_start(self, optimizer: object) -> None:
        if self._is_sampling():
            self.record_edits()

    def record_step(self, optimizer: object) -> None:
        if self._is_sampling():
            self.record_write()

    def record_edits(self) -> None:
        """Classify the changes since the last step or write."""
        last, sampler = self._last_sample, self._sampler
        if last is None or (sample := sampler.read_sample()) is None:
            return
        self._last_sample, sample, last = sample, sample.cpu(), last.cpu()
        if sample.equal(last):
            return
        is_changed = is_edited = sampler.reduce_mask(sample != last)
        for start in self._start_samples:
            is_edited = is_edited & sampler.reduce_mask(sample != start)
        self.has_other_edits |= bool(is_edited.any())
        self.reset_paths.update(sampler.select_names(is_changed & ~is_edited))

    def _is_sampling(self) -> bool:
        is_own_thread = threading.get_ident() == self._thread_id
        return self._last_sample is not None and is_own_thread and not is_capturing_graph()
