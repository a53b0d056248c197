"""Safetensors files of PyTorch tensors, and the one that holds a site's private blocks."""

import contextlib
import fcntl
import logging
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import torch
from blake3 import blake3
from safetensors import SafetensorError, safe_open
from safetensors.torch import load_file, save_file

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.storage.files import TEMPORARY_SUFFIX, stage_file
from blockfed.torch.arrays import compute_checksum
from blockfed.torch.weight_copies import copy_tensors

PRIVATE_FILE_NAME = "private.safetensors"
INITIAL_DIGEST_KEY = "blockfed.initial_digest"  # of the parameters that the first job started from
MIN_CHECKPOINT_CORRELATION = 0.5

Tensors = Mapping[str, torch.Tensor]

logger = logging.getLogger(__name__)


def save_tensors(
    path: Path, tensors: Mapping[str, torch.Tensor], metadata: Mapping[str, str] | None = None
) -> None:
    """Replace `path` atomically. `tensors` may be tied, non-contiguous and on any device."""
    contents, storage_addresses = {}, set()
    for name, tensor in tensors.items():
        # safetensors writes raw memory, without a view's lazy sign, and refuses any overlap.
        content = tensor.detach().cpu().resolve_conj().resolve_neg().contiguous()
        address = content.untyped_storage().data_ptr()
        contents[name] = content.clone() if address in storage_addresses else content
        storage_addresses.add(contents[name].untyped_storage().data_ptr())
    with stage_file(path) as staged_path:
        save_file(contents, staged_path, {"format": "pt", **(metadata or {})})


