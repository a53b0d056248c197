"""Verifies by value that only private steps and blockfed's own writes change a module."""

import contextlib
import weakref
from collections.abc import Iterator

import torch
import xxhash
from torch import nn

from blockfed.model.schema import format_names
from blockfed.protocol.budget import Mechanism
from blockfed.site.budget import BudgetLedger
from blockfed.site.policy import PolicyError

# By the ID of each guarded parameter, which its guard keeps alive.
_guards: weakref.WeakValueDictionary[int, "ModelGuard"] = weakref.WeakValueDictionary()


class ModelGuard:
    """What a training loop needs of the module's `PrivateTrainer`."""

    def __init__(self, model: nn.Module, ledger: BudgetLedger, mechanism: Mechanism) -> None:
        self.model, self.ledger, self.mechanism = model, ledger, mechanism
        self._parameters = list(model.parameters())
        self._checksums = self._compute_checksums()
        self._changed_names: set[str] = set()  # never cleared: optimizer state may depend on them
        self._is_change_allowed = False
        _guards.update(dict.fromkeys(map(id, self._parameters), self))

    def verify_tensors(self) -> None:
        changes = self._compute_checksums().items() - self._checksums.items()
        self._changed_names.update(name for name, _ in changes)
        if self._changed_names:
            raise PolicyError(
                f"the tensors {format_names(self._changed_names)} changed without the noise of "
                "differential privacy, as by another optimizer or by running statistics, so the "
                "module is neither sent nor saved; train it only with PrivateTrainer.take_step"
            )

    @contextlib.contextmanager
    def allow_changes(self) -> Iterator[None]:
        if self._is_change_allowed:
            yield
            return
        self.verify_tensors()
        self._is_change_allowed = True
        try:
            yield
        finally:
            self._is_change_allowed, self._checksums = False, self._compute_checksums()

    def _compute_checksums(self) -> dict[str, int]:
        return {
            name: xxhash.xxh3_64_intdigest(
                tensor.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy().data
            )
            for name, tensor in (*self.model.named_parameters(), *self.model.named_buffers())
        }


def find_guard(model: nn.Module) -> ModelGuard | None:
    """Return the guard of the first parameter of `model`, which may be a wrapper."""
    return _guards.get(id(next(model.parameters(), None))) if _guards else None


def allow_changes(model: nn.Module) -> contextlib.AbstractContextManager[None]:
    guard = find_guard(model)
    return guard.allow_changes() if guard else contextlib.nullcontext()
