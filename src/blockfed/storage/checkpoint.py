"""Reads a whole model from a file, from the shards of an index, or from a directory."""

import contextlib
import glob
import re
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any

from numpy.typing import NDArray
from pydantic import BaseModel, Field, ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.record import describe_validation_error
from blockfed.model.schema import format_names
from blockfed.storage.model_file import ModelFile
from blockfed.storage.rank_files import (
    SHARDING_KEY,
    validate_file_content,
    validate_file_name,
    validate_total_size,
)
from blockfed.storage.state_dict_file import StateDictFile, is_state_dict_file

INDEX_PATTERN = "*.index*.json"
SHARD_NAME = re.compile(r"(?P<prefix>.*?)(?P<number>\d+)(?P<suffix>-of-(?P<count>\d+)\..+)")
# A directory's model is the first kind that it has. Trainers store other state as *.bin and *.pt.
MODEL_PATTERNS = ("*.safetensors", "*model*.bin", "*model*.pt", "*model*.pth")


class _ShardIndex(BaseModel):
    weight_map: dict[str, str] = Field(min_length=1)  # file names by tensor name
    metadata: Any = None


class _Shards(dict[Path, set[str]]):
    """Each file of a checkpoint, with the tensor names that an index lists for it."""

    total_size: object = None  # in the index


class Checkpoint(Mapping[str, NDArray[Any]]):
    """Every tensor of the checkpoint that `path` names or is a shard of."""

    def __init__(self, path: Path) -> None:
        self._files: dict[str, ModelFile | StateDictFile] = {}  # by tensor name
        self.metadata: dict[str, str] = {}
        self.shard_metadata: dict[Path, Mapping[str, str]] = {}  # of every file that is read
        self.overlaps: list[tuple[str, str]] = []  # the names of tensors that share elements
        self.ties: list[list[str]] = []  # the names of each tensor that has several
        paths_by_tensor: dict[str, Path] = {}
        shards = _list_shards(path)
        for shard_path, expected_names in shards.items():
            file = _open_file(shard_path, is_indexed=bool(expected_names))
            if isinstance(file, StateDictFile):
                self.overlaps += file.overlaps
                self.ties += file.ties
            if missing_names := expected_names - file.headers.keys():
                raise ConfigurationError(
                    f"shard {shard_path} lacks tensors that its index lists: "
                    f"{format_names(missing_names)}"
                )
            for name in file.headers:
                if (other_path := paths_by_tensor.setdefault(name, shard_path)) != shard_path:
                    raise ConfigurationError(
                        f"tensor {name!r} is in two shards: {other_path} and {shard_path}"
                    )
                self._files[name] = file
            self.shard_metadata[shard_path] = file.metadata
            for key, value in file.metadata.items():
                if self.metadata.setdefault(key, value) != value and key.startswith("blockfed."):
                    raise ConfigurationError(f"the shards of {path} differ in metadata key {key!r}")
        self.headers = {name: file.headers[name] for name, file in self._files.items()}
        if SHARDING_KEY in self.metadata:
            validate_total_size(path, self.headers, shards.total_size)

    def merge_ties(self, existing_names: Collection[str] = ()) -> None:
        """Keep one name of each tie, and map the others to it in the metadata, like safetensors.

        `existing_names`, which a running model stores, are all kept.
        """
        for names in self.ties:
            kept_names = [name for name in names if name in existing_names] or names[:1]
            for alias in set(names).difference(kept_names):
                self.metadata[alias] = kept_names[0]
                del self.headers[alias]

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self._files[name][name]

    def __contains__(self, name: object) -> bool:
        return name in self.headers

    def __iter__(self) -> Iterator[str]:
        return iter(self.headers)

    def __len__(self) -> int:
        return len(self.headers)


def _open_file(path: Path, *, is_indexed: bool) -> ModelFile | StateDictFile:
    validate_file_name(path)
    file = StateDictFile(path) if is_state_dict_file(path) else ModelFile(path)
    validate_file_content(path, file.headers, file.metadata, is_indexed=is_indexed)
    return file


def _list_shards(path: Path) -> _Shards:
    if path.is_dir():
        return _list_directory_shards(path)
    shards = _read_index(path) if path.suffix == ".json" else _find_sibling_shards(path)
    if missing_names := [shard.name for shard in shards if shard != path and not shard.is_file()]:
        raise ConfigurationError(
            f"{path} belongs to a sharded checkpoint that is incomplete; "
            f"missing shards: {format_names(missing_names)}"
        )
    return shards


def _list_directory_shards(directory: Path) -> _Shards:
    for pattern in MODEL_PATTERNS:
        # Hidden files include the "._" files that macOS adds to a copy.
        if paths := [directory / name for name in sorted(glob.glob(pattern, root_dir=directory))]:
            shards = _list_shards(paths[0])
            if other_names := [path.name for path in paths if path not in shards]:
                _open_file(paths[0], is_indexed=bool(shards[paths[0]]))  # they may be ranks' files
                raise ConfigurationError(
                    f"directory {directory} holds several checkpoints: {paths[0].name!r} and "
                    f"{format_names(other_names)}; pass the file of one"
                )
            return shards
    for path in sorted([*directory.glob("*"), *directory.glob("*/*")]):
        validate_file_name(path)
    raise ConfigurationError(
        f"directory {directory} has no file that matches {format_names(MODEL_PATTERNS)}; "
        "pass the model's file"
    )


def _find_sibling_shards(path: Path) -> _Shards:
    for index_path in sorted(path.parent.glob(INDEX_PATTERN)):
        with contextlib.suppress(ConfigurationError):  # it may belong to another program
            if path in (shards := _read_index(index_path)):
                return shards
    if not (match := SHARD_NAME.fullmatch(path.name)) or len(match["count"].lstrip("0")) > 5:
        return _Shards({path: set()})
    count = int(match["count"])
    width = len(match["number"]) if match["number"].startswith("0") else 0
    paths = [
        path.with_name(f"{match['prefix']}{number:0{width}}{match['suffix']}")
        for number in range(count + 1)
    ]
    # The numbers start at 1, or at 0 and then end at count - 1 or at count.
    if not paths[0].exists():
        del paths[0]
    elif not paths[-1].exists():
        del paths[-1]
    return _Shards({shard: set() for shard in (*paths, path)})


def _read_index(path: Path) -> _Shards:
    try:
        index = _ShardIndex.model_validate_json(path.read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        cause = describe_validation_error(error) if isinstance(error, ValidationError) else error
        raise ConfigurationError(f"cannot read {path} as an index of shards: {cause}") from None
    shards = _Shards()
    if isinstance(index.metadata, dict):
        shards.total_size = index.metadata.get("total_size")
    for tensor_name, file_name in index.weight_map.items():
        if Path(file_name).is_absolute() or ".." in Path(file_name).parts:
            raise ConfigurationError(f"index {path} names {file_name!r}, outside its directory")
        shards.setdefault(path.parent / file_name, set()).add(tensor_name)
    return shards
