"""A model whose committed values identify the updates that were counted in them.

Every chunk repeats a pattern that has one slot of `SLOT_SIZE` elements per site. An update is zero
outside its site's slot, and inside it holds the bits of its sequence number as +1 and -1. After a
weighted mean, the signs in a slot name the update and their common magnitude is its normalized
weight. Each chunk rotates the pattern by its own offset, so that misplaced chunks do not decode.
"""

import json
import zlib
from collections.abc import Mapping
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray
from pydantic import model_validator

from blockfed.model.codec import Encoding
from blockfed.model.config import BlockConfig, EncodingConfig, SecureAggregationConfig
from blockfed.model.lookup_tables import MIN_VOCABULARY_SIZE
from blockfed.model.record import Record, compute_digest
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import BlockObservation, Submit

Tensors = dict[str, NDArray[Any]]

SLOT_SIZE = 16
# An odd multiplier permutes the sequence numbers and varies every bit, which keeps sums small.
CODE_MULTIPLIER = 40503
BLOCK_MODALITIES = {
    "trunk": (),
    "encoder.text": ("text",),
    "encoder.image": ("image",),
    "encoder.rare": ("rare",),
}
PRIVATE_BLOCK = "head.local"
PRIVATE_MARKER = b"private-to-site!"  # four finite float32 values, the private tensor's content
# Its dtype and size give it two chunks of 512 bytes and a shorter one.
FROZEN_TENSOR = "trunk.base"
FROZEN_VALUES = np.arange(600, dtype=np.float16)
# Only continuous sites train this block. Its tensor has one element for each site and step.
STEP_BLOCK = "encoder.steps"
STEP_TENSOR = f"{STEP_BLOCK}.weight"
STEP_MODALITY = "steps"
# Each step also enters this block. Its K is 1, so its values show every update with new steps.
UNHELD_BLOCK = "encoder.unheld"
UNHELD_TENSOR = f"{UNHELD_BLOCK}.weight"
UNHELD_MODALITY = "unheld"
STEP_MODALITIES = {STEP_BLOCK: (STEP_MODALITY,), UNHELD_BLOCK: (UNHELD_MODALITY,)}
MAX_STEP_COUNT = 1 << 15
# With secure aggregation:
MASKING_CONFIG = SecureAggregationConfig(
    enabled=True, max_delta=2, max_buffer_value=2, local_weight_limit=512
)
MAX_WEIGHT_SHARE = 0.8  # the mask service's default
RING_TOLERANCE = 5e-5


class SlotContent(NamedTuple):
    site: str
    sequence: int | None  # None: the slot is not a multiple of one update
    weight: float


