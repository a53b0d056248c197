"""A TLS connection on a non-blocking socket.

Nothing is read ahead of the consumer, so payloads are decrypted straight into their buffers and
TCP supplies the backpressure. One task may read while another writes.
"""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Awaitable, Callable
from selectors import EVENT_READ, EVENT_WRITE

from cryptography import x509

from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Peer
from blockfed.transport.connections.byte_counts import ByteCounts
from blockfed.transport.connections.coalescing import ReadCoalescer
from blockfed.transport.connections.cpu_budget import CpuBudget
from blockfed.transport.connections.polling import Attempt, SocketWaiter
from blockfed.transport.connections.scheduling import (
    HANDSHAKE_QUEUE,
    PRIORITY_HANDSHAKE_QUEUE,
    STARTED_HANDSHAKE_QUEUE,
    TRANSFER_QUEUE,
    FifoScheduler,
)
from blockfed.transport.connections.session import (
    IO_BYTES,
    PRIORITY_PROTOCOL,
    RECORD_BYTES,
    TlsError,
    TlsSession,
)
from blockfed.transport.sockets import (
    TcpStatistics,
    configure_socket,
    read_tcp_statistics,
    restart_bandwidth_probing,
    select_congestion_control,
)

READ_AHEAD_BYTES = 2048  # enough for a head and its message
TURN_BYTES = 1 << 20
READS_PER_TURN = 32  # tiny HTTP chunks or frames must not hold the event loop
MAX_HANDSHAKE_BYTES = 16 << 10  # of ciphertext; a client sends about 3 KiB
# From this size, a low-priority payload starts in the poller's queue, which then is its only turn.
# A read may skip its first attempt only because the session buffers fewer bytes than this.
QUEUED_PAYLOAD_BYTES = 2 * IO_BYTES


class ConnectionLostError(RequestError):
    """The connection was closed or broken, as opposed to a timeout."""


