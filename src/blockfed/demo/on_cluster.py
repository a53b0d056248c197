"""Federated training through a real local cluster."""

import tempfile
from collections import defaultdict
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np
import tomli_w
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.demo.child_process import ChildProcess
from blockfed.demo.continuous_site import select_continuous_sites
from blockfed.demo.dataset import Arrays, Site
from blockfed.demo.evaluation import TaskAucs, evaluate_version
from blockfed.demo.federation import Federation
from blockfed.demo.pooling import PooledTask, pool_version
from blockfed.demo.site_host import ROUND_TIMEOUT_SECONDS, RoundPlan, SiteHost
from blockfed.demo.training import SiteTrainer
from blockfed.model.ledger import Ledger
from blockfed.protocol.errors import RefusalReason
from blockfed.testing import LocalCluster

UNREACHED_DEADLINE_SECONDS = 86400  # each round is closed as soon as its sites have submitted
WORKER_COUNT = 2

HostProcess = ChildProcess[RoundPlan, dict[int, RefusalReason]]


@dataclass(frozen=True)
class RoundResult:
    number: int
    tensors: Arrays
    aucs: TaskAucs
    ledger: Ledger
    refusals: dict[int, RefusalReason]  # by site index
    pooled_tasks: dict[str, PooledTask] = field(default_factory=dict)  # only of the last version


def train_on_cluster(
    federation: Federation, process_count: int, has_pooled_results: bool = False
) -> Generator[RoundResult, None, None]:
    """Yield every version from 1 on. The sites run in `process_count` processes."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="blockfed-demo-")))
        hosts = [stack.enter_context(HostProcess(f"sites-{i}")) for i in range(process_count)]
        cluster = stack.enter_context(start_cluster(federation, directory))
        directories = _enroll_sites(cluster, federation.sites)
        _assign_sites(federation, directories, hosts)
        evaluator = stack.enter_context(Client(cluster.enroll_site("evaluator")))
        trainer = SiteTrainer(federation)
        for number in range(1, federation.schedule.round_count + 1):
            plan = RoundPlan(
                number,
                starting_jobs=[job for job in federation.jobs if job.start_round == number],
                submitting_jobs=[job for job in federation.jobs if job.submit_round == number],
            )
            for host in hosts:
                host.send_request(plan)
            refusals = {
                index: reason for host in hosts for index, reason in host.receive_reply().items()
            }
            cluster.close_round(ROUND_TIMEOUT_SECONDS)
            version = evaluator.fetch_version(number, timeout=ROUND_TIMEOUT_SECONDS)
            tensors, pooled_tasks = version.tensors, {}
            if has_pooled_results and number == federation.schedule.round_count:
                pooled_tasks = pool_version(trainer, version, directories, cluster.operator)
            ledger = cluster.operator.get_record(number, ROUND_TIMEOUT_SECONDS).ledger
            aucs = evaluate_version(trainer, tensors)
            yield RoundResult(number, tensors, aucs, ledger, refusals, pooled_tasks)


@contextmanager
def start_cluster(federation: Federation, directory: Path) -> Iterator[LocalCluster]:
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    rounds = federation.rounds.replace(duration_seconds=UNREACHED_DEADLINE_SECONDS)
    config = {
        "name": "demo",
        "rounds": rounds.model_dump() | federation.lowered_thresholds,
        "modalities": {name: {"has_tokens": True} for name in federation.token_modalities},
        "cluster": {"batch_size": 100, "batch_delay_seconds": 0.05},
        "blocks": [block.model_dump() for block in federation.blocks],
        **federation.config_tables,
    }
    config_path.write_text(tomli_w.dumps(config))
    save_file(dict(federation.initial_tensors), model_path)
    with LocalCluster(
        config_path, model_path, directory, worker_count=WORKER_COUNT, partitionable=False
    ) as cluster:
        yield cluster


def _assign_sites(
    federation: Federation, directories: dict[str, Path], hosts: Sequence[HostProcess]
) -> None:
    continuous_sites = select_continuous_sites(federation, max_count=len(hosts))
    continuous_indexes = {site.index for site in continuous_sites}
    # Sites with equal modalities train as one stack, so they share a process.
    sites = [site for site in federation.sites if site.index not in continuous_indexes]
    sites.sort(key=lambda site: site.modalities)
    for index, positions in enumerate(np.array_split(range(len(sites)), len(hosts))):
        hosted_sites = [sites[position] for position in positions] + continuous_sites[
            index : index + 1
        ]
        hosted_sites = [replace(site, test_examples=None) for site in hosted_sites]
        paths = {site.index: directories[site.name] for site in hosted_sites}
        hosts[index].set_handler(
            partial(SiteHost, replace(federation, sites=hosted_sites), paths, continuous_indexes)
        )


def _enroll_sites(cluster: LocalCluster, sites: Sequence[Site]) -> dict[str, Path]:
    groups: dict[float, dict[str, Sequence[str]]] = defaultdict(dict)
    for site in sites:
        groups[site.weight_multiplier][site.name] = site.modalities
    directories: dict[str, Path] = {}
    for multiplier, modalities_by_name in groups.items():
        directories |= cluster.operator.enroll_sites(
            modalities_by_name,
            cluster.directory / "sites",
            weight_multiplier=multiplier,
            timeout=ROUND_TIMEOUT_SECONDS,
        )
    cluster.accept_thresholds(directories.values())
    return directories
