"""Lets FSDP2's ranks act on an overdue signal after the same number of collectives.

A rank that raised anywhere else could leave another blocked in one, without its shards. Nothing
runs before the signal is overdue. See journal/bugs/signal-in-a-sharded-validation.md.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import distributed, nn

from blockfed.torch.parallel.rank_records import STORE_ERRORS
from blockfed.torch.tensors.naming import is_sharded_tensor

POLL_SECONDS = 0.01


class ExitAlignment:
    """Every rank has one. `store` and `key_prefix` must be those of all ranks of one loop."""

    def __init__(self, model: nn.Module, store: Any, key_prefix: str) -> None:
        self._store, self._key_prefix = store, key_prefix
        self._rank, self._rank_count = distributed.get_rank(), distributed.get_world_size()
        self._units = [x for x in model.modules() if hasattr(x, "_get_fsdp_state")]
        tensors: Any = model.state_dict(keep_vars=True).values()
        self._meshes = {tensor.device_mesh for tensor in tensors if is_sharded_tensor(tensor)}
        self._signal_count = 0

    @contextlib.contextmanager
    def watch_calls(self, deliver_signal: Callable[[], None]) -> Iterator[None]:
        """Enter it on another thread. The main thread calls `deliver_signal` before one unit.

        Each rank publishes its count of collectives after adding its hooks, so every rank has them
        at the first call of a unit that exceeds the highest count.
        """
        self._signal_count += 1
        keys = [f"{self._key_prefix}/{self._signal_count}/{x}" for x in range(self._rank_count)]
        has_ended, counts = threading.Event(), list[int]()

        @torch.compiler.disable  # type: ignore[untyped-decorator]
        def align_call(*_: object) -> None:
            is_due = False
            if threading.current_thread() is threading.main_thread():
                with contextlib.suppress(*STORE_ERRORS):
                    while not (counts or has_ended.is_set()):
                        if self._store.check(keys):
                            counts.extend(int(self._store.get(key)) for key in keys)
                        else:
                            time.sleep(POLL_SECONDS)
                    is_due = bool(counts) and self._count_collectives() > max(counts)
            if is_due:
                deliver_signal()

        handles = [x.register_forward_pre_hook(align_call, prepend=True) for x in self._units]
        try:
            with contextlib.suppress(*STORE_ERRORS):  # also a backend without a counter
                self._store.set(keys[self._rank], str(self._count_collectives()))
            yield
        finally:
            has_ended.set()
            for handle in handles:
                handle.remove()

    def _count_collectives(self) -> int:
        groups = {group for mesh in self._meshes for group in mesh.get_all_groups()}
        return sum(group._get_sequence_number_for_group() for group in groups)
