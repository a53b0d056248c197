"""Reads the same random elements of a tensor at every step. See journal/continuous-training.md."""

import numpy as np
import torch
from torch import Tensor, nn

from blockfed.torch.tensors.arrays import get_local_values

SAMPLED_ELEMENT_COUNT = 4096
RUN_LENGTH = 32  # adjacent elements, which one prefetch loads


class ElementSampler:
    def __init__(
        self, shape: torch.Size, generator: np.random.Generator, count: int = SAMPLED_ELEMENT_COUNT
    ) -> None:
        size = shape.numel()
        # Training may change few rows of a lookup table, and runs would reach too few of them.
        self._run_length = 1 if shape[:1] > (SAMPLED_ELEMENT_COUNT,) else RUN_LENGTH
        if size <= count:
            self._run_length = max(size, 1)
        run_count = min(size, count) // self._run_length
        run_indexes = generator.choice(size // self._run_length, run_count, replace=False)
        self._run_indexes = torch.from_numpy(np.sort(run_indexes))
        indexes = np.sort(run_indexes)[:, None] * self._run_length + np.arange(self._run_length)
        self._indexes = torch.from_numpy(indexes.ravel())
        self.release_view()

    def release_view(self) -> None:
        self._runs = torch.empty(0, device="cpu")  # of the last parameter; it is slow to create

    def read_elements(self, tensor: Tensor) -> Tensor:
        """Return a new vector, in the same order for every memory layout of `tensor`."""
        is_parameter = type(tensor) is nn.Parameter
        if is_parameter and tensor.data_ptr() == self._runs.data_ptr() != 0:
            return self._runs.index_select(0, self._run_indexes).view(-1)
        values = get_local_values(tensor)
        if self._indexes.device != values.device:
            self._indexes = self._indexes.to(values.device)
            self._run_indexes = self._run_indexes.to(values.device)
            self.release_view()
        if not (values.is_contiguous() and values.numel()):
            return values.take(self._indexes)
        # `values` may be a full tensor whose first shard has `shape`.
        runs = values.view(-1).unfold(0, self._run_length, self._run_length)
        if is_parameter:
            self._runs = runs
        return runs.index_select(0, self._run_indexes).view(-1)
