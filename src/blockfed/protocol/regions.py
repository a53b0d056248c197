"""How a client learns the regions, and tells the coordinator which of them to use.

If the profile or an offer has `region_names`, a site times empty requests to `/v1/chunks` of each
region. It then adds `regions` to `/v1/version`, `/v1/update` and `/v1/update/persist`: the
reachable ones as `preferred`, the nearest first, and any restriction as `allowed`. It checks each
plan's `region` before it sends a chunk, and for an unmasked update also `server_regions`.
"""

from typing import Annotated

from pydantic import Field

from blockfed.model.record import OMIT_IF_NONE, Name, Record
from blockfed.protocol.rpc import Address, Call, Empty, Role

MAX_REGION_COUNT = 16
DEFAULT_GROUP_NAME = ""  # of the workers without a region

RegionNames = Annotated[tuple[Name, ...], Field(max_length=MAX_REGION_COUNT)]


class RegionChoice(Record):
    preferred: RegionNames = ()  # the nearest first
    allowed: Annotated[RegionNames | None, OMIT_IF_NONE] = None  # for uploads; None: all

    def allows_region(self, region: str | None) -> bool:
        """Return whether an upload may reach `region`. No list allows a worker without one."""
        return self.allowed is None or region in self.allowed


class RegionInfo(Record):
    name: Name
    probe_addresses: tuple[Address, ...]  # of some workers; empty while it is lost
    replica_names: tuple[str, ...]


class RegionList(Record):
    regions: tuple[RegionInfo, ...]
    # Of every worker and replica, also a lost one. None stands for a server without a known region.
    server_regions: tuple[Name | None, ...] = ()


# Served by the coordinator.
GET_REGIONS = Call("/v1/regions", {Role.SITE, Role.OPERATOR}, Empty, RegionList)
