"""Leader election and fenced writes, on one key.

The leader rewrites the key with every transaction, and at least twice a second. Each transaction
compares the key's previous value, which fences a deposed leader and also orders the leader's own
writes: a transaction with an unknown outcome cannot apply after its successor. A replica that sees
no change for the leader timeout takes over. Clocks decide only when that happens. A leader names
a successor by writing that replica's name, which takes over at once, as it does after a restart.
"""

import asyncio
import contextlib
import logging
import math
import random
import threading
import time
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import partial
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_until_first
from blockfed.errors import BlockfedError
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.metadata.cpu_wait import scale_timeout
from blockfed.server.metadata.messages import find_size_fault
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction
from blockfed.server.metadata.threaded_store import ThreadedStore, run_on_loop

LEADER_KEY = "leader"
POLL_INTERVAL_SECONDS = 0.25
RENEWAL_INTERVAL_SECONDS = 0.5
MAX_BLOCKED_TIMEOUT_COUNT = 3  # leader timeouts for which a busy event loop keeps its term
DEFERRAL_SECONDS = 30  # longer than the term of a successor that resigns too
RESIGNATION_TIMEOUT_SECONDS = 4  # a read and a write, on a slow disk
MAX_KEY_PREFIX_BYTES = 32  # in an external etcd, with some slack for a longer sequence number

logger = logging.getLogger(__name__)


class LeadershipLostError(BlockfedError):
    """This term is over, and the outcome of its last write may be unknown."""


class ResignationError(LeadershipLostError):
    """This term must end, so that the best of the replicas `candidates` leads, or else any."""

    def __init__(self, message: str, candidates: Collection[str] = ()) -> None:
        super().__init__(message)
        self.candidates = candidates


class LeaderRecord(Record):
    replica: str
    epoch: int
    sequence: int = 0
    is_resigned: bool = False


