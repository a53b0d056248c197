"""Measures the time from an election until a waiting site has the new leader's reply.

    python -m benchmarks.leader_discovery --repeats 3

Each site repeats one call over an emulated link, which charges two round trips for a handshake.
The time of the election comes from the new leader's log.
"""

import argparse
import asyncio
import json
import time
from datetime import datetime
from pathlib import Path

from benchmarks.long_history import get_status, start_cluster, wait_until
from blockfed.client.connection import open_network
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_PROFILE
from blockfed.simulation.links import Link, LinkNetwork
from blockfed.testing.cluster import LocalCluster
from blockfed.transport.leader import LeaderClient

ROUND_TRIP_SECONDS = (0, 0.3)
WARM_UP_SECONDS = 4


async def wait_for_successor(directory: Path, round_trip_seconds: float, old_leader: str) -> float:
    """Return the Unix time of the first reply from another leader than `old_leader`."""
    network, connection = open_network(directory)
    async with network:
        link = LinkNetwork(network, Link(1e9, round_trip_seconds), frame_bytes=1)
        leader = LeaderClient(link, connection.replicas)
        while True:
            await leader.call(GET_PROFILE, Empty())
            if leader.presumed_leader.node != old_leader:
                return time.time()
            await asyncio.sleep(0.1)


async def measure_failover(
    cluster: LocalCluster, sites: dict[Path, float], action: str
) -> dict[float, float]:
    """Return the slowest site's seconds for each round trip."""
    leader = cluster.get_leader()
    asyncio.get_running_loop().call_later(WARM_UP_SECONDS, getattr(leader, action))
    times = await asyncio.gather(*(wait_for_successor(*s, leader.name) for s in sites.items()))
    elected_at = max(
        datetime.fromisoformat(json.loads(line)["time"]).timestamp()
        for node in cluster.replicas
        for line in node.read_log().splitlines()
        if "leading epoch" in line
    )
    leader.kill()
    leader.start()
    wait_until(lambda: not get_status(cluster, leader).list_faults())
    results = sorted(zip(sites.values(), times, strict=True))
    return {round_trip: round(replied_at - elected_at, 2) for round_trip, replied_at in results}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sites", type=int, default=10, help="for each round trip")
    arguments = parser.parse_args()
    with start_cluster() as cluster:
        sites = {
            cluster.enroll_site(f"site-{index}"): seconds
            for index, seconds in enumerate(ROUND_TRIP_SECONDS * arguments.sites)
        }
        for action in ["kill", "pause"] * arguments.repeats:
            seconds = asyncio.run(measure_failover(cluster, sites, action))
            print(json.dumps({"fault": action, "seconds_by_round_trip": seconds}), flush=True)


if __name__ == "__main__":
    main()
