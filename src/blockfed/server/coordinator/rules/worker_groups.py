"""The record of the workers with a region, which outlives their placements and a restore. Pure."""

from collections import defaultdict
from collections.abc import Iterable

from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.records import ClusterState

MAX_ADDRESSES_PER_CREDENTIAL = 8  # in one group, whose workers may change their addresses often


def record_workers(state: ClusterState, workers: Iterable[WorkerInfo]) -> ClusterState:
    """Return `state` with the running `workers`. An entry ends with a revocation or a move.

    A credential belongs to one machine, which has moved if it runs only in another group.
    """
    running = dict(sorted((str(w.address), (w.group_name, w.credential_id)) for w in workers))
    running_entries = set(running.values())
    running_ids = {credential_id for _, credential_id in running_entries}
    absent = {
        address: entry
        for address, entry in state.worker_groups.items()
        if address not in running and (entry in running_entries or entry[1] not in running_ids)
    }
    addresses_by_entry = defaultdict(list)
    for address, entry in (absent | running).items():
        addresses_by_entry[entry].append(address)
    return state.replace(
        worker_groups={
            address: (group_name, credential_id)
            for (group_name, credential_id), addresses in addresses_by_entry.items()
            if group_name and credential_id not in state.revoked_credentials
            for address in addresses[-MAX_ADDRESSES_PER_CREDENTIAL:]
        }
    )


def list_recorded_groups(state: ClusterState) -> set[str]:
    return {group_name for group_name, _ in state.worker_groups.values()}
