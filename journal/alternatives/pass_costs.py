"""Time each pass over a chunk of 2 MiB, with cached and with cold inputs.

Prints the 10th percentile and the median of the CPU time. With `hide_avx512.c`, it times the
kernels of an AVX2 machine. Rates refer to a pass's input: the payload, or else the chunk.
"""

import time
from collections import defaultdict

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from xxhash import xxh3_64_intdigest

from blockfed.codec import kernels
from blockfed.model.codec import Encoding
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import load_workload
from blockfed.transport.runtime import tune_process

CHUNK_VALUES, COPY_COUNT, BATCH_SIZE, REPEAT_COUNT = 1 << 19, 200, 25, 16

tune_process(2 << 30)
table = ValueTable(load_workload("tuvara"))
delta, output = table._deltas[:CHUNK_VALUES], np.empty(CHUNK_VALUES, np.float32)
bases = [table._weights[:CHUNK_VALUES].copy() for _ in range(COPY_COUNT)]
cipher, nonce = AESGCM(AESGCM.generate_key(128)), bytes(12)


def copy_payloads(encoding):
    payload = kernels.encode_values(delta, encoding)
    return [payload._replace(content=np.array(payload.content).data) for _ in range(COPY_COUNT)]


def list_codec_passes(payloads):
    encoding, size = payloads[0].encoding, len(payloads[0].content)
    fold = kernels.fold_payloads

    def fold_batch(index):
        terms = [(payloads[index and index - offset], 1.5) for offset in range(BATCH_SIZE)]
        kernels.fold_and_measure(terms) if kernels.has_fused_norm(encoding) else fold(None, terms)

    yield f"{encoding} norm", size, 1, lambda i: kernels.compute_payload_squared_norm(payloads[i])
    yield f"{encoding} fold", size, BATCH_SIZE, fold_batch
    yield f"{encoding} step, copy", size, 1, lambda i: fold(bases[i], [(payloads[i], 1)], output)
    yield f"{encoding} step", size, 1, lambda i: fold(bases[i], [(payloads[i], 1)], bases[i])
    yield f"{encoding} encode (cached)", size, 1, lambda i: kernels.encode_values(delta, encoding)


lossless = copy_payloads(Encoding.LOSSLESS)
step_size, chunk_size = len(lossless[0].content), 4 * CHUNK_VALUES
ciphertext = bytearray(step_size + 16)
passes = [
    *list_codec_passes(lossless),
    *list_codec_passes(copy_payloads(Encoding.INT4)),
    ("BLAKE3, step", step_size, 1, lambda i: blake3(lossless[i].content).digest()),
    ("XXH3, step", step_size, 1, lambda i: xxh3_64_intdigest(lossless[i].content)),
    ("GMAC, step", step_size, 1, lambda i: cipher.encrypt(nonce, b"", lossless[i].content)),
    (
        "AES-GCM, step",
        step_size,
        1,
        lambda i: cipher.encrypt_into(nonce, lossless[i].content, None, ciphertext),
    ),
    ("XXH3, chunk", chunk_size, 1, lambda i: xxh3_64_intdigest(bases[i])),
    ("copy from chunk", chunk_size, 1, lambda i: np.copyto(output, bases[i])),
    ("copy to chunk", chunk_size, 1, lambda i: np.copyto(bases[i], output)),
]
samples, first_index = defaultdict(list), 0
for name, _, chunk_count, run_pass in REPEAT_COUNT * passes:
    first_index = (first_index + BATCH_SIZE) % COPY_COUNT
    cold_indexes = range(first_index + chunk_count - 1, first_index + BATCH_SIZE)
    for is_cold, indexes in ((True, cold_indexes), (False, [0] * min(8, 2 * len(cold_indexes)))):
        for index in indexes:
            started_at = time.thread_time()
            run_pass(index)
            samples[name, is_cold].append((time.thread_time() - started_at) / chunk_count)
print(f"{step_size=}; cached µs, cold µs, cold CPU s/GB")
for name, size, _, _ in passes:
    cached, cold = (np.percentile(samples[name, is_cold], [10, 50]) for is_cold in (False, True))
    print(f"{name:26}", (1e6 * cached).round(), (1e6 * cold).round(), (1e9 * cold / size).round(3))
