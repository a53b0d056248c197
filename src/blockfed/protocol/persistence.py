"""How a site that is about to exit leaves its update with the cluster, which can then replay it.

Before a site exits without a final state, it repeats `/v1/update/persist` until `is_durable`: it
sends every chunk by the `plan` to `/v1/persisted/put`, and then reports the `completion`. After
`is_waiting`, it asks again at once. A plan with a new upload ID means that it must send every chunk
again.
"""

from typing import Annotated

from pydantic import Field

from blockfed.model.record import OMIT_IF_NONE, Record
from blockfed.protocol.regions import RegionChoice
from blockfed.protocol.rpc import Address, Call, Download, Empty, Role, Upload
from blockfed.protocol.sites import (
    POLL_SECONDS,
    ChunkIndexes,
    Completion,
    Declaration,
    Grant,
    PollSeconds,
    RoutingReply,
    SequenceId,
    UploadPlan,
)
from blockfed.protocol.workers import Command, ShardCommand, define_command

SYNC_TIMEOUT_SECONDS = 20  # without progress; the reply to a stream follows the syncs of two disks


class PersistRequest(Record):
    """Asks for a plan, or reports that the workers have synced every chunk. Idempotent."""

    declaration: Declaration
    completion: Completion | None = None
    poll_seconds: PollSeconds = POLL_SECONDS
    # The workers that the next plan should avoid.
    unreachable_workers: Annotated[tuple[Address, ...], Field(max_length=1024)] = ()
    regions: Annotated[RegionChoice | None, OMIT_IF_NONE] = None


class PersistStatus(RoutingReply):
    is_durable: bool = False  # the update is persisted or final, so the site may exit
    plan: UploadPlan | None = None  # if the site must send the chunks now
    is_waiting: bool = False  # for admission or for the workers' listings; poll again at once


class _PersistedCommand(Command):
    persisted_id: SequenceId  # the upload ID of the grant under which the chunks were written


class ListPersisted(_PersistedCommand):
    verify_checksums: bool = False


class PersistedListing(ChunkIndexes):
    checksums: tuple[int, ...] = ()  # of every copy of the chunks


class ReadPersisted(_PersistedCommand):
    chunk_indexes: tuple[int, ...]


class PersistedSource(Record):
    address: Address
    request: ReadPersisted


class Restage(ShardCommand):
    """Stages each chunk under `grant`, from the first of `sources` that has an intact copy."""

    grant: Grant
    sources: tuple[PersistedSource, ...]


class CopyPersisted(_PersistedCommand):
    """Persists each chunk of `sources`, from the first that has it."""

    sources: tuple[PersistedSource, ...]
    encrypt_files: bool
    has_wide_chunks: bool = False


# Served by the coordinator.
PERSIST_UPDATE = Call("/v1/update/persist", {Role.SITE}, PersistRequest, PersistStatus)
# Served by workers. The owner forwards a site's chunks to its backup.
PERSIST_CHUNKS = Upload("/v1/persisted/put", {Role.SITE, Role.WORKER}, Grant, Empty)
READ_PERSISTED = Download("/v1/persisted/get", {Role.WORKER}, ReadPersisted)
LIST_PERSISTED = define_command("persisted", ListPersisted, PersistedListing)
COPY_PERSISTED = define_command("copy-persisted", CopyPersisted, ChunkIndexes)
RESTAGE = define_command("restage", Restage, Empty)
