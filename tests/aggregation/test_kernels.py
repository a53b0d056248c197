import math

import numpy as np
import pytest

from blockfed.codec import kernels, numpy_kernels, numpy_ternary
from blockfed.codec.kernels import (
    compute_payload_squared_norm,
    decode_values,
    encode_values,
    fold_payloads,
)
from blockfed.model.codec import PLAINTEXT_ENCODINGS, Encoding, Payload
from tests.aggregation.fuzzing import run_fuzzer

SIZES = [1, 127, 128, 129, 1000, 70_001]
FIXED_SIZE_ENCODINGS = [
    Encoding.FLOAT32,
    Encoding.BFLOAT16,
    Encoding.INT8,
    Encoding.INT4,
    Encoding.TERNARY,
]
FLOAT32 = np.finfo(np.float32)


@pytest.fixture
def native():
    if not kernels.IS_NATIVE:
        pytest.skip("the C extension is not built")
    return kernels._backend


@pytest.fixture(params=["numpy", "native"])
def backend(request, monkeypatch):
    if request.param == "numpy":
        select_numpy(monkeypatch)
    else:
        request.getfixturevalue("native")


def select_numpy(monkeypatch):
    monkeypatch.setattr(kernels, "_ternary", numpy_ternary)
    monkeypatch.setattr(kernels, "_backend", numpy_kernels)


