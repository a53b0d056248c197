"""The manifest: the immutable description of one version, which sites can read."""

import operator
from collections.abc import Iterable
from enum import StrEnum
from functools import cached_property
from typing import Annotated, Any, Literal, Self

from pydantic import ConfigDict, Field, PrivateAttr, ValidationInfo, field_validator

from blockfed.model.codec import Encoding
from blockfed.model.hyperparameters import Hyperparameters
from blockfed.model.layout import Chunk, Layout
from blockfed.model.record import (
    OMIT_IF_EMPTY,
    OMIT_IF_NONE,
    Count,
    Digest,
    Record,
    is_unknown_code,
)
from blockfed.model.schema import SchemaExtension

_ENCODINGS = frozenset(Encoding)


class FinishReason(StrEnum):
    COMMAND = "command"
    MAX_ROUNDS = "max_rounds"
    MAX_HOURS = "max_hours"
    NO_IMPROVEMENT = "max_rounds_without_improvement"


class VersionId(Record):
    number: Count
    digest: Digest  # of the encoded manifest


class LegacyStep(Record):
    """A step as protocol 1 lists it, which is always int8."""

    digest: Digest
    base_digest: Digest


class StoredStep(Record):
    """The payload whose sum with the chunk `base_digest` is that chunk's next revision."""

    digest: Digest
    base_digest: Digest
    encoding: Encoding
    size: Count


class StoredChunk(Record):
    digest: Digest
    # The server optimizer's state for this chunk.
    optimizer_digests: tuple[Digest, ...] = Field(default=(), exclude_if=operator.not_)
    # What ternary steps have not yet added to the values.
    residual_digest: Digest | None = Field(default=None, exclude_if=operator.not_)
    step: LegacyStep | None = Field(default=None, exclude_if=operator.not_)  # the last, if int8
    # Consecutive steps, of which the last one gives `digest`.
    steps: tuple[StoredStep, ...] = Field(default=(), exclude_if=operator.not_)
    # With `steps`: the content's `compute_chunk_checksum`.
    checksum: Annotated[Count | None, OMIT_IF_NONE] = None

    @field_validator("steps", mode="before")
    @classmethod
    def drop_unknown_encodings(cls, steps: Any, info: ValidationInfo) -> Any:
        """A site that cannot decode a later release's steps downloads the whole chunk."""
        if not isinstance(steps, list):
            return steps
        names = (step.get("encoding") for step in steps if isinstance(step, dict))
        return () if any(is_unknown_code(name, _ENCODINGS, info) for name in names) else steps

    @property
    def state_digests(self) -> tuple[Digest, ...]:
        """What the next revision is computed from."""
        digests = self.required_digests
        return (*digests, self.residual_digest) if self.residual_digest else digests

    @property
    def required_digests(self) -> tuple[Digest, ...]:
        """Unlike a step or a residual, these must never be lost."""
        return self.digest, *self.optimizer_digests

    def list_steps(self, chunk: Chunk) -> tuple[StoredStep, ...]:
        """Return `steps`, also for a revision of feature level 1."""
        if self.steps or self.step is None:
            return self.steps
        size = Encoding.INT8.get_payload_size(chunk.value_count)
        return (StoredStep(**dict(self.step), encoding=Encoding.INT8, size=size),)


class BlockEntry(Record):
    """One revision of one block. A held block repeats its entry in the next manifest."""

    revision: int
    contributor_count: int
    chunks: tuple[StoredChunk, ...]  # in layout order
    # The rounds of its lineage in which the block advanced, counted from feature level 4.
    round_count: Annotated[int, OMIT_IF_EMPTY] = 0


class ManifestHeader(Record):
    """The part of a manifest that links it into the chain. It decodes much faster."""

    model_config = ConfigDict(extra="ignore")

    format_version: Literal[1] = 1
    number: int
    parent_digest: Digest | None
    schema_digest: Digest  # of the initial schema
    ledger_digest: Digest

    @property
    def parent_id(self) -> VersionId | None:
        if self.parent_digest is None:
            return None
        return VersionId(number=self.number - 1, digest=self.parent_digest)


class Manifest(ManifestHeader):
    model_config = ConfigDict(extra="forbid", serialize_by_alias=True)

    created_at: float  # Unix time
    rollback_of: int | None = None  # the version whose content this one restores
    initial_blocks: dict[str, BlockEntry] = Field(alias="blocks")
    # A site of release 0.2.0 ignores these, and so keeps training the initial model.
    extensions: Annotated[tuple[SchemaExtension, ...], OMIT_IF_EMPTY] = ()
    appended_blocks: Annotated[dict[str, BlockEntry], OMIT_IF_EMPTY] = {}
    hyperparameters: Hyperparameters = {}  # for training from this version
    # The study is finished while this version is the latest. A site accepts
    # a `FinishReason` of any release.
    finish_reason: Annotated[str | None, OMIT_IF_NONE] = None

    @cached_property
    def blocks(self) -> dict[str, BlockEntry]:
        return self.initial_blocks | self.appended_blocks

    @cached_property
    def round_count(self) -> int:
        """That of the block that has advanced most often."""
        return max((entry.round_count for entry in self.blocks.values()), default=0)

    @property
    def new_extension(self) -> SchemaExtension | None:
        """The extension that this version added."""
        return next((e for e in self.extensions if e.version_number == self.number), None)

    def index_chunks(
        self, layout: Layout, block_names: Iterable[str] | None = None
    ) -> dict[int, StoredChunk]:
        """Return the stored chunks of `block_names`, by default all blocks, by chunk index."""
        layout = layout.select_extensions(self.extensions)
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
