"""Transfers the term of a leader to which neither some site nor any follower can connect.

Followers probe only while a site asks for a relay. A probe is a TCP connection without TLS, which
the kernel accepts for a process that is overloaded or at its file limit, until the backlog is full.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import NoReturn

from blockfed.concurrency import Signal, get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.replicas import PROBE_CONNECTIONS, ConnectionReport
from blockfed.protocol.rpc import Address, Empty, Network, Peer, Role
from blockfed.server.metadata.leadership import Election, ResignationError

CONNECT_TIMEOUT_SECONDS = 3
REPORT_TIMEOUT_SECONDS = 2 * CONNECT_TIMEOUT_SECONDS + 2
RELAY_LIFETIME_SECONDS = 60  # exceeds the interval between one site's attempts at a follower
MAX_FAILURE_SECONDS = 12


def list_successors(
    leader: str, reports: Mapping[str, ConnectionReport], replica_count: int
) -> list[str]:
    """Return none if a follower connects to `leader`, and so can relay.

    A successor and a majority connect to each other: it gets votes, and does not resign in turn.
    """
    targets = {name: {name, *report.connected_names} for name, report in reports.items()}
    if any(leader in names for names in targets.values()):
        return []
    return [
        name
        for name, names in targets.items()
        if sum(name in targets.get(other, ()) for other in names) > replica_count // 2
    ]


class ConnectionProber:
    """Both ends of `PROBE_CONNECTIONS` at one replica."""

    def __init__(
        self, name: str, replicas: Sequence[Address], network: Network, election: Election
    ) -> None:
        self._name = name
        self._peers = {address.node: address for address in replicas if address.node != name}
        self._network = network
        self._election = election
        self._relayed_at = -math.inf
        self._backlogged_at = -math.inf
        self._relay_reported = Signal()

    @property
    def is_relaying(self) -> bool:
        return get_monotonic_time() - self._relayed_at < RELAY_LIFETIME_SECONDS

    def record_relay(self, peer: Peer) -> None:
        if peer.role is Role.SITE:
            self._relayed_at = get_monotonic_time()

    def record_peer_relay(self) -> None:
        self._relay_reported.notify()

    def record_backlog(self) -> None:
        """A full backlog drops connections too, and a failover would only move that load."""
        self._backlogged_at = get_monotonic_time()

    async def probe_replicas(self, leader: Peer, _: Empty) -> ConnectionReport:
        if self._election.leader != leader.name or leader.name not in self._peers:
            return ConnectionReport(connected_names=())  # it would not relay to the caller
        if await self._can_connect(leader.name):
            return ConnectionReport(connected_names=(leader.name,))
        names = [name for name in self._peers if name != leader.name]
        results = zip(names, await run_all(map(self._can_connect, names)), strict=True)
        return ConnectionReport(connected_names=tuple(name for name, result in results if result))

    async def transfer_unreachable_term(
        self, list_eligible_followers: Callable[[], Awaitable[list[str]]]
    ) -> NoReturn:
        """Count only eligible followers, because a successor could not return the term."""
        while True:
            await self._relay_reported.wait()
            failing_since = get_monotonic_time()
            eligible_names: list[str] = []
            while self._list_successors(reports := await self._request_reports()) and (
                self._backlogged_at < failing_since
            ):
                if successors := self._list_successors(
                    {name: report for name, report in reports.items() if name in eligible_names}
                ):
                    message = (
                        "a site needs a relay, and no follower has connected to this one for "
                        f"{MAX_FAILURE_SECONDS} s; a majority connects to another replica"
                    )
                    raise ResignationError(message, successors)
                await asyncio.sleep(1)
                if get_monotonic_time() - failing_since > MAX_FAILURE_SECONDS:
                    eligible_names = await list_eligible_followers()
            await asyncio.sleep(CONNECT_TIMEOUT_SECONDS)

    def _list_successors(self, reports: Mapping[str, ConnectionReport]) -> list[str]:
        return list_successors(self._name, reports, len(self._peers) + 1)

    async def _request_reports(self) -> dict[str, ConnectionReport]:
        reports: dict[str, ConnectionReport] = {}

        async def request_report(address: Address) -> None:
            with contextlib.suppress(RequestError):
                reports[address.node] = await self._network.call(
                    address, PROBE_CONNECTIONS, Empty(), REPORT_TIMEOUT_SECONDS
                )

        await run_all(map(request_report, self._peers.values()))
        return reports

    async def _can_connect(self, name: str) -> bool:
        return await self._network.probe_port(self._peers[name], CONNECT_TIMEOUT_SECONDS)
