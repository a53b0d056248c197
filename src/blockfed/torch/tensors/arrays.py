"""Conversions between PyTorch tensors and NumPy arrays. CPU memory is shared, not copied."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from blockfed.model.dtypes import FLOAT8_NAMES, NUMPY_NAMES, get_dtype, is_bfloat16

INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}  # by item size
FLOAT8_DTYPES = {getattr(torch, numpy_name): name for name, numpy_name in FLOAT8_NAMES.items()}


def convert_to_tensor(array: NDArray[Any]) -> torch.Tensor:
    if is_bfloat16(array.dtype):
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    if (name := array.dtype.type.__name__) in FLOAT8_NAMES.values():
        return torch.from_numpy(array.view(np.int8)).view(getattr(torch, name))
    return torch.from_numpy(array)


def convert_to_array(tensor: torch.Tensor) -> NDArray[Any]:
    tensor = tensor.detach().cpu()
    if tensor.dtype == torch.bfloat16:
        return tensor.view(torch.int16).numpy().view(get_dtype("BF16"))
    if name := FLOAT8_DTYPES.get(tensor.dtype):
        return tensor.view(torch.int8).numpy().view(get_dtype(name))
    return tensor.numpy()


def get_local_values(tensor: torch.Tensor) -> torch.Tensor:
    """Return a detached alias of `tensor`, or of this rank's shard if it is a DTensor."""
    values = tensor.detach()
    return values.to_local() if hasattr(values, "to_local") else values


def copy_to_host(tensors: Sequence[torch.Tensor]) -> Sequence[torch.Tensor]:
    """Read tensors of one shape with a single transfer, because each one blocks on the device."""
    if all(tensor.is_cpu for tensor in tensors):
        return tensors
    return torch.stack([tensor.to(tensors[0].device) for tensor in tensors]).cpu().unbind()


def synchronize_devices(tensors: Iterable[torch.Tensor]) -> None:
    for device in {tensor.device for tensor in tensors if tensor.is_cuda}:
        torch.cuda.synchronize(device)


def compute_checksum(tensor: torch.Tensor) -> torch.Tensor:
    """An integer sum is the same on every device."""
    values = tensor.detach().resolve_conj().resolve_neg()
    values = torch.view_as_real(values) if values.is_complex() else values
    dtype = INTEGER_DTYPES[values.itemsize]
    return values.view(dtype).sum(dtype=dtype)


def get_dtype_name(dtype: torch.dtype) -> str:
    """Return the safetensors name of `dtype`, or PyTorch's name if blockfed does not support it."""
    names = {f"torch.{numpy_name}": name for name, numpy_name in NUMPY_NAMES.items()}
    return names.get(str(dtype), str(dtype))
