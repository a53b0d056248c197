"""Times the passes over a step, in GB of float32 values per CPU second.

    python -m benchmarks.steps

The cases take turns on out-of-cache chunks. Each line has the median and the range.
"""

import statistics
import time
from collections import defaultdict

import numpy as np

from blockfed.aggregation.optimizers import advance_chunk
from blockfed.codec.kernels import encode_values, fold_payloads, view_bytes
from blockfed.codec.steps import rebuild_chunk
from blockfed.model.codec import Encoding
from blockfed.model.config import BlockConfig
from blockfed.model.layout import Chunk
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorKind
from blockfed.transport.runtime import tune_process

CHUNK = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, 2 << 20, ())
CONFIG = BlockConfig(name="block", tensors=("*",))
CHUNK_COUNT = 128
REPETITION_COUNT = 7


def finalize_chunk(base, step, encoding):
    """Return what a worker computes for one chunk: the result and its digest."""
    result = advance_chunk(CONFIG, CHUNK, base, (), step, 1, encoding)
    if result.encoded_step:
        compute_digest(result.encoded_step.content)
    return result, compute_digest(view_bytes(result.values))


def finalize_in_separate_passes(base, step):
    values = finalize_chunk(base, step, Encoding.FLOAT32)[0].values
    payload = encode_values(values - base, Encoding.LOSSLESS)
    compute_digest(payload.content)
    assert np.array_equal(fold_payloads(base, [(payload, 1)]), values)


def rebuild_result(base, result, digest):
    assert rebuild_chunk(base, [result.encoded_step], digest)


def list_cases(pairs):
    """Yield (name, function, argument lists)."""
    yield "BLAKE3", compute_digest, [(view_bytes(base),) for base, _ in pairs]
    yield "BLAKE3, in cache", compute_digest, [(view_bytes(pairs[0][0]),)] * len(pairs)
    yield "finalize, no step", finalize_chunk, [(*pair, Encoding.FLOAT32) for pair in pairs]
    yield "finalize, separate passes", finalize_in_separate_passes, pairs
    for encoding in (Encoding.LOSSLESS, Encoding.INT8, Encoding.INT4):
        yield f"finalize, {encoding}", finalize_chunk, [(*pair, encoding) for pair in pairs]
        results = [(base, *finalize_chunk(base, step, encoding)) for base, step in pairs]
        writable = [(view_bytes(base.copy()), *rest) for base, *rest in results]
        readonly = [(view_bytes(base).toreadonly(), *rest) for base, *rest in results]
        yield f"rebuild, {encoding}, new array", rebuild_result, readonly
        yield f"rebuild, {encoding}, in place", rebuild_result, writable
        yield f"rebuild, {encoding}, in cache", rebuild_result, readonly[:1] * len(pairs)


def main():
    tune_process()
    generator, rates = np.random.default_rng(0), defaultdict(list)
    pairs = [
        [generator.standard_normal(CHUNK.value_count, np.float32) * scale for scale in (0.04, 2e-4)]
        for _ in range(CHUNK_COUNT)
    ]
    for _ in range(REPETITION_COUNT):
        for name, function, argument_lists in list_cases(pairs):
            started_at = time.process_time()
            for arguments in argument_lists:
                function(*arguments)
            rates[name].append(CHUNK_COUNT * CHUNK.size / (time.process_time() - started_at) / 1e9)
    for name, values in rates.items():
        print(f"{name:30} {statistics.median(values):4.1f} ({min(values):.1f}-{max(values):.1f})")


if __name__ == "__main__":
    main()
