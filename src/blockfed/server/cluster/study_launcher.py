"""Keeps one node's processes of each further study in the state that the catalog has."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.concurrency import cancel_tasks, get_monotonic_time
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.studies.catalog import GET_STUDY_FEDERATION, KnownStudies, Study, StudyKey
from blockfed.server.cluster.process import StudyProcess, stop_processes
from blockfed.server.deployment import nodes
from blockfed.storage.files import create_directory, write_file_durably
from blockfed.storage.records import has_record, write_record
from blockfed.transport.leader import CALL_TIMEOUT_SECONDS
from blockfed.transport.tls import Credentials

POLL_INTERVAL_SECONDS = 1
RETRY_SECONDS = 3  # between two starts of one process
CREDENTIAL_POLL_SECONDS = 2

logger = logging.getLogger(__name__)


class StudyLauncher:
    def __init__(
        self,
        data_directory: Path,
        network: Network,
        replicas: Sequence[Address],
        list_studies: Callable[[KnownStudies], Awaitable[Iterable[Study]]],
        list_commands: Callable[[Study, Path], list[list[str]]],
    ) -> None:
        """`list_commands` gets the directory with `study.json` and `federation.json`."""
        self._data_directory = data_directory
        self._network = network
        self._replicas = replicas
        self._list_studies = list_studies
        self._list_commands = list_commands
        self._tasks: dict[str, asyncio.Task[NoReturn]] = {}  # by the study's path
        self._processes: dict[str, list[StudyProcess]] = {}  # likewise

    async def run(self) -> NoReturn:
        try:
            studies = tuple[Study, ...]()
            while True:
                with contextlib.suppress(RequestError):  # as from a leader of release 0.4.1
                    known = KnownStudies(study_ids=tuple(study.study_id for study in studies))
                    await self._apply_catalog(studies := tuple(await self._list_studies(known)))
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        finally:
            await cancel_tasks(self._tasks.values())
            if processes := [p for processes in self._processes.values() for p in processes]:
                await asyncio.to_thread(stop_processes, processes)

    async def _apply_catalog(self, studies: Iterable[Study]) -> None:
        running = {study.path: study for study in studies}
        for path in self._tasks.keys() - running.keys():
            logger.info("stopping %s", path)
            await cancel_tasks([self._tasks.pop(path)])
            for process in self._processes.pop(path, ()):
                await asyncio.to_thread(process.kill)  # no other process could take over its work
        for path in running.keys() - self._tasks.keys():
            self._tasks[path] = asyncio.create_task(self._run_study(running[path]))

    async def _run_study(self, study: Study) -> NoReturn:
        """No fault of a study ends its node."""
        started_at = -math.inf
        while True:
            try:
                if study.path not in self._processes:
                    self._processes[study.path] = await self._create_processes(study)
                stopped = [p for p in self._processes[study.path] if not p.is_running]
                if stopped and get_monotonic_time() - started_at >= RETRY_SECONDS:
                    logger.info("starting %d processes of study %s", len(stopped), study.name)
                    started_at = get_monotonic_time()
                    for process in stopped:
                        process.start()
            except (BlockfedError, OSError) as error:
                logger.warning("cannot start study %s: %s", study.name, error)
                await asyncio.sleep(RETRY_SECONDS)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _create_processes(self, study: Study) -> list[StudyProcess]:
        directory = self._data_directory / study.path
        path = directory / nodes.FEDERATION_FILE_NAME

        def prepare_directory() -> bool:
            """Return whether `path` is intact."""
            if not has_record(create_directory(directory) / nodes.STUDY_FILE_NAME, study):
                write_record(directory / nodes.STUDY_FILE_NAME, study)
            return path.exists() and compute_digest(path.read_bytes()) == study.federation_digest

        if not await asyncio.to_thread(prepare_directory):
            content = await fetch_federation(self._network, self._replicas, study)
            await asyncio.to_thread(write_file_durably, path, content)
        commands = await asyncio.to_thread(self._list_commands, study, directory)
        return [StudyProcess([*command, f"--study-directory={directory}"]) for command in commands]


async def fetch_federation(network: Network, replicas: Iterable[Address], study: Study) -> bytes:
    """Return the study's `federation.json` from the first of `replicas` that has it intact."""
    key = StudyKey(name=study.name, study_id=study.study_id)
    for address in replicas:
        with contextlib.suppress(RequestError):
            reply = await network.call(address, GET_STUDY_FEDERATION, key, CALL_TIMEOUT_SECONDS)
            if compute_digest(content := reply.content.encode()) == study.federation_digest:
                return content
    detail = f"no reachable replica has the configuration of study {study.name!r}"
    raise RequestError(ErrorCode.UNAVAILABLE, f"{detail}; if it is lost, restore the study")


async def follow_credentials(credentials: Credentials) -> NoReturn:
    """Adopt the keys that the default study's process renews in the same directory."""
    while True:
        await asyncio.sleep(CREDENTIAL_POLL_SECONDS)
        with contextlib.suppress(ConfigurationError):
            await asyncio.to_thread(credentials.reload_if_changed)
