"""Predicates on the arguments and results of module calls."""

import sys
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import Tensor

from blockfed.torch.tensors.arrays import FLOAT8_DTYPES

MAX_CHANNEL_COUNT = 4  # of a blank image, which has one value in each
# PyTorch or NumPy cannot compare the values of other dtypes, such as `complex32` and packed ones.
READABLE_DTYPES = {
    *(torch.bool, torch.int8, torch.int16, torch.int32, torch.int64),
    *(torch.uint8, torch.uint16, torch.uint32, torch.uint64),
    *(torch.float16, torch.bfloat16, torch.float32, torch.float64, *FLOAT8_DTYPES),
    *(torch.complex64, torch.complex128),
}


def is_data(value: Any) -> bool:
    return not is_readable(value) or not (
        value.requires_grad or is_uniform(value) or not value.any()
    )


def get_base(value: Tensor) -> Tensor:
    return value if value._base is None else value._base


def is_uniform(value: Tensor) -> bool:
    return value.ndim > 0 and len(value) > 1 and torch.equal(value, value[:1].expand_as(value))


def collapse_axes(value: Tensor) -> Tensor:
    """Keep one slice of each axis along which `value` is constant, so that sizes may differ."""
    value = value.as_subclass(Tensor)  # MONAI's tensors raise for a slice of their batch axis
    for axis in range(value.ndim):
        first_slice = value.narrow(axis, 0, 1)
        if value.shape[axis] > 1 and torch.equal(value, first_slice.expand_as(value)):
            value = first_slice
    return value


def is_blank(value: Tensor, pattern: Tensor) -> bool:
    """`pattern` is the result of `collapse_axes(value)`."""
    return pattern.numel() <= MAX_CHANNEL_COUNT < value.numel()


def is_readable(value: Any) -> bool:
    """Return whether `value` is a dense tensor with values, outside `vmap` and tracing."""
    return (
        isinstance(value, Tensor)
        and not (torch._C._are_functorch_transforms_active() or torch.jit.is_tracing())  # type: ignore[attr-defined,no-untyped-call]
        and type(value).__torch_dispatch__ is Tensor.__torch_dispatch__
        and value.dtype in READABLE_DTYPES
        and value.layout == torch.strided
        and not (value.is_nested or value.is_meta or value.is_quantized)
    )


def describe_structure(value: Any) -> object:
    """Return the keys, lengths and options in `value`, which may select a module's branches."""
    if isinstance(value, Mapping | list | tuple):
        items = value.items() if isinstance(value, Mapping) else value
        return tuple(map(describe_structure, items))
    return value if isinstance(value, int | str) else type(value)


def remove_output_caches(inputs: list[Any]) -> list[Any]:
    """Omit a Transformers cache that, after a decoder's call, holds only that call's positions."""
    cache_type = getattr(sys.modules.get("transformers.cache_utils"), "DynamicCache", None)
    if not (inputs and is_readable(inputs[0]) and inputs[0].ndim > 1):
        return inputs
    # An attention mask also covers the positions that the cache had before the call.
    sequences = [inputs[0], *(x for x in inputs if is_readable(x) and x.ndim in (2, 3))]
    position_count = min(x.shape[1] for x in sequences)
    return [
        x for x in inputs if type(x) is not cache_type or _get_cache_length(x) != position_count
    ]


def _get_cache_length(cache: Any) -> int | None:
    try:
        return int(cache.get_seq_length())
    except Exception:  # a layer type without a length must not fail the forward pass
        return None


def flatten_values(value: Any) -> Iterator[Any]:
    """Yield the leaves of `value`, except flags and omitted arguments."""
    if isinstance(value, Mapping | list | tuple):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from flatten_values(item)
    elif not isinstance(value, bool | None):
        yield value
