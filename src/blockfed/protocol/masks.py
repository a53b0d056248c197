"""The envelope of a masked update, and what the servers exchange with the mask service."""

from collections.abc import Collection, Mapping, Sequence
from enum import StrEnum
from functools import cached_property
from typing import Annotated, NamedTuple

from pydantic import Field, StringConstraints

from blockfed.model.capacity import MAX_CHUNK_COUNT, MAX_RECORD_BYTES
from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.model.layout import Layout
from blockfed.model.record import (
    OMIT_IF_EMPTY,
    Count,
    Digest,
    Name,
    PositiveCount,
    PositiveNumber,
    Record,
    compute_digest,
)
from blockfed.model.schema import TensorKind
from blockfed.protocol.membership import RevocationList
from blockfed.protocol.rpc import Address, Call, Download, Empty, Role

MAX_HEADER_LENGTH = 768 << 10
MAX_HEADER_VALUES = 25_000  # a section has six; each invalid one costs microseconds
MAX_CHUNK_INDEX = 1 << 20

PublicKey = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]  # X25519 or Ed25519
ChunkIndex = Annotated[Count, Field(le=MAX_CHUNK_INDEX)]
ValueCount = Annotated[Count, Field(le=MAX_CHUNK_BYTES // 4)]
# Hexadecimal. Bit N % 4 of digit N // 4, from the left, stands for chunk N.
ChunkSet = Annotated[
    str, StringConstraints(pattern=r"^[0-9a-f]*$", max_length=MAX_CHUNK_COUNT // 4), OMIT_IF_EMPTY
]


def encode_chunk_set(indexes: Collection[int]) -> str:
    digits = [0] * (max(indexes, default=-1) // 4 + 1)
    for index in indexes:
        digits[index // 4] |= 1 << index % 4
    return "".join(f"{digit:x}" for digit in digits)


def contains_chunk(chunk_set: str, index: int) -> bool:
    return index // 4 < len(chunk_set) and bool(int(chunk_set[index // 4], 16) >> index % 4 & 1)


class SectionId(NamedTuple):
    """The parameters or the buffers of one block: the unit that is released or held."""

    block: Name
    kind: TensorKind


class MaskedSection(NamedTuple):
    """The chunks `start:stop` of an update, which hold `round(weight * value / scale) + mask`."""

    block: Name
    kind: TensorKind
    start: ChunkIndex
    stop: ChunkIndex
    scale: PositiveNumber
    weight: PositiveNumber

    @property
    def id(self) -> SectionId:
        return SectionId(self.block, self.kind)


def list_masked_sections(
    layout: Layout,
    weights: Mapping[str, float],
    buffer_only_blocks: Collection[str],
    scales: Mapping[TensorKind, float],
) -> tuple[MaskedSection, ...]:
    """Return the sections of an update of the blocks in `weights`, in chunk order."""
    indexes: dict[SectionId, list[int]] = {}
    for chunk in layout.get_trainable_chunks(weights, buffer_only_blocks):
        indexes.setdefault(SectionId(chunk.block, chunk.kind), []).append(chunk.index)
    return tuple(
        MaskedSection(block, kind, run[0], run[-1] + 1, scales[kind], weights[block])
        for (block, kind), run in indexes.items()
    )


class EnvelopeHeader(Record):
    service_key: PublicKey  # as the site pinned it; it also identifies the federation
    site: Name
    schema_digest: Digest  # it determines which tensor each masked value belongs to
    base_number: Count
    min_contributors: PositiveCount  # the site's own minimum K
    weight_capacity: PositiveNumber  # from which the scales were computed
    sections: tuple[MaskedSection, ...]


class Envelope(Record):
    """A site's signed statement about one masked update, with the seed of its mask."""

    header_json: Annotated[str, StringConstraints(max_length=MAX_HEADER_LENGTH)]
    encrypted_seed: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{160}$")]
    signature: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{128}$")]

    @cached_property
    def header(self) -> EnvelopeHeader:
        """Raises ValueError for an invalid `header_json`."""
        if self.header_json.count(",") >= MAX_HEADER_VALUES:
            raise ValueError(f"header_json has more than {MAX_HEADER_VALUES} values")
        return EnvelopeHeader.decode(self.header_json)

    @property
    def sections(self) -> tuple[MaskedSection, ...]:
        """Empty for an invalid `header_json`."""
        try:
            return self.header.sections
        except ValueError:
            return ()

    @cached_property
    def digest(self) -> Digest:
        return compute_digest(self.encode())


class MaskLimits(Record):
    """The public part of the mask service's configuration and roster."""

    service_key: PublicKey
    min_contributors: int
    max_weight_share: float
    weight_limits: dict[str, float]  # by registered site
    weight_capacity: float  # that suffices for this roster; the leader fixes the federation's
    release: str | None = None  # of the node

    @property
    def total_weight_limit(self) -> float:
        return sum(self.weight_limits.values())


class Envelopes(Record):
    envelopes: tuple[Envelope, ...]


class EnvelopeFaults(Record):
    faults: tuple[str | None, ...]  # for each envelope: why it cannot be sealed


class PrepareMasks(Envelopes):
    """A hint that `envelopes` will probably be sealed, in addition to those of earlier hints."""

    round_number: PositiveCount
    value_counts: tuple[ValueCount, ...]  # by chunk index


class SealRequest(Envelopes):
    """Repeating it returns the first reply. Other `envelopes` for the round are `forbidden`."""

    round_number: PositiveCount  # of the version that the round will commit
    sections: tuple[SectionId, ...]  # those that the coordinator's own rules let advance


class HoldRule(StrEnum):
    TOO_FEW_CONTRIBUTORS = "too_few_contributors"
    DOMINANT_WEIGHT = "dominant_weight"
    INCONSISTENT_SECTIONS = "inconsistent_sections"  # the members' schemas, chunks or scales differ
    INVALID_ENVELOPE = "invalid_envelope"  # of a member; see `SealReply.faults`


class SealReply(Record):
    released: tuple[SectionId, ...]
    held: tuple[tuple[SectionId, HoldRule], ...]  # the other requested sections
    faults: tuple[str, ...] = ()


class ReadMaskSums(Record):
    """The reply has one frame of little-endian uint32 for each chunk, in the request's order."""

    round_number: PositiveCount
    value_counts: dict[int, ValueCount]  # by chunk index; each in a released section


def list_mask_nodes(nodes: Sequence[Address], chunk_index: int) -> list[Address]:
    """Return `nodes` in order of preference. The first one prepares the chunk's mask sum."""
    cycle, first = divmod(chunk_index, len(nodes))
    step = -1 if cycle % 2 else 1  # two nodes share the chunks of a failed one
    return [nodes[(first + step * rank) % len(nodes)] for rank in range(len(nodes))]


_LEADER, _LIMIT = {Role.REPLICA}, MAX_RECORD_BYTES

# Served by every mask node. Without a majority of them, a request fails with `no_quorum`.
GET_MASK_LIMITS = Call("/v1/masks/limits", {Role.REPLICA, Role.OPERATOR}, Empty, MaskLimits)
CHECK_ENVELOPES = Call(
    "/v1/masks/check", _LEADER, Envelopes, EnvelopeFaults, max_request_bytes=_LIMIT
)
PREPARE_MASKS = Call("/v1/masks/prepare", _LEADER, PrepareMasks, Empty, max_request_bytes=_LIMIT)
SEAL_ROUND = Call("/v1/masks/seal", _LEADER, SealRequest, SealReply, max_request_bytes=_LIMIT)
STORE_REVOCATIONS = Call(
    "/v1/masks/revocations", _LEADER, RevocationList, Empty, max_request_bytes=2 << 20
)
READ_MASK_SUMS = Download("/v1/masks/sums", {Role.WORKER}, ReadMaskSums, max_request_bytes=_LIMIT)
