import pytest

from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Frame
from blockfed.server.worker.staging import check_encoding
from blockfed.transport.http.framing import FRAME_HEADER, decode_frame_header, encode_frame

FLOAT32, LOSSLESS, INT8 = Encoding.FLOAT32, Encoding.LOSSLESS, Encoding.INT8


def receive_frame(declared, named, size, kind=TensorKind.PARAMETER):
    """Return the encoding in which a worker stages a chunk of 128 values, in a float32 schema."""
    header, _ = encode_frame(Frame(0, memoryview(bytes(size)), named))
    chunk = Chunk(0, "block", kind, "F32", 0, 512, ())
    return check_encoding(chunk, declared, decode_frame_header(header))


@pytest.mark.parametrize(
    ("declared", "named", "size", "expected"),
    [
        (INT8, INT8, 132, INT8),
        (INT8, LOSSLESS, 132, LOSSLESS),
        (INT8, LOSSLESS, 0, LOSSLESS),
        (LOSSLESS, FLOAT32, 512, FLOAT32),
        (None, LOSSLESS, 300, LOSSLESS),
        (LOSSLESS, None, 300, LOSSLESS),
        (LOSSLESS, None, 512, FLOAT32),
        (None, None, 0, LOSSLESS),
    ],
)
def test_header_selects_the_encoding(declared, named, size, expected):
    assert receive_frame(declared, named, size) is expected


@pytest.mark.parametrize(
    "arguments",
    [
        (INT8, FLOAT32, 512),  # above the reserved size
        (INT8, LOSSLESS, 133),
        (INT8, INT8, 0),
        (LOSSLESS, INT8, 132),  # less exact than declared
        (LOSSLESS, FLOAT32, 300),
        (LOSSLESS, LOSSLESS, 512),
        (None, None, 300),
        (LOSSLESS, LOSSLESS, 300, TensorKind.BUFFER),
        (LOSSLESS, None, 0, TensorKind.BUFFER),
    ],
)
def test_worker_refuses_a_wrong_encoding_or_size(arguments):
    with pytest.raises(RequestError, match=r"chunk 0 has \d+ bytes; expected"):
        receive_frame(*arguments)


def test_unknown_encoding_is_an_error():
    with pytest.raises(RequestError, match="frame 7 has the unknown encoding 15"):
        decode_frame_header(FRAME_HEADER.pack(7, 15 << 28 | 512))
