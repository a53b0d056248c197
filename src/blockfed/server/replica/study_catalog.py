"""The default study's routes for the catalog, and for each further study's first files."""

import asyncio
from pathlib import Path

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, FrameReader, Peer
from blockfed.protocol.studies import catalog
from blockfed.protocol.studies.catalog import (
    GET_STUDY_FEDERATION,
    STORE_STUDY_FILE,
    FederationFile,
    StudyFile,
    StudyKey,
)
from blockfed.protocol.study import OPEN_STUDY
from blockfed.server.coordinator.api import studies
from blockfed.server.deployment.nodes import FEDERATION_FILE_NAME
from blockfed.server.replica.service import Replica
from blockfed.storage.files import create_directory, write_file_durably


def add_catalog_routes(replica: Replica, data_directory: Path) -> None:
    def write_file(path: Path, content: memoryview) -> None:
        create_directory(path.parent)
        write_file_durably(path, content)

    async def store_file(_peer: Peer, request: StudyFile, frames: FrameReader) -> Empty:
        content = bytearray()
        while len(content) <= request.size and await frames.read_header():
            content += await frames.read_payload()
        if len(content) != request.size:
            detail = f"{request.relative_path} has {len(content)} bytes, not {request.size}"
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        if replica.state is None:
            raise RequestError(ErrorCode.NO_QUORUM, f"{replica.name} has not read the studies yet")
        if (study := replica.state.studies.get(request.name)) and study.path == request.path:
            raise RequestError(ErrorCode.BAD_REQUEST, f"study {request.name!r} has started")
        path = data_directory / request.path / request.relative_path
        try:
            await asyncio.to_thread(write_file, path, memoryview(content))
        except OSError as error:
            raise RequestError(ErrorCode.STORAGE_FULL, f"cannot store {path}: {error}") from None
        return Empty()

    async def get_federation(_peer: Peer, request: StudyKey) -> FederationFile:
        path = data_directory / request.path / FEDERATION_FILE_NAME
        try:
            return FederationFile(content=(await asyncio.to_thread(path.read_bytes)).decode())
        except (OSError, UnicodeError) as error:
            detail = f"{replica.name} cannot read the configuration of {request.name!r}: {error}"
            raise RequestError(ErrorCode.UNAVAILABLE, detail) from None

    add_route, router = replica.coordinator.add_route, replica.router
    add_route(router, OPEN_STUDY, studies.open_study)
    add_route(router, catalog.LIST_STUDIES, studies.list_studies)
    add_route(router, catalog.WATCH_STUDIES, studies.watch_studies)
    add_route(router, catalog.ADD_STUDY, studies.add_study)
    add_route(router, catalog.SET_STUDY_STATE, studies.set_study_state)
    router.add_upload(STORE_STUDY_FILE, store_file)
    router.add_call(GET_STUDY_FEDERATION, get_federation)
