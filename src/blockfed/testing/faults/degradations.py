"""Faults that make a machine slow or lossy, but leave it reachable."""

import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import psutil

from blockfed.testing.faults.experiment import Experiment
from blockfed.testing.faults.targets import Nodes


@contextmanager
def repeat_outage(
    start: Callable[[], None], end: Callable[[], None], outage_seconds: float, gap_seconds: float
) -> Iterator[None]:
    stop_requested = threading.Event()

    def run_outages() -> None:
        while not stop_requested.wait(gap_seconds):
            start()
            time.sleep(outage_seconds)
            end()

    thread = threading.Thread(target=run_outages)
    thread.start()
    try:
        yield
    finally:
        stop_requested.set()
        thread.join()


@contextmanager
def slow_links(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Let `nodes` receive 2 to 10 chunks per second."""
    experiment.wait_for_step()
    rate = experiment.random.uniform(2, 10) * experiment.plan.probe.chunk_bytes
    experiment.cluster.limit_links(nodes, rate)
    yield
    experiment.cluster.limit_links([], rate)


@contextmanager
def lose_packets(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Withhold the traffic of `nodes` for most of each second, as retransmissions would."""
    cluster, seconds = experiment.cluster, experiment.random.uniform(0.3, 0.9)

    def block_links() -> None:
        cluster.partition(nodes)
        cluster.partition_from_sites(nodes)

    with repeat_outage(block_links, cluster.heal, seconds, 1 - seconds):
        yield


@contextmanager
def slow_disks(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Delay each sync of `nodes` and their etcd members by up to 1 s. It needs `strace`."""
    processes = [psutil.Process(node.pid) for node in nodes]
    pids = [p.pid for process in processes for p in (process, *process.children())]
    with delay_syncs(pids, experiment.random.uniform(0.3, 1)):
        yield


@contextmanager
def delay_syncs(pids: list[int], seconds: float) -> Iterator[None]:
    command = ["strace", "-fqq", "-o/dev/null", "-etrace=fsync,fdatasync"]
    command += [f"-einject=fsync,fdatasync:delay_enter={round(seconds * 1e6)}"]
    with subprocess.Popen([*command, *(f"-p{pid}" for pid in pids)]) as tracer:
        try:
            yield
            if tracer.poll():  # it ends without an error once its processes have
                raise subprocess.CalledProcessError(tracer.returncode, command)
        finally:
            tracer.kill()
