"""What a round's observed calls, gradients and values show about the data of each block."""

import copy
from collections.abc import Callable, Collection
from functools import cached_property
from typing import cast

import torch
from torch import Tensor, nn
from torch.nn.modules.conv import _ConvNd

from blockfed.site.updates.block_changes import MIN_DECAY_BITS, BlockClassifier, Gradient
from blockfed.site.updates.changes import ChangeKind
from blockfed.torch.declarations.gradients import GradientLog, is_partitioned
from blockfed.torch.declarations.inputs import InputKind, InputLog
from blockfed.torch.declarations.script_flow import ScriptFlow
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.tensors.arrays import convert_to_array

# A layer before a zero-initialized one, as in LoRA, has no gradient in the first steps.
MIN_STEPS_WITHOUT_GRADIENT = 3
MIN_BIAS_STEP_RATIO = 100  # to the part of its weight's step that decay does not explain
MIN_FIXED_INPUT_SIZE = 8  # rows and columns of a weight
MAX_FIXED_INPUT_ERROR = 1e-3  # relative to its change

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
            lambda name: not binding.tensors[name].requires_grad,
        )
        self._binding, self._read_reference = binding, read_reference
        self._gradient_log, self._input_log = gradient_log, input_log
        self._modalities = {block.name: block.modalities for block in binding.schema.blocks}

    def find_exclusion(self, block: str) -> str | None:
        """Return the observation that shows that no example of a known rank trained `block`."""
        calls = self._input_log.blocks[block]
        has_zero_gradient = calls.has_zero_gradient and not calls.has_gradient
        if has_zero_gradient and self._is_recorded(block) and not self._is_edited(block):
            return "the gradient of its output was zero"
        if self._is_unused_with_masters(block):
            return "none of its layers was called"
        return self._select_evidence(block)._find_fixed_input(block)

    def find_missing_evidence(self, block: str) -> str | None:
        """Describe how only unknown ranks can have seen the data of `block`."""
        log, gradients = self._input_log, self._gradient_log
        tensors = [self._binding.tensors[name] for name in self.classifier.list_parameters(block)]
        kinds = {gradients.get_gradient(x) for x in tensors if is_partitioned(x)}
        is_unseen = not (log.blocks[block].modules or Gradient.NONZERO in kinds)
        if is_unseen and Gradient.UNKNOWN in kinds and gradients.step_count:
            return "neither a call nor a gradient was seen"
        if log.has_compiled_calls or log.script_calls or not log.is_complete(block):
            return None
        for modality in self._modalities[block]:
            blocks = block, *self._list_modality_blocks(modality)
            if not any(log.blocks[x].modules for x in blocks) and self._list_layer_weights(blocks):
                return f"no layer of the modality {modality!r} was called"
        return None

    def find_unobserved_zeros(self, block: str) -> str | None:
        """Decide by the gradients and TorchScript's arguments, where no layer's call is seen."""
        if modality := self._find_script_placeholder(block):
            return f"every example had the same input for the modality {modality!r}"
        log = self._input_log
        modality_blocks = map(self._list_modality_blocks, self._modalities[block])
        for blocks in (*modality_blocks, [block]) if self._modalities[block] else ():
            is_observed = any(log.blocks[name].modules for name in blocks)
            if not is_observed and (name := self._find_entry_without_gradient(blocks)):
                return f"{name!r}, which reads its input, had no gradient"
        return None

    def find_fixed_modality(
        self, block: str, example_count: int, allows_operands: bool = False
    ) -> str | None:
        """Describe a modality of `block` whose layers read a fixed input and no other.

        With `allows_operands`, a parameter outside the calls may have entered their arguments.
        That is no proof: a class token looks like queries that pool data after the last layer.
        """
        evidence, shared_blocks = self._select_evidence(block), self._binding.shared_blocks
        log = evidence._input_log
        operand_ids = log.layer_inputs.operand_ids if allows_operands else ()
        for modality in self._modalities[block]:
            blocks = set(self._list_modality_blocks(modality))
            if evidence is not self and any(
                InputKind.DATA in log.blocks[name].input_kinds for name in blocks
            ):
                continue  # the module selected the input, and may have had data in another batch
            if log.layer_inputs.has_only_fixed_inputs(blocks, example_count) and all(
                evidence._is_recorded(name, operand_ids) for name in blocks & shared_blocks
            ):
                return f"no layer of the modality {modality!r} read an input that varied"
        return None

    def find_ambiguity(self, block: str, example_count: int, is_confirmed: bool) -> str | None:
        """`is_confirmed` is true if `block` trained without ambiguity in an earlier round."""
        if not is_confirmed and (reason := self._find_indirect_sign(block)):
            return reason
        reason = self.find_fixed_modality(block, example_count, allows_operands=True)
        return reason and f"changed although {reason}"

    def _find_indirect_sign(self, block: str) -> str | None:
        """Return an indirect sign that `block` got a placeholder for one of its modalities."""
        calls = self._input_log.blocks[block]
        if not self._modalities[block]:
            return None
        if source := self._select_evidence(block)._find_noise_source(block):
            return f"may have read only the output of {source!r} for a fixed input"
        if not calls.modules and (name := self._find_weight_with_fixed_input(block)):
            return f"changed {name!r} as if every example had the same input"
        if modality := self._find_script_placeholder(block):
            return f"got the same input in every example for the modality {modality!r}"
        if calls.has_read_data or not (reason := self._find_layer_without_input(block)):
            return None
        weight_ids = self._input_log.data_flow.entry_weight_ids
        if self._has_trained_weight(block, weight_ids | self._list_script_weight_ids(block)):
            return None
        return None if self._replay._input_log.blocks[block].has_read_data else reason

    @cached_property
    def _replay(self) -> "RoundEvidence":
        evidence = copy.copy(self)
        evidence._input_log = self._input_log.replay_compiled_calls(self._binding)
        return evidence

    @cached_property
    def _script_flows(self) -> list[ScriptFlow]:
        log = self._input_log
        return [ScriptFlow(calls, log.data_flow.owners) for calls in log.script_calls.values()]

    def _list_script_weight_ids(self, block: str) -> set[int]:
        """Return the entry layers that read data. One argument may also hold a placeholder."""
        ids = {key for flow in self._script_flows for key in flow.data_weight_ids}
        return {
            id(tensor)
            for name, tensor in self._binding.block_tensors[block].items()
            if id(tensor) in ids and not _has_fixed_input(self._read_reference(name), tensor)
        }

    def _find_script_placeholder(self, block: str) -> str | None:
        """Return a modality of `block` whose blocks only fixed arguments of TorchScript reached."""
        log = self._input_log
        for modality in self._modalities[block] if log.has_script_calls_only else ():
            blocks = set(self._list_modality_blocks(modality))
            if (
                not any(log.blocks[name].modules for name in blocks)
                and any(blocks & flow.input_blocks for flow in self._script_flows)
                and not any(blocks & flow.data_blocks for flow in self._script_flows)
            ):
                return modality
        return None

    def _select_evidence(self, block: str) -> "RoundEvidence":
        """A replay stands for the round if its fixed inputs are arguments, which every call shows.

        An input that the module selects or masks itself may have had data in another batch.
        """
        log, blocks = self._input_log, self._list_related_blocks(block)
        if not log.can_replay_fixed_inputs or any(log.blocks[name].modules for name in blocks):
            return self
        records = self._replay._input_log.blocks.values()
        return self if any(calls.has_own_fixed_input for calls in records) else self._replay

    def _list_layer_weights(self, blocks: Collection[str]) -> list[tuple[str, nn.Module]]:
        """Return the name of each matrix `weight` in `blocks` with its layer, in module order."""
        names = {id(tensor): name for name, tensor in self._binding.get_tensors(blocks).items()}
        modules = self._binding.model.modules()
        pairs = ((dict(module._parameters.items()).get("weight"), module) for module in modules)
        return [(names[id(x)], m) for x, m in pairs if id(x) in names and cast(Tensor, x).dim() > 1]

    def _list_entry_weights(self, block: str) -> list[str]:
        """Return those of the layers through which inputs enter `block`, or else of its first."""
        layers, ids = self._list_layer_weights([block]), self._input_log.data_flow.entry_weight_ids
        names = [name for name, layer in layers if not isinstance(layer, nn.Embedding)]
        return [name for name in names if id(self._binding.tensors[name]) in ids] or names[:1]

    def _find_entry_without_gradient(self, blocks: Collection[str]) -> str | None:
        """Return one only if no table or other first layer of `blocks` may have read data."""
        log, tensors = self._gradient_log, self._binding.tensors
        layers = self._list_layer_weights(blocks)
        if any(isinstance(layer, nn.Embedding | nn.EmbeddingBag) for _, layer in layers):
            return None
        parameters = (name for block in blocks for name in self.classifier.list_parameters(block))
        matrices = {name for name in parameters if tensors[name].ndim > 1}
        zero_names = {x for x in matrices if log.get_gradient(tensors[x]) is Gradient.ZERO}
        if not zero_names or log.step_count < MIN_STEPS_WITHOUT_GRADIENT:
            return None
        first_ids = self._input_log.data_flow.first_weight_ids.union(
            *(flow.first_weight_ids for flow in self._script_flows)
        )
        if any(id(tensors[name]) in first_ids for name in matrices - zero_names):
            return None
        entries = map(self._list_entry_weights, blocks)
        return next((names[0] for names in entries if names and zero_names.issuperset(names)), None)

    def _find_weight_with_fixed_input(self, block: str) -> str | None:
        entry_names = self._list_entry_weights(block)
        entry_names = [x for x in entry_names if self.classifier.has_trained([x])] or entry_names
        tensors = self._binding.tensors
        is_fixed = all(_has_fixed_input(self._read_reference(x), tensors[x]) for x in entry_names)
        return entry_names[0] if entry_names and is_fixed else None

    def _has_trained_weight(self, block: str, weight_ids: Collection[int]) -> bool:
        names, tensors = self.classifier.list_parameters(block), self._binding.tensors
        return self.classifier.has_trained(x for x in names if id(tensors[x]) in weight_ids)

    def _list_related_blocks(self, block: str) -> set[str]:
        return {block}.union(*map(self._list_modality_blocks, self._modalities[block]))

    def _find_fixed_input(self, block: str) -> str | None:
        kinds = self._input_log.blocks[block].input_kinds
        if kinds == {InputKind.ZERO} and self._is_recorded(block):
            return "its input was zero"
        if kinds and (modality := self._find_placeholder(block, InputKind.UNIFORM_ACTIVATION)):
            return f"every example had the same input for the modality {modality!r}"
        return None

    def _find_noise_source(self, block: str) -> str | None:
        """Return a block whose dropout may explain all variation in a modality of `block`."""
        modality = self._find_placeholder(block, InputKind.DATA)
        for source in self._list_modality_blocks(modality) if modality else ():
            calls, tensors = self._input_log.blocks[source], self._binding.block_tensors
            if calls.adds_noise and max(calls.input_kinds) < InputKind.ACTIVATION:
                # A frozen block's output has no gradient function, and so looks like data.
                is_frozen = not any(tensor.requires_grad for tensor in tensors[source].values())
                if is_frozen or self._find_placeholder(block, InputKind.ACTIVATION):
                    return source
        return None

    def _list_modality_blocks(self, modality: str) -> list[str]:
        return [block for block, names in self._modalities.items() if names == (modality,)]

    def _find_placeholder(self, block: str, max_kind: InputKind) -> str | None:
        """Return a modality of `block` that had a fixed input, and no input above `max_kind`."""
        # A fixed input that is not zero stands for a missing one only beside another's data.
        has_data = any(InputKind.DATA in x.input_kinds for x in self._input_log.blocks.values())
        max_fixed_kind = InputKind.PLACEHOLDER if has_data else InputKind.ZERO_INDEXES
        for modality in self._modalities[block]:
            blocks = self._list_modality_blocks(modality)
            records = [self._input_log.blocks[name] for name in blocks]
            kinds = {kind for calls in records for kind in calls.input_kinds}
            modules = (module for calls in records for module in calls.modules.values())
            if (
                kinds
                and min(kinds) <= max_fixed_kind
                and max(kinds) <= max_kind
                # A table alone, with a fixed index, is a learned vector such as a modality token.
                and not all(isinstance(module, nn.Embedding) for module in modules)
                and all(map(self._is_recorded, set(blocks) & self._binding.shared_blocks))
            ):
                return modality
        return None

    def _is_recorded(self, block: str, operand_ids: Collection[int] = ()) -> bool:
        """Return whether each trained parameter is in a called module or in `operand_ids`."""
        modules = self._input_log.blocks[block].modules.values()
        ids = {id(parameter) for module in modules for parameter in module.parameters()}
        ids.update(operand_ids)
        names, tensors = self.classifier.list_parameters(block), self._binding.tensors
        other_names = (name for name in names if id(tensors[name]) not in ids)
        return self._input_log.is_complete(block) and not self.classifier.has_trained(other_names)

    def _is_unused_with_masters(self, block: str) -> bool:
        """Momentum moves unused masters, and an exit lacks the gradients of other ranks' ones."""
        log, tensors = self._input_log, self._binding.tensors
        if log.blocks[block].modules or log.has_compiled_calls or log.script_calls:
            return False
        parameters = (tensors[name] for name in self.classifier.list_parameters(block))
        trainable, gradients = [x for x in parameters if x.requires_grad], self._gradient_log
        if not (trainable and all(map(gradients.has_master, trainable)) and log.is_complete(block)):
            return False
        kinds = set(map(gradients.get_gradient, trainable))
        if Gradient.NONZERO in kinds:
            return False
        # Other parameters may be used without a call of their module.
        layers = self._list_layer_weights([block])
        layer_types: tuple[type, ...] = nn.Linear, _ConvNd
        if Gradient.UNKNOWN in kinds:  # known gradients show a table's edit, as of a codebook
            layer_types += nn.Embedding, nn.EmbeddingBag
        return any(isinstance(layer, layer_types) for _, layer in layers)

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
        if not weight_names:
            return None
        matrices = [name for name in classifier.list_parameters(block) if tensors[name].ndim > 1]
        if len(weight_names) > 1 and not classifier.has_changed(matrices):
            return None  # after a trained bias the input is not zero, so only biases were optimized
        is_small = all(tensors[name].numel() < MIN_DECAY_BITS for name in weight_names)
        if is_small and all(classifier.has_trained([name]) for name in matrices):
            return None  # a short scale alone may be unchanged by chance
        return f"trained without a gradient for {weight_names[0]!r}, as with zero input"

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
        return tensors[weight].requires_grad and self._has_trained_bias_only(weight, bias)

    def _has_trained_bias_only(self, weight: str, bias: str) -> bool:
        """Decide by values. Neither rounding nor decay may have hidden a step of the weight."""
        classifier, tensors = self.classifier, self._binding.tensors
        kind, is_scale = classifier.get_change(weight).kind, tensors[weight].ndim == 1
        if not kind < ChangeKind.POSSIBLE_DECAY <= classifier.get_change(bias).kind:
            return False
        is_half = tensors[weight].itemsize < 4
        if is_half if is_scale else classifier.has_trained([weight]):
            return False  # in 16 bits, a norm layer's values near 1 resolve few steps
        old, old_bias = (self._read_reference(name).to(tensors[name]) for name in (weight, bias))
        old, new = old.detach().float(), tensors[weight].detach().float()
        if kind is ChangeKind.NORMALIZED_DECAY:  # the gradient outweighed a similar decay
            return bool(2 * old_bias.abs().mean() > old.abs().mean())
        rate = (((old - new) * old).sum() / old.square().sum()).nan_to_num()
        residual = (old - new - rate * old).abs().mean()
        magnitude = 4 * old.abs().min() if is_half else MIN_BIAS_STEP_RATIO * old.abs().mean()
        resolution = torch.finfo(tensors[weight].dtype).eps * magnitude
        bias_step = (tensors[bias].detach() - old_bias).abs().mean()
        if is_scale and (old - new).abs().mean() > bias_step:
            return False  # equal values decay proportionally under Adam with L2, too
        return bool(bias_step > MIN_BIAS_STEP_RATIO * residual + resolution)


