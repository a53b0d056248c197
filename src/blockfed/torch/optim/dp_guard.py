"""Verifies by value that only private steps and blockfed's own writes change a module."""

import contextlib
import weakref
from collections.abc import Iterable, Iterator
from functools import partial

import torch
import xxhash
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.model.schema import format_names
from blockfed.protocol.budget import Mechanism
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.policy import PolicyError
from blockfed.torch.optim.steps import has_train_mode

OPTIMIZER_STATE_MESSAGE = (
    "the optimizer has state, such as momentum, that no private step produced and that could "
    "bypass the noise of differential privacy; pass a new optimizer, and load no state into it"
)

# By the ID of each guarded parameter, which its guard keeps alive.
_guards: weakref.WeakValueDictionary[int, "ModelGuard"] = weakref.WeakValueDictionary()


class ModelGuard:
    """What a training loop needs of the module's `PrivateTrainer`."""

    def __init__(
        self, model: nn.Module, optimizer: Optimizer, ledger: BudgetLedger, mechanism: Mechanism
    ) -> None:
        self.model, self.ledger, self.mechanism = model, ledger, mechanism
        self._parameters = list(model.parameters())
        self._checksums = self._compute_checksums()
        self._changed_names: set[str] = set()  # never cleared: optimizer state may depend on them
        self._optimizer, self._has_foreign_state = optimizer, False
        self._state_checksums = _compute_checksums(walk_optimizer_state(optimizer))
        self._is_change_allowed = False
        for name in ("train", "eval"):  # a schedule-free optimizer's; they read only noisy state
            if has_train_mode(optimizer) and hasattr(optimizer, name):
                setattr(optimizer, name, partial(_switch_mode, weakref.ref(optimizer), name, model))
        _guards.update(dict.fromkeys(map(id, self._parameters), self))

    def matches_tensors(self) -> bool:
        return self._compute_checksums() == self._checksums

    def verify_tensors(self) -> None:
        changes = self._compute_checksums().items() - self._checksums.items()
        self._changed_names.update(name for name, _ in changes)
        self.raise_recorded_changes()

    def raise_recorded_changes(self) -> None:
        if self._changed_names:
            raise PolicyError(
                f"the tensors {format_names(self._changed_names)} changed without the noise of "
                "differential privacy, as by another optimizer or by running statistics, so the "
                "module is neither sent nor saved; train it only with PrivateTrainer.take_step"
            )

    def verify_optimizer(self) -> None:
        """Raise before a step would use foreign state. The module can still be sent and saved."""
        self._record_foreign_state()
        if self._has_foreign_state:
            raise PolicyError(OPTIMIZER_STATE_MESSAGE)

    @contextlib.contextmanager
    def allow_changes(self) -> Iterator[None]:
        if self._is_change_allowed:
            yield
            return
        self.verify_tensors()
        self._record_foreign_state()
        self._is_change_allowed = True
        try:
            yield
        finally:
            self._is_change_allowed, self._checksums = False, self._compute_checksums()
            self._state_checksums = _compute_checksums(walk_optimizer_state(self._optimizer))

    def _record_foreign_state(self) -> None:
        checksums = _compute_checksums(walk_optimizer_state(self._optimizer))
        self._has_foreign_state |= bool(checksums.items() - self._state_checksums.items())

    def _compute_checksums(self) -> dict[str, int]:
        return _compute_checksums((*self.model.named_parameters(), *self.model.named_buffers()))


def _switch_mode(reference: "weakref.ref[Optimizer]", name: str, model: nn.Module) -> None:
    optimizer = reference()
    with allow_changes(model):
        getattr(type(optimizer), name)(optimizer)


def walk_optimizer_state(value: object, path: str = "") -> Iterator[tuple[str, Tensor]]:
    """Yield each nonzero state tensor of an optimizer and of those it wraps, with its path."""
    if isinstance(value, Optimizer):
        wrapped = {key: x for key, x in vars(value).items() if isinstance(x, Optimizer)}
        value = wrapped | {"state": value.state}
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            name = id(key) if isinstance(key, Tensor) else key
            yield from walk_optimizer_state(item, f"{path}/{name}")
    elif isinstance(value, Tensor) and not isinstance(value, nn.Parameter) and value.any():
        yield path, value.to_dense()


def _compute_checksums(tensors: Iterable[tuple[str, Tensor]]) -> dict[str, int]:
    return {
        name: xxhash.xxh3_64_intdigest(
            tensor.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy().data
        )
        for name, tensor in tensors
    }


def find_guard(model: nn.Module) -> ModelGuard | None:
    """Return the guard of the first parameter of `model`, which may be a wrapper."""
    return _guards.get(id(next(model.parameters(), None))) if _guards else None


def allow_changes(model: nn.Module) -> contextlib.AbstractContextManager[None]:
    guard = find_guard(model)
    return guard.allow_changes() if guard else contextlib.nullcontext()
