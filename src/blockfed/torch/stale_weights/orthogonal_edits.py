"""Recognizes by value the edits that replace a matrix P with its own orthogonal factor Q.

A stale checkpoint may be orthogonal too. But P Q^T is symmetric only for the polar factor, and
triangular only for that of a QR decomposition. See journal/bugs/false-stale-orthogonalization.md.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from blockfed.torch.stale_weights.sampling import ElementSampler, Positions
from blockfed.torch.tensors.naming import is_sharded_tensor

VECTOR_COUNT = 4  # whole rows or columns of each matrix, which give 6 equations
SEARCH_SAMPLE_COUNT = 128  # of a job, two for each step; later ones read only recognized matrices
GRAM_TOLERANCE = 2**-13  # relative to the squared norm of a vector, like the next
ROUNDING_TOLERANCE = 2**-19  # of a decomposition in float32
MAX_RESIDUAL_RATIO = 0.02  # of the equations, to the off-diagonal elements of (P - Q) Q^T

_Vectors = tuple[str, int]  # a tensor's name, and the axis along which they are selected


class OrthogonalEdits:
    """One job's search. Each method takes the sampled tensors, in the order of its results."""

    def __init__(self) -> None:
        self._sample_count = 0
        self._is_searching = True
        self._recognized_names: set[str] = set()
        self._groups: list[list[_Vectors]] = []  # by length and axis
        self._previous: list[Tensor] = []  # by group, like the next
        self._samplers: list[ElementSampler] = []

    @property
    def is_search_over(self) -> bool:
        """Whether `end_search_if_due` has work."""
        return self._is_searching and self._sample_count >= SEARCH_SAMPLE_COUNT

    def select_matrices(self, tensors: Mapping[str, Tensor]) -> None:
        groups: dict[tuple[int, int], list[_Vectors]] = defaultdict(list)
        for name, tensor in tensors.items():
            if (self._is_searching or name in self._recognized_names) and _is_candidate(tensor):
                sizes = len(tensor), tensor.numel() // len(tensor)
                for axis in (0, 1):
                    if VECTOR_COUNT <= sizes[axis] <= sizes[1 - axis]:
                        groups[sizes[1 - axis], axis].append((name, axis))
        self._groups = list(groups.values())
        positions = ([_select_vectors(tensors[k].shape, x) for k, x in y] for y in self._groups)
        self._samplers = list(map(ElementSampler, positions))
        self._previous = self._read_groups(tensors)

    def release_device_memory(self) -> None:
        self._previous = [vectors.cpu() for vectors in self._previous]
        for sampler in self._samplers:
            sampler.release_views()

    def count_sample(self) -> None:
        """Call it instead of `take_sample` if no edit has occurred."""
        self._sample_count += 1

    def take_sample(self, tensors: Mapping[str, Tensor], may_be_edited: bool) -> list[Tensor]:
        """Return the matches for `record_edit`, without synchronizing a device."""
        self.count_sample()
        previous, self._previous = self._previous, self._read_groups(tensors)
        return (
            list(map(_match_factors, self._groups, previous, self._previous))
            if may_be_edited
            else []
        )

    def record_edit(self, tensors: Mapping[str, Tensor], matches: list[Tensor]) -> Tensor:
        """Return whether the edit before that sample orthogonalized each tensor."""
        names = {
            name
            for group, flags in zip(self._groups, matches, strict=True)
            for (name, _), is_match in zip(group, flags.tolist(), strict=True)
            if is_match
        }
        self._recognized_names |= names
        return torch.tensor([name in names for name in tensors], device="cpu")

    def end_search_if_due(self, tensors: Mapping[str, Tensor]) -> None:
        """Call it directly after a sample, when no matches are pending."""
        if self.is_search_over:
            self._is_searching = False
            self.select_matrices(tensors)

    def _read_groups(self, tensors: Mapping[str, Tensor]) -> list[Tensor]:
        pairs = zip(self._groups, self._samplers, strict=True)
        return [x.read_sample([tensors[name] for name, _ in group]) for group, x in pairs]


def _is_candidate(tensor: Tensor) -> bool:
    """No 16-bit matrix is orthogonal within `GRAM_TOLERANCE`."""
    is_trained_matrix = tensor.requires_grad and tensor.ndim > 1 and tensor.is_floating_point()
    return is_trained_matrix and tensor.itemsize >= 4 and not is_sharded_tensor(tensor)


def _select_vectors(shape: torch.Size, axis: int) -> Positions:
    """Return the middle rows or columns, in the order of a contiguous matrix's memory."""
    indexes = [np.arange(shape[0]), np.arange(row_length := shape[1:].numel())]
    indexes[axis] = np.arange(VECTOR_COUNT) + (len(indexes[axis]) - VECTOR_COUNT) // 2
    return np.array(
        np.unravel_index((indexes[0][:, None] * row_length + indexes[1]).ravel(), shape)
    )


def _match_factors(group: list[_Vectors], *samples: Tensor) -> Tensor:
    shape = (len(group), -1, VECTOR_COUNT) if group[0][1] else (len(group), VECTOR_COUNT, -1)
    # By matrix, vector and element.
    previous, current = (x.view(shape).mT if group[0][1] else x.view(shape) for x in samples)
    change = previous.to(current.device) - current
    # Unlike a matrix product, this keeps float32 under autocast and TF32.
    gram, product = ((x[:, :, None] * current[:, None]).sum(3) for x in (current, change))
    scale = gram[:, 0, 0]
    identity = torch.eye(VECTOR_COUNT, device=current.device) * scale[:, None, None]
    gram_error, upper, lower, asymmetry = (
        x.abs().amax((1, 2))
        for x in (gram - identity, product.triu(1), product.tril(-1), product - product.mT)
    )
    tolerance = MAX_RESIDUAL_RATIO * upper.maximum(lower) + ROUNDING_TOLERANCE * scale
    is_factor = asymmetry.minimum(upper).minimum(lower) <= tolerance
    return is_factor & (gram_error < GRAM_TOLERANCE * scale) & change.flatten(1).any(1)
