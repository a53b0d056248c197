"""The classification of a tensor's change from its reference values.

Weight decay is a function of each element's own value and never increases its magnitude. A
gradient increases the magnitude of about half of the elements, so the first window of a trained
tensor normally decides. The comparison runs on the tensor's device, one window at a time.
"""

import math
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple

import torch
from torch import Tensor

FIRST_WINDOW_ELEMENTS = 1 << 12
CPU_WINDOW_ELEMENTS = 1 << 16  # the temporaries stay in the cache
ACCELERATOR_WINDOW_ELEMENTS = 1 << 22  # each window synchronizes several times
SAMPLE_ELEMENTS = 1024
# From this size on, the directions of the steps alone tell decay from training.
MIN_STATISTICAL_ELEMENTS = 64
# The rounding error that the optimizer steps of one round can accumulate, in machine epsilons.
MAX_ACCUMULATED_EPSILONS = 4096
HALF_DTYPES = (torch.bfloat16, torch.float16)


class ChangeKind(IntEnum):
    """In increasing order of the evidence of training."""

    NONE = 0  # equal, up to the rounding of a cast or a reparametrization
    PROPORTIONAL_DECAY = 1  # decoupled weight decay, or L2 in SGD
    NORMALIZED_DECAY = 2  # L2 in Adam or RMSprop: steps of similar size toward zero
    POSSIBLE_DECAY = 3  # no large element grew; decay with the optimizer state of earlier rounds
    TRAINED = 4


class Change(NamedTuple):
    kind: ChangeKind
    evidence_bits: float = 0  # -log2 of the probability that training matches the decay by chance


def classify_change(reference: Tensor, current: Tensor) -> Change:
    """Compare `current` with `reference`, which may have another device and dtype."""
    return combine_changes(
        _classify_window(old, new) for old, new in _split_windows(reference, current)
    )


def combine_changes(changes: Iterable[Change]) -> Change:
    """Return the change of a whole from those of its parts. Stops at the first trained part."""
    kind, evidence_bits = ChangeKind.NONE, 0.0
    for change in changes:
        if change.kind is ChangeKind.TRAINED:
            return change
        kind, evidence_bits = max(kind, change.kind), evidence_bits + change.evidence_bits
    return Change(kind, evidence_bits)


def has_zero_variance(reference: Tensor, running_variance: Tensor, momentum: float | None) -> bool:
    """Return whether a running variance moved as it does if every batch has variance 0."""
    epsilon = torch.finfo(running_variance.dtype).eps
    old, new = reference.to(running_variance).float(), running_variance.detach().float()
    factor = float(new.sum() / old.sum())
    if old.numel() < 2 or not factor < 1 - 8 * epsilon:
        return False
    # In 16 bits, real variances that are similar in all channels look proportional too.
    if running_variance.dtype in HALF_DTYPES and factor > 0 and momentum and momentum < 1:
        batch_count = round(math.log(factor, 1 - momentum))
        if not math.isclose(factor, (1 - momentum) ** batch_count, rel_tol=epsilon * batch_count):
            return False
    tolerance = max(1e-5, 2 * epsilon) * factor * old + 1e-10
    return bool(((new - factor * old).abs() <= tolerance).all())


