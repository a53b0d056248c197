"""Reads committed versions for the driver, outside every site's timed work."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from blockfed.client.fetch import ChunkSink, Profile, VersionFetcher
from blockfed.model.layout import Chunk
from blockfed.model.manifest import Manifest, VersionId
from blockfed.simulation.reference import Reference, Samples
from blockfed.transport.leader import LeaderClient


class _SampleSink(ChunkSink):
    def __init__(self, reference: Reference | None) -> None:
        self.samples: dict[int, NDArray[np.float32]] = {}
        self._reference = reference

    async def begin_version(
        self, version: VersionId, manifest: Manifest, chunks: Sequence[Chunk]
    ) -> Iterable[Chunk]:
        return [chunk for chunk in chunks if chunk.index not in self.samples]

    async def store_chunk(self, chunk: Chunk, payload: memoryview) -> None:
        if self._reference:
            self.samples[chunk.index] = self._reference.sample_chunk(chunk, payload)


async def fetch_manifest(
    leader: LeaderClient, profile: Profile, number: int | None = None, *, after: int | None = None
) -> tuple[VersionId, Manifest]:
    """Return version `number`, or else the latest one, once it is above `after`."""
    fetcher = VersionFetcher(leader, profile)
    return await fetcher.fetch_version(_SampleSink(None), (), number=number, after=after)


async def fetch_samples(
    leader: LeaderClient, profile: Profile, number: int, reference: Reference
) -> tuple[Manifest, Samples]:
    """Download every chunk of version `number`, and keep the elements that are checked."""
    sink = _SampleSink(reference)
    fetcher = VersionFetcher(leader, profile)
    _, manifest = await fetcher.fetch_version(sink, list(profile.layout.blocks), number=number)
    return manifest, sink.samples
