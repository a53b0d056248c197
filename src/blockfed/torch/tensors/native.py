"""The optional C kernels for host tensors. See journal/step-rate.md."""

import ctypes

import torch
from torch import Tensor, nn

try:
    from xxhash import _xxhash  # type: ignore[attr-defined]

    from blockfed.torch.tensors import _host_kernels

    _library = ctypes.CDLL(_xxhash.__file__)
    _function = getattr(_library, "XXH3_64bits_dispatch", _library.XXH3_64bits)
except (ImportError, AttributeError, OSError):  # no C compiler, or xxhash hides its C interface
    IS_NATIVE = False
else:
    IS_NATIVE, kernels = True, _host_kernels
    XXH3_ADDRESS = ctypes.cast(_function, ctypes.c_void_p).value or 0

PLAIN_TYPES = (nn.Parameter, Tensor)


def is_native_input(tensor: Tensor) -> bool:
    """Return whether `data_ptr` and the strides locate its real values. FSDP2 frees storages."""
    is_host = IS_NATIVE and type(tensor) in PLAIN_TYPES and tensor.is_cpu
    is_dense = is_host and tensor.layout == torch.strided and not tensor.is_nested
    return is_dense and not tensor.is_neg() and tensor.untyped_storage().data_ptr() != 0
