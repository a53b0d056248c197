"""The native loops and their NumPy fallbacks, against plain NumPy and xxhash."""

import os

import numpy as np
import pytest

from blockfed.client import chunk_io
from blockfed.codec import kernels
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.storage.chunk_file import ChunkFile

CHUNK = Chunk(7, "block", TensorKind.PARAMETER, "F32", offset=4100, size=0, slices=())
# Around XXH3's thresholds, and across several tiles.
each_value_count = pytest.mark.parametrize("value_count", [3, 60, 61, 32_768, 200_003])


@pytest.fixture(params=["native", "numpy"])
def file(request, tmp_path, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(chunk_io, "IS_NATIVE", False)
    elif not kernels.IS_NATIVE:
        pytest.skip("installed without a C compiler")
    else:
        assert chunk_io.IS_NATIVE
    return ChunkFile.create_anonymous(tmp_path)


def generate_values(value_count, seed=0):
    return np.random.default_rng(seed).standard_normal(value_count, np.float32)


def compute_checksum(values):
    return compute_chunk_checksum(CHUNK.index, values.tobytes())


@each_value_count
def test_chunk_is_written_copied_and_read_with_its_checksum(file, value_count):
    values = generate_values(value_count)
    copy, output = (memoryview(bytearray(values.nbytes)) for _ in range(2))

    written_checksum = chunk_io.write_chunk(file, CHUNK, kernels.view_bytes(values), copy)

    assert written_checksum == chunk_io.read_chunk(file, CHUNK, output) == compute_checksum(values)
    assert copy == output == os.pread(file.descriptor, 1 << 20, CHUNK.offset) == values.tobytes()


@each_value_count
@pytest.mark.parametrize("last_value", [1.5, np.inf, -np.inf, np.nan])
def test_subtraction_summarizes_each_part(file, value_count, last_value):
    base, trained = generate_values(value_count), generate_values(value_count, seed=1)
    trained[0], trained[-1] = base[0], last_value
    parts, output = np.split(trained, [1, value_count // 2 + 1]), np.empty_like(base)
    file.write_chunk(CHUNK, kernels.view_bytes(base))

    subtraction = chunk_io.subtract_base(file, CHUNK, parts, output)

    np.testing.assert_array_equal(output, trained - base)
    assert subtraction.base_checksum == compute_checksum(base)
    assert subtraction.delta_checksum == compute_checksum(trained - base)
    used_bits, changed_flags, finite_flags = map(list, zip(*subtraction.parts, strict=True))
    assert used_bits == [np.bitwise_or.reduce(part.view(np.uint32)) for part in parts]
    assert changed_flags == [False, True, True]
    assert finite_flags == [True, True, last_value == 1.5]


def test_truncated_file_gives_no_result(file):
    values = generate_values(100)
    file.write_chunk(CHUNK, kernels.view_bytes(values[:-1]))

    assert chunk_io.read_chunk(file, CHUNK, memoryview(bytearray(values.nbytes))) is None
    with pytest.raises(OSError, match="Errno 5"):
        chunk_io.subtract_base(file, CHUNK, [values], np.empty_like(values))


def test_buffers_of_different_sizes_are_refused(file):
    values = generate_values(100)
    file.write_chunk(CHUNK, payload := kernels.view_bytes(values))

    with pytest.raises(ValueError, match=r"expected 400|different structures"):
        chunk_io.write_chunk(file, CHUNK, payload, memoryview(bytearray(396)))
    with pytest.raises(ValueError, match=r"expected 400|broadcast"):
        chunk_io.subtract_base(file, CHUNK, [values], np.empty(99, np.float32))


def test_failed_write_raises_its_errno(file, tmp_path):
    read_only_file = ChunkFile(os.open(tmp_path / "file", os.O_RDONLY | os.O_CREAT))

    with pytest.raises(OSError, match="Errno 9"):
        chunk_io.write_chunk(read_only_file, CHUNK, memoryview(b"content"))
