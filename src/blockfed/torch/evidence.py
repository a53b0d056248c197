"""What a round's observed calls, gradients and values show about the data of each block."""

from collections.abc import Callable, Collection

import torch
from torch import Tensor, nn
from torch.nn.modules.conv import _ConvNd

from blockfed.site.block_changes import MIN_DECAY_BITS, BlockClassifier, Gradient
from blockfed.site.changes import ChangeKind
from blockfed.torch.arrays import convert_to_array
from blockfed.torch.binding import ModelBinding
from blockfed.torch.gradients import GradientLog
from blockfed.torch.inputs import InputKind, InputLog

# A layer before a zero-initialized one, as in LoRA, has no gradient in the first steps.
MIN_STEPS_WITHOUT_GRADIENT = 3

ReferenceReader = Callable[[str], Tensor]  # by the schema's tensor name


class RoundEvidence:
    """`decaying_blocks` had no gradient in the previous round, and may have optimizer state."""

    def __init__(
        self,
        binding: ModelBinding,
        read_reference: ReferenceReader,
        gradient_log: GradientLog,
        input_log: InputLog,
        decaying_blocks: Collection[str],
    ) -> None:
        def get_gradient(name: str) -> Gradient:
            block = binding.schema.tensors[name].block
            gradient = gradient_log.get_gradient(binding.tensors[name])
            is_uncalled = input_log.is_complete(block) and not input_log.blocks[block].modules
            if gradient is Gradient.NONZERO and is_uncalled:
                return Gradient.UNCALLED
            is_decaying = gradient is Gradient.UNKNOWN and block in decaying_blocks
            return Gradient.ZERO_IN_PART if is_decaying else gradient

        # The module has no values for the tensors that it holds quantized.
        tensors = {
            key: value for key, value in binding.schema.tensors.items() if key in binding.tensors
        }
        # No closure refers to `self`: a reference cycle would keep the base version in memory.
        self.classifier = BlockClassifier(
            binding.schema.model_copy(update={"tensors": tensors}),
            lambda name: convert_to_array(read_reference(name)),
            lambda name: convert_to_array(binding.tensors[name]),
            get_gradient,
        )
        self._binding, self._read_reference = binding, read_reference
        self._gradient_log, self._input_log = gradient_log, input_log
        self._modalities = {block.name: block.modalities for block in binding.schema.blocks}

    def find_exclusion(self, block: str) -> str | None:
        """Return the observation that shows that no example trained `block`, if there is one."""
        calls = self._input_log.blocks[block]
        if not (self._input_log.is_complete(block) and calls.input_kinds):
            return None
        if calls.input_kinds == {InputKind.ZERO}:
            reason = "its input was zero"
        elif modality := self._find_placeholder(block, InputKind.UNIFORM_ACTIVATION):
            reason = f"every example had the same input for the modality {modality!r}"
        elif calls.has_zero_gradient and not (calls.has_gradient or self._is_edited(block)):
            reason = "the gradient of its output was zero"
        else:
            return None
        return reason if self._is_recorded(block) else None

    def find_ambiguity(self, block: str) -> str | None:
        """Return an indirect sign that `block` got a placeholder for one of its modalities."""
        if not self._modalities[block]:
            return None
        log = self._input_log
        highest_kind = max(log.blocks[block].input_kinds, default=InputKind.ZERO)
        if highest_kind < InputKind.ACTIVATION:
            return self._find_layer_without_input(block)
        if log.is_complete(block) and (
            modality := self._find_placeholder(block, InputKind.ACTIVATION)
        ):
            for source in self._list_modality_blocks(modality):
                if log.blocks[source].adds_noise:
                    return f"may have read only the output of {source!r} for a fixed input"
        return None

    def _list_modality_blocks(self, modality: str) -> list[str]:
        return [block for block, names in self._modalities.items() if names == (modality,)]

    def _find_placeholder(self, block: str, max_kind: InputKind) -> str | None:
        """Return a modality of `block` that had a fixed input, and no input above `max_kind`."""
        for modality in self._modalities[block]:
            blocks = self._list_modality_blocks(modality)
            records = [self._input_log.blocks[name] for name in blocks]
            kinds = {kind for calls in records for kind in calls.input_kinds}
            modules = (module for calls in records for module in calls.modules.values())
            if (
                kinds
                and min(kinds) <= InputKind.PLACEHOLDER
                and max(kinds) <= max_kind
                # A table alone, with a fixed index, is a learned vector such as a modality token.
                and not all(isinstance(module, nn.Embedding) for module in modules)
                and all(map(self._is_recorded, set(blocks) & self._binding.shared_blocks))
            ):
                return modality
        return None

    def _is_recorded(self, block: str) -> bool:
        """Return whether each trained parameter of `block` is in a module with recorded calls."""
        modules = self._input_log.blocks[block].modules.values()
        ids = {id(parameter) for module in modules for parameter in module.parameters()}
        names, tensors = self.classifier.list_parameters(block), self._binding.tensors
        other_names = (name for name in names if id(tensors[name]) not in ids)
        return self._input_log.is_complete(block) and not self.classifier.has_trained(other_names)

    def _is_edited(self, block: str) -> bool:
        """Return whether something other than an optimizer step is known to have trained it."""
        return self.classifier.has_trained(
            name
            for name in self.classifier.list_parameters(block)
            if self._gradient_log.get_gradient(self._binding.tensors[name]) is Gradient.ZERO_IN_PART
        )

    def _find_layer_without_input(self, block: str) -> str | None:
        """Describe a layer whose input was constant. Another layer of `block` may have had data."""
        classifier, tensors = self.classifier, self._binding.block_tensors[block]
        names = {id(tensor): name for name, tensor in tensors.items()}
        weight_names = []
        for module in self._binding.model.modules():
            members = (*module._parameters.items(), *module._buffers.items())
            layer = {key: names[id(tensor)] for key, tensor in members if id(tensor) in names}
            weight, bias = (layer.get(key, layer.get(f"{key}_ih_l0")) for key in ("weight", "bias"))
            variance = layer.get("running_var")
            if variance and _has_zero_variance(self._read_reference(variance), tensors[variance]):
                return f"measured no variance in {variance!r}"
            if weight and self._has_zero_input(module, weight, bias):
                weight_names.append(weight)
        matrices = self._list_matrices(block)
        # After a trained bias the input is not zero, so several such layers show bias tuning.
        if not weight_names or (len(weight_names) > 1 and not classifier.has_changed(matrices)):
            return None
        return f"trained without a gradient for {weight_names[0]!r}, as with zero input"

    def _list_matrices(self, block: str) -> list[str]:
        names, tensors = self.classifier.list_parameters(block), self._binding.tensors
        return [name for name in names if tensors[name].ndim > 1 and tensors[name].requires_grad]

    def _has_zero_input(self, module: nn.Module, weight: str, bias: str | None) -> bool:
        """A weight's gradient is a product with the layer's input, and a bias's gradient is not."""
        log, tensors = self._gradient_log, self._binding.tensors
        gradient = log.get_gradient(tensors[weight])
        has_zero_gradient = gradient in (Gradient.ZERO, Gradient.ZERO_IN_PART)
        if bias is None:
            has_steps = log.step_count >= MIN_STEPS_WITHOUT_GRADIENT
            return has_zero_gradient and has_steps and isinstance(module, nn.Linear | _ConvNd)
        if (bias_gradient := log.get_gradient(tensors[bias])) is not Gradient.UNKNOWN:
            return has_zero_gradient and bias_gradient is Gradient.NONZERO
        get_change, values = self.classifier.get_change, tensors[weight].detach()
        if not tensors[weight].requires_grad or get_change(bias).kind < ChangeKind.POSSIBLE_DECAY:
            return False
        if values.ndim > 1 and self.classifier.has_trained([weight]):
            return False
        if values.ndim == 1 and not self._is_scale_untrained(weight):
            return False
        # Rounding may have absorbed the weight's steps, unless its smallest element resolves them.
        bias_step = (tensors[bias].detach().cpu() - self._read_reference(bias).cpu()).abs().max()
        return float(bias_step) > 4 * torch.finfo(values.dtype).eps * float(values.abs().min())

    def _is_scale_untrained(self, name: str) -> bool:
        """A norm layer's scale starts with equal values near 1, whose decay is little evidence."""
        scale, classifier = self._binding.tensors[name], self.classifier
        if scale.itemsize < 4 or classifier.get_change(name).kind > ChangeKind.NORMALIZED_DECAY:
            return False
        names = self._list_matrices(self._binding.schema.tensors[name].block)
        return len(scale) >= MIN_DECAY_BITS or not all(classifier.has_trained([n]) for n in names)


def _has_zero_variance(reference: Tensor, running_variance: Tensor) -> bool:
    """Return whether every channel shrank by one factor, as it does if batches have no variance."""
    if running_variance.numel() < 2 or running_variance.itemsize < 4:
        return False  # in 16 bits, real variances that are similar look proportional too
    old, new = reference.to(running_variance), running_variance.detach()
    factor = float(new.sum() / old.sum())
    return factor < 0.999 and torch.allclose(new, factor * old, rtol=1e-5, atol=1e-10)
