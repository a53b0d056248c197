"""The handler for leases on versions."""

import time

from blockfed.protocol.leases import LEASE_SECONDS, LeasedVersions, LeaseRequest
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import ClusterState, Lease

# These bound the disk space and the size of the state that sites can claim.
MAX_LEASES_PER_SITE = 2
MAX_SITE_LEASES = 256
MAX_SITE_LEASED_VERSIONS = 8


async def set_lease(context: LeaderContext, peer: Peer, request: LeaseRequest) -> LeasedVersions:
    site = (await context.get_enrolled_site(peer)).name if peer.role is Role.SITE else None
    await context.confirm_leadership()
    key = f"{peer.role}/{peer.name}/{request.lease_id}"

    def replace_lease(state: ClusterState) -> ClusterState:
        leases = {other_key: lease for other_key, lease in state.leases.items() if other_key != key}
        numbers = tuple(sorted(set(request.numbers).intersection(state.retained_versions)))
        lease = Lease(numbers=numbers, expires_at=time.time() + LEASE_SECONDS, site=site)
        if numbers and site is None:
            leases[key] = lease
        elif numbers:
            leases = add_site_lease(leases, key, lease)
        return state.replace(leases=leases)

    state = context.state_store.state
    is_granted = key in replace_lease(state).leases
    # A release needs an earlier grant, and the other requests write nothing.
    if site and is_granted:
        context.lease_limiter.acquire_units(site)
    if is_granted or key in state.leases:
        await context.lease_writer.apply_change(replace_lease)
    lease = context.state_store.state.leases.get(key)
    return LeasedVersions(numbers=lease.numbers if lease else ())


def add_site_lease(leases: dict[str, Lease], key: str, lease: Lease) -> dict[str, Lease]:
    """Return `leases` with `lease` if the limits allow it. It may replace the site's oldest."""
    new_leases = leases | {key: lease}
    own_keys = [own_key for own_key, other in new_leases.items() if other.site == lease.site]
    for own_key in own_keys[:-MAX_LEASES_PER_SITE]:
        del new_leases[own_key]
    site_leases = [other for other in new_leases.values() if other.site]
    numbers = {number for other in site_leases for number in other.numbers}
    is_allowed = (
        len(lease.numbers) == 1
        and len(site_leases) <= MAX_SITE_LEASES
        and len(numbers) <= MAX_SITE_LEASED_VERSIONS
    )
    return new_leases if is_allowed else leases
