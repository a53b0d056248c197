"""Frozen, quantized parameters, such as the base model of QLoRA. They are never loaded or sent."""

from collections.abc import Collection, Iterator, Mapping
from importlib import import_module
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import get_dtype, is_quantized_dtype
from blockfed.model.layout import Layout
from blockfed.model.schema import Schema, format_names
from blockfed.torch.tensors.arrays import FLOAT8_DTYPES, convert_to_tensor

MAX_QUANTIZATION_ERROR = 0.5  # relative; that of NF4 is about 0.1, and of unrelated weights 1.4


def is_quantized_tensor(tensor: Tensor) -> bool:
    """Recognize float8 and packed dtypes, bitsandbytes' classes, and wrappers such as torchao's."""
    if tensor.requires_grad:
        return False
    is_wrapper = hasattr(tensor, "__tensor_flatten__") and not hasattr(tensor, "device_mesh")
    is_packed = hasattr(tensor, "quant_state") or hasattr(tensor, "SCB")
    return is_wrapper or is_packed or is_quantized_dtype(str(tensor.dtype))


def is_float8_tensor(tensor: Tensor) -> bool:
    """Recognize the quantized tensors that the frozen base can store."""
    return tensor.dtype in FLOAT8_DTYPES and type(tensor.data) is Tensor


def validate_quantized_tensors(
    model: torch.nn.Module, tensors: Mapping[str, Tensor], arrays: Mapping[str, NDArray[Any]]
) -> None:
    """Raise unless each of `tensors` is a quantization of its array, if it has one."""
    if not (names := tensors.keys() & arrays.keys()):
        return
    layers = {id(value): layer for layer in model.modules() for value in layer.parameters(False)}

    def is_different(name: str) -> bool:
        try:
            values = _dequantize_tensor(tensors[name], layers.get(id(tensors[name])))
        except NotImplementedError:
            raise ConfigurationError(
                f"tensor {name!r} has dtype {tensors[name].dtype}, which PyTorch cannot compare "
                "with the federation's values; join with an unquantized module"
            ) from None
        expected = convert_to_tensor(arrays[name]).to(values.device).float()
        return values.shape != expected.shape or bool(
            torch.dist(values.float(), expected) > MAX_QUANTIZATION_ERROR * expected.norm()
        )

    if different_names := list(filter(is_different, names)):
        raise ConfigurationError(
            f"the quantized tensors {format_names(different_names)} differ from the federation's "
            "by more than a quantization error, and cannot be loaded; quantize the weights that "
            "`blockfed fetch` writes, or join with an unquantized module"
        )


def _dequantize_tensor(tensor: Any, layer: Any) -> Any:
    if getattr(tensor, "quant_state", None) is not None:
        layer.state_dict()  # undoes the repacking for inference on a CPU
        functional = import_module("bitsandbytes.functional")
        return functional.dequantize_4bit(tensor.data, tensor.quant_state)
    if hasattr(tensor, "SCB") and not tensor.is_floating_point():
        scales = layer.state.SCB if tensor.SCB is None else tensor.SCB  # moved by the first call
        return tensor.data * scales[:, None] / 127
    return tensor.float() if type(tensor.data) is Tensor else tensor.dequantize()


class UnchangedArrays(Mapping[str, NDArray[Any]]):
    """The values of `base` for `names`, whose deltas are zero. Each access reads its file."""

    def __init__(self, schema: Schema, base: Version, names: Collection[str]) -> None:
        self._layout = Layout(schema)
        self._base = base
        self._tensors = {name: schema.tensors[name] for name in names}

    def __getitem__(self, name: str) -> NDArray[Any]:
        tensor = self._tensors[name]
        values = np.empty(tensor.element_count, get_dtype(tensor.dtype))
        for chunk in self._layout.blocks[tensor.block].trainable_chunks:
            for piece in (piece for piece in chunk.slices if piece.name == name):
                values[piece.start : piece.stop] = self._base.read_values(chunk)[piece.chunk_range]
        return values.reshape(tensor.shape)

    def __iter__(self) -> Iterator[str]:
        return iter(self._tensors)

    def __len__(self) -> int:
        return len(self._tensors)
