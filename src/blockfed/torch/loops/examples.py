"""Adds up the examples that a site reports for its steps, for the example threshold.

They never change an update's weight, which is the count that the site declared.
"""

import logging
import math
import sys
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

from torch.utils.data import BatchSampler

from blockfed.site.updates.counts import (
    add_modality_counts,
    list_explicit_blocks,
    list_labels,
    validate_count,
    validate_counts,
)
from blockfed.torch.loops.round_state import ProgressRecord
from blockfed.torch.module.binding import ModelBinding

StepExamples = int | Mapping[str, int] | None
Counts = dict[str, int]  # by the keys of `example_counts`

MAX_OVERESTIMATE_PROBABILITY = 1e-6  # that shuffled rows have fewer examples than they count for
SHUFFLING_SAMPLER_NAMES = {"RandomSampler", "SeedableRandomSampler", "SubsetRandomSampler"}
UNIFORM_SAMPLER_NAMES = {
    "SequentialSampler",
    "RandomSampler",
    "DistributedSampler",
    "SeedableRandomSampler",  # Accelerate's
    "LengthGroupedSampler",  # Transformers'
}

logger = logging.getLogger(__name__)


def convert_step_examples(example_count: StepExamples, declared_keys: Collection[str]) -> Counts:
    """Return a step's counts by key. One number applies to each of `declared_keys`."""
    if isinstance(example_count, Mapping):
        return {k: validate_count(f"example_count[{k!r}]", n) for k, n in example_count.items()}
    if example_count is None:
        return {}
    return dict.fromkeys(declared_keys, validate_count("example_count", example_count))


class RowShares(NamedTuple):
    """Of `row_count` rows, `counts` have each key."""

    row_count: int
    counts: Mapping[str, int]
    is_shuffled: bool = False

    def count_missing_rows(self, key: str) -> int:
        """Return the rows that lack `key`, or 0 if none has it. Each row has the only key."""
        count = self.counts.get(key, 0)
        return self.row_count - count if count and len(self.counts) > 1 else 0

    def discount_estimate(self, key: str, estimates: Mapping[str, int]) -> int:
        """Return the certain part of `key`'s estimate, or for shuffled rows its Chernoff bound."""
        estimate = estimates.get(key, 0)
        if not (missing_count := self.count_missing_rows(key)):
            return estimate
        common_key = max(self.counts, key=self.counts.__getitem__)  # has the least rounding error
        drawn_row_count = estimates.get(common_key, 0) * self.row_count // self.counts[common_key]
        margin = math.sqrt(-2 * math.log(MAX_OVERESTIMATE_PROBABILITY) * estimate)
        probable_count = int(estimate - margin) if self.is_shuffled else 0
        return max(0, probable_count, min(estimate, drawn_row_count - missing_count))