class Leadership:
    """The right to write for one epoch."""

    def __init__(self, store: MetadataStore, record: LeaderRecord, timeout: float) -> None:
        self.replica = record.replica
        self.epoch = record.epoch
        self.is_lost = False
        self._resumed_at = -math.inf
        self._last_write_seconds = 0.0
        self._write_start_times: list[float] = []  # of the pending writes, the oldest first
        self._store = store
        self._timeout = timeout
        self._record = record
        self._store_loop = store.loop if isinstance(store, ThreadedStore) else None
        self._lock = asyncio.Lock()  # only used on the store's loop
        self._requested_at = 0.0  # the last renewal from the caller's loop
        self._started_sequence = record.sequence
        self._required_sequence = record.sequence
        self._changed = Signal()  # a write has ended
        self._requested = Signal()  # separate, so that a request wakes no other request

    @property
    def resumed_at(self) -> float:
        """The end of the last write that had to wait for a quorum, or now while one waits."""
        now, start_times = get_monotonic_time(), self._write_start_times
        is_waiting = start_times and now - start_times[0] > self._timeout / 2
        return now if is_waiting else self._resumed_at

    @property
    def write_seconds(self) -> float:
        """The time of the last write, or of a pending one if that is longer."""
        started_at = self._write_start_times[0] if self._write_start_times else math.inf
        return max(self._last_write_seconds, get_monotonic_time() - started_at)

    async def write_transaction(self, transaction: Transaction) -> bool:
        """Apply `transaction`. Returns False if one of its own comparisons failed.

        An unknown outcome is resolved by repeating the transaction. If that is not possible, or
        the call is cancelled, the term ends; the next term's first write fences the transaction.
        One that etcd would reject for its size is not sent, and raises `too_large`.
        """
        fenced = _add_fence(transaction, self._record, self._record)
        if fault := find_size_fault(fenced, MAX_KEY_PREFIX_BYTES):
            raise RequestError(ErrorCode.TOO_LARGE, f"etcd cannot store the change: its {fault}")
        self._write_start_times.append(started_at := get_monotonic_time())
        try:
            return await run_on_loop(self._store_loop, self._write_serially(transaction))
        except BaseException:
            self.is_lost = True
            self._requested.notify()
            raise
        finally:
            self._resumed_at = self.resumed_at
            self._write_start_times.remove(started_at)
            self._last_write_seconds = get_monotonic_time() - started_at
            self._changed.notify()

    async def end_term(self, transaction: Transaction, skipped_epoch_count: int) -> NoReturn:
        """Resign with `transaction`, so that the next epoch is `skipped_epoch_count` higher."""

        async def write_resignation() -> None:
            async with self._lock:
                if not self.is_lost:
                    self.is_lost, epoch = True, self.epoch + skipped_epoch_count
                    record = self._record.replace(epoch=epoch, is_resigned=True)
                    await self._store.transact(_add_fence(transaction, self._record, record))

        await run_on_loop(self._store_loop, write_resignation())
        raise LeadershipLostError(f"epoch {self.epoch} has ended")

    async def confirm_leadership(self, timeout: float) -> bool:
        """Return whether a write that started after this call succeeded within `timeout`."""
        sequence = self._required_sequence = self._started_sequence + 1
        self._requested.notify()
        await self._changed.wait_until(
            lambda: self._record.sequence >= sequence or self.is_lost, timeout
        )
        return self._record.sequence >= sequence

    async def keep_alive(self) -> NoReturn:
        """Renew the key periodically and for `confirm_leadership`, until the term ends."""
        self._requested_at = get_monotonic_time()
        renewals = [self._renew_periodically()]
        if self._store_loop:
            renewal = self._renew_while_busy(_create_thread_clock())
            renewals.append(run_on_loop(self._store_loop, renewal))
        try:
            await run_until_first(*renewals)
        finally:
            self.is_lost = True

    async def _renew_periodically(self) -> NoReturn:
        while True:
            self._requested_at = get_monotonic_time()
            await self.write_transaction(Transaction())
            await self._requested.wait_until(
                lambda: self._required_sequence > self._record.sequence or self.is_lost,
                RENEWAL_INTERVAL_SECONDS,
            )

    async def _renew_while_busy(self, get_cpu_seconds: Callable[[], float]) -> NoReturn:
        """A failover would only move an overload, but it repairs a loop that uses no CPU time."""
        while True:
            cpu_seconds = get_cpu_seconds()
            await asyncio.sleep(RENEWAL_INTERVAL_SECONDS)
            seconds = get_monotonic_time() - self._requested_at
            is_late = self._timeout / 4 < seconds < MAX_BLOCKED_TIMEOUT_COUNT * self._timeout
            if is_late and get_cpu_seconds() > cpu_seconds:
                await self._write_serially(Transaction())

    async def _write_serially(self, transaction: Transaction) -> bool:
        async with self._lock:
            if self.is_lost:
                raise LeadershipLostError(f"epoch {self.epoch} has ended")
            try:
                return await self._write_fenced(transaction)
            except BaseException:
                self.is_lost = True
                raise

    async def _write_fenced(self, transaction: Transaction) -> bool:
        self._started_sequence += 1
        new_record = self._record.replace(sequence=self._started_sequence)
        old_value, new_value = self._record.encode(), new_record.encode()
        transaction = _add_fence(transaction, self._record, new_record)
        started_at = get_monotonic_time()
        while True:
            try:
                result = await self._store.transact(transaction)
                break
            except StoreUnavailableError as error:
                if get_monotonic_time() >= started_at + _scale_for_store(
                    self._store, 2 * self._timeout
                ):
                    raise LeadershipLostError(f"no quorum: {error}") from error
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if result.succeeded or result.actual[LEADER_KEY] == new_value:
            self._record = new_record
            return True
        if result.actual[LEADER_KEY] == old_value:
            return False
        raise LeadershipLostError(f"another replica took over from epoch {self.epoch}")


def _create_thread_clock() -> Callable[[], float]:
    """Return a reader of this thread's CPU time. Without one, as on macOS, it is always busy."""
    if not hasattr(time, "pthread_getcpuclockid"):
        return time.monotonic
    return partial(time.clock_gettime, time.pthread_getcpuclockid(threading.get_ident()))


def _scale_for_store(store: MetadataStore, seconds: float) -> float:
    """Only a real store shares this machine's cores."""
    return scale_timeout(seconds) if isinstance(store, ThreadedStore) else seconds


