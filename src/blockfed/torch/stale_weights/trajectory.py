"""Decides from samples of one block's values whether the block has kept its last load.

Training may drift all the way back to earlier values, but does so in comparable steps, or along
its gradient. A stale copy returns there in one jump, or between the optimizer's steps. See
journal/weight-copies.md.
"""

import math
from collections import deque
from enum import Enum, auto
from typing import NamedTuple

import torch
from torch import Tensor

from blockfed.site.updates.rounding import is_accumulated_rounding

MAX_JUMP_COUNT = 16
MIN_REVERTED_SHARE = 0.15  # of the way from the loaded values to an earlier state
MAX_DISTANCE_RATIO = 0.85  # the distance to that state after a jump, over the distance before it
MAX_EXACT_RATIO = 0.05  # the same, where a partial return could be training or chance
MIN_COSINE = 0.75  # between a jump and the direction to that state
COSINE_TOLERANCE = 1e-3
MIN_ELEMENT_COUNT = 16  # in which the states must differ to exclude chance
ADJACENT_CHANGE_COUNT = 2  # on each side, because one may be a step of Lookahead
MIN_JUMP_FACTOR = 2  # the norm of a jump over those of the adjacent changes
MIN_SLOWDOWN_FACTOR = 4  # the rate of approach in a jump over that of the next change
MAX_DECAY_FACTOR = 20  # of successive steps that converge at a constant rate
MIN_REPLACED_SHARE = 0.9  # of the elements
RANGE_TOLERANCE = 1e-5  # relative, for the rounding of an average
MIN_EXCESS_COUNT = 64  # elements that a jump left outside their range since the load
MIN_EXCESS_AGREEMENT = 0.9  # the share of that excess that points to one earlier state
MIN_EXCESS_SHARE = 0.001  # of those elements' way to that state
MIN_RETRACTION_COSINE = 0.6  # with the site's own steps since the load
MIN_SINE_FACTOR = 4  # see `_is_scaling`

Range = tuple[Tensor, Tensor]


class Interval(Enum):
    """What happened between two samples."""

    GRADIENT_STEP = auto()  # one step of an optimizer without copies of the weights
    BEFORE_TRAINING = auto()  # from a load to the first gradient
    SINGLE_STEP = auto()  # at most one training step, by any code
    ASSIGNMENT = auto()  # one write, perhaps of a copy that trained for many steps
    MODE_SWITCH = auto()  # a schedule-free optimizer's `train` or `eval`
    UNKNOWN = auto()  # any number of steps


class _Jump(NamedTuple):
    state: Tensor  # the earlier state that it approached
    norm: float
    distance_ratio: float
    change_index: int
    excess_share: float = 0  # see `_find_stale_averages`
    is_zeroing: bool = False

    def is_continued(self, previous: Tensor, sample: Tensor, interval: Interval) -> bool:
        """Return whether a following change has a similar norm or rate, as training steps do."""
        rate = 1 - _compute_distance_ratio(previous, sample, self.state)
        is_converging = MIN_SLOWDOWN_FACTOR * rate > 1 - self.distance_ratio
        is_decay = is_converging and interval is not Interval.GRADIENT_STEP
        factor = MAX_DECAY_FACTOR if is_decay else MIN_JUMP_FACTOR
        return factor * float(torch.dist(sample, previous)) >= self.norm


