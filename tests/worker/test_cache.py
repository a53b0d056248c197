import asyncio
import weakref

import numpy as np

from blockfed.codec.kernels import decode_values, encode_values, view_bytes
from blockfed.model.codec import Encoding
from blockfed.server.worker.cache import ChunkCache, DeferredChunk
from tests.replica.storage_harness import Model


def test_deferred_chunk_is_served_and_later_frees_its_base_and_older_steps():
    model, cache = Model("int4", 4096), ChunkCache(None)
    records = [model.advance_blocks(["common"]) for _ in range(2)]
    stored = records[-1].manifest.index_chunks(model.layout)[0]
    base = np.arange(1024, dtype=np.float32)
    step = encode_values(np.cos(base), Encoding.INT4)
    expected = {stored.digest: view_bytes(base + decode_values(step))}
    cache.add_pinned_chunks({stored.digest: DeferredChunk(view_bytes(base), step)})
    cache.add_pinned_chunks({entry.digest: step.content for entry in stored.steps})
    base = weakref.ref(base)

    assert asyncio.run(cache.load_chunks([stored.digest])) == expected
    cache.pin_chunks(model.layout, {0: stored})
    assert base() is not None
    asyncio.run(cache.compute_deferred_chunks())

    assert base() is None
    assert asyncio.run(cache.load_chunks([stored.digest])) == expected
    assert [cache.has_payload(entry.digest) for entry in stored.steps] == [False, True]