def _add_fence(transaction: Transaction, old: LeaderRecord, new: LeaderRecord) -> Transaction:
    return replace(
        transaction,
        expected={**transaction.expected, LEADER_KEY: old.encode()},
        puts={**transaction.puts, LEADER_KEY: new.encode()},
    )


class Election:
    def __init__(self, store: MetadataStore, replica: str, timeout: float) -> None:
        self._store = store
        self._replica = replica
        self._timeout = timeout
        self._leader: str | None = None
        self._last_epoch = 0  # that this replica has led
        self._leader_changed = Signal()
        self._takeover_lock = asyncio.Lock()
        self.get_candidacy_delay: Callable[[], float] = lambda: 0  # beyond the leader timeout

    @property
    def leader(self) -> str | None:
        """The leader as last observed, or None without a quorum."""
        return self._leader

    @leader.setter
    def leader(self, name: str | None) -> None:
        if name != self._leader:
            self._leader = name
            self._leader_changed.notify()

    async def wait_for_change(self, leader: str, timeout: float | None = None) -> None:
        """Return once this replica no longer observes `leader`, or after `timeout`."""
        await self._leader_changed.wait_until(lambda: self._leader != leader, timeout)

    async def wait_for_takeover(self) -> None:
        """Return once `leader` reflects this replica's takeover, which others may observe first."""
        async with self._takeover_lock:
            pass

    async def resign_leadership(self, successor: str | None = None) -> None:
        """Let `successor`, or any replica, take over at once. The last term must have ended."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(RESIGNATION_TIMEOUT_SECONDS):
                while value := await self._store.get(LEADER_KEY):
                    record = LeaderRecord.decode(value)
                    if record.replica != self._replica or record.is_resigned:
                        return
                    record = record.replace(
                        replica=successor or self._replica, is_resigned=successor is None
                    )
                    puts = {LEADER_KEY: record.encode()}
                    await self._store.transact(Transaction({LEADER_KEY: value}, puts))

    async def acquire_leadership(self, *, prefer_others: bool = False) -> Leadership:
        """Watch the leader, and return once this replica has replaced it.

        `prefer_others` doubles this replica's timeout, but only at first: once every replica has
        led, a lasting preference would favor none and slow every failover.
        """
        usual_timeout = self._timeout * random.uniform(1, 1.1)
        observed_value, observed_at = None, get_monotonic_time()
        deferring_until = observed_at + DEFERRAL_SECONDS * prefer_others
        has_read_failed = False
        while True:
            timeout = usual_timeout * (2 if get_monotonic_time() < deferring_until else 1)
            timeout = _scale_for_store(self._store, timeout)
            delay = self.get_candidacy_delay()
            try:
                value = await self._store.get(LEADER_KEY)
                if has_read_failed and observed_value:
                    # The leader could not renew either, so it gets time to do so. A new value
                    # proves nothing yet, because it may have been written before the outage.
                    observed_at = max(observed_at, get_monotonic_time() - timeout / 2)
                elif value != observed_value:
                    observed_at = get_monotonic_time()
                observed_value, has_read_failed = value, False
                record = LeaderRecord.decode(value) if value else None
                self.leader = record.replica if record else None
                is_vacant = (
                    record is None
                    or record.is_resigned
                    or (
                        record.replica == self._replica
                        and not (prefer_others and record.epoch == self._last_epoch)
                    )
                )
                if is_vacant or get_monotonic_time() - observed_at >= timeout + delay:
                    epoch = record.epoch + 1 if record else 1
                    new_record = LeaderRecord(replica=self._replica, epoch=epoch)
                    takeover = Transaction({LEADER_KEY: value}, {LEADER_KEY: new_record.encode()})
                    async with self._takeover_lock:
                        result = await self._store.transact(takeover)
                    if result.succeeded:
                        logger.info("leading epoch %d", epoch)
                        self.leader, self._last_epoch = self._replica, epoch
                        return Leadership(self._store, new_record, self._timeout)
            except StoreUnavailableError:
                self.leader, has_read_failed = None, True
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
