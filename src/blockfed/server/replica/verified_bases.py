"""The chunks of the latest version that this process has rebuilt from its disk in the open round.

A vote stores a step over such a base without reading the base again. See journal/commit-path.md.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from blockfed.model.record import Digest
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.pack_index import Chain


class _Verification(NamedTuple):
    chain: Chain
    change_times: dict[str, int]  # of its files, before they were read


class VerifiedBases:
    """Belongs to one round. Every method blocks, and several threads may call them."""

    def __init__(
        self, chunks: ChunkStore, version_number: int, digests: Mapping[int, Digest]
    ) -> None:
        self.version_number = version_number
        self._digests = digests  # of the values of the version's large chunks, by index
        self._chunks = chunks
        self._verifications: dict[Digest, _Verification] = {}

    def has_digest(self, digest: Digest) -> bool:
        return digest in self._verifications

    def has_large_chunk(self, index: int) -> bool:
        return self._digests.get(index) in self._verifications

    def verify_chunks(self, digests: Iterable[Digest], check: DiskCheck) -> None:
        """Read `digests` from the disk. What is corrupt is removed, to be repaired."""
        for digest in digests:
            chain = self._chunks.find_chain(digest)
            times = self._chunks.read_change_times(extent.file_name for extent in chain)
            if self._chunks.verify_chain(chain, digest, check):
                self._verifications[digest] = _Verification(chain, times)

    def select_unchanged_chains(self) -> dict[Digest, Chain]:
        """Return the verified chains whose files no process has changed or deleted since."""
        verifications = self._verifications.copy()
        file_names = {name for item in verifications.values() for name in item.change_times}
        current_times = self._chunks.read_change_times(file_names).items()
        return {
            digest: chain
            for digest, (chain, times) in verifications.items()
            if times.items() <= current_times and self._chunks.has_extents(chain)
        }
