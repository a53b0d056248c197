"""Compares ways to refine a wide masked sum. See journal/masked-precision.md.

It models the rounding in float64, without masks. Each site has 100 examples and deltas of 1e-6.
"""

import numpy as np

VALUE_COUNT, EXAMPLE_COUNT = 200_000, 100
OLD_CAPACITY, NEW_CAPACITY = 2**16, 2**21
generator = np.random.default_rng(0)


def compute_mean(deltas, capacity, fraction_bits):
    steps = capacity / 2**30 / EXAMPLE_COUNT / 2.0 ** np.array(fraction_bits)[:, None]
    return (np.rint(deltas / steps) * steps).mean(axis=0)


def print_errors():
    deltas = generator.normal(0, 1e-6, (3, VALUE_COUNT))
    expected = deltas.mean(axis=0)
    bases = [generator.normal(0, s, VALUE_COUNT).astype(np.float32) for s in (0, 1e-3, 0.02)]
    for name, capacity, fraction_bits in [
        ("0.3.1", OLD_CAPACITY, [16] * 3),
        ("reserve", NEW_CAPACITY, [16] * 3),
        ("21 bits", NEW_CAPACITY, [21] * 3),
        ("21 bits, one site of 0.3.1", NEW_CAPACITY, [16, 21, 21]),
        ("third word", NEW_CAPACITY, [32] * 3),
        ("exact, one site of 0.3.1", NEW_CAPACITY, [16, 60, 60]),
    ]:
        mean = compute_mean(deltas, capacity, fraction_bits)
        errors = [(base + mean).astype(np.float32) - (base + expected) for base in bases]
        print(name, *(f"{error.std() / expected.std():.1e}" for error in errors))


def print_disclosure():
    """One site with 21 bits, beside two with 16, leaves half of its values unchanged."""
    words = np.rint(generator.normal(0, 1e5, (3, VALUE_COUNT))).astype(int)
    words[0] *= generator.integers(2, size=VALUE_COUNT)
    total = words[0] + 32 * words[1:].sum(axis=0)
    print(f"zeros inferred correctly: {np.mean((total % 32 == 0) == (words[0] == 0)):.1%}")


if __name__ == "__main__":
    print_errors()
    print_disclosure()
