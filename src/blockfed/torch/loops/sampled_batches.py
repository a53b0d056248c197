"""The number of rows that a batch sampler has drawn for each batch.

A trainer's callback sees only the collated batch, and a `DataLoader` has no hook for its indexes.
"""

import functools
import weakref
from collections import deque
from typing import Any

from torch.utils.data.dataloader import _BaseDataLoaderIter

from blockfed.torch.loops.examples import get_length

MAX_PREFETCHED_BATCH_COUNT = 4096  # bounds the record of an iterator that no trainer reads

# By a loader's iterator: its current pass over the sampler, and the sizes that were not read yet.
_sizes: weakref.WeakKeyDictionary[Any, tuple[object, deque[int]]] = weakref.WeakKeyDictionary()


@functools.cache
def observe_sampled_batches() -> None:
    """Call it before a loader's iterator exists, whose workers prefetch batches at once."""
    iterator_type: Any = _BaseDataLoaderIter
    draw_indexes = iterator_type._next_index

    def record_indexes(iterator: Any) -> Any:
        indexes = draw_indexes(iterator)
        if iterator._auto_collation:
            # Persistent workers keep their iterator, and drop what it prefetched in the last epoch.
            if iterator not in _sizes or _sizes[iterator][0] is not iterator._sampler_iter:
                _sizes[iterator] = iterator._sampler_iter, deque(maxlen=MAX_PREFETCHED_BATCH_COUNT)
            _sizes[iterator][1].append(get_length(indexes))
        return indexes

    iterator_type._next_index = record_indexes


def pop_sampled_size(iterator: object) -> int:
    """Call it once for each batch of `iterator`. Returns 0 if its size was not recorded."""
    if not getattr(iterator, "_in_order", True):
        return 0  # with `in_order=False`, workers return the batches in another order
    if isinstance(iterator, _BaseDataLoaderIter) and iterator in _sizes and _sizes[iterator][1]:
        return _sizes[iterator][1].popleft()
    return 0
