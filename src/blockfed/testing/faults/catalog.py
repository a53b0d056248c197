"""The types of fault: what is done, and to which nodes."""

import signal
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import NamedTuple

from blockfed.testing.faults import degradations, injectors, operations, targets
from blockfed.testing.faults.experiment import Experiment
from blockfed.testing.faults.targets import Nodes


class FaultType(NamedTuple):
    inject: Callable[[Experiment, Nodes], AbstractContextManager[None]]
    select: Callable[[Experiment], Nodes]
    is_tolerated: bool = True  # rounds must commit while it lasts


_partition_one_way = partial(injectors.partition_nodes, one_way=True)
_kill_etcd = partial(injectors.signal_etcd, signal_number=signal.SIGKILL)
_pause_etcd = partial(injectors.signal_etcd, signal_number=signal.SIGSTOP)

FAULT_TYPES = {
    "kill_worker": FaultType(injectors.kill_nodes, targets.select_worker),
    "kill_owner_and_backup": FaultType(injectors.kill_nodes, targets.select_owner_and_backup),
    "kill_workers": FaultType(injectors.kill_nodes, targets.select_workers, is_tolerated=False),
    "kill_leader": FaultType(injectors.kill_nodes, targets.select_leader),
    "kill_leader_and_worker": FaultType(injectors.kill_nodes, targets.select_leader_and_worker),
    "kill_minority": FaultType(injectors.kill_nodes, targets.select_minority),
    "kill_majority": FaultType(injectors.kill_nodes, targets.select_majority, is_tolerated=False),
    "kill_all": FaultType(injectors.kill_and_audit, targets.select_all, is_tolerated=False),
    "kill_sites": FaultType(injectors.kill_sites, targets.select_nothing),
    "pause_sites": FaultType(injectors.pause_sites, targets.select_nothing),
    "pause_worker": FaultType(injectors.pause_nodes, targets.select_worker),
    "pause_leader": FaultType(injectors.pause_nodes, targets.select_leader),
    "pause_minority": FaultType(injectors.pause_nodes, targets.select_minority),
    "pause_all": FaultType(injectors.pause_nodes, targets.select_all, is_tolerated=False),
    "partition_worker": FaultType(injectors.partition_nodes, targets.select_worker),
    "partition_leader": FaultType(injectors.partition_nodes, targets.select_leader),
    "partition_leader_and_worker": FaultType(
        injectors.partition_nodes, targets.select_leader_and_worker
    ),
    "partition_minority": FaultType(injectors.partition_nodes, targets.select_minority),
    "partition_replicas": FaultType(
        injectors.partition_each, targets.select_replicas, is_tolerated=False
    ),
    "partition_worker_one_way": FaultType(_partition_one_way, targets.select_worker),
    "partition_leader_one_way": FaultType(_partition_one_way, targets.select_leader),
    "partition_minority_one_way": FaultType(_partition_one_way, targets.select_minority),
    "partition_worker_from_sites": FaultType(injectors.partition_from_sites, targets.select_worker),
    "partition_leader_from_sites": FaultType(injectors.partition_from_sites, targets.select_leader),
    "cut_owner_from_backup": FaultType(injectors.cut_links, targets.select_owner_and_backup),
    "cut_leader_from_worker": FaultType(injectors.cut_links, targets.select_leader_and_worker),
    "cut_leader_from_workers": FaultType(injectors.cut_links, targets.select_leader_and_workers),
    "cut_leader_from_follower": FaultType(injectors.cut_links, targets.select_leader_and_follower),
    "slow_worker": FaultType(injectors.slow_nodes, targets.select_worker),
    "slow_leader": FaultType(injectors.slow_nodes, targets.select_leader),
    "kill_etcd": FaultType(_kill_etcd, targets.select_leader),
    "pause_etcd": FaultType(_pause_etcd, targets.select_leader),
    "erase_disks": FaultType(injectors.erase_disks, targets.select_minority),
    "restore_old_disks": FaultType(injectors.restore_old_disks, targets.select_minority),
    "corrupt_chunks": FaultType(injectors.corrupt_chunks, targets.select_minority),
    "fill_minority_disks": FaultType(injectors.fill_disks, targets.select_minority),
    "fill_majority_disks": FaultType(
        injectors.fill_disks, targets.select_majority, is_tolerated=False
    ),
    "drain_worker": FaultType(injectors.drain_workers, targets.select_worker),
    "add_worker": FaultType(injectors.add_worker, targets.select_nothing),
    "roll_back": FaultType(injectors.roll_back, targets.select_nothing),
}
# The further faults of an extended run. Most void a round that holds exited sites' updates.
EXTENDED_FAULT_TYPES = {
    "revoke_site": FaultType(operations.revoke_site, targets.select_nothing),
    "revoke_site_and_kill_worker": FaultType(operations.revoke_site, targets.select_worker),
    "send_outlier": FaultType(operations.send_outlier, targets.select_nothing),
    "restart_all_paused": FaultType(
        operations.restart_while_paused, targets.select_all, is_tolerated=False
    ),
    "restart_workers_paused": FaultType(
        operations.restart_while_paused, targets.select_workers, is_tolerated=False
    ),
    "restart_leader_paused": FaultType(
        operations.restart_while_paused, targets.select_leader, is_tolerated=False
    ),
    "set_threshold": FaultType(operations.set_threshold, targets.select_leader),
    "kill_leader_of_lease": FaultType(operations.kill_during_lease, targets.select_leader),
    "expose_old_disk": FaultType(
        operations.expose_old_disk, targets.select_replicas, is_tolerated=False
    ),
}
# The further faults of a degraded run.
DEGRADED_FAULT_TYPES = {
    "slow_worker_link": FaultType(degradations.slow_links, targets.select_worker),
    "lossy_worker": FaultType(degradations.lose_packets, targets.select_worker),
    "slow_worker_disk": FaultType(degradations.slow_disks, targets.select_worker),
    "slow_leader_disk": FaultType(degradations.slow_disks, targets.select_leader),
    "slow_minority_disks": FaultType(degradations.slow_disks, targets.select_minority),
}
# The further faults of a combined run.
COMBINED_FAULT_TYPES = {
    "extend_and_kill_leader": FaultType(operations.extend_model, targets.select_leader),
    "extend_and_kill_machine": FaultType(operations.extend_model, targets.select_machines),
    "kill_machine": FaultType(injectors.kill_nodes, targets.select_machines),
    "pause_machine": FaultType(injectors.pause_nodes, targets.select_machines),
    "partition_machine": FaultType(injectors.partition_nodes, targets.select_machines),
    "cut_machine_link": FaultType(
        injectors.cut_machine_link, partial(targets.select_machines, machine_count=2)
    ),
}
# The further faults under secure aggregation. The first three also keep three rare sites down.
MASKED_FAULT_TYPES = {
    f"{verb}_each_role": FaultType(
        partial(injectors.crash_rare_sites, inject), targets.select_one_of_each_role
    )
    for verb, inject in [
        ("kill", injectors.kill_nodes),
        ("pause", injectors.pause_nodes),
        ("partition", injectors.partition_nodes),
    ]
} | {
    "kill_mask_service": FaultType(
        injectors.kill_nodes, targets.select_mask_nodes, is_tolerated=False
    )
}
# The further faults of a run with regions.
REGION_FAULT_TYPES = {
    f"{verb}_{role}_region": FaultType(inject, select)
    for verb, inject in {
        "kill": partial(injectors.isolate_region_servers, has_power_loss=True),
        "isolate_servers_of": partial(injectors.isolate_region_servers),
        "isolate": partial(injectors.isolate_region),
    }.items()
    for role, select in [
        ("leader", targets.select_leader_region),
        ("follower", targets.select_follower_region),
    ]
} | {
    "cut_region_link": FaultType(injectors.cut_region_link, targets.select_two_regions),
    "cut_region_link_one_way": FaultType(
        partial(injectors.cut_region_link, one_way=True), targets.select_two_regions
    ),
}
# One of these may be applied to any running node while another fault lasts.
NESTED_FAULT_TYPES = {
    "nested_kill": FaultType(injectors.kill_nodes, targets.select_any, is_tolerated=False),
    "nested_pause": FaultType(injectors.pause_nodes, targets.select_any, is_tolerated=False),
}
