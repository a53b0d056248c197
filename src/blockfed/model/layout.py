"""The division of the shared blocks into chunks.

A version's content is one byte range. The frozen base is no part of the layout.

1. Take the shared blocks in the schema's order, and then those of each of the manifest's
   `extensions`.
2. Group a block's tensors into sections by kind (`buffer`, `constant`, `parameter`) and then by
   safetensors dtype name, both in alphabetical order. Within a section, order the tensors by name.
3. Concatenate a section's flattened tensors. Parameters and buffers are little-endian float32,
   whatever their dtype. Constants keep their bytes.
4. Cut each section into chunks of `chunk_bytes`; the last may be shorter. Number all chunks from 0.

In a file that holds a whole version, each section starts at a multiple of 64 bytes.
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import Encoding
from blockfed.model.config import MAX_CHUNK_BYTES, BlockConfig, EncodingConfig
from blockfed.model.dtypes import get_dtype
from blockfed.model.schema import Schema, SchemaExtension, TensorKind, TensorSchema

SECTION_ALIGNMENT_BYTES = 64


@dataclass(frozen=True, slots=True)
class TensorSlice:
    """The elements `start:stop` of a flattened tensor, located at `chunk_start` in a chunk."""

    name: str
    start: int
    stop: int
    chunk_start: int

    @property
    def chunk_range(self) -> slice:
        return slice(self.chunk_start, self.chunk_start + self.stop - self.start)


@dataclass(frozen=True, slots=True)
class Chunk:
    index: int
    block: str
    kind: TensorKind
    dtype: str  # the tensors' own dtype
    offset: int  # bytes from the start of the version's content
    size: int  # stored bytes
    slices: tuple[TensorSlice, ...]
    # The schema's encodings. A declaration and a finalize command each name their own.
    upload_encoding: Encoding = Encoding.FLOAT32
    step_encoding: Encoding = Encoding.FLOAT32

    @property
    def value_count(self) -> int:
        return self.size // 4

    @property
    def max_upload_bytes(self) -> int:
        """The largest payload in the schema's encoding: the unit of progress and of rates."""
        return self.get_payload_size(self.upload_encoding)

    @property
    def byte_range(self) -> slice:
        return slice(self.offset, self.offset + self.size)

    @property
    def can_be_wide(self) -> bool:
        """Whether a masked payload of two words for each value fits a frame."""
        return 2 * self.size <= MAX_CHUNK_BYTES

    def locate_payload(self, is_wide_file: bool) -> "Chunk":
        """Return the chunk at its offset in an update's file, which wide payloads double."""
        return replace(self, offset=2 * self.offset) if is_wide_file else self

    def select_encoding(self, parameter_encoding: Encoding) -> Encoding:
        """Buffers are float32, unless they are masked."""
        is_encoded = self.kind is TensorKind.PARAMETER or parameter_encoding is Encoding.MASKED
        return parameter_encoding if is_encoded else Encoding.FLOAT32

    def get_payload_size(self, parameter_encoding: Encoding) -> int:
        """Return the size of a trainable chunk's payload, before any compression."""
        return self.select_encoding(parameter_encoding).get_payload_size(self.value_count)

    def infer_legacy_encoding(self, declared: Encoding | None, payload_size: int) -> Encoding:
        """Return the encoding of an upload's payload in protocol 1, which does not name it."""
        is_compressed = declared is Encoding.LOSSLESS and payload_size < self.size
        if is_compressed or payload_size == 0:
            return self.select_encoding(Encoding.LOSSLESS)
        return self.upload_encoding

    def is_parameter_of(self, block_names: Collection[str]) -> bool:
        return self.kind is TensorKind.PARAMETER and self.block in block_names


@dataclass(frozen=True, slots=True)
class Block:
    config: BlockConfig
    tensor_names: tuple[str, ...]
    chunks: tuple[Chunk, ...]
    trainable_chunks: tuple[Chunk, ...]

    def is_permitted(self, site_modalities: Iterable[str]) -> bool:
        return set(site_modalities).issuperset(self.config.modalities)


def get_storage_dtype(kind: TensorKind, dtype: str) -> np.dtype[Any]:
    return get_dtype(dtype if kind is TensorKind.CONSTANT else "F32")


