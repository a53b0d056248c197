"""Safetensors files of PyTorch tensors, and the one that holds a site's private blocks."""

import contextlib
import fcntl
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

MODE_KEY = "blockfed.optimizer_mode"  # of the parameters, if a schedule-free optimizer trains them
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
        with self._lock_file():
            for abandoned in site_directory.glob(f".{self.path.stem}.*{TEMPORARY_SUFFIX}"):
                shutil.rmtree(abandoned, ignore_errors=True)  # NFS keeps a file that is open

    def restore_tensors(self, tensors: Tensors) -> None:
        """Copy the saved values into `tensors`. A tensor that was never saved keeps its value.

        The file always wins. Other values of `tensors` first go to a conflict file.
        """
        with self._lock_file():
            saved, mode = self._read_tensors(), self._read_metadata().get(MODE_KEY)
            self._validate_shapes(saved, tensors)
            is_converted = mode is not None and _find_mode(tensors) not in (None, mode)
            with self._enter_mode(tensors, mode) if mode and is_converted else nullcontext():
                self._save_displaced_tensors(tensors, saved, is_converted)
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
        save_tensors(self.path, values, self._describe_tensors(tensors))
        return self._read_tensors()

    def _describe_tensors(self, tensors: Tensors) -> dict[str, str]:
        mode = _find_mode(tensors)
        return self._build_metadata() | ({MODE_KEY: mode} if mode else {})

    def _enter_mode(self, tensors: Tensors, mode: str) -> AbstractContextManager[None]:
        if any(get_trained_tensor(tensor) is not tensor for tensor in tensors.values()):
            raise ConfigurationError(
                f"{self.path} has the private blocks as after the schedule-free optimizer's "
                f"{mode}(), and sharded ones cannot be converted; call that before joining"
            )
        model = self._model or torch.nn.Module()
        return enter_modes(model, mode == "train", set(map(id, tensors.values())))

    def _has_interim_values(self, saved: Tensors) -> bool:
        return bool(self._interim) and not _list_changes(self._interim, saved)

    def _validate_shapes(self, sources: Tensors, tensors: Tensors) -> None:
        if names := [x for x in sources if x in tensors and sources[x].shape != tensors[x].shape]:
            raise ConfigurationError(
                f"the private tensors {format_names(names)} have other shapes in {self.path} than "
                "in the module; move that file away to restart them from the module's values"
            )

    def _load_tensors(self, sources: Tensors, tensors: Tensors) -> None:
        self._validate_shapes(sources, tensors)
        values = {name: value for name, value in sources.items() if name in tensors}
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

    def _save_displaced_tensors(self, tensors: Tensors, saved: Tensors, is_converted: bool) -> None:
        """The name has the values' digest, so a seeded initialization adds only one file."""
        converted_names = _select_parameters(tensors).keys() if is_converted else ()

        def has_saved_value(name: str) -> bool:
            pair = tensors[name].detach().cpu(), saved[name].to(tensors[name].dtype)
            return _is_conversion(*pair) if name in converted_names else _is_equal(*pair)

        if all(map(has_saved_value, tensors.keys() & saved.keys())):
            return
        path = self.path.with_stem(f"{self.path.stem}.conflict-{_compute_digest(tensors)}")
        if not path.exists():
            save_tensors(path, tensors, self._describe_tensors(tensors))
        logger.warning(
            "%s replaces the module's private blocks, which are now in %s; move that file there if "
            "it has newer training, or delete it if it has an initialization",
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


def _compute_digest(tensors: Tensors) -> str:
    digest = blake3()
    for name in sorted(tensors):
        values = tensors[name].detach().cpu().resolve_conj().resolve_neg().contiguous()
        digest.update(repr((name, values.dtype, tuple(values.shape))).encode())
        digest.update(values.reshape(-1).view(torch.uint8).clone().numpy().data)
    return digest.hexdigest(16)


def _is_conversion(first: torch.Tensor, second: torch.Tensor) -> bool:
    if _is_equal(first, second):
        return True
    tolerance = MAX_CONVERSION_ERROR * torch.finfo(first.dtype).eps
    return bool((first - second).norm() <= tolerance * second.norm())


def _is_equal(first: torch.Tensor, second: torch.Tensor) -> bool:
    """Return whether the tensors are equal, with NaN equal to itself."""
    return torch.equal(first, second) or (
        first.shape == second.shape
        and bool(((first == second) | (first.isnan() & second.isnan())).all())
    )
