"""Recognizes by value the edits that replace a matrix P with its own orthogonal factor Q.

A stale checkpoint may be orthogonal too. But P Q^T is symmetric only for the polar factor, and
triangular only for that of a QR decomposition. See journal/bug-false-stale-orthogonalization.md.
"""

from collections import defaultdict
from collections.abc import Mapping

import torch
from torch import Tensor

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
        self._groups: list[list[_Vectors]] = []  # by length
        self._previous: list[Tensor] = []  # by group

    def select_matrices(self, tensors: Mapping[str, Tensor]) -> None:
        groups: dict[int, list[_Vectors]] = defaultdict(list)
        for name, tensor in tensors.items():
            if (self._is_searching or name in self._recognized_names) and _is_candidate(tensor):
                sizes = len(tensor), tensor.numel() // len(tensor)
                for axis in (0, 1):
                    if VECTOR_COUNT <= sizes[axis] <= sizes[1 - axis]:
                        groups[sizes[1 - axis]].append((name, axis))
        self._groups = list(groups.values())
        self._previous = [_read_vectors(tensors, group) for group in self._groups]

    def release_device_memory(self) -> None:
        self._previous = [vectors.cpu() for vectors in self._previous]

    def take_sample(self, tensors: Mapping[str, Tensor], may_be_edited: bool) -> list[Tensor]:
        """Return the matches for `record_edit`, without synchronizing a device."""
        self._sample_count += 1
        previous, self._previous = self._previous, [_read_vectors(tensors, x) for x in self._groups]
        return list(map(_match_factors, previous, self._previous)) if may_be_edited else []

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
        if self._is_searching and self._sample_count >= SEARCH_SAMPLE_COUNT:
            self._is_searching = False
            self.select_matrices(tensors)


def _is_candidate(tensor: Tensor) -> bool:
    """No 16-bit matrix is orthogonal within `GRAM_TOLERANCE`."""
    is_trained_matrix = tensor.requires_grad and tensor.ndim > 1 and tensor.is_floating_point()
    return is_trained_matrix and tensor.itemsize >= 4 and not is_sharded_tensor(tensor)


def _read_vectors(tensors: Mapping[str, Tensor], group: list[_Vectors]) -> Tensor:
    """Return the middle rows or columns, indexed by matrix, vector and element."""
    parts: list[Tensor] = []
    for name, axis in group:
        values = tensors[name].detach()
        values = values.flatten(1).T if axis else values
        part = values.narrow(0, (len(values) - VECTOR_COUNT) // 2, VECTOR_COUNT).flatten(1)
        parts.append(part.to(parts[0].device) if parts else part)
    return torch.stack(parts).float()


def _match_factors(previous: Tensor, current: Tensor) -> Tensor:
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
