"""Gloo groups that later loops reuse, because each one keeps file descriptors and threads.

See journal/bugs/gloo-group-leak.md for why none is destroyed.
"""

import contextlib
import json
import os
import secrets
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from torch import distributed

# The other ranks wait for rank 0 while it waits for a round, far beyond a default group's timeout.
GROUP_TIMEOUT = timedelta(days=365)


@dataclass
class _GroupState:
    ranks: list[int] | None
    timeout: timedelta
    key_prefix: str  # random, because `torchrun` keeps the store in a restart
    exchange_count: int = 0
    is_released: bool = False
    has_failed: bool = False


_states: "weakref.WeakKeyDictionary[Any, _GroupState]" = weakref.WeakKeyDictionary()


def acquire_group(timeout: timedelta | None, ranks: list[int] | None = None) -> Any:
    """Return a group that no other loop uses. Each of `ranks`, by default all, must call it."""
    timeout = timeout or distributed.constants.default_pg_timeout
    groups = [
        group
        for group, state in _states.items()
        if (state.ranks, state.timeout) == (ranks, timeout)
        if group in distributed.distributed_c10d._world.pg_map  # else it was destroyed
    ]
    if groups and (group := _select_idle_group(groups)):
        _states[group].is_released = False
        return group
    group = distributed.new_group(ranks, timeout, "gloo", use_local_synchronization=bool(ranks))
    prefixes = [""] * group.size()
    distributed.all_gather_object(prefixes, f"blockfed/pool/{secrets.token_hex(8)}", group)
    _delete_address(group)
    _states[group] = _GroupState(ranks, timeout, prefixes[0])
    return group


def release_group(group: Any) -> None:
    """Needs no other rank. Does nothing for a group that `acquire_group` did not return."""
    if group in _states:
        _states[group].is_released = True


@contextlib.contextmanager
def record_failure(group: Any) -> Iterator[None]:
    """Exclude `group` from reuse if a collective raises: a timeout closes its connections."""
    try:
        yield
    except BaseException:
        if group in _states:
            _states[group].has_failed = True
        raise


def get_store(group: Any) -> Any:
    return distributed.distributed_c10d._get_process_group_store(group)


def _delete_address(group: Any) -> None:
    """Call it once every rank has connected, as a completed `all_gather_object` shows.

    `torchrun` keeps the store in a restart, where a group of the same name would read the address.
    """
    if "TORCH_GLOO_LAZY_INIT" not in os.environ:  # such a group may read it later
        with contextlib.suppress(RuntimeError):  # the store cannot delete keys
            get_store(group).delete_key(f"cpu//0/{group.rank()}")


def _select_idle_group(groups: list[Any]) -> Any:
    """Return a group that every rank has released after the same number of collectives, or None.

    It uses the store, because a collective could pair with one of a loop that has failed.
    """
    store, state = get_store(groups[0]), _states[groups[0]]
    state.exchange_count += 1
    keys = [f"{state.key_prefix}/{state.exchange_count}/{i}" for i in range(groups[0].size())]
    store.set(keys[groups[0].rank()], json.dumps(list(map(_count_collectives, groups))))
    store.wait(keys, state.timeout)
    rank_counts = [json.loads(store.get(key)) for key in keys]
    for group, *counts in zip(groups, *rank_counts, strict=False):
        if None not in counts and len(set(counts)) == 1:
            return group
    return None


def _count_collectives(group: Any) -> int | None:
    """Return None unless this rank can reuse `group`."""
    if _states[group].is_released and not _states[group].has_failed:
        with contextlib.suppress(RuntimeError):  # the backend has no counter
            return int(group._get_sequence_number_for_group())
    return None
