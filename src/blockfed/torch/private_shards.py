"""Collects the private parameters under FSDP2 from ranks that cannot leave their loop.

The thread of each rank's `ExitBarrier` sends them. See journal/bug-late-rank.md.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch import Tensor, distributed
from torch.optim import Optimizer

from blockfed.torch.arrays import compute_checksum, get_local_values
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.steps import list_parameters, observe_steps


class _Step(NamedTuple):
    number: int
    shards: dict[str, Tensor]  # aliases, which later writes change
    checksums: dict[str, Tensor]


class PrivateShards:
    def __init__(self) -> None:
        self.parameters: Mapping[str, Any] = {}  # by name; the same names on every rank
        self.values: dict[str, Tensor] = {}  # whole, on rank 0, after `gather_values`
        self._last_step = _Step(0, {}, {})
        observe_steps(self)

    @property
    def has_steps(self) -> bool:
        return bool(self._last_step.shards)

    def discard_steps(self) -> None:
        """Call it when rank 0 gets the current values by other means."""
        self.values, self._last_step = {}, _Step(0, {}, {})

    def record_step(self, optimizer: Optimizer) -> None:
        ids = set(map(id, self.parameters.values()))
        if not ids or ids.isdisjoint(map(id, list_parameters(optimizer))) or is_capturing_graph():
            return
        shards = {name: get_local_values(value) for name, value in self.parameters.items()}
        checksums = {name: compute_checksum(shard.real.float()) for name, shard in shards.items()}
        self._last_step = _Step(self._last_step.number + 1, shards, checksums)

    def gather_values(self, group: Any) -> None:
        """Every rank calls it. It sets `values` only if all shards result from the same step."""
        step = self._last_step
        try:
            pieces = {name: self._copy_shard(step, name) for name in step.shards}
        except (KeyError, RuntimeError, ValueError):
            pieces = {}
        keys = [(step.number, list(pieces))] * group.size()
        distributed.all_gather_object(keys, keys[0], group)
        if any(key != keys[0] for key in keys):
            return
        values = {}
        for name, (dimension, index, shard) in pieces.items():
            gathered = [(index, shard)] * group.size() if group.rank() == 0 else None
            distributed.gather_object((index, shard), gathered, 0, group)
            if gathered:
                shards = [shard for _, shard in sorted(dict(gathered[::-1]).items())]
                values[name] = torch.cat(shards, dimension) if len(shards) > 1 else shards[0]
        self.values = values

    def _copy_shard(self, step: _Step, name: str) -> tuple[int, int, Tensor]:
        """Return the sharded dimension, this rank's index along it, and its values."""
        from torch.distributed.tensor import Replicate, Shard  # a slow import

        parameter, shard = self.parameters[name], step.shards[name]
        device_module = torch.get_device_module(shard.device)
        # The current stream may wait for a collective that never ends.
        with device_module.stream(device_module.Stream(shard.device.index)):
            shard, checksum = shard.to("cpu", copy=True), step.checksums[name].cpu()
        if compute_checksum(shard.real.float()) != checksum:
            raise ValueError(f"{name} has changed since its last step")
        placements = enumerate(getattr(parameter, "placements", ()))
        match [(axis, x) for axis, x in placements if not isinstance(x, Replicate)]:
            case []:
                return 0, 0, shard
            case [(axis, placement)] if type(placement) is Shard:
                return placement.dim, parameter.device_mesh.get_coordinate()[axis], shard
        raise ValueError(f"{name} is not sharded along exactly one dimension")