class PrivateStore:
    """The private tensors of a site, in one file so that they change together.

    Several processes may use one site directory. Each writes only what it has changed itself.
    """

    def __init__(
        self,
        site_directory: Path,
        model: torch.nn.Module | None = None,
        build_metadata: Callable[[], dict[str, str]] = dict,
    ) -> None:
        self._build_metadata = build_metadata
        self._model = model  # whose master weights must follow a load
        self.path = site_directory / PRIVATE_FILE_NAME
        # The module's values when it last agreed with the file, or before their first save.
        self._baseline: dict[str, torch.Tensor] = {}
        self._initial_metadata: dict[str, str] = {}
        with self._lock_file():
            for abandoned in site_directory.glob(f".{self.path.stem}.*{TEMPORARY_SUFFIX}"):
                shutil.rmtree(abandoned, ignore_errors=True)  # NFS keeps a file that is open

    def restore_tensors(self, tensors: Tensors, are_newer: bool = False) -> None:
        """Copy the saved values into `tensors`. A tensor that was never saved keeps its value.

        If `tensors` are newer than the file, they stay, and the next save writes them.
        """
        with self._lock_file():
            saved, digest = self._read_tensors(), _compute_digest(_select_parameters(tensors))
            self._initial_metadata = {INITIAL_DIGEST_KEY: self._read_initial_digest() or digest}
            if are_newer:
                self._baseline = saved
            else:
                if digest != self._initial_metadata[INITIAL_DIGEST_KEY]:
                    self._preserve_checkpoint(tensors, saved, digest)
                self._load_tensors(saved, tensors)

    def save_tensors(self, tensors: Tensors, is_submitted: bool = True) -> None:
        """Save what this process changed, or else load what another process has saved.

        If both trained, the values that belong to a submitted update stay in `path`, and the others
        go to a conflict file. Forward passes alone change buffers, which never displaces training.
        If training diverged, the previous values are restored.
        """
        if not tensors:
            return
        with self._lock_file():
            saved = self._read_tensors()
            local_names = self._find_changes(tensors)
            foreign_names = self._find_changes({n: saved[n] for n in tensors if n in saved})
            if self._has_diverged(tensors, local_names):
                self._load_tensors(self._baseline | saved, tensors)
                return
            parameters = _select_parameters(tensors).keys()
            has_trained, has_other_trained = (
                bool(local_names & parameters),
                bool(foreign_names & parameters),
            )
            if has_trained and has_other_trained:
                self._save_conflict(saved if is_submitted else tensors)
            if not (has_trained or is_submitted) and any(x.requires_grad for x in tensors.values()):
                local_names = set()  # this process has only evaluated
            is_preferred = is_submitted if has_trained == has_other_trained else has_trained
            if foreign_names and not (local_names and is_preferred):
                self._load_tensors(self._baseline | saved, tensors)
            elif local_names or (is_submitted and tensors.keys() - saved.keys()):
                # An unchanged tensor keeps its saved dtype, which the module may have rounded.
                names = local_names | foreign_names | (tensors.keys() - saved.keys())
                values = saved | {name: tensors[name] for name in names}
                save_tensors(self.path, values, self._build_metadata() | self._initial_metadata)
                self._baseline = self._read_tensors()

    def _load_tensors(self, sources: Tensors, tensors: Tensors) -> None:
        values = {name: value for name, value in sources.items() if name in tensors}
        if names := [name for name, value in values.items() if value.shape != tensors[name].shape]:
            raise ConfigurationError(
                f"the private tensors {format_names(names)} have other shapes in {self.path} than "
                "in the module; move that file away to restart them from the module's values"
            )
        copy_tensors(values, tensors, self._model)
        self._baseline = values | {
            name: tensors[name].detach().to("cpu", copy=True) for name in tensors.keys() - values
        }

    def _find_changes(self, tensors: Tensors) -> set[str]:
        return {
            name
            for name, tensor in tensors.items()
            if name not in self._baseline or not _is_equal(tensor, self._baseline[name].to(tensor))
        }

    def _has_diverged(self, tensors: Tensors, changed_names: set[str]) -> bool:
        if names := [
            name
            for name in changed_names & self._baseline.keys()
            if self._baseline[name].isfinite().all() and not tensors[name].isfinite().all()
        ]:
            logger.warning(
                "private tensors %s are not finite; restoring the previous private blocks",
                format_names(names),
            )
        return bool(names)

    def _save_conflict(self, tensors: Tensors) -> None:
        path = self.path.with_stem(f"{self.path.stem}.conflict-{time.time_ns()}")
        save_tensors(path, tensors, self._build_metadata())
        logger.warning(
            "two processes trained the private blocks in %s; the displaced values are in %s",
            self.path,
            path,
        )

    def _preserve_checkpoint(self, tensors: Tensors, saved: Tensors, digest: str) -> None:
        """Values that resemble the file's are no new initialization, and may be further trained."""
        pairs = [
            (tensor.detach().cpu(), saved[name].to(tensor.dtype))
            for name, tensor in _select_parameters(tensors).items()
            if name in saved and saved[name].shape == tensor.shape
        ]
        path = self.path.with_stem(f"{self.path.stem}.conflict-{digest}")
        if all(_is_equal(*pair) for pair in pairs) or path.exists():
            return
        if _compute_correlation(pairs) >= MIN_CHECKPOINT_CORRELATION:
            save_tensors(path, tensors, self._build_metadata())
            logger.warning(
                "%s replaces the module's private blocks, which come from a checkpoint or from "
                "training outside a loop; they are in %s, so move that file there if it is newer",
                self.path,
                path,
            )

    def _read_initial_digest(self) -> str | None:
        if not self.path.exists():
            return None
        with safe_open(self.path, "pt") as file:
            return str((file.metadata() or {}).get(INITIAL_DIGEST_KEY, "unknown"))

    def _read_tensors(self) -> dict[str, torch.Tensor]:
        try:
            return load_file(self.path) if self.path.exists() else {}
        except SafetensorError as error:
            raise ConfigurationError(f"cannot read {self.path}: {error}") from None

    @contextlib.contextmanager
    def _lock_file(self) -> Iterator[None]:
        with self.path.with_suffix(".lock").open("ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield


def _select_parameters(tensors: Tensors) -> dict[str, torch.Tensor]:
    return {
        name: tensor
        for name, tensor in tensors.items()
        if tensor.requires_grad or isinstance(tensor, torch.nn.Parameter)
    }


def _compute_digest(tensors: Tensors) -> str:
    checksums = [int(compute_checksum(tensors[name].real.float())) for name in sorted(tensors)]
    return blake3(repr(checksums).encode()).hexdigest(8)


def _compute_correlation(pairs: list[tuple[torch.Tensor, torch.Tensor]]) -> float:
    """Return the mean over the tensors, by their sizes, of their elements' correlation."""
    total = 0.0
    for pair in pairs:
        first, second = (x.real.float().flatten() - x.real.float().mean() for x in pair)
        total += len(first) * float(torch.cosine_similarity(first, second, dim=0, eps=1e-20))
    return total / sum(first.numel() for first, _ in pairs)


def _is_equal(first: torch.Tensor, second: torch.Tensor) -> bool:
    """Return whether the tensors are equal, with NaN equal to itself."""
    return torch.equal(first, second) or (
        first.shape == second.shape
        and bool(((first == second) | (first.isnan() & second.isnan())).all())
    )
