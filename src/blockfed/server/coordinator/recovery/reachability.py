"""Detects that nobody can connect to this replica, although its own calls and etcd work."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Network, Peer, Role
from blockfed.protocol.witnesses import REPORT_ATTESTATION, WitnessReport
from blockfed.server.metadata.leadership import LeadershipLostError

PROBE_INTERVAL_SECONDS = 2
MAX_PROBE_GAP_SECONDS = 3  # between the incoming probes of a healthy peer
MIN_SILENCE_SECONDS = 12


class Reachability:
    """Each replica calls the others periodically, so one whose peers answer expects their calls."""

    def __init__(
        self, name: str, replicas: Sequence[Address], network: Network, leader_timeout: float
    ) -> None:
        self.on_peer_relay: Callable[[], None] = lambda: None  # a peer relays for a site
        self._name = name
        self._peers = [address for address in replicas if address.node != name]
        self._network = network
        self._max_silence_seconds = max(MIN_SILENCE_SECONDS, 2 * leader_timeout)
        self._requested_at = -math.inf  # the last incoming request
        self._answered_at = -math.inf  # by a peer
        self._silent_since = math.inf  # from the first such answer after the last incoming request
        self._changed = Signal()

    def record_request(self, peer: Peer) -> None:
        """Other roles do not count: a monitor or an operator may run on this machine."""
        if peer.role is Role.SITE or (peer.role is Role.REPLICA and peer.name != self._name):
            was_unreachable, self._silent_since = self._is_unreachable(), math.inf
            self._requested_at = get_monotonic_time()
            if was_unreachable:
                self._changed.notify()

    async def run_probes(self) -> NoReturn:
        await run_all(map(self._probe_peer, self._peers))
        while True:  # a single replica has no peers
            await self._changed.wait()

    async def wait_until_reachable(self) -> None:
        await self._changed.wait_until(lambda: not self._is_unreachable())

    async def end_unreachable_term(self) -> NoReturn:
        await self._changed.wait_until(self._is_unreachable)
        seconds = self._max_silence_seconds
        raise LeadershipLostError(f"no replica or site has connected to this one for {seconds:g} s")

    def _is_unreachable(self) -> bool:
        return self._answered_at - self._silent_since > self._max_silence_seconds

    async def _probe_peer(self, address: Address) -> NoReturn:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(RequestError):
                reply = await self._network.call(
                    address, REPORT_ATTESTATION, WitnessReport(), PROBE_INTERVAL_SECONDS
                )
                self._record_answer()
                if reply.is_relaying:
                    self.on_peer_relay()

    def _record_answer(self) -> None:
        if get_monotonic_time() - self._requested_at > MAX_PROBE_GAP_SECONDS:
            self._answered_at = get_monotonic_time()
            self._silent_since = min(self._silent_since, self._answered_at - MAX_PROBE_GAP_SECONDS)
            self._changed.notify()
