"""The assignment of every tensor to one block."""

import bisect
import fnmatch
import math
import re
import sys
from collections.abc import Collection, Iterable, Mapping, Sequence
from enum import StrEnum
from functools import cached_property
from typing import Annotated

from pydantic import Field

from blockfed.errors import ConfigurationError
from blockfed.model.config import BlockConfig, EncodingConfig, FederationConfig
from blockfed.model.dtypes import (
    FLOAT8_NAMES,
    NUMPY_NAMES,
    TRAINABLE_DTYPES,
    describe_unsupported_dtype,
    get_dtype,
)
from blockfed.model.lookup_tables import (
    MIN_VOCABULARY_SIZE,
    IndexSource,
    LookupTables,
    Shapes,
    detect_tables,
    find_output_tables,
    infer_index_source,
    select_large_tables,
)
from blockfed.model.record import OMIT_IF_EMPTY, Digest, Record
from blockfed.model.statistics import find_possible_statistics, find_spectral_norms, get_buffer_key

DEFAULT_BUFFER_PATTERNS = ("*.running_mean", "*.running_var", "running_mean", "running_var")


class TensorKind(StrEnum):
    PARAMETER = "parameter"  # uploaded as a delta from the site's base
    BUFFER = "buffer"  # uploaded as a value and averaged
    CONSTANT = "constant"  # never uploaded


class TensorHeader(Record):
    dtype: str
    shape: tuple[int, ...]

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def byte_count(self) -> int:
        return self.element_count * get_dtype(self.dtype).itemsize


class TensorSchema(TensorHeader):
    block: str
    kind: TensorKind


class SchemaExtension(Record):
    """The blocks that one `model extend` appended."""

    version_number: int = 0  # of the first version that has them; the leader sets it
    blocks: Annotated[tuple[BlockConfig, ...], Field(min_length=1)]
    tensors: dict[str, TensorSchema]
    file_metadata: dict[str, str] = {}  # the new and the changed keys
    lookup_tables: LookupTables = {}


class Schema(Record):
    """The structure of a federation's model. An extension only appends to it."""

    chunk_bytes: int
    blocks: tuple[BlockConfig, ...]
    tensors: dict[str, TensorSchema]  # the initial ones in name order, then each extension's
    encodings: EncodingConfig = EncodingConfig()  # for protocol 1; see `Settings.encodings`
    # The model file's metadata, which an export repeats.
    file_metadata: dict[str, str] = {}
    declared_tables: LookupTables | None = None  # None in a schema that release 0.1.0 stored
    # By block of an extension: the number of the first version that has it.
    appended_blocks: Annotated[dict[str, int], OMIT_IF_EMPTY] = {}
    # The constants that are stored once, outside the layout, with the digests of each one's chunks.
    # Only the initial schema has any, so a manifest's `schema_digest` names them all.
    frozen_base: Annotated[dict[str, tuple[Digest, ...]], OMIT_IF_EMPTY] = {}

    @property
    def frozen_digests(self) -> frozenset[Digest]:
        return frozenset[Digest]().union(*self.frozen_base.values())

    def append_extension(self, extension: SchemaExtension) -> "Schema":
        numbers = {block.name: extension.version_number for block in extension.blocks}
        existing_blocks = numbers.keys() & {block.name for block in self.blocks}
        if names := existing_blocks | (extension.tensors.keys() & self.tensors.keys()):
            raise ConfigurationError(f"the model already has {format_names(names)}")
        return Schema(
            chunk_bytes=self.chunk_bytes,
            blocks=self.blocks + extension.blocks,
            tensors=self.tensors | extension.tensors,
            encodings=self.encodings,
            file_metadata=self.file_metadata | extension.file_metadata,
            declared_tables=self.lookup_tables | extension.lookup_tables,
            appended_blocks=self.appended_blocks | numbers,
            frozen_base=self.frozen_base,
        )

    def list_absent_blocks(self, tensor_names: Collection[str]) -> set[str]:
        """Return the appended blocks that a module with `tensor_names` does not have yet."""
        blocks = {tensor.block for name, tensor in self.tensors.items() if name in tensor_names}
        return self.appended_blocks.keys() - blocks

    @cached_property
    def lookup_tables(self) -> LookupTables:
        if self.declared_tables is not None:
            return self.declared_tables
        shapes = _get_shapes(self.tensors)
        tables = detect_tables(shapes, self.file_metadata)
        return select_large_tables(tables, shapes) | find_output_tables(tables, shapes)

    @cached_property
    def token_tables(self) -> list[str]:
        """The lookup tables through which tokens enter the model."""
        shapes = _get_shapes(self.tensors)
        detected = detect_tables(shapes, self.file_metadata)
        outputs = find_output_tables(detected, shapes)
        return [
            name
            for name, source in self.lookup_tables.items()
            if source is IndexSource.DATA
            and name not in outputs
            # The operator may list a layer over token counts, which has a column for each token.
            and max(shapes[name][: 1 if name in detected else 2], default=0) >= MIN_VOCABULARY_SIZE
        ]


