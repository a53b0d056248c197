"""Compares cipher modes and piece sizes for summing masks in threads. Prints GB/s."""

import os
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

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


tune_process()
rates = defaultdict(list)
for _, mode_name, exponent, thread_count in product(range(3), MODES, (15, 17, 18, 19), (1, 4)):
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(sum_masks, [mode_name] * thread_count, [1 << exponent] * thread_count))
    size = 4 * CHUNK_VALUE_COUNT * len(SEEDS) * thread_count
    rates[mode_name, exponent, thread_count].append(size / 1e9 / (time.monotonic() - start_time))
for (mode_name, exponent, thread_count), values in rates.items():
    print(f"{mode_name}, 2**{exponent} values, {thread_count=}: {statistics.median(values):.1f}")
