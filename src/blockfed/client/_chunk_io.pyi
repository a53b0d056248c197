from typing import TypeAlias

_Location: TypeAlias = tuple[int, int, int]  # the file descriptor, and the chunk's offset and index

def bind_functions(table: bytes, /) -> None:
    """Store the addresses of the XXH3 functions. Call this first."""

def read_chunk(location: _Location, output: memoryview, /) -> int | None: ...
def write_chunk(location: _Location, payload: memoryview, copy: memoryview = ..., /) -> int: ...
def subtract_base(
    location: _Location, parts: tuple[memoryview, ...], output: memoryview, /
) -> tuple[int, int, list[tuple[int, bool, bool]]]:
    """Return the fields of `chunk_io.Subtraction`."""