def _has_fixed_input(reference: Tensor, weight: Tensor) -> bool:
    """The first columns exclude most data quickly, but may belong to an image's constant border."""
    old, new = (x.detach()[:64].flatten(1) for x in (reference, weight))
    return all(_has_uniform_rows(old[:, :end].cpu(), new[:, :end].cpu()) for end in (256, None))


def _has_uniform_rows(old: Tensor, new: Tensor) -> bool:
    """Return whether each row of the change has one magnitude, apart from weight decay.

    So it is with any fixed input under Adam, and with a blank one under every optimizer. Data under
    Adam can give all elements one magnitude, but not each row its own.
    """
    if min(new.shape) < MIN_FIXED_INPUT_SIZE or new.itemsize < 4:
        return False
    old = old.to(new).double()
    change = new.double() - old
    signs = change[change.norm(dim=1).argmax()].sign()
    centered_change, centered_old = (x - x.mean(1, True) for x in (change * signs, old * signs))
    rate = ((centered_change * centered_old).sum() / centered_old.square().sum()).nan_to_num()
    steps = (change - rate * old) * signs
    magnitudes = steps.mean(1).abs()
    magnitudes = magnitudes[magnitudes > magnitudes.max() / 100]  # other units are inactive
    residual = (centered_change - rate * centered_old).norm()
    return (
        len(magnitudes) > 2
        and bool(signs.all())
        and bool(residual < MAX_FIXED_INPUT_ERROR * steps.norm())
        and bool(magnitudes.std() > magnitudes.mean() / 20)
    )


def _has_zero_variance(reference: Tensor, running_variance: Tensor) -> bool:
    """Return whether every channel shrank by one factor, as it does if batches have no variance."""
    if running_variance.numel() < 2 or running_variance.itemsize < 4:
        return False  # in 16 bits, real variances that are similar look proportional too
    old, new = reference.to(running_variance), running_variance.detach()
    factor = float(new.sum() / old.sum())
    return factor < 0.999 and torch.allclose(new, factor * old, rtol=1e-5, atol=1e-10)
