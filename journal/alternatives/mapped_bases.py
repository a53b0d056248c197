"""CPU time of a simulated site's rebuild of a chunk, with its base read or memory-mapped."""

import functools
import mmap
import os
import resource
import tempfile

import numpy as np

from blockfed.codec.kernels import CODECS, view_bytes
from blockfed.codec.steps import rebuild_chunk
from blockfed.model.codec import Encoding
from blockfed.model.record import compute_digest
from blockfed.simulation.sinks import _write_once
from blockfed.transport.runtime import tune_process

VALUE_COUNT, FILE_COUNT, PASS_COUNT = 1 << 19, 100, 8


def read_file(path):
    return np.fromfile(path, np.uint8).data


def map_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        return memoryview(mmap.mmap(descriptor, 0, flags, mmap.PROT_READ))
    finally:
        os.close(descriptor)


def main():
    tune_process()
    weights, direction = np.random.default_rng(0).standard_normal((2, VALUE_COUNT), np.float32)
    base = weights * 0.04
    step = CODECS[Encoding.LOSSLESS].apply_step(base, direction * 2e-4)
    digest = compute_digest(view_bytes(step.values))
    gigabytes = base.nbytes * FILE_COUNT * PASS_COUNT / 1e9
    with tempfile.TemporaryDirectory() as directory:
        paths = [f"{directory}/{index}" for index in range(FILE_COUNT)]
        for path in paths:
            _write_once(path, view_bytes(base))
        for _ in range(3):
            loaders = {"read": read_file, "mmap": map_file, "cached": functools.cache(map_file)}
            for name, load_base in loaders.items():
                start = resource.getrusage(resource.RUSAGE_SELF)[:2]
                for path in paths * PASS_COUNT:
                    assert rebuild_chunk(load_base(path), [step.payload], digest) is not None
                end = resource.getrusage(resource.RUSAGE_SELF)[:2]
                user, system = np.subtract(end, start) / gigabytes
                print(f"{name}: user {user:.2f}, system {system:.2f} s per GB")


if __name__ == "__main__":
    main()
