"""`MetadataStore` on etcd."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NoReturn, Self, TypeVar

from blockfed.concurrency import cancel_tasks, get_monotonic_time, run_until_first
from blockfed.server.metadata.binary import can_diverge, parse_version
from blockfed.server.metadata.gateway import EtcdGateway, ReplyTooLargeError, create_session
from blockfed.server.metadata.messages import (
    RangeReply,
    RangeRequest,
    StatusReply,
    TransactionReply,
    build_key_request,
    build_logged_read_request,
    build_page_request,
    build_transaction_request,
)
from blockfed.server.metadata.store import StoreUnavailableError, Transaction, TransactionResult

Reply = TypeVar("Reply", RangeReply, TransactionReply)

ALARM_CHECK_INTERVAL_SECONDS = 1.0
ELECTION_CHECK_INTERVAL_SECONDS = 0.25
BARRIER_KEY = "barrier"  # never written
# After an election, etcd 3.4 may block a member's reads for 8 s. See journal/leader-election.md.
LOGGED_READ_SECONDS = 10
FIRST_PAGE_KEY_COUNT = 32
MAX_PAGE_KEY_COUNT = 4096
TARGET_PAGE_BYTES = 2 << 20

logger = logging.getLogger(__name__)


class EtcdStore:
    """An async context manager. It uses one endpoint until that fails, and then the next."""

    def __init__(
        self,
        endpoints: Sequence[str],
        credentials_directory: Path,
        is_single_member: bool = False,
        *,
        is_external: bool = False,
        confirm_reply: Callable[[], Awaitable[None]] | None = None,
        get_history_index: Callable[[], int] | None = None,
    ) -> None:
        """`confirm_reply` runs after each reply, and may raise `StoreUnavailableError`.

        Revisions are compared only while `get_history_index` returns the same value.
        """
        if not endpoints or not all(url.startswith("https://") for url in endpoints):
            raise ValueError(f"etcd {endpoints=} must be one or more https URLs")
        self._endpoints = endpoints
        self._credentials_directory = credentials_directory
        self._is_single_member = is_single_member
        self._is_external = is_external
        self._confirm_reply = confirm_reply
        self._get_history_index = get_history_index or (lambda: 0)
        self._needs_barrier = is_single_member
        self._logged_version = ""
        self._endpoint_index = 0
        self._highest_revisions = defaultdict[int, int](int)  # by history index
        self._alarm_check_time = -math.inf
        self._failed_at = -math.inf
        self._raft_leader_id = 0  # as of the last status
        self._status_tasks: dict[str, asyncio.Task[StatusReply]] = {}  # the latest, by endpoint

    async def __aenter__(self) -> Self:
        self._session = create_session(self._credentials_directory)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await cancel_tasks(self._status_tasks.values())
        await self._session.close()

    async def get(self, key: str) -> bytes | None:
        return (await self._read_range(build_key_request(key))).first_value

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        values: dict[str, bytes] = {}
        start_key, limit, revision = prefix, FIRST_PAGE_KEY_COUNT, 0
        while True:
            request = build_page_request(prefix, start_key, limit, revision)
            try:
                page = await self._read_range(request)
            except StoreUnavailableError as error:  # without a size limit, a large page times out
                if limit <= (1 if isinstance(error, ReplyTooLargeError) else FIRST_PAGE_KEY_COUNT):
                    raise
                limit = max(1, limit // 16)
                continue
            values.update((entry.key.decode(), entry.value) for entry in page.entries)
            if not page.has_more:
                return values
            revision = revision or page.header.revision
            start_key = page.entries[-1].key.decode() + "\0"
            page_bytes = sum(len(entry.key) + len(entry.value) for entry in page.entries)
            fitting_key_count = max(1, limit * TARGET_PAGE_BYTES // page_bytes)
            limit = min(fitting_key_count, 16 * limit, MAX_PAGE_KEY_COUNT)

    async def transact(self, transaction: Transaction) -> TransactionResult:
        request = build_transaction_request(transaction)
        # Never repeated: after a first attempt that applied, a second would report a conflict.
        reply = await self._send_request(lambda gateway: gateway.transact(request))
        if self._needs_barrier:
            # Before 3.4.21, a single member replies while it is still syncing its log. It serves
            # a linearizable read only after that sync. See journal/library-assumptions.md.
            await self.get(BARRIER_KEY)
        if reply.succeeded:
            return TransactionResult(succeeded=True)
        values = [key_range.first_value for key_range in reply.ranges]
        return TransactionResult(False, dict(zip(transaction.expected, values, strict=True)))

    async def _read_range(self, request: RangeRequest) -> RangeReply:
        async def read_range(gateway: EtcdGateway) -> RangeReply:
            if get_monotonic_time() - self._failed_at > LOGGED_READ_SECONDS:
                return await gateway.read_range(request)
            reply = await gateway.transact(build_logged_read_request(request, BARRIER_KEY))
            return reply.ranges[0]

        remaining_attempt_count = len(self._endpoints)
        while True:
            try:
                return await self._send_request(read_range)
            except StoreUnavailableError as error:
                remaining_attempt_count -= 1
                if not remaining_attempt_count or isinstance(error, ReplyTooLargeError):
                    raise

    async def _send_request(self, send: Callable[[EtcdGateway], Awaitable[Reply]]) -> Reply:
        endpoint_index, history_index = self._endpoint_index, self._get_history_index()
        min_revision = self._highest_revisions[history_index]
        gateway = EtcdGateway(self._session, self._endpoints[endpoint_index])
        try:
            await self._check_corruption_alarm(gateway)
            reply = await run_until_first(send(gateway), self._detect_election(gateway))
            # Guards against the stale reads that old etcd releases allow.
            if (revision := reply.header.revision) < min_revision:
                detail = f"reply has {revision=}, but revision {min_revision} was seen before"
                raise StoreUnavailableError(f"{gateway.url}: {detail}")
            if self._confirm_reply:
                await self._confirm_reply()
        except StoreUnavailableError as error:
            if not (self._is_single_member or isinstance(error, ReplyTooLargeError)):
                self._failed_at = get_monotonic_time()
            self._endpoint_index = (endpoint_index + 1) % len(self._endpoints)
            raise
        revisions = self._highest_revisions
        revisions[history_index] = max(revisions[history_index], revision)
        return reply

    async def _detect_election(self, gateway: EtcdGateway) -> NoReturn:
        """A request that a member has forwarded to a lost Raft leader would only time out."""
        leader_id = self._raft_leader_id
        while self._raft_leader_id == leader_id:
            await asyncio.sleep(ELECTION_CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(StoreUnavailableError):
                self._raft_leader_id = (await self._get_shared_status(gateway)).leader_id
            leader_id = leader_id or self._raft_leader_id
        raise StoreUnavailableError(f"{gateway.url}: etcd's leader changed during the request")

    async def _get_shared_status(self, gateway: EtcdGateway) -> StatusReply:
        """Concurrent callers share one request, which their cancellation does not end.

        A further request needs a new connection, and a cancelled one closes its own. In an
        overload, those TLS handshakes would delay the leader's renewal for seconds.
        """
        task = self._status_tasks.get(gateway.url)
        if task is None or task.done():
            task = self._status_tasks[gateway.url] = asyncio.create_task(gateway.get_status())
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.wait([task])
        return task.result()

    async def _check_corruption_alarm(self, gateway: EtcdGateway) -> None:
        """Under this alarm etcd refuses writes, but still serves reads from diverged members."""
        now = get_monotonic_time()
        if now - self._alarm_check_time < ALARM_CHECK_INTERVAL_SECONDS:
            return
        status = await self._get_shared_status(gateway)
        self._raft_leader_id = status.leader_id
        if self._is_external:
            self._check_release(gateway, status.version)
        if status.has_alarm("CORRUPT"):
            raise StoreUnavailableError(f"{gateway.url}: CORRUPT alarm, the members' data differ")
        self._alarm_check_time = now

    def _check_release(self, gateway: EtcdGateway, text: str) -> None:
        version = parse_version(text)
        self._needs_barrier |= version < (3, 4, 21)  # the cluster may have a single member
        if can_diverge(version):
            detail = (
                f"{gateway.url} runs etcd {text}, whose members can diverge; install 3.5.6 or later"
            )
            if self._logged_version != text:
                logger.error("%s", detail)
            self._logged_version = text
            raise StoreUnavailableError(detail)
