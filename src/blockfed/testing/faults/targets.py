"""Selects the nodes that a fault applies to."""

from collections.abc import Sequence

from blockfed.testing.cluster import LocalNode
from blockfed.testing.faults.experiment import RECOVERY_TIMEOUT_SECONDS, Experiment

Nodes = Sequence[LocalNode]


def select_nothing(_: Experiment) -> Nodes:
    return []


def select_leader(experiment: Experiment) -> Nodes:
    return [experiment.cluster.get_leader(RECOVERY_TIMEOUT_SECONDS)]


def select_minority(experiment: Experiment) -> Nodes:
    replicas = experiment.cluster.replicas
    return experiment.random.sample(replicas, len(replicas) // 2)


def select_mask_node(experiment: Experiment) -> Nodes:
    experiment.cluster.wait_until_ready(all_replicas=True)  # an earlier target has rejoined
    return _select_one(experiment, experiment.cluster.mask_nodes)


def select_mask_nodes(experiment: Experiment) -> Nodes:
    return experiment.cluster.mask_nodes


def select_one_of_each_role(experiment: Experiment) -> Nodes:
    return [*select_mask_node(experiment), *select_leader_and_worker(experiment)]


def select_majority(experiment: Experiment) -> Nodes:
    replicas = experiment.cluster.replicas
    return experiment.random.sample(replicas, len(replicas) // 2 + 1)


def select_replicas(experiment: Experiment) -> Nodes:
    return experiment.cluster.replicas


def select_workers(experiment: Experiment) -> Nodes:
    """Return the workers that own chunks, in the order that pairs owners with backups."""
    addresses = {worker.address for worker in experiment.get_status().workers if worker.is_assigned}
    running = [node for node in experiment.cluster.workers if node.is_running]
    return [node for node in running if node.address in addresses] or running


def select_worker(experiment: Experiment) -> Nodes:
    return _select_one(experiment, select_workers(experiment))


def select_owner_and_backup(experiment: Experiment) -> Nodes:
    return select_workers(experiment)[:2]


def select_machines(experiment: Experiment, machine_count: int = 1) -> Nodes:
    """Return every worker of `machine_count` of the initial machines, one machine after another."""
    plan, workers = experiment.plan, experiment.cluster.workers
    starts = range(0, plan.worker_count, plan.workers_per_machine)
    return [
        node
        for start in experiment.random.sample(starts, machine_count)
        for node in workers[start : start + plan.workers_per_machine]
    ]


def select_leader_and_worker(experiment: Experiment) -> Nodes:
    return [*select_leader(experiment), *select_worker(experiment)]


def select_leader_and_workers(experiment: Experiment) -> Nodes:
    return [*select_leader(experiment), *experiment.cluster.workers]


def select_leader_and_follower(experiment: Experiment) -> Nodes:
    [leader] = select_leader(experiment)
    followers = [node for node in experiment.cluster.replicas if node is not leader]
    return [leader, experiment.random.choice(followers)]


def select_leader_region(experiment: Experiment) -> Nodes:
    return _select_region(experiment, select_leader(experiment)[0].region)


def select_follower_region(experiment: Experiment) -> Nodes:
    [leader] = select_leader(experiment)
    regions = [region for region in experiment.cluster.region_names if region != leader.region]
    return _select_region(experiment, experiment.random.choice(regions))


def select_two_regions(experiment: Experiment) -> Nodes:
    regions = experiment.random.sample(experiment.cluster.region_names, 2)
    return [node for region in regions for node in _select_region(experiment, region)]


def _select_region(experiment: Experiment, region: str | None) -> Nodes:
    return [node for node in select_all(experiment) if node.region == region]


def select_all(experiment: Experiment) -> Nodes:
    return [node for node in experiment.cluster.nodes if node.is_running]


def select_any(experiment: Experiment) -> Nodes:
    return _select_one(experiment, select_all(experiment))


def _select_one(experiment: Experiment, nodes: Nodes) -> Nodes:
    # Exactly one draw, so that the later ones do not depend on the count of `nodes`.
    return nodes[int(experiment.random.random() * len(nodes)) :][:1]
