"""Times the aggregation kernels on out-of-cache chunks, in GB of float32 values per CPU second.

    python benchmarks/kernels.py

The implementations take turns, and each figure is the median of the repetitions.
"""

import random
import statistics
import time
from collections import defaultdict

import numpy as np

from blockfed.aggregation.optimizers import advance_chunk
from blockfed.codec import _native, _ternary, kernels, numpy_kernels, numpy_ternary
from blockfed.model.codec import PLAINTEXT_ENCODINGS, Encoding
from blockfed.model.config import BlockConfig
from blockfed.model.layout import Chunk
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorKind
from blockfed.transport.runtime import tune_process

CHUNK_BYTES = 1 << 20
POOL_CHUNK_COUNT = 500
REPETITION_COUNT = 7
BACKENDS = {"NumPy": (numpy_kernels, numpy_ternary), "C": (_native, _ternary)}


def generate_pool(encoding):
    """Return separately allocated payloads, in an order unrelated to their addresses."""
    weights, noise = np.random.default_rng(0).standard_normal((2, CHUNK_BYTES // 4), np.float32)
    values = 0.04 * weights + 3e-4 * noise - 0.04 * weights  # a delta has the weight's precision
    payload = kernels.encode_values(values, encoding)
    pool = [
        payload._replace(content=np.array(payload.content).data) for _ in range(POOL_CHUNK_COUNT)
    ]
    random.Random(0).shuffle(pool)
    return pool


def list_cases():
    """Yield (name, function, argument lists). Each case reads one whole pool."""
    pools = {encoding: generate_pool(encoding) for encoding in PLAINTEXT_ENCODINGS}
    arrays = [kernels.view_values(payload.content) for payload in generate_pool(Encoding.FLOAT32)]
    for encoding, pool in pools.items():
        norm = kernels.compute_payload_squared_norm
        yield f"norm, {encoding}", norm, [(payload,) for payload in pool]
        for size in (1, 5, 25):
            starts = range(0, POOL_CHUNK_COUNT, size)
            batches = [
                (arrays[i], [(payload, 1.5) for payload in pool[i : i + size]]) for i in starts
            ]
            yield f"fold of {size}, {encoding}", kernels.fold_payloads, batches
    for encoding in (Encoding.LOSSLESS, Encoding.INT8, Encoding.INT4, Encoding.TERNARY):
        yield f"encode, {encoding}", kernels.encode_values, [(array, encoding) for array in arrays]
    config = BlockConfig(name="block", tensors=("*",))
    chunk = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, CHUNK_BYTES, ())
    old_arrays = [kernels.view_values(payload.content) for payload in pools[Encoding.FLOAT32]]
    steps = [(config, chunk, old, (), new, 3) for old, new in zip(old_arrays, arrays, strict=True)]
    yield "advance", advance_chunk, steps
    yield "advance, int4", advance_chunk, [(*step, Encoding.INT4) for step in steps]
    ternary_steps = [
        (*step, Encoding.TERNARY, r) for step, r in zip(steps, reversed(arrays), strict=True)
    ]
    yield "advance, ternary", advance_chunk, ternary_steps
    yield "BLAKE3", compute_digest, [(payload.content,) for payload in pools[Encoding.FLOAT32]]


def main():
    tune_process()
    cases, rates = list(list_cases()), defaultdict(list)
    for _ in range(REPETITION_COUNT):
        for backend_name, (kernels._backend, kernels._ternary) in BACKENDS.items():
            for name, function, argument_lists in cases:  # the lossless cases always run in C
                started_at = time.process_time()
                for arguments in argument_lists:
                    function(*arguments)
                seconds = time.process_time() - started_at
                rates[name, backend_name].append(POOL_CHUNK_COUNT * CHUNK_BYTES / seconds / 1e9)
    print(f"{'':22}", *(f"{name:>7}" for name in BACKENDS))
    for name, _, _ in cases:
        print(f"{name:22}", *(f"{statistics.median(rates[name, b]):7.1f}" for b in BACKENDS))


if __name__ == "__main__":
    main()
