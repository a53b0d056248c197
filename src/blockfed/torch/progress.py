"""The file in which a job leaves its uncounted training to the site's next job."""

import contextlib
import fcntl
import logging
import os
import shutil
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple

from safetensors import SafetensorError
from safetensors.torch import load_file
from torch import Tensor

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
from blockfed.model.schema import TensorHeader
from blockfed.storage.files import TEMPORARY_SUFFIX, sync_directory
from blockfed.storage.model_file import ModelFile, write_safetensors
from blockfed.torch.arrays import convert_to_array, get_dtype_name

PROGRESS_FILE_NAME = "progress.safetensors"
RECORD_KEY = "blockfed.progress"
PREFIXES = ("module/", "snapshot/")

logger = logging.getLogger(__name__)


class KeptBlock(Record):
    first_base: int  # the version where its progress began
    revision: int  # that its progress applies to


class ProgressRecord(Record):
    format_version: Literal[1] = 1
    base: VersionId
    update_id: str | None = None  # of the update that offers `kept_blocks`
    kept_blocks: dict[str, KeptBlock] = {}  # their values remain unless that update counts
    kept_step_count: int = 0
    trained_blocks: frozenset[str] = frozenset()  # after the snapshot; no update has that change
    step_count: int = 0  # after the snapshot
    # The examples before and after the snapshot, by block and key.
    kept_examples: dict[str, dict[str, int]] = {}
    trained_examples: dict[str, dict[str, int]] = {}


class SavedProgress(NamedTuple):
    record: ProgressRecord
    values: dict[str, Tensor]  # the module's, of the kept and the trained blocks
    snapshot: dict[str, Tensor]  # the parameters of the trained blocks


class ProgressStore:
    """The process that reads the file locks it, so that only one can submit its content."""

    def __init__(
        self, site_directory: Path, build_metadata: Callable[[], dict[str, str]] = dict
    ) -> None:
        self._build_metadata = build_metadata
        self.path = site_directory / PROGRESS_FILE_NAME
        self._file: BinaryIO | None = None
        self._process_id = os.getpid()

    @contextlib.contextmanager
    def track_job(self) -> Iterator[None]:
        """Release the file after the block, and report an earlier job that never left its own."""
        marker_path = self.path.with_suffix(".running")
        if marker_path.exists():
            logger.warning(
                "an earlier job of this site was killed or still runs, so its training of shared "
                "blocks since its last update is not resumed"
            )
        marker_path.touch(0o600)
        try:
            yield
        finally:
            self.release_progress()
            marker_path.unlink(missing_ok=True)

    def claim_progress(self) -> SavedProgress | None:
        """The file remains until `delete_progress`, so a job that fails early loses nothing."""
        try:
            self._file = self.path.open("r+b")
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            record = ProgressRecord.decode(ModelFile(self.path).metadata.get(RECORD_KEY, ""))
            tensors = load_file(self.path)
            if self.is_claimed():
                return SavedProgress(record, *(_select_group(tensors, key) for key in PREFIXES))
        except FileNotFoundError:
            pass
        except BlockingIOError:
            logger.warning("%s is not resumed here, because another process resumed it", self.path)
        except (ConfigurationError, SafetensorError, ValueError) as error:
            self.release_progress()
            raise ConfigurationError(
                f"cannot read {self.path}; move it away to start from the latest version: {error}"
            ) from None
        self.release_progress()
        return None

    def is_claimed(self) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if self._file:
                return os.path.samestat(os.fstat(self._file.fileno()), self.path.stat())
        return False

    def delete_progress(self) -> None:
        """Call it before the claimed progress enters an update, so that it never counts twice."""
        if self.is_claimed():
            self.path.unlink()
            sync_directory(self.path.parent)
        self.release_progress()

    def release_progress(self) -> None:
        if self._file and os.getpid() == self._process_id:
            fcntl.flock(self._file, fcntl.LOCK_UN)  # a forked DataLoader worker shares the lock
            self._file.close()
        self._file = None

    def save_progress(self, progress: SavedProgress) -> None:
        """Replace the file, which `delete_progress` then refers to."""
        record, *groups = progress
        if not progress.values:
            return
        if any(value.isnan().any() for value in progress.values.values()):
            logger.warning("the training that has not counted yet is dropped: it has NaN values")
            return
        for abandoned in self.path.parent.glob(f".{self.path.name}.*{TEMPORARY_SUFFIX}"):
            shutil.rmtree(abandoned, ignore_errors=True)
        tensors = {
            prefix + name: value
            for prefix, group in zip(PREFIXES, groups, strict=True)
            for name, value in group.items()
        }
        write_tensors(
            self.path, tensors, {RECORD_KEY: record.model_dump_json(), **self._build_metadata()}
        )
        self.release_progress()
        self._file = self.path.open("rb")
        if record.trained_blocks:
            logger.warning(
                "the last %d steps are in no update yet; the site's next job resumes them from %s",
                record.step_count,
                self.path,
            )


def write_tensors(path: Path, tensors: Mapping[str, Tensor], metadata: Mapping[str, str]) -> None:
    """Replace `path` durably, with one tensor at a time in host memory."""
    headers = {
        name: TensorHeader(dtype=get_dtype_name(tensor.dtype), shape=tuple(tensor.shape))
        for name, tensor in tensors.items()
    }
    write_safetensors(path, headers, lambda name: convert_to_array(tensors[name]), metadata)


def _select_group(tensors: Mapping[str, Tensor], prefix: str) -> dict[str, Tensor]:
    return {name.removeprefix(prefix): tensors[name] for name in tensors if name.startswith(prefix)}
