"""Compares cipher modes and piece sizes for summing masks in threads. Prints GB/s."""

import os
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from itertools import product

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blockfed.transport.runtime import tune_process

CHUNK_VALUE_COUNT = 1 << 19
SEEDS = [os.urandom(32) for _ in range(200)]
MODES = {"CTR": lambda: modes.CTR(bytes(16)), "GCM": lambda: modes.GCM(bytes(12))}


def sum_masks(mode_name, piece_value_count):
    total = np.zeros(CHUNK_VALUE_COUNT, np.uint32).reshape(-1, piece_value_count)
    zeros, buffer = bytes(4 * piece_value_count), np.empty(piece_value_count + 4, np.uint32)
    for seed in SEEDS:
        encryptor = Cipher(algorithms.AES256(seed), MODES[mode_name]()).encryptor()
        for piece in total:
            encryptor.update_into(zeros, buffer.data.cast("B"))
            piece += buffer[:piece_value_count]


def sum_masks_with_aead():
    total, zeros = np.zeros(CHUNK_VALUE_COUNT, np.uint32), bytes(4 * CHUNK_VALUE_COUNT)
    buffer = np.empty(CHUNK_VALUE_COUNT + 4, np.uint32)
    for seed in SEEDS:
        AESGCM(seed).encrypt_into(bytes(12), zeros, None, buffer.data.cast("B"))
        total += buffer[:CHUNK_VALUE_COUNT]


tune_process()
variants = {
    f"{name}, 2**{exponent} values": partial(sum_masks, name, 1 << exponent)
    for name, exponent in product(MODES, (15, 18, 19))
} | {"AESGCM, 2**19 values": sum_masks_with_aead}
executors = {
    "4 processes": ProcessPoolExecutor(4),
    "4 threads": ThreadPoolExecutor(4),
    "1 thread": ThreadPoolExecutor(1),
}
rates = defaultdict(list)
for _, variant, executor in product(range(3), variants, executors):
    start_time = time.monotonic()
    for future in [executors[executor].submit(variants[variant]) for _ in range(4)]:
        future.result()
    size = 4 * 4 * CHUNK_VALUE_COUNT * len(SEEDS)
    rates[variant, executor].append(size / 1e9 / (time.monotonic() - start_time))
for variant in variants:
    print(variant, {name: round(statistics.median(rates[variant, name]), 1) for name in executors})
