def bind_functions(table: bytes, /) -> None:
    """Store the addresses of the OpenSSL functions. Call this first."""

def receive_into(
    ssl: int, outgoing_bio: int, descriptor: int, wait_seconds: float, buffer: memoryview, /
) -> tuple[int, int, int]:
    """Return the size, the result of a failed `SSL_read` or 1, and an errno or -1 at the end."""

def send_payload(
    ssl: int,
    outgoing_bio: int,
    descriptor: int,
    wait_seconds: float,
    prefix: bytes,
    payload: memoryview,
    /,
) -> tuple[int, bytes]:
    """Return the encrypted size of `payload` or -1 on failure, and the unsent ciphertext."""
