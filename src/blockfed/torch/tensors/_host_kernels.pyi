def read_ranges(table: bytes, previous: bytearray, /) -> bytearray:
    """`table` has 64-bit pairs of an address and a size. Returns `previous` if it is equal."""

def hash_ranges(table: bytes, xxh3_address: int, /) -> int:
    """`table` is as above, and `xxh3_address` is that of `XXH3_64bits`."""

def hash_rows(
    values_address: int,
    row_count: int,
    row_size: int,
    indexes_address: int,
    line_count: int,
    line_size: int,
    weights_address: int,
    /,
) -> list[int]:
    """Fingerprint contiguous float32 rows. With `indexes_address=0`, it reads every line."""

def match_members(
    namespaces: list[dict[str, object]], names: tuple[str, ...], members: list[object], /
) -> bool:
    """Return whether the dictionaries `names` of `namespaces` have the items in `members`."""
