"""The manifest: the immutable description of one version, which sites can read."""

import operator
from collections.abc import Iterable
from typing import Literal, Self

from pydantic import ConfigDict, Field, PrivateAttr

from blockfed.model.layout import Layout
from blockfed.model.record import Count, Digest, Record


class VersionId(Record):
    number: Count
    digest: Digest  # of the encoded manifest


class StoredStep(Record):
    """An int8 step that turns the chunk `base_digest` into the chunk that names this step."""

    digest: Digest
    base_digest: Digest


class StoredChunk(Record):
    digest: Digest
    # The server optimizer's state for this chunk.
    optimizer_digests: tuple[Digest, ...] = Field(default=(), exclude_if=operator.not_)
    step: StoredStep | None = Field(default=None, exclude_if=operator.not_)

    @property
    def state_digests(self) -> tuple[Digest, ...]:
        """What the next revision is computed from."""
        return (self.digest, *self.optimizer_digests)

    @property
    def digests(self) -> tuple[Digest, ...]:
        """What the replicas store."""
        return (*self.state_digests, self.step.digest) if self.step else self.state_digests


class BlockEntry(Record):
    """One revision of one block. A held block repeats its entry in the next manifest."""

    revision: int
    contributor_count: int
    chunks: tuple[StoredChunk, ...]  # in layout order


class ManifestHeader(Record):
    """The part of a manifest that links it into the chain. It decodes much faster."""

    model_config = ConfigDict(extra="ignore")

    format_version: Literal[1] = 1
    number: int
    parent_digest: Digest | None
    schema_digest: Digest
    ledger_digest: Digest

    @property
    def parent_id(self) -> VersionId | None:
        if self.parent_digest is None:
            return None
        return VersionId(number=self.number - 1, digest=self.parent_digest)


class Manifest(ManifestHeader):
    model_config = ConfigDict(extra="forbid")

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


class ReceivedManifest(Manifest):
    """A site's manifest. Its digest also covers the fields that this release does not know."""

    _content: bytes = PrivateAttr()

    @classmethod
    def decode(cls, content: bytes | str) -> Self:
        manifest = cls.decode_tolerantly(content)
        manifest._content = content.encode() if isinstance(content, str) else content
        return manifest

    def encode(self) -> bytes:
        return self._content
