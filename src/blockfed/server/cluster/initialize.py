"""Creates a federation's directory: authorities, node directories and version 0."""

import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from blockfed.errors import ConfigurationError
from blockfed.model.capacity import (
    DEFAULT_PLANNED_SITE_COUNT,
    MAX_CHUNK_COUNT,
    MAX_CONTRIBUTION_COUNT,
    MAX_MASKED_BLOCK_COUNT,
    MAX_SITE_COUNT,
    find_capacity_fault,
)
from blockfed.model.config import MAX_CHUNK_BYTES
from blockfed.model.dtypes import MAX_INITIAL_BUFFER_VALUE
from blockfed.model.frozen_base import split_tensor
from blockfed.model.hyperparameters import Hyperparameters
from blockfed.model.layout import Chunk, Layout
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.record import Digest, compute_digest
from blockfed.model.schema import Schema, TensorKind, build_schema, validate_overlaps
from blockfed.model.token_inputs import validate_token_inputs
from blockfed.model.version import VersionRecord
from blockfed.protocol.mask_administration import ReleaseRules
from blockfed.protocol.rpc import Address
from blockfed.server.cluster.data_directory import (
    check_unused_directory,
    create_directory_atomically,
)
from blockfed.server.cluster.keys import create_authorities, issue_node_credentials
from blockfed.server.cluster.mask_service import initialize_mask_service, write_mask_credentials
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import ReplicaConfig, WorkerConfig, get_listen_host
from blockfed.server.metadata.peers import MemberSpec
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.record_store import RecordStore
from blockfed.storage.checkpoint import Checkpoint
from blockfed.storage.files import create_directory
from blockfed.storage.model_inputs import read_config, read_initial_chunk
from blockfed.storage.records import write_record

PARALLEL_WRITES = 16


def initialize_federation(
    config_path: Path,
    model_path: Path,
    directory: Path,
    members: Sequence[MemberSpec],
    workers: Sequence[Address],
    planned_site_count: int = DEFAULT_PLANNED_SITE_COUNT,
    *,
    mask_nodes: Sequence[Address] = (),
    local_mask_nodes: Sequence[Address] = (),
) -> Federation:
    """Create `directory` whole or not at all. It must not exist, or be empty.

    Secure aggregation uses another organization's `mask_nodes`. Without them, a mask service for
    trials is created in `directory`, at `local_mask_nodes`.
    """
    check_unused_directory(directory)
    if len(members) % 2 == 0:
        raise ConfigurationError(f"the replica count must be odd, such as 3; got {len(members)}")
    with create_directory_atomically(directory) as draft:
        first_replica = draft / nodes.NODES_DIRECTORY_NAME / members[0].address.node
        data_directory = first_replica / nodes.DATA_DIRECTORY_NAME
        federation = store_initial_model(
            config_path,
            model_path,
            data_directory,
            planned_site_count,
            mask_nodes,
            local_mask_nodes,
        )
        shutil.copyfile(config_path, draft / "federation.toml")
        create_authorities(draft, federation.name, members)
        write_record(draft / nodes.FEDERATION_FILE_NAME, federation)
        if federation.secure_aggregation:
            credentials = write_mask_credentials(draft, federation.name, federation.mask_nodes)
            if not mask_nodes:
                service_directory = draft / nodes.MASK_SERVICE_DIRECTORY_NAME
                initialize_mask_service(credentials, service_directory, ReleaseRules())
        for member in members:
            write_replica_directory(draft, federation, members, member.address)
        for address in workers:
            write_worker_directory(draft, federation, [m.address for m in members], address)
    return federation


