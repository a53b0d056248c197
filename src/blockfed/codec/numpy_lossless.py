"""The definition of the decoder in `_lossless.c`, and its replacement where that is not built.

A delta is the difference of two nearby floats, so its lowest bits are zero. The format stores it in
fixed point, without those bits. A group is 128 values: 8 rows of 16 lanes, padded with zeros.
A payload has four sections:

1. A bitmap with one bit for each group, lowest first. A group of zeros has 0, and nothing else.
2. 70 bytes for each other group: `exponent` (uint8, 35-254), `base_width` (uint8, 3-19), a 2-bit
   `offset` for each lane (uint32), and for each lane a 4-bit code for each row (uint32). Lane 0 and
   row 0 are lowest.
3. A uint32 for each lane: the first 0-31 bits of its stream, then a 1, then zeros.
4. The rest of the streams, as uint32 words.

Each lane is one stream of bit fields, highest bit first. The values are decoded in order, and a
lane takes the next word when it lacks the bits for its field. With `width = base_width - offset`,
a value is `float32(fixed) * 2^(exponent - offset - 158)` for an int32 `fixed`:

    Code  Field bits        Meaning
    0     0                 0.0
    1     width             The highest bits of `fixed`. The others are 0.
    2-14  width + code - 2  The highest bits of `fixed`. The next bit is 1, and the others are 0.
    15    32                The float32 itself

A payload with a header out of range, or with missing or unused bytes, is malformed.

The payload of a chunk of zeros is empty.
"""

import numpy as np
from numpy.typing import NDArray

from blockfed.model.codec import GROUP_SIZE

LANE_COUNT = 16
ROW_COUNT = GROUP_SIZE // LANE_COUNT
EXPONENTS = range(35, 255)
BASE_WIDTHS = range(3, 20)
ZERO_CODE, SHORT_CODE, FIRST_ODD_CODE, RAW_CODE = 0, 1, 2, 15
HEADER = np.dtype(
    [("exponent", "u1"), ("base_width", "u1"), ("offsets", "<u4"), ("codes", "<u4", LANE_COUNT)]
)


@np.errstate(all="ignore")
def decode_lossless(payload: memoryview, value_count: int) -> NDArray[np.float32]:
    """Raises `ValueError` if `payload` is malformed."""
    group_count = -(-value_count // GROUP_SIZE)
    groups = np.zeros((group_count, ROW_COUNT, LANE_COUNT), np.float32)
    if len(payload):
        try:
            bitmap = np.frombuffer(payload, np.uint8, -(-group_count // 8))
            [indexes] = np.unpackbits(bitmap, bitorder="little").nonzero()
            headers = np.frombuffer(payload, HEADER, len(indexes), bitmap.nbytes)
            words = np.frombuffer(payload, "<u4", offset=bitmap.nbytes + headers.nbytes)
            groups[indexes] = _decode_groups(headers, words)
        except (ValueError, IndexError) as error:
            raise ValueError(f"a payload does not hold {value_count} values: {error}") from None
    return groups.reshape(-1)[:value_count]


def _decode_groups(headers: NDArray[np.void], words: NDArray[np.uint32]) -> NDArray[np.float32]:
    """Return the values by group, row and lane."""
    for name, valid_values in (("exponent", EXPONENTS), ("base_width", BASE_WIDTHS)):
        if not np.isin(headers[name], valid_values).all():
            raise ValueError(f"a group's {name} is outside {valid_values}")
    lanes, rows = np.arange(LANE_COUNT, dtype=np.uint32), np.arange(ROW_COUNT, dtype=np.uint32)
    offsets = headers["offsets"][:, None, None] >> 2 * lanes & 3
    codes = headers["codes"][:, None, :] >> 4 * rows[:, None] & 15
    widths = headers["base_width"][:, None, None] - offsets
    widths = widths + np.maximum(codes, FIRST_ODD_CODE) - FIRST_ODD_CODE
    widths[codes == ZERO_CODE] = 0
    widths[codes == RAW_CODE] = 32
    fields = _read_fields(words, widths.reshape(-1, LANE_COUNT)).reshape(widths.shape)
    fixed = fields | (codes > SHORT_CODE) * (np.uint32(1 << 31) >> widths)
    units = (headers["exponent"][:, None, None] - offsets - 31 << 23).view(np.float32)
    scaled = fixed.view(np.int32).astype(np.float32) * units
    return np.where(codes == RAW_CODE, fields.view(np.float32), scaled)


def _read_fields(words: NDArray[np.uint32], widths: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Return the field of each row and lane of `widths`, at the top of a word."""
    first_words = words[:LANE_COUNT].reshape(LANE_COUNT)
    if not first_words.all():
        raise ValueError("a lane's first word has no end marker")
    skipped_bits = np.bitwise_count(first_words ^ (first_words - 1))  # the marker, and the zeros
    ends = np.cumsum(widths, axis=0, dtype=np.uint32) + skipped_bits  # in the lane's bit stream
    starts = ends - widths
    rows, lanes = np.nonzero((ends - 1) // 32 > (starts - 1) // 32)  # the fields that read a word
    if len(words) != LANE_COUNT + len(rows):
        raise ValueError(f"it has {len(words)} words; expected {LANE_COUNT + len(rows)}")
    streams = np.zeros((len(widths) + 3, LANE_COUNT), np.uint32)
    streams[0] = first_words >> skipped_bits
    streams[(ends[rows, lanes] - 1) // 32, lanes] = words[LANE_COUNT:]
    upper = np.take_along_axis(streams, starts // 32, 0) << starts % 32
    lower = np.take_along_axis(streams, starts // 32 + 1, 0) >> 32 - starts % 32
    fields: NDArray[np.uint32] = (upper | lower) & ~(np.uint32(0xFFFFFFFF) >> widths)
    return fields
