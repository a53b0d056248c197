"""Versions and updates as safetensors files, for trainers that do not run the client."""

import contextlib
import os
import shlex
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from numpy.typing import NDArray
from pydantic import ValidationError

from blockfed.client.version_cache import Version
from blockfed.client.version_file import BASE_VERSION_KEY, write_version_file
from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import is_quantized_dtype
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema, is_extra_state, validate_overlaps
from blockfed.site.updates.tensor_names import match_names
from blockfed.storage.checkpoint import Checkpoint


def write_base_file(path: Path, schema: Schema, version: Version) -> None:
    """Write the tensors of `version`, with its identity in the file's metadata."""
    previous_status = None
    with contextlib.suppress(ConfigurationError):  # there may be no such file
        if read_version_id(path) == version.id:
            previous_status = path.stat()
    write_version_file(path, schema, version)
    if previous_status:  # `read_base_version` takes this as the time of the version's first fetch
        os.utime(path, ns=(previous_status.st_atime_ns, previous_status.st_mtime_ns))


def read_base_version(trained_path: Path, base_path: Path | None) -> VersionId:
    """Return the version that training started from, as either file's metadata records it."""
    trained_id = read_version_id(trained_path)
    base_id = trained_id if base_path is None else read_version_id(base_path)
    if base_id is None:
        raise ConfigurationError(
            f"{base_path or trained_path} has no metadata key {BASE_VERSION_KEY!r}; "
            "pass the file that `blockfed fetch` wrote with --base"
        )
    if trained_id not in (None, base_id):
        raise ConfigurationError(f"{trained_path} records another base version than {base_path}")
    if base_path and (paths := _list_older_shards(trained_path, base_path)):
        raise ConfigurationError(
            f"{base_path} was written after {paths[0]}, so a later fetch may have replaced the "
            "base, and the update would revert the versions in between; pass the file that "
            f"training started from, or if this is that file, run `touch {shlex.join(paths)}`"
        )
    return base_id


class TrainedFile(Mapping[str, NDArray[Any]]):
    """A trainer's output, without wrapper prefixes, aliases, extra state and a quantized base."""

    def __init__(self, path: Path, schema: Schema) -> None:
        self._file = Checkpoint(path)
        aliases = {key for key, name in schema.file_metadata.items() if name in schema.tensors}
        matches = match_names(aliases.union(schema.tensors), set(self._file))
        tensors = {name: schema.tensors[k] for k, name in matches.items() if k in schema.tensors}
        validate_overlaps(self._file.overlaps, tensors)
        known_names = set(matches.values())
        known_names.update(*(tie for tie in self._file.ties if known_names.intersection(tie)))
        # The encoder reports the names that the schema lacks.
        self._names = {
            name: name
            for name in sorted(set(self._file) - known_names)
            if not (is_extra_state(name) or is_quantized_dtype(self._file.headers[name].dtype))
        }
        self._names |= {key: name for key, name in matches.items() if key in schema.tensors}
        for alias in sorted(aliases & matches.keys()):  # a saver keeps any one name of a tie
            self._names.setdefault(schema.file_metadata[alias], matches[alias])

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self._file[self._names[name]]

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _list_older_shards(trained_path: Path, base_path: Path) -> list[str]:
    """Return the files with trained values that record no base, and are older than `base_path`."""
    base_time = max(path.stat().st_mtime_ns for path in Checkpoint(base_path).shard_metadata)
    return [
        str(path)
        for path, metadata in Checkpoint(trained_path).shard_metadata.items()
        if BASE_VERSION_KEY not in metadata and path.stat().st_mtime_ns < base_time
    ]


def read_version_id(path: Path) -> VersionId | None:
    text = Checkpoint(path).metadata.get(BASE_VERSION_KEY)
    try:
        return None if text is None else VersionId.decode(text)
    except ValidationError:
        raise ConfigurationError(
            f"{path} has an invalid {BASE_VERSION_KEY!r}: {text:.100}"
        ) from None
