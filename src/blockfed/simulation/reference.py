"""The independent float64 computation that committed versions are checked against.

It shares no code with the aggregator. Weights, deltas and K come from the workload.

Its only input from the server is the version number in each outcome, which must agree with the
ledger.

- Up to 5 GB of uploads per round, every element is checked. Above that, 66 elements of every chunk,
  or four quantization groups.
- The tolerance is one float32 roundoff of the result and 32 of the mean absolute delta. Quantized
  steps add half of the group's scale, and masks half a fixed-point unit for each site. A held block
  must be identical. An optimizer's state carries its tolerance into later rounds.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import GROUP_SIZE, Encoding
from blockfed.model.layout import Chunk, Layout
from blockfed.simulation.population import SitePlan, build_sites
from blockfed.simulation.reference_optimizer import ReferenceOptimizer
from blockfed.simulation.values import Indexes, ValueTable
from blockfed.simulation.workload import MAX_MASKED_DELTA, RELEASE_RULES, BlockSpec, Workload
from blockfed.testing.history.ternary import Residual

MAX_EXHAUSTIVE_ROUND_BYTES = 5 * 10**9
MAX_EXHAUSTIVE_MODEL_BYTES = 500 * 10**6
SAMPLES_PER_CHUNK = 64
FLOAT32_ROUNDOFF = 2.0**-24
# The error of a float32 sum, in roundoffs of the sum of absolute terms. See journal/simulator.md.
SUM_ROUNDOFF_COUNT = 32
MIN_CAPACITY_RATIO = 16  # of the mask service's weight capacity to its largest weight limit

Samples = Mapping[int, NDArray[np.float32]]  # one version's checked elements, by chunk index


@dataclass(frozen=True)
class Contribution:
    site: SitePlan
    base_version: int
    masked_staleness: int | None = None  # a site fixes it before its upload


class Reference:
    def __init__(self, workload: Workload, layout: Layout, round_bytes: int) -> None:
        float32_bytes = 4 * workload.encodings.upload.count_values(round_bytes)
        self.is_exhaustive = (
            float32_bytes <= MAX_EXHAUSTIVE_ROUND_BYTES
            and layout.size <= MAX_EXHAUSTIVE_MODEL_BYTES
        )
        self._workload = workload
        self._layout = layout
        self._step_encoding = Encoding(workload.encodings.download)
        self._table = ValueTable(workload)
        self._ring_unit = _compute_ring_unit(workload) if workload.is_masked else 0
        self._residuals: dict[int, Residual] = defaultdict(Residual)  # by chunk index
        self._optimizers = [ReferenceOptimizer(workload.optimizer_settings) for _ in layout.chunks]
        generator = np.random.default_rng(workload.seed)
        self._indexes = [self._choose_indexes(chunk, generator) for chunk in layout.chunks]

    def sample_chunk(self, chunk: Chunk, payload: memoryview) -> NDArray[np.float32]:
        return np.frombuffer(payload, np.float32)[self._indexes[chunk.index]].copy()

    def check_initial_version(self, samples: Samples) -> Iterator[str]:
        """Yield a description of each chunk of version 0 that is not the workload's model."""
        for chunk in self._layout.chunks:
            parts = [
                self._table.generate_initial_values(part.name, part.start, part.stop)
                for part in chunk.slices
            ]
            expected = np.concatenate(parts)[self._indexes[chunk.index]]
            if not np.array_equal(samples[chunk.index], expected):
                yield f"version 0, chunk {chunk.index}: differs from the workload's initial model"

    def check_version(
        self, number: int, parent: Samples, samples: Samples, counted: Sequence[Contribution]
    ) -> Iterator[str]:
        """Yield a description of each block of version `number` that has a wrong value.

        With ternary steps or an optimizer, call it once for each version, in order.
        """
        for block in self._workload.blocks:
            members, weights = self._select_members(number, block, counted)
            shares = weights / weights.sum()
            ring_tolerance = self._ring_unit / 2 / weights.mean() if members else 0
            for chunk in self._layout.blocks[block.name].chunks:
                actual = samples[chunk.index]
                expected, tolerance = self._compute_chunk(
                    chunk, parent[chunk.index], actual, members, shares, ring_tolerance
                )
                if not (is_close := np.abs(actual - expected) <= tolerance).all():
                    first = is_close.argmin()
                    yield (
                        f"version {number}, block {block.name}, chunk {chunk.index}: "
                        f"{np.count_nonzero(~is_close)} of {len(actual)} checked elements differ, "
                        f"such as actual={actual[first]:.9g}, expected={expected[first]:.9g}"
                    )
                    break

    def list_advancing_blocks(self, number: int, counted: Sequence[Contribution]) -> set[str]:
        blocks = self._workload.blocks
        return {block.name for block in blocks if self._select_members(number, block, counted)[0]}

    def _select_members(
        self, number: int, block: BlockSpec, counted: Sequence[Contribution]
    ) -> tuple[list[Contribution], NDArray[np.float64]]:
        """Return the contributions to `block` and their weights, or none if it must be held."""
        members = [member for member in counted if block.name in member.site.example_counts]
        counts = np.array([member.site.example_counts[block.name] for member in members])
        staleness = np.array(
            [
                number - 1 - m.base_version if m.masked_staleness is None else m.masked_staleness
                for m in members
            ]
        )
        weights = counts * (1.0 + staleness) ** -0.5
        is_held = len(members) < self._workload.get_min_contributors(block.modalities) or (
            self._workload.is_masked
            and weights.max() > RELEASE_RULES.max_weight_share * weights.sum()
        )
        return ([], weights[:0]) if is_held else (members, weights)

    def _compute_chunk(
        self,
        chunk: Chunk,
        parent: NDArray[np.float32],
        actual: NDArray[np.float32],
        members: Sequence[Contribution],
        shares: NDArray[np.float64],
        ring_tolerance: float,
    ) -> tuple[NDArray[np.float64], NDArray[np.float64] | float]:
        """Return the expected values and the tolerance, which is zero for a held block."""
        old = parent.astype(np.float64)
        if not members:
            return old, 0
        indexes, (step, term, absolute_sum) = self._indexes[chunk.index], np.zeros((3, len(old)))
        for member, share in zip(members, shares, strict=True):
            delta = self._table.decode_delta(member.site.index, member.base_version, chunk, indexes)
            step += np.multiply(delta, share, out=term, dtype=np.float64)
            absolute_sum += np.abs(term, out=term)
        tolerance = FLOAT32_ROUNDOFF * SUM_ROUNDOFF_COUNT * absolute_sum + ring_tolerance
        step, tolerance = self._optimizers[chunk.index].add_round(step, tolerance)
        if self._step_encoding is Encoding.TERNARY:
            residual = self._residuals[chunk.index]
            tolerance += FLOAT32_ROUNDOFF * 2 * (np.abs(residual.values) + np.abs(actual - old))
            step, tolerance = residual.add_round(step, tolerance, actual - old)
        elif not self._step_encoding.is_exact:
            tolerance += _compute_step_tolerance(step, self._step_encoding)
        return old + step, tolerance + FLOAT32_ROUNDOFF * (np.abs(old + step) + tolerance)

    def _choose_indexes(self, chunk: Chunk, generator: np.random.Generator) -> Indexes:
        """Return every index, or the first, the last and a random one from each equal range."""
        size = chunk.size // 4
        if self.is_exhaustive or size <= SAMPLES_PER_CHUNK:
            return slice(None)
        if not self._step_encoding.is_exact:  # whole groups: the error depends on all their values
            last_group = (size - 1) // GROUP_SIZE
            groups = np.unique([0, last_group, *generator.integers(last_group + 1, size=2)])
            indexes = (groups[:, None] * GROUP_SIZE + np.arange(GROUP_SIZE)).ravel()
            return np.array(indexes[indexes < size], np.int64)
        bounds = np.linspace(0, size, SAMPLES_PER_CHUNK + 1).astype(np.int64)
        return np.concatenate([[0, size - 1], generator.integers(bounds[:-1], bounds[1:])])


def _compute_ring_unit(workload: Workload) -> float:
    """Return a bound on the unit to which each site rounds its weighted delta."""
    limits = [site.weight_limit for site in build_sites(workload)]
    total_limit = max(sum(limits), MIN_CAPACITY_RATIO * max(limits))
    return 1.001 * MAX_MASKED_DELTA * 2.0 ** ((total_limit - 1).bit_length() - 30)


def _compute_step_tolerance(step: NDArray[np.float64], encoding: Encoding) -> NDArray[np.float64]:
    """Return half of each group's scale, plus 0.2% for the scale's own float32 error."""
    largest = np.maximum.reduceat(np.abs(step), np.arange(0, len(step), GROUP_SIZE))
    return (0.501 * largest / encoding.max_element).repeat(GROUP_SIZE)[: len(step)]
