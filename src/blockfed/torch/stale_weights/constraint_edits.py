"""Recognizes by value the edits that normalize or center a tensor's rows or columns.

If a version violates such a constraint, its edit lands near the site's earlier values, as a stale
checkpoint would. See journal/bugs/partial-revert.md.
"""

from functools import cached_property

import torch
from torch import Tensor

TOLERANCE = 2**-20  # a few roundings in float32
DRIFT_TOLERANCE = 2**-12  # the accumulated rounding of many steps of weight decay
MIN_PAIR_COUNT = 8  # of elements in one row or column


class ConstraintEdits:
    """Samples are indexed by tensor and element, and `states` by tensor, state and element.

    `partners` has the index of another element of each one's row, and then of its column, or the
    element's own index. It is indexed by that axis, tensor and element.
    """

    def __init__(self, partners: Tensor, loaded: Tensor, states: Tensor) -> None:
        self._partners, self._loaded, self._states = partners, loaded, states
        self._has_edits = loaded.new_zeros(len(loaded), dtype=torch.bool)  # by tensor
        self._has_other_edits = self._has_edits.clone()
        # An edit wrote a scaled or shifted stale state, and every later one only scaled or shifted.
        self.has_stale_state = self._has_edits.clone()

    @property
    def is_constrained(self) -> Tensor:
        """Whether each tensor has edits, all of which scaled, shifted or orthogonalized it."""
        return self._has_edits & ~self._has_other_edits

    def record_edit(
        self, previous: Tensor, sample: Tensor, is_outside_range: Tensor, is_orthogonalized: Tensor
    ) -> None:
        """A checkpoint or an average of the steps since the load stays within their range."""
        is_edited = (sample != previous).any(1) & (~self._has_other_edits | self.has_stale_state)
        self._has_edits |= is_edited
        is_edited &= ~is_orthogonalized
        if not is_edited.any():
            return
        matches = self._match_kinds(previous, sample)
        if (is_replaced := is_edited & ~matches.any(0)).any():
            is_stale = self._match_states(sample) & is_outside_range
            self.has_stale_state = is_stale.where(is_replaced, self.has_stale_state)
        self._has_other_edits |= is_edited & ~(matches & self._is_conclusive).any(0)

    def _match_states(self, sample: Tensor) -> Tensor:
        """Return by tensor whether `sample` is a scaled or shifted stale state, but equals none.

        Equal elements, as in a constant or a pruned tensor, would match without such a cause.
        So would a state from which only weight decay separates the loaded values.
        """
        result = torch.zeros_like(self._has_edits)
        for state in self._states.unbind(1):
            matches = self._match_kinds(state, sample) & self._is_conclusive
            matches &= ~self._match_kinds(self._loaded, state, DRIFT_TOLERANCE)
            result |= matches.any(0)
        is_copy = torch.isclose(self._states, sample[:, None], TOLERANCE, 0).all(2).any(1)
        return result & ~is_copy & (sample.sort().values.diff() != 0).all(1)

    @cached_property
    def _is_conclusive(self) -> Tensor:
        """By kind and tensor: whether it has enough pairs, and no stale state is such an edit."""
        own_indexes = torch.arange(self._partners.shape[2], device="cpu")
        result = ((self._partners != own_indexes).sum(2) >= MIN_PAIR_COUNT).repeat(2, 1)
        for state in self._states.unbind(1):
            result &= ~self._match_kinds(self._loaded, state) | (state == self._loaded).all(1)
        return result

    def _match_kinds(
        self, previous: Tensor, sample: Tensor, tolerance: float = TOLERANCE
    ) -> Tensor:
        """Return by tensor whether rows were scaled, columns scaled, rows shifted, or columns."""
        old, new = (x.expand(2, -1, -1).gather(2, self._partners) for x in (previous, sample))
        is_scaled = (sample * old - previous * new).abs() <= tolerance * (sample * old).abs()
        magnitudes = sample.abs().maximum(previous.abs()).amax(1, keepdim=True)
        is_shifted = (sample - previous - new + old).abs() <= tolerance * magnitudes
        return torch.cat([is_scaled, is_shifted]).all(2)
