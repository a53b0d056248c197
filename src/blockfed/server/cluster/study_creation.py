"""Starts a further study on the running nodes, from a model or from its backup.

Both build one replica's data directory here and upload it. The other replicas copy it when they
vote, as after `blockfed init`.
"""

import asyncio
import math
import secrets
import time
from collections.abc import AsyncIterator, Collection
from dataclasses import dataclass, field
from pathlib import Path

from blockfed.concurrency import run_all
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.capacity import DEFAULT_PLANNED_SITE_COUNT
from blockfed.model.record import compute_digest
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Address, Frame, Network
from blockfed.protocol.studies.catalog import (
    ADD_STUDY,
    STORE_STUDY_FILE,
    Study,
    StudyAddition,
    StudyFile,
    StudyResources,
)
from blockfed.protocol.versioning import Feature, supports_feature
from blockfed.server.cluster.backup import read_backup_federation
from blockfed.server.cluster.initialize import store_initial_model
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.storage.files import write_file_durably
from blockfed.storage.model_inputs import read_config
from blockfed.storage.temporary_directory import create_temporary_directory
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

FRAME_BYTES = 4 << 20
PARALLEL_UPLOAD_COUNT = 8
POLL_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class StudyOptions:
    """As in `Study`."""

    port_offset: int = 0
    resources: StudyResources = field(default_factory=StudyResources)
    origin: str | None = None


def create_study(
    operator: Operator,
    name: str,
    config_path: Path,
    model_path: Path,
    options: StudyOptions,
    *,
    planned_site_count: int = DEFAULT_PLANNED_SITE_COUNT,
    timeout: float | None = None,
) -> Study:
    """Return once a majority of the replicas has stored version 0."""
    if read_config(config_path).secure_aggregation.enabled:
        raise ConfigurationError(
            f"{config_path}: only the default study can use secure_aggregation"
        )
    with create_temporary_directory(operator.directory) as draft:
        data_directory = draft / nodes.DATA_DIRECTORY_NAME
        federation = store_initial_model(
            config_path, model_path, data_directory, planned_site_count, ()
        ).replace(study_name=name)
        study = _validate_study(operator, name, federation, options, timeout)
        return _start_study(operator, study, federation, draft, timeout)


def restore_study(
    operator: Operator,
    name: str,
    backup_directory: Path,
    highest_number: int,
    *,
    port_offset: int = 0,
    survivor_directory: Path | None = None,
    revoked_sites: Collection[str] = (),
    timeout: float | None = None,
) -> tuple[int, int]:
    """Return the restored and the new version's number. The study's old data stays on the nodes."""
    federation = read_backup_federation(backup_directory)
    if federation is None or federation.study_name != name:
        raise ConfigurationError(f"{backup_directory} is not a backup of study {name!r}")
    options = StudyOptions(port_offset)
    if old := next((s for s in operator.list_studies(timeout).studies if s.name == name), None):
        options = StudyOptions(port_offset, old.resources, old.origin)
    study = _validate_study(operator, name, federation, options, timeout)
    if revoked_sites:
        operator.revoke_sites(revoked_sites, timeout)
    with create_temporary_directory(operator.directory) as draft:
        data_directory = draft / nodes.DATA_DIRECTORY_NAME
        numbers = restore_backup(
            backup_directory, federation, data_directory, highest_number, survivor_directory
        )
        _start_study(operator, study, federation, draft, timeout)
    return numbers


def _validate_study(
    operator: Operator,
    name: str,
    federation: Federation,
    options: StudyOptions,
    timeout: float | None,
) -> Study:
    """Return the catalog's entry, or raise before anything is uploaded."""
    status = operator.get_status(timeout)
    if not supports_feature(status.feature_level, Feature.STUDIES):
        level = Feature.STUDIES.level
        raise ConfigurationError(
            f"a further study needs feature level {level}; upgrade every server"
        )
    if names := [name for name, replica in status.replicas.items() if not replica]:
        raise BlockfedError(
            f"a study's first start needs all replicas; start {format_names(names)}"
        )
    study = Study(
        name=name,
        study_id=secrets.token_hex(8),
        initial_version=federation.initial_version,
        federation_digest=compute_digest(federation.encode()),
        **vars(options),
    )
    operator.call(ADD_STUDY, StudyAddition(study=study, is_dry_run=True), timeout)
    return study


def _start_study(
    operator: Operator, study: Study, federation: Federation, draft: Path, timeout: float | None
) -> Study:
    write_file_durably(draft / nodes.FEDERATION_FILE_NAME, federation.encode())
    leader = operator.get_status(timeout).leader
    address = next(a for a in operator.connection.replicas if a.node == leader)
    operator.run_coroutine(_upload_directory(operator.network, address, study, draft), None)
    study = operator.call(ADD_STUDY, StudyAddition(study=study), timeout)
    addresses = study.location.shift_addresses(operator.connection.replicas)
    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    while study.name not in operator.list_studies(timeout).latest_numbers:
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"study {study.name!r} has not started in {timeout} s. Its replicas must reach "
                f"{', '.join(map(str, addresses))}; "
                "see their logs. Until it starts, repeating the command replaces it"
            )
        time.sleep(POLL_INTERVAL_SECONDS)
    return study


async def _upload_directory(network: Network, address: Address, study: Study, draft: Path) -> None:
    data_paths = (draft / nodes.DATA_DIRECTORY_NAME).rglob("[!.]*")
    paths = iter([draft / nodes.FEDERATION_FILE_NAME, *filter(Path.is_file, data_paths)])

    async def read_frames(content: memoryview) -> AsyncIterator[Frame]:
        for index, start in enumerate(range(0, len(content), FRAME_BYTES)):
            yield Frame(index, content[start : start + FRAME_BYTES])

    async def upload_files() -> None:
        for path in paths:
            content = memoryview(await asyncio.to_thread(path.read_bytes))
            request = StudyFile(
                name=study.name,
                study_id=study.study_id,
                relative_path=path.relative_to(draft).as_posix(),
                size=len(content),
            )
            frames = read_frames(content)
            await network.upload(
                address, STORE_STUDY_FILE, request, frames, TRANSFER_TIMEOUT_SECONDS
            )

    await run_all(upload_files() for _ in range(PARALLEL_UPLOAD_COUNT))
