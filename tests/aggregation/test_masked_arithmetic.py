import itertools

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from blockfed.codec import kernels, numpy_kernels
from blockfed.codec.masked import (
    MAX_WEIGHT_PER_CAPACITY,
    ValueRangeError,
    compute_scale,
    mask_values,
    round_stochastically,
    sum_masks,
    unmask_sum,
)
from blockfed.model.capacity import MAX_SITE_COUNT
from blockfed.model.config import EncodingSettings, SecureAggregationConfig
from blockfed.model.schema import TensorKind
from blockfed.server.worker.aggregators import MaskedAggregator
from tests.coordinator.test_wide_chunks import build_layout

CHUNK_INDEX = 7
SEEDS = [index.to_bytes(32) for index in range(400)]


@pytest.fixture(autouse=True, params=["installed", "numpy"])
def select_backend(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(kernels, "_backend", numpy_kernels)


def mask_updates(deltas, weights, max_value=1):
    scale = compute_scale(max_value, sum(weights))
    payloads = [
        mask_values(delta, seed, CHUNK_INDEX, weight=weight, scale=scale, max_value=max_value)[0]
        for delta, weight, seed in zip(deltas, weights, SEEDS, strict=False)
    ]
    return payloads, scale


def decode_sum(payloads, seeds, scale, chunk_index=CHUNK_INDEX):
    """Fold in two batches, with a weight that the fold has to ignore."""
    total = kernels.fold_payloads(None, [(payloads[0], 3)])
    total = kernels.fold_payloads(total, [(payload, 5) for payload in payloads[1:]], total)
    return unmask_sum(total.data, sum_masks(seeds, chunk_index, len(total)).data, scale)


@pytest.mark.parametrize("value_count", [2, 131, 1027])
def test_every_subset_and_order_equals_the_integer_reference(value_count):
    generator, shape = np.random.default_rng(value_count), (4, value_count)
    deltas = np.ldexp(generator.uniform(-1, 1, shape), -generator.integers(32, size=shape))
    deltas[:, :2] = 1, -1
    deltas, weights = deltas.astype(np.float32), [0.5, 37, 1000 / 3, 4096]
    payloads, scale = mask_updates(deltas, weights)
    units = np.array(
        [
            [round(float(value * np.float32(weight / scale))) for value in delta]
            for delta, weight in zip(deltas, weights, strict=True)
        ]
    )
    for size in range(1, 5):
        for order in map(list, itertools.permutations(range(4), size)):
            total = kernels.fold_payloads(None, [(payloads[i], 1) for i in order]).view(np.uint32)
            total -= sum_masks([SEEDS[i] for i in order], CHUNK_INDEX, value_count)
            np.testing.assert_array_equal(total.view(np.int32), units[order].sum(axis=0))


def test_products_round_to_even():
    values = np.array([0.5, 1.5, -2.5, -0.0, 2**23 - 0.5, 2**23 + 1, -(2**30)] * 9, np.float32)
    output = np.zeros(len(values), np.uint32)
    assert kernels.add_rounded_products(output, values, 1) == pytest.approx(
        (np.square(values, dtype=float).sum(), 2**30)
    )
    assert output.view(np.int32).tolist() == [0, 2, -2, 0, 2**23, 2**23 + 1, -(2**30)] * 9


@pytest.mark.parametrize("site_count", [1, 3, 400])
@pytest.mark.parametrize("max_value", [0.1, 1, 1024])
def test_a_sum_of_the_largest_values_and_weights_does_not_overflow(site_count, max_value):
    weights = 1000 * np.random.default_rng(0).lognormal(size=site_count)
    delta = np.array([max_value, -max_value], np.float32)
    payloads, scale = mask_updates([delta] * site_count, weights, max_value)
    total = decode_sum(payloads, SEEDS[:site_count], scale)
    np.testing.assert_allclose(total / weights.sum(), delta, rtol=1e-6)


@pytest.mark.parametrize("value", [1 + 2**-23, -1 - 2**-23, 3e38, np.inf, -np.inf, np.nan])
@pytest.mark.parametrize("index", [0, 100, 130])
def test_a_value_beyond_the_bound_is_refused(value, index):
    delta = np.zeros(131, np.float32)
    delta[index] = value
    with pytest.raises(ValueRangeError, match="max_value=1"):
        mask_updates([delta], [1])


def test_a_wrong_mask_is_detected():
    payloads, scale = mask_updates(np.zeros((3, 64), np.float32), [1, 1, 1])
    assert decode_sum(payloads, SEEDS[:3], scale).tolist() == [0] * 64
    for seeds in SEEDS[:2], SEEDS[:4], SEEDS[1:4]:
        assert decode_sum(payloads, seeds, scale) is None
    assert decode_sum(payloads, SEEDS[:3], scale, CHUNK_INDEX + 1) is None


@pytest.mark.parametrize("value_count", [1, 5, 2**18, 2**19 + 3])
def test_a_mask_is_the_specified_keystream(value_count):
    counter = (CHUNK_INDEX * 2**32 + 2).to_bytes(16)
    encryptor = Cipher(algorithms.AES256(SEEDS[1]), modes.CTR(counter)).encryptor()
    expected = encryptor.update(bytes(4 * value_count))
    assert sum_masks([SEEDS[1]], CHUNK_INDEX, value_count).tobytes() == expected


def test_masks_of_different_seeds_and_chunks_share_no_range():
    masks = [sum_masks([seed], index, 2**19) for seed in SEEDS[:2] for index in (0, 1, 2**20)]
    words = np.sort(np.concatenate(masks).view(np.uint64))
    assert (words[1:] != words[:-1]).all()


def test_masked_is_no_configurable_precision():
    with pytest.raises(ValueError, match="set secure_aggregation"):
        EncodingSettings(upload="masked")


def mask_wide_values(values, seed):
    payload, _ = mask_values(
        values, seed, CHUNK_INDEX, weight=1, scale=1, max_value=99, is_wide=True
    )
    round_stochastically(np.frombuffer(payload.content, np.uint32).reshape(2, -1), values, 1)
    return payload


def test_wide_sum_of_the_most_sites_keeps_fractions_and_does_not_overflow():
    values = np.float32([0.01, -0.01, 0.5, 0.99, -0.99, 7.5, 20.5, -21.49, 0])
    seeds = [index.to_bytes(32) for index in range(MAX_SITE_COUNT)]
    total = kernels.fold_payloads(None, [(mask_wide_values(values, seed), 1) for seed in seeds])

    result = unmask_sum(total.data, sum_masks(seeds, CHUNK_INDEX, len(total)).data, 1, is_wide=True)

    np.testing.assert_allclose(result / len(seeds), values, rtol=0, atol=2**-16)


def test_narrow_member_keeps_the_fractions_of_a_subset_masked():
    values = np.full(1000, 0.25, np.float32)
    wide, narrow = (
        mask_values(values, seed, CHUNK_INDEX, weight=1, scale=1, max_value=1, is_wide=is_wide)[0]
        for seed, is_wide in zip(SEEDS, [True, False], strict=False)
    )
    words = np.frombuffer(wide.content, np.uint32)

    released_masks = sum_masks(SEEDS[:2], CHUNK_INDEX, len(words))

    assert len(np.unique(words)) > 1990
    assert len(np.unique((words - released_masks)[len(values) :])) > 990
    assert len(kernels.fold_payloads(None, [(wide, 1), (narrow, 1)])) == len(values)


@pytest.mark.parametrize("value", [1, -1, 0.4, 0.3])
def test_sum_beyond_its_capacity_is_right_or_invalid(value):
    values, scale = np.full(1, value, np.float32), compute_scale(1, 100 / MAX_WEIGHT_PER_CAPACITY)
    payloads = [
        mask_values(values, seed, CHUNK_INDEX, weight=1, scale=scale, max_value=1)[0]
        for seed in SEEDS[:100]
    ]

    result = decode_sum(payloads, SEEDS[:100], scale)

    if abs(value) * MAX_WEIGHT_PER_CAPACITY > 1:
        assert result is None
    else:
        np.testing.assert_allclose(result, 100 * value, rtol=1e-6)


@pytest.mark.parametrize(("weight_ratio", "is_valid"), [(2.9, True), (4, False)])
def test_worker_holds_a_sum_whose_weight_can_wrap_it_into_the_range(weight_ratio, is_valid):
    chunk = next(c for c in build_layout().chunks if c.kind is TensorKind.PARAMETER)
    aggregator = MaskedAggregator(SecureAggregationConfig(enabled=True), None, 0)
    words, capacity = np.zeros(chunk.value_count, np.float32), 1024

    result = aggregator._decode_sum(
        chunk, words, weight_ratio * capacity, kernels.view_bytes(words), compute_scale(1, capacity)
    )

    assert (result is not None) == is_valid
