"""Whether every rank runs `join_federation`, and the check for a rank that runs it alone."""

import logging
import os
import time
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from torch import distributed, nn
from torch.nn.parallel import DistributedDataParallel

from blockfed.errors import ConfigurationError
from blockfed.site.tensor_names import COMPILED_COMPONENT
from blockfed.torch.calls import observe_calls
from blockfed.torch.deferred_progress import DeferredProgress
from blockfed.torch.group_pool import get_store

RENDEZVOUS_SECONDS = 20
POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


def wait_for_ranks(group: "distributed.ProcessGroup", site_directory: str | Path) -> bool:
    """Return whether the ranks of `group` join as one site.

    It uses the group's store, because a collective would pair with an absent rank's next one.
    """
    store = get_store(group)
    # `torchrun` keeps the store in a restart. On several nodes, each agent has its own count.
    is_single_node = os.environ.get("GROUP_WORLD_SIZE") == "1"
    restart_count = os.environ.get("TORCHELASTIC_RESTART_COUNT", "0") if is_single_node else "0"
    prefix = f"blockfed/attempt-{restart_count}"
    call_index = store.add(f"{prefix}/call_count/{group.rank()}", 1)
    directory_key, mode_key = (f"{prefix}/{call_index}/{key}" for key in ("directory", "mode"))
    directory = str(Path(site_directory))
    if group.rank() > 0:
        if store.get(directory_key).decode() != directory:
            return False  # another site
        if store.compare_set(mode_key, "", "all") != b"all":
            raise ConfigurationError(
                f"rank {distributed.get_rank()} entered join_federation over {RENDEZVOUS_SECONDS} "
                "s after the first rank; call torch.distributed.barrier() before the loop"
            )
        return True
    store.set(directory_key, directory)
    deadline = time.monotonic() + RENDEZVOUS_SECONDS
    while not store.check([mode_key]) and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
    if store.compare_set(mode_key, "", "single") == b"all":
        return True
    logger.warning(
        "no other rank entered join_federation with %s in %s s, so only this rank loads versions",
        directory,
        RENDEZVOUS_SECONDS,
    )
    return False


def run_single_rank(
    model: nn.Module, group: "distributed.ProcessGroup", rounds: Generator[Any, None, None]
) -> Generator[Any, None, None]:
    """Yield `rounds`, and raise before `model` trains beside replicas that lack its version."""
    check = _BroadcastCheck(model, group)
    with ExitStack() as stack, closing(rounds):
        stack.callback(observe_calls(check))
        stack.enter_context(check.count_broadcasts())
        for training_round in rounds:
            check.start_round(training_round._progress)
            yield training_round


class _BroadcastCheck:
    """The other ranks' values are unreadable, but a broadcast of each tensor can be counted."""

    def __init__(self, model: nn.Module, group: Any) -> None:
        self._parameter_ids = {id(value) for value in model.parameters() if value.requires_grad}
        self._groups: set[Any] = {group, distributed.group.WORLD}
        self._progress: DeferredProgress | None = None  # until the round's first forward pass
        self._min_collective_count = 0
        self._element_count = sum(x.numel() for x in model.parameters() if x.requires_grad)
        self._broadcast_element_count = 0  # in this round

    @contextmanager
    def count_broadcasts(self) -> Iterator[None]:
        """A group counts barriers and reductions like broadcasts, and has no hook for those."""
        group_type: Any = distributed.ProcessGroup
        broadcast = vars(group_type)["broadcast"]

        def count_broadcast(group: Any, tensors: Any, *args: Any, **kwargs: Any) -> Any:
            values = tensors if isinstance(tensors, list) else [tensors]
            self._broadcast_element_count += sum(value.numel() for value in values)
            return broadcast(group, tensors, *args, **kwargs)

        group_type.broadcast = count_broadcast
        try:
            yield
        finally:
            group_type.broadcast = broadcast

    def start_round(self, progress: DeferredProgress) -> None:
        self._progress, self._broadcast_element_count = progress, 0
        self._min_collective_count = self._count_collectives() + len(self._parameter_ids)

    def start_call(self, module: nn.Module) -> None:
        module = getattr(module, COMPILED_COMPONENT, module)
        if (
            self._progress is None
            or not isinstance(module, DistributedDataParallel)
            or self._parameter_ids.isdisjoint(map(id, module.parameters()))
        ):
            return
        has_all_elements = self._broadcast_element_count >= self._element_count
        if not has_all_elements or self._count_collectives() < self._min_collective_count:
            raise ConfigurationError(
                "the other ranks of DistributedDataParallel lack the loaded version; run the "
                "join_federation loop on every rank, with the same site_directory"
            )
        self._progress.ignore_steps()  # it would return to this replica only
        self._progress = None

    def finish_call(self, module: nn.Module, args: Any, kwargs: Any, output: Any) -> None:
        pass

    def record_graph(self, graph: object) -> None:
        pass

    def _count_collectives(self) -> int:
        return sum(group._get_sequence_number_for_group() for group in self._groups)
