"""The lossless encoding: every instruction set against the NumPy definition."""

import math

import numpy as np
import pytest

from blockfed.codec import kernels
from blockfed.codec.kernels import compute_payload_squared_norm, encode_values, fold_payloads
from blockfed.codec.numpy_lossless import decode_lossless
from blockfed.model.codec import Encoding, Payload
from tests.aggregation.fuzzing import run_fuzzer

native = pytest.importorskip("blockfed.codec._lossless")

INSTRUCTION_SETS = ["portable", "avx2", "avx512"]  # the fastest one is last
SIZES = [1, 127, 128, 129, 4096, 9001]
SPECIAL_VALUES = np.float32([-0.0, 1e-45, -1e-39, 2e-38, 1e-30, 1.7e38, -3.4e38, np.inf, np.nan])


@pytest.fixture(params=INSTRUCTION_SETS)
def instruction_set(request):
    if not native.select_instruction_set(request.param):
        pytest.skip(f"this CPU lacks {request.param}")
    yield
    for name in INSTRUCTION_SETS:
        native.select_instruction_set(name)


def generate_delta(size, seed=0):
    generator = np.random.default_rng([size, seed])
    weights = np.float32(generator.normal(0, 0.04, size))
    return weights + np.float32(generator.normal(0, 3e-4, size)) - weights


def generate_inputs(size):
    generator, delta = np.random.default_rng(size), generate_delta(size)
    group_factors = np.float32(2.0 ** generator.integers(-130, 127, size)).repeat(128)[:size]
    is_group_zero = (generator.random(size) < 0.5).repeat(128)[:size]
    yield delta
    yield delta * group_factors
    yield np.where(is_group_zero | (generator.random(size) < 0.3), np.float32(0), delta)
    yield np.where(generator.random(size) < 0.02, generator.choice(SPECIAL_VALUES, size), delta)
    yield generator.integers(0, 2**32, size, np.uint32).view(np.float32)
    yield from (np.full(size, value) for value in SPECIAL_VALUES)


def fold_content(content, value_count):
    negative_zeros = np.full(value_count, -0.0, np.float32)  # the identity of addition
    return fold_payloads(negative_zeros, [(Payload(Encoding.LOSSLESS, value_count, content), 1)])


def normalize_nans(values):
    return np.where(np.isnan(values), np.float32("nan"), values).tobytes()


@pytest.mark.parametrize("size", SIZES)
def test_every_bit_pattern_round_trips(instruction_set, size):
    for values in generate_inputs(size):
        content = memoryview(b"\0" + native.encode(values))[1:]  # misaligned

        assert decode_lossless(content, size).tobytes() == values.tobytes()
        assert normalize_nans(fold_content(content, size)) == normalize_nans(values)


def test_payload_has_the_documented_format(instruction_set):
    values = np.zeros(258, np.float32)
    values[256:] = 1.5, -0.0

    content = native.encode(values)

    header = bytes([128, 3]) + np.uint32([0xFFFFFFFC, 1, 15, *[0] * 14]).tobytes()
    first_words = np.uint32([0b0111 << 28, *[1 << 31] * 15]).tobytes()
    assert content == b"\x04" + header + first_words + np.float32(-0.0).tobytes()


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("has_extension", [True, False])
def test_fold_and_norm_equal_those_of_float32(instruction_set, monkeypatch, size, has_extension):
    parent, *inputs = [generate_delta(size, seed) for seed in range(5)]
    inputs.insert(2, np.zeros(size, np.float32))
    payloads = [Payload(Encoding.LOSSLESS, size, native.encode(values)) for values in inputs]
    weights = np.linspace(0.3, 900, len(inputs))
    monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", has_extension)

    actual = fold_payloads(parent, list(zip(payloads, weights, strict=True)))

    expected = fold_payloads(parent, list(zip(map(encode_values, inputs), weights, strict=True)))
    assert actual.tobytes() == expected.tobytes()
    for payload, values in zip(payloads, inputs, strict=True):
        expected_norm = np.square(np.float64(values)).sum()
        assert compute_payload_squared_norm(payload) == pytest.approx(expected_norm, rel=1e-5)


@pytest.mark.parametrize("size", SIZES)
def test_one_decoding_has_the_bits_of_two(instruction_set, size):
    contents = [*map(native.encode, generate_inputs(size)), memoryview(b"malformed")]
    first, *others = (Payload(Encoding.LOSSLESS, size, content) for content in contents)
    for other in [first, *others]:
        terms = [(first, 0.3), (other, 900)]

        values, squared_norms = kernels.fold_and_measure(terms)

        np.testing.assert_equal(squared_norms, [compute_payload_squared_norm(p) for p, _ in terms])
        if math.isfinite(native.compute_squared_norm(other.content, size)):
            assert values.tobytes() == fold_payloads(None, terms).tobytes()
        else:
            assert values is None


def test_decoders_agree_on_corrupt_payloads(instruction_set):
    generator, valid_counts = np.random.default_rng(0), [0, 0]
    for _ in range(1500):
        size = int(generator.integers(1, 600))
        content = bytearray(native.encode(generate_delta(size)))
        content[generator.integers(len(content)) >> generator.integers(8)] = generator.integers(256)
        if generator.random() < 0.2:
            content = (content + bytes(8))[: generator.integers(1, len(content) + 9)]
        try:
            expected = decode_lossless(memoryview(content), size)
        except ValueError:
            assert math.isnan(native.compute_squared_norm(content, size))
            with pytest.raises(ValueError, match=f"does not hold {size} values"):
                fold_content(content, size)
            valid_counts[False] += 1
        else:
            assert normalize_nans(fold_content(content, size)) == normalize_nans(expected)
            valid_counts[True] += 1

    assert min(valid_counts) > 300


def test_delta_shrinks_and_zero_groups_take_one_bit():
    delta = generate_delta(1 << 16)
    size = len(encode_values(delta, Encoding.LOSSLESS).content)

    padded = encode_values(np.pad(delta, 1 << 19), Encoding.LOSSLESS)

    assert size < delta.nbytes / 1.4
    assert len(padded.content) == size + (1 << 20) // 128 // 8


@pytest.mark.parametrize("has_extension", [True, False])
def test_encoder_falls_back_to_float32_but_not_for_zeros(monkeypatch, has_extension):
    monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", has_extension)
    random_bits = np.random.default_rng(0).integers(0, 2**32, 1000, np.uint32)
    values = random_bits.view(np.float32) if has_extension else generate_delta(1000)

    assert encode_values(values, Encoding.LOSSLESS).encoding is Encoding.FLOAT32
    assert encode_values(np.zeros(1000, np.float32), Encoding.LOSSLESS).content == b""


def test_fuzzing_under_sanitizers_finds_no_error(tmp_path):
    inputs = []
    for size in SIZES[:-1]:
        delta, parameters = generate_delta(size), np.uint16([size, 99, 5, 3]).tobytes()
        inputs += [parameters + delta.tobytes(), parameters + native.encode(delta)]

    run_fuzzer("fuzz_lossless.c", inputs, tmp_path)