class TlsStream:
    """Owns `connection`. Each failure is a `RequestError` whose detail starts with `label`."""

    def __init__(
        self, connection: socket.socket, session: TlsSession, label: str, timeout: float
    ) -> None:
        self.label = label
        self.context = session.context
        self.timeout = timeout  # in seconds, for each wait on the socket
        self.is_low_priority = False  # whether to queue behind other bulk transfers
        self.is_broken = False
        self.is_turn_over = False  # if so, `wait_for_turn` must precede the next frame
        self.transferred_bytes = 0  # of payload, in both directions
        self.prefix_bytes = 0  # sent beside the payload: heads, and runs of small frames
        self.byte_counts = ByteCounts()  # the process's counts for the peer, once that is known
        self.cpu_budget: CpuBudget | None = None  # reads and waits pause while it is exhausted
        self.server: Peer | None = None  # set by a client after the handshake
        self.idle_since: float | None = None  # set by a server between two requests
        self._socket = connection
        self._session = session
        self._loop = asyncio.get_running_loop()
        self._reader = SocketWaiter(connection.fileno(), EVENT_READ)
        self._writer = SocketWaiter(connection.fileno(), EVENT_WRITE)
        self._coalescer = ReadCoalescer(connection)
        self._plaintext = b""
        self._turn_end_bytes = TURN_BYTES
        self._read_count = 0  # since the last wait
        self._handshake_size = 0
        self._progressed_at = -math.inf
        configure_socket(connection)

    async def receive_client_hello(self) -> bytes:
        return await self._receive_handshake()

    async def accept_handshake(self, client_hello: bytes = b"") -> None:
        """Perform the server's handshake, at a low priority unless the client asks otherwise."""
        client_hello = client_hello or await self._receive_handshake()
        has_priority = PRIORITY_PROTOCOL in client_hello
        await self.perform_handshake(PRIORITY_HANDSHAKE_QUEUE if has_priority else HANDSHAKE_QUEUE)

    async def perform_handshake(self, queue: FifoScheduler | None = None) -> None:
        try:
            while True:
                if queue:
                    await queue.acquire_slot()
                if self._session.advance_handshake():
                    break
                await self.write()
                await self._receive_handshake()
                queue = STARTED_HANDSHAKE_QUEUE if queue is HANDSHAKE_QUEUE else queue
        except TlsError as error:
            await self.write()  # the alert
            raise self._create_error(error) from None
        await self.write()

    async def read_into(self, buffer: memoryview) -> None:
        """Fill `buffer`."""
        offset = 0

        def receive_payload() -> bool:
            nonlocal offset
            offset += self.read_available(buffer[offset:], len(buffer) - offset)
            return offset == len(buffer)

        await self.repeat_read(receive_payload, len(buffer))

    async def repeat_read(self, attempt: Attempt, required_size: int) -> None:
        """Run `attempt`, which needs at least `required_size` bytes, until it returns True."""
        if self._count_read():
            await self._pause_reading()
        if self.needs_turn(required_size) or not attempt():
            await self._repeat_attempt(self._reader, attempt, self.timeout)

    def read_available(self, buffer: memoryview, required_size: int) -> int:
        """Read without waiting, and return the size. The caller will wait for `required_size`."""
        if offset := min(len(buffer), len(self._plaintext)):
            buffer[:offset], self._plaintext = self._plaintext[:offset], self._plaintext[offset:]
        if offset >= required_size:
            return offset
        size = self._receive_into(buffer[offset:] if offset else buffer)
        if not self._session.wait_seconds:  # a blocking read cannot lower the watermark
            self._coalescer.record_read(size, required_size - offset - size)
        return offset + size

    def unread_bytes(self, content: bytes) -> None:
        self._plaintext = content + self._plaintext

    def take_buffered_bytes(self, size: int) -> bytes:
        """Return the next `size` bytes, or none if the caller must await `read_into` for them."""
        if size > len(self._plaintext) or self._read_count >= READS_PER_TURN:
            return b""
        self._read_count += 1
        content, self._plaintext = self._plaintext[:size], self._plaintext[size:]
        return content

    async def read_until(self, delimiter: bytes, description: str, start: int = 0) -> bytes:
        """Return the bytes through the first `delimiter` from offset `start`, within a record."""
        if self._count_read():
            await self._pause_reading()
        while (index := self._plaintext.find(delimiter, start)) < 0:
            if len(self._plaintext) > RECORD_BYTES:
                detail = f"{description} is above the limit of {RECORD_BYTES} bytes"
                raise RequestError(ErrorCode.TOO_LARGE, detail)
            if len(self._plaintext) >= READ_AHEAD_BYTES:  # a long line must not hold the loop
                await asyncio.sleep(0)
            if not self._receive_plaintext():
                await self._repeat_attempt(self._reader, self._receive_plaintext, self.timeout)
        size = index + len(delimiter)
        content, self._plaintext = self._plaintext[:size], self._plaintext[size:]
        return content

    def has_buffered_data(self) -> bool:
        return bool(self._plaintext)

    async def wait_for_data(self, timeout: float | None = None) -> None:
        """Wait until a read would make progress. Other tasks run even if it would at once."""
        if self._plaintext or self._receive_plaintext():
            await asyncio.sleep(0)
        else:
            await self._repeat_attempt(self._reader, self._receive_plaintext, timeout)

    async def skip_prefix(self, prefix: bytes) -> bool:
        """Wait, without a timeout, until it is known whether `prefix` is next. Consume it if so."""
        while len(self._plaintext) < len(prefix) and prefix.startswith(self._plaintext):
            await self.wait_for_data()
        if is_next := self._plaintext.startswith(prefix):
            self._plaintext = self._plaintext[len(prefix) :]
        return is_next

    def restart_timeout(self) -> None:
        """Record progress that the peer has reported, and that the socket does not show."""
        self._progressed_at = self._loop.time()

    def write(self, prefix: bytes = b"", payload: bytes | memoryview = b"") -> Awaitable[None]:
        """Send `prefix` and `payload`. The prefix shares a system call with the payload's start."""
        return self.write_run([(prefix, memoryview(payload))], len(payload))

    async def write_run(self, pieces: list[tuple[bytes, memoryview]], payload_size: int) -> None:
        """Send and remove each prefix and payload of `pieces`, without resuming the caller."""
        session = self._session

        def send_payload() -> bool:
            while pieces:
                prefix, view = pieces[0]
                size = session.send_payload(self._socket, prefix, view)
                self._count_payload(size)
                self.prefix_bytes += len(prefix)
                self.byte_counts.sent += len(prefix) + size
                if size < len(view) or session.unsent_ciphertext:
                    pieces[0] = b"", view[size:]
                    return False
                del pieces[0]
            return True

        try:
            if self.needs_turn(payload_size) or not send_payload():
                await self._repeat_attempt(self._writer, send_payload, self.timeout)
        except (OSError, TlsError) as error:
            raise self._create_error(error) from None
        except BaseException:
            self.shut_down(socket.SHUT_WR)  # nothing may follow a partial record
            raise

    async def wait_for_turn(self) -> None:
        """Let other tasks run."""
        await (TRANSFER_QUEUE.acquire_slot() if self.is_low_priority else asyncio.sleep(0))
        self._start_turn()

    def allow_blocking(self, seconds: float) -> None:
        """Let each native read or write block the event loop for `seconds`, without the GIL."""
        self._session.wait_seconds = seconds

    def get_peer_certificate(self) -> x509.Certificate:
        return self._session.get_peer_certificate()

    def read_statistics(self) -> TcpStatistics | None:
        return read_tcp_statistics(self._socket)

    def disable_bbr(self) -> None:
        select_congestion_control(self._socket)

    def restart_bandwidth_probing(self) -> None:
        restart_bandwidth_probing(self._socket)

    def is_stalled(self, seconds: float) -> bool:
        """Return whether a read or a write has waited `seconds` for the peer."""
        return self._reader.is_stalled(seconds) or self._writer.is_stalled(seconds)

    def start_watching(self, callback: Callable[[], object]) -> None:
        """Call `callback` once if the peer, which is expected to be silent, sends or closes."""
        self._reader.set_callback(callback)

    def watch_disconnection(self, callback: Callable[[], object]) -> None:
        """Like `start_watching`, but plaintext stays for a later read, and only ends the watch."""

        def check_input() -> None:
            try:
                self._receive_plaintext()
            except ConnectionLostError:
                callback()

        self.start_watching(check_input)

    def stop_watching(self) -> None:
        self._reader.set_callback(None)

    async def discard_input(self) -> None:
        """Read until the peer closes. A close with unread input could discard the last reply."""
        self.shut_down(socket.SHUT_WR)
        with contextlib.suppress(OSError):
            while await self._loop.sock_recv(self._socket, IO_BYTES):
                await TRANSFER_QUEUE.acquire_slot()

    def shut_down(self, direction: int = socket.SHUT_RDWR) -> None:
        """Make current and later operations fail. Unlike `close`, any task may call this."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(direction)

    def close(self, *, is_handed_over: bool = False) -> None:
        if self._socket.fileno() >= 0:
            self._coalescer.reset_watermark()
            self._reader.close()
            self._writer.close()
            if not is_handed_over:
                self.shut_down()  # a process that was forked without Python's hooks has a copy
            self._socket.close()

    def _start_turn(self) -> None:
        self._turn_end_bytes = self.transferred_bytes + TURN_BYTES
        self.is_turn_over, self._read_count = False, 0

    def _count_read(self) -> bool:
        """Return whether `_pause_reading` must precede this read."""
        self._read_count += 1
        budget = self.cpu_budget
        return self._read_count > READS_PER_TURN or (budget is not None and budget.is_exhausted)

    async def _pause_reading(self) -> None:
        self._read_count = 0
        await asyncio.sleep(0)
        if self.cpu_budget:
            await self.cpu_budget.wait_until_available()

    def _count_payload(self, size: int) -> None:
        self.transferred_bytes += size
        self.is_turn_over = self.transferred_bytes >= self._turn_end_bytes
        if self.cpu_budget:
            self.cpu_budget.credit_bytes(size)

    def needs_turn(self, payload_size: int) -> bool:
        return self.is_low_priority and payload_size >= QUEUED_PAYLOAD_BYTES

    def _receive_into(self, buffer: memoryview) -> int:
        try:
            size = self._session.receive_into(self._socket, buffer)
        except (OSError, TlsError) as error:
            raise self._create_error(error) from None
        self._count_payload(size)
        self.byte_counts.received += size
        return size

    def _receive_plaintext(self) -> bool:
        size = self._receive_into(buffer := memoryview(bytearray(READ_AHEAD_BYTES)))
        self._plaintext += buffer[:size]
        return size > 0

    async def _receive_handshake(self) -> bytes:
        if self._handshake_size >= MAX_HANDSHAKE_BYTES:
            cause = f"the TLS handshake is above the limit of {MAX_HANDSHAKE_BYTES} bytes"
            raise self._create_error(cause)
        while True:
            try:
                # `recv` allocates the limit and shrinks it. A large one fragments the heap.
                ciphertext = self._session.receive_ciphertext(self._socket, RECORD_BYTES)
                self._handshake_size += len(ciphertext)
                return ciphertext
            except BlockingIOError:
                pass
            except OSError as error:
                raise self._create_error(error) from None
            await self._repeat_attempt(self._reader, lambda: True, self.timeout)

    async def _repeat_attempt(
        self, waiter: SocketWaiter, attempt: Attempt, timeout: float | None
    ) -> None:
        """Run `attempt` each time the socket is ready, until it returns True."""
        budget, is_complete = self.cpu_budget, False

        def run_within_budget() -> bool:  # in the poller, so the task's steps do not include it
            nonlocal is_complete
            if budget is None:
                is_complete = attempt()
            elif budget.is_exhausted:
                return True
            else:
                start_seconds = time.thread_time()
                is_complete = attempt()
                budget.charge_seconds(time.thread_time() - start_seconds)
            return is_complete

        wait_seconds = timeout
        while not is_complete:
            if await waiter.repeat_attempt(run_within_budget, wait_seconds, self.is_low_priority):
                wait_seconds = timeout
            else:
                wait_seconds = self._extend_timeout(timeout or 0)
            if budget:
                await budget.wait_until_available()
        self._start_turn()

    def _extend_timeout(self, timeout: float) -> float:
        """Return what remains of `timeout` while the send buffer drains into a slow link."""
        if (seconds := self._progressed_at + timeout - self._loop.time()) > 0:
            return seconds
        statistics = self.read_statistics()
        if statistics and statistics.stalled_seconds < timeout:
            return timeout - statistics.stalled_seconds
        detail = f"{self.label}: no progress for {timeout:g} s"
        raise RequestTimeoutError(ErrorCode.UNREACHABLE, detail)

    def _create_error(self, cause: object) -> ConnectionLostError:
        self.is_broken = True
        return ConnectionLostError(ErrorCode.UNREACHABLE, f"{self.label}: {cause}")
