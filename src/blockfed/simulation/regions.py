"""The emulated regions of a local cluster: their links' bytes, and the loss of one."""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass

from blockfed.simulation.population import SitePlan
from blockfed.testing import LocalCluster

ROLE_REGIONS = ("leader", "follower")  # the leader's, and the first other one
LOSS_ROUND_INDEX = 1  # the round before it opens the connections, and late sites count in the next
SITES_PER_RELAY_PROCESS = 200  # their handshakes can saturate its core
# A replica outside the majority may still be copying a version that every site holds.
IDLE_INTERVAL_SECONDS = 1
MAX_IDLE_BYTES = 256 << 10  # in that interval
IDLE_TIMEOUT_SECONDS = 10


@dataclass(frozen=True)
class LocalRegions:
    cluster: LocalCluster
    lost_region: str | None = None  # a name, or one of `ROLE_REGIONS`

    def add_site_routes(self, sites: Sequence[SitePlan]) -> dict[int, dict[int, int]]:
        """Return, by site index, the ports that replace the advertised ones."""
        cluster, site_ports = self.cluster, {}
        for start in range(0, len(sites), SITES_PER_RELAY_PROCESS):
            cluster.add_relay_process()  # the first one must not delay the servers' heartbeats
            ports = {name: cluster.add_site_routes(name) for name in cluster.region_names}
            for site in sites[start : start + SITES_PER_RELAY_PROCESS]:
                site_ports[site.index] = ports[str(site.region)]
        return site_ports

    async def count_bytes(self) -> int:
        return await asyncio.to_thread(self.cluster.count_cross_region_bytes)

    async def wait_until_idle(self) -> None:
        deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            byte_count = await self.count_bytes()
            await asyncio.sleep(IDLE_INTERVAL_SECONDS)
            if await self.count_bytes() - byte_count <= MAX_IDLE_BYTES:
                return

    def lose_region(self) -> None:
        """Stop the servers of `lost_region` without closing a connection, as a power loss does."""
        region = self.lost_region
        if region not in self.cluster.region_names:
            leader_region = self.cluster.get_leader().region
            others = [name for name in self.cluster.region_names if name != leader_region]
            region = leader_region if region == "leader" else others[0]
        nodes = [node for node in self.cluster.nodes if node.region == region]
        for node in nodes:
            node.pause()
        self.cluster.partition(nodes)
        self.cluster.partition_from_sites(nodes)
