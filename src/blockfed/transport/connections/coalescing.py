"""Wakes a reader that is faster than its link once for many packets. See journal/worker-cpu.md."""

import asyncio
import contextlib
import socket
import sys

from blockfed.transport.connections.session import RECORD_BYTES

MAX_WATERMARK_BYTES = 512 << 10  # below half of the smallest receive window
MAX_DELAY_SECONDS = 0.25  # so that timeouts still see the progress of a slow link
# Other kernels may not report data that has already arrived when the watermark is lowered.
IS_SUPPORTED = sys.platform == "linux"


class ReadCoalescer:
    """Raises `SO_RCVLOWAT` inside a payload. The end of a payload is never delayed."""

    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection
        self._watermark = 1
        self._timer: asyncio.TimerHandle | None = None

    def record_read(self, received_size: int, missing_size: int) -> None:
        """Call this after each read of a payload that still lacks `missing_size` bytes."""
        if self._watermark == 1 and (received_size >= MAX_WATERMARK_BYTES or not missing_size):
            return  # a backlogged reader needs no further system calls
        # The session may already hold most of one record.
        self._set_watermark(max(1, min(missing_size - RECORD_BYTES, MAX_WATERMARK_BYTES)))
        if self._watermark > 1 and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(
                MAX_DELAY_SECONDS, self.reset_watermark
            )

    def reset_watermark(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        self._set_watermark(1)

    def _set_watermark(self, size: int) -> None:
        if size != self._watermark and IS_SUPPORTED:
            with contextlib.suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
                self._watermark = size
