"""Finds single tensors that a stale checkpoint has replaced between optimizer steps.

A `Trajectory` judges a block as a whole, from a few of its tensors. This check reads a short run
of every tensor, in one operation. See journal/bugs/partial-revert.md.
"""

import itertools
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from blockfed.site.updates.rounding import MAX_DRIFT
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.stale_weights.constraint_edits import ConstraintEdits
from blockfed.torch.stale_weights.orthogonal_edits import OrthogonalEdits
from blockfed.torch.stale_weights.sampling import ElementSampler, Positions
from blockfed.torch.stale_weights.trajectory import (
    MAX_EXACT_RATIO,
    MIN_ELEMENT_COUNT,
    MIN_JUMP_FACTOR,
    MIN_REVERTED_SHARE,
    MIN_SINE_FACTOR,
)
from blockfed.torch.tensors.arrays import copy_to_host, get_local_values

RUN_LENGTH = 32  # a smaller tensor could approach an earlier state by chance
SEGMENT_LENGTH = RUN_LENGTH // 2
MAX_DISTANCE_RATIO = 0.5  # to a state after a jump, over the least distance since the load
COPY_TOLERANCE = 2**-7  # relative, for a checkpoint in bfloat16
MAX_PENDING_SAMPLES = 64  # reading them synchronizes a device, and warms up a CPU's caches


