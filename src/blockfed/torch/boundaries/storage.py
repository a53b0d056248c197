"""Safetensors files of PyTorch tensors, and the one that holds a site's private blocks."""

import contextlib
import fcntl
import json
import logging
import shutil
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

import torch
from blake3 import blake3
from safetensors import SafetensorError, safe_open
from safetensors.torch import load_file, save_file

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.site.private_versions import PRIVATE_FILE_NAME
from blockfed.storage.files import TEMPORARY_SUFFIX, stage_file
from blockfed.torch.optim.schedule_free import enter_modes, list_switches
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.parallel.ranks import find_process_group
from blockfed.torch.tensors.arrays import compute_checksum

INITIAL_DIGEST_KEY = "blockfed.initial_digest"  # of the parameters that the first job started from
INITIAL_CHECKSUMS_KEY = "blockfed.initial_checksums"  # likewise, by name; not in release 0.4.0
MODE_KEY = "blockfed.optimizer_mode"  # of the parameters, if a schedule-free optimizer trains them
MIN_CHECKPOINT_CORRELATION = 0.5
MAX_CONVERSION_ERROR = 16  # of a switch of that mode, in the dtype's epsilons of the tensor's norm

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
        self._interim: dict[str, torch.Tensor] = {}  # this process wrote them since `_baseline`
        self._initial_metadata: dict[str, str] = {}
        with self._lock_file():
            for abandoned in site_directory.glob(f".{self.path.stem}.*{TEMPORARY_SUFFIX}"):
                shutil.rmtree(abandoned, ignore_errors=True)  # NFS keeps a file that is open

    def restore_tensors(
        self, tensors: Tensors, are_newer: bool = False, trained: Mapping[str, bool] | None = None
    ) -> bool:
        """Copy the saved values into `tensors`. A tensor that was never saved keeps its value.

        If `tensors` are newer than the file, they stay, and the next save writes them. `trained` is
        from `find_trained_tensors`: it raises instead of replacing one that a step wrote last, and
        keeps the others in a conflict file. Returns whether `tensors` have stayed as newer ones.
        """
        with self._lock_file():
            saved, metadata = self._read_tensors(), self._read_metadata()
            is_initial = self._record_initial_values(_select_parameters(tensors), saved, metadata)
            # Checksums can collide, so the first job's initial values never displace training.
            is_reset = are_newer and is_initial and _has_changed_parameter(tensors, saved)
            if are_newer and not is_reset:
                self._baseline = saved
                return True
            is_converted = _find_mode(tensors) not in (None, metadata.get(MODE_KEY))
            is_converted &= MODE_KEY in metadata
            with self._enter_mode(tensors, metadata[MODE_KEY]) if is_converted else nullcontext():
                self._preserve_checkpoint(tensors, saved, trained or {}, is_initial, is_converted)
                self._load_tensors(saved, tensors)
            return False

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
            if self._has_interim_values(saved):
                saved |= {name: self._baseline[name] for name in self._interim}
                if not self._merge_tensors(tensors, saved, is_submitted):
                    self._write_tensors(saved, tensors)  # the module has returned to those values
            else:
                self._merge_tensors(tensors, saved, is_submitted)
            self._interim = {}

    def save_interim_tensors(self, tensors: Tensors) -> bool:
        """Write `tensors` in case of a crash, and return whether it did. It never changes them.

        The next `save_tensors` has the same result as without this call, and resolves what this
        one skips: another process's save, and values that are not finite.
        """
        with self._lock_file():
            saved, names = self._read_tensors(), self._find_changes(tensors)
            if self._has_interim_values(saved):
                if not _list_changes(tensors, self._interim):
                    return False
            elif self._find_foreign_changes(tensors, saved) or not _has_trained(tensors, names):
                return False
            if self._list_diverged_names(tensors, names):
                return False
            values = {n: tensors[n] if n in names else self._baseline[n] for n in tensors}
            written = self._write_tensors(saved | values, tensors)
            self._interim = {name: written[name] for name in tensors}
            self._baseline = self._interim | self._baseline
            return True

    def save_unverified_tensors(self, tensors: Tensors) -> None:
        """Write values that may contain a temporary edit, or half a step, to a conflict file."""
        if _has_trained(tensors, _list_changes(tensors, self._interim or self._baseline)):
            logger.warning(
                "the loop ended within a step or an edit, so %s keeps the last saved private "
                "blocks; the module's values are in %s, so move that file there if they are valid",
                self.path,
                self._write_conflict_file(tensors),
            )

    def _merge_tensors(
        self, tensors: Tensors, saved: dict[str, torch.Tensor], is_submitted: bool
    ) -> bool:
        """Return whether it has written `path`."""
        local_names = self._find_changes(tensors)
        foreign_names = self._find_foreign_changes(tensors, saved)
        if diverged_names := self._list_diverged_names(tensors, local_names):
            message = "private tensors %s are not finite; restoring the previous private blocks"
            logger.warning(message, format_names(diverged_names))
            self._load_tensors(self._baseline | saved, tensors)
            return False
        parameters = _select_parameters(tensors).keys()
        has_trained = bool(local_names & parameters)
        has_other_trained = bool(foreign_names & parameters)
        if has_trained and has_other_trained:
            logger.warning(
                "two processes trained the private blocks in %s; the displaced values are in %s",
                self.path,
                self._write_conflict_file(saved if is_submitted else tensors),
            )
        if not (is_submitted or _has_trained(tensors, local_names)):
            local_names = set()  # this process has only evaluated
        is_preferred = is_submitted if has_trained == has_other_trained else has_trained
        if foreign_names and not (local_names and is_preferred):
            self._load_tensors(self._baseline | saved, tensors)
        elif local_names or (is_submitted and tensors.keys() - saved.keys()):
            # An unchanged tensor keeps its saved dtype, which the module may have rounded.
            names = local_names | foreign_names | (tensors.keys() - saved.keys())
            self._baseline = self._write_tensors(saved | {x: tensors[x] for x in names}, tensors)
            return True
        return False

    def _write_tensors(self, values: Tensors, tensors: Tensors) -> dict[str, torch.Tensor]:
        """The parameters in `values` have the mode of the module's `tensors`."""
        metadata = self._build_metadata() | self._initial_metadata
        if mode := _find_mode(tensors):
            metadata[MODE_KEY] = mode
        save_tensors(self.path, values, metadata)
        return self._read_tensors()

    def _enter_mode(self, tensors: Tensors, mode: str) -> AbstractContextManager[None]:
        if any(get_trained_tensor(tensor) is not tensor for tensor in tensors.values()):
            raise ConfigurationError(
                f"{self.path} has the private blocks as after the schedule-free optimizer's "
                f"{mode}(), and sharded ones cannot be converted; call that before joining"
            )
        model = self._model or torch.nn.Module()
        return enter_modes(model, mode == "train", set(map(id, tensors.values())))

    def _record_initial_values(
        self, parameters: Tensors, saved: Tensors, metadata: Mapping[str, str]
    ) -> bool:
        """Return whether each saved parameter has the value from which its first job started."""
        checksums = _compute_checksums(parameters)
        old_checksums = {name: checksums[name] for name in checksums.keys() & saved.keys()}
        initial: dict[str, int] = json.loads(metadata.get(INITIAL_CHECKSUMS_KEY, "{}"))
        digest = metadata.get(
            INITIAL_DIGEST_KEY, "unknown" if saved else _compute_digest(checksums)
        )
        if digest in map(_compute_digest, (checksums, old_checksums)):
            initial |= old_checksums
        initial |= {name: checksums[name] for name in checksums.keys() - saved.keys()}
        self._initial_metadata = {
            INITIAL_DIGEST_KEY: digest,
            INITIAL_CHECKSUMS_KEY: json.dumps(initial),
        }
        return old_checksums.items() <= initial.items()

    def _has_interim_values(self, saved: Tensors) -> bool:
        return bool(self._interim) and not _list_changes(self._interim, saved)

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
        return _list_changes(tensors, self._baseline)

    def _find_foreign_changes(self, tensors: Tensors, saved: Tensors) -> set[str]:
        return self._find_changes({name: saved[name] for name in tensors if name in saved})

    def _list_diverged_names(self, tensors: Tensors, changed_names: set[str]) -> list[str]:
        return [
            name
            for name in changed_names & self._baseline.keys()
            if self._baseline[name].isfinite().all() and not tensors[name].isfinite().all()
        ]

    def _write_conflict_file(self, tensors: Tensors) -> Path:
        path = self.path.with_stem(f"{self.path.stem}.conflict-{time.time_ns()}")
        save_tensors(path, tensors, self._build_metadata())
        return path

    def _preserve_checkpoint(
        self,
        tensors: Tensors,
        saved: Tensors,
        trained: Mapping[str, bool],
        is_initial: bool,
        is_converted: bool,
    ) -> None:
        """Values that resemble the file's are no new initialization, and may be further trained."""
        pairs = {
            name: (tensor.detach().cpu(), saved[name].to(tensor.dtype))
            for name, tensor in tensors.items()
            if name in saved and saved[name].shape == tensor.shape
        }
        parameters = {
            name: pairs.pop(name) for name in _select_parameters(tensors) if name in pairs
        }
        is_same = _is_conversion if is_converted else _is_equal
        changed_names = {name for name, pair in parameters.items() if not is_same(*pair)}
        if is_initial and changed_names:
            return
        if names := set(filter(trained.get, changed_names)):
            raise ConfigurationError(
                f"this process has trained the private tensors {format_names(names)} outside a "
                f"loop, and {self.path} would replace them; move that file away to keep the "
                "module's values, or omit that training if the file exists"
            )
        has_buffer_change = not all(_is_equal(*pair) for pair in pairs.values())
        if not trained and self._model is not None and find_process_group(self._model):
            has_buffer_change = False  # a checkpoint may have any rank's own statistics
        digest = _compute_digest(_compute_checksums(tensors))
        path = self.path.with_stem(f"{self.path.stem}.conflict-{digest}")
        if not (changed_names or has_buffer_change) or path.exists():
            return
        is_trained = not changed_names.isdisjoint(trained) or (has_buffer_change and bool(trained))
        is_similar = not is_initial  # initial parameters can equal the file's in any new module
        if changed_names and not is_trained:
            is_similar = _compute_correlation([*parameters.values()]) >= MIN_CHECKPOINT_CORRELATION
        if is_trained or is_similar:
            save_tensors(path, tensors, self._build_metadata())
            logger.warning(
                "%s replaces the module's private blocks, which come from a checkpoint or from "
                "training outside a loop; they are in %s, so move that file there if it is newer",
                self.path,
                path,
            )

    def _read_metadata(self) -> dict[str, str]:
        if not self.path.exists():
            return {}
        with safe_open(self.path, "pt") as file:
            return dict(file.metadata() or {})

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


