"""Weighted float32 sums whose error does not grow with the number of sites.

Identical terms are the worst known input, because their rounding errors have one sign. A segment
of n then errs by n / 4 roundoffs, and each uncompensated batch by one. See journal/summation.md.

After 16 batches, or after its chunk has moved, a sum is compensated, which takes up to one more
model's size of all workers' memory.
"""

from collections.abc import Sequence
from typing import NamedTuple

from blockfed.codec.kernels import (
    Values,
    add_with_compensation,
    encode_values,
    fold_and_measure,
    fold_payloads,
    view_values,
)
from blockfed.model.codec import Encoding, Payload

MAX_SEGMENT_TERM_COUNT = 50
MAX_UNCOMPENSATED_BATCH_COUNT = 16

Term = tuple[Payload, float]  # a payload and its weight


class WeightedSum(NamedTuple):
    """`values` alone is the sum. Dropping the other fields costs one float32 roundoff."""

    values: Values
    batch_count: int = MAX_UNCOMPENSATED_BATCH_COUNT  # if unknown, further batches are compensated
    compensation: memoryview | None = None  # the rounding error of `values`, as bfloat16


def sum_terms(terms: Sequence[Term]) -> Payload:
    """Return the sum as a float32 or masked payload, which may be that of the only term."""
    payload, weight = terms[0]
    encoding = Encoding.MASKED if payload.encoding is Encoding.MASKED else Encoding.FLOAT32
    if len(terms) == 1 and weight == 1 and payload.encoding is encoding:
        return payload
    return encode_values(fold_payloads(None, _reduce_terms(terms)), encoding)


def sum_and_measure(terms: Sequence[Term]) -> tuple[Values | None, list[float]]:
    """Like `fold_and_measure`, but the sum has the bits of `sum_terms`."""
    if len(terms) <= MAX_SEGMENT_TERM_COUNT:
        return fold_and_measure(terms)
    left, left_norms = sum_and_measure(terms[: len(terms) // 2])
    right, right_norms = sum_and_measure(terms[len(terms) // 2 :])
    if left is None or right is None:
        return None, left_norms + right_norms
    return fold_payloads(left, [(encode_values(right), 1)], left), left_norms + right_norms


def add_terms(parent: WeightedSum | None, terms: Sequence[Term]) -> WeightedSum:
    """Return `parent` plus the `terms` of one batch. `parent` is not modified."""
    if parent is None:
        return WeightedSum(fold_payloads(None, _reduce_terms(terms)), 1)
    batch_count = parent.batch_count + 1
    is_compensated = batch_count > MAX_UNCOMPENSATED_BATCH_COUNT
    if terms[0][0].encoding is Encoding.MASKED or (len(terms) == 1 and not is_compensated):
        return WeightedSum(fold_payloads(parent.values, terms), batch_count)
    if not is_compensated:  # `parent` comes last, so only one addition has its magnitude
        terms = [*_reduce_terms(terms), (encode_values(parent.values), 1)]
        return WeightedSum(fold_payloads(None, terms), batch_count)
    addend = view_values(sum_terms(terms).content)
    values, compensation = add_with_compensation(parent.values, addend, parent.compensation)
    return WeightedSum(values, batch_count, compensation)


def _reduce_terms(terms: Sequence[Term]) -> Sequence[Term]:
    """Return terms whose sequential sum is the pairwise sum of `terms`. A masked sum is exact."""
    if len(terms) <= MAX_SEGMENT_TERM_COUNT or terms[0][0].encoding is Encoding.MASKED:
        return terms
    return [*_reduce_terms(terms[: len(terms) // 2]), (sum_terms(terms[len(terms) // 2 :]), 1)]
