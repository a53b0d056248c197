"""`blockfed init`: creates a federation's directory."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    CHECKPOINT_HELP,
    DEFAULT_DIRECTORY,
    REPLICA_PORT,
    REPLICA_PORT_COUNT,
    WORKER_PORT,
    DirectoryOption,
    parse_host_and_port,
)
from blockfed.errors import ConfigurationError
from blockfed.model.capacity import DEFAULT_PLANNED_SITE_COUNT
from blockfed.model.config import Settings, list_modalities
from blockfed.model.schema import Schema, TensorKind, format_names
from blockfed.model.thresholds import compute_thresholds, find_token_sources
from blockfed.protocol.rpc import Address
from blockfed.server.cluster.initialize import initialize_federation
from blockfed.server.deployment import nodes
from blockfed.server.metadata.peers import MemberSpec

LOCAL_REPLICAS = [f"127.0.0.1:{REPLICA_PORT + 10 * index}" for index in range(3)]


def create_federation(
    config: Annotated[Path, typer.Argument(help="The federation.toml file.")],
    model: Annotated[Path, typer.Argument(help=f"The initial model. {CHECKPOINT_HELP}")],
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
    sites: Annotated[
        int,
        typer.Option(min=1, help="Refuse a model that has too many blocks for this many sites."),
    ] = DEFAULT_PLANNED_SITE_COUNT,
) -> None:
    """Create the certificate authority, the nodes' directories and version 0."""
    replicas = _parse_addresses("replica", replica or LOCAL_REPLICAS, REPLICA_PORT)
    default_worker = Address(node="worker-0", host=replicas[0].host, port=WORKER_PORT)
    workers = _parse_addresses("worker", worker or [], WORKER_PORT) or [default_worker]
    _check_ports(replicas, workers)
    members = [
        MemberSpec(address=a, etcd_peer_port=a.port + 1, etcd_client_port=a.port + 2)
        for a in replicas
    ]
    federation = initialize_federation(config, model, directory, members, workers, sites)
    layout = federation.layout
    print(
        f"Created {federation.name!r} in {directory}: {len(layout.blocks)} shared blocks, "
        f"{layout.size / 1e6:,.1f} MB, {len(members)} replicas.\n"
        f"Start it on this machine with `blockfed cluster up --directory {directory}`, or copy "
        f"each directory in {directory / nodes.NODES_DIRECTORY_NAME} to its machine."
    )
    _print_lookup_tables(layout.schema, federation.initial_settings)


def _print_lookup_tables(schema: Schema, settings: Settings) -> None:
    private_blocks = {block.name for block in schema.blocks if block.private}
    tables = {n for n in schema.lookup_tables if schema.tensors[n].block not in private_blocks}
    constants = {name for name in tables if schema.tensors[name].kind is TensorKind.CONSTANT}
    if constants:
        print(f"Constant lookup tables: {format_names(constants)}.")
    if names := tables - constants:
        print(f"Trained lookup tables, which each site must allow: {format_names(names)}.")
    sources = find_token_sources(schema, settings)
    modalities, token_modalities = list_modalities(schema.blocks), set().union(*sources)
    if token_modalities:
        print(f"Modalities with tokens: {format_names(token_modalities)}.")
    if frozenset() in sources:
        print(
            "A token table's block names no modality, so every such block counts as reading text."
        )
    if (others := set(modalities) - token_modalities) or not sources:
        print(
            f"Found no token table in {format_names(others, len(others)) or 'the model'}. If words "
            "or codes enter there, list the tensor that reads them in model.lookup_tables, or set "
            "modalities.NAME.has_tokens."
        )
    thresholds = compute_thresholds(schema, settings)
    for threshold in sorted({threshold.min_examples for threshold in thresholds.values()}):
        blocks = [name for name in thresholds if thresholds[name].min_examples == threshold]
        print(
            f"Held in a round with fewer than {threshold:,} examples, without the largest "
            f"contributor's: {format_names(blocks)}."
        )


def _parse_addresses(role: str, texts: list[str], default_port: int) -> list[Address]:
    return [
        Address(node=f"{role}-{index}", host=host, port=port or default_port)
        for index, (host, port) in enumerate(map(parse_host_and_port, texts))
    ]


def _check_ports(replicas: list[Address], workers: list[Address]) -> None:
    """Raise if two nodes need one port. A worker's process count is not known yet."""
    owners: dict[tuple[str, int], Address] = {}
    for address in (*replicas, *workers):
        port_count = REPLICA_PORT_COUNT if address in replicas else 1
        for port in range(address.port, address.port + port_count):
            if (owner := owners.setdefault((address.host, port), address)) != address:
                raise ConfigurationError(
                    f"{owner} and {address} both need port {port}; "
                    f"a replica uses {REPLICA_PORT_COUNT} consecutive ports"
                )
