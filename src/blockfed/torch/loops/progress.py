"""The file in which a job leaves its uncounted training to the site's next job."""

import contextlib
import fcntl
import json
import logging
import os
import uuid
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, NamedTuple

from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.model.schema import Schema, TensorHeader, TensorKind, format_names
from blockfed.storage.files import sync_directory
from blockfed.storage.model_file import ModelFile, write_safetensors
from blockfed.storage.temporary_directory import create_temporary_directory
from blockfed.torch.loops.example_tally import ExampleTally
from blockfed.torch.loops.round_state import KeptBlock, ProgressRecord
from blockfed.torch.tensors.arrays import convert_to_array, convert_to_tensor, get_dtype_name

PROGRESS_FILE_NAME = "progress.safetensors"
RECORD_KEY = "blockfed.progress"
BLOCKS_KEY = "blockfed.kept_blocks"
NEWEST_KEY = "blockfed.newest_steps"  # releases up to 0.4.0 ignore it, and the last prefix
TALLIES_KEY = "blockfed.tallies"  # releases up to 0.4.1 ignore it, and `ROWS_PREFIX`
ROWS_PREFIX = "rows/"
PREFIXES = ("module/", "snapshot/", "start/")

logger = logging.getLogger(__name__)


class NewestCounts(Record):
    examples: dict[str, ExampleTally] = {}  # by block
    step_count: int = 0
    is_offered: bool = False  # by an update


class NewestSteps(NamedTuple):
    """The last round's training of some kept blocks."""

    counts: NewestCounts
    starts: dict[str, Tensor]  # their parameters before that round


class SavedProgress(NamedTuple):
    record: ProgressRecord
    values: dict[str, Tensor]  # the module's, of the kept and the trained blocks
    snapshot: dict[str, Tensor]  # the parameters of the trained blocks
    newest: NewestSteps | None = None

    def carry_newest_steps(self, blocks: Collection[str]) -> "SavedProgress":
        """Describe those steps of `blocks` as training after a snapshot."""
        if not self.newest:
            return self
        record, (counts, starts) = self.record, self.newest
        examples = {k: x for k, x in counts.examples.items() if k in blocks}
        examples = {k: x for k, x in examples.items() if k not in record.trained_blocks}
        record = record.replace(
            kept_blocks={k: x for k, x in record.kept_blocks.items() if k not in examples},
            trained_blocks=record.trained_blocks.union(examples),
            trained_examples=record.trained_examples | examples,
            step_count=max(record.step_count, counts.step_count * bool(examples)),
        )
        return self._replace(record=record, snapshot=starts | self.snapshot)

    @property
    def has_nan_values(self) -> bool:
        return any(value.isnan().any() for value in self.values.values())


