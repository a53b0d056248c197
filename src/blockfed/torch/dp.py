"""Patient-level DP-SGD for both training loops. See docs/differential-privacy.md."""

import logging
import math
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Protocol

import torch
from torch import Tensor, distributed, nn
from torch.utils.data import default_collate

from blockfed.errors import ConfigurationError, require_extra
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.budget_accountant import calibrate_mechanism
from blockfed.site.privacy.policy import PolicyError
from blockfed.site.updates.counts import validate_count
from blockfed.torch.optim.dp_guard import (
    OPTIMIZER_STATE_MESSAGE,
    ModelGuard,
    walk_optimizer_state,
)
from blockfed.torch.optim.steps import list_parameters
from blockfed.torch.privacy.dp_random import reseed_generators, sample_indexes
from blockfed.torch.privacy.dp_session import get_unused_layers
from blockfed.torch.termination import termination

logger = logging.getLogger(__name__)


class PatientDataset(Protocol):
    """Each item has all records of one patient."""

    def __len__(self) -> int: ...

    def __getitem__(self, index: int, /) -> Any: ...


class PrivateTrainer:
    """Samples, clips, adds noise and steps `optimizer`. Create it before joining the federation.

    `compute_losses(batch)` returns one loss for each patient of `collate_fn(items)`, and no
    patient may affect another's loss. The noise is calibrated so that `planned_step_count` steps,
    over all of the site's jobs, spend the policy's budget. A sample of more than `max_batch_size`
    patients is processed in parts, with the same result.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        patients: PatientDataset,
        compute_losses: Callable[[Any], Tensor],
        site_directory: str | Path,
        *,
        sample_rate: float,
        planned_step_count: int,
        max_grad_norm: float = 1.0,
        max_batch_size: int = 64,
        collate_fn: Callable[[list[Any]], Any] = default_collate,
    ) -> None:
        require_extra("dp", ["opacus"])
        from blockfed.torch.privacy.dp_gradients import ClippedGradients

        if not 0 < sample_rate < 1:
            raise ValueError(f"{sample_rate=} must be above 0 and below 1")
        if not 0 < max_grad_norm < math.inf:
            raise ValueError(f"{max_grad_norm=} must be positive and finite")
        if not validate_count("planned_step_count", planned_step_count):
            raise ValueError(f"{planned_step_count=} must be positive")
        if not validate_count("max_batch_size", max_batch_size):
            raise ValueError(f"{max_batch_size=} must be positive")
        _validate_optimizer(model, optimizer)
        self._ledger = BudgetLedger(Path(site_directory))
        self._ledger.merge_saved_charges()  # a missing ledger raises before the calibration
        budget = self._ledger.read_budget()
        mechanism = calibrate_mechanism(
            budget.epsilon, budget.delta, sample_rate, planned_step_count
        )
        self.noise_multiplier = mechanism.noise_multiplier
        self.example_counts = dict(budget.example_counts)
        self.step_example_counts = budget.compute_step_counts(sample_rate)
        self._expected_batch_size = sample_rate * max(budget.example_counts.values())
        self._optimizer, self._patients = optimizer, patients
        self._compute_losses, self._collate_fn = compute_losses, collate_fn
        self._max_batch_size = max_batch_size
        self._gradients = ClippedGradients(model, optimizer, self.noise_multiplier, max_grad_norm)
        self._guard = ModelGuard(model, optimizer, self._ledger, mechanism)
        self._has_logged_stop = False

    def take_step(self) -> bool:
        """Charge the budget durably, then train. Returns False, without a step, at the budget.

        A step that raises after its charge stays charged, since the error may depend on a patient.
        """
        mechanism = self._guard.mechanism
        self._gradients.validate_step(get_unused_layers(self._guard))
        self._guard.raise_recorded_changes()
        self._guard.verify_optimizer()
        if not self._ledger.charge_step(mechanism):
            if not self._has_logged_stop:
                logger.warning("the privacy budget is spent, so this site takes no further step")
            self._has_logged_stop = True
            return False
        indexes = sample_indexes(len(self._patients), mechanism.sample_rate)
        self._gradients.reset_sums()
        for start in range(0, len(indexes), self._max_batch_size):
            part = indexes[start : start + self._max_batch_size]
            with reseed_generators(self._guard.model.parameters()):
                self._gradients.add_batch(self._run_batch, part)
        self._gradients.set_noisy_gradients(self._expected_batch_size)
        with termination.defer_exit(), self._guard.allow_changes():
            self._optimizer.step()
        return True

    def compute_spent_epsilon(self) -> float:
        """Return the epsilon of every step in the site's ledger, at the policy's delta."""
        return self._ledger.compute_spent_epsilon()

    def _run_batch(self, indexes: Sequence[int]) -> Tensor:
        return self._compute_losses(self._collate_fn([self._patients[i] for i in indexes]))


def _validate_optimizer(model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    is_distributed = distributed.is_available() and distributed.is_initialized()
    if is_distributed and distributed.get_world_size() > 1:
        raise ConfigurationError("PrivateTrainer does not support several ranks")
    parameters = list_parameters(optimizer)
    if not set(map(id, parameters)) <= set(map(id, model.parameters())):
        raise ConfigurationError("the optimizer has parameters that are not in the model")
    if not any(parameter.requires_grad for parameter in parameters):
        raise ConfigurationError("the optimizer has no parameter that requires a gradient")
    if next(walk_optimizer_state(optimizer), None):
        raise PolicyError(OPTIMIZER_STATE_MESSAGE)
