"""The chunks of uploads that are not folded yet, in memory up to a budget and then on disk."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from blockfed.aggregation.value_range import describe_buffer_fault, describe_norm_fault
from blockfed.codec.kernels import compute_payload_squared_norm, encode_values, has_fused_norm
from blockfed.codec.summation import sum_and_measure, sum_terms
from blockfed.model.checksum import add_checksums, compute_chunk_checksum
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import FrameHeader
from blockfed.protocol.sites import Grant, SequenceId
from blockfed.protocol.workers import FoldMember, StagedSummary
from blockfed.server.worker.early_sums import EarlySums
from blockfed.server.worker.speculation import SpeculativeSums, StagedSum
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.storage.spill_file import SpilledPayload, SpillStore

TURN_BYTES = 200 << 20  # of float32, or about 20 ms; shorter turns delay the batch
CHUNK_OVERHEAD_BYTES = 32 << 10  # decoded in the time that the interpreter takes for a chunk


def check_encoding(
    chunk: Chunk, declared: Encoding | None, header: FrameHeader, *, is_wide: bool = False
) -> Encoding:
    """Return the frame's encoding: the declared one, or an exact one that takes no more bytes."""
    expected = chunk.select_encoding(declared or chunk.upload_encoding)
    word_count = chunk.value_count * (1 + is_wide)
    if header.encoding is expected and expected.is_payload_size(header.size, word_count):
        return expected
    expected_size = expected.get_payload_size(word_count)
    encoding = header.encoding or chunk.infer_legacy_encoding(declared, header.size)
    is_exact = encoding.is_exact and chunk.select_encoding(encoding) is encoding
    is_substitute = is_exact and header.size <= expected_size and expected is not Encoding.MASKED
    is_permitted = encoding is expected or is_substitute
    if is_permitted and encoding.is_payload_size(header.size, word_count):
        return encoding
    detail = (
        f"chunk {chunk.index} has {header.size} bytes; expected {expected_size} "
        f"of {expected} (declared encoding: {declared}, frame encoding: {encoding})"
    )
    raise RequestError(ErrorCode.BAD_REQUEST, detail)


@dataclass(slots=True, eq=False)
class StagedChunk:
    chunk: Chunk
    encoding: Encoding
    size: int
    payload: Payload | None  # None: in `weighted_sum`, or else in `spilled_payload`
    checksum: int
    is_foreign: bool  # another worker owned the chunk when it arrived
    squared_norm: float | None = None  # None: not measured yet, so `payload` is set
    weighted_sum: StagedSum | None = None
    buffer_fault: str | None = None
    spilled_payload: SpilledPayload | None = None

    def measure_squared_norm(self) -> float:
        if self.squared_norm is None:
            assert self.payload
            self.squared_norm = compute_payload_squared_norm(self.payload)
        return self.squared_norm

    def replace_payload(self, weighted_sum: StagedSum) -> "StagedChunk":
        """Return a copy, because a concurrent fold may still read this one."""
        return StagedChunk(
            self.chunk,
            self.encoding,
            0,
            None,
            self.checksum,
            self.is_foreign,
            self.measure_squared_norm(),
            weighted_sum,
            self.buffer_fault,
        )


class StagedUpload:
    """A staged chunk never changes, so what `prepare` saw is what `fold` reads."""

    def __init__(self, grant: Grant) -> None:
        self.grant = grant
        self.is_delegated = False  # the grant reserves this worker's space for others' chunks too
        self.chunks: dict[int, StagedChunk] = {}
        self.spilling_indexes: set[int] = set()
        self.stream_count = 0
        self.discarded_chunk_count = 0  # since the last staged chunk
        self.group_id: SequenceId | None = None

    def summarize_chunks(
        self, owned_indexes: Container[int], delegated_indexes: Container[int]
    ) -> StagedSummary:
        """Describe the owned chunks that are not delegated, and the others that are."""
        squared_norms: dict[str, float] = defaultdict(float)
        squared_buffer_norms: dict[str, float] = defaultdict(float)
        non_finite_index = range_fault = None
        checksums = []
        for index, staged in self.chunks.items():
            if (index in owned_indexes) == (index in delegated_indexes):
                continue
            checksums.append(staged.checksum)
            if not math.isfinite(squared_norm := staged.measure_squared_norm()):
                non_finite_index = index
            elif fault := staged.buffer_fault or describe_norm_fault(staged.chunk, squared_norm):
                range_fault = fault
            elif staged.chunk.kind is TensorKind.PARAMETER:
                squared_norms[staged.chunk.block] += squared_norm
            else:
                squared_buffer_norms[staged.chunk.block] += squared_norm
        return StagedSummary(
            chunk_count=len(checksums),
            checksum=add_checksums(checksums),
            squared_norms=squared_norms,
            squared_buffer_norms=squared_buffer_norms,
            non_finite_chunk_index=non_finite_index,
            range_fault=range_fault,
            foreign_indexes=tuple(index for index in self.chunks if index not in owned_indexes),
            summed_indexes=tuple(i for i, staged in self.chunks.items() if staged.weighted_sum),
            group_id=self.group_id,
        )


