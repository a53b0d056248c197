"""The formats in which float32 values travel. `docs/encodings.md` specifies them."""

from enum import StrEnum
from typing import NamedTuple

GROUP_SIZE = 128  # the values that share one int8 scale, or one lossless header


class Encoding(StrEnum):
    FLOAT32 = "float32"
    LOSSLESS = "lossless"  # of variable size; empty if every value is 0.0
    BFLOAT16 = "bfloat16"
    INT8 = "int8"  # every group's float32 scale, then every value

    def get_payload_size(self, value_count: int) -> int:
        """Return the size in bytes of `value_count` encoded values; for lossless, a bound."""
        if self is Encoding.INT8:
            return value_count + 4 * -(-value_count // GROUP_SIZE)
        return value_count * (2 if self is Encoding.BFLOAT16 else 4)

    def count_values(self, payload_size: int) -> int:
        """The inverse of `get_payload_size`."""
        if self is Encoding.INT8:
            return payload_size - 4 * -(-payload_size // (GROUP_SIZE + 4))
        return payload_size // self.get_payload_size(1)


class Payload(NamedTuple):
    """Encoded values. The size of `content` does not determine the other fields."""

    encoding: Encoding
    value_count: int
    content: memoryview
