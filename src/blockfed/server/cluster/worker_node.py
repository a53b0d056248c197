"""Runs a machine's worker processes from their directory."""

import asyncio
import logging
import os
import secrets
import shutil
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from blockfed.codec.kernels import IS_NATIVE
from blockfed.concurrency import run_until_first
from blockfed.errors import ConfigurationError
from blockfed.protocol.announcements import GET_ANNOUNCEMENT
from blockfed.protocol.rpc import Empty
from blockfed.protocol.studies.catalog import (
    MAX_PROCESS_COUNT,
    WATCH_STUDIES,
    KnownStudies,
    Study,
    StudyResources,
)
from blockfed.protocol.workers import WorkerInfo
from blockfed.resources import count_cores, read_machine_memory_bytes, read_memory_bytes
from blockfed.security.renewal import Renewer, request_certificate
from blockfed.server.cluster.data_directory import WORKER_LOCK_FILE_NAME, hold_lock
from blockfed.server.cluster.keys import follow_authorities
from blockfed.server.cluster.process import NodeProcess, supervise_processes
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.cluster.study_launcher import StudyLauncher, follow_credentials
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import WorkerConfig
from blockfed.server.monitoring.metrics import monitor_worker
from blockfed.server.worker.service import Worker
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.leader import LeaderClient
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials
from blockfed.transport.tunnel import TunnelNetwork

DEFAULT_MEMORY_FRACTION = 0.35  # the rest is for accumulators, chunks and the other roles
DEFAULT_DISK_FRACTION = 0.4  # of the free space, which a replica may share
FOREIGN_MEMORY_FRACTION = 0.2  # of the staging memory, for chunks of slower workers
RESIDENT_UPDATE_COUNT = 2  # bounds the staging memory that a small model occupies from the start
DRAIN_TIMEOUT_SECONDS = 30
MIN_PROCESS_MEMORY_BYTES = 512 << 20  # an idle process takes about 110 MiB
STUDY_STAGING_FRACTION = 1 / 8  # of the default study's budgets, for each further study
UPDATE_BYTES_PER_STUDY_PROCESS = 32 << 20  # so that a small model has few idle processes

logger = logging.getLogger(__name__)


