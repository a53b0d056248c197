"""Keeps Prodigy's step size valid when progress returns between `backward` and `step`.

Prodigy multiplies each gradient by `p0` minus the weights. That step's gradient belongs to the
weights without the progress, so the difference must too. See journal/bugs/prodigy-reference.md.
"""

import contextlib
from collections.abc import Iterator
from weakref import WeakKeyDictionary

import torch
from torch import Tensor
from torch.optim.optimizer import Optimizer

from blockfed.torch.tensors.arrays import get_local_values

_SavedValues = list[tuple[Tensor, Tensor]]  # each `p0`, and a copy of it


class DistanceCorrection:
    def __init__(self) -> None:
        self._saved_values: WeakKeyDictionary[Optimizer, _SavedValues] = WeakKeyDictionary()

    @contextlib.contextmanager
    def record_restore(self, optimizer: Optimizer) -> Iterator[None]:
        """A restore in the block shifts `p0`. Shift it once more, until `undo_correction`."""
        self.undo_correction(optimizer)  # the previous step may have raised
        states = (x for x in getattr(optimizer, "state", {}).values() if isinstance(x, dict))
        tensors = (get_local_values(x["p0"]) for x in states if torch.is_tensor(x.get("p0")))
        saved_values = [(tensor, tensor.clone()) for tensor in tensors]
        yield
        for tensor, saved in saved_values:
            change = tensor - saved
            saved.copy_(tensor)
            tensor.add_(change)
        self._saved_values[optimizer] = saved_values

    def undo_correction(self, optimizer: Optimizer) -> None:
        for tensor, saved in self._saved_values.pop(optimizer, ()):
            tensor.copy_(saved)
