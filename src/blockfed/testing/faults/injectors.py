"""The faults. Each is a context manager that undoes itself on exit."""

import contextlib
import resource
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import psutil

from blockfed.model.record import compute_digest
from blockfed.testing.faults import disks
from blockfed.testing.faults.chunk_files import corrupt_chains
from blockfed.testing.faults.degradations import repeat_outage
from blockfed.testing.faults.experiment import RECOVERY_TIMEOUT_SECONDS, Experiment, wait_until
from blockfed.testing.faults.targets import Nodes
from blockfed.testing.history.events import OPERATOR, Disconnect, Isolation, Rollback


@contextmanager
def pause_nodes(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_step()
    for node in nodes:
        node.pause()
    yield
    for node in nodes:
        node.resume()


@contextmanager
def slow_nodes(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Let `nodes` run for a tenth of the time, in pauses that are shorter than any timeout."""
    seconds = experiment.random.uniform(0.2, 1)

    def pause_all() -> None:
        for node in nodes:
            node.pause()

    def resume_all() -> None:
        for node in nodes:
            node.resume()

    with repeat_outage(pause_all, resume_all, seconds, seconds / 9):
        yield


@contextmanager
def signal_etcd(experiment: Experiment, nodes: Nodes, signal_number: int) -> Iterator[None]:
    """Signal only the etcd members of `nodes`. Each replica restarts a killed one itself."""
    members = [child for node in nodes for child in psutil.Process(node.pid).children()]
    experiment.wait_for_step()
    for member in members:
        member.send_signal(signal_number)
    yield
    for member in members:
        with contextlib.suppress(psutil.NoSuchProcess):
            member.resume()


@contextmanager
def kill_nodes(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    with pause_nodes(experiment, nodes):  # so that all stop at one instant
        for node in nodes:
            node.kill()
    yield
    for node in nodes:
        node.start()


@contextmanager
def kill_and_audit(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Kill every replica, and record which disks hold the last acknowledged version."""
    with kill_nodes(experiment, nodes):
        number, stored_digests = experiment.read_disks()
        yield
    experiment.record_disk_audit(number, stored_digests)


@contextmanager
def partition_nodes(
    experiment: Experiment, nodes: Nodes, one_way: bool = False, from_sites: bool = False
) -> Iterator[None]:
    """Cut `nodes` off. One way, either what they send or what they receive is lost."""
    cluster = experiment.cluster
    others = [node for node in cluster.nodes if node not in nodes]
    senders = others if one_way and experiment.random.random() < 0.5 else nodes
    experiment.wait_for_step()
    cluster.partition(senders, one_way=one_way)
    if from_sites:
        cluster.partition_from_sites(nodes)
    with _record_isolation(experiment, [node for node in nodes if node in cluster.replicas]):
        yield
    cluster.heal()


@contextmanager
def partition_each(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_step()
    for node in nodes:
        experiment.cluster.partition([node])
    with _record_isolation(experiment, nodes):
        yield
    experiment.cluster.heal()


@contextmanager
def cut_links(experiment: Experiment, nodes: Nodes, side_size: int = 1) -> Iterator[None]:
    """Separate the first `side_size` of `nodes` from the rest. Other nodes reach both sides."""
    experiment.wait_for_step()
    if len(nodes) > side_size:
        experiment.cluster.partition(nodes[:side_size], others=nodes[side_size:])
    yield
    experiment.cluster.heal()


def cut_machine_link(
    experiment: Experiment, nodes: Nodes
) -> contextlib.AbstractContextManager[None]:
    return cut_links(experiment, nodes, experiment.plan.workers_per_machine)


@contextmanager
def partition_from_sites(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_step()
    experiment.cluster.partition_from_sites(nodes)
    yield
    experiment.cluster.heal()


@contextmanager
def isolate_region_servers(
    experiment: Experiment, nodes: Nodes, has_power_loss: bool = False
) -> Iterator[None]:
    """Cut `nodes` off from all other servers and from every site. No connection is closed."""
    killed_nodes = nodes if has_power_loss else []
    with partition_nodes(experiment, nodes, from_sites=True):
        for node in killed_nodes:
            node.kill()
        yield
    for node in killed_nodes:
        node.start()


@contextmanager
def isolate_region(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Cut the region of `nodes` off, together with its sites."""
    cluster = experiment.cluster
    experiment.wait_for_step()
    cluster.partition_region(str(nodes[0].region))
    with _record_isolation(experiment, [node for node in nodes if node in cluster.replicas]):
        yield
    cluster.heal()


@contextmanager
def cut_region_link(experiment: Experiment, nodes: Nodes, one_way: bool = False) -> Iterator[None]:
    """Separate the regions of the first and the last of `nodes`. The third reaches both."""
    sender, receiver = str(nodes[0].region), str(nodes[-1].region)
    experiment.wait_for_step()
    experiment.cluster.partition_region(sender, one_way=one_way, others=[receiver])
    yield
    experiment.cluster.heal()


@contextmanager
def _record_isolation(experiment: Experiment, replicas: Nodes) -> Iterator[None]:
    started_at = time.monotonic()
    experiment.probe_replicas(replicas)  # an isolated leader still believes that it leads
    yield
    experiment.probe_replicas(replicas)
    event = Isolation(
        actor=OPERATOR,
        replicas=frozenset(node.name for node in replicas),
        min_version_count=experiment.required_version_count,
    )
    experiment.recorder.append(event, started_at)


@contextmanager
def erase_disks(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_replicas()
    with kill_nodes(experiment, nodes):
        for node in nodes:
            shutil.rmtree(node.data_directory)
    yield
    experiment.wait_for_replicas()


@contextmanager
def restore_old_disks(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_replicas()
    with pause_nodes(experiment, nodes):
        time.sleep(0.2)  # a system call in progress still completes
        for node in nodes:
            shutil.copytree(node.data_directory, node.directory / "snapshot")
    experiment.wait_for_progress(2)
    with kill_nodes(experiment, nodes):
        for node in nodes:
            shutil.rmtree(node.data_directory)
            (node.directory / "snapshot").rename(node.data_directory)
    yield
    experiment.wait_for_replicas()


@contextmanager
def corrupt_chunks(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Corrupt the latest version's chunks, and expect a read to find and repair each."""
    number = experiment.get_acknowledged_number()
    experiment.wait_for_replicas()
    record = experiment.cluster.operator.get_record(number, RECOVERY_TIMEOUT_SECONDS)
    schema = experiment.cluster.operator.fetch_schema(RECOVERY_TIMEOUT_SECONDS)
    digests = sorted(record.chunk_digests | schema.frozen_digests)
    offset = experiment.random.getrandbits(30)
    for node in nodes:
        for path in node.data_directory.glob(f"versions/{number:08d}-*"):
            disks.corrupt_file(path, offset)  # only the scrub finds this one
        corrupt_chains(node.data_directory, digests, offset)
    yield

    def is_repaired() -> bool:
        served = [experiment.read_chunks(node, digests) for node in nodes]
        if any(compute_digest(memoryview(p)) != d for chunks in served for d, p in chunks.items()):
            experiment.record_failure(f"one of {nodes} served a corrupt chunk")
        is_retained = number in experiment.get_status().retained_versions
        return not is_retained or all(len(chunks) == len(digests) for chunks in served)

    experiment.wait_for_replicas()
    wait_until(is_repaired, f"the repair of version {number} on {nodes}")


@contextmanager
def fill_disks(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Make every file write of `nodes` fail. Their etcd members keep writing."""
    experiment.wait_for_replicas()  # a member that started later would inherit the limit
    experiment.wait_for_step()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    pids = [node.pid for node in nodes if node.pid]
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    yield
    experiment.record_disk_audit(*experiment.read_disks())
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    experiment.wait_for_replicas()


@contextmanager
def drain_workers(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    experiment.wait_for_step()
    for node in nodes:
        node.stop()
    yield
    for node in nodes:
        node.start()


@contextmanager
def add_worker(experiment: Experiment, _: Nodes) -> Iterator[None]:
    stopped_workers = (node for node in experiment.cluster.workers if not node.is_running)
    node = next(stopped_workers, None) or experiment.cluster.add_worker()
    node.start()
    yield
    node.stop()


@contextmanager
def kill_sites(experiment: Experiment, _: Nodes) -> Iterator[None]:
    sites = experiment.random.sample(experiment.plan.probe.site_names, 3)
    experiment.wait_for_step()
    started_at = time.monotonic()
    for site in sites:
        experiment.load.signal_site(site, signal.SIGKILL)
    _record_disconnects(experiment, sites, started_at)
    yield


@contextmanager
def crash_rare_sites(
    inject: Callable[[Experiment, Nodes], contextlib.AbstractContextManager[None]],
    experiment: Experiment,
    nodes: Nodes,
) -> Iterator[None]:
    """Keep three sites of the rare modality down while the fault of `inject` lasts."""
    probe = experiment.plan.probe
    sites = experiment.random.sample(probe.site_names[: probe.rare_site_count], 3)
    experiment.wait_for_step()
    started_at = time.monotonic()
    with experiment.load.stop_sites(sites):
        _record_disconnects(experiment, sites, started_at)
        with inject(experiment, nodes):
            yield


@contextmanager
def pause_sites(experiment: Experiment, _: Nodes) -> Iterator[None]:
    sites = experiment.random.sample(experiment.plan.probe.site_names, 3)
    experiment.wait_for_step()
    started_at = time.monotonic()
    for site in sites:
        experiment.load.signal_site(site, signal.SIGSTOP)
    yield
    for site in sites:
        experiment.load.signal_site(site, signal.SIGCONT)
    _record_disconnects(experiment, sites, started_at, is_pause=True)


def _record_disconnects(
    experiment: Experiment, sites: list[str], started_at: float, *, is_pause: bool = False
) -> None:
    for site in sites:
        event = Disconnect(actor=OPERATOR, site=site, is_pause=is_pause)
        experiment.recorder.append(event, started_at)


@contextmanager
def roll_back(experiment: Experiment, _: Nodes) -> Iterator[None]:
    target = max(0, experiment.get_acknowledged_number() - experiment.random.randint(0, 5))
    experiment.wait_for_step()
    started_at, event = time.monotonic(), Rollback(actor=OPERATOR, target=target)
    try:
        number = experiment.cluster.operator.roll_back(target, RECOVERY_TIMEOUT_SECONDS)
        event = event.replace(number=number)
    finally:
        experiment.recorder.append(event, started_at)
    yield
