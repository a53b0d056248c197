"""Finds a program's changes of constants, which no update can hold. See journal/constants.md."""

import logging
import math
from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor, nn

from blockfed.model.frozen_base import DEFAULT_ROUNDING_TOLERANCE, ROUNDING_TOLERANCES
from blockfed.site.updates.tensor_names import match_names
from blockfed.torch.tensors.checksums import ChecksumReader, Checksums, are_checksums_equal

SAMPLE_SIZE = 256  # elements of each tensor
GROUP_SIZE = 1024  # elements for each entry of a projection
MAX_GROUP_TOLERANCES = 4  # for one entry, relative to the largest norm of a group
MAX_TOTAL_ERROR = 2**-5  # relative to a tensor's norm, after any number of rewrites

logger = logging.getLogger(__name__)


@dataclass
class _Record:
    projection: Tensor | None  # of the loaded values; without one, no bit may change
    checksums: Checksums  # of the last values that passed, like `fingerprint`
    fingerprint: object
    last_fingerprint: object  # of the last values that were read
    rewrite_count: int = 0  # since the load; an estimate
    was_rewritten: bool = False  # between the last two reads


class ConstantCheck:
    """Each rank has one for its own tensors or shards. It uses no collective and no server.

    Call its methods inside `enter_training_mode`.
    """

    def __init__(
        self, model: nn.Module, names: Collection[str] = (), table_names: Collection[str] = ()
    ) -> None:
        """Training may change those of `table_names` that require gradients."""
        self.names = names
        self.drifted_names: set[str] = set()  # the next load must restore them
        self._model, self._table_names = model, table_names
        self._records: dict[str, _Record] = {}
        self._has_warned = False
        self._step_count = 0  # since the last read

    def record_load(self, names: Collection[str]) -> None:
        """`names` are those that the load has written. The first call covers every tensor."""
        self.drifted_names = set()
        for name, tensor in self._find_tensors(names if self._records else self.names).items():
            checksums = _compute_checksums(parts := _list_parts(tensor))
            fingerprint = _sample_parts(parts)
            self._records[name] = _Record(
                _project_values(parts), checksums, fingerprint, fingerprint
            )

    def count_step(self) -> None:
        self._step_count += 1

    def count_rewrites(self) -> dict[str, Tensor]:
        """Sample the tensors, and return them.

        One that changes in two intervals in a row counts as rewritten in each step of the second,
        as by a layer that merges its adapter in each forward pass.
        """
        tensors, step_count, self._step_count = (
            self._find_tensors(self._records),
            self._step_count,
            0,
        )
        for name, tensor in tensors.items():
            record, fingerprint = self._records[name], _sample_parts(_list_parts(tensor))
            is_rewritten = fingerprint != record.last_fingerprint and not tensor.requires_grad
            if is_rewritten:
                record.rewrite_count += max(1, step_count * record.was_rewritten)
            if is_rewritten or step_count:
                record.was_rewritten = is_rewritten
            record.last_fingerprint = fingerprint
        return tensors

    def list_layer_constants(self, paths: Collection[str]) -> set[str]:
        """Return the checked parameters inside the modules with these paths."""
        tensors = self._find_tensors(self._records if paths else ())
        ids = {id(x) for path in paths for x in self._model.get_submodule(path).parameters()}
        return {name for name, tensor in tensors.items() if id(tensor) in ids}

    def list_changes(self, whole_names: Collection[str] = ()) -> list[str]:
        """Return the tensors that more than rounding has changed.

        A sparse write through `Tensor.data` or another alias is found only in `whole_names`.
        """
        changed_names = []
        for name, tensor in self.count_rewrites().items():
            record, parts = self._records[name], _list_parts(tensor)
            fingerprint = record.last_fingerprint
            is_suspect = name in whole_names or tensor.requires_grad
            if fingerprint == record.fingerprint and not is_suspect:
                continue
            checksums = _compute_checksums(parts)
            is_equal = are_checksums_equal(checksums, record.checksums)
            if checksums.devices != record.checksums.devices:
                is_equal = ChecksumReader().matches_tensors(record.checksums, parts)
            if is_equal or self._accept_drift(name, tensor):
                record.checksums, record.fingerprint = checksums, fingerprint
            else:
                record.fingerprint = None
                changed_names.append(name)
        return changed_names

    def _accept_drift(self, name: str, tensor: Tensor) -> bool:
        record, parts = self._records[name], _list_parts(tensor)
        if not (tensor.requires_grad and name in self._table_names):
            if record.projection is None:
                return False
            if (projection := _project_values(parts)) is None:  # a move to a device may quantize it
                record.projection = None
            elif not _is_rounding(parts[0], projection, record.projection, record.rewrite_count):
                return False
            if not self._has_warned:
                self._has_warned = True
                logger.warning(
                    "constants such as %r have changed within the rounding error of %s, as after "
                    "unmerging an adapter; that change is not sent, and each load restores them",
                    name,
                    tensor.dtype,
                )
        self.drifted_names.add(name)
        return True

    def _find_tensors(self, names: Collection[str]) -> dict[str, Tensor]:
        """`state_dict` undoes what a forward pass left: FSDP2's gathering, and any repacking."""
        state = self._model.state_dict(keep_vars=True) if names else {}
        if all(name in state for name in names):
            return {name: state[name] for name in names}
        return {name: state[key] for name, key in match_names(names, state).items()}


