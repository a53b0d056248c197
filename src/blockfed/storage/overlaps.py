"""Finds PyTorch tensors that share elements. It reads addresses only, on any device."""

from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray


def find_overlaps(tensors: Mapping[str, Any]) -> list[tuple[str, str]]:
    """Return pairs of names that connect all tensors with a common element.

    Disjoint views of one storage, such as the parts of a fused projection, do not overlap.
    """
    starts = {name: tensor.data_ptr() for name, tensor in tensors.items() if tensor.numel()}
    pairs = []
    stops: dict[str, int] = {}  # of the earlier tensors that extend to the current one
    for name in sorted(filter(starts.get, starts), key=starts.__getitem__):  # a wrapper's is 0
        tensor = tensors[name]
        stops = {other: stop for other, stop in stops.items() if stop > starts[name]}
        for other in stops:
            if np.shares_memory(_view_addresses(tensors[other]), _view_addresses(tensor)):
                pairs.append((other, name))
                if get_view_key(tensors[other]) == get_view_key(tensor):
                    break  # `other` represents both, so n tied names give n - 1 pairs
        else:
            last_index = sum(
                (n - 1) * x for n, x in zip(tensor.shape, tensor.stride(), strict=True)
            )
            stops[name] = starts[name] + (last_index + 1) * tensor.itemsize
    return pairs


def get_view_key(tensor: Any) -> tuple[object, ...]:
    """Return a key that is equal for tensors that always have the same values."""
    signs = tensor.is_conj(), tensor.is_neg()
    return tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride(), signs


def _view_addresses(tensor: Any) -> NDArray[Any]:
    """The result must never be read, because the memory may be a device's."""
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{tensor.itemsize}",
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * tensor.itemsize for stride in tensor.stride()),
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))
