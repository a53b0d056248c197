"""Times a replica that rebuilds each digest from verified memory. See journal/commit-path.md.

    python journal/alternatives/rebuild_from_memory.py

This is the least that such a vote could add to the copy of its steps: it has no network, no disk
and no event loop. A second worker does the same work, for its share of the chunks.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from blockfed.codec.kernels import CODECS, view_bytes
from blockfed.codec.steps import rebuild_chunk
from blockfed.model.codec import Encoding
from blockfed.model.record import compute_digest
from blockfed.transport.runtime import tune_process

CHUNK_COUNT, VALUE_COUNT = 250, 1 << 19

tune_process(1 << 30)
pool = np.random.default_rng(0).standard_normal(VALUE_COUNT + CHUNK_COUNT, np.float32)
bases = [pool[i : i + VALUE_COUNT] * np.float32(0.02) for i in range(CHUNK_COUNT)]
for encoding in (Encoding.INT4, Encoding.TERNARY, Encoding.LOSSLESS):
    jobs = []
    for base in bases:
        step = CODECS[encoding].apply_step(base, pool[:VALUE_COUNT], 1, 3e-4)
        digest = compute_digest(view_bytes(step.values))
        jobs.append((view_bytes(base).toreadonly(), [step.payload], digest))
    for _ in range(3):
        started_at, cpu_seconds = time.monotonic(), time.process_time()
        with ThreadPoolExecutor(2) as executor:
            assert all(executor.map(lambda job: rebuild_chunk(*job) is not None, jobs))
        gigabytes = CHUNK_COUNT * VALUE_COUNT * 4e-9
        print(
            f"{encoding}: {(time.monotonic() - started_at) / gigabytes:.2f} s and "
            f"{(time.process_time() - cpu_seconds) / gigabytes:.2f} CPU s for each GB, on 2 threads"
        )
