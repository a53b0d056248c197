"""Reads a state dict that `torch.save` wrote, without running code from the file."""

import io
import pickle
import re
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import Any, cast

from numpy.typing import NDArray

from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import FLOAT8_NAMES, NUMPY_NAMES, describe_unsupported_dtype, get_dtype
from blockfed.model.schema import TensorHeader, format_names, is_extra_state
from blockfed.storage.overlaps import find_overlaps, get_view_key
from blockfed.storage.rank_files import GATHER_REMEDY

ZIP_MAGIC = b"PK\x03\x04"
PICKLE_MAGIC = b"\x80"
MIN_TORCH_VERSION = "2.10"  # before it, a file can bypass weights_only (CVE-2026-24747)
STATE_DICT_KEYS = ("state_dict", "model_state_dict", "model")  # in a training checkpoint
SAVE_REMEDY = (
    "write it with "
    "torch.save({k: v for k, v in model.state_dict().items() if torch.is_tensor(v)}, path)"
)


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
            if hasattr(tensor, "device_mesh"):
                raise ConfigurationError(
                    f"tensor {name!r} of {path} is one rank's shard (DTensor); {GATHER_REMEDY}"
                )
            is_dense = str(tensor.layout) == "torch.strided" and not tensor.is_nested
            if not is_dense or tensor.is_meta or hasattr(tensor, "__tensor_flatten__"):
                raise ConfigurationError(
                    f"tensor {name!r} of {path} is unsupported: it is a {type(tensor).__name__} "
                    f"with layout {tensor.layout} on device {tensor.device}; save its values as "
                    "a dense torch.Tensor"
                )
            self.headers[name] = TensorHeader(
                dtype=dtype_names.get(str(tensor.dtype), str(tensor.dtype)),
                shape=tuple(tensor.shape),
            )
        self.overlaps = find_overlaps(self._tensors)
        groups = defaultdict(list)
        for name, tensor in self._tensors.items():
            if tensor.numel():
                groups[get_view_key(tensor)].append(name)
        self.ties = [names for names in groups.values() if len(names) > 1]

    def __getitem__(self, name: str) -> NDArray[Any]:
        import torch

        if (dtype_name := self.headers[name].dtype) not in NUMPY_NAMES:
            raise ConfigurationError(describe_unsupported_dtype(name, dtype_name))
        tensor = self._tensors[name].detach().resolve_conj().resolve_neg().contiguous()
        self._tensors[name], dtype = tensor, get_dtype(dtype_name)  # each chunk reads it again
        if tensor.dtype == torch.bfloat16:
            tensor = tensor.view(torch.int16)
        elif dtype_name in FLOAT8_NAMES:
            tensor = tensor.view(torch.int8)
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
        with torch.serialization.safe_globals([io.BytesIO, bytes]):  # as extra state
            content = torch.load(path, map_location="cpu", weights_only=True, mmap=is_zip)
    except Exception as error:  # the type depends on where the file is corrupt
        if re.search(r"torch\.distributed|DTensor", str(error)):
            raise ConfigurationError(
                f"{path} has one rank's shards of distributed tensors (DTensor or ShardedTensor); "
                f"{GATHER_REMEDY}"
            ) from None
        is_refused = isinstance(error, pickle.UnpicklingError)
        cause = "it holds other objects than tensors" if is_refused else str(error).split("\n")[0]
        if is_refused and not is_zip:
            cause += ", or has the format from before torch 1.6, which torch 2.16 refuses"
        raise ConfigurationError(
            f"cannot read {path} as a state dict: {cause}; {SAVE_REMEDY}"
        ) from None

    def select_tensors(value: object) -> dict[str, Any]:
        """Return the tensors of `value`, or none if it is not a state dict."""
        if not isinstance(value, Mapping) or not all(isinstance(key, str) for key in value):
            return {}
        tensors = {key: entry for key, entry in value.items() if isinstance(entry, torch.Tensor)}
        return tensors if all(map(is_extra_state, value.keys() - tensors.keys())) else {}

    if tensors := select_tensors(content):
        return tensors
    entries = content if isinstance(content, Mapping) else {}
    keys = [key for key, value in entries.items() if select_tensors(value)]
    if len(keys) == 1 and keys[0] in STATE_DICT_KEYS:
        return select_tensors(content[keys[0]])
    other_keys = [str(key) for key, value in entries.items() if not isinstance(value, torch.Tensor)]
    raise ConfigurationError(
        f"{path} is not one state dict: it holds a {type(content).__name__}"
        + (f" whose entries {format_names(other_keys)} are not tensors" if other_keys else "")
        + f"; {SAVE_REMEDY}"
    )