def store_initial_model(
    config_path: Path,
    model_path: Path,
    data_directory: Path,
    planned_site_count: int,
    mask_nodes: Sequence[Address],
    local_mask_nodes: Sequence[Address] = (),
) -> Federation:
    """Validate the inputs, and store version 0 in a replica's `data_directory`."""
    config, model = read_config(config_path), Checkpoint(model_path)
    model.merge_ties()
    layout = Layout(build_schema(config, model.headers, model.metadata))
    validate_overlaps(model.overlaps, layout.schema.tensors)
    validate_token_inputs(layout.schema, config.settings)
    frozen_sizes = (model.headers[name].byte_count for name in layout.schema.frozen_base)
    chunk_bytes = config.cluster.chunk_bytes
    chunk_count = len(layout.chunks) + sum(-(-size // chunk_bytes) for size in frozen_sizes)
    if chunk_count > MAX_CHUNK_COUNT:
        raise ConfigurationError(
            f"the model has {chunk_count} chunks, above the limit of {MAX_CHUNK_COUNT}; "
            f"raise cluster.chunk_bytes={config.cluster.chunk_bytes}"
        )
    block_count = len(layout.blocks)
    if fault := find_capacity_fault(planned_site_count, planned_site_count * block_count):
        max_site_count = min(MAX_SITE_COUNT, MAX_CONTRIBUTION_COUNT // block_count)
        raise ConfigurationError(
            f"with {block_count:,} shared blocks, {fault}; merge blocks, or pass --sites "
            f"{max_site_count} if no more sites than that will train every block"
        )

    is_masked = config.secure_aggregation.enabled
    if mask_nodes and not is_masked:
        raise ConfigurationError(f"mask nodes need secure_aggregation.enabled in {config_path}")
    if is_masked and not (mask_nodes or local_mask_nodes):
        raise ConfigurationError("secure_aggregation.enabled needs the option --mask-node")
    if is_masked:
        _check_masked_model(layout, model, config.secure_aggregation.max_buffer_value)

    schema, record = _store_initial_version(layout, model, config.hyperparameters, data_directory)
    return Federation(
        name=config.name,
        encoded_schema=schema.model_dump_json(),
        cluster=config.cluster,
        initial_version=record.id,
        initial_settings=config.settings,
        secure_aggregation=config.secure_aggregation if is_masked else None,
        mask_nodes=tuple(mask_nodes or local_mask_nodes) if is_masked else (),
    )


def write_replica_directory(
    directory: Path, federation: Federation, members: Sequence[MemberSpec], address: Address
) -> Path:
    config = ReplicaConfig(
        name=address.node, members=tuple(members), listen_host=get_listen_host(address.host)
    )
    node_directory = _write_node_files(directory, federation, config)
    write_record(node_directory / nodes.REPLICA_FILE_NAME, config)
    return node_directory


def write_worker_directory(
    directory: Path, federation: Federation, replicas: Sequence[Address], address: Address
) -> Path:
    config = WorkerConfig(
        address=address, replicas=tuple(replicas), listen_host=get_listen_host(address.host)
    )
    node_directory = _write_node_files(directory, federation, config)
    write_record(node_directory / nodes.WORKER_FILE_NAME, config)
    return node_directory


def _check_masked_model(layout: Layout, model: Checkpoint, max_buffer_value: float) -> None:
    """Refuse a model whose updates would be refused or rounded. No later command repairs it."""
    if len(layout.blocks) > MAX_MASKED_BLOCK_COUNT:
        raise ConfigurationError(
            f"secure aggregation allows {MAX_MASKED_BLOCK_COUNT:,} shared blocks, and the model "
            f"has {len(layout.blocks):,}; merge blocks"
        )
    if 2 * layout.schema.chunk_bytes > MAX_CHUNK_BYTES:  # `model extend` can add a full chunk
        raise ConfigurationError(
            f"with secure aggregation, chunks of over {MAX_CHUNK_BYTES // 2} bytes have rounding "
            f"noise; lower cluster.chunk_bytes={layout.schema.chunk_bytes} to at most that"
        )
    buffer_chunks = (chunk for chunk in layout.chunks if chunk.kind is TensorKind.BUFFER)
    for name in dict.fromkeys(piece.name for chunk in buffer_chunks for piece in chunk.slices):
        magnitude = np.abs(model[name].astype(np.float64)).max(initial=0)
        if max_buffer_value < magnitude <= MAX_INITIAL_BUFFER_VALUE:  # else it has its own error
            raise ConfigurationError(
                f"buffer {name!r} has a magnitude of {magnitude:g}, so every update of its block "
                f"would be refused; raise secure_aggregation.max_buffer_value={max_buffer_value:g}"
            )


def _write_node_files(
    directory: Path, federation: Federation, config: ReplicaConfig | WorkerConfig
) -> Path:
    node_directory = create_directory(directory / nodes.NODES_DIRECTORY_NAME / config.address.node)
    issue_node_credentials(directory, config, node_directory)
    write_record(node_directory / nodes.FEDERATION_FILE_NAME, federation)
    return node_directory


def _store_initial_version(
    layout: Layout, model: Checkpoint, hyperparameters: Hyperparameters, data_directory: Path
) -> tuple[Schema, VersionRecord]:
    """Store version 0 as a candidate. The other replicas copy it when they vote for it.

    The returned schema has the digests of the frozen base.
    """
    chunk_store = ChunkStore(data_directory / "chunks")

    def store_chunk(chunk: Chunk) -> StoredChunk:
        payload = read_initial_chunk(model, chunk)
        digest = compute_digest(payload)
        chunk_store.write_chunk(digest, payload)
        return StoredChunk(digest=digest)

    def store_frozen_tensor(name: str) -> tuple[Digest, ...]:
        payloads = split_tensor(model[name], layout.schema.chunk_bytes)
        digests = tuple(map(compute_digest, payloads))
        for digest, payload in dict(zip(digests, payloads, strict=True)).items():
            chunk_store.write_chunk(digest, payload)
        return digests

    with ThreadPoolExecutor(PARALLEL_WRITES) as executor:
        names = layout.schema.frozen_base
        frozen_base = dict(zip(names, executor.map(store_frozen_tensor, names), strict=True))
        stored_chunks = list(executor.map(store_chunk, layout.chunks))
    entries = {
        name: BlockEntry(
            revision=0,
            contributor_count=0,
            chunks=tuple(stored_chunks[chunk.index] for chunk in block.chunks),
        )
        for name, block in layout.blocks.items()
    }
    chunk_store.sync_chunks()
    schema = layout.schema.replace(frozen_base=frozen_base)
    schema_digest = compute_digest(schema.encode())
    record = VersionRecord.build(
        None, schema_digest, entries, Ledger(), time.time(), hyperparameters=hyperparameters
    )
    RecordStore(data_directory).write_candidate(record)
    return schema, record
