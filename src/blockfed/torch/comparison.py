"""A module's values beside their reference, with each tensor compared at most once."""

from collections.abc import Callable, Collection, Iterable

from torch import Tensor

from blockfed.model.schema import TensorKind
from blockfed.torch.binding import ModelBinding
from blockfed.torch.changes import Change, ChangeKind, classify_change, combine_changes
from blockfed.torch.gradients import GradientLog, is_nonzero

# With less evidence than the first, a change is training. From the second on, it is decay.
MIN_DECAY_BITS = 7
CONCLUSIVE_DECAY_BITS = 16

ReferenceReader = Callable[[str], Tensor]  # by the schema's tensor name


class Comparison:
    """`decaying_blocks` had no gradient in the previous round, and may have optimizer state."""

    def __init__(
        self,
        binding: ModelBinding,
        read_reference: ReferenceReader,
        gradient_log: GradientLog,
        decaying_blocks: Collection[str],
    ) -> None:
        self.binding = binding
        self.read_reference = read_reference
        self._gradient_log = gradient_log
        self._decaying_blocks = decaying_blocks
        self._changes: dict[str, Change] = {}

    def list_tensors(self, block: str, kind: TensorKind) -> list[str]:
        tensors = self.binding.schema.tensors
        return [name for name in self.binding.block_tensors[block] if tensors[name].kind is kind]

    def get_change(self, name: str) -> Change:
        if name not in self._changes:
            reference, current = self.read_reference(name), self.binding.tensors[name]
            self._changes[name] = classify_change(reference, current)
        return self._changes[name]

    def has_applied_gradient(self, name: str) -> bool | None:
        return self._gradient_log.has_gradient(self.binding.tensors[name])

    def has_changed(self, names: Iterable[str]) -> bool:
        return any(self.get_change(name).kind is not ChangeKind.NONE for name in names)

    def has_trained(self, names: Collection[str]) -> bool | None:
        """Return whether more than weight decay changed `names`, or None if that is undecidable."""
        change = combine_changes(map(self._discount_momentum, names))
        if change.kind in (ChangeKind.NONE, ChangeKind.TRAINED):
            return change.kind is ChangeKind.TRAINED
        applied = {self.has_applied_gradient(name) for name in names if self.has_changed([name])}
        if True in applied or applied == {False}:
            return True in applied
        is_conclusive = change.evidence_bits >= CONCLUSIVE_DECAY_BITS
        if change.kind is ChangeKind.PROPORTIONAL_DECAY and is_conclusive:
            return False
        if (has_gradient := self.has_gradient(names)) is not None:
            return has_gradient
        if all(self.binding.schema.tensors[name].block in self._decaying_blocks for name in names):
            return False
        if change.kind is ChangeKind.POSSIBLE_DECAY or change.evidence_bits < MIN_DECAY_BITS:
            return True
        return False if is_conclusive else None

    def _discount_momentum(self, name: str) -> Change:
        change = self.get_change(name)
        if self._gradient_log.has_only_old_state(self.binding.tensors[name]):
            return change._replace(kind=min(change.kind, ChangeKind.POSSIBLE_DECAY))
        return change

    def has_gradient(self, names: Iterable[str]) -> bool | None:
        """Return whether the last backward pass left a nonzero `.grad`, or None if none is left.

        `zero_grad(set_to_none=False)` also leaves zeros, so zeros count only if another parameter
        of the module has a nonzero gradient.
        """
        tensors = [self.binding.tensors[name] for name in names]
        gradients = [tensor.grad for tensor in tensors if tensor.grad is not None]
        if any(map(is_nonzero, gradients)):
            return True
        others = (parameter.grad for parameter in self.binding.model.parameters())
        if gradients and any(is_nonzero(other) for other in others if other is not None):
            return False
        return None