def generate_values(size, seed=0):
    """Return groups whose magnitudes range from subnormal to 1e30, with some zeros."""
    generator = np.random.default_rng([size, seed])
    magnitudes = (10 ** generator.uniform(-44, 30, size // 128 + 1)).repeat(128)[:size]
    return np.float32(generator.normal(size=size) * magnitudes * (generator.random(size) > 0.1))


def misalign_payload(payload):
    return payload._replace(content=memoryview(b"\0" + bytes(payload.content))[1:])


@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS)
def test_count_values_inverts_payload_size(encoding):
    counts = range(0, 1000, max(8 // encoding.value_bits, 1))
    sizes = map(encoding.get_payload_size, counts)

    assert [encoding.count_values(size) for size in sizes] == list(counts)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS)
def test_native_results_equal_numpy_bit_for_bit(native, monkeypatch, encoding, size):
    def compute_results():
        parent, *inputs = (generate_values(size, seed) for seed in range(8))
        payloads = [misalign_payload(encode_values(values, encoding)) for values in inputs]
        total = fold_payloads(parent, list(zip(payloads, np.linspace(0.3, 900, 7), strict=True)))
        return [
            *(bytes(payload.content) for payload in payloads),
            total.tobytes(),
            decode_values(payloads[0]).tobytes(),
        ]

    actual = compute_results()
    select_numpy(monkeypatch)

    assert actual == compute_results()


@pytest.mark.parametrize("size", SIZES)
def test_native_compensation_equals_numpy_bit_for_bit(native, monkeypatch, size):
    def compute_results():
        total, compensation = generate_values(size), None
        for seed in range(1, 8):
            addend = total * np.float32(0.37) if seed % 2 else generate_values(size, seed)
            total, compensation = kernels.add_with_compensation(total, addend, compensation)
            yield total.tobytes(), bytes(compensation)

    actual = list(compute_results())
    select_numpy(monkeypatch)

    assert actual == list(compute_results())


@pytest.mark.parametrize(("addend_size", "compensation_size"), [(7, 16), (8, 14)])
def test_compensation_refuses_a_buffer_of_another_size(backend, addend_size, compensation_size):
    parent, addend = np.ones(8, np.float32), np.ones(addend_size, np.float32)

    with pytest.raises(ValueError, match=r"does not hold|broadcast"):
        kernels.add_with_compensation(parent, addend, memoryview(bytes(compensation_size)))


def test_fold_of_mixed_encodings_equals_the_fold_of_their_values(backend):
    parent, *inputs = (np.float32(np.sign(generate_values(1000, seed)) * 7) for seed in range(8))
    encodings = [*PLAINTEXT_ENCODINGS, Encoding.INT8, Encoding.FLOAT32, Encoding.LOSSLESS]
    payloads = list(map(encode_values, inputs, encodings))

    actual = fold_payloads(parent, [(payload, 0.3) for payload in payloads])

    decoded_terms = [(encode_values(decode_values(payload)), 0.3) for payload in payloads]
    assert actual.tobytes() == fold_payloads(parent, decoded_terms).tobytes()


def test_int8_payload_has_the_documented_format(backend):
    values = np.float32([254, -3, 5, *[0] * 125, -63.5])

    payload = encode_values(values, Encoding.INT8)

    expected_elements = np.int8([127, -2, 2, *[0] * 125, -127])  # ties round to even
    assert bytes(payload.content) == np.float32([2, 0.5]).tobytes() + expected_elements.tobytes()


def test_int4_payload_has_the_documented_format(backend):
    values = np.float32([14, -3, 5, *[0] * 61, -14, *[0] * 62, 2, -3.5, 1, 0.5])

    payload = encode_values(values, Encoding.INT4)

    expected_bytes = bytes([0x97, 0x0E, 0x02, *[0] * 60, 0x10, 0x19, 0x02])
    assert bytes(payload.content) == np.float32([2, 0.5]).tobytes() + expected_bytes


def test_int4_decoder_reads_minus_eight_and_ignores_the_padding(backend):
    payload = Payload(Encoding.INT4, 3, memoryview(np.float32(2).tobytes() + b"\x88\x71"))

    assert decode_values(payload).tolist() == [-16, 2, -16]
    assert compute_payload_squared_norm(payload) == 516


def test_ternary_payload_has_the_documented_format(backend):
    values = np.zeros(133, np.float32)
    values[[0, 1, 33, 127]] = 3, 0.01, -2, 1
    values[128:] = 4, -6, 1, 2, -5  # the threshold is 2.52

    payload = kernels.CODECS[Encoding.TERNARY].encode_step(values)

    expected_bytes = bytes([0x01, 0x0C, *[0] * 29, 0x40, 0x31, 0x03])
    assert bytes(payload.content) == b"\x00\x40\xa0\x40" + expected_bytes  # the scales 2 and 5


def test_mean_of_ternary_uploads_keeps_their_common_part(backend):
    generator = np.random.default_rng(0)
    common = generator.normal(0, 0.3, 10_000)
    deltas = np.float32(common + generator.normal(size=(200, len(common))))

    mean = fold_payloads(
        None, [(encode_values(delta, Encoding.TERNARY), 1 / 200) for delta in deltas]
    )

    assert mean @ common / (common @ common) == pytest.approx(1, abs=0.02)


def test_outlier_enlarges_a_ternary_scale_by_at_most_half(backend):
    values = np.float32([100, *[2] * 97, *[0] * 30])  # the mean of the nonzero values is 3

    assert set(decode_values(encode_values(values, Encoding.TERNARY))) == {4.5, 0}


def test_ternary_decoder_reads_minus_two_and_ignores_the_padding(backend):
    payload = Payload(Encoding.TERNARY, 3, memoryview(b"\x00\x40" + bytes([0b01_11_01_10])))

    assert decode_values(payload).tolist() == [-4, 2, -2]
    assert compute_payload_squared_norm(payload) == 24


def test_ternary_backends_agree_on_random_bits_of_every_length(native):
    generator = np.random.default_rng(0)
    for size in range(1, 400):
        bits = generator.integers(2**32, size=size, dtype=np.uint32)
        values = (bits & (2**32 - 1, 0xBFFFFFFF, 0x80FFFFFF)[size % 3]).view(np.float32)
        content = memoryview(generator.bytes(Encoding.TERNARY.get_payload_size(size)))
        payloads, sums = np.zeros((2, len(content)), np.uint8), np.zeros((2, size), np.float32)
        for module, payload, total in zip(
            (kernels._ternary, numpy_ternary), payloads, sums, strict=True
        ):
            module.quantize(payload, values, size % 2)
            module.fold(total, None, ((content, 0.3),))

        assert np.array_equal(*payloads)
        assert np.array_equal(*sums, equal_nan=True)
        expected_norm = pytest.approx(
            numpy_ternary.compute_squared_norm(content, size), nan_ok=True
        )
        assert kernels._ternary.compute_squared_norm(content, size) == expected_norm


@pytest.mark.parametrize("scale_bits", [0x7FC0, 0x7F80, 0x7F00, 0xBF80])
def test_malformed_ternary_scale_has_no_finite_norm(backend, scale_bits):
    content = memoryview(np.uint16([scale_bits, 0]).tobytes())

    assert math.isnan(compute_payload_squared_norm(Payload(Encoding.TERNARY, 8, content)))


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize(("encoding", "max_element"), [(Encoding.INT8, 127), (Encoding.INT4, 7)])
def test_quantization_error_is_at_most_half_a_scale(backend, encoding, max_element, size):
    values = generate_values(size)

    errors = np.abs(np.float64(decode_values(encode_values(values, encoding))) - values)

    for start in range(0, size, 128):
        scale = max(
            np.abs(values[start : start + 128]).max() / max_element, FLOAT32.smallest_normal
        )
        assert errors[start : start + 128].max() <= 0.5001 * scale
    assert not errors[values == 0].any()


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS)
@pytest.mark.parametrize("magnitude", [0, 1e-3, 1e30])
def test_norm_is_that_of_the_decoded_values(backend, encoding, size, magnitude):
    values = np.float32(np.random.default_rng(size).normal(size=size) * magnitude)
    payload = misalign_payload(encode_values(values, encoding))

    expected = np.square(np.float64(decode_values(payload))).sum()

    assert compute_payload_squared_norm(payload) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize("index", [0, 200, 299])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS)