def _list_changes(tensors: Tensors, references: Tensors) -> set[str]:
    return {
        name
        for name, tensor in tensors.items()
        if name not in references or not _is_equal(tensor, references[name].to(tensor))
    }


def _has_changed_parameter(tensors: Tensors, saved: Tensors) -> bool:
    return bool(_list_changes(_select_parameters(tensors), saved) & saved.keys())


def _has_trained(tensors: Tensors, changed_names: set[str]) -> bool:
    """Forward passes alone change buffers, so those count only if nothing else is trainable."""
    if any(tensor.requires_grad for tensor in tensors.values()):
        return not changed_names.isdisjoint(_select_parameters(tensors))
    return bool(changed_names)


def _select_parameters(tensors: Tensors) -> dict[str, torch.Tensor]:
    return {
        name: tensor
        for name, tensor in tensors.items()
        if tensor.requires_grad or isinstance(tensor, torch.nn.Parameter)
    }


def _find_mode(tensors: Tensors) -> str | None:
    ids = {id(get_trained_tensor(tensor)) for tensor in tensors.values()}
    modes = ("train" if switch.get_parameter_mode(ids) else "eval" for switch in list_switches(ids))
    return next(modes, None)


def _compute_checksums(tensors: Tensors) -> dict[str, int]:
    return {name: int(compute_checksum(tensor.real.float())) for name, tensor in tensors.items()}


def _compute_digest(checksums: Mapping[str, int]) -> str:
    return blake3(repr([checksums[name] for name in sorted(checksums)]).encode()).hexdigest(8)


def _is_conversion(first: torch.Tensor, second: torch.Tensor) -> bool:
    if _is_equal(first, second):
        return True
    tolerance = MAX_CONVERSION_ERROR * torch.finfo(first.dtype).eps
    return bool((first - second).norm() <= tolerance * second.norm())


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
