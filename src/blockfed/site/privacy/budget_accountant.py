"""Epsilon of a site's charges, from Opacus's PRV accountant, which is imported on first use."""

import contextlib
import functools
import warnings
from collections import Counter
from collections.abc import Iterator
from typing import Annotated

from pydantic import Field

from blockfed.errors import ConfigurationError, require_extra
from blockfed.model.record import Count, PositiveNumber, Record
from blockfed.protocol.budget import Charges, Mechanism

StepCounts = Counter[tuple[float, float]]  # by noise multiplier and sample rate

# The PRV accountant's FFT rounds delta by about 4e-17 for each step.
# See journal/bugs/dp-small-delta.md.
DELTA_ERROR_PER_STEP = 2**-51
MIN_ROUNDED_STEP_COUNT = 1000  # the error of fewer steps is that of the transform itself


class PrivacyBudget(Record):
    """The `[differential_privacy]` table of a site's policy."""

    epsilon: PositiveNumber
    delta: Annotated[float, Field(gt=0, lt=1)]
    # Public constants that every update declares, because the true counts depend on each patient.
    example_counts: Annotated[dict[str, Annotated[Count, Field(ge=1)]], Field(min_length=1)]

    def compute_step_counts(self, sample_rate: float) -> dict[str, int]:
        """Return the expected example counts of one step."""
        return {key: max(1, round(sample_rate * n)) for key, n in self.example_counts.items()}


class BudgetCheck:
    """Verifies step counts ahead of the charges, so N steps need O(log N) accountant calls."""

    def __init__(self, budget: PrivacyBudget) -> None:
        self.budget = budget
        self._verified_counts: StepCounts = Counter()
        self._margin = 1.0

    def is_within_budget(self, charges: Charges) -> bool:
        counts = count_steps(charges)
        while not counts <= self._verified_counts:
            candidate = Counter({key: n + int(n * self._margin) for key, n in counts.items()})
            if compute_epsilon(candidate, self.budget.delta) <= self.budget.epsilon:
                self._verified_counts = candidate
            elif candidate == counts:
                return False
            else:
                self._margin /= 2
        return True


def count_steps(charges: Charges) -> StepCounts:
    counts: StepCounts = Counter()
    for charge in charges.jobs.values():
        counts[charge.mechanism.noise_multiplier, charge.mechanism.sample_rate] += charge.step_count
    return counts


def compute_epsilon(counts: StepCounts, delta: float) -> float:
    """Return an upper bound on the epsilon of all steps together."""
    history = tuple(sorted((*key, count) for key, count in counts.items()))
    return _run_accountant(history, delta) if history else 0.0


@functools.lru_cache
def calibrate_mechanism(
    epsilon: float, delta: float, sample_rate: float, step_count: int
) -> Mechanism:
    """Return a mechanism of which `step_count` steps spend at most `epsilon`, and nearly all."""
    name, delta = _select_accountant(delta, step_count)
    with _use_accountant():
        from opacus.accountants.utils import get_noise_multiplier

        noise_multiplier = get_noise_multiplier(
            target_epsilon=epsilon,
            target_delta=delta,
            sample_rate=sample_rate,
            steps=step_count,
            accountant=name,
        )
    return Mechanism(noise_multiplier=noise_multiplier, sample_rate=sample_rate)


@functools.lru_cache
def _run_accountant(history: tuple[tuple[float, float, int], ...], delta: float) -> float:
    name, delta = _select_accountant(delta, sum(step_count for *_, step_count in history))
    with _use_accountant():
        from opacus.accountants import create_accountant

        accountant = create_accountant(name)
        accountant.history = list(history)
        return float(accountant.get_epsilon(delta))


def _select_accountant(delta: float, step_count: int) -> tuple[str, float]:
    """Return Opacus's name of an accountant, and the delta for which its result is a true bound."""
    error = DELTA_ERROR_PER_STEP * max(step_count, MIN_ROUNDED_STEP_COUNT)
    return ("prv", delta - error) if 2 * error < delta else ("rdp", delta)


@contextlib.contextmanager
def _use_accountant() -> Iterator[None]:
    require_extra("dp", ["opacus"])
    # The RDP bound that warns of its order is only less tight than it could be.
    warnings.filterwarnings("ignore", "Optimal order is the", module="opacus")
    try:
        yield
    except (ValueError, RuntimeError) as error:
        message = f"the accountant cannot use this epsilon, delta and noise: {error}"
        raise ConfigurationError(message) from error
