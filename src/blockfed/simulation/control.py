"""What the driver and a site process exchange: clock readings, start times and results."""

import asyncio
import socket
import time
from typing import TypeVar

from pydantic import ValidationError

from blockfed.errors import BlockfedError
from blockfed.model.record import Digest, Record, describe_validation_error
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.sites import Outcome
from blockfed.testing.history.events import Fetch

MAX_MESSAGE_BYTES = 64 << 20
CLOCK_PROBE_COUNT = 8

Message = TypeVar("Message", bound=Record)


class SimulationError(BlockfedError):
    """A simulation cannot continue."""


class ClockReading(Record):
    time: float


class Hello(Record):
    """Sent once the sites of a process are ready to start a round."""

    workload_digest: Digest
    site_indexes: tuple[int, ...]


class RoundStart(Record):
    number: int  # 0: the simulation is over
    start_at: float  # every time in this module is on the driver's clock


class SiteResult(Record):
    """One update of one site. It is reported at its outcome, and again when the site is done."""

    site_index: int
    round_number: int
    base_version: int
    submitted_at: float
    training_started_at: float = 0  # when the site held its base version
    masked_staleness: int | None = None  # with which the site weighted a masked update
    sent_at: float | None = None  # its last byte
    accepted_at: float | None = None
    outcome: Outcome | None = None
    refusal_reason: RefusalReason | None = None
    outcome_at: float | None = None  # when the site learned that its update had committed
    fetch: Fetch | None = None  # it finishes when the site holds the version, verified
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0
    stream_timeout_count: int = 0
    resent_bytes: int = 0
    is_done: bool = False

    @property
    def last_round_number(self) -> int:
        """A late update counts in a later round, for which the site then sends no other."""
        return max(self.round_number, self.outcome.version_number if self.outcome else 0)


class ProcessReport(Record):
    """The totals of one process since it started, and its new results."""

    uploaded_bytes: int = 0
    downloaded_bytes: int = 0
    cpu_seconds: float = 0
    results: tuple[SiteResult, ...] = ()
    hello: Hello | None = None
    error: str | None = None


class Channel:
    """One JSON message per line."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peer_name: str
    ) -> None:
        self.peer_name = peer_name
        self._reader = reader
        self._writer = writer

    def send_message(self, message: Record) -> None:
        self._writer.write(message.encode() + b"\n")

    async def receive_message(self, message_type: type[Message]) -> Message:
        """Raises `ConnectionError` once the peer has closed the channel."""
        line = await self._reader.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("the peer closed the connection")
        try:
            return message_type.decode(line)
        except ValidationError as error:
            cause = describe_validation_error(error)
            raise SimulationError(f"invalid message from {self.peer_name}: {cause}") from None

    def close(self) -> None:
        self._writer.close()


async def open_local_channel(local_socket: socket.socket, peer_name: str) -> Channel:
    reader, writer = await asyncio.open_connection(sock=local_socket, limit=MAX_MESSAGE_BYTES)
    return Channel(reader, writer, peer_name)


class DriverClock:
    """The driver's clock as seen from a site process, whatever the skew between the machines."""

    def __init__(self, offset_seconds: float) -> None:
        self._offset_seconds = offset_seconds

    def get_time(self) -> float:
        return time.monotonic() + self._offset_seconds

    async def sleep_until(self, driver_time: float) -> None:
        await asyncio.sleep(driver_time - self.get_time())


async def measure_driver_clock(channel: Channel) -> DriverClock:
    """The error is at most half of the shortest round trip among the probes."""
    probes = []
    for _ in range(CLOCK_PROBE_COUNT):
        sent_at = time.monotonic()
        channel.send_message(ClockReading(time=sent_at))
        reading = await channel.receive_message(ClockReading)
        round_trip = time.monotonic() - sent_at
        probes.append((round_trip, reading.time - sent_at - round_trip / 2))
    return DriverClock(min(probes)[1])


async def answer_clock_probes(channel: Channel) -> None:
    for _ in range(CLOCK_PROBE_COUNT):
        await channel.receive_message(ClockReading)
        channel.send_message(ClockReading(time=time.monotonic()))
