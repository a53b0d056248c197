"""The single pass for float32 encodes what the general code does."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from blockfed.client.version_cache import Version
from blockfed.model.codec import Encoding
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.storage.chunk_file import ChunkFile

GENERATOR = np.random.default_rng(0)
BASE = {
    "bias": GENERATOR.standard_normal(300, np.float32),
    "weight": GENERATOR.standard_normal(600_001, np.float32),
}
LAYOUT = Layout(
    build_schema(
        parse_config('name = "delta"\nblocks = [{ name = "model", tensors = ["*"] }]'),
        {name: TensorHeader(dtype="F32", shape=array.shape) for name, array in BASE.items()},
    )
)
CHANGES = {
    "none": lambda array: array,
    "trained": lambda array: array * np.float32(1.01),
    "rounded": lambda array: array.astype(bfloat16).astype("f4"),
    "trained in float16": lambda array: (array * 1.01).astype("f2").astype("f4"),
    "float64": lambda array: array.astype("f8") + 0.1,
    "big-endian": lambda array: (array + 1).astype(">f4"),
    "strided": lambda array: np.repeat(array + 1, 2)[::2],
    "unaligned": lambda array: np.frombuffer(b"\0" + (array * 1.01).tobytes(), "f4", offset=1),
    "NaN": lambda array: np.where(array > 2, np.float32("nan"), array),
    "huge": lambda array: array * np.float32(1e37),
}


def encode_update(base, tensors, precision):
    encoder, payloads = DeltaEncoder(LAYOUT, base, tensors, {"model": 1}, (), precision), {}

    def record_payload(chunk, payload, checksum):
        payloads[chunk.index] = payload.encoding, hash(bytes(payload.content)), checksum

    encoder.encode_chunks(record_payload)
    return payloads, encoder.changed_tensors, encoder.faults


@pytest.mark.parametrize("precision", [Encoding.FLOAT32, Encoding.INT8])
@pytest.mark.parametrize("name", BASE)
@pytest.mark.parametrize("change", CHANGES)
def test_single_pass_equals_the_general_code(tmp_path, monkeypatch, change, name, precision):
    file = ChunkFile.create_anonymous(tmp_path)
    for chunk in LAYOUT.chunks:
        parts = [BASE[piece.name][piece.start : piece.stop] for piece in chunk.slices]
        file.write_chunk(chunk, memoryview(np.concatenate(parts).tobytes()))
    base = Version(0, "0" * 64, {"model": 0}, BASE, file)
    tensors = {key: CHANGES["trained"](array) for key, array in BASE.items()}
    tensors[name] = CHANGES[change](BASE[name])

    actual = encode_update(base, tensors, precision)
    monkeypatch.setattr(DeltaEncoder, "_subtract_float32", lambda *_: None)

    assert actual == encode_update(base, tensors, precision)
    assert bool(actual[2]) == (change == "NaN")
