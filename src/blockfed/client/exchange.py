"""Versions and updates as safetensors files, for trainers that do not run the client."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pydantic import ValidationError

from blockfed.client.rounding import round_base
from blockfed.client.version_cache import Version
from blockfed.deployment.checkpoint import Checkpoint
from blockfed.deployment.model_file import write_safetensors
from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import is_bfloat16
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema, TensorKind

BASE_VERSION_KEY = "blockfed.base_version"
COMPARED_ELEMENTS = 1 << 18


def write_base_file(path: Path, schema: Schema, version: Version) -> None:
    """Write the tensors of `version`, with its identity in the file's metadata."""
    headers = {name: schema.tensors[name] for name in version.tensors}
    metadata = {**schema.file_metadata, BASE_VERSION_KEY: version.id.model_dump_json()}
    write_safetensors(path, headers, version.tensors.__getitem__, metadata)


def read_base_version(trained_path: Path, base_path: Path | None) -> VersionId:
    """Return the version that training started from, as either file's metadata records it."""
    trained_id = _read_version_id(trained_path)
    base_id = trained_id if base_path is None else _read_version_id(base_path)
    if base_id is None:
        raise ConfigurationError(
            f"{base_path or trained_path} has no metadata key {BASE_VERSION_KEY!r}; "
            "pass the file that `blockfed fetch` wrote with --base"
        )
    if trained_id not in (None, base_id):
        raise ConfigurationError(f"{trained_path} records another base version than {base_path}")
    return base_id


class TrainedFile(Mapping[str, NDArray[Any]]):
    """A trainer's output, without the second names of tied tensors."""

    def __init__(self, path: Path, schema: Schema) -> None:
        self._file = Checkpoint(path)
        self._kinds_by_block: dict[str, dict[str, TensorKind]] = defaultdict(dict)
        self._names = [
            name
            for name in self._file
            if name in schema.tensors or schema.file_metadata.get(name) not in schema.tensors
        ]
        for name, expected in schema.tensors.items():
            self._kinds_by_block[expected.block][name] = expected.kind

    def is_unchanged(self, block: str, base: Version) -> bool:
        """Return whether the parameters of `block`, or else its buffers, equal those of `base`."""
        kinds = self._kinds_by_block[block]
        kind = TensorKind.PARAMETER if TensorKind.PARAMETER in kinds.values() else TensorKind.BUFFER
        return block in base.block_revisions and all(
            name in self._file and _is_untrained(self._file[name], base.tensors[name])
            for name in kinds
            if kinds[name] is kind
        )

    def __getitem__(self, name: str) -> NDArray[Any]:
        return self._file[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _is_untrained(trained: NDArray[Any], base: NDArray[Any]) -> bool:
    """Stop at the first difference, so that little of a trained tensor's base becomes resident."""
    if trained.shape != base.shape or not (trained.dtype.kind == "f" or is_bfloat16(trained.dtype)):
        return False  # the encoder names the fault
    trained, base = trained.ravel(), base.ravel()
    windows = (slice(i, i + COMPARED_ELEMENTS) for i in range(0, base.size, COMPARED_ELEMENTS))
    return all(
        np.array_equal(trained[window], round_base(base[window].astype("f4"), trained[window]))
        for window in windows
    )


def _read_version_id(path: Path) -> VersionId | None:
    text = Checkpoint(path).metadata.get(BASE_VERSION_KEY)
    try:
        return None if text is None else VersionId.decode(text)
    except ValidationError:
        raise ConfigurationError(
            f"{path} has an invalid {BASE_VERSION_KEY!r}: {text:.100}"
        ) from None
