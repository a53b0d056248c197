"""Commands that run nodes."""

import itertools
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DataOption,
    DirectoryOption,
    NodeArgument,
    parse_name,
    parse_positive_number,
    parse_size,
)
from blockfed.errors import ConfigurationError
from blockfed.server.cluster.process import NodeProcess, supervise_processes
from blockfed.server.cluster.replica_node import run_replica, run_study_replica
from blockfed.server.cluster.worker_node import (
    choose_process_count,
    run_study_worker,
    run_workers,
)
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import get_listen_host
from blockfed.server.monitoring.logs import configure_logging
from blockfed.storage.records import read_record
from blockfed.transport.runtime import use_single_arena

MAX_LOCAL_WORKER_COUNT = 8

StagingOption = Annotated[
    int | None, typer.Option(parser=parse_size, metavar="SIZE", help="For each worker process.")
]
LocalRegionsOption = Annotated[
    list[str] | None,
    typer.Option("--region", help="Repeat to divide the replicas and workers among regions."),
]

RegionOption = Annotated[
    str | None,
    typer.Option(
        parser=parse_name,
        metavar="NAME",
        envvar="BLOCKFED_REGION",
        help="This machine's region. Each region aggregates its nearest sites' updates.",
    ),
]
# A node passes these two to its own child processes.
StudyDirectoryOption = Annotated[Path | None, typer.Option(hidden=True)]
RunsStudiesOption = Annotated[bool, typer.Option("--studies/--no-studies", hidden=True)]


def start_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    workers: Annotated[
        int, typer.Option(min=1, help="Worker processes for each worker directory.")
    ] = min(choose_process_count(), MAX_LOCAL_WORKER_COUNT),
    regions: LocalRegionsOption = None,
    staging_memory: StagingOption = None,
    staging_disk: StagingOption = None,
) -> None:
    """Run every node of the federation on this machine, until interrupted."""
    configure_logging("cluster")
    sizes = {"--staging-memory": staging_memory, "--staging-disk": staging_disk}
    options = [f"{name}={size}" for name, size in sizes.items() if size is not None]
    supervise_processes(create_node_processes(directory, workers, regions or (), options))


def create_node_processes(
    directory: Path, workers: int, regions: Sequence[str] = (), worker_options: Sequence[str] = ()
) -> list[NodeProcess]:
    nodes_directory, regions = directory / nodes.NODES_DIRECTORY_NAME, list(dict.fromkeys(regions))
    commands = [
        ["replica", str(path.parent)]
        for path in sorted(nodes_directory.glob(f"*/{nodes.REPLICA_FILE_NAME}"))
    ]
    for command, region in zip(commands, itertools.cycle(regions)):
        command.append(f"--region={region}")
    for path in sorted(nodes_directory.glob(f"*/{nodes.WORKER_FILE_NAME}")):
        for command in _list_worker_commands(path.parent, workers, regions):
            commands.append([*command, *worker_options])
    if not commands:
        raise ConfigurationError(f"{nodes_directory} holds no node; run `blockfed init` first")
    mask_directory = directory / nodes.MASK_SERVICE_DIRECTORY_NAME / nodes.NODES_DIRECTORY_NAME
    for path in sorted(mask_directory.glob(f"*/{nodes.MASK_NODE_FILE_NAME}")):
        commands.append(["masks", "node", str(path.parent)])
    return [NodeProcess(command) for command in commands]


def _list_worker_commands(directory: Path, count: int, regions: Sequence[str]) -> list[list[str]]:
    """Divide `count` processes among `regions`, each of which gets at least one."""
    count = max(count // (len(regions) or 1), 1)
    command = ["worker", str(directory), f"--processes={count}"]
    port = read_record(directory / nodes.WORKER_FILE_NAME, nodes.WorkerConfig).address.port
    return [
        [
            *command,
            f"--region={region}",
            f"--machine={directory.name}-{region}",
            f"--port={port + index * count}",
            f"--data={directory / nodes.DATA_DIRECTORY_NAME}-{region}",
        ]
        for index, region in enumerate(regions)
    ] or [command]


def start_replica(
    node_directory: NodeArgument,
    data_directory: DataOption = None,
    region: RegionOption = None,
    study_directory: StudyDirectoryOption = None,
) -> None:
    """Run one replica, with its etcd member."""
    use_single_arena()
    if study_directory and data_directory:
        configure_logging(f"{node_directory.name}/{study_directory.stem}")
        run_study_replica(node_directory, data_directory, study_directory, region)
    else:
        configure_logging(node_directory.name)
        run_replica(node_directory, data_directory, region)


def start_worker(
    node_directory: NodeArgument,
    data_directory: DataOption = None,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    host: Annotated[str | None, typer.Option(help="The host that others connect to.")] = None,
    port: Annotated[int | None, typer.Option(min=1, max=65535, help="The first port.")] = None,
    machine: Annotated[
        str | None, typer.Option(help="Workers that can fail together share it. Default: HOST.")
    ] = None,
    region: RegionOption = None,
    staging_memory: StagingOption = None,
    staging_disk: StagingOption = None,
    weight: Annotated[
        float | None,
        typer.Option(
            parser=parse_positive_number,
            metavar="NUMBER",
            help="Each process's relative speed, until it is measured. Default: 1.",
        ),
    ] = None,
    study_directory: StudyDirectoryOption = None,
    runs_studies: RunsStudiesOption = True,
) -> None:
    """Run this machine's workers. SIGTERM hands their chunks to the others before they exit."""
    config = read_record(node_directory / nodes.WORKER_FILE_NAME, nodes.WorkerConfig)
    address = config.address.replace(
        host=host or config.address.host, port=port or config.address.port
    )
    has_new_host = address.host != config.address.host
    overrides = {
        "address": address,
        "listen_host": get_listen_host(address.host) if has_new_host else None,
        "machine": machine,
        "region": region,
        "process_count": processes,
        "staging_memory_bytes": staging_memory,
        "staging_disk_bytes": staging_disk,
        "weight": weight,
    }
    config = config.replace(**{key: value for key, value in overrides.items() if value is not None})
    if study_directory:
        configure_logging(f"{address.node}:{address.port}/{study_directory.stem}")
        run_study_worker(node_directory, config, study_directory)
    else:
        configure_logging(f"{address.node}:{address.port}")
        run_workers(node_directory, config, data_directory, runs_studies)
