"""Leases, which keep versions from deletion during a download. Served by the coordinator."""

from typing import Annotated

from pydantic import Field

from blockfed.model.record import Count, Name, Record
from blockfed.protocol.rpc import Call, Role

LEASE_SECONDS = 3600  # for which the versions of a stalled or crashed holder stay


class LeaseRequest(Record):
    """Creates, renews or, without `numbers`, releases the caller's lease `lease_id`."""

    lease_id: Name
    numbers: Annotated[tuple[Count, ...], Field(max_length=5000)]


class LeasedVersions(Record):
    numbers: tuple[int, ...]  # the requested versions that are now leased


SET_LEASE = Call("/v1/version/lease", {Role.SITE, Role.OPERATOR}, LeaseRequest, LeasedVersions)
