"""Decides which blocks were trained, for the PyTorch adapter and for a trainer's file."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from enum import Enum, auto

from blockfed.model.dtypes import is_bfloat16
from blockfed.model.schema import Schema, TensorKind
from blockfed.site.updates.changes import (
    Array,
    Change,
    ChangeKind,
    classify_change,
    combine_changes,
)
from blockfed.site.updates.rounding import is_accumulated_rounding

MIN_DECAY_BITS = 16  # with less evidence, a change counts as training
MIN_PENALTY_BITS = 64  # likewise, if the parameter had a gradient

ArrayReader = Callable[[str], Array]  # by the schema's tensor name


class BlockChange(Enum):
    NONE = auto()
    DECAY = auto()  # or an optimizer's old momentum
    BUFFERS = auto()
    TRAINED = auto()


class Gradient(Enum):
    """What was observed of a parameter's optimizer steps."""

    UNKNOWN = auto()
    NONZERO = auto()  # possibly from a penalty in the loss, so the values decide
    ZERO = auto()  # in every step, and nothing else wrote the parameter
    ZERO_IN_PART = auto()  # in the observed steps, which may not explain the whole change


class BlockClassifier:
    """Compares each tensor at most once, and only as far as a decision needs.

    A missing or malformed parameter counts as trained, so that the encoder names the fault.
    """

    def __init__(
        self,
        schema: Schema,
        read_reference: ArrayReader,
        read_current: ArrayReader,
        get_gradient: Callable[[str], Gradient] = lambda _: Gradient.UNKNOWN,
        is_frozen: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._schema = schema
        self._read_reference, self._read_current = read_reference, read_current
        self._get_gradient, self._is_frozen = get_gradient, is_frozen
        self._changes: dict[str, Change] = {}
        self._names: dict[tuple[str, TensorKind], list[str]] = defaultdict(list)
        for name, tensor in schema.tensors.items():
            self._names[tensor.block, tensor.kind].append(name)

    def list_parameters(self, block: str) -> list[str]:
        return self._names[block, TensorKind.PARAMETER]

    def classify_block(self, block: str, is_explicit: bool = False) -> BlockChange:
        """With `is_explicit`, any change of a parameter is training."""
        parameters = self.list_parameters(block)
        if self.has_changed(parameters) if is_explicit else self.has_trained(parameters):
            return BlockChange.TRAINED
        if self.has_changed(self._names[block, TensorKind.BUFFER]):
            return BlockChange.BUFFERS if parameters else BlockChange.TRAINED
        return BlockChange.DECAY if self.has_changed(parameters) else BlockChange.NONE

    def has_changed(self, names: Iterable[str]) -> bool:
        return any(self.get_change(name).kind is not ChangeKind.NONE for name in names)

    def has_trained(self, names: Iterable[str]) -> bool:
        """Return whether the parameters changed, and are not shown to have only decayed."""
        changes, min_bits = [], MIN_DECAY_BITS
        for name in names:
            if (gradient := self._get_gradient(name)) is Gradient.ZERO:
                continue
            if (change := self.get_change(name)).kind is ChangeKind.NONE:
                continue
            if gradient is not Gradient.NONZERO and self._has_only_drifted(name):
                continue
            if change.kind is ChangeKind.TRAINED:
                return True
            if gradient is Gradient.NONZERO:
                min_bits = MIN_PENALTY_BITS
            if gradient is not Gradient.ZERO_IN_PART:
                changes.append(change)
        kind, evidence_bits = combine_changes(changes)
        return bool(changes) and (kind is ChangeKind.POSSIBLE_DECAY or evidence_bits < min_bits)

    def get_change(self, name: str) -> Change:
        if name not in self._changes:
            self._changes[name] = self._compare_tensor(name)
        return self._changes[name]

    def _has_only_drifted(self, name: str) -> bool:
        return self._is_frozen(name) and is_accumulated_rounding(
            self._read_reference(name), self._read_current(name)
        )

    def _compare_tensor(self, name: str) -> Change:
        try:
            reference, current = self._read_reference(name), self._read_current(name)
        except KeyError:
            tensor = self._schema.tensors[name]
            is_optional = tensor.kind is TensorKind.BUFFER and self.list_parameters(tensor.block)
            return Change(ChangeKind.NONE if is_optional else ChangeKind.TRAINED)
        is_float = current.dtype.kind == "f" or is_bfloat16(current.dtype)
        if not is_float or current.shape != reference.shape:
            return Change(ChangeKind.TRAINED)
        return classify_change(reference, current)
