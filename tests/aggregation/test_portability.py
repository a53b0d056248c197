"""Machines of different architectures verify each other's digests, so they need the same bits."""

import numpy as np
import pytest

from blockfed.codec import kernels
from blockfed.model.codec import Encoding
from blockfed.model.record import compute_digest

# From x86-64.
EXPECTED_DIGESTS = {
    "float32": "d071bd8ee50b189e",
    "lossless": "9c715383bb83e3c4",
    "bfloat16": "5dcc3fc33c252251",
    "int8": "c8f88e27ae174c52",
    "int4": "caa3a67fad4afb09",
    "ternary": "d00ca08756f8094a",
}


def generate_values(seed):
    """Only integer arithmetic and exact scaling, so that the inputs are equal everywhere."""
    integers = (np.arange(100_003, dtype=np.int64) + seed) ** 2 * 7919 % 1_000_003 - 500_001
    return np.ldexp(integers.astype(np.float32), -20 - integers % 5)


def compute_result_digest(encoding):
    base, delta = generate_values(1), generate_values(54_321)
    upload = kernels.encode_values(delta, encoding)
    values, step, *_ = kernels.CODECS[encoding].apply_step(base, delta)
    contents = upload.content, kernels.decode_values(upload), step.content if step else b"", values
    return compute_digest(b"".join(map(bytes, contents)))[:16]


@pytest.mark.parametrize("name", EXPECTED_DIGESTS)
def test_uploads_and_steps_have_the_same_bits_on_every_machine(name):
    if name == "lossless" and not kernels.IS_NATIVE:
        pytest.skip("only the C extension compresses")
    assert compute_result_digest(Encoding(name)) == EXPECTED_DIGESTS[name]
