import numpy as np
import pytest

from blockfed.codec import kernels
from blockfed.codec.kernels import CODECS, decode_values, encode_values, fold_payloads, view_bytes
from blockfed.codec.steps import rebuild_chunk, recompute_step, select_chain
from blockfed.model.codec import PLAINTEXT_ENCODINGS, Encoding
from blockfed.model.manifest import StoredChunk, StoredStep
from blockfed.model.record import compute_digest

pytestmark = pytest.mark.skipif(not kernels.HAS_LOSSLESS_EXTENSION, reason="no C extension")

LOSSLESS = CODECS[Encoding.LOSSLESS]
DIGESTS = [str(index) * 64 for index in range(4)]


def generate_values(value_count, scale, seed=0):
    return np.random.default_rng(seed).standard_normal(value_count, np.float32) * np.float32(scale)


def get_digest(values):
    return compute_digest(view_bytes(values))


def test_every_encoding_has_a_codec_and_its_own_frame_code():
    assert set(CODECS) == set(Encoding)
    assert len({encoding.frame_code for encoding in Encoding} & set(range(1, 16))) == len(Encoding)


def test_fold_of_all_encodings_equals_the_fold_of_their_values():
    terms = [
        (encode_values(np.round(generate_values(1000, 100, seed)), encoding), seed + 0.3)
        for seed, encoding in enumerate([*PLAINTEXT_ENCODINGS, *reversed(PLAINTEXT_ENCODINGS)])
    ]
    expected = parent = generate_values(1000, 1, 99)
    for payload, weight in terms:
        expected = expected + decode_values(payload) * np.float32(weight)

    assert {payload.encoding for payload, _ in terms} == set(PLAINTEXT_ENCODINGS)
    assert fold_payloads(parent, terms).tobytes() == expected.tobytes()


@pytest.mark.parametrize("is_writable", [True, False])
@pytest.mark.parametrize("value_count", [1000, 1024, 70_001])
def test_chain_of_mixed_encodings_rebuilds_the_chunk(value_count, is_writable):
    values, payloads = generate_values(value_count, 0.04), []
    base = memoryview((bytearray if is_writable else bytes)(values))
    for seed, encoding in enumerate(["lossless", "int8", "bfloat16", "int4", "lossless"], 1):
        step = generate_values(value_count, 1e-4, seed)
        values, payload, *_ = CODECS[encoding].apply_step(values, step)
        payloads.append(payload)

    assert rebuild_chunk(base, payloads, get_digest(values)) == values.tobytes()


def test_lossless_step_keeps_the_committed_bits_and_can_be_recomputed():
    base, step = generate_values(5000, 0.04), generate_values(5000, 1e-4, 1)

    values, payload, *_ = LOSSLESS.apply_step(base, step)

    assert values.tobytes() == (base + step).tobytes()
    assert len(payload.content) < values.nbytes / 1.4
    digest = compute_digest(payload.content)
    stored = StoredStep(digest=digest, base_digest=get_digest(base), encoding="lossless", size=0)
    assert recompute_step(stored, view_bytes(base), view_bytes(values)) == payload.content
    assert recompute_step(stored, view_bytes(values), view_bytes(base)) is None


@pytest.mark.parametrize("index", [0, 127, 500, 999])
@pytest.mark.parametrize(("old", "new"), [(1, 1e-10), (-0.0, -0.0), (-3e38, 3e38)])
def test_encoder_detects_one_inexact_difference(index, old, new):
    base, values = np.ones((2, 1000), np.float32)
    assert kernels._lossless.encode(view_bytes(values), view_bytes(base)) == b""
    base[index], values[index] = old, new

    assert kernels._lossless.encode(view_bytes(values), view_bytes(base)) is None


def test_step_that_does_not_shrink_is_not_offered():
    assert LOSSLESS.apply_step(generate_values(16, 1), generate_values(16, 1, 1))[1] is None


@pytest.mark.parametrize("encoding", ["lossless", "bfloat16", "int8", "int4"])
def test_corrupt_step_or_base_gives_no_chunk(encoding):
    base = generate_values(1000, 0.04)
    values, payload, *_ = CODECS[encoding].apply_step(base, generate_values(1000, 1e-4, 1))
    base, content = memoryview(base.tobytes()), payload.content

    for corrupt_content in (content[:-4], content[:0], memoryview(bytes(content)[::-1])):
        corrupt_payload = payload._replace(content=corrupt_content)
        assert rebuild_chunk(base, [corrupt_payload], get_digest(values)) is None
    for corrupt_base in (base[:-1], base[:-4], base[:0], memoryview(bytes(4000))):
        assert rebuild_chunk(corrupt_base, [payload], get_digest(values)) is None


def build_chain(sizes):
    return [
        StoredStep(digest=DIGESTS[3], base_digest=digest, encoding=encoding, size=size)
        for digest, encoding, size in zip(
            DIGESTS, ["int8", "lossless", "int8"], sizes, strict=False
        )
    ]


@pytest.mark.parametrize(
    ("sizes", "held_indexes", "has_extension", "expected_count"),
    [
        ([30, 30, 39], [0], True, 3),
        ([30, 30, 40], [0], True, 0),
        ([30, 30, 30], [0, 1], True, 2),
        ([30, 30, 30], [], True, 0),
        ([30, 30, 30], [0, 1], False, 0),
        ([30, 30, 30], [2], False, 1),
    ],
)
def test_chain_selection(monkeypatch, sizes, held_indexes, has_extension, expected_count):
    monkeypatch.setattr(kernels, "HAS_LOSSLESS_EXTENSION", has_extension)
    steps, held_digests = build_chain(sizes), {DIGESTS[index] for index in held_indexes}

    assert list(select_chain(steps, 100, held_digests.__contains__)) == steps[3 - expected_count :]


def test_site_ignores_a_chain_with_an_unknown_encoding():
    content = StoredChunk(digest=DIGESTS[3], steps=build_chain([1, 1, 1])).encode()

    assert len(StoredChunk.decode_tolerantly(content).steps) == 3
    assert StoredChunk.decode_tolerantly(content.replace(b"lossless", b"later")).steps == ()
