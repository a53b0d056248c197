"""The manifest: the immutable description of one version, which sites can read."""

from collections.abc import Iterable
from typing import Literal

from blockfed.model.layout import Layout
from blockfed.model.record import Count, Digest, Record


class VersionId(Record):
    number: Count
    digest: Digest  # of the encoded manifest


class StoredChunk(Record):
    digest: Digest
    optimizer_digests: tuple[Digest, ...] = ()  # the server optimizer's state for this chunk

    @property
    def digests(self) -> tuple[Digest, ...]:
        return (self.digest, *self.optimizer_digests)


class BlockEntry(Record):
    """One revision of one block. A held block repeats its entry in the next manifest."""

    revision: int
    contributor_count: int
    chunks: tuple[StoredChunk, ...]  # in layout order


class Manifest(Record):
    format_version: Literal[1] = 1
    number: int
    parent_digest: Digest | None
    schema_digest: Digest
    ledger_digest: Digest
    created_at: float  # Unix time
    rollback_of: int | None = None  # the version whose content this one restores
    blocks: dict[str, BlockEntry]

    def index_chunks(
        self, layout: Layout, block_names: Iterable[str] | None = None
    ) -> dict[int, StoredChunk]:
        """Return the stored chunks of `block_names`, by default all blocks, by chunk index."""
        return {
            chunk.index: stored
            for name in (self.blocks if block_names is None else block_names)
            for chunk, stored in zip(
                layout.blocks[name].chunks, self.blocks[name].chunks, strict=True
            )
        }
