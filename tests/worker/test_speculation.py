"""A sum that precedes the verdicts counts only if the batch has its terms and their weights."""

import asyncio
import math
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import encode_values, fold_payloads, has_fused_norm
from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import FoldMember
from blockfed.server.worker.staging import Staging

pytestmark = pytest.mark.skipif(not has_fused_norm(Encoding.LOSSLESS), reason="no C extension")

CHUNK = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, 4096, ())
IDS = A, B, C = [SequenceId(1, number) for number in range(3)]
EXAMPLE_COUNT = 10


def stage_value(staging, upload_id, value):
    declaration = SimpleNamespace(example_counts={"block": EXAMPLE_COUNT})
    claims = SimpleNamespace(upload_id=upload_id, declaration=declaration)
    upload = staging.open_upload(SimpleNamespace(upload_id=upload_id, claims=claims))
    payload = encode_values(np.full(CHUNK.value_count, value, np.float32), Encoding.LOSSLESS)
    asyncio.run(staging.add_chunk(upload, CHUNK, payload, 0, lambda: None))


def prepare_values(*values):
    staging = Staging(1 << 20, 0, None)
    for upload_id, value in zip(IDS, values, strict=True):
        stage_value(staging, upload_id, value)
    asyncio.run(staging.measure_uploads({A: 1, B: 0.5, C: None}))
    return staging


def fold_members(staging, weights):
    """Return the sum's value and the count of its terms."""
    members = [FoldMember(upload_id=i, weights={"block": weight}) for i, weight in weights.items()]
    terms = asyncio.run(staging.read_terms(CHUNK, members))
    return fold_payloads(None, terms)[0], len(terms)


@pytest.mark.parametrize(
    ("weights", "expected"),
    [
        pytest.param({A: 10, B: 5}, (20, 1), id="as_predicted"),
        pytest.param({A: 10, B: 5, C: 1}, (24, 2), id="further_member"),
        pytest.param({A: 10, C: 1}, (14, 2), id="refused_member"),
        pytest.param({A: 10, B: 3}, (16, 2), id="limited_weight"),
    ],
)
def test_batch_gets_the_sum_of_exactly_its_terms(weights, expected):
    staging = prepare_values(1, 2, 4)

    assert fold_members(staging, weights) == expected
    assert fold_members(staging, weights) == (expected[0], len(weights))


def test_non_finite_upload_affects_no_other_norm_or_sum():
    staging = prepare_values(3, math.nan, 4)

    summaries = [upload.summarize_chunks({0}, ()) for upload in staging.uploads.values()]

    assert [summary.non_finite_chunk_index for summary in summaries] == [None, 0, None]
    assert [s.squared_norms for s in summaries] == [{"block": 9 * 1024}, {}, {"block": 16 * 1024}]
    assert fold_members(staging, {A: 10, C: 1}) == (34, 2)


def test_chunk_that_returns_with_other_content_is_not_in_an_old_sum():
    staging = prepare_values(1, 2, 4)

    staging.remove_moved_chunks(())
    stage_value(staging, A, 100)
    stage_value(staging, B, 2)

    assert fold_members(staging, {A: 10, B: 5}) == (1010, 2)
