"""A shard's accumulators stay within the simulator's tolerance up to 10,000 sites."""

import asyncio
import functools
import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import decode_values, encode_values, has_fused_norm
from blockfed.codec.summation import add_terms, sum_and_measure, sum_terms
from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import Fold, FoldMember
from blockfed.server.coordinator.rules.uploads import MAX_BATCH_UPDATES
from blockfed.server.worker.accumulators import Accumulators
from blockfed.server.worker.shard import Shard
from blockfed.server.worker.staging import Staging
from blockfed.simulation.reference import FLOAT32_ROUNDOFF, SUM_ROUNDOFF_COUNT
from tests.deterministic.cluster import create_federation
from tests.deterministic.config import BASE_PROBE

VALUE_COUNT = 256
IDENTICAL_VALUES = np.float32(np.random.default_rng(1).uniform(1, 2, 4096))
IDENTICAL_WEIGHT = 0.3
IDENTICAL_TERM = encode_values(IDENTICAL_VALUES), IDENTICAL_WEIGHT
MAX_SUM_ERROR = SUM_ROUNDOFF_COUNT - 2  # the divisor and the quotient are rounded too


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


def measure_identical_error(actual, term_count):
    """Return the largest error of a sum of `IDENTICAL_TERM`, in roundoffs."""
    expected = IDENTICAL_VALUES.astype(float) * IDENTICAL_WEIGHT * term_count
    return np.abs(actual / expected - 1).max() / FLOAT32_ROUNDOFF


@pytest.mark.parametrize(
    "batch_sizes",
    [
        pytest.param([1] * 10_000, id="single_arrivals"),
        pytest.param([25] * 400, id="default_batches"),
        pytest.param([100] * 100, id="batches_of_100"),
        pytest.param([MAX_BATCH_UPDATES] * 10, id="largest_batches"),
        pytest.param([2000] * 5, id="above_the_batch_limit"),
        pytest.param([MAX_BATCH_UPDATES] + [1] * 400, id="single_arrivals_after_a_batch"),
        pytest.param(range(100, 0, -1), id="decreasing_batches"),
        pytest.param(range(MAX_BATCH_UPDATES, 0, -50), id="decreasing_large_batches"),
    ],
)
def test_each_sum_of_identical_terms_is_within_the_tolerance(batch_sizes):
    total, term_count = None, 0
    for batch_size in batch_sizes:
        total = add_terms(total, [IDENTICAL_TERM] * batch_size)
        term_count += batch_size

        assert measure_identical_error(total.values, term_count) < MAX_SUM_ERROR


@pytest.mark.parametrize(
    ("group_sizes", "predicted_count"),
    [([], 0), ([], 400), ([], 200), ([400], 0), ([8] * 50, 0), ([200] + [1] * 200, 0)],
)
def test_staged_sums_of_identical_terms_are_within_the_tolerance(group_sizes, predicted_count):
    """`group_sizes` are compacted, and the last `predicted_count` uploads summed by `Prepare`."""
    chunk = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, IDENTICAL_VALUES.nbytes, ())
    payload = encode_values(IDENTICAL_VALUES, Encoding.LOSSLESS)
    weights, staging = {"block": IDENTICAL_WEIGHT}, Staging(1 << 30, 0, None)
    members = [FoldMember(upload_id=SequenceId(1, i), weights=weights) for i in range(400)]

    async def read_terms():
        declaration = SimpleNamespace(example_counts=weights)
        for member in members:
            claims = SimpleNamespace(upload_id=member.upload_id, declaration=declaration)
            upload = staging.open_upload(SimpleNamespace(upload_id=member.upload_id, claims=claims))
            await staging.add_chunk(upload, chunk, payload, 0, lambda: None)
        for start, stop in itertools.pairwise(itertools.accumulate(group_sizes, initial=0)):
            await staging.sum_chunks(SequenceId(2, start), chunk, members[start:stop])
        await staging.measure_uploads({m.upload_id: 1 for m in members[400 - predicted_count :]})
        return await staging.read_terms(chunk, members)

    total = add_terms(None, asyncio.run(read_terms()))

    assert measure_identical_error(total.values, len(members)) < MAX_SUM_ERROR


@pytest.mark.parametrize("step_sizes", [[25] * 16, [50] * 16, [62] * 16, [500] + [33] * 15])
def test_early_sums_and_later_batches_of_identical_terms_are_within_the_tolerance(step_sizes):
    chunk = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, IDENTICAL_VALUES.nbytes, ())
    weights, staging = {"block": IDENTICAL_WEIGHT}, Staging(1 << 30, 0, None)
    term_count = sum(step_sizes)
    members = [FoldMember(upload_id=SequenceId(1, i), weights=weights) for i in range(term_count)]

    async def read_terms():
        for member in members:
            upload = staging.open_upload(SimpleNamespace(upload_id=member.upload_id))
            await staging.add_chunk(upload, chunk, IDENTICAL_TERM[0], 0, lambda: None)
        for start, stop in itertools.pairwise(itertools.accumulate(step_sizes, initial=0)):
            await staging.add_early_sum(chunk, members[start:stop])
        return await staging.read_terms(chunk, members)

    [term] = asyncio.run(read_terms())
    total = add_terms(None, [term])

    for count in range(term_count, term_count + 50):
        assert measure_identical_error(total.values, count) < MAX_SUM_ERROR
        total = add_terms(total, [IDENTICAL_TERM])


@pytest.mark.skipif(not has_fused_norm(Encoding.LOSSLESS), reason="no C extension")
def test_predicted_sum_equals_the_sum_of_its_terms_unless_one_is_invalid():
    terms = [(encode_values(IDENTICAL_VALUES + i, Encoding.LOSSLESS), 0.3) for i in range(99)]
    invalid_term = encode_values(IDENTICAL_VALUES * np.inf, Encoding.LOSSLESS), 1

    values, squared_norms = sum_and_measure(terms)

    assert values.tobytes() == bytes(sum_terms(terms).content)
    assert sum_and_measure([*terms, invalid_term]) == (None, [*squared_norms, np.inf])


def test_400_updates_in_default_batches_need_no_compensation():
    total = functools.reduce(add_terms, [[IDENTICAL_TERM] * 25] * 16, None)

    assert total.compensation is None


def test_masked_sum_of_1000_updates_is_exact():
    words = np.random.default_rng(0).integers(1 << 32, size=(1000, VALUE_COUNT), dtype=np.uint32)
    terms = [(encode_values(row.view(np.float32), Encoding.MASKED), 3) for row in words]

    actual = fold_batches(terms, 25, failover_indexes=[100])

    assert actual.tobytes() == words.sum(axis=0, dtype=np.uint32).tobytes()


def test_overflow_of_a_compensated_sum_stays_non_finite():
    terms = build_terms(1000)
    terms[700:702] = [(encode_values(np.full(VALUE_COUNT, 3e38, np.float32)), 1)] * 2

    assert not np.isfinite(fold_batches(terms, 1)).any()