class Trajectory:
    """Samples are vectors in host memory."""

    def __init__(self, sample: Tensor) -> None:
        self._initial = self._loaded = self.current = sample
        self._range = sample, sample  # each element's minimum and maximum since the load
        self._last_interval = Interval.UNKNOWN  # of the last change
        self._version: Tensor | None = None
        self._states: list[Tensor] = []  # that lack a later version
        self._pull = torch.zeros_like(sample)  # the total excess of changes between steps
        self._last_step: tuple[Tensor, Range, int] | None = None  # with the index of its change
        self._discarded_states: list[Tensor] = []
        self.is_edited = torch.zeros_like(sample, dtype=torch.bool)  # other than by gradient steps
        self._is_first_version = True
        self._change_count = 0
        self.has_other_changes = False  # than gradient steps
        self._last_norms: deque[float] = deque(maxlen=ADJACENT_CHANGE_COUNT)
        self._first_changes: list[tuple[Interval, bool]] = []  # with: replaced the values
        self._jumps: list[_Jump] = []

    def record_load(self, after: Tensor, version: Tensor, history: list[Tensor]) -> None:
        """`after` is `version` with any progress of the site. `history` is from `stack_states`."""
        stale_stacks = (stack[1:] for stack in history if not torch.equal(stack[0], version))
        states = [self._initial, *(state for stack in stale_stacks for state in stack)]
        # A state that equals the loaded one up to rounding lacks no training.
        self._states = [x for x in states if not is_accumulated_rounding(after.numpy(), x.numpy())]
        self._is_first_version &= self._version is None or torch.equal(version, self._version)
        self._version, self._loaded, self.current = version, after, after
        self._first_changes, self._jumps, self._range = [], [], (after.clone(), after.clone())
        self._discarded_states, self._pull = [], torch.zeros_like(after)
        self._last_step, self.is_edited = None, torch.zeros_like(after, dtype=torch.bool)

    def stack_states(self, last_sample: Tensor) -> Tensor:
        """Return the loaded version, followed by the states that the module had with it."""
        assert self._version is not None
        return torch.stack([self._version, self._loaded, last_sample, *self._discarded_states])

    def record_restore(self, sample: Tensor) -> None:
        """The site has left training out, which a stale copy would still hold."""
        if not torch.equal(sample, self.current):
            self._discarded_states, self.current = [self.current], sample
            self._last_step = None

    def record_sample(self, sample: Tensor, interval: Interval, gradient: Tensor | None) -> None:
        """`gradient` is the last one of the first elements of `sample`, on any device."""
        previous, self.current = self.current, sample
        if interval is Interval.MODE_SWITCH:
            for bounds in (self._range, self._last_step[1] if self._last_step else self._range):
                bounds[0].clamp_max_(sample)
                bounds[1].clamp_min_(sample)
            return
        change = sample - previous
        if not 0 < (norm := math.sqrt(change.dot(change))) < math.inf:
            return
        is_routine = interval is Interval.GRADIENT_STEP and len(self._first_changes) == 3
        if not (changed_share := is_routine or _compute_changed_share(previous, sample)):
            return
        if len(self._first_changes) < 3:
            is_descent = _compute_descent_cosine(change, gradient) >= MIN_COSINE
            is_replaced = changed_share >= MIN_REPLACED_SHARE and not is_descent
            self._first_changes.append((interval, is_replaced))
        self._change_count += 1
        if interval is not Interval.GRADIENT_STEP:
            self.has_other_changes = True
            self.is_edited |= sample != previous
        self._jumps = [
            jump
            for jump in self._jumps[-MAX_JUMP_COUNT:]
            if self._change_count - jump.change_index > ADJACENT_CHANGE_COUNT
            or not jump.is_continued(previous, sample, interval)
        ]
        is_training = interval in (Interval.GRADIENT_STEP, Interval.UNKNOWN)
        jumps = []
        if interval is Interval.GRADIENT_STEP:
            self._record_pull(previous)
        if not is_training and norm > MIN_JUMP_FACTOR * max(self._last_norms, default=0):
            excess = _compute_excess(sample, self._range)
            if excess.any():
                jumps = [
                    jump
                    for jump in self._find_jumps(previous, norm, interval)[:1]
                    if _is_aimed_at_state(change, jump.state - previous, gradient)
                    and not _is_shrinkage(previous, sample, jump.state)
                ]
                if not jumps and self._last_interval is Interval.GRADIENT_STEP:
                    jumps = self._find_stale_averages(previous, norm, excess)[:1]
        if interval is Interval.GRADIENT_STEP:
            self._range[0].clamp_max_(sample)
            self._range[1].clamp_min_(sample)
        elif not jumps:  # `_last_step` keeps the old range
            self._range = sample.minimum(self._range[0]), sample.maximum(self._range[1])
        self._jumps += [jump._replace(is_zeroing=not sample.any()) for jump in jumps]
        self._last_norms.append(norm)
        self._last_interval = interval
        if interval is Interval.GRADIENT_STEP:
            self._last_step = sample, self._range, self._change_count

    def compute_reverted_share(self, ignores_zeroing: bool = False) -> float:
        """Return the share of the way to an earlier state that a jump has left undone, or 0."""
        jumps = [jump for jump in self._jumps if not (ignores_zeroing and jump.is_zeroing)]
        shares = [jump.excess_share for jump in jumps]
        # An average with a short lag replaces the last step without a jump.
        if self._last_step and (self.current.any() or not ignores_zeroing):
            step_end, value_range, _ = self._last_step
            if (excess := _compute_excess(self.current, value_range)).any():
                shares += [x.excess_share for x in self._find_stale_averages(step_end, 0, excess)]
        for jump in jumps:
            share = self._project(self.current, jump.state)
            if share >= MIN_REVERTED_SHARE and not jump.excess_share:
                shares.append(share)
        return min(max(shares, default=0), 1)

    @property
    def is_pulled_back(self) -> bool:
        """Changes between the optimizer's steps add up to a move toward an earlier state."""
        # Handwritten momentum may point there too, but it follows the site's own steps.
        step_cosine = _compute_cosine(self._pull, self.current - self._loaded - self._pull)
        return step_cosine < MIN_COSINE and any(
            self._compute_excess_share(self._pull, state) >= MIN_EXCESS_SHARE
            for state in (self._states if self._pull.any() else ())
        )

    @property
    def is_replaced_before_training(self) -> bool:
        """A checkpoint of an earlier process is near no state that this process has seen."""
        intervals = [interval for interval, _ in self._first_changes[1:]]
        # A constraint, such as normalized prototypes, rewrites the values before every step.
        is_constraint = intervals == [Interval.GRADIENT_STEP, Interval.SINGLE_STEP]
        is_replaced = self._first_changes[:1] == [(Interval.BEFORE_TRAINING, True)]
        return self._is_first_version and is_replaced and not is_constraint

    def _record_pull(self, step_start: Tensor) -> None:
        """Add the net change since the last optimizer step, in which a temporary swap cancels."""
        if self._last_step and self._change_count > self._last_step[2] + 1:
            step_end, value_range, _ = self._last_step
            if (step_start.abs() > step_end.abs()).any():  # unlike decay, pruning and clipping
                self._pull = self._pull + _compute_excess(step_start, value_range)

    def _find_jumps(self, previous: Tensor, norm: float, interval: Interval) -> list[_Jump]:
        """Return a jump for each state that the last change approached, the closest first."""
        jumps = []
        for state in self._states:
            element_count = int((state != self._loaded).sum())
            if not element_count:
                continue
            ratio = _compute_distance_ratio(previous, self.current, state)
            must_be_exact = interval is Interval.ASSIGNMENT or element_count < MIN_ELEMENT_COUNT
            share = self._project(self.current, state) - max(self._project(previous, state), 0)
            max_ratio = MAX_EXACT_RATIO if must_be_exact else MAX_DISTANCE_RATIO
            if ratio <= max_ratio and share >= MIN_REVERTED_SHARE:
                jumps.append(_Jump(state, norm, ratio, self._change_count))
        return sorted(jumps, key=lambda jump: jump.distance_ratio)

    def _find_stale_averages(self, previous: Tensor, norm: float, excess: Tensor) -> list[_Jump]:
        """Return a jump for each state that the last change seems to have averaged in.

        If the jump mostly retracts the site's own steps, only its `excess` points at the state.
        """
        jumps, change, steps = [], self.current - previous, previous - self._loaded
        for state in reversed(self._states):
            share = self._compute_excess_share(excess, state)
            if share < MIN_EXCESS_SHARE or _is_shrinkage(previous, self.current, state):
                continue
            offset = state - self._loaded
            is_retraction = _compute_cosine(share * offset - change, steps) >= MIN_RETRACTION_COSINE
            is_aimed = (
                _compute_cosine(change, offset) >= MIN_COSINE > _compute_cosine(change, steps)
            )
            if is_retraction or (is_aimed and share < MIN_REVERTED_SHARE):
                ratio = _compute_distance_ratio(previous, self.current, state)
                jumps.append(_Jump(state, norm, ratio, self._change_count, share))
        return jumps

    def _compute_excess_share(self, excess: Tensor, state: Tensor) -> float:
        """Return the share of their way to `state` that elements moved, if nearly all agree."""
        is_outside, offset = excess != 0, state - self._loaded
        agreement = excess[excess * offset > 0].abs().sum() / excess.abs().sum()
        if is_outside.sum() < MIN_EXCESS_COUNT or not agreement >= MIN_EXCESS_AGREEMENT:
            return 0
        return float(excess @ offset / offset[is_outside].square().sum())

    def _project(self, sample: Tensor, state: Tensor) -> float:
        """Return the position of `sample` on the line from the loaded values (0) to `state` (1)."""
        direction = (state - self._loaded).double()
        return float((sample - self._loaded).double() @ direction / (direction @ direction))