def build_schema(
    config: FederationConfig,
    headers: Mapping[str, TensorHeader],
    file_metadata: Mapping[str, str] | None = None,
    existing_names: Collection[str] = (),
) -> Schema:
    """Assign each tensor in `headers` to its block, or raise an error that names the cause.

    `existing_names` are those of a running model, whose kinds need no declaration.
    The result's `frozen_base` has no digests yet.
    """
    metadata = dict(sorted((file_metadata or {}).items()))
    blocks_by_tensor = _assign_blocks(config, headers, metadata)
    configured = match_model_patterns(config, headers, metadata)
    constant_names, buffer_names = configured["constants"], configured["buffers"]
    listed_names = set(constant_names)
    declared_names = buffer_names | configured["parameters"]
    vector_names = {name for x in find_spectral_norms(_get_shapes(headers)) for name in x[:2]}
    for name in headers.keys() - declared_names:
        if metadata.get(get_buffer_key(name), "true" if name in vector_names else "") == "true":
            buffer_names.add(name)
        elif is_extra_state(name):
            constant_names.add(name)
    frozen_names = [n for n in configured["frozen_statistics"] if not blocks_by_tensor[n].private]
    for pattern in DEFAULT_BUFFER_PATTERNS:
        buffer_names.update(fnmatch.filter(headers, pattern))
        constant_names.update(fnmatch.filter(frozen_names, pattern))
    tables, trained_tables = _resolve_tables(configured, headers, metadata)
    if names := trained_tables & constant_names:
        raise ConfigurationError(
            f"tensors {format_names(names)} are in both model.trained_tables and model.constants"
        )
    constant_names.update(
        name for name in tables.keys() - trained_tables if not blocks_by_tensor[name].private
    )

    tensors = {}
    for name, header in sorted(headers.items()):
        block = blocks_by_tensor[name]
        if header.dtype not in NUMPY_NAMES:
            raise ConfigurationError(describe_unsupported_dtype(name, header.dtype))
        is_untrainable = header.dtype in FLOAT8_NAMES or get_dtype(header.dtype).kind in "biu"
        if name in constant_names or is_untrainable:
            kind = TensorKind.CONSTANT
        elif header.dtype in TRAINABLE_DTYPES or block.private:
            kind = TensorKind.BUFFER if name in buffer_names else TensorKind.PARAMETER
        else:
            raise ConfigurationError(
                f"tensor {name!r} has dtype {NUMPY_NAMES[header.dtype]}, but aggregation is in "
                "float32; convert it to float32 or list it in model.constants"
                + ("; torch.view_as_real converts it exactly" if header.dtype == "C64" else "")
            )
        tensors[name] = TensorSchema(
            dtype=header.dtype, shape=header.shape, block=block.name, kind=kind
        )
    if ambiguous_names := [
        name
        for name in find_possible_statistics(headers).difference(declared_names, existing_names)
        if tensors[name].kind is TensorKind.PARAMETER and not blocks_by_tensor[name].private
        if get_buffer_key(name) not in metadata
    ]:
        raise ConfigurationError(
            f"tensors {format_names(ambiguous_names)} are named like running statistics, which "
            "become invalid if their deltas are added; list them in model.buffers to average "
            "them, in model.constants, or in model.parameters if an optimizer trains them"
        )
    frozen_weights = {  # a forward pass may change the other constants, so each load resets those
        name
        for name in listed_names - buffer_names
        if not (is_extra_state(name) or name.endswith("num_batches_tracked"))
    }
    return Schema(
        chunk_bytes=config.cluster.chunk_bytes,
        blocks=config.blocks,
        tensors=tensors,
        encodings=config.encodings.build_schema_encodings(),
        file_metadata=metadata,
        declared_tables=tables,
        frozen_base={
            name: ()
            for name, tensor in tensors.items()
            if name in frozen_weights or tensor.dtype in FLOAT8_NAMES
            if not blocks_by_tensor[name].private
        },
    )


def match_model_patterns(
    config: FederationConfig, headers: Mapping[str, TensorHeader], metadata: Mapping[str, str]
) -> dict[str, set[str]]:
    """Return the stored tensors that each key of `[model]` matches, by any name of a tie."""
    aliases = _find_aliases(headers, metadata)
    names = sorted([*headers, *aliases])
    return {
        key: {aliases.get(name, name) for name in _match_patterns(patterns, names, f"model.{key}")}
        for key, patterns in config.model
    }


