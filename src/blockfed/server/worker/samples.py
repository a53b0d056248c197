"""A secret sample of each update's coordinates. It stays in this process; only cosines leave."""

import asyncio
import hashlib
import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.random import Generator, default_rng  # a lazy import would block the first upload
from numpy.typing import NDArray

from blockfed.codec.kernels import Values, fold_payloads, view_values
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind
from blockfed.protocol.rpc import Peer
from blockfed.protocol.sites import GrantClaims
from blockfed.protocol.workers import ChunkCosines, Cosines, MeasureAgreement
from blockfed.server.worker.state import WorkerState

SAMPLE_SIZE = 512  # values of one chunk
MIN_SAMPLE_SIZE = 256  # the cosines of fewer values vary too much between honest sites
CHUNKS_PER_SAMPLE = 128  # a sampled chunk is decoded once more
MAX_SAMPLES_PER_BLOCK = 4
MIN_CONTRIBUTOR_COUNT = 3  # two updates have the same cosine
MAX_SAMPLE_COUNT = 1 << 15  # about 70 MB
MAX_UPDATES_PER_SITE = 2  # the last version's and the open round's
MAX_AGE_VERSIONS = 8  # of the samples of an update that no version has counted
MAX_CACHED_SELECTION_COUNT = 256
ROWS_PER_TURN = 1024  # of the event loop


class _UpdateSamples(NamedTuple):
    selected_indexes: frozenset[int]
    values: dict[int, Values]  # by chunk index
    measurement_count: int  # of the worker, at the first chunk


