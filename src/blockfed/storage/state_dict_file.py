"""Reads a state dict that `torch.save` wrote, without running code from the file."""

import pickle
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast

from numpy.typing import NDArray

from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import NUMPY_NAMES, get_dtype
from blockfed.model.schema import TensorHeader, format_names

ZIP_MAGIC = b"PK\x03\x04"
PICKLE_MAGIC = b"\x80"
MIN_TORCH_VERSION = "2.10"  # before it, a file can bypass weights_only (CVE-2026-24747)
STATE_DICT_KEYS = ("state_dict", "model_state_dict", "model")  # in a training checkpoint


def is_state_dict_file(path: Path) -> bool:
    prefix = _read_prefix(path)
    # A safetensors file starts with an arbitrary 8-byte size, and then with a JSON object.
    return prefix.startswith((ZIP_MAGIC, PICKLE_MAGIC)) and prefix[8:] != b"{"


class StateDictFile:
    """A state dict's tensors. Those of a ZIP file, which is the default format, are mapped."""

    def __init__(self, path: Path) -> None:
        self.metadata: dict[str, str] = {}
        self.headers: dict[str, TensorHeader] = {}
        self._tensors = _load_state_dict(path)
        dtype_names = {f"torch.{numpy_name}": name for name, numpy_name in NUMPY_NAMES.items()}
        for name, tensor in self._tensors.items():
            is_dense = str(tensor.layout) == "torch.strided" and not tensor.is_meta
            if str(tensor.dtype) not in dtype_names or not is_dense:
                raise ConfigurationError(
                    f"tensor {name!r} of {path} is unsupported: it has dtype {tensor.dtype}, "
                    f"layout {tensor.layout} and device {tensor.device}"
                )
            self.headers[name] = TensorHeader(
                dtype=dtype_names[str(tensor.dtype)], shape=tuple(tensor.shape)
            )
            self._tensors[name] = tensor.detach().contiguous()

    def __getitem__(self, name: str) -> NDArray[Any]:
        import torch

        tensor, dtype = self._tensors[name], get_dtype(self.headers[name].dtype)
        if tensor.dtype == torch.bfloat16:
            tensor = tensor.view(torch.int16)
        return cast(NDArray[Any], tensor.numpy().view(dtype))


def _read_prefix(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(9)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None


def _load_state_dict(path: Path) -> dict[str, Any]:
    requirement = f"reading the state dict {path} needs torch {MIN_TORCH_VERSION} or later"
    try:
        import torch
    except ImportError:
        raise ConfigurationError(f"{requirement}; install blockfed[torch]") from None
    if torch.__version__ < MIN_TORCH_VERSION:  # TorchVersion compares by release
        raise ConfigurationError(
            f"{requirement}, because a file can run code in {torch.__version__} (CVE-2026-24747); "
            "upgrade torch, or write the tensors with safetensors.torch.save_file"
        )
    is_zip = _read_prefix(path).startswith(ZIP_MAGIC)
    try:
        content = torch.load(path, map_location="cpu", weights_only=True, mmap=is_zip)
    except Exception as error:  # the type depends on where the file is corrupt
        is_refused = isinstance(error, pickle.UnpicklingError)
        cause = "it holds other objects than tensors" if is_refused else str(error).split("\n")[0]
        if is_refused and not is_zip:
            cause += ", or has the format from before torch 1.6, which torch 2.16 refuses"
        raise ConfigurationError(
            f"cannot read {path} as a state dict: {cause}; "
            "write it with torch.save(model.state_dict(), path)"
        ) from None

    def is_state_dict(value: object) -> bool:
        return (
            isinstance(value, Mapping)
            and bool(value)
            and all(isinstance(k, str) and isinstance(v, torch.Tensor) for k, v in value.items())
        )

    if is_state_dict(content):
        return dict(content)
    entries = content if isinstance(content, Mapping) else {}
    keys = [key for key, value in entries.items() if is_state_dict(value)]
    if len(keys) == 1 and keys[0] in STATE_DICT_KEYS:
        return dict(content[keys[0]])
    other_keys = [str(key) for key, value in entries.items() if not isinstance(value, torch.Tensor)]
    raise ConfigurationError(
        f"{path} is not one state dict: it holds a {type(content).__name__}"
        + (f" whose entries {format_names(other_keys)} are not tensors" if other_keys else "")
        + "; write it with torch.save(model.state_dict(), path)"
    )
