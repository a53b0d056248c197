"""The secret sample from which a worker computes the updates' agreement."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed.codec.kernels import encode_values
from blockfed.model.codec import PLAINTEXT_ENCODINGS, Encoding, Payload
from blockfed.model.layout import Chunk, TensorSlice
from blockfed.model.schema import TensorKind
from blockfed.server.worker import samples

VALUE_COUNT, CHUNK_COUNT = 4096, 8
CHUNKS = [
    Chunk(
        i,
        "trunk",
        TensorKind.PARAMETER,
        "F32",
        0,
        4 * VALUE_COUNT,
        (TensorSlice(f"t{i}", 0, VALUE_COUNT, 0),),
    )
    for i in range(CHUNK_COUNT)
]
LAYOUT = SimpleNamespace(
    chunks=CHUNKS,
    blocks={"trunk": SimpleNamespace(trainable_chunks=CHUNKS)},
    schema=SimpleNamespace(tensors=[f"t{i}" for i in range(CHUNK_COUNT)]),
)
SHARED, *NOISE = np.random.default_rng(0).normal(size=(7, VALUE_COUNT)).astype(np.float32)
DELTAS = {f"site-{i}": (SHARED if i else -SHARED) + noise / 4 for i, noise in enumerate(NOISE)}


def create_store(key="key"):
    state = SimpleNamespace(get_grant_key=lambda: key, fence_command=lambda _: None)
    return samples.SampleStore(LAYOUT, state)


def record_updates(store, encode=encode_values, update_id="first", mask="", chunks=CHUNKS):
    declaration = SimpleNamespace(update_id=update_id, unchanged_mask=mask)
    for site, delta in DELTAS.items():
        for chunk in chunks:
            claims = SimpleNamespace(site=site, declaration=declaration)
            store.record_chunk(claims, chunk, encode(delta))
    return store


def measure_cosines(store, update_id="first"):
    command = SimpleNamespace(update_ids=dict.fromkeys(DELTAS, update_id))
    return [chunk.cosines for chunk in asyncio.run(store.measure_agreement(None, command)).chunks]


@pytest.mark.parametrize("encoding", PLAINTEXT_ENCODINGS)
def test_flipped_update_has_a_negative_cosine_in_each_encoding(encoding):
    store = record_updates(create_store(), lambda delta: encode_values(delta + 64 - 64, encoding))

    [(flipped_cosine, *other_cosines)] = measure_cosines(store)

    assert flipped_cosine < -0.8 < 0.8 < min(other_cosines)
    assert not measure_cosines(store)


@pytest.mark.parametrize(
    "encode",
    [
        pytest.param(lambda delta: encode_values(delta, Encoding.MASKED), id="masked"),
        pytest.param(lambda delta: encode_values(delta * 0), id="zero"),
        pytest.param(lambda delta: encode_values(delta * np.inf), id="infinite"),
        pytest.param(
            lambda _: Payload(Encoding.LOSSLESS, VALUE_COUNT, memoryview(b"x")), id="malformed"
        ),
    ],
)
def test_payload_without_a_direction_has_no_cosine(encode):
    assert not measure_cosines(record_updates(create_store(), encode))


def test_sample_depends_only_on_the_key():
    first, repeated, other = (measure_cosines(record_updates(create_store(key))) for key in "aab")

    assert first == repeated != other


@pytest.mark.parametrize("index", range(CHUNK_COUNT))
def test_sample_avoids_frozen_tensors(index):
    store = record_updates(create_store(), mask=f"{0xFF ^ 1 << index:x}", chunks=[CHUNKS[index]])

    assert len(measure_cosines(store)) == 1


def test_samples_of_uncounted_updates_are_released(monkeypatch):
    monkeypatch.setattr(samples, "MAX_SAMPLE_COUNT", 2 * len(DELTAS))
    store = create_store()
    for update_id in "abc":
        record_updates(store, update_id=update_id)

    assert not measure_cosines(store, "a")
    assert measure_cosines(store, "c")
    for _ in range(samples.MAX_AGE_VERSIONS):
        measure_cosines(store)
    assert not measure_cosines(store, "b")