def _split_windows(reference: Tensor, current: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    old, new = reference.reshape(-1), current.detach().reshape(-1)
    start, size = 0, FIRST_WINDOW_ELEMENTS
    while start < len(new):
        # A short last window would have too few elements for the statistical tolerances.
        stop = start + size if start + size + FIRST_WINDOW_ELEMENTS < len(new) else len(new)
        yield old[start:stop].to(new.device).to(new.dtype), new[start:stop]
        start, size = stop, CPU_WINDOW_ELEMENTS if new.is_cpu else ACCELERATOR_WINDOW_ELEMENTS


def _classify_window(old: Tensor, new: Tensor) -> Change:
    if torch.equal(old, new):
        return Change(ChangeKind.NONE)
    window = _Window(old, new)
    if window.is_rounded():
        return Change(ChangeKind.NONE)
    if not window.is_shrinking():
        return Change(ChangeKind.TRAINED)
    return (
        window.match_proportional_decay()
        or window.match_normalized_decay()
        or Change(ChangeKind.POSSIBLE_DECAY)
    )


class _Window:
    """Corresponding elements before and after, of which at least one differs."""

    def __init__(self, old: Tensor, new: Tensor) -> None:
        self.is_half = new.dtype in HALF_DTYPES
        self.is_large = len(new) >= MIN_STATISTICAL_ELEMENTS
        self.epsilon = torch.finfo(new.dtype if self.is_half else torch.float32).eps
        self.old, self.new = old.float(), new.float()
        self.magnitudes = self.old.abs()
        self.mean_magnitude = float(self.magnitudes.mean())
        self.steps = (self.old - self.new) * self.old.sign()  # positive toward zero
        self.is_changed = self.old != self.new

    def is_rounded(self) -> bool:
        # A sample rejects most windows without a pass over them.
        return self._is_rounded(slice(SAMPLE_ELEMENTS)) and self._is_rounded(slice(None))

    def _is_rounded(self, index: slice) -> bool:
        old, new = self.old[index], self.new[index]
        if any(torch.equal(old.to(dtype).float(), new) for dtype in HALF_DTYPES):
            return True
        return not self.is_half and bool(((new - old).abs() <= 4 * self.epsilon * old.abs()).all())

    def is_shrinking(self) -> bool:
        """Return whether the values have the properties that every kind of weight decay has."""
        has_grown = (self.steps < 0) & (self.magnitudes > self.mean_magnitude / 2)
        has_left_zero = self.is_changed & (self.old == 0)
        is_pruned = 2 * (self.is_changed & (self.new == 0)).sum() > self.is_changed.sum()
        return not ((has_grown | has_left_zero | ~self.new.isfinite()).any() | is_pruned)

    def match_proportional_decay(self) -> Change | None:
        rate = float(self.steps.sum() / self.magnitudes.sum())
        # A step of a few units in the last place has a systematic rounding error.
        error = min(rate, MAX_ACCUMULATED_EPSILONS * self.epsilon)
        if not self.is_large:
            error = min(error, max(rate / 10, MAX_ACCUMULATED_EPSILONS / 8 * self.epsilon))
        tolerance = 4 * self.epsilon + rate / 100 + error
        errors = (self.steps - rate * self.magnitudes).abs()
        is_match = (errors <= tolerance * self.magnitudes) & (self.steps >= 0)
        if not (0 < rate < 1 and is_match.all()):
            return None
        if self.is_half and not self._is_increasing(self.new.abs(), self.magnitudes > 0):
            return None
        bits_per_value = 1 + max(0, math.log2(rate / tolerance))
        value_count = self._count_values(self.is_changed) - 1  # one value determines the rate
        return Change(ChangeKind.PROPORTIONAL_DECAY, bits_per_value * value_count)

    def match_normalized_decay(self) -> Change | None:
        max_step = float(self.steps.abs().max())
        if self.new.abs().max() < max_step / 20:  # enough steps take every element to zero
            return Change(ChangeKind.NORMALIZED_DECAY, self._count_values(self.is_changed))
        # An element within one step of zero overshoots it, and then oscillates around it.
        is_exact = not self.is_large and not self.is_half
        is_distant = self.magnitudes > max(max_step, 0 if is_exact else self.mean_magnitude / 4)
        min_step = max_step * (0.7 if is_exact else 0.25)
        if self.is_half:  # rounding can absorb every step of a large element
            min_step = 0
        is_bounded = self.new.abs() <= self.magnitudes.clamp(min=max_step)
        if not torch.where(is_distant, self.steps >= min_step, is_bounded).all():
            return None
        if not self._is_increasing(self.steps if is_exact else self.new.abs(), is_distant):
            return None
        value_count = self._count_values(is_distant & self.is_changed)
        # The first step of Adam has one size, with or without a gradient. Later ones have an order.
        if is_exact and value_count > 1:
            lowest, highest = self.steps[is_distant].aminmax()
            if highest - lowest > self._compute_rounding_error():
                return Change(ChangeKind.NORMALIZED_DECAY, 4 * value_count)
        return Change(ChangeKind.NORMALIZED_DECAY, value_count)

    def _is_increasing(self, values: Tensor, mask: Tensor) -> bool:
        """Return whether a sample of the selected `values` increases with the old magnitudes."""
        order = _select_sample(self.magnitudes, mask).argsort()
        inversion_count = int(
            (_select_sample(values, mask)[order].diff() < -self._compute_rounding_error()).sum()
        )
        # In 16 bits, the rounding of the optimizer's state decides whether a small step registers.
        return inversion_count <= (len(order) // 8 if self.is_half else 0)

    def _compute_rounding_error(self) -> float:
        return (1 if self.is_half else 16) * self.epsilon * float(self.magnitudes.max())

    def _count_values(self, mask: Tensor) -> int:
        """Return a lower bound of the number of distinct magnitudes that `mask` selects."""
        return len(set(_select_sample(self.magnitudes, mask).tolist()))


def _select_sample(values: Tensor, mask: Tensor) -> Tensor:
    return values[:SAMPLE_ELEMENTS][mask[:SAMPLE_ELEMENTS]]