class Layout:
    """The chunks of a schema. Every node and site derives the same layout from it."""

    def __init__(self, schema: Schema, extensions: tuple[SchemaExtension, ...] = ()) -> None:
        self.initial_schema = schema
        self._last_variant: Layout | None = None
        self.extensions = extensions
        self.schema = schema = functools.reduce(Schema.append_extension, extensions, schema)
        self.chunks: list[Chunk] = []
        self.blocks: dict[str, Block] = {}  # shared blocks only
        self.size = 0
        self.extension_offsets: list[int] = []  # the size before each extension
        self._tensor_offsets: dict[str, int] = {}

        names_by_block = defaultdict(list)
        for name, tensor in sorted(schema.tensors.items()):
            if name not in schema.frozen_base:
                names_by_block[tensor.block].append(name)
        first_names = {extension.blocks[0].name for extension in extensions}
        for config in schema.blocks:
            if config.name in first_names:
                self.extension_offsets.append(self.size)
            if not config.private:
                self._add_block(config, names_by_block[config.name])

    def select_extensions(self, extensions: tuple[SchemaExtension, ...]) -> "Layout":
        """Return the layout of the initial schema with exactly `extensions`."""
        if extensions == self.extensions:
            return self
        variant = self._last_variant
        if variant is None or variant.extensions != extensions:
            self._last_variant = variant = Layout(self.initial_schema, extensions)
        return variant

    def get_trainable_chunks(
        self, block_names: Iterable[str], buffer_only_blocks: Collection[str] = ()
    ) -> list[Chunk]:
        """Return the chunks that an update of `block_names` consists of, in index order."""
        chunks = [chunk for name in block_names for chunk in self.blocks[name].trainable_chunks]
        if excluded_blocks := set(buffer_only_blocks):
            chunks = [chunk for chunk in chunks if not chunk.is_parameter_of(excluded_blocks)]
        return sorted(chunks, key=lambda chunk: chunk.index)

    def compute_transfer_size(self, block_names: Iterable[str], encoding: Encoding) -> int:
        """Return the most bytes that an update or a step of `block_names` has in `encoding`."""
        return sum(c.get_payload_size(encoding) for c in self.get_trainable_chunks(block_names))

    def get_permitted_blocks(self, site_modalities: Sequence[str]) -> list[str]:
        return [name for name, block in self.blocks.items() if block.is_permitted(site_modalities)]

    def view_tensor(self, content: NDArray[np.uint8], name: str) -> NDArray[Any]:
        """Return the stored values of tensor `name` as a view of a version's `content`."""
        tensor = self.schema.tensors[name]
        dtype = get_storage_dtype(tensor.kind, tensor.dtype)
        offset = self._tensor_offsets[name]
        stored_bytes = content[offset : offset + tensor.element_count * dtype.itemsize]
        return stored_bytes.view(dtype).reshape(tensor.shape)

    def _add_block(self, config: BlockConfig, tensor_names: list[str]) -> None:
        sections: dict[tuple[TensorKind, str], dict[str, TensorSchema]] = defaultdict(dict)
        for name in tensor_names:
            tensor = self.schema.tensors[name]
            sections[tensor.kind, tensor.dtype][name] = tensor
        first_index = len(self.chunks)
        for (kind, dtype), tensors in sorted(sections.items()):
            self._add_section(config.name, kind, dtype, tensors)
        chunks = tuple(self.chunks[first_index:])
        trainable_chunks = tuple(chunk for chunk in chunks if chunk.kind is not TensorKind.CONSTANT)
        self.blocks[config.name] = Block(config, tuple(tensor_names), chunks, trainable_chunks)

    def _add_section(
        self, block: str, kind: TensorKind, dtype: str, tensors: dict[str, TensorSchema]
    ) -> None:
        item_size = get_storage_dtype(kind, dtype).itemsize
        capacity = self.schema.chunk_bytes // item_size
        slices_by_chunk: dict[int, list[TensorSlice]] = defaultdict(list)
        position = 0  # elements from the start of the section
        for name, tensor in tensors.items():
            self._tensor_offsets[name] = self.size + position * item_size
            start = 0
            while start < tensor.element_count:
                chunk_number, chunk_start = divmod(position, capacity)
                stop = min(tensor.element_count, start + capacity - chunk_start)
                slices_by_chunk[chunk_number].append(TensorSlice(name, start, stop, chunk_start))
                position += stop - start
                start = stop
        encodings = self.schema.encodings if kind is TensorKind.PARAMETER else EncodingConfig()
        transfer = encodings.upload, Encoding(encodings.download)
        for slices in slices_by_chunk.values():
            size = slices[-1].chunk_range.stop * item_size
            self.chunks.append(
                Chunk(len(self.chunks), block, kind, dtype, self.size, size, (*slices,), *transfer)
            )
            self.size += size
        self.size += -self.size % SECTION_ALIGNMENT_BYTES


class MutableLayout(Layout):
    """One layout for all components of a process. Existing chunks keep their index and offset."""

    def set_extensions(self, extensions: tuple[SchemaExtension, ...]) -> None:
        vars(self).update(vars(self.select_extensions(extensions)))  # atomic for other threads
