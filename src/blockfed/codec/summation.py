"""Weighted float32 sums whose error does not grow with the number of sites."""

from collections.abc import Sequence
from typing import NamedTuple

from blockfed.codec.kernels import Values, encode_values, fold_payloads
from blockfed.model.codec import Encoding, Payload

# Up to this count, a sequential sum is accurate enough, and faster. See journal/summation.md.
MAX_SEQUENTIAL_TERM_COUNT = 512


class WeightedSum(NamedTuple):
    """`values` alone is the sum. Dropping the other fields costs one float32 roundoff."""

    values: Values
    term_count: int = MAX_SEQUENTIAL_TERM_COUNT  # if unknown, further terms are compensated
    compensation: Payload | None = None  # the rounding error of `values`, as bfloat16


def add_terms(parent: WeightedSum | None, terms: Sequence[tuple[Payload, float]]) -> WeightedSum:
    """Return `parent` plus each (payload, weight) of one batch. `parent` is not modified.

    Above `MAX_SEQUENTIAL_TERM_COUNT`, batches are added by Kahan summation. Masked sums are exact.
    """
    values, term_count, compensation = parent or (None, 0, None)
    term_count += len(terms)
    if term_count <= MAX_SEQUENTIAL_TERM_COUNT or terms[0][0].encoding is Encoding.MASKED:
        return WeightedSum(fold_payloads(values, terms), term_count)
    addend = fold_payloads(None, [*terms, (compensation, 1)] if compensation else terms)
    total = fold_payloads(values, [(encode_values(addend), 1)])
    error = fold_payloads(values, [(encode_values(total), -1), (encode_values(addend), 1)])
    return WeightedSum(total, term_count, encode_values(error, Encoding.BFLOAT16))
