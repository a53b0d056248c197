"""The classification of a tensor's change from its reference values.

Weight decay is a function of each element's own value and never increases its magnitude. A
gradient increases the magnitude of about half of the elements, so the first window of a trained
tensor normally decides.
"""

import math
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import Values
from blockfed.model.dtypes import is_bfloat16
from blockfed.site.updates.rounding import UNUSED_BITS, round_base

FIRST_WINDOW_ELEMENTS = 1 << 12
WINDOW_ELEMENTS = 1 << 16  # the temporaries stay in the cache
SAMPLE_ELEMENTS = 1024
# From this size on, the directions of the steps alone tell decay from training.
MIN_STATISTICAL_ELEMENTS = 64
# The rounding error that the optimizer steps of one round can accumulate, in machine epsilons.
MAX_ACCUMULATED_EPSILONS = 4096
EPSILONS = {"BF16": 2.0**-7, "F16": 2.0**-10, "F32": 2.0**-23}

Array = NDArray[Any]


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


@np.errstate(all="ignore")
def classify_change(reference: Array, current: Array) -> Change:
    """Compare `current` with `reference`, which may have another dtype."""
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


def _split_windows(reference: Array, current: Array) -> Iterator[tuple[Array, Array]]:
    old, new = reference.reshape(-1), current.reshape(-1)
    start, size = 0, FIRST_WINDOW_ELEMENTS
    while start < len(new):
        # A short last window would have too few elements for the statistical tolerances.
        stop = start + size if start + size + FIRST_WINDOW_ELEMENTS < len(new) else len(new)
        yield old[start:stop], new[start:stop]
        start, size = stop, WINDOW_ELEMENTS


def _classify_window(reference: Array, current: Array) -> Change:
    if reference.dtype == current.dtype and reference.tobytes() == current.tobytes():
        return Change(ChangeKind.NONE)
    fetched, new = reference.astype(np.float32, copy=False), current.astype(np.float32, copy=False)
    old, precision = round_base(fetched, current), "F32"
    if current.itemsize == 2:
        precision = "BF16" if is_bfloat16(current.dtype) else "F16"
    elif old is not fetched:  # `current` was trained in 16 bits, and then converted
        precision = "F16" if (new.view(np.uint32) & UNUSED_BITS["BF16"]).any() else "BF16"
    window = _Window(old, new, precision)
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
    """Corresponding elements before and after training in the dtype `precision`."""

    def __init__(self, old: Values, new: Values, precision: str) -> None:
        self.is_half, self.epsilon = precision != "F32", EPSILONS[precision]
        self.is_large = len(new) >= MIN_STATISTICAL_ELEMENTS
        self.old, self.new = old, new
        self.magnitudes = np.abs(old)
        self.mean_magnitude = float(self.magnitudes.mean())
        self.steps = (old - new) * np.sign(old)  # positive toward zero
        self.is_changed = self.old != self.new

    def is_rounded(self) -> bool:
        tolerance = 0 if self.is_half else 4 * self.epsilon
        is_close = np.abs(self.new - self.old) <= tolerance * self.magnitudes
        return bool((is_close | ~self.is_changed).all())

    def is_shrinking(self) -> bool:
        """Return whether the values have the properties that every kind of weight decay has."""
        has_grown = (self.steps < 0) & (self.magnitudes > self.mean_magnitude / 2)
        has_left_zero = self.is_changed & (self.old == 0)
        is_pruned = 2 * (self.is_changed & (self.new == 0)).sum() > self.is_changed.sum()
        return not ((has_grown | has_left_zero | ~np.isfinite(self.new)).any() | is_pruned)

    def match_proportional_decay(self) -> Change | None:
        rate = float(self.steps.sum() / self.magnitudes.sum())
        # A step of a few units in the last place has a systematic rounding error.
        error = min(rate, MAX_ACCUMULATED_EPSILONS * self.epsilon)
        if not self.is_large:
            error = min(error, max(rate / 10, MAX_ACCUMULATED_EPSILONS / 8 * self.epsilon))
        tolerance = 4 * self.epsilon + rate / 100 + error
        errors = np.abs(self.steps - rate * self.magnitudes)
        is_match = (errors <= tolerance * self.magnitudes) & (self.steps >= 0)
        if not (0 < rate < 1 and is_match.all()):
            return None
        if self.is_half and not self._is_increasing(np.abs(self.new), self.magnitudes > 0):
            return None
        bits_per_value = 1 + max(0, math.log2(rate / tolerance))
        value_count = self._count_values(self.is_changed) - 1  # one value determines the rate
        return Change(ChangeKind.PROPORTIONAL_DECAY, bits_per_value * value_count)

    def match_normalized_decay(self) -> Change | None:
        max_step = float(np.abs(self.steps).max())
        if np.abs(self.new).max() < max_step / 20:  # enough steps take every element to zero
            return Change(ChangeKind.NORMALIZED_DECAY, self._count_values(self.is_changed))
        # An element within one step of zero overshoots it, and then oscillates around it.
        is_exact = not self.is_large and not self.is_half
        is_distant = self.magnitudes > max(max_step, 0 if is_exact else self.mean_magnitude / 4)
        min_step = max_step * (0.7 if is_exact else 0.25)
        if self.is_half:  # rounding can absorb every step of a large element
            min_step = 0
        is_bounded = np.abs(self.new) <= np.maximum(self.magnitudes, max_step)
        if not np.where(is_distant, self.steps >= min_step, is_bounded).all():
            return None
        if not self._is_increasing(self.steps if is_exact else np.abs(self.new), is_distant):
            return None
        value_count = self._count_values(is_distant & self.is_changed)
        # The first step of Adam has one size, with or without a gradient. Later ones have an order.
        if is_exact and value_count > 1:
            step_range = np.ptp(self.steps[is_distant])
            if step_range > self._compute_rounding_error():
                return Change(ChangeKind.NORMALIZED_DECAY, 4 * value_count)
        return Change(ChangeKind.NORMALIZED_DECAY, value_count)

    def _is_increasing(self, values: Array, mask: Array) -> bool:
        """Return whether a sample of the selected `values` increases with the old magnitudes."""
        order = _select_sample(self.magnitudes, mask).argsort()
        inversion_count = int(
            (np.diff(_select_sample(values, mask)[order]) < -self._compute_rounding_error()).sum()
        )
        # In 16 bits, the rounding of the optimizer's state decides whether a small step registers.
        return inversion_count <= (len(order) // 8 if self.is_half else 0)

    def _compute_rounding_error(self) -> float:
        return (1 if self.is_half else 16) * self.epsilon * float(self.magnitudes.max())

    def _count_values(self, mask: Array) -> int:
        """Return a lower bound of the number of distinct magnitudes that `mask` selects."""
        return len(set(_select_sample(self.magnitudes, mask).tolist()))


def _select_sample(values: Array, mask: Array) -> Array:
    return np.compress(mask[:SAMPLE_ELEMENTS], values[:SAMPLE_ELEMENTS])
