"""Commands that create a federation and run its nodes."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.common import (
    DEFAULT_DIRECTORY,
    DirectoryOption,
    parse_host_and_port,
    parse_positive_number,
    parse_size,
)
from blockfed.cluster.initialize import get_listen_host, initialize_federation
from blockfed.cluster.process import NodeProcess, supervise_processes
from blockfed.cluster.replica_node import run_replica
from blockfed.cluster.worker_node import count_cores, run_workers
from blockfed.deployment import nodes
from blockfed.deployment.connection import read_record
from blockfed.errors import ConfigurationError
from blockfed.metadata.peers import MemberSpec
from blockfed.monitoring.logs import configure_logging
from blockfed.protocol.rpc import Address

REPLICA_PORT = 7400
WORKER_PORT = 7500
MAX_LOCAL_WORKER_COUNT = 8
LOCAL_REPLICAS = [f"127.0.0.1:{REPLICA_PORT + 10 * index}" for index in range(3)]

NodeArgument = Annotated[Path, typer.Argument(help="A directory from the federation's nodes/.")]
DataOption = Annotated[
    Path | None, typer.Option("--data", help="Where to keep data. Default: NODE_DIRECTORY/data.")
]


def create_federation(
    config: Annotated[Path, typer.Argument(help="The federation.toml file.")],
    model: Annotated[Path, typer.Argument(help="The initial model, as a safetensors file.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    replica: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST[:PORT]",
            help="Repeat for each replica. It also uses the next two ports. Default: 3 local ones.",
        ),
    ] = None,
    worker: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST[:PORT]",
            help="Repeat for each worker machine. It uses one port for each core from PORT on.",
        ),
    ] = None,
) -> None:
    """Create the certificate authority, the nodes' directories and version 0."""
    replicas = _parse_addresses("replica", replica or LOCAL_REPLICAS, REPLICA_PORT)
    workers = _parse_addresses("worker", worker or [replicas[0].host], WORKER_PORT)
    members = [
        MemberSpec(address=a, etcd_peer_port=a.port + 1, etcd_client_port=a.port + 2)
        for a in replicas
    ]
    federation = initialize_federation(config, model, directory, members, workers)
    layout = federation.layout
    print(
        f"Created {federation.name!r} in {directory}: {len(layout.blocks)} shared blocks, "
        f"{layout.size / 1e6:,.1f} MB, {len(members)} replicas.\n"
        f"Start it on this machine with `blockfed cluster up --directory {directory}`, or copy "
        f"each directory in {directory / nodes.NODES_DIRECTORY_NAME} to its machine."
    )


def start_cluster(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    workers: Annotated[
        int, typer.Option(min=1, help="Worker processes for each worker directory.")
    ] = min(count_cores(), MAX_LOCAL_WORKER_COUNT),
) -> None:
    """Run every node of the federation on this machine, until interrupted."""
    configure_logging("cluster")
    nodes_directory = directory / nodes.NODES_DIRECTORY_NAME
    commands = [
        ["replica", str(path.parent)]
        for path in sorted(nodes_directory.glob(f"*/{nodes.REPLICA_FILE_NAME}"))
    ] + [
        ["worker", str(path.parent), f"--processes={workers}"]
        for path in sorted(nodes_directory.glob(f"*/{nodes.WORKER_FILE_NAME}"))
    ]
    if not commands:
        raise ConfigurationError(f"{nodes_directory} holds no node; run `blockfed init` first")
    supervise_processes([NodeProcess(command) for command in commands])


def start_replica(node_directory: NodeArgument, data_directory: DataOption = None) -> None:
    """Run one replica, with its etcd member."""
    configure_logging(node_directory.name)
    run_replica(node_directory, data_directory)


def start_worker(
    node_directory: NodeArgument,
    data_directory: DataOption = None,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    host: Annotated[str | None, typer.Option(help="The host that others connect to.")] = None,
    port: Annotated[int | None, typer.Option(min=1, max=65535, help="The first port.")] = None,
    machine: Annotated[
        str | None, typer.Option(help="Workers that can fail together share it. Default: HOST.")
    ] = None,
    staging_memory: Annotated[
        int | None, typer.Option(parser=parse_size, metavar="SIZE", help="For each process.")
    ] = None,
    staging_disk: Annotated[
        int | None, typer.Option(parser=parse_size, metavar="SIZE", help="For each process.")
    ] = None,
    weight: Annotated[
        float | None,
        typer.Option(
            parser=parse_positive_number,
            metavar="NUMBER",
            help="The relative speed of each process. Default: 1.",
        ),
    ] = None,
) -> None:
    """Run this machine's workers. SIGTERM hands their chunks to the others before they exit."""
    config = read_record(node_directory / nodes.WORKER_FILE_NAME, nodes.WorkerConfig)
    address = config.address.replace(
        host=host or config.address.host, port=port or config.address.port
    )
    overrides = {
        "address": address,
        "listen_host": get_listen_host(host)
        if address.host != config.address.host and host
        else None,
        "machine": machine,
        "process_count": processes,
        "staging_memory_bytes": staging_memory,
        "staging_disk_bytes": staging_disk,
        "weight": weight,
    }
    config = config.replace(**{key: value for key, value in overrides.items() if value is not None})
    configure_logging(f"{address.node}:{address.port}")
    run_workers(node_directory, config, data_directory)


def _parse_addresses(role: str, texts: list[str], default_port: int) -> list[Address]:
    addresses: list[Address] = []
    for index, text in enumerate(texts):
        host, port = parse_host_and_port(text)
        address = Address(node=f"{role}-{index}", host=host, port=port or default_port)
        if any((other.host, other.port) == (host, address.port) for other in addresses):
            raise ConfigurationError(f"--{role} {text!r} is given twice")
        addresses.append(address)
    return addresses