def test_non_finite_value_survives_encoding(backend, encoding, value, index):
    values = np.ones(300, np.float32)
    values[index] = value

    assert not math.isfinite(compute_payload_squared_norm(encode_values(values, encoding)))


@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS[1:])
def test_value_that_overflows_its_encoding_has_no_finite_norm(backend, encoding):
    payload = encode_values(np.float32([FLOAT32.max]), encoding)

    assert not math.isfinite(compute_payload_squared_norm(payload))


@pytest.mark.parametrize(("encoding", "too_large"), [(Encoding.INT8, 3e36), (Encoding.INT4, 5e37)])
def test_malformed_scale_has_no_finite_norm_even_with_zero_elements(backend, encoding, too_large):
    for scale in (np.nan, np.inf, -1, too_large):
        content = np.float32([1, scale]).tobytes().ljust(encoding.get_payload_size(130), b"\0")

        assert math.isnan(compute_payload_squared_norm(Payload(encoding, 130, memoryview(content))))


@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS)
def test_fold_refuses_buffers_of_different_sizes(backend, encoding):
    long, short = (encode_values(np.ones(size, np.float32), encoding) for size in (300, 200))

    for parent, payloads in ((None, [long, short]), (np.ones(200, np.float32), [long, long])):
        with pytest.raises(ValueError, match=r"does not hold|shape"):
            fold_payloads(parent, [(payload, 1) for payload in payloads])


def test_native_functions_validate_their_arguments(native):
    values = np.ones(4, np.float32)
    for function, arguments in [
        (native.quantize, (np.empty(7, np.uint8), values, "int8")),
        (native.quantize, (np.empty(7, np.uint8), values, "int4")),
        (native.quantize, (np.empty(16, np.uint8), values, "float32")),
        (native.add_quotients, (values.copy(), None, values[:3], 1, 1)),
        (native.add_quotients, (values.copy(), values[:3], values, 1, 1)),
        (native.compute_squared_norm, (values, 5, "float32")),
        (native.compute_squared_norm, (values, 2**62 + 4, "float32")),
        (native.compute_squared_norm, (values, 4, "float64")),
        (native.fold, (bytes(16), None, (), "float32")),
        (native.fold, (values, None, ((values,),), "float32")),
        (native.fold, (values, np.ones(8, np.float32)[::2], (), "float32")),
    ]:
        with pytest.raises((TypeError, ValueError)):
            function(*arguments)


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("has_base", [True, False])
def test_fused_step_has_the_bits_of_separate_operations(backend, size, has_base):
    base, values = generate_values(size), generate_values(size, 1)
    step = values / np.float32(1234.567) * 0.7
    expected = base + step if has_base else step

    result = kernels.add_quotients(base if has_base else None, values, 1234.567, 0.7)

    assert result.values.tobytes() == expected.tobytes()
    assert result.largest_magnitude == np.abs(expected).max()
    assert result.squared_norm == pytest.approx(np.square(np.float64(step)).sum(), rel=1e-4)


@pytest.mark.parametrize("index", [0, 200, 299])
@pytest.mark.parametrize("value", [np.nan, -np.inf, 3e38])
@pytest.mark.parametrize("encoding", PLAINTEXT_ENCODINGS)
def test_step_reports_a_non_finite_result(backend, encoding, value, index):
    base, direction = np.ones((2, 300), np.float32)
    base[index], direction[index] = 3e38, value

    assert not math.isfinite(kernels.CODECS[encoding].apply_step(base, direction).largest_magnitude)


@pytest.mark.parametrize("encoding", FIXED_SIZE_ENCODINGS[1:])
def test_sparse_lossy_payload_is_compressed(native, encoding):
    values = np.pad(np.random.default_rng(0).normal(size=300).astype("f4"), 5000)
    payload, zeros = encode_values(values, encoding), encode_values(np.zeros(9, "f4"), encoding)

    compressed = kernels.compress_payload(payload)

    assert len(compressed.content) < 1500
    assert decode_values(compressed).tobytes() == decode_values(payload).tobytes()
    assert kernels.compress_payload(zeros).content == b""


@pytest.mark.parametrize("target_name", ["fuzz_native.c", "fuzz_ternary.c"])
def test_fuzzing_under_sanitizers_finds_no_error(tmp_path, target_name):
    run_fuzzer(target_name, [generate_values(size).tobytes() for size in SIZES[:-1]], tmp_path)
