"""A shard's accumulators stay within the simulator's tolerance up to 10,000 sites."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import decode_values, encode_values, fold_payloads
from blockfed.model.codec import Encoding
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import Fold, FoldMember
from blockfed.server.coordinator.rules.uploads import MAX_BATCH_UPDATES
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.shard import Shard
from blockfed.simulation.reference import FLOAT32_ROUNDOFF, SUM_ROUNDOFF_COUNT
from tests.deterministic.cluster import create_federation
from tests.deterministic.config import BASE_PROBE

VALUE_COUNT = 256


def build_terms(site_count, encoding=Encoding.FLOAT32):
    generator = np.random.default_rng(0)
    mean = generator.normal(size=VALUE_COUNT)
    deltas = np.float32(generator.normal(mean, 0.5, (site_count, VALUE_COUNT)))
    return [(encode_values(delta, encoding), int(generator.integers(1, 5000))) for delta in deltas]


def fold_batches(terms, batch_size, failover_indexes=()):
    """Return the last accumulator. At a failover, only the backed-up values of one survive."""
    layout = create_federation(BASE_PROBE)[0].layout
    chunk, accumulators = layout.blocks["trunk"].chunks[0], Accumulators(layout)
    assignment = SimpleNamespace(
        sequence_id=SequenceId(0, 0), owned_chunks=[chunk.index], backup=None
    )
    shard = Shard(assignment, layout, None, 1, accumulators, Encoding.FLOAT32)

    async def fold_terms():
        parents = {}
        for start in range(0, len(terms), batch_size):
            sequence_id, batch = SequenceId(1, start), terms[start : start + batch_size]
            members = (FoldMember(upload_id=sequence_id, weights={"trunk": 1}),)
            command = Fold(
                sequence_id=sequence_id,
                worker_id="a",
                assignment_id=shard.id,
                parents=parents,
                members=members,
            )
            staging = SimpleNamespace(read_terms=lambda *_, batch=batch: asyncio.sleep(0, batch))
            await shard.fold_batch(command, staging)
            parents = {"trunk": sequence_id}
            if start in failover_indexes:
                accumulators.store_values(
                    chunk.index, sequence_id, accumulators.get_values(chunk, sequence_id)
                )
        return accumulators.get_values(chunk, sequence_id)

    return asyncio.run(fold_terms())


@pytest.mark.parametrize(
    ("batch_size", "encoding", "failover_indexes"),
    [
        (1, Encoding.FLOAT32, ()),
        (1, Encoding.LOSSLESS, range(100, 10_000, 400)),
        (25, Encoding.INT8, ()),
        (MAX_BATCH_UPDATES, Encoding.FLOAT32, ()),
    ],
)
def test_sum_of_10000_updates_is_within_the_tolerance(batch_size, encoding, failover_indexes):
    terms = build_terms(10_000, encoding)

    actual = fold_batches(terms, batch_size, failover_indexes)

    products = np.array([decode_values(payload).astype(float) * w for payload, w in terms])
    errors = np.abs(actual - products.sum(axis=0)) / np.abs(products).sum(axis=0)
    assert errors.max() / FLOAT32_ROUNDOFF < SUM_ROUNDOFF_COUNT
    assert actual.nbytes == 4 * VALUE_COUNT  # the only format that a 0.3.1 backup worker reads


def test_sum_of_400_updates_is_sequential():
    terms = build_terms(400)

    assert fold_batches(terms, 25).tobytes() == fold_payloads(None, terms).tobytes()


def test_masked_sum_of_1000_updates_is_exact():
    words = np.random.default_rng(0).integers(1 << 32, size=(1000, VALUE_COUNT), dtype=np.uint32)
    terms = [(encode_values(row.view(np.float32), Encoding.MASKED), 3) for row in words]

    actual = fold_batches(terms, 25, failover_indexes=[100])

    assert actual.tobytes() == words.sum(axis=0, dtype=np.uint32).tobytes()


def test_overflow_of_a_compensated_sum_stays_non_finite():
    terms = build_terms(1000)
    terms[700:702] = [(encode_values(np.full(VALUE_COUNT, 3e38, np.float32)), 1)] * 2

    assert not np.isfinite(fold_batches(terms, 1)).any()
