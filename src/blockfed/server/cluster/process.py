"""Nodes as child processes."""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import sys
from collections.abc import Awaitable, Collection, Sequence
from pathlib import Path
from typing import NoReturn

from blockfed.concurrency import run_until_first
from blockfed.errors import EXPECTED_ERROR_STATUS, BlockfedError
from blockfed.server.cluster.shutdown import EXIT_WITH_PARENT_VARIABLE, wait_for_shutdown

STOP_TIMEOUT_SECONDS = 40
RESTART_INTERVAL_SECONDS = 1

logger = logging.getLogger(__name__)


class NodeProcess:
    """A `blockfed` command in its own process group, so that a signal reaches its children too."""

    _process_group: int | None = 0

    def __init__(
        self,
        arguments: Sequence[str],
        log_path: Path | None = None,
        cores: Collection[int] | None = None,
    ) -> None:
        self.arguments = arguments
        self.log_path = log_path
        self._cores = cores
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process else None

    @property
    def exit_status(self) -> int | None:
        """The status of a process that has ended by itself."""
        return self._process.poll() if self._process else None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def start(self) -> None:
        if self.is_running:
            return
        self.kill()  # the remains of its process group
        environment = {**os.environ, EXIT_WITH_PARENT_VARIABLE: "1", "OPENBLAS_NUM_THREADS": "1"}
        with self.log_path.open("ab") if self.log_path else contextlib.nullcontext() as log:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "blockfed", *self.arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=environment,
                process_group=self._process_group,
            )
        if self._cores:
            os.sched_setaffinity(self._process.pid, self._cores)

    def kill(self) -> None:
        self._send_signal(signal.SIGKILL)
        if self._process:
            self._process.communicate()
            self._process = None

    def pause(self) -> None:
        self._send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._send_signal(signal.SIGCONT)

    def request_stop(self) -> None:
        self.resume()
        if self._process:
            self._process.terminate()

    def stop(self) -> None:
        """Shut down in an orderly way. A worker first hands its chunks to the others."""
        self.request_stop()
        if self._process:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(STOP_TIMEOUT_SECONDS)
        self.kill()

    def _send_signal(self, signal_number: int) -> None:
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal_number)


class StudyProcess(NodeProcess):
    """It stays in its node's process group, so that a signal to the node reaches it too."""

    _process_group = None

    def _send_signal(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)


def stop_processes(processes: Collection[NodeProcess]) -> None:
    for process in processes:
        process.request_stop()
    for process in processes:
        process.stop()


def supervise_processes(processes: Sequence[NodeProcess], *services: Awaitable[None]) -> None:
    """Keep `processes` and `services` running until this one is told to stop."""

    async def restart_processes() -> NoReturn:
        while True:
            for process in processes:
                command = " ".join(process.arguments)
                if process.exit_status == EXPECTED_ERROR_STATUS:
                    raise BlockfedError(f"`blockfed {command}` failed")
                if process.exit_status is not None:
                    logger.warning("restarting `blockfed %s`", command)
                process.start()
            await asyncio.sleep(RESTART_INTERVAL_SECONDS)

    try:
        asyncio.run(run_until_first(wait_for_shutdown(), restart_processes(), *services))
    finally:
        stop_processes(processes)
