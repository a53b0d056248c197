"""Gives a trainer's schedule-free optimizer the same mode at the first load and at the exit.

Snapshots and merges run in training mode. See journal/bug-schedule-free-modes.md.
"""

from typing import Any

from torch import nn

from blockfed.torch.arrays import compute_trained_checksums
from blockfed.torch.evaluation_state import get_optimizer_mode, set_optimizer_mode


class TrainerMode:
    """For a trainer that calls `optimizer.train()` before each step. Ignores other optimizers."""

    def __init__(self, model: nn.Module, optimizer: Any) -> None:
        optimizer = getattr(optimizer, "optimizer", optimizer)  # Accelerate's wrapper
        groups = getattr(optimizer, "param_groups", None)
        has_modes = bool(groups and ("train_mode" in groups[0] or "train_mode" in vars(optimizer)))
        self._model, self._optimizer = model, optimizer if has_modes else None
        self._checksums: list[int] | None = None  # from an evaluation until the next step

    @property
    def is_evaluating(self) -> bool:
        return self._optimizer is not None and not get_optimizer_mode(self._optimizer)

    def record_evaluation(self) -> None:
        if self.is_evaluating and self._checksums is None:
            self._checksums = compute_trained_checksums(self._model)

    def record_step(self) -> None:
        self._checksums = None

    def enter_training_mode(self) -> None:
        """Do nothing after an edit in evaluation mode, which `train()` would partly undo."""
        if self.is_evaluating and self._checksums in (None, compute_trained_checksums(self._model)):
            set_optimizer_mode(self._model, self._optimizer, True)

    def enter_evaluation_mode(self) -> None:
        set_optimizer_mode(self._model, self._optimizer, False)
