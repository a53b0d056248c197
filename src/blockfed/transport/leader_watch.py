"""Learns of an election from a follower, long before a call to a silent leader times out.

See journal/leader-election.md.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncIterator, Callable, Sequence

from blockfed.protocol.errors import RequestError
from blockfed.protocol.relay import WATCH_LEADER, WATCH_POLL_SECONDS, LeaderName
from blockfed.protocol.rpc import Address, Network, replace_addresses
from blockfed.transport.http.client import HttpNetwork

START_DELAY_SECONDS = 0.5  # most calls that do not poll have ended by then
IDLE_TIMEOUT_SECONDS = 1  # spans the gap between two polls, which saves a handshake
RETRY_INTERVAL_SECONDS = 0.5
WATCH_TIMEOUT_SECONDS = WATCH_POLL_SECONDS + 10
MIN_CONNECTION_LIMIT = 8  # under a lower one, calls and transfers need every connection


def has_spare_connections(network: Network) -> bool:
    limit = network.pool.limiter.get_limit() if isinstance(network, HttpNetwork) else math.inf
    return limit >= MIN_CONNECTION_LIMIT


class LeaderWatch:
    """Holds one long poll at a follower, for as long as any call is waiting."""

    def __init__(
        self, network: Network, replicas: Sequence[Address], select_leader: Callable[[str], bool]
    ) -> None:
        """`select_leader` receives each reported leader, and returns whether to interrupt."""
        self.is_supported = True  # until a reply shows that the servers are too old
        self.load_factor = 1.0  # as in `LeaderClient`
        self._network = network
        self._replicas = random.sample(replicas, len(replicas))  # the last to fail is last
        self._has_followers = len({address.node for address in replicas}) > 1
        self._select_leader = select_leader
        self._scopes: list[asyncio.Timeout] = []  # one for each running call
        self._task: asyncio.Task[None] | None = None
        self._idle_timer: asyncio.TimerHandle | None = None

    @contextlib.asynccontextmanager
    async def interrupt_on_change(self, get_leader: Callable[[], str]) -> AsyncIterator[None]:
        """End the block, without an exception, once a follower reports another leader."""
        loop, scope = asyncio.get_running_loop(), asyncio.timeout(None)
        start_timer = loop.call_later(START_DELAY_SECONDS, self._start_task, get_leader)
        if self._idle_timer:
            self._idle_timer.cancel()
        self._scopes.append(scope)
        try:
            async with scope:
                yield
        except TimeoutError:
            if not scope.expired():
                raise
        finally:
            start_timer.cancel()
            self._scopes.remove(scope)
            # A cancellation closes the connection. With thousands of sites, the poll expires.
            if self._task and not (self._scopes or self._task.done() or self.load_factor > 1):
                self._idle_timer = loop.call_later(IDLE_TIMEOUT_SECONDS, self._task.cancel)

    def move_replicas(self, addresses: Sequence[Address]) -> None:
        self._replicas = replace_addresses(self._replicas, addresses)

    def deprioritize_replica(self, name: str) -> None:
        self._replicas.sort(key=lambda address: address.node == name)

    def _start_task(self, get_leader: Callable[[], str]) -> None:
        if self._is_needed() and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._poll_followers(get_leader()))

    def _is_needed(self) -> bool:
        is_possible = self.is_supported and self._has_followers
        return is_possible and has_spare_connections(self._network) and bool(self._scopes)

    async def _poll_followers(self, leader: str) -> None:
        while self._is_needed():
            follower = next(address for address in self._replicas if address.node != leader)
            try:
                reply = await self._network.call(
                    follower, WATCH_LEADER, LeaderName(node=leader), WATCH_TIMEOUT_SECONDS
                )
            except RequestError as error:
                self.is_supported &= not error.is_permanent
                self.deprioritize_replica(follower.node)
                await asyncio.sleep(RETRY_INTERVAL_SECONDS * self.load_factor)
                continue
            if reply.node != leader:
                self.deprioritize_replica(leader)
                leader = reply.node
                if self._select_leader(leader):
                    self._interrupt_calls()

    def _interrupt_calls(self) -> None:
        for scope in self._scopes:
            if not scope.expired():
                scope.reschedule(-math.inf)