class SampleStore:
    def __init__(self, layout: Layout, state: WorkerState) -> None:
        self._layout, self._state = layout, state
        self._updates = defaultdict[str, dict[str, _UpdateSamples]](dict)  # by site and update ID
        self._sample_count = self._measurement_count = 0
        self._buffer = np.empty(0, np.float32)  # reused, to avoid page faults
        self._selections: dict[tuple[int, str], frozenset[int]] = {}
        self._coordinates: dict[tuple[int, int], NDArray[np.intp]] = {}

    def record_chunk(self, claims: GrantClaims, chunk: Chunk, payload: Payload) -> None:
        if payload.encoding is Encoding.MASKED:
            return
        update = self._updates[claims.site].get(claims.declaration.update_id)
        update = update or self._add_update(claims)
        if chunk.index not in update.selected_indexes or self._sample_count >= MAX_SAMPLE_COUNT:
            return
        try:
            values = self._decode_payload(payload)
        except ValueError:  # its batch refuses the update
            return
        self._sample_count += chunk.index not in update.values
        update.values[chunk.index] = values.take(self._get_coordinates(chunk))

    async def measure_agreement(self, _: Peer, command: MeasureAgreement) -> Cosines:
        """Compare the samples of the command's updates, and delete them."""
        self._state.fence_command(command)
        samples = defaultdict[int, dict[str, Values]](dict)  # by chunk index, then by site
        self._measurement_count += 1
        min_count = self._measurement_count - MAX_AGE_VERSIONS
        for site, updates in self._updates.items():
            for update_id, update in list(updates.items()):
                if is_counted := command.update_ids.get(site) == update_id:
                    for index, values in update.values.items():
                        samples[index][site] = values
                if is_counted or update.measurement_count < min_count:
                    self._sample_count -= len(updates.pop(update_id).values)
        results = []
        for index, rows in samples.items():
            if index < len(self._layout.chunks):  # else a restore has removed an extension
                results.append(await _compute_cosines(self._layout.chunks[index].block, rows))
        return Cosines(chunks=[r for r in results if len(r.sites) >= MIN_CONTRIBUTOR_COUNT])

    def _decode_payload(self, payload: Payload) -> Values:
        if payload.encoding is Encoding.FLOAT32:
            return view_values(payload.content)
        if len(self._buffer) < payload.value_count:
            self._buffer = np.empty(payload.value_count, np.float32)
        return fold_payloads(None, [(payload, 1)], self._buffer[: payload.value_count])

    def _add_update(self, claims: GrantClaims) -> _UpdateSamples:
        updates, mask = self._updates[claims.site], claims.declaration.unchanged_mask
        if len(updates) == MAX_UPDATES_PER_SITE:
            self._sample_count -= len(updates.pop(next(iter(updates))).values)
        if (key := (len(self._layout.chunks), mask)) not in self._selections:
            if len(self._selections) == MAX_CACHED_SELECTION_COUNT:
                self._selections.clear()
            self._selections[key] = self._select_chunks(mask)
        update = _UpdateSamples(self._selections[key], {}, self._measurement_count)
        return updates.setdefault(claims.declaration.update_id, update)

    def _select_chunks(self, unchanged_mask: str) -> frozenset[int]:
        """Draw each block's chunks in proportion to their changed values, as every worker does.

        All masks share the random numbers, so similar masks mostly select the same chunks.
        """
        bits = map(int, reversed(f"{int(unchanged_mask or '0', 16):b}"))
        unchanged_names = set(itertools.compress(self._layout.schema.tensors, bits))
        numbers = self._create_generator("chunks").exponential(size=len(self._layout.chunks))
        indexes: list[int] = []
        for block in self._layout.blocks.values():
            ranks = {}
            for chunk in block.trainable_chunks:
                size = sum(s.stop - s.start for s in chunk.slices if s.name not in unchanged_names)
                if chunk.kind is TensorKind.PARAMETER and size >= MIN_SAMPLE_SIZE:
                    ranks[chunk.index] = numbers[chunk.index] / size
            count = min(math.ceil(len(ranks) / CHUNKS_PER_SAMPLE), MAX_SAMPLES_PER_BLOCK)
            indexes += sorted(ranks, key=ranks.__getitem__)[:count]
        return frozenset(indexes)

    def _get_coordinates(self, chunk: Chunk) -> NDArray[np.intp]:
        if (key := (chunk.index, count := chunk.value_count)) not in self._coordinates:
            generator = self._create_generator(str(chunk.index))
            self._coordinates[key] = np.sort(
                generator.choice(count, min(count, SAMPLE_SIZE), False)
            )
        return self._coordinates[key]

    def _create_generator(self, label: str) -> Generator:
        """No site knows the key of the grants."""
        seed = hashlib.blake2b(f"sample {label} {self._state.get_grant_key()}".encode())
        return default_rng(int.from_bytes(seed.digest()))


async def _compute_cosines(block: str, samples: dict[str, Values]) -> ChunkCosines:
    """Each sample has unit length in the sum, so that no large update dominates it."""
    names, rows = list(samples), list(samples.values())
    sites, matrices, cosines = list[str](), [], list[float]()
    for start in range(0, len(rows), ROWS_PER_TURN):
        is_valid, matrix = _normalize_rows(rows[start : start + ROWS_PER_TURN])
        sites += itertools.compress(names[start : start + ROWS_PER_TURN], is_valid)
        matrices.append(matrix)
        await asyncio.sleep(0)
    total = np.sum([matrix.sum(axis=0) for matrix in matrices], axis=0)
    squared_norm = np.square(total).sum()
    for matrix in matrices:
        products = np.einsum("ij,j->i", matrix, total)  # `@` may start threads
        other_norms = np.sqrt(np.maximum(squared_norm - 2 * products + 1, 1e-9))
        cosines += ((products - 1) / other_norms).round(4).tolist()
    return ChunkCosines(block=block, sites=sites, cosines=cosines)


@np.errstate(all="ignore")
def _normalize_rows(rows: Sequence[Values]) -> tuple[list[bool], NDArray[np.float64]]:
    matrix = np.array(rows, np.float64)
    norms = np.sqrt(np.einsum("ij,ij->i", matrix, matrix))
    is_valid = np.isfinite(norms) & (norms > 0)
    matrix /= norms[:, None]
    return is_valid.tolist(), matrix if is_valid.all() else matrix[is_valid]