def validate_tie(block_names: Mapping[str, str | None]) -> None:
    """Raise unless the tied tensors, which are the keys of `block_names`, are in one block."""
    tensor_names = {block: name for name, block in block_names.items() if block is not None}
    if len(tensor_names) > 1:
        members = " and ".join(f"{name!r} in {block!r}" for block, name in tensor_names.items())
        raise ConfigurationError(
            f"tied tensors are in different blocks: {members}; put them in one block or untie them"
        )


def validate_overlaps(
    pairs: Iterable[tuple[str, str]], tensors: Mapping[str, TensorSchema]
) -> None:
    """Raise if a pair of `tensors` that shares elements is in two blocks."""
    for pair in pairs:
        validate_tie({name: tensors[name].block for name in pair if name in tensors})


def is_extra_state(name: str) -> bool:
    """Return whether `name` is the state dict's key for a result of `get_extra_state`."""
    return name.rpartition(".")[2] == "_extra_state"


def format_names(names: Collection[str], limit: int = 8) -> str:
    """Return the first `limit` names in sorted order, and the count of the others."""
    text = ", ".join(repr(name) for name in sorted(names)[:limit])
    return text if len(names) <= limit else f"{text} and {len(names) - limit} more"


def _get_shapes(headers: Mapping[str, TensorHeader]) -> Shapes:
    return {name: header.shape for name, header in headers.items()}


def _resolve_tables(
    configured: Mapping[str, set[str]],
    headers: Mapping[str, TensorHeader],
    metadata: Mapping[str, str],
) -> tuple[LookupTables, set[str]]:
    """Return all lookup tables, and the names of the trained ones."""
    shapes, trained_names = _get_shapes(headers), configured["trained_tables"]
    detected = detect_tables(shapes, metadata)
    tables = (
        {name: infer_index_source(name) for name in trained_names}
        | select_large_tables(detected, shapes)
        | dict.fromkeys(configured["lookup_tables"], IndexSource.DATA)
        | dict.fromkeys(configured["position_tables"], IndexSource.POSITION)
    )
    tables |= find_output_tables(detected | tables, shapes)
    return dict(sorted(tables.items())), trained_names


def _find_aliases(
    headers: Mapping[str, TensorHeader], metadata: Mapping[str, str]
) -> dict[str, str]:
    """For tied tensors, safetensors stores one name and maps the others to it in the metadata."""
    return {key: name for key, name in metadata.items() if name in headers and key not in headers}


def _assign_blocks(
    config: FederationConfig, headers: Mapping[str, TensorHeader], metadata: Mapping[str, str]
) -> dict[str, BlockConfig]:
    """Return the block of each tensor, by name."""
    aliases = _find_aliases(headers, metadata)
    names = sorted([*headers, *aliases])
    blocks_by_tensor: dict[str, BlockConfig] = {}
    for block in config.blocks:
        for name in _match_patterns(block.tensors, names, f"block {block.name!r}"):
            if (other := blocks_by_tensor.setdefault(name, block)) is not block:
                raise ConfigurationError(
                    f"tensor {name!r} is in two blocks: {other.name!r} and {block.name!r}"
                )
    if unassigned_names := headers.keys() - blocks_by_tensor.keys():
        raise ConfigurationError(f"tensors in no block: {format_names(unassigned_names)}")
    for alias in sorted(aliases.keys() & blocks_by_tensor.keys()):
        validate_tie({name: blocks_by_tensor[name].name for name in (aliases[alias], alias)})
    return blocks_by_tensor


def _match_patterns(patterns: Sequence[str], sorted_names: list[str], owner: str) -> list[str]:
    matched_names = []
    for pattern in patterns:
        # Matching every name against every pattern would take quadratic time.
        prefix = re.split(r"[*?[]", pattern)[0]
        start = bisect.bisect_left(sorted_names, prefix)
        stop = bisect.bisect_left(sorted_names, prefix + chr(sys.maxunicode))
        names = sorted_names[start:stop]
        matches = [pattern] if pattern in names else fnmatch.filter(names, pattern)
        if not matches:
            message = f"pattern {pattern!r} of {owner} matches no tensor"
            if prefixed_names := fnmatch.filter(sorted_names, f"*.{pattern}"):
                message += f"; add the prefix of {prefixed_names[0]!r} to match that one"
            raise ConfigurationError(message)
        matched_names += matches
    return matched_names