class RunSampler:
    """A sample has one row for each tensor: two segments in the middle of its memory.

    They have the same columns of adjacent rows, or are adjacent if the rows are shorter.
    """

    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        positions: dict[str, Positions] = {}
        self.column_offsets: list[int] = []  # in a run, between two elements of one column
        self._rows: list[Tensor] = []  # of each run's elements
        for name, tensor in sorted(tensors.items()):
            values = get_local_values(get_trained_tensor(tensor))  # the first shard, under FSDP2
            if type(values) is Tensor and values.numel() >= RUN_LENGTH and values.itemsize > 1:
                order = _order_dimensions(values)
                shape = [values.shape[axis] for axis in order]
                row_length = values.numel() // next(size for size in shape if size > 1)
                distance = max(row_length, SEGMENT_LENGTH)
                start = (values.numel() - distance - SEGMENT_LENGTH) // 2
                segment = start + np.arange(SEGMENT_LENGTH)
                offsets = np.concatenate([segment, segment + distance])
                indexes = np.unravel_index(offsets, shape)
                self._rows.append(torch.from_numpy(offsets // row_length))
                self.column_offsets.append(min(row_length, SEGMENT_LENGTH))
                positions[name] = np.array(indexes)[np.argsort(order)]
        self.names = list(positions)
        elements = [(name, x[:, 0].tolist()) for name, x in positions.items()]
        self.key = blake3(repr(elements).encode()).hexdigest(16)  # equal for the same elements
        self._sampler = ElementSampler(list(positions.values()))
        self._vector = self._sample = torch.empty(0, device="cpu")  # its last result
        self.release_views = self._sampler.release_views
        self.select_tensors(tensors)

    def select_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        self.tensors = [get_trained_tensor(tensors[name]) for name in self.names]
        self.named_tensors = dict(zip(self.names, self.tensors, strict=True))
        self.release_views()

    def list_partners(self) -> Tensor:
        """Return the `partners` of `ConstraintEdits`."""
        own, rows = torch.arange(RUN_LENGTH, device="cpu"), torch.stack(self._rows)
        following = (own + 1).clamp(max=RUN_LENGTH - 1)
        below = own + torch.tensor(self.column_offsets, device="cpu")[:, None]
        row_partners = following.where(rows[:, following] == rows, own)
        return torch.stack([row_partners, below.where(below < RUN_LENGTH, own)])

    def read_values(self, tensors: Mapping[str, Tensor]) -> Tensor:
        """Return the sample of any full tensors, in host memory."""
        values = self._sampler.read_values([tensors[name] for name in self.names])
        return values.view(-1, RUN_LENGTH).cpu()

    def read_sample(self) -> Tensor:
        """Return that of the training tensors, as in `ElementSampler.read_sample`."""
        if (vector := self._sampler.read_sample(self.tensors)) is not self._vector:
            self._vector, self._sample = vector, vector.view(-1, RUN_LENGTH)
        return self._sample


class _Jump(NamedTuple):
    state: Tensor  # the run that it approached
    is_exact: bool
    is_unchanged: Tensor  # by tensor, in the same interval


class TensorJumpCheck:
    """Follows the samples of one load."""

    def __init__(
        self,
        sampler: RunSampler,
        loaded: Tensor,
        version: Tensor,
        history: list[Tensor],
        orthogonal_edits: OrthogonalEdits,
    ) -> None:
        """`history` has results of `stack_states`. A tensor's state is stale if its version is."""
        self.sampler, self._loaded, self._version = sampler, loaded, version
        states = [
            state.where((stack[0] != version).any(1, keepdim=True), loaded)
            for stack in history
            for state in stack[1:]
        ]
        self._states = torch.stack(states, dim=1)  # by tensor and state
        self._constraints = ConstraintEdits(sampler.list_partners(), loaded, self._states)
        self._orthogonal_edits = orthogonal_edits
        orthogonal_edits.select_matrices(sampler.named_tensors)
        self._minimum, self._maximum, self._current = loaded.clone(), loaded.clone(), loaded
        self._step_start = self._step_end = loaded  # of the last step
        self._is_stepped = loaded.new_zeros(len(loaded), dtype=torch.bool)  # by tensor
        # By tensor, between steps: edited while another was zeroed, and edited at another time.
        self._is_merge_edit, self._is_other_edit = self._is_stepped.repeat(2, 1)
        self._is_write_expected, self._are_steps_observed = False, True
        self._pending: list[tuple[Tensor, bool, bool, list[Tensor]]] = []
        self._last_sample = loaded
        self._jumps: dict[int, _Jump] = {}  # the last one of each tensor

    def stack_states(self, last_sample: Tensor | None = None) -> Tensor:
        """Return the loaded version, followed by the states that the module had with it."""
        self._read_pending_samples()
        last_sample = self._current if last_sample is None else last_sample
        return torch.stack([self._version, self._loaded, last_sample])

    def expect_write(self) -> None:
        """blockfed has written the site's own training, which is no jump."""
        self._is_write_expected = True

    def ignore_steps(self) -> None:
        """Later steps are not observed, so only frozen tensors can be judged."""
        self._are_steps_observed = False

    def take_sample(self, follows_step: bool) -> None:
        sample, is_expected = self.sampler.read_sample(), self._is_write_expected
        is_unchanged, self._last_sample = sample is self._last_sample, sample
        self._is_write_expected = False
        if is_unchanged and not follows_step:
            self._orthogonal_edits.count_sample()
            return
        matches = self._orthogonal_edits.take_sample(self.sampler.named_tensors, not follows_step)
        self._pending.append((sample, follows_step, is_expected, matches))
        if len(self._pending) >= MAX_PENDING_SAMPLES or self._orthogonal_edits.is_search_over:
            self._read_pending_samples()

    def finish_samples(self) -> None:
        """Call it before the next three methods."""
        self.take_sample(follows_step=False)
        self._read_pending_samples()

    def find_constrained_tensors(self) -> set[str]:
        """Return the tensors that only a recognized constraint changed between steps."""
        return set(itertools.compress(self.sampler.names, self._constraints.is_constrained))

    def has_merged_adapter(self) -> bool:
        """Return whether a frozen tensor has changed, and only when another one was zeroed."""
        is_base = self._is_merge_edit & ~self._is_other_edit
        return any(not x.requires_grad for x in itertools.compress(self.sampler.tensors, is_base))

    def find_reverted_tensors(self) -> list[str]:
        is_constrained = self._constraints.is_constrained
        is_stale = self._constraints.has_stale_state & self._is_stepped & self._are_steps_observed
        names = list(itertools.compress(self.sampler.names, is_stale))
        for index, jump in self._jumps.items():
            if is_constrained[index] or is_stale[index]:
                continue
            # Steps that are not observed would also have changed every other trained tensor.
            is_isolated = self._is_stepped[index] and (self._is_stepped & jump.is_unchanged).any()
            is_frozen = not self.sampler.tensors[index].requires_grad
            direction = jump.state - self._loaded[index]
            progress = (self._current[index] - self._loaded[index]) @ direction
            is_reverted = progress >= MIN_REVERTED_SHARE * (direction @ direction)
            if is_reverted and (
                (is_isolated and self._are_steps_observed) or (is_frozen and jump.is_exact)
            ):
                names.append(self.sampler.names[index])
        return names

    def _read_pending_samples(self) -> None:
        samples = copy_to_host([sample for sample, *_ in self._pending])
        tensors = self.sampler.named_tensors
        for sample, entry in zip(samples, self._pending, strict=True):
            _, follows_step, is_expected, matches = entry
            previous, self._current = self._current, sample
            if torch.equal(previous, self._current):
                continue
            if follows_step:
                self._is_stepped |= (previous != self._current).any(1)
                self._step_start, self._step_end = previous, self._current
            elif not is_expected:
                self._find_jumps(previous, self._current)
                self._record_merge(previous, self._current)
                self._constraints.record_edit(
                    previous,
                    self._current,
                    self._is_outside_range(self._current),
                    self._orthogonal_edits.record_edit(tensors, matches),
                )
            self._minimum.clamp_max_(self._current)
            self._maximum.clamp_min_(self._current)
        self._pending = []
        self._orthogonal_edits.end_search_if_due(tensors)

    def _is_outside_range(self, sample: Tensor) -> Tensor:
        return ((sample < self._minimum) | (sample > self._maximum)).any(1)

    def _record_merge(self, previous: Tensor, sample: Tensor) -> None:
        """An undone merge, as for a validation, leaves only rounding errors."""
        tolerances = MAX_DRIFT * previous.abs().amax(1, keepdim=True)
        is_edited, is_zero = ((sample - previous).abs() > tolerances).any(1), ~sample.any(1)
        if (is_edited & is_zero).any():
            self._is_merge_edit |= is_edited & ~is_zero
        else:
            self._is_other_edit |= is_edited

    def _find_jumps(self, previous: Tensor, sample: Tensor) -> None:
        """A checkpoint or an average of the steps since the load stays within their range."""
        step_norms = (self._step_end - self._step_start).norm(dim=1)
        is_candidate = (sample - previous).norm(dim=1) > MIN_JUMP_FACTOR * step_norms
        is_candidate &= self._is_outside_range(sample)
        magnitudes = sample.abs()
        is_candidate &= (magnitudes != magnitudes[:, :1]).any(1)  # unlike a reset or a sign
        if not len(indexes := is_candidate.nonzero()[:, 0]):
            return
        indexes = indexes[~_is_merged(previous, sample, indexes)]
        states, is_unchanged = self._states[indexes], (sample == previous).all(1)
        has_reset = bool((~is_unchanged & ~sample.any(1)).any())
        excess = states - states.clamp(self._minimum[indexes, None], self._maximum[indexes, None])
        ratios = (states - sample[indexes, None]).norm(dim=2) / excess.norm(dim=2)
        ratios[(excess.count_nonzero(2) < MIN_ELEMENT_COUNT) | ratios.isnan()] = torch.inf
        least_ratios, state_indexes = ratios.min(1)
        # Pruning, clipping and decay enlarge no element, and reach no state exactly.
        max_ratios = MAX_DISTANCE_RATIO * (magnitudes > previous.abs()).any(1)[indexes]
        for row in (least_ratios <= max_ratios).nonzero()[:, 0].tolist():
            is_exact = bool(least_ratios[row] <= MAX_EXACT_RATIO)
            index, state = int(indexes[row]), states[row, state_indexes[row]].clone()
            if has_reset:  # merges that resemble each other land near an earlier base, too
                is_exact &= torch.allclose(sample[index], state, COPY_TOLERANCE, 0)
            offsets = 1, self.sampler.column_offsets[index]  # for a scaling of rows, or of columns
            if not any(_is_scaling(previous[index], sample[index], state, x) for x in offsets):
                self._jumps[index] = _Jump(state, is_exact, is_unchanged)


def _is_merged(previous: Tensor, sample: Tensor, indexes: Tensor) -> Tensor:
    """Return whether each tensor of `indexes` gained the values of one that became zero."""
    adapters = previous[previous.any(1) & ~sample.any(1)]
    errors = ((sample - previous)[indexes, None] - adapters).abs()
    return (errors <= MAX_DRIFT * sample[indexes].abs().amax(1)[:, None, None]).all(2).any(1)


def _is_scaling(previous: Tensor, sample: Tensor, state: Tensor, offset: int) -> bool:
    """Return whether elements `offset` apart changed by far more similar factors than in a jump."""
    factors = torch.stack([sample, state]) / previous
    change_spread, jump_spread = (factors[:, offset:] - factors[:, :-offset]).abs().nanmedian(1)[0]
    return bool(MIN_SINE_FACTOR * change_spread < jump_spread)


def _order_dimensions(tensor: Tensor) -> list[int]:
    return sorted(range(tensor.dim()), key=lambda axis: -tensor.stride()[axis])