def choose_process_count() -> int:
    return max(min(count_cores(), read_memory_bytes() // MIN_PROCESS_MEMORY_BYTES), 1)


def run_workers(
    directory: Path,
    config: WorkerConfig,
    data_directory: Path | None = None,
    runs_studies: bool = True,
) -> None:
    """Run until SIGTERM or SIGINT, then hand the chunks to the other workers."""
    federation = read_record(directory / nodes.FEDERATION_FILE_NAME, Federation)
    data_directory = create_directory(data_directory or directory / nodes.DATA_DIRECTORY_NAME)
    process_count = config.process_count or choose_process_count()
    memory_bytes, disk_bytes = resolve_staging_budgets(
        federation, config, process_count, data_directory
    )
    config = config.replace(
        process_count=process_count,
        staging_memory_bytes=memory_bytes,
        staging_disk_bytes=disk_bytes,
    )
    if process_count > 1:
        commands = _list_commands(directory, config)
        processes = [
            NodeProcess([*c, f"--data={data_directory}", "--no-studies"]) for c in commands
        ]
        supervise_processes(processes, _run_studies(directory, data_directory, config))
    else:
        _run_process(directory, data_directory, federation, config, runs_studies)


def run_study_worker(directory: Path, config: WorkerConfig, study_directory: Path) -> None:
    """Run one process of a further study. `config` has its budgets, and the default ports."""
    study = read_record(study_directory / nodes.STUDY_FILE_NAME, Study)
    config = config.replace(
        address=study.location.shift_addresses([config.address])[0],
        replicas=study.location.shift_addresses(config.replicas),
        listen_port=config.listen_port and config.listen_port + study.port_offset,
    )
    federation = read_record(study_directory / nodes.FEDERATION_FILE_NAME, Federation)
    data_directory = create_directory(study_directory / nodes.DATA_DIRECTORY_NAME)
    _run_process(directory, data_directory, federation, config, runs_studies=False)


def _list_commands(directory: Path, config: WorkerConfig) -> list[list[str]]:
    options = {
        "--processes": 1,
        "--host": config.address.host,
        "--machine": config.machine or config.address.host,
        "--staging-memory": config.staging_memory_bytes,
        "--staging-disk": config.staging_disk_bytes,
        "--weight": config.weight,
    } | ({"--region": config.region} if config.region else {})
    arguments = ["worker", str(directory), *(f"{k}={v}" for k, v in options.items())]
    ports = range(config.address.port, config.address.port + (config.process_count or 1))
    return [[*arguments, f"--port={port}"] for port in ports]


def resolve_study_resources(
    config: WorkerConfig, resources: StudyResources, update_bytes: int
) -> WorkerConfig:
    """Return `config`, which has the default study's resources, with those of a further study."""
    default_count = config.process_count or 1
    requested_count = resources.process_count or -(-update_bytes // UPDATE_BYTES_PER_STUDY_PROCESS)
    count = min(max(requested_count, 1), default_count, MAX_PROCESS_COUNT)
    share = STUDY_STAGING_FRACTION * default_count / count
    memory_bytes, disk_bytes = resources.staging_memory_bytes, resources.staging_disk_bytes
    if memory_bytes is None:
        memory_bytes = int((config.staging_memory_bytes or 0) * share)
    if disk_bytes is None:
        disk_bytes = int((config.staging_disk_bytes or 0) * share)
    return config.replace(
        process_count=count,
        staging_memory_bytes=memory_bytes,
        staging_disk_bytes=max(disk_bytes, update_bytes - memory_bytes),
    )


async def _run_studies(directory: Path, data_directory: Path, config: WorkerConfig) -> None:
    async def list_studies(known: KnownStudies) -> Iterable[Study]:
        return (await leader.call(WATCH_STUDIES, known)).studies

    def list_commands(study: Study, study_directory: Path) -> list[list[str]]:
        federation = read_record(study_directory / nodes.FEDERATION_FILE_NAME, Federation)
        size = _compute_update_bytes(federation)
        return _list_commands(directory, resolve_study_resources(config, study.resources, size))

    credentials = Credentials(directory)
    async with HttpNetwork(credentials) as network:
        leader = LeaderClient(network, replicas := config.replicas)
        launcher = StudyLauncher(data_directory, network, replicas, list_studies, list_commands)
        await run_until_first(launcher.run(), follow_credentials(credentials))


def _run_process(
    directory: Path,
    data_directory: Path,
    federation: Federation,
    config: WorkerConfig,
    runs_studies: bool,
) -> None:
    memory_bytes, disk_bytes = resolve_staging_budgets(federation, config, 1, data_directory)
    update_bytes = _compute_update_bytes(federation)
    spare_bytes = memory_bytes + disk_bytes - update_bytes
    foreign_bytes = min(int(FOREIGN_MEMORY_FRACTION * memory_bytes), spare_bytes)
    info = WorkerInfo(
        worker_id=secrets.token_hex(8),
        address=config.address,
        machine=config.machine or config.address.host,
        memory_bytes=memory_bytes - foreign_bytes,
        disk_bytes=disk_bytes,
        weight=config.weight,
        region=config.region,
        subgroup=config.subgroup,
    )
    tune_process(
        memory_bytes, min(memory_bytes - foreign_bytes, RESIDENT_UPDATE_COUNT * update_bytes)
    )
    with hold_lock(data_directory / WORKER_LOCK_FILE_NAME, is_shared=True):
        credentials = Credentials(directory)
        worker = _serve_worker(credentials, data_directory, federation, config, info, foreign_bytes)
        studies = [_run_studies(directory, data_directory, config)] if runs_studies else []
        asyncio.run(run_until_first(worker, *studies))


def resolve_staging_budgets(
    federation: Federation, config: WorkerConfig, process_count: int, directory: Path
) -> tuple[int, int]:
    """Return each process's (memory, disk) budget. Together they must hold any one update."""
    update_bytes = _compute_update_bytes(federation)
    memory_bytes, disk_bytes = config.staging_memory_bytes, config.staging_disk_bytes
    if memory_bytes is None:
        # Without a memory limit, other processes share the memory as they share the cores.
        is_limited = (total_bytes := read_memory_bytes()) < read_machine_memory_bytes()
        share_count = max(process_count, count_cores() if is_limited else os.cpu_count() or 1)
        memory_bytes = int(total_bytes * DEFAULT_MEMORY_FRACTION / share_count)
    if disk_bytes is None:
        disk_share = shutil.disk_usage(directory).free * DEFAULT_DISK_FRACTION / process_count
        disk_bytes = max(int(disk_share), update_bytes - memory_bytes)
    if memory_bytes + disk_bytes < update_bytes:
        raise ConfigurationError(
            f"the staging budgets, {memory_bytes} bytes of memory and {disk_bytes} of disk, are "
            f"below the largest possible update of {update_bytes} bytes"
        )
    return memory_bytes, disk_bytes


def _compute_update_bytes(federation: Federation) -> int:
    layout = federation.layout
    return layout.compute_transfer_size(layout.blocks, layout.schema.encodings.upload)


async def _serve_worker(
    credentials: Credentials,
    data_directory: Path,
    federation: Federation,
    config: WorkerConfig,
    info: WorkerInfo,
    foreign_bytes: int,
) -> None:
    async with HttpNetwork(credentials) as network:
        worker = Worker(
            info,
            federation,
            config.replicas,
            network,
            data_directory,
            time.process_time,
            foreign_bytes,
            partial(TunnelNetwork, network),
        )
        worker.machine_memory_bytes = read_memory_bytes()
        network.revoked_servers.check_peer = worker.router.check_peer
        monitor_worker(worker, credentials)

        async def drain_at_shutdown() -> None:
            await wait_for_shutdown()
            await worker.drain_shard(DRAIN_TIMEOUT_SECONDS)

        port = config.listen_port or config.address.port
        host, offset = config.listen_host, config.address.port_offset
        async with serve_router(worker.router, credentials, host, port, port_offset=offset):
            logger.info("serving as %s", config.address)
            if not IS_NATIVE:
                logger.warning("folding with NumPy, which is slower; reinstall with a C compiler")
            keys = (
                follow_credentials(credentials)
                if federation.study_name
                else _renew_credentials(credentials, LeaderClient(network, config.replicas))
            )
            await run_until_first(drain_at_shutdown(), worker.run(), worker.disk.run_probes(), keys)


async def _renew_credentials(credentials: Credentials, leader: LeaderClient) -> None:
    directory = credentials.directory
    renewer = Renewer(directory, partial(request_certificate, leader, directory), credentials)
    await run_until_first(
        renewer.run(), follow_authorities(renewer, lambda: leader.call(GET_ANNOUNCEMENT, Empty()))
    )
