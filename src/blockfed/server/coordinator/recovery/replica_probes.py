"""Fills the table of the replicas' health. Each replica probes the others, and reports its row."""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.replicas import PROBE_REPLICA, ReplicaHealth, ReplicaProbe, ReplicaProbeReply
from blockfed.protocol.rpc import Address, Network, Peer, Role
from blockfed.protocol.workers import MIN_PROBE_BYTES
from blockfed.server.coordinator.rules.leader_policy import ReplicaTable
from blockfed.storage.disk_monitor import DiskMonitor

PROBE_INTERVAL_SECONDS = 2
MAX_PROBE_GAP_SECONDS = 3  # between the incoming probes of a healthy peer
MIN_SILENCE_SECONDS = 12
ROW_LIFETIME_SECONDS = 6
LARGE_PROBE_INTERVAL_SECONDS = 60
LARGE_PROBE_TIMEOUT_SECONDS = 5
MAX_LARGE_FAILURE_COUNT = 2  # in a row, each after a small probe that succeeded
MAX_SYNC_WAIT_SECONDS = 0.5  # a longer sync is reported while it is pending


@dataclass
class _PeerState:
    health: ReplicaHealth | None = None
    answered_at: float = -math.inf
    round_trip_seconds: float = math.inf  # the shortest since the link last failed
    large_failure_count: int = 0


class ReplicaProber:
    """Both ends of `PROBE_REPLICA`. A replica whose peers answer also expects their probes."""

    def __init__(
        self,
        name: str,
        replicas: Sequence[Address],
        network: Network,
        leader_timeout: float,
        disk: DiskMonitor,
        region: str | None = None,
    ) -> None:
        self.on_peer_relay: Callable[[], None] = lambda: None  # a peer relays for a site
        self.is_relaying: Callable[[], bool] = lambda: False
        self.has_quorum: Callable[[], bool] = lambda: True
        self.name = name
        self._peers = {address: _PeerState() for address in replicas if address.node != name}
        self._network = network
        self._disk = disk
        self._region = region
        self._max_silence_seconds = max(MIN_SILENCE_SECONDS, 2 * leader_timeout)
        self._requested_at = -math.inf  # the last incoming request
        self._answered_at = -math.inf  # by a peer
        self._silent_since = math.inf  # from the first such answer after the last incoming request
        self._changed = Signal()

    def build_table(self, min_time: float = -math.inf) -> ReplicaTable:
        """Return the rows of this replica, and of the peers that have answered since `min_time`."""
        min_time = max(min_time, get_monotonic_time() - ROW_LIFETIME_SECONDS)
        rows = {
            address.node: peer.health
            for address, peer in self._peers.items()
            if peer.health and peer.answered_at >= min_time
        }
        return ReplicaTable(len(self._peers) + 1, rows | {self.name: self._build_row()})

    async def measure_syncs(self) -> ReplicaTable:
        """Have all replicas sync at the same time, because they may share a disk."""
        started_at, probe = get_monotonic_time(), ReplicaProbe(measures_sync=True)
        await asyncio.gather(
            self._disk.measure_sync(MAX_SYNC_WAIT_SECONDS),
            *(
                self._send_probe(address, probe, 2 * MAX_SYNC_WAIT_SECONDS)
                for address in self._peers
            ),
        )
        return self.build_table(started_at)

    async def answer_probe(self, _: Peer, probe: ReplicaProbe) -> ReplicaProbeReply:
        if probe.measures_sync:
            await self._disk.measure_sync(MAX_SYNC_WAIT_SECONDS)
        return ReplicaProbeReply(
            health=self._build_row(), is_relaying=self.is_relaying(), padding=probe.padding
        )

    def record_request(self, peer: Peer) -> None:
        """Other roles do not count: a monitor or an operator may run on this machine."""
        if peer.role is Role.SITE or (peer.role is Role.REPLICA and peer.name != self.name):
            was_unreachable, self._silent_since = self.is_unreachable(), math.inf
            self._requested_at = get_monotonic_time()
            if was_unreachable:
                self._changed.notify()

    def is_unreachable(self) -> bool:
        """Return whether nobody connects to this replica, although its own calls work."""
        return self._answered_at - self._silent_since > self._max_silence_seconds

    async def wait_until_reachable(self) -> None:
        await self._changed.wait_until(lambda: not self.is_unreachable())

    async def run_probes(self) -> NoReturn:
        loops = (self._repeat_small_probes, self._repeat_large_probes)
        await run_all(loop(address) for loop, address in itertools.product(loops, self._peers))
        while True:  # a single replica has no peers
            await self._changed.wait()

    def _build_row(self) -> ReplicaHealth:
        return ReplicaHealth(
            region=self._region,
            sync_seconds=self._disk.sync_seconds,
            can_vote=self.has_quorum() and not self._disk.find_alert(),
            round_trip_seconds={
                address.node: peer.round_trip_seconds
                for address, peer in self._peers.items()
                if self._is_answering(peer) and peer.large_failure_count < MAX_LARGE_FAILURE_COUNT
            },
        )

    async def _repeat_small_probes(self, address: Address) -> NoReturn:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            await self._send_probe(address, ReplicaProbe(), PROBE_INTERVAL_SECONDS)

    async def _repeat_large_probes(self, address: Address) -> NoReturn:
        peer, probe = self._peers[address], ReplicaProbe(padding="0" * MIN_PROBE_BYTES)
        while True:
            is_failing = peer.large_failure_count > 0
            await asyncio.sleep(
                PROBE_INTERVAL_SECONDS if is_failing else LARGE_PROBE_INTERVAL_SECONDS
            )
            if await self._send_probe(address, probe, LARGE_PROBE_TIMEOUT_SECONDS):
                peer.large_failure_count = 0
            elif get_monotonic_time() < peer.answered_at + MAX_PROBE_GAP_SECONDS:
                peer.large_failure_count += 1

    async def _send_probe(self, address: Address, probe: ReplicaProbe, timeout: float) -> bool:
        peer, sent_at = self._peers[address], get_monotonic_time()
        try:
            reply = await self._network.call(address, PROBE_REPLICA, probe, timeout)
        except RequestError:
            return False
        now = get_monotonic_time()
        previous_seconds = peer.round_trip_seconds if self._is_answering(peer) else math.inf
        peer.round_trip_seconds = min(previous_seconds, now - sent_at)
        peer.health, peer.answered_at = reply.health, now
        if now - self._requested_at > MAX_PROBE_GAP_SECONDS:
            self._answered_at = now
            self._silent_since = min(self._silent_since, now - MAX_PROBE_GAP_SECONDS)
        if reply.is_relaying:
            self.on_peer_relay()
        return True

    @staticmethod
    def _is_answering(peer: _PeerState) -> bool:
        return get_monotonic_time() < peer.answered_at + ROW_LIFETIME_SECONDS
