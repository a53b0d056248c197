"""The formats in which float32 values travel. `blockfed.codec` specifies them."""

from enum import StrEnum
from typing import NamedTuple, Self

GROUP_SIZE = 128  # the values that share one scale, or one lossless header
LOSSLESS_FRACTION = 0.7  # of float32's size, for typical deltas
MAX_TRANSFER_FRACTION = (
    0.8  # of a round, for a site's upload and download; the rest is for training
)


class Encoding(StrEnum):
    """`blockfed.codec.kernels.CODECS` has the kernels of each member."""

    # name, frame_code, value_bits, group_bytes
    FLOAT32 = "float32", 1, 32, 0
    LOSSLESS = "lossless", 2, 32, 0  # of variable size; empty if every value is 0.0
    BFLOAT16 = "bfloat16", 3, 16, 0
    INT8 = "int8", 4, 8, 4  # every group's float32 scale, then every value
    INT4 = "int4", 5, 4, 4  # likewise; a group's first half is in the low nibbles
    MASKED = "masked", 6, 32, 0  # weighted by the site; only a sum of several can be decoded
    TERNARY = "ternary", 7, 2, 2  # every group's bfloat16 scale, then every value as -1, 0 or 1

    frame_code: int  # 1-15, in a frame's header
    value_bits: int
    group_bytes: int

    def __new__(
        cls, name: str, frame_code: int = 0, value_bits: int = 0, group_bytes: int = 0
    ) -> Self:
        member = str.__new__(cls, name)
        member._value_, member.frame_code = name, frame_code
        member.value_bits, member.group_bytes = value_bits, group_bytes
        return member

    @property
    def is_exact(self) -> bool:
        """Whether it preserves the bits of every float32 value."""
        return self.value_bits == 32 and self is not Encoding.MASKED

    @property
    def precision(self) -> "Encoding":
        """The encoding of fixed size that represents the same values."""
        return Encoding.FLOAT32 if self.is_exact else self

    @property
    def max_element(self) -> int:
        """In an encoding with scales, the largest integer that an encoder writes."""
        return (1 << self.value_bits - 1) - 1

    def get_payload_size(self, value_count: int) -> int:
        """Return the size in bytes of `value_count` encoded values; for lossless, a bound."""
        group_count = -(-value_count // GROUP_SIZE)
        return self.group_bytes * group_count + -(-value_count * self.value_bits // 8)

    def is_payload_size(self, payload_size: int, value_count: int) -> bool:
        """Return whether `value_count` encoded values can have `payload_size` bytes."""
        size = self.get_payload_size(value_count)
        return payload_size < size if self is Encoding.LOSSLESS else payload_size == size

    def count_values(self, payload_size: int) -> int:
        """Return the most values that have a payload of `payload_size` bytes."""
        group_count = -(-payload_size // self.get_payload_size(GROUP_SIZE))
        return (payload_size - self.group_bytes * group_count) * 8 // self.value_bits


PLAINTEXT_ENCODINGS = tuple(encoding for encoding in Encoding if encoding is not Encoding.MASKED)
# The lossy encodings for both directions, the most exact first.
QUANTIZED_ENCODINGS = tuple(encoding for encoding in Encoding if encoding.group_bytes)


class Payload(NamedTuple):
    """Encoded values. The size of `content` does not determine the other fields."""

    encoding: Encoding
    value_count: int
    content: memoryview