class ExampleCounter:
    """Each block has its own counts, because a merge may keep, carry or discard its progress."""

    def __init__(self, binding: ModelBinding) -> None:
        self.counts: dict[str, Counts] = {}  # by block, of the progress that the last merge left
        self.snapshot_counts: dict[str, Counts] = {}  # by block, until the merge
        self._stopped_blocks: set[str] = set()  # `counts` has all of their examples
        self.step_counts: Counts = {}  # since the last snapshot or merge
        self.row_shares: RowShares | None = None  # from which the steps' counts are estimated
        self.example_counts: Counts = {}  # that the site declared last
        self.row_count = 0  # of a trainer's data set, in which no declared key may have every row
        self._schema = schema = binding.schema
        self.labels = list_labels(schema)
        self._is_warning_due = any(
            schema.tensors[name].block in binding.permitted_blocks for name in schema.token_tables
        )

    def list_partial_labels(self, example_counts: Mapping[str, int]) -> set[str]:
        """Return the labels that only some of the declared examples have."""
        labels = self.labels & example_counts.keys()
        return {x for x in labels if example_counts[x] < max(example_counts.values())}

    def sum_modality_counts(self, example_counts: Mapping[str, int]) -> int:
        """Add each named block that has an undeclared modality. Without any, sum the blocks."""
        counts = {key: n for key, n in example_counts.items() if key not in self.labels}
        names = list_explicit_blocks(self._schema, counts)
        keys = counts.keys() - names
        keys |= {b.name for b in self._schema.blocks if b.name in names and {*b.modalities} - keys}
        return sum(counts[key] for key in keys or counts)

    def count_step(self, counts: Counts, uncounted_labels: Collection[str] = ()) -> None:
        counts = validate_counts(self._schema, "example_count", counts)
        counts |= add_modality_counts(self._schema, counts)
        counts = {key: count for key, count in counts.items() if key not in uncounted_labels}
        self.step_counts = _add_counts(self.step_counts, counts)
        if self._is_warning_due and not counts:
            self._is_warning_due = False
            logger.warning(
                "finish_step has no example_count, so this site's steps add no examples toward "
                "the example threshold, and blocks that read text may be held in every round; "
                "call finish_step(example_count=batch_size), with the step's total over all ranks"
            )

    def get_block_counts(self, block: str) -> Counts:
        """Return the examples in the progress of `block` that is in no snapshot."""
        step_counts = {} if block in self._stopped_blocks else self.step_counts
        return _add_counts(self.counts.get(block, {}), step_counts)

    def get_total_counts(self, block: str) -> Counts:
        """Return the examples in the progress of `block` that is in no version."""
        return _add_counts(self.get_block_counts(block), self.snapshot_counts.get(block, {}))

    def list_block_counts(self) -> dict[str, Counts]:
        return {block.name: self.get_block_counts(block.name) for block in self._schema.blocks}

    def stop_counting(self, blocks: Collection[str]) -> None:
        """Until the next merge, further steps add nothing to `blocks`."""
        self.counts |= {block: self.get_block_counts(block) for block in blocks}
        self._stopped_blocks.update(blocks)

    def resume_counting(self) -> None:
        self.counts = self.list_block_counts()
        self.step_counts, self._stopped_blocks = {}, set()

    def compute_known_counts(self, blocks: Collection[str]) -> Counts:
        """Return the examples in the progress of each of `blocks`, with estimates discounted."""
        known_counts = {}
        for block in (config for config in self._schema.blocks if config.name in blocks):
            counts, shares = self.get_block_counts(block.name), self.row_shares
            is_named = block.name in list_explicit_blocks(self._schema, counts)
            keys = [block.name] if is_named else [*block.modalities, *block.labels]
            own_counts = {key: counts.get(key, 0) for key in keys}
            if shares:
                own_counts = {key: shares.discount_estimate(key, counts) for key in keys}
            for label in own_counts.keys() & set(block.labels) - counts.keys():
                own_counts[label] = self._estimate_label_count(label, block.name, counts)
            largest_count = max(counts.values(), default=0)
            known_counts[block.name] = min(own_counts.values(), default=largest_count)
        return known_counts

    def _estimate_label_count(self, label: str, block: str, counts: Counts) -> int:
        """A label that no step counted has its declared share of the most frequent counted key."""
        sizes = self.example_counts | add_modality_counts(self._schema, self.example_counts)
        key = max(sorted(counts.keys() & sizes.keys()), key=sizes.__getitem__, default="")
        if not (key_size := sizes.get(key)):
            return 0
        row_count = max(key_size, self.row_count)
        count = min(row_count, sizes.get(label, sizes.get(block, 0)))
        shares = RowShares(row_count, {key: key_size, label: count}, is_shuffled=True)
        estimates = {key: counts[key], label: counts[key] * min(count, key_size) // key_size}
        return shares.discount_estimate(label, estimates)

    def compute_trained_counts(
        self, example_counts: Mapping[str, int], blocks: Mapping[str, int]
    ) -> Counts:
        """Return the distinct examples in the progress of `blocks`, which maps them to weights.

        A modality has the count of the block with the most progress. A block with less progress,
        or with counts by its name, gets an entry of its own.
        """
        schema = self._schema
        block_counts = {x: add_modality_counts(schema, self.get_block_counts(x)) for x in blocks}
        limits = add_modality_counts(schema, {key: int(n) for key, n in example_counts.items()})
        totals: Counts = {}
        for counts in block_counts.values():
            for key, count in counts.items():
                totals[key] = max(totals.get(key, 0), min(count, limits.get(key, count)))
        block_names = list_explicit_blocks(schema, limits | totals)
        modalities = (
            (limits | totals).keys() - block_names if totals.keys() - block_names else set()
        )
        trained_counts = {key: totals.get(key, 0) for key in sorted(modalities)}
        for block in (config for config in schema.blocks if config.name in blocks):
            counts = block_counts[block.name]
            seen = {key: counts.get(key, 0) for key in block.modalities or modalities}
            own_counts = [count for key, count in seen.items() if count < totals.get(key, 0)]
            if block.name in counts or not modalities:
                count = counts.get(block.name, min(counts.values(), default=0))
                own_counts.append(min(count, blocks[block.name]))
            # A block may have the name of a modality, whose count only a limit then lowers.
            if own_counts and block.name not in trained_counts.keys() - self._stopped_blocks:
                trained_counts[block.name] = min(own_counts)
        return trained_counts

    def restore_counts(self, record: ProgressRecord) -> None:
        self.snapshot_counts = dict(record.kept_examples)
        self.counts, self.step_counts = dict(record.trained_examples), {}

    def record_snapshot(self) -> None:
        self.snapshot_counts = self.list_block_counts()
        self.counts, self.step_counts = {}, {}

    def record_merge(self, kept_blocks: Collection[str], carried_blocks: Collection[str]) -> None:
        counts = {block: self.get_block_counts(block) for block in carried_blocks}
        self.counts = counts | {block: self.get_total_counts(block) for block in kept_blocks}
        self.step_counts, self.snapshot_counts, self._stopped_blocks = {}, {}, set()


class BatchCounter:
    """Converts the batch sizes that a trainer knows into each step's counts by key.

    Each key gets the share of the rows that its declared count has of the data set. If a sampler
    draws only a part of the data set, a key gets the share that this part is certain to have.
    """

    def __init__(self, data_loader: object, rank_count: int = 1) -> None:
        """Each of `rank_count` ranks draws the rows of the loader's sampler."""
        self._data_set_size = get_length(getattr(data_loader, "dataset", ()))
        sampler = find_sampler(data_loader)
        self._epoch_size = get_length(sampler) * getattr(sampler, "num_replicas", rank_count)
        self._max_padding_count = getattr(sampler, "num_replicas", 1) - 1  # for equal shards
        self._is_uniform = sampler is None or type(sampler).__name__ in UNIFORM_SAMPLER_NAMES
        self._is_shuffled = _is_shuffling(sampler)
        self._row_count = self._reported_row_count = 0
        self._max_row_count = sys.maxsize
        self._has_warned = False

    def start_epoch(self) -> None:
        """Limit the next batches to one epoch, for a trainer that gives their nominal size."""
        size = self._epoch_size or self._data_set_size or sys.maxsize
        self._max_row_count = self._row_count + size

    def add_batch(self, row_count: int) -> None:
        """`row_count` is the total of all ranks."""
        self._row_count = min(self._row_count + row_count, self._max_row_count)

    def finish_step(self, example_counts: Mapping[str, int]) -> StepExamples:
        start, stop = self._reported_row_count, self._row_count
        self._reported_row_count = stop
        size, drawn_counts, _ = self.compute_shares(example_counts)
        counts = {key: stop * n // size - start * n // size for key, n in drawn_counts.items()}
        return counts if stop else None

    def compute_row_count(self, counts: Mapping[str, int], modality_total: int) -> int:
        """Return the rows that `counts` describe. Without a length, modalities may be disjoint."""
        row_count = self.compute_shares(counts).row_count
        if self._data_set_size >= row_count:
            return row_count
        return max(row_count, modality_total)

    def compute_shares(self, counts: Mapping[str, int]) -> RowShares:
        largest_count = max(counts.values(), default=0)
        size = max(1, self._data_set_size, largest_count)
        if self._is_uniform or not self._epoch_size:
            return RowShares(size, counts, self._is_shuffled)
        if largest_count and 0 <= self._epoch_size - largest_count <= self._max_padding_count:
            # The counts describe the sampler's rows.
            return RowShares(largest_count, counts, self._is_shuffled)
        if (
            self._row_count
            and not self._has_warned
            and any(0 < count < size for count in counts.values())
        ):
            self._has_warned = True
            logger.warning(
                "the sampler draws %d of %d rows in an unknown way, so the examples of each "
                "modality are estimated for the example threshold and max_local_epochs; use a "
                "data set of only those rows, or pass count_examples to the callback",
                self._epoch_size,
                size,
            )
        omitted_count = max(0, size - self._epoch_size)
        drawn_counts = {key: max(0, count - omitted_count) for key, count in counts.items()}
        return RowShares(size - omitted_count, drawn_counts, self._is_shuffled)


def find_sampler(data_loader: object) -> object:
    """Return the sampler of single rows, if the loader batches those."""
    sampler = data_loader
    while (batch_sampler := getattr(sampler, "batch_sampler", None)) is not None:
        sampler = batch_sampler  # Accelerate wraps it
    return getattr(sampler, "sampler", None) if isinstance(sampler, BatchSampler) else None


def get_length(values: Any) -> int:
    """Return 0 for an iterable without a length."""
    try:
        return len(values)
    except (TypeError, NotImplementedError):
        return 0


def _is_shuffling(sampler: Any) -> bool:
    """Return whether `sampler` is known to draw its rows in a uniformly random order."""
    name = type(sampler).__name__
    if name == "DistributedSamplerWrapper":  # Lightning's, which permutes what a sampler drew
        return _is_shuffling(getattr(sampler.dataset, "_sampler", None))
    return name in SHUFFLING_SAMPLER_NAMES or (name == "DistributedSampler" and sampler.shuffle)


def _add_counts(first: Counts, second: Counts) -> Counts:
    return {key: first.get(key, 0) + second.get(key, 0) for key in first | second}
