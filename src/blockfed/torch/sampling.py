"""Reads the same random elements of a tensor at every step. See journal/continuous-training.md."""

import numpy as np
import torch
from torch import Tensor

SAMPLED_ELEMENT_COUNT = 4096
RUN_LENGTH = 16  # adjacent elements, which cost one cache miss


class ElementSampler:
    def __init__(self, shape: torch.Size, generator: np.random.Generator) -> None:
        size = shape.numel()
        self._is_whole = size <= SAMPLED_ELEMENT_COUNT
        # Training may change few rows of a lookup table, and runs would reach too few of them.
        self._run_length = 1 if self._is_whole or shape[0] > SAMPLED_ELEMENT_COUNT else RUN_LENGTH
        run_count = min(size, SAMPLED_ELEMENT_COUNT) // self._run_length
        run_indexes = generator.choice(size // self._run_length, run_count, replace=False)
        self._run_indexes = torch.from_numpy(np.sort(run_indexes))
        indexes = np.sort(run_indexes)[:, None] * self._run_length + np.arange(self._run_length)
        self._indexes = torch.from_numpy(indexes.ravel())

    def read_elements(self, values: Tensor) -> Tensor:
        """Return a new vector, in the same order for every memory layout of `values`."""
        if self._indexes.device != values.device:
            self._indexes = self._indexes.to(values.device)
            self._run_indexes = self._run_indexes.to(values.device)
        if not values.is_contiguous():
            return values.take(self._indexes)
        if self._is_whole:  # `values` may be a full tensor whose first shard has `shape`
            return values.view(-1)[: self._indexes.numel()].clone()
        if self._run_length == 1:
            return values.view(-1).index_select(0, self._indexes)
        runs = values.view(-1).unfold(0, self._run_length, self._run_length)
        return runs.index_select(0, self._run_indexes).view(-1)