class Probe(Record):
    """The federation under test. Each block has `chunk_count` parameter chunks and one buffer."""

    site_count: int = 8
    continuous_site_count: int = 0
    replica_count: int = 3
    chunk_bytes: int = 512
    chunk_count: int = 2
    min_contributors: int = 2
    rare_site_count: int = 3
    rare_min_contributors: int | None = None  # None: all, so one absent site holds the block
    is_masked: bool = False
    has_frozen_base: bool = False
    max_staleness: int = 3
    appended_blocks: tuple[str, ...] = ()  # version 0 lacks them, and each extension adds one
    # Every upload encoding represents the updates exactly. `download` is the run's least exact one.
    # If that is ternary, any other must be lossless.
    encodings: EncodingConfig = EncodingConfig()

    @model_validator(mode="after")
    def validate_chunk_bytes(self) -> Self:
        if self.chunk_bytes % (4 * self.pattern_size):
            raise ValueError(
                f"chunk_bytes={self.chunk_bytes} must be a multiple of {4 * self.pattern_size} "
                f"for site_count={self.site_count}"
            )
        return self

    @property
    def pattern_size(self) -> int:
        return SLOT_SIZE << (self.site_count - 1).bit_length()

    @property
    def site_names(self) -> list[str]:
        return [f"site-{index}" for index in range(self.site_count)]

    @property
    def continuous_site_names(self) -> list[str]:
        return [f"continuous-{index}" for index in range(self.continuous_site_count)]

    @property
    def block_names(self) -> list[str]:
        return list(BLOCK_MODALITIES)

    def get_modalities(self, site: str) -> list[str]:
        """Return the modalities of `site`. One that only reads has those of the first site."""
        if site in self.continuous_site_names:
            return [STEP_MODALITY, UNHELD_MODALITY]
        index = self.site_names.index(site) if site in self.site_names else 0
        presence = {"text": True, "image": index % 2 == 0, "rare": index < self.rare_site_count}
        return [modality for modality, is_present in presence.items() if is_present]

    def get_permitted_blocks(self, site: str) -> list[str]:
        modalities = set(self.get_modalities(site))
        return [name for name, needed in BLOCK_MODALITIES.items() if modalities.issuperset(needed)]

    def get_min_contributors(self, block: str) -> int:
        if "rare" in BLOCK_MODALITIES[block]:
            return self.rare_min_contributors or self.rare_site_count
        return self.min_contributors

    def format_config(self, extension_count: int = 0, /, **sections: Mapping[str, object]) -> str:
        """Return `federation.toml`, with further keys by section, such as `rounds={...}`."""
        rounds = {"min_contributors": self.min_contributors, "max_staleness": self.max_staleness}
        tables: dict[str, dict[str, object]] = {
            "rounds": dict(rounds),
            "cluster": {"chunk_bytes": self.chunk_bytes},
            "encodings": self.encodings.model_dump(),
            "modalities.rare": {"min_contributors": self.get_min_contributors("encoder.rare")},
        }
        if self.has_frozen_base:
            tables["model"] = {"constants": [FROZEN_TENSOR]}
        if self.is_masked:
            tables["secure_aggregation"] = MASKING_CONFIG.model_dump()
        if self.continuous_site_count:
            tables[f"modalities.{UNHELD_MODALITY}"] = {"min_contributors": 1}
        for name, values in sections.items():
            tables.setdefault(name, {}).update(values)
        step_modalities = STEP_MODALITIES if self.continuous_site_count else {}
        modalities = BLOCK_MODALITIES | step_modalities
        # The private block names these, so that sites have them before the extensions.
        modalities[PRIVATE_BLOCK] = tuple(m for b in self.appended_blocks for m in modalities[b])
        names = [name for name in modalities if name not in self.appended_blocks]
        blocks = [
            BlockConfig(
                name=name,
                tensors=(f"{name}.*",),
                modalities=modalities[name],
                private=name == PRIVATE_BLOCK,
            )
            for name in (*names, *self.appended_blocks[:extension_count])
        ]
        max_axis = max(self.chunk_bytes // 4, self.chunk_count)
        if self.continuous_site_count or max_axis >= MIN_VOCABULARY_SIZE:
            tables["has_table"] = {f'"{b.name}"': False for b in blocks if not b.private}
        entries = [(f"[{name}]", values) for name, values in tables.items()]
        entries += [("[[blocks]]", block.model_dump(exclude_defaults=True)) for block in blocks]
        lines = ['name = "probe"']
        for header, values in entries:
            lines += [header, *(f"{key} = {json.dumps(value)}" for key, value in values.items())]
        return "\n".join(lines) + "\n"

    def create_initial_tensors(self, extension_count: int = 0) -> Tensors:
        generator = np.random.default_rng(0)
        tensors: Tensors = {f"{PRIVATE_BLOCK}.weight": np.zeros(64, np.float32)}
        for block in BLOCK_MODALITIES:
            patterns = generator.integers(-8, 9, (self.chunk_count + 1, self.pattern_size)) / 8
            # Ternary steps could make all trained values exact in bfloat16, from which a site would
            # infer that it has rounded its base. See journal/input-rounding.md.
            patterns += 2.0**-15 * (self.encodings.download == "ternary")
            if block not in self.appended_blocks[extension_count:]:
                tensors |= self._expand_patterns(block, patterns)
        if self.has_frozen_base:
            tensors[FROZEN_TENSOR] = FROZEN_VALUES
        if self.continuous_site_count:
            for name in (STEP_TENSOR, UNHELD_TENSOR):
                tensors[name] = np.zeros((self.continuous_site_count, MAX_STEP_COUNT), "f4")
        return tensors

    def encode_steps(self, tensors: Mapping[str, Any], name: str = STEP_TENSOR) -> bytes | None:
        return zlib.compress(tensors[name].tobytes()) if name in tensors else None

    def decode_steps(self, content: bytes) -> NDArray[np.float32]:
        values = np.frombuffer(zlib.decompress(content), np.float32)
        return values.reshape(self.continuous_site_count, -1)

    def create_trained_tensors(self, base_tensors: Mapping[str, Any], update: Submit) -> Tensors:
        """Return the values that a site submits for `update`, with its defect, if any.

        Undeclared and private blocks are modified too; a correct client never sends them.
        """
        tensors = {f"{PRIVATE_BLOCK}.weight": np.frombuffer(PRIVATE_MARKER * 16, np.float32)}
        for block in BLOCK_MODALITIES:
            if f"{block}.weight" in base_tensors:
                patterns = self.create_patterns(block, update.actor, update.sequence)
                tensors |= self._expand_patterns(block, patterns)
                tensors[f"{block}.weight"] += base_tensors[f"{block}.weight"]
        name = f"{next(iter(update.example_counts))}.weight"
        if update.defect is RefusalReason.NON_FINITE_VALUE:
            tensors[name][-1, -1] = np.nan
        elif update.defect is RefusalReason.SCHEMA_MISMATCH:
            tensors[name] = tensors[name][:, 1:]
        return tensors

    def create_patterns(self, block: str, site: str, sequence: int) -> NDArray[np.float64]:
        """Return one row per chunk: the update's delta, and last the value of its buffer."""
        code = sequence * CODE_MULTIPLIER % (1 << SLOT_SIZE)
        slots = np.zeros((self.pattern_size // SLOT_SIZE, SLOT_SIZE))
        slots[self.site_names.index(site)] = (code >> np.arange(SLOT_SIZE) & 1) * 2 - 1
        return np.stack([np.roll(slots.ravel(), offset) for offset in self._get_offsets(block)])

    def observe_version(
        self, tensors: Mapping[str, Any], revisions: Mapping[str, int], include_patterns: bool
    ) -> dict[str, BlockObservation]:
        """Summarize each block in `tensors`. The checker needs each version's patterns once."""
        observations = {}
        for block in sorted({name.rpartition(".")[0] for name in tensors} - STEP_MODALITIES.keys()):
            if block not in BLOCK_MODALITIES:
                observations[block] = BlockObservation(revision=0, digest="")
                continue
            values = np.vstack([tensors[f"{block}.weight"], tensors[f"{block}.running_mean"]])
            observation = BlockObservation(
                revision=revisions[block],
                digest=compute_digest(values.data.cast("B"))[:16],
                is_finite=bool(np.isfinite(values).all()),
            )
            if self.has_frozen_base and FROZEN_TENSOR.startswith(f"{block}."):
                is_intact = np.array_equal(tensors.get(FROZEN_TENSOR, ()), FROZEN_VALUES)
                observation = observation.replace(has_initial_constants=is_intact)
            if include_patterns and observation.is_finite:
                repeats = values.reshape(len(values), -1, self.pattern_size)
                spread = float(np.ptp(repeats, axis=1).max())
                observation = observation.replace(patterns=repeats[:, 0].tobytes(), spread=spread)
            observations[block] = observation
        return observations

    def compute_steps(
        self, old: BlockObservation, new: BlockObservation
    ) -> tuple[NDArray[np.float64], float]:
        """Return one row per chunk as in `create_patterns`, and the rounding tolerance."""
        old_patterns, new_patterns = (
            np.frombuffer(observation.patterns or b"", np.float32).reshape(-1, self.pattern_size)
            for observation in (old, new)
        )
        tolerance = 16 * float(np.spacing(max(np.abs(old_patterns).max(), np.float32(1))))
        tolerance += RING_TOLERANCE * self.is_masked
        steps = new_patterns.astype(np.float64)
        steps[:-1] -= old_patterns[:-1]  # the buffer is a mean of values, not of deltas
        return steps, tolerance

    def decode_block(
        self, block: str, old: BlockObservation, new: BlockObservation
    ) -> tuple[list[list[SlotContent]], float, list[float]]:
        """Return each chunk's nonzero slots, the rounding tolerance, and each chunk's quantum."""
        steps, tolerance = self.compute_steps(old, new)
        quanta = [0.0] * len(steps)  # a buffer is never quantized
        if (download := Encoding(self.encodings.download)) in (Encoding.INT8, Encoding.INT4):
            # Near a tie, equal weights round one quantum apart. Half of one is invisible.
            quanta[:-1] = (np.abs(steps[:-1]).max(axis=1) / download.max_element).tolist()
        chunks = [
            self._decode_slots(np.roll(step, -offset).reshape(-1, SLOT_SIZE), tolerance, quantum)
            for step, offset, quantum in zip(steps, self._get_offsets(block), quanta, strict=True)
        ]
        return chunks, tolerance, quanta

    def _decode_slots(
        self, slots: NDArray[np.float64], tolerance: float, quantum: float
    ) -> list[SlotContent]:
        magnitudes = np.abs(slots)
        maxima, minima = magnitudes.max(axis=1), magnitudes.min(axis=1)
        codes = (slots > 0) @ (1 << np.arange(SLOT_SIZE))
        sequences = codes * pow(CODE_MULTIPLIER, -1, 1 << SLOT_SIZE) % (1 << SLOT_SIZE)
        max_spread = tolerance + quantum
        return [
            SlotContent(
                f"site-{index}",
                int(sequences[index]) if maxima[index] - minima[index] <= max_spread else None,
                float(maxima[index]),
            )
            for index in np.flatnonzero(maxima > tolerance)
        ]

    def _get_offsets(self, block: str) -> range:
        first_offset = list(BLOCK_MODALITIES).index(block) * (self.chunk_count + 1)
        return range(first_offset, first_offset + self.chunk_count + 1)

    def _expand_patterns(self, block: str, patterns: NDArray[np.float64]) -> Tensors:
        values = np.tile(patterns.astype(np.float32), self.chunk_bytes // 4 // self.pattern_size)
        return {f"{block}.weight": values[:-1], f"{block}.running_mean": values[-1]}
