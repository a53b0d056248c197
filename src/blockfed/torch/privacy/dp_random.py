"""Noise and Poisson samples from AES-CTR, which the operating system keys anew for each call."""

import contextlib
import math
import os
import random
import secrets
from collections.abc import Iterable, Iterator

import numpy as np
import torch
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from torch import Tensor

NOISE_CHUNK_SIZE = 1 << 16


def sample_indexes(population_size: int, sample_rate: float) -> list[int]:
    """Return each index independently, with probability `sample_rate`."""
    return (_sample_uniform(population_size) <= sample_rate).nonzero()[:, 0].tolist()


def sample_noise(value_count: int) -> Tensor:
    """Return standard normal float32 values.

    As in Opacus's secure mode, each is a sum of four, which fills the floating-point gaps of one.
    """
    noise = torch.empty(value_count, dtype=torch.float32, device="cpu")
    for chunk in noise.split(NOISE_CHUNK_SIZE):  # type: ignore[no-untyped-call]
        first, second = _sample_uniform(4 * len(chunk)).view(2, 2, len(chunk))
        radii, angles = first.log_().mul_(-2).sqrt_(), second.mul_(2 * math.pi)  # Box-Muller
        chunk.copy_((radii * (angles.cos() + angles.sin())).sum(0) / 2)
    return noise


@contextlib.contextmanager
def reseed_generators(tensors: Iterable[Tensor]) -> Iterator[None]:
    """Give the body secret seeds for the global generators, and restore their states afterwards.

    With a known seed, one more patient would shift the dropout masks of all later ones.
    """
    devices = sorted({tensor.device.index for tensor in tensors if tensor.is_cuda})
    python_state, numpy_state = random.getstate(), np.random.get_state()
    with torch.random.fork_rng(devices):
        for generator in (
            torch.default_generator,
            *(torch.cuda.default_generators[i] for i in devices),
        ):
            generator.manual_seed(secrets.randbits(63))
        random.seed()
        np.random.seed()
        try:
            yield
        finally:
            random.setstate(python_state)
            np.random.set_state(numpy_state)


def _sample_uniform(value_count: int) -> Tensor:
    """Return float64 multiples of 2 ** -53 in (0, 1]."""
    encryptor = Cipher(algorithms.AES(os.urandom(32)), modes.CTR(bytes(16))).encryptor()
    integers = np.frombuffer(encryptor.update(bytes(8 * value_count)), np.uint64)
    return torch.from_numpy(((integers >> 11) + 1) * 2.0**-53)
