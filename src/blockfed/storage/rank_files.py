"""Refuses one rank's part of a distributed checkpoint, which can look like a smaller model."""

import re
from collections.abc import Collection, Mapping
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.schema import TensorHeader, format_names

GATHER_REMEDY = (
    "save the result of torch.distributed.checkpoint.state_dict.get_model_state_dict(model, "
    "options=StateDictOptions(full_state_dict=True))"
)
SHARDING_KEY = "DCP_SHARDING_INFO"  # has each tensor's offsets, but not its whole shape
_NONZERO_OFFSET = re.compile(r'"saved_offsets":\s*\[[^\]]*[1-9]')
_DEEPSPEED_NAME = re.compile(r"(.*mp_rank_\d+_|layer_\d+-.*)(model|optim)_states\.pt")
# In a file's name, as of Accelerate, vLLM and Llama, or in its directory's, as of Megatron.
_RANK_NUMBER = re.compile(
    r"(?:rank[-_]?|consolidated\.)(\d+)(?=[^/]*$)|mp_rank_(\d+(?:_\d+)*)(?=/[^/]*$)"
)
_FLAT_PARAMETER = re.compile(r"(^|\.)_?flat_param(_\d+)?$")


def validate_file_name(path: Path) -> None:
    """Raise if the name of `path`, or of a file beside it, shows that it is one rank's."""
    if path.suffix == ".distcp" or path.name == ".metadata":
        raise ConfigurationError(
            f"{path} is part of a torch.distributed.checkpoint; consolidate it with `python -m "
            f"torch.distributed.checkpoint.format_utils dcp_to_torch {path.parent} model.pt`"
        )
    if _DEEPSPEED_NAME.fullmatch(path.name):
        raise ConfigurationError(
            f"{path} is part of a distributed checkpoint of DeepSpeed; consolidate it with the "
            "checkpoint's zero_to_fp32.py, or without ZeRO, save the unpartitioned module's "
            "state dict"
        )
    if other_path := _find_other_rank(path.absolute()):
        raise ConfigurationError(
            f"{path} is one rank's file of a distributed checkpoint, as is {other_path}; merge "
            "the ranks with the converter of the library that wrote them, or if each has the "
            "whole model, copy one to a path without its rank"
        )


def validate_file_content(
    path: Path, names: Collection[str], metadata: Mapping[str, str], *, is_indexed: bool
) -> None:
    """Raise if the tensors `names` are slices. An indexed file also needs `validate_total_size`."""
    sharding = metadata.get(SHARDING_KEY)
    if sharding and (not is_indexed or _NONZERO_OFFSET.search(sharding)):
        raise _build_slices_error(path, names)
    if flat_names := list(filter(_FLAT_PARAMETER.search, names)):
        raise ConfigurationError(
            f"tensors {format_names(flat_names)} of {path} are FSDP's flat parameters; "
            f"{GATHER_REMEDY}"
        )


def validate_total_size(
    path: Path, headers: Mapping[str, TensorHeader], total_size: object
) -> None:
    """Raise unless the files that PyTorch wrote have the `total_size` of their index.

    By default every rank writes the same file, and the index counts the bytes of all ranks.
    """
    if total_size != sum(header.byte_count for header in headers.values()):
        raise _build_slices_error(path, headers)


def _build_slices_error(path: Path, names: Collection[str]) -> ConfigurationError:
    return ConfigurationError(
        f"{path} has one rank's slices of {format_names(names)}, from a distributed "
        "checkpoint; save it with HuggingFaceStorageWriter(path, save_distributed=True, "
        f"enable_consolidation=True), or {GATHER_REMEDY}"
    )


def _find_other_rank(path: Path) -> Path | None:
    """Ranks 0 and 1 must both exist, since a number such as that of `lora_rank8.pt` is no rank."""
    text = str(path)
    for match in _RANK_NUMBER.finditer(text):
        for number in re.compile(r"\d+").finditer(text, *match.span()):
            for width in (1, len(number[0])):
                first, second = (
                    Path(f"{text[: number.start()]}{rank:0{width}}{text[number.end() :]}")
                    for rank in range(2)
                )
                if first.exists() and second.exists():
                    return second if path == first else first
    return None
