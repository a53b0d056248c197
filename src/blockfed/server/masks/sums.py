"""The mask sums of one round. They are only a cache: any node can compute any of them."""

import asyncio
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from blockfed.codec.masked import RingValues, add_masks, sum_masks
from blockfed.concurrency import run_to_completion
from blockfed.model.record import Digest
from blockfed.protocol.masks import Envelope, SectionId
from blockfed.server.masks.seeds import SeedDecryptor

Seeds = Mapping[Digest, bytes]  # by envelope


class MaskSum(NamedTuple):
    seeds: Seeds
    values: RingValues  # immutable, because a transfer may be reading it


def index_seeds(
    envelopes: Iterable[Envelope],
    decryptor: SeedDecryptor,
    section_ids: Container[SectionId] | None = None,
) -> dict[int, Seeds]:
    """Return the seeds of each chunk of `section_ids`, by default of every section."""
    seeds_by_range: dict[range, dict[Digest, bytes]] = defaultdict(dict)
    for envelope in envelopes:
        if seed := decryptor.decrypt_seed(envelope):
            for section in envelope.sections:
                if section_ids is None or section.id in section_ids:
                    seeds_by_range[range(section.start, section.stop)][envelope.digest] = seed
    return {index: seeds for indexes, seeds in seeds_by_range.items() for index in indexes}


def derive_sum(old: MaskSum | None, seeds: Seeds, chunk_index: int, value_count: int) -> MaskSum:
    """Return the sum of exactly `seeds`, starting from `old` if that generates fewer masks."""
    if old and len(old.values) >= value_count:  # a narrow sum is a prefix of the wide one
        added = [seed for digest, seed in seeds.items() if digest not in old.seeds]
        removed = [seed for digest, seed in old.seeds.items() if digest not in seeds]
        if len(added) + len(removed) < len(seeds):
            values = old.values[:value_count].copy()
            add_masks(values, added, chunk_index)
            if removed:
                values -= sum_masks(removed, chunk_index, value_count)
            return MaskSum(seeds, values)
    return MaskSum(seeds, sum_masks(seeds.values(), chunk_index, value_count))


class RoundSums:
    def __init__(self, thread_slots: asyncio.Semaphore) -> None:
        self.seeds: dict[int, Seeds] = {}  # by chunk index: the hinted, and then the released ones
        self.is_sealed = False
        self._thread_slots = thread_slots
        self._sums: dict[int, MaskSum] = {}
        self._locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    def add_seeds(self, chunk_index: int, seeds: Seeds) -> None:
        if not self.is_sealed:
            self.seeds[chunk_index] = {**self.seeds.get(chunk_index, {}), **seeds}

    def seal_seeds(self, seeds: dict[int, Seeds]) -> None:
        self.seeds, self.is_sealed = seeds, True

    async def compute_sum(self, chunk_index: int, value_count: int) -> RingValues:
        """A cancelled call still caches the sum, or one that outlasts a timeout would never end."""
        return await run_to_completion(self._update_sum(chunk_index, value_count))

    async def _update_sum(self, chunk_index: int, value_count: int) -> RingValues:
        async with self._locks[chunk_index]:
            seeds, total = self.seeds.get(chunk_index, {}), self._sums.get(chunk_index)
            if not (total and total.seeds == seeds and len(total.values) == value_count):
                async with self._thread_slots:
                    arguments = total, seeds, chunk_index, value_count
                    total = await asyncio.to_thread(derive_sum, *arguments)
                self._sums[chunk_index] = total
            return total.values
