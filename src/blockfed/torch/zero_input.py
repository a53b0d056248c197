"""Finds the blocks that were given zeros in place of a missing modality.

`InputLog` has seen the zeros of an eager call. Otherwise the values must show them.
A layer's weight gradient is a product with its input, and its bias gradient is not. With zero
input, the first layer's bias trains and its weight does not, and the first batch norm measures a
variance of 0. Later layers read a nonzero constant and train, so the question is whether any
trained layer has another input.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from enum import Enum, auto

import torch
from torch import Tensor, nn

from blockfed.model.schema import TensorKind
from blockfed.torch.changes import HALF_DTYPES, ChangeKind, classify_change, has_zero_variance
from blockfed.torch.comparison import CONCLUSIVE_DECAY_BITS, Comparison
from blockfed.torch.inputs import InputLog

# Parts of the names of tables whose indexes are not the block's input.
AUXILIARY_TABLE_NAMES = ("pos", "type")
# The share of a weight's squared change along its bias's change, which a constant input makes 1.
MIN_CONSTANT_INPUT_SHARE = 0.6


class _Input(Enum):
    UNKNOWN = auto()
    ZERO = auto()
    NONZERO = auto()


@dataclass
class _Layer:
    """The tensors that one module owns in one block, by their names in the schema."""

    path: str
    module: nn.Module
    weight: str | None
    bias: str | None
    variance: str | None
    input_width: int = 0  # both are 0 without a weight matrix
    output_width: int = 0


class InputAnalysis:
    def __init__(self, comparison: Comparison, input_log: InputLog) -> None:
        self._input_log = input_log
        self._comparison = comparison
        self._tensors = comparison.binding.tensors
        self._modules = dict(comparison.binding.model.named_modules())
        self._layers: dict[str, list[_Layer]] = defaultdict(list)  # by block, in module order
        self._index_layers()
        self._zero_input_ids = self._find_zero_input_modules()

    def find_zero_input_blocks(self, blocks: Collection[str]) -> dict[str, bool | None]:
        """Return, for each of `blocks`, whether it saw no data, or None if that is undecidable."""
        results = {block: self._has_zero_input(block) for block in blocks}
        configs = [config for config in self._comparison.binding.schema.blocks if config.modalities]
        for source in configs:
            if len(source.modalities) == 1 and results.get(source.name):
                followers = {
                    config.name: self._follows_block(config.name, source.name)
                    for config in configs
                    if source.modalities[0] in config.modalities
                    if config.name in blocks and not results[config.name]
                }
                # A block may follow a second input of the modality, and not `source`.
                if any(self._reads_data(block, source.name) for block in followers):
                    followers = {block: self._reads_constant(block) for block in followers}
                results |= followers
        return results

    def _find_zero_input_modules(self) -> set[int]:
        """Return the IDs of the modules that were called on zeros only, and of their submodules."""
        # The gradient of a matrix that saw zeros only is from a call that was not recorded.
        contradicted_ids = {
            id(layer.module)
            for layers in self._layers.values()
            for layer in layers
            if layer.weight and layer.input_width and self._input_log.has_zero_input(layer.module)
            if isinstance(layer.module, nn.Linear) or self._is_convolution(layer)
            if self._comparison.has_applied_gradient(layer.weight)
        }
        zero_input_ids: set[int] = set()
        for path, module in self._modules.items():
            if self._input_log.has_zero_input(module) and not _is_auxiliary_table(path, module):
                module_ids = set(map(id, module.modules()))
                if module_ids.isdisjoint(contradicted_ids):
                    zero_input_ids |= module_ids
        return zero_input_ids

    def _has_zero_input(self, block: str) -> bool | None:
        layers = self._layers[block]
        if layers and all(id(layer.module) in self._zero_input_ids for layer in layers):
            return True
        # Momentum from earlier rounds moves the first weight, but not the variance of its output.
        inputs = [_Input.ZERO] if self._has_constant_output(layers) else []
        has_untrained_matrix, is_undecidable = False, False
        for index, layer in enumerate(layers[len(inputs) :], len(inputs)):
            inputs.append(self._classify_input(layer, has_untrained_matrix))
            if layer.weight and layer.input_width and self._tensors[layer.weight].requires_grad:
                has_untrained_matrix = True
            if inputs[-1] is _Input.NONZERO:
                if _Input.ZERO not in inputs:
                    return False
                is_downstream = self._is_downstream(layer, layers[:index])
                if is_downstream is False:
                    return False
                is_undecidable |= is_downstream is None
        if _Input.ZERO not in inputs or self._is_bias_tuning(layers, inputs):
            return False
        return None if is_undecidable else True

    def _has_constant_output(self, layers: Sequence[_Layer]) -> bool:
        """Return whether the first layer is followed by a batch norm that measured no variance."""
        if len(layers) < 2 or layers[1].variance is None:
            return False
        is_connected = len(self._tensors[layers[1].variance]) == layers[0].output_width
        has_gradient = layers[0].weight and self._comparison.has_applied_gradient(layers[0].weight)
        return is_connected and not has_gradient and self._has_zero_variance(layers[1])

    def _has_zero_variance(self, layer: _Layer) -> bool:
        assert layer.variance is not None
        reference = self._comparison.read_reference(layer.variance)
        momentum = getattr(layer.module, "momentum", None)
        return has_zero_variance(reference, self._tensors[layer.variance], momentum)

    def _classify_input(self, layer: _Layer, follows_untrained_matrix: bool) -> _Input:
        comparison = self._comparison
        if id(layer.module) in self._zero_input_ids:
            return _Input.ZERO
        if layer.variance and comparison.has_changed([layer.variance]):
            return _Input.ZERO if self._has_zero_variance(layer) else _Input.NONZERO
        if layer.weight is None:
            return _Input.UNKNOWN
        if isinstance(layer.module, nn.Embedding):
            return self._classify_indexes(layer, layer.weight)
        if comparison.has_applied_gradient(layer.weight):
            return _Input.NONZERO if layer.input_width else _Input.UNKNOWN
        if self._has_bias_gradient_only(layer):
            return _Input.ZERO
        if not layer.input_width:
            is_untrained = self._is_scale_untrained(layer, follows_untrained_matrix)
        elif comparison.has_trained([layer.weight]) is not False:
            return _Input.NONZERO
        else:
            is_untrained = self._is_matrix_untrained(layer)
        if not (is_untrained and layer.bias and self._tensors[layer.weight].requires_grad):
            return _Input.UNKNOWN
        if comparison.has_gradient([layer.weight]):  # the optimizer omits the weight
            return _Input.NONZERO
        return _Input.ZERO if comparison.has_trained([layer.bias]) else _Input.UNKNOWN

    def _has_bias_gradient_only(self, layer: _Layer) -> bool:
        comparison = self._comparison
        return bool(
            layer.weight
            and layer.bias
            and comparison.has_applied_gradient(layer.bias)
            and comparison.has_applied_gradient(layer.weight) is False
            and not comparison.has_trained([layer.weight])
        )

    def _is_matrix_untrained(self, layer: _Layer) -> bool:
        """If both decayed alike, the layer had no gradient at all, whatever its input."""
        if layer.weight is None or layer.bias is None:
            return False
        get_change, weight = self._comparison.get_change, self._tensors[layer.weight].detach()
        if get_change(layer.bias).kind <= get_change(layer.weight).kind:
            return False
        # Rounding may have absorbed the matrix's steps, unless its smallest elements resolve them.
        resolution = 4 * torch.finfo(weight.dtype).eps * weight.abs().min()
        return bool(self._compute_delta(layer.bias).abs().max() > resolution)

    def _is_scale_untrained(self, layer: _Layer, follows_untrained_matrix: bool) -> bool:
        """A norm layer's scale starts with equal values, whose decay is little evidence."""
        if layer.weight is None or layer.bias is None:
            return False
        weight_kind = self._comparison.get_change(layer.weight).kind
        if weight_kind > ChangeKind.NORMALIZED_DECAY:
            return False
        if self._comparison.get_change(layer.bias).kind < ChangeKind.POSSIBLE_DECAY:
            return False
        if follows_untrained_matrix:
            return True
        scale = self._tensors[layer.weight].detach()
        shift_step = self._compute_delta(layer.bias).abs().max()
        # Near 1, rounding absorbs steps that still move a shift near 0.
        if scale.dtype in HALF_DTYPES or shift_step < 1e-5 * scale.abs().max():
            return False
        is_step_smaller = self._compute_delta(layer.weight).abs().max() < shift_step / 2
        is_exact = weight_kind <= ChangeKind.PROPORTIONAL_DECAY
        return len(scale) >= CONCLUSIVE_DECAY_BITS or (is_exact and bool(is_step_smaller))

    def _classify_indexes(self, layer: _Layer, name: str) -> _Input:
        is_auxiliary = _is_auxiliary_table(layer.path, layer.module)
        if is_auxiliary or not self._comparison.has_trained([name]):
            return _Input.UNKNOWN
        change = classify_change(self._comparison.read_reference(name)[1:], self._tensors[name][1:])
        return _Input.ZERO if change.kind <= ChangeKind.PROPORTIONAL_DECAY else _Input.NONZERO

    def _is_bias_tuning(self, layers: Sequence[_Layer], inputs: Sequence[_Input]) -> bool:
        """After a trained bias the input is not zero, so a second such layer has another cause."""
        zero_layers = [
            layer for layer, value in zip(layers, inputs, strict=True) if value is _Input.ZERO
        ]
        matrices = [layer.weight for layer in layers if layer.weight and layer.input_width]
        return (
            sum(layer.input_width > 0 for layer in zero_layers) > 1
            and not any(layer.variance for layer in zero_layers)
            and not self._comparison.has_changed(matrices)
        )

    def _is_downstream(self, layer: _Layer, earlier_layers: Sequence[_Layer]) -> bool | None:
        """Return whether `layer` reads the output of `earlier_layers`, or None if undecidable."""
        if not layer.input_width or self._are_sequential(earlier_layers[-1].path, layer.path):
            return True
        if self._input_log.has_constant_input(layer.module):
            return True
        if isinstance(layer.module, nn.Embedding):
            return False
        widths = {earlier.output_width for earlier in earlier_layers if earlier.output_width}
        if not any(layer.input_width % width == 0 for width in widths):
            return False
        if any(map(self._is_convolution, earlier_layers)):  # a second image has few channels
            return True
        has_constant_input = self._has_constant_input(layer)
        if layer.input_width in widths and layer.input_width != _get_input_width(earlier_layers):
            return True if has_constant_input else None
        return None if has_constant_input else False

    def _follows_block(self, block: str, source: str) -> bool:
        """Return False only if a trained layer of `block` is a second input of the modality."""
        first_layer = self._find_first_layer(block)
        if first_layer is None or self._reads_constant(block):
            return True
        has_input_width = first_layer.input_width == _get_input_width(self._layers[source])
        if has_input_width and not self._input_log.reads_activations(first_layer.module):
            return self._has_constant_input(first_layer) and self._is_produced(first_layer, block)
        return self._is_produced(first_layer, block)

    def _reads_constant(self, block: str) -> bool:
        layer = self._find_first_layer(block)
        return layer is not None and self._input_log.has_constant_input(layer.module)

    def _reads_data(self, block: str, source: str) -> bool:
        """Return whether `block` was called on varying values that `source` did not compute."""
        layer = self._find_first_layer(block)
        source_tensors = self._comparison.binding.block_tensors[source].values()
        return (
            layer is not None
            and any(tensor.requires_grad for tensor in source_tensors)
            and self._input_log.reads_activations(layer.module) is False
            and not self._reads_constant(block)
        )

    def _find_first_layer(self, block: str) -> _Layer | None:
        return next((layer for layer in self._layers[block] if layer.input_width), None)

    def _is_produced(self, layer: _Layer, block: str) -> bool:
        others = (other for key, group in self._layers.items() if key != block for other in group)
        widths = {other.output_width for other in others if other.output_width > 1}
        return any(layer.input_width % width == 0 for width in widths)

    def _has_constant_input(self, layer: _Layer) -> bool:
        """Return False if the weight's change has rows that are no multiples of one vector."""
        if layer.weight is None or layer.bias is None:
            return True
        delta, bias_delta = self._compute_delta(layer.weight), self._compute_delta(layer.bias)
        if len(bias_delta) != len(delta):
            return True
        projection = (bias_delta[:, None] * delta.flatten(1)).sum(0)
        total = delta.square().sum() * bias_delta.square().sum()
        return bool(projection.square().sum() >= MIN_CONSTANT_INPUT_SHARE * total)

    def _is_convolution(self, layer: _Layer) -> bool:
        return layer.weight is not None and self._tensors[layer.weight].ndim > 2

    def _are_sequential(self, first_path: str, second_path: str) -> bool:
        components = first_path.split(".")
        while components and not f"{second_path}.".startswith(f"{'.'.join(components)}."):
            components.pop()
        return isinstance(self._modules.get(".".join(components)), nn.Sequential)

    def _compute_delta(self, name: str) -> Tensor:
        current = self._tensors[name].detach()
        return current.float() - self._comparison.read_reference(name).to(current).float()

    def _index_layers(self) -> None:
        binding = self._comparison.binding
        tables = (module for module in self._modules.values() if isinstance(module, nn.Embedding))
        table_ids = {id(parameter) for table in tables for parameter in table.parameters()}
        names_by_id = {
            id(tensor): name
            for name, tensor in binding.shared_tensors.items()
            if binding.schema.tensors[name].kind is not TensorKind.CONSTANT
            or id(tensor) in table_ids
        }
        for path, module in self._modules.items():
            members = [
                *module.named_parameters(recurse=False),
                *module.named_buffers(recurse=False),
            ]
            if isinstance(children := getattr(module, "parametrizations", None), nn.Module):
                members += children.named_parameters()
            names_by_block: dict[str, dict[str, str]] = defaultdict(dict)
            for attribute, tensor in members:
                if name := names_by_id.pop(id(tensor), None):
                    names_by_block[binding.schema.tensors[name].block][attribute] = name
            for block, names in names_by_block.items():
                self._layers[block].append(self._build_layer(path, module, names))

    def _build_layer(self, path: str, module: nn.Module, names: dict[str, str]) -> _Layer:
        weights = [name for attribute, name in names.items() if "weight" in attribute]
        # Weight normalization registers a magnitude for each row before the matrix.
        weights.sort(key=lambda name: self._tensors[name].shape[1:].numel() == 1)
        biases = (name for attribute, name in names.items() if "bias" in attribute)
        layer = _Layer(
            path, module, next(iter(weights), None), next(biases, None), names.get("running_var")
        )
        if layer.weight and len(shape := self._tensors[layer.weight].shape) > 1:
            if isinstance(module, nn.Embedding):
                layer.input_width, layer.output_width = shape
            else:
                layer.input_width = getattr(module, "in_channels", shape[1])
                layer.output_width = getattr(
                    module, "out_channels", getattr(module, "hidden_size", shape[0])
                )
        return layer


def _is_auxiliary_table(path: str, module: nn.Module) -> bool:
    has_auxiliary_name = any(part in path.rpartition(".")[2] for part in AUXILIARY_TABLE_NAMES)
    return has_auxiliary_name and isinstance(module, nn.Embedding)


def _get_input_width(layers: Sequence[_Layer]) -> int:
    return next((layer.input_width for layer in layers if layer.input_width), 0)
