"""Host copies of a rank's private shards, which another thread can send while the rank is blocked.

See journal/bugs/steps-at-an-exit.md.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, distributed

from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor

MAX_SHARD_BYTES = 16 << 20  # of one rank; copying more would slow each step
BOUNDARY_COUNT = 2  # a blocked rank may have passed one more than a rank that failed


class _Shard(NamedTuple):
    offsets: tuple[int, ...] | None  # in the full tensor; None if each rank has its own
    values: Tensor


class BoundaryShards:
    def __init__(self) -> None:
        self._tensors: Mapping[str, Tensor] = {}
        self._offsets: dict[str, tuple[int, ...]] = {}  # of the sharded ones
        self._copies: dict[int, dict[str, _Shard]] = {}  # by the number of the boundary

    def watch_tensors(self, tensors: Mapping[str, Tensor]) -> None:
        """Call it whenever the owner has newer values than the copies."""
        sharded: dict[str, Any] = {k: x for k, x in tensors.items() if is_sharded_tensor(x)}
        is_small = sum(get_local_values(x).nbytes for x in tensors.values()) <= MAX_SHARD_BYTES
        chunks = {name: x.__create_chunk_list__() for name, x in sharded.items()}
        is_supported = is_small and all(len(x) == 1 for x in chunks.values())
        self._tensors, self._copies = tensors if is_supported else {}, {}
        self._offsets = {name: tuple(x[0].offsets) for name, x in chunks.items()}

    def record_boundary(self, number: int) -> None:
        if self._tensors:
            shards = {
                name: _Shard(self._offsets.get(name), get_local_values(x).to("cpu", copy=True))
                for name, x in self._tensors.items()
            }
            earlier = {k: x for k, x in self._copies.items() if k > number - BOUNDARY_COUNT}
            self._copies = earlier | {number: shards}

    def gather_values(self, group: Any) -> dict[str, Tensor]:
        """Return the full tensors of the last boundary that every rank has, if there is one."""
        copies = [self._copies] * group.size()
        distributed.all_gather_object(copies, copies[0], group)
        if not (numbers := set(copies[0]).intersection(*copies)):
            return {}
        ranks = [rank_copies[max(numbers)] for rank_copies in copies]
        return {k: _join_shards([x[k] for x in ranks], v.shape) for k, v in self._tensors.items()}


def _join_shards(shards: list[_Shard], shape: torch.Size) -> Tensor:
    """Unsharded statistics are averaged, as in a gather."""
    first = shards[0].values
    if shards[0].offsets is None:
        if not first.is_floating_point():
            return first
        return torch.stack([shard.values.double() for shard in shards]).mean(0).to(first.dtype)
    result = first.new_empty(shape)
    for offsets, values in shards:
        if values.numel():
            pairs = zip(offsets or (), values.shape, strict=True)
            result[tuple(slice(start, start + size) for start, size in pairs)] = values
    return result