class ProgressStore:
    """A job locks a file before it trains on its content, so that only one can submit that.

    A job never replaces a file that it has not claimed, so concurrent jobs may leave several.
    """

    def __init__(
        self, site_directory: Path, build_metadata: Callable[[], dict[str, str]] = dict
    ) -> None:
        self._build_metadata = build_metadata
        self.path = self._default_path = site_directory / PROGRESS_FILE_NAME
        self._file: BinaryIO | None = None
        self._record: ProgressRecord | None = None  # of `_file`
        self._has_newest = False  # likewise
        self._process_id = os.getpid()
        self.is_claim_due = False  # the file was read, but another job may still claim it

    @property
    def has_trained_blocks(self) -> bool:
        """Unlike a kept block, such a block would be resumed even after it has counted."""
        record = self._record
        return bool(
            record and (record.trained_blocks or (self._has_newest and not record.update_id))
        )

    @property
    def trained_base(self) -> int | None:
        """The number of the version from which the file's trained blocks started."""
        record = self._record
        return record.base.number if record and self.has_trained_blocks else None

    @contextlib.contextmanager
    def track_job(self) -> Iterator[None]:
        """Release the file after the block, and report an earlier job that never left its own."""
        marker_path = self._default_path.with_suffix(".running")
        if marker_path.exists():
            logger.warning(
                "an earlier job of this site was killed or still runs, so its training of shared "
                "blocks since its last update is not resumed, nor that of private blocks since "
                "their last save"
            )
        marker_path.touch(0o600)
        try:
            yield
        finally:
            self.release_progress()
            marker_path.unlink(missing_ok=True)

    def read_progress(self, *, is_claimed: bool) -> SavedProgress | None:
        """Return the oldest file's content. The file remains, so a failing job loses nothing."""
        for path in list_progress_files(self._default_path.parent):
            try:
                self.path, self._file, self.is_claim_due = path, path.open("r+b"), True
                if not is_claimed or self.claim_progress():
                    progress = _read_file(path)
                    if self._is_current():
                        self._record, self._has_newest = progress.record, bool(progress.newest)
                        return progress
            except FileNotFoundError:
                pass
            except (ConfigurationError, SafetensorError, ValueError) as error:
                self.release_progress()
                raise ConfigurationError(
                    f"cannot read {path}; move it away to start from the latest version: {error}"
                ) from None
            self.release_progress()
        return None

    def claim_progress(self) -> bool:
        """Return False, once, if another job has claimed the file since `read_progress`."""
        if not (self._file and self.is_claim_due):
            return True
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if self._is_current():
                self.is_claim_due = False
                return True
        logger.warning("%s is not resumed here, because another job resumed it", self.path)
        self.release_progress()
        return False

    def delete_progress(self, remainder: SavedProgress | None = None) -> None:
        """Reduce the claimed file to `remainder`, which has only kept blocks."""
        if self.is_claim_due or not (self._record and self._is_current()):
            return
        if remainder is None:
            self.path.unlink()
            sync_directory(self.path.parent)
            self.release_progress()
        elif self.has_trained_blocks or not self._record.blocks <= remainder.record.blocks:
            self.save_progress(remainder)

    def unlock_progress(self) -> None:
        """Let the next job start while this one waits for its last upload."""
        if self._file and os.getpid() == self._process_id:
            fcntl.flock(self._file, fcntl.LOCK_UN)  # a forked DataLoader worker shares the lock
        self.is_claim_due = self._file is not None

    def release_progress(self) -> None:
        self.unlock_progress()
        if self._file and os.getpid() == self._process_id:
            self._file.close()
        self._file, self._record, self.is_claim_due = None, None, False

    def save_progress(self, progress: SavedProgress) -> None:
        """Replace the claimed file, or else create one. The new file is claimed."""
        directory = self._default_path.parent
        with (
            create_temporary_directory(directory) as staging_directory,
            contextlib.ExitStack() as stack,
        ):
            self._write_file(staged_path := staging_directory / PROGRESS_FILE_NAME, progress)
            file = stack.enter_context(staged_path.open("r+b"))
            fcntl.flock(file, fcntl.LOCK_EX)  # before another job can open it
            staged_path.replace(path := self._select_path())
            stack.pop_all()
        self.release_progress()
        self.path, self._file, self._record = path, file, progress.record
        self._has_newest = bool(progress.newest)
        sync_directory(directory)

    def _write_file(self, path: Path, progress: SavedProgress) -> None:
        record, values, snapshot, newest = progress
        groups = values, snapshot, newest.starts if newest else {}
        tensors = {
            prefix + name: value
            for prefix, group in zip(PREFIXES, groups, strict=True)
            for name, value in group.items()
        }
        blocks = {name: dict(block) for name, block in record.kept_blocks.items()}
        metadata = {RECORD_KEY: record.model_dump_json(), BLOCKS_KEY: json.dumps(blocks)}
        if newest:
            metadata[NEWEST_KEY] = newest.counts.model_dump_json()
        tallies = {}
        row_names: dict[int, str] = {}  # by ID, because blocks share most arrays
        for name, tally in _list_tallies(record, newest.counts if newest else None).items():
            for rows in tally.rows.values():
                row_names.setdefault(id(rows), f"{ROWS_PREFIX}{len(row_names)}")
                tensors[row_names[id(rows)]] = convert_to_tensor(rows)
            tallies[name] = tally.exact_counts, {k: row_names[id(x)] for k, x in tally.rows.items()}
        metadata[TALLIES_KEY] = json.dumps(tallies)
        write_tensors(path, tensors, metadata | self._build_metadata())

    def _select_path(self) -> Path:
        if not self.is_claim_due and self._is_current():
            return self.path
        path = self._default_path
        return path.with_stem(f"{path.stem}-{uuid.uuid4().hex[:8]}") if path.exists() else path

    def _is_current(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if self._file:
                return os.path.samestat(os.fstat(self._file.fileno()), self.path.stat())
        return False


def list_progress_files(directory: Path) -> list[Path]:
    """Return the oldest file first."""
    path, write_times = directory / PROGRESS_FILE_NAME, {}
    for other_path in (path, *directory.glob(f"{path.stem}-{'[0-9a-f]' * 8}{path.suffix}")):
        with contextlib.suppress(FileNotFoundError):
            write_times[other_path] = other_path.stat().st_mtime_ns
    return sorted(write_times, key=write_times.__getitem__)


def attach_values(
    record: ProgressRecord,
    schema: Schema,
    values: Mapping[str, Tensor],
    read_snapshot: Callable[[str], Tensor],
    newest: NewestSteps | None = None,
) -> SavedProgress | None:
    """Return `record` with those of `values` that belong to its blocks, if it has any."""
    if newest:
        examples = {k: x for k, x in newest.counts.examples.items() if k in record.kept_blocks}
        names = (k for k, x in schema.tensors.items() if x.block in examples and k in newest.starts)
        starts = {name: newest.starts[name] for name in names}
        is_offered = newest.counts.is_offered or bool(record.update_id)
        counts = newest.counts.replace(examples=examples, is_offered=is_offered)
        newest = NewestSteps(counts, starts) if starts else None
    progress, blocks = SavedProgress(record, {}, {}, newest), record.blocks
    for name, tensor in schema.tensors.items():
        if tensor.block in blocks and name in values:
            progress.values[name] = values[name]
            if tensor.block in record.trained_blocks and tensor.kind is TensorKind.PARAMETER:
                progress.snapshot[name] = read_snapshot(name)
    return progress if blocks else None


def add_omitted_blocks(
    progress: SavedProgress | None, omitted: SavedProgress | None, schema: Schema
) -> SavedProgress | None:
    """Add the earlier progress of blocks that the job's last update did not declare."""
    if not (progress and progress.record.blocks):
        return omitted
    if not omitted:
        return progress
    record, values, snapshot, newest = progress
    blocks = omitted.record.blocks
    log_drop(blocks & record.blocks, "the job has trained them from the version again")
    addition = omitted.record.select_blocks(blocks - record.blocks)
    record = record.replace(
        kept_blocks=record.kept_blocks | addition.kept_blocks,
        kept_step_count=max(record.kept_step_count, addition.kept_step_count),
        kept_examples=record.kept_examples | addition.kept_examples,
    )
    added = {k: x for k, x in omitted.values.items() if schema.tensors[k].block in addition.blocks}
    return SavedProgress(record, values | added, snapshot, newest)


def log_drop(blocks: Collection[str], reason: str) -> None:
    if blocks:
        message = "the uncounted training of blocks %s is dropped: %s"
        logger.warning(message, format_names(blocks), reason)


def write_tensors(path: Path, tensors: Mapping[str, Tensor], metadata: Mapping[str, str]) -> None:
    """Replace `path` durably, with one tensor at a time in host memory."""
    headers = {
        name: TensorHeader(dtype=get_dtype_name(tensor.dtype), shape=tuple(tensor.shape))
        for name, tensor in tensors.items()
    }
    write_safetensors(path, headers, lambda name: convert_to_array(tensors[name]), metadata)


def _read_file(path: Path) -> SavedProgress:
    metadata = ModelFile(path).metadata
    record = ProgressRecord.decode(metadata.get(RECORD_KEY, ""))
    blocks = json.loads(metadata.get(BLOCKS_KEY, "{}")).items()
    kept_blocks = {name: KeptBlock.decode_tolerantly(json.dumps(x)) for name, x in blocks}
    record, tensors = record.replace(kept_blocks=record.kept_blocks | kept_blocks), load_file(path)
    values, snapshot, starts = (_select_group(tensors, key) for key in PREFIXES)
    counts = NewestCounts.decode_tolerantly(metadata.get(NEWEST_KEY, "{}"))
    tallies = json.loads(metadata.get(TALLIES_KEY, "{}"))
    for name, tally in _list_tallies(record, counts).items():
        tally.exact_counts, row_names = tallies.get(name, ({}, {}))
        tally.rows = {key: tensors[row_name].numpy() for key, row_name in row_names.items()}
    return SavedProgress(record, values, snapshot, NewestSteps(counts, starts) if starts else None)


def _list_tallies(record: ProgressRecord, newest: NewestCounts | None) -> dict[str, ExampleTally]:
    groups = {"kept": record.kept_examples, "trained": record.trained_examples}
    groups["newest"] = newest.examples if newest else {}
    return {f"{k}/{block}": x for k, group in groups.items() for block, x in group.items()}


def _select_group(tensors: Mapping[str, Tensor], prefix: str) -> dict[str, Tensor]:
    return {name.removeprefix(prefix): tensors[name] for name in tensors if name.startswith(prefix)}
