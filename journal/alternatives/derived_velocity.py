"""Compares ways to keep Nesterov's velocity out of the vote. See journal/late-residuals.md.

    python journal/alternatives/derived_velocity.py

Each variant follows the same means for 40 rounds. Its error is the distance of its values from
those of Nesterov in float64, as a multiple of the error of today's stored velocity.
"""

import numpy as np

from blockfed.codec.advance import StepInputs, advance_values
from blockfed.codec.kernels import decode_values, encode_values
from blockfed.model.codec import Encoding

VALUE_COUNT, ROUND_COUNT = 1 << 17, 40
VARIANTS = ("stored", "derived", "int8 steps", "int4 steps")


def measure_error(variant, encoding, momentum):
    generator = np.random.default_rng(0)
    values = generator.standard_normal(VALUE_COUNT, np.float32) * np.float32(0.02)
    drift = generator.standard_normal(VALUE_COUNT, np.float32)
    velocity, residual = np.zeros_like(values), None
    exact_values, exact_velocity = values.astype(np.float64), 0
    for _ in range(ROUND_COUNT):
        mean = (drift / 2 + generator.standard_normal(VALUE_COUNT, np.float32)) * np.float32(3e-4)
        exact_velocity = momentum * exact_velocity + mean.astype(np.float64)
        exact_values += mean + momentum * exact_velocity
        inputs = StepInputs(values, mean, 1, 1, residual, momentum, velocity)
        step, new_velocity, _, residual = advance_values(inputs, encoding)
        if variant == "derived":  # from what a replica has: the published step
            new_velocity = (step.values - values + momentum * velocity) / (1 + momentum)
        elif variant != "stored":  # a chain of its own, in the vote
            payload = encode_values(new_velocity - velocity, Encoding(variant.split()[0]))
            new_velocity = velocity + decode_values(payload)
        values, velocity = step.values, new_velocity
    return np.linalg.norm(values - exact_values)


for encoding in (Encoding.LOSSLESS, Encoding.INT4, Encoding.TERNARY):
    for momentum in (0.5, 0.9):
        errors = [measure_error(variant, encoding, momentum) for variant in VARIANTS]
        ratios = (f"{v} {e / errors[0]:.3g}" for v, e in zip(VARIANTS, errors, strict=True))
        print(encoding, momentum, *ratios, sep=" | ")