def _compute_excess(sample: Tensor, value_range: Range) -> Tensor:
    """A checkpoint or an average of the steps since the load has no excess over their range."""
    excess = sample - sample.clamp(*value_range)
    return excess.where(excess.abs() > RANGE_TOLERANCE * sample.abs(), 0)


def _is_aimed_at_state(change: Tensor, offset: Tensor, gradient: Tensor | None) -> bool:
    """Return whether `change` points along `offset`, and no better along the descent direction.

    After a load, a site with unusual data has one large gradient toward its earlier values.
    """
    count = 0 if gradient is None else len(gradient)
    cosine = _compute_cosine(change[:count], offset[:count])
    is_descent = _compute_descent_cosine(change, gradient) > cosine + COSINE_TOLERANCE
    return not is_descent and _compute_cosine(change, offset) >= MIN_COSINE


def _compute_descent_cosine(change: Tensor, gradient: Tensor | None) -> float:
    if gradient is None:
        return 0
    part, descent = change[: len(gradient)], -gradient.cpu()
    return max(_compute_cosine(part, descent), _compute_cosine(part, descent.sign()))


def _is_shrinkage(previous: Tensor, sample: Tensor, state: Tensor) -> bool:
    """Pruning, clipping and decay enlarge no element, even where a jump to `state` would."""
    has_larger_elements = (state.abs() > previous.abs()).sum() >= MIN_ELEMENT_COUNT
    is_distinct = has_larger_elements or _is_scaling(previous, sample, state)
    return bool(is_distinct and (sample.abs() <= previous.abs()).all())


def _is_scaling(previous: Tensor, sample: Tensor, state: Tensor) -> bool:
    """Return whether the change is far closer to a multiple of `previous` than a jump would be."""
    change_sine, jump_sine = (
        math.sqrt(max(0, 1 - _compute_cosine(target - previous, previous) ** 2))
        for target in (sample, state)
    )
    has_enough_elements = int(previous.count_nonzero()) >= MIN_ELEMENT_COUNT
    return has_enough_elements and MIN_SINE_FACTOR * change_sine + COSINE_TOLERANCE < jump_sine


def _compute_cosine(first: Tensor, second: Tensor) -> float:
    return float(torch.cosine_similarity(first.double(), second.double(), dim=0, eps=1e-30))


def _compute_distance_ratio(previous: Tensor, sample: Tensor, state: Tensor) -> float:
    return float(torch.dist(sample, state) / torch.dist(previous, state))


def _compute_changed_share(previous: Tensor, sample: Tensor) -> float:
    """Return the share of elements that changed by more than the rounding of a cast."""
    is_changed = sample != previous
    for dtype in (torch.bfloat16, torch.float16):
        is_changed &= sample != previous.to(dtype)
    return float(is_changed.float().mean())