def _list_parts(tensor: Any) -> list[Tensor]:
    """Return the plain tensors that hold this rank's values: a shard, or codes and scales."""
    if hasattr(tensor, "__tensor_flatten__"):
        members = (getattr(tensor, name) for name in tensor.__tensor_flatten__()[0])
        return [part for x in members if isinstance(x, Tensor) for part in _list_parts(x)]
    # The scales of bitsandbytes are left out, because its inference on a CPU rounds them.
    values = tensor.detach().as_subclass(Tensor)
    return [values if getattr(tensor, "quant_state", None) is None else values.view(torch.uint8)]


def _compute_checksums(parts: list[Tensor]) -> Checksums:
    return ChecksumReader().compute_checksums(parts)


def _sample_parts(parts: list[Tensor]) -> object:
    fingerprint = []
    for part in parts:
        count = max(2, round(SAMPLE_SIZE ** (1 / max(part.ndim, 1))))  # along each axis
        values = part.view(torch.uint8) if part.itemsize == 1 else part
        sample = values[tuple(slice(None, None, size // count + 1) for size in part.shape)]
        version = 0 if part.is_inference() else part._version
        fingerprint.append((part.data_ptr(), version, _compute_checksums([sample.cpu()])))
    return fingerprint


def _project_values(parts: list[Tensor]) -> Tensor | None:
    """Return each group's sum with fixed random signs, and its norm; None for quantized values."""
    if len(parts) != 1 or not parts[0].is_floating_point() or parts[0].itemsize == 1:
        return None
    bits = torch.randint(2, (GROUP_SIZE,), generator=torch.Generator().manual_seed(0), device="cpu")
    signs, results = (2.0 * bits - 1).to(parts[0].device), []
    for window in torch.split(parts[0].reshape(-1), GROUP_SIZE * GROUP_SIZE):
        groups = nn.functional.pad(window, (0, -len(window) % GROUP_SIZE)).view(-1, GROUP_SIZE)
        groups = groups.float() * signs
        results.append(torch.stack((groups.sum(1), torch.linalg.vector_norm(groups, dim=1))))
    return torch.cat(results, 1).cpu()


def _is_rounding(values: Tensor, projection: Tensor, expected: Tensor, rewrite_count: int) -> bool:
    """The difference of two projections has about the norm of the difference of their values."""
    tolerances = (
        tolerance
        for name, tolerance in ROUNDING_TOLERANCES.items()
        if torch.equal(values, values.to(getattr(torch, name)).to(values.dtype))
    )
    tolerance = max(tolerances, default=DEFAULT_ROUNDING_TOLERANCE)
    tolerance *= math.sqrt(max(1, rewrite_count))  # independent errors add up like a random walk
    errors, norms = (projection[0] - expected[0]).abs(), expected[1]
    limit = MAX_GROUP_TOLERANCES * tolerance * norms.max()
    total_limit = min(max(tolerance * norms.norm(), limit), MAX_TOTAL_ERROR * norms.norm())
    return bool(errors.max() <= limit < torch.inf and errors.norm() <= total_limit)
