import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import encode_values, view_values
from blockfed.codec.summation import sum_terms
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import FoldMember
from blockfed.server.worker.staging import Staging

CHUNK = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, 512, ())


def build_members(weights_by_index):
    return [
        FoldMember(upload_id=SequenceId(1, index), weights={"block": weight})
        for index, weight in weights_by_index.items()
    ]


@pytest.mark.parametrize(
    ("batch_weights", "removed_index", "expected_term_count"),
    [
        pytest.param({0: 1, 1: 2, 2: 3, 3: 4}, None, 2, id="all_members"),
        pytest.param({0: 1, 2: 3, 3: 4}, None, 3, id="refused_member"),
        pytest.param({0: 1, 1: 5, 2: 3}, None, 3, id="changed_weight"),
        pytest.param({0: 1, 2: 3}, 1, 2, id="removed_member"),
        pytest.param({0: 1, 1: 2, 2: 3}, 3, 1, id="removed_other_upload"),
    ],
)
def test_batch_uses_an_early_sum_only_with_all_of_its_terms(
    batch_weights, removed_index, expected_term_count
):
    """Upload N has the value 10**N, and the first three are summed with overlapping commands."""
    staging = Staging(1 << 20, 0, None)

    async def read_terms():
        for index in range(4):
            upload = staging.open_upload(SimpleNamespace(upload_id=SequenceId(1, index)))
            payload = encode_values(np.full(CHUNK.value_count, 10**index, np.float32))
            await staging.add_chunk(upload, CHUNK, payload, 0, lambda: None)
        for weights in ({0: 1, 1: 2}, {0: 1, 1: 2}, {1: 2, 2: 3}):
            await staging.add_early_sum(CHUNK, build_members(weights))
        staging.remove_uploads(lambda upload_id: upload_id == (1, removed_index))
        return await staging.read_terms(CHUNK, build_members(batch_weights))

    terms = asyncio.run(read_terms())

    expected_value = sum(weight * 10**index for index, weight in batch_weights.items())
    assert set(view_values(sum_terms(terms).content)) == {expected_value}
    assert len(terms) == expected_term_count