def _measure_chunks(
    index: int, uploads: Sequence[StagedUpload], weight_factors: Mapping[SequenceId, float | None]
) -> StagedSum | None:
    """Measure chunk `index` of `uploads`, and return the sum of those with a weight factor."""
    chunks, terms, weights = [], [], {}
    for upload in uploads:
        if not ((staged := upload.chunks.get(index)) and staged.payload):
            continue
        claims = upload.grant.claims
        factor = weight_factors[claims.upload_id]
        if factor is None or len(uploads) == 1 or staged.squared_norm is not None:
            staged.measure_squared_norm()
            continue
        weight = claims.declaration.example_counts[staged.chunk.block] * factor
        weights[claims.upload_id] = weight
        chunks.append(staged)
        terms.append((staged.payload, weight))
    values, squared_norms = sum_and_measure(terms) if terms else (None, [])
    for staged, squared_norm in zip(chunks, squared_norms, strict=True):
        staged.squared_norm = squared_norm
    return None if values is None else StagedSum(weights, encode_values(values))


class Staging:
    def __init__(
        self, memory_budget: int, disk_budget: int, disk: DiskMonitor, foreign_budget: int = 0
    ) -> None:
        """`foreign_budget` is further memory, for other workers' chunks. No grant reserves it."""
        self.uploads: dict[SequenceId, StagedUpload] = {}
        self.memory_bytes = 0
        self.disk_bytes = 0
        self.peak_disk_bytes = 0
        self._memory_budget = memory_budget
        self._disk_budget = disk_budget
        self._disk = disk
        self._spill_store = SpillStore()
        self._foreign_budget = foreign_budget
        self._foreign_bytes = 0
        self._speculative_sums = SpeculativeSums()
        self._early_sums = EarlySums()

    @property
    def free_memory_bytes(self) -> int:
        return self._memory_budget - (self.memory_bytes - self._foreign_bytes)

    def has_foreign_space(self, size: int) -> bool:
        return self._foreign_bytes + size < self._foreign_budget

    def open_upload(self, grant: Grant) -> StagedUpload:
        if grant.upload_id not in self.uploads:
            self.uploads[grant.upload_id] = StagedUpload(grant)
        return self.uploads[grant.upload_id]

    async def add_chunk(
        self,
        upload: StagedUpload,
        chunk: Chunk,
        payload: Payload,
        checksum: int,
        check: Callable[[], None],
        *,
        is_foreign: bool = False,
    ) -> None:
        """Stage `payload`, unless the chunk is staged already. `check` runs last and may raise."""
        if chunk.index in upload.chunks or chunk.index in upload.spilling_indexes:
            return
        encoding, size = payload.encoding, len(payload.content)
        staged = StagedChunk(chunk, encoding, size, payload, checksum, is_foreign)
        is_spilled = not is_foreign and size > self.free_memory_bytes
        if is_spilled or is_foreign or not has_fused_norm(encoding):
            staged.measure_squared_norm()  # while the payload is in the CPU's cache
        if chunk.kind is TensorKind.BUFFER and encoding is not Encoding.MASKED:
            staged.buffer_fault = describe_buffer_fault(chunk, payload.content)
        if is_spilled:
            staged.payload = None
            staged.spilled_payload = await self._spill_chunk(upload, chunk, payload.content)
        check()
        upload.chunks[chunk.index] = staged
        self._update_usage(staged, 1)

    async def measure_uploads(self, weight_factors: Mapping[SequenceId, float | None]) -> None:
        """Measure the missing norms, and also sum the uploads that have a weight factor."""
        uploads_by_index: dict[int, list[StagedUpload]] = defaultdict(list)
        sizes: dict[int, int] = defaultdict(int)
        for upload in filter(None, map(self.uploads.get, weight_factors)):
            for index, staged in upload.chunks.items():
                if staged.squared_norm is None:
                    uploads_by_index[index].append(upload)
                    sizes[index] += staged.chunk.size + CHUNK_OVERHEAD_BYTES
        if not uploads_by_index:
            return
        sums = self._speculative_sums.open_speculation(list(weight_factors))
        turn_bytes = 0
        for index, uploads in uploads_by_index.items():
            if weighted_sum := _measure_chunks(index, uploads, weight_factors):
                sums[index] = weighted_sum
            if (turn_bytes := turn_bytes + sizes[index]) >= TURN_BYTES:
                turn_bytes = 0
                await asyncio.sleep(0)

    async def read_terms(
        self, chunk: Chunk, members: Sequence[FoldMember]
    ) -> list[tuple[Payload, float]]:
        """Return payloads and weights whose sum is the members' weighted sum of `chunk`.

        Sums of more members come later, because each addition after them has a larger error.
        """
        terms: list[tuple[Payload, float]] = []
        own_weights: dict[SequenceId, float] = {}
        weights_by_sum: dict[StagedSum, dict[SequenceId, float]] = defaultdict(dict)
        chunks = {member.upload_id: self._get_chunk(member.upload_id, chunk) for member in members}
        for member in members:
            weighted_sum = chunks[member.upload_id].weighted_sum
            weights = weights_by_sum[weighted_sum] if weighted_sum else own_weights
            weights[member.upload_id] = member.weights[chunk.block]
        for cache in (self._early_sums, self._speculative_sums):
            if cached_sum := cache.take_sum(chunk.index, own_weights):
                weights_by_sum[cached_sum] = cached_sum.weights
                own_weights = {i: w for i, w in own_weights.items() if i not in cached_sum.weights}
        for upload_id, weight in own_weights.items():
            staged = chunks[upload_id]
            payload = staged.payload or await self._read_spilled_payload(upload_id, staged)
            terms.append((payload, weight))
        for weighted_sum, weights in sorted(weights_by_sum.items(), key=lambda item: len(item[1])):
            if weighted_sum.weights != weights:
                detail = f"the staged sum of chunk {chunk.index} has other members or weights"
                raise RequestError(ErrorCode.MISSING_STATE, detail)
            terms.append((weighted_sum.payload, 1))
        return terms

    async def add_early_sum(self, chunk: Chunk, members: Sequence[FoldMember]) -> None:
        """Add `members` to the cached sum of `chunk`, unless it has them. Their payloads stay."""
        old_sum = self._early_sums.get_sum(chunk.index)
        old_weights = old_sum.weights if old_sum else {}
        members = [member for member in members if member.upload_id not in old_weights]
        originals = {m.upload_id: self._get_chunk(m.upload_id, chunk) for m in members}
        terms = await self.read_terms(chunk, members)
        if (
            terms
            and old_sum is self._early_sums.get_sum(chunk.index)
            and originals == {i: self._get_chunk(i, chunk) for i in originals}
        ):
            weights = old_weights | {m.upload_id: m.weights[chunk.block] for m in members}
            total = sum_terms([*terms, (old_sum.payload, 1)] if old_sum else terms)
            self._early_sums.store_sum(chunk.index, StagedSum(weights, total))

    async def sum_chunks(
        self, group_id: SequenceId, chunk: Chunk, members: Sequence[FoldMember]
    ) -> None:
        """Replace the members' payloads of `chunk` with one sum. Their checksums and norms stay.

        The leader reserves a sum's memory, so the budgets here do not count it.
        """
        members = [m for m in members if not self._get_chunk(m.upload_id, chunk).weighted_sum]
        originals = {m.upload_id: self._get_chunk(m.upload_id, chunk) for m in members}
        terms = await self.read_terms(chunk, members)
        if not terms or originals != {i: self._get_chunk(i, chunk) for i in originals}:
            return  # another attempt has replaced them
        weights = {member.upload_id: member.weights[chunk.block] for member in members}
        weighted_sum = StagedSum(weights, sum_terms(terms))
        for upload_id, staged in originals.items():
            upload = self.uploads[upload_id]
            upload.group_id = group_id
            upload.chunks[chunk.index] = staged.replace_payload(weighted_sum)
            self._update_usage(staged, -1)

    def remove_uploads(self, is_obsolete: Callable[[SequenceId], bool]) -> None:
        for upload_id in list(filter(is_obsolete, self.uploads)):
            self._remove_chunks(self.uploads.pop(upload_id), lambda _: True)
        self.remove_speculative_sums(is_obsolete)

    def remove_speculative_sums(self, is_obsolete: Callable[[SequenceId], bool]) -> None:
        self._speculative_sums.remove_sums(is_obsolete)
        self._early_sums.remove_sums(is_obsolete)

    def remove_moved_chunks(self, owned_indexes: Container[int]) -> None:
        """Free the space that the grants of an earlier placement reserved."""
        self.remove_speculative_sums(lambda _: True)  # a chunk may return with other content
        for upload in (upload for upload in self.uploads.values() if not upload.is_delegated):
            moved_indexes = {
                index
                for index, staged in upload.chunks.items()
                if index not in owned_indexes and not (staged.is_foreign or staged.weighted_sum)
            }
            self._remove_chunks(upload, moved_indexes.__contains__)

    def _get_chunk(self, upload_id: SequenceId, chunk: Chunk) -> StagedChunk:
        upload = self.uploads.get(upload_id)
        if upload is None or chunk.index not in upload.chunks:
            detail = f"chunk {chunk.index} of upload {upload_id} is not staged"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return upload.chunks[chunk.index]

    async def _read_spilled_payload(self, upload_id: SequenceId, staged: StagedChunk) -> Payload:
        chunk, upload = staged.chunk, self.uploads.get(upload_id)
        if upload and staged.spilled_payload:
            read = staged.spilled_payload.read_content
            with contextlib.suppress(OSError):
                content = await self._disk.run_access(read, staged.size)
                if compute_chunk_checksum(chunk.index, content) == staged.checksum:
                    return Payload(staged.encoding, chunk.value_count, content)
            self._remove_chunks(upload, lambda index: upload.chunks[index] is staged)
        detail = f"spilled chunk {chunk.index} of upload {upload_id} is corrupt or unreadable"
        raise RequestError(ErrorCode.MISSING_STATE, detail)

    def _remove_chunks(self, upload: StagedUpload, is_obsolete: Callable[[int], bool]) -> None:
        for index in list(filter(is_obsolete, upload.chunks)):
            self._update_usage(upload.chunks.pop(index), -1)

    def _update_usage(self, staged: StagedChunk, sign: int) -> None:
        if staged.payload is None:
            self.disk_bytes += sign * staged.size
        else:
            self.memory_bytes += sign * staged.size
            self._foreign_bytes += sign * staged.size * staged.is_foreign

    def _may_exceed_budget(self, upload: StagedUpload) -> bool:
        """The budgets need to hold only a narrow update, and no server can narrow a wide one."""
        return bool(upload.grant.declaration.wide_chunks) and not any(
            other.spilling_indexes
            or any(not c.is_foreign and c.size for c in other.chunks.values())
            for other in self.uploads.values()
            if other is not upload
        )

    async def _spill_chunk(
        self, upload: StagedUpload, chunk: Chunk, payload: memoryview
    ) -> SpilledPayload:
        if self.disk_bytes + len(payload) > self._disk_budget and not self._may_exceed_budget(
            upload
        ):
            raise RequestError(ErrorCode.STORAGE_FULL, "the staging budgets are exhausted")
        self.disk_bytes += len(payload)
        self.peak_disk_bytes = max(self.peak_disk_bytes, self.disk_bytes)
        upload.spilling_indexes.add(chunk.index)
        try:
            write = partial(self._spill_store.write_payload, self._disk.directory, payload)
            return await self._disk.run_access(write, len(payload))
        except OSError as error:
            raise RequestError(ErrorCode.STORAGE_FULL, f"cannot spill a chunk: {error}") from None
        finally:
            self.disk_bytes -= len(payload)
            upload.spilling_indexes.remove(chunk.index)
