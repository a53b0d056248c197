"""`blockfed init`: creates a federation's directory."""

from ipaddress import ip_address
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    CHECKPOINT_HELP,
    DEFAULT_DIRECTORY,
    MASK_PORT,
    REPLICA_PORT,
    REPLICA_PORT_COUNT,
    WORKER_PORT,
    DirectoryOption,
    parse_host_and_port,
)
from blockfed.errors import ConfigurationError
from blockfed.model.capacity import DEFAULT_PLANNED_SITE_COUNT
from blockfed.model.codec import LOSSLESS_FRACTION, QUANTIZED_ENCODINGS, Encoding
from blockfed.model.config import Settings, list_modalities
from blockfed.model.layout import Layout
from blockfed.model.schema import Schema, TensorKind, format_names
from blockfed.model.thresholds import compute_thresholds, find_token_sources
from blockfed.protocol.rpc import Address
from blockfed.server.cluster.initialize import initialize_federation
from blockfed.server.deployment import nodes
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.model_inputs import read_config

EXAMPLE_MBIT_PER_SECOND = 100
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
    mask_node: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST[:PORT]",
            help="With secure aggregation, repeat for each node of the second organization's mask "
            "service. Default, if all replicas are local: a local service for trials.",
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
    mask_nodes = _parse_addresses("mask", mask_node or [], MASK_PORT)
    needs_local_service = not mask_nodes and read_config(config).secure_aggregation.enabled
    local_mask_nodes = _list_local_mask_nodes(replicas) if needs_local_service else []
    _check_ports(replicas, workers, mask_nodes or local_mask_nodes)
    members = [
        MemberSpec(address=a, etcd_peer_port=a.port + 1, etcd_client_port=a.port + 2)
        for a in replicas
    ]
    federation = initialize_federation(
        config,
        model,
        directory,
        members,
        workers,
        sites,
        mask_nodes=mask_nodes,
        local_mask_nodes=local_mask_nodes,
    )
    layout = federation.layout
    print(
        f"Created {federation.name!r} in {directory}: {len(layout.blocks)} shared blocks, "
        f"{layout.size / 1e6:,.1f} MB, {len(members)} replicas.\n"
        f"Start it on this machine with `blockfed cluster up --directory {directory}`, or copy "
        f"each directory in {directory / nodes.NODES_DIRECTORY_NAME} to its machine."
    )
    _print_transfer_times(layout, is_masked=federation.secure_aggregation is not None)
    _print_frozen_base(layout.schema)
    _print_lookup_tables(layout.schema, federation.initial_settings)
    if mask_nodes:
        credentials_directory = directory / nodes.MASK_CREDENTIALS_DIRECTORY_NAME
        print(f"Send {credentials_directory} to the organization that runs the mask service.")
    elif local_mask_nodes:
        service_directory = directory / nodes.MASK_SERVICE_DIRECTORY_NAME
        print(
            f"The mask service in {service_directory} is for trials: you hold its key, so it hides "
            "no update from you. Register joined sites with `blockfed masks add-local-sites "
            f"--directory {service_directory} SITE_DIRECTORY...`."
        )


def _list_local_mask_nodes(replicas: list[Address]) -> list[Address]:
    """Return three addresses after the replicas' ports, or none unless every replica is local."""
    if not all(ip_address(nodes.get_listen_host(a.host)).is_loopback for a in replicas):
        return []
    last = max(replicas, key=lambda address: address.port)
    return [last.replace(node=f"mask-{n}", port=last.port + 10 * (n + 1)) for n in range(3)]


def _print_transfer_times(layout: Layout, is_masked: bool) -> None:
    def format_time(encoding: Encoding) -> str:
        fraction = LOSSLESS_FRACTION if encoding is Encoding.LOSSLESS else 1
        megabits = 8e-6 * fraction * layout.compute_transfer_size(layout.blocks, encoding)
        return f"{megabits / EXAMPLE_MBIT_PER_SECOND:,.1f} s"

    encodings = Encoding.LOSSLESS, *QUANTIZED_ENCODINGS
    transfer = "each upload and each download takes"
    if is_masked:
        transfer = f"each upload takes {format_time(Encoding.MASKED)}, and each download"
    times = ", ".join(f"{format_time(encoding)} as {encoding}" for encoding in encodings)
    print(
        f"At {EXAMPLE_MBIT_PER_SECOND} Mbit/s, {transfer} about {times}. "
        "Set the encodings in [encodings], or with `blockfed config set`."
    )


def _print_frozen_base(schema: Schema) -> None:
    if schema.frozen_base:
        megabytes = sum(schema.tensors[name].byte_count for name in schema.frozen_base) / 1e6
        print(f"The frozen base of {megabytes:,.1f} MB is stored once, and is part of no round.")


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
            "or codes enter there, list the tensor that reads them in model.lookup_tables. If it "
            "has under 256 rows or is not in the model, set modalities.NAME.has_tokens = true."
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


def _check_ports(
    replicas: list[Address], workers: list[Address], mask_nodes: list[Address]
) -> None:
    """Raise if two nodes need one port. A worker's process count is not known yet."""
    owners: dict[tuple[str, int], Address] = {}
    port_counts = dict.fromkeys(replicas, REPLICA_PORT_COUNT) | dict.fromkeys(workers, 1)
    port_counts |= dict.fromkeys(mask_nodes, nodes.MASK_PORT_COUNT)
    for address, port_count in port_counts.items():
        for port in range(address.port, address.port + port_count):
            if (owner := owners.setdefault((address.host, port), address)) != address:
                raise ConfigurationError(
                    f"{owner} and {address} both need port {port}; "
                    f"a replica uses {REPLICA_PORT_COUNT} consecutive ports, and a mask node "
                    f"{nodes.MASK_PORT_COUNT}"
                )
