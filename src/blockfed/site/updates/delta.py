"""Turns trained tensors into the chunks of an update, and finds their faults."""

import functools
import math
import operator
import threading
from collections.abc import Callable, Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.client.threads import map_chunks
from blockfed.client.version_cache import Version
from blockfed.codec.kernels import (
    Values,
    compute_payload_squared_norm,
    encode_values,
    select_upload_encoding,
)
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding, Payload
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind, format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Declaration, Refusal, build_refusal
from blockfed.site.updates.rounding import may_be_rounded, round_base

_ChunkInput = tuple[Chunk, list[NDArray[Any]]]  # the trained values of each slice


class _ChunkValues(NamedTuple):
    values: Values  # parameters' deltas, or buffers' values
    checksum: int | None = None  # given only if `values` are known to be finite


class _ScratchBuffer(threading.local):
    """Allocating one for each chunk would make malloc return its pages to the system each time."""

    values: Values = np.empty(0, np.float32)

    def reserve_values(self, value_count: int) -> Values:
        if len(self.values) < value_count:
            self.values = np.empty(value_count, np.float32)
        return self.values[:value_count]


class DeltaEncoder:
    """`faults` is complete once `encode_chunks` has returned."""

    def __init__(
        self,
        layout: Layout,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, Any],
        buffer_only_blocks: Collection[str] = (),
        precision: Encoding | None = None,  # of the parameters; None: the schema's
    ) -> None:
        self.faults: list[Refusal] = []
        self.changed_tensors: set[str] = set()  # the parameters with a delta other than zero
        self.example_counts = {
            str(name)[:100] or "?": self._convert_count(name, count)
            for name, count in example_counts.items()
        }
        self.buffer_only_blocks = tuple(sorted(set(buffer_only_blocks)))
        self._precision = precision or layout.schema.encodings.upload
        self.encoding = select_upload_encoding(self._precision)
        self.has_wide_chunks = False  # only a masked update can
        self._layout = layout
        self._base = base
        self._tensors = tensors
        self._block_names = [name for name in self.example_counts if self._check_block(name)]
        self.chunks = layout.get_trainable_chunks(self._block_names, self.buffer_only_blocks)
        # The coordinator receives the counts, and an unknown key may be text from the site's data.
        for name in self.example_counts.keys() - {block.name for block in layout.schema.blocks}:
            del self.example_counts[name]
        if unknown_names := {str(name) for name in tensors} - layout.schema.tensors.keys():
            detail = f"the model has no tensor {format_names(unknown_names)}"
            self._add_fault(RefusalReason.SCHEMA_MISMATCH, detail)

    def encode_chunks(self, consume: Callable[[Chunk, Payload, int], None]) -> None:
        """Pass each chunk's payload to `consume`, from several threads and in any order.

        A payload is valid only during that call. The last argument is the checksum of the payload
        in the schema's encoding, which identifies the update.
        """
        scratch = _ScratchBuffer()

        def encode_chunk(item: _ChunkInput) -> str | None:
            chunk = item[0]
            values, checksum = self._subtract_float32(*item, scratch) or self._compute_values(*item)
            payload = identity = encode_values(values, chunk.select_encoding(self._precision))
            is_finite = (checksum is not None and payload.encoding.is_exact) or math.isfinite(
                compute_payload_squared_norm(payload)
            )
            if checksum is None or chunk.upload_encoding is not Encoding.FLOAT32:
                if payload.encoding is not chunk.upload_encoding:
                    identity = encode_values(values, chunk.upload_encoding)
                checksum = compute_chunk_checksum(chunk.index, identity.content)
            consume(chunk, payload, checksum)
            return None if is_finite else _describe_values(chunk, values, payload.encoding)

        for name, tensor in self._layout.schema.tensors.items():  # an empty one has no chunk
            is_sent = tensor.block in self._block_names and tensor.kind is not TensorKind.CONSTANT
            if is_sent and not tensor.element_count and name in self._tensors:
                self._read_tensor(name)
        # Each tensor is read once, on this thread: the mapping may convert it on access.
        read_tensor = functools.lru_cache(maxsize=1)(self._read_tensor)
        inputs = (
            (chunk, [read_tensor(piece.name)[piece.start : piece.stop] for piece in chunk.slices])
            for chunk in self.chunks
        )
        details = map_chunks(encode_chunk, inputs, lambda item: item[0].size)
        for detail in filter(None, details):
            self._add_fault(RefusalReason.NON_FINITE_VALUE, detail)

    def format_unchanged_mask(self, is_size_fixed: bool) -> str:
        """Return `Declaration.unchanged_mask`, once `encode_chunks` has returned."""
        tensors = self._layout.schema.tensors
        blocks = set(self._block_names).difference(self.buffer_only_blocks)
        mask = sum(
            1 << index
            for index, (name, tensor) in enumerate(tensors.items())
            if tensor.kind is TensorKind.PARAMETER
            and tensor.block in blocks
            and name not in self.changed_tensors
        )
        return f"{mask:0{len(tensors) // 4 + 1}x}" if mask or is_size_fixed else ""

    def complete_declaration(self, declaration: Declaration) -> Declaration:
        """Add the fields that only this kind of encoder has, once `encode_chunks` has returned."""
        return declaration

    def _subtract_float32(
        self, chunk: Chunk, parts: list[NDArray[Any]], scratch: _ScratchBuffer
    ) -> _ChunkValues | None:
        """Return what `_compute_values` would, from one pass, unless the base may need rounding."""
        if not (
            chunk.kind is TensorKind.PARAMETER
            and chunk.dtype == "F32"
            and all(part.dtype == np.float32 and part.flags.c_contiguous for part in parts)
            and not may_be_rounded(int(max(parts, key=len).view(np.uint32)[-1]))
        ):
            return None
        values = scratch.reserve_values(chunk.value_count)
        _, checksum, summaries = self._base.subtract_values(chunk, parts, values)
        if any(summary.is_changed and may_be_rounded(summary.used_bits) for summary in summaries):
            return None
        for piece, summary in zip(chunk.slices, summaries, strict=True):
            if summary.is_changed:
                self.changed_tensors.add(piece.name)
        return _ChunkValues(values, checksum if all(s.is_finite for s in summaries) else None)

    @np.errstate(all="ignore")
    def _compute_values(self, chunk: Chunk, parts: list[NDArray[Any]]) -> _ChunkValues:
        """Return parameters' deltas or buffers' values, without the rounding of the base."""
        values = self._base.read_values(chunk)
        fetched = values.astype(get_dtype(chunk.dtype), copy=False)
        for piece, part in zip(chunk.slices, parts, strict=True):
            window = values[piece.chunk_range]
            untrained = round_base(fetched[piece.chunk_range], part)
            if chunk.kind is TensorKind.PARAMETER:
                np.subtract(part, untrained, out=window, dtype=np.float32, casting="unsafe")
                if piece.name not in self.changed_tensors and (window[0] or window.any()):
                    self.changed_tensors.add(piece.name)
            else:
                np.copyto(window, part, casting="unsafe", where=part != untrained)
        return _ChunkValues(values)

    def _convert_count(self, block_name: str, count: Any) -> int:
        if hasattr(count, "__index__") and not isinstance(count, bool):
            return operator.index(count)
        # The coordinator receives the detail, and a wrong argument may hold the examples.
        detail = f"block {block_name!r} has a count of type {type(count).__name__}, not an integer"
        self._add_fault(RefusalReason.INVALID_EXAMPLE_COUNT, detail)
        return 1

    def _check_block(self, name: str) -> bool:
        if name in self._base.block_revisions:
            return True
        if self._layout.schema.appended_blocks.get(name, 0) > self._base.number:
            detail = f"base version {self._base.number} has no block {name!r}"
            self._add_fault(RefusalReason.SCHEMA_MISMATCH, detail)
        elif name in self._layout.blocks:
            detail = f"block {name!r} needs a modality that this site lacks"
            self._add_fault(RefusalReason.BLOCK_NOT_PERMITTED, detail)
        elif any(block.name == name for block in self._layout.schema.blocks):
            detail = f"block {name!r} is private and is never uploaded"
            self._add_fault(RefusalReason.BLOCK_NOT_PERMITTED, detail)
        else:
            detail = f"the model has no block {name!r}; it has {format_names(self._layout.blocks)}"
            self._add_fault(RefusalReason.SCHEMA_MISMATCH, detail)
        return False

    def _read_tensor(self, name: str) -> NDArray[Any]:
        """Return the flattened tensor, or zeros if it has a fault."""
        expected = self._layout.schema.tensors[name]
        try:
            tensor = np.asarray(self._tensors[name])
        except KeyError:
            detail = f"tensor {name!r} of the declared block {expected.block!r} is missing"
        except ValueError:
            detail = f"tensor {name!r} is not a rectangular array; expected shape {expected.shape}"
        else:
            if tensor.shape != expected.shape:
                detail = f"tensor {name!r} has shape {tensor.shape}; expected {expected.shape}"
            elif not tensor.dtype.name.startswith(("float", "bfloat")):
                detail = f"tensor {name!r} has dtype {tensor.dtype}; expected a floating-point one"
            else:
                return tensor.reshape(-1)
        self._add_fault(RefusalReason.SCHEMA_MISMATCH, detail)
        return np.broadcast_to(np.float32(0), expected.element_count)

    def _add_fault(self, reason: RefusalReason, detail: str) -> None:
        self.faults.append(build_refusal(reason, detail))


def find_largest_tensor(chunk: Chunk, values: Values) -> str:
    """Return the name of the tensor that has the largest magnitude in `values`."""
    return max(chunk.slices, key=lambda piece: np.abs(values[piece.chunk_range]).max()).name


def _describe_values(chunk: Chunk, values: Values, encoding: Encoding) -> str:
    """Name the tensors that make the payload of `values` non-finite."""
    if names := [p.name for p in chunk.slices if not np.isfinite(values[p.chunk_range]).all()]:
        return f"tensor {format_names(names)} has a NaN or an infinity"
    name = find_largest_tensor(chunk, values)
    return f"the delta of tensor {name!r} overflows the upload encoding {encoding}"
