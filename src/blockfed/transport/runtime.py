"""Process-wide settings for moving many gigabytes over many connections."""

import contextlib
import ctypes
import mmap
import resource
import threading

from blockfed.transport.garbage_collection import defer_full_collections

# Parameter numbers from glibc's malloc.h.
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_MMAP_MAX = -4
M_ARENA_MAX = -8
DEFAULT_MMAP_MAX = 65536

MADV_POPULATE_WRITE = 23  # from Linux 5.14; it leaves the content unchanged
POPULATE_STEP_BYTES = 4 << 20  # each call blocks the process's changes of its mappings

BASE_HEAP_BYTES = 1 << 30


def tune_process(
    payload_bytes: int = 0, resident_bytes: int = 0, *, is_replica: bool = False
) -> None:
    """Tune a server or simulator process that expects to hold up to `payload_bytes` of payloads.

    A thread faults in the first `resident_bytes`, which the first round would otherwise wait for.
    A library never calls this in its user's process.
    """
    defer_full_collections(is_single_pass=is_replica)
    libc = ctypes.CDLL(None)
    if hasattr(libc, "mallopt") and hasattr(mmap, "MADV_HUGEPAGE"):
        _reserve_heap(libc, BASE_HEAP_BYTES + payload_bytes, resident_bytes)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS refuses an unlimited soft limit
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def use_single_arena() -> None:
    """Make every thread of a replica use the main heap. Call this before the first one starts.

    Its huge pages make direct I/O cheaper, and a further arena would keep its own peak resident.
    """
    if hasattr(libc := ctypes.CDLL(None), "mallopt"):
        libc.mallopt(M_ARENA_MAX, 1)


def _reserve_heap(libc: ctypes.CDLL, size: int, resident_bytes: int) -> None:
    """Grow the heap by `size` untouched bytes on huge pages, and keep freed payloads in it.

    Faulting in new pages costs as much as decryption.
    """
    libc.mallopt(M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(M_TRIM_THRESHOLD, -1)
    libc.mallopt(M_MMAP_MAX, 0)
    libc.malloc.restype = ctypes.c_void_p
    if address := libc.malloc(ctypes.c_size_t(size)):
        page_address = ctypes.c_void_p(address - address % mmap.PAGESIZE)
        libc.madvise(page_address, ctypes.c_size_t(size), mmap.MADV_HUGEPAGE)
        libc.free(ctypes.c_void_p(address))
        if resident_bytes:
            arguments = (libc, page_address.value, resident_bytes)
            threading.Thread(target=_populate_pages, args=arguments, daemon=True).start()
    libc.mallopt(M_MMAP_MAX, DEFAULT_MMAP_MAX)


def _populate_pages(libc: ctypes.CDLL, address: int, size: int) -> None:
    length = ctypes.c_size_t(POPULATE_STEP_BYTES)
    for start in range(address, address + size, POPULATE_STEP_BYTES):
        libc.madvise(ctypes.c_void_p(start), length, MADV_POPULATE_WRITE)
