"""One start of a training job under its launcher, for `site run` and `cluster run`."""

import contextlib
import os
import secrets
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.record import Digest
from blockfed.site.code import watchdog
from blockfed.site.code.bootstrap import SPECIFICATION_FILE_NAME, JobSpecification
from blockfed.site.code.store import CodeStore
from blockfed.storage.files import create_directory
from blockfed.storage.records import write_record

DEFAULT_STOP_TIMEOUT_SECONDS = 900  # a job's exit can wait one round for its last update
MAX_LOG_BYTES = 64 << 20  # at a job's start; the older part then becomes NAME.1
LAUNCHER_EXIT_SECONDS = 10  # after its job has ended, and after its SIGTERM
# One file suits `sbatch` and `srun`, which execute it, and `torchrun`, which needs Python source.
START_SCRIPT = """\
#!{interpreter}
from blockfed.site.code.bootstrap import run_job

run_job({job_directory!a})
"""


@dataclass(frozen=True)
class JobOptions:
    """The hospital's own choices. No server message changes them."""

    launcher: Sequence[str] = ()
    arguments: Sequence[str] = ()
    stop_timeout_seconds: float = DEFAULT_STOP_TIMEOUT_SECONDS
    checks_requirements: bool = True  # False if the launcher selects another environment


def parse_launcher(text: str) -> list[str]:
    """Split `text` at spaces outside quotes. No shell reads it, so nothing is expanded."""
    try:
        launcher = shlex.split(text)
    except ValueError as error:
        raise ConfigurationError(f"invalid launcher {text!r}: {error}") from None
    if launcher and not shutil.which(launcher[0]):
        raise ConfigurationError(f"the launcher {launcher[0]!r} is not an executable on PATH")
    return launcher


class JobProcess:
    """No process of the job outlives this object's process by more than the stop timeout."""

    def __init__(
        self,
        store: CodeStore,
        code: Digest | Path,
        options: JobOptions,
        default_environment: Mapping[str, str] | None = None,
    ) -> None:
        """`code` is a bundle's digest, or a trial's own script, which needs no approval."""
        self.specification = JobSpecification(
            site_directory=store.site_directory,
            site_name=store.site_name,
            study=store.scope.study,
            stop_timeout_seconds=options.stop_timeout_seconds,
            bundle_digest=None if isinstance(code, Path) else code,
            script=code.absolute() if isinstance(code, Path) else None,
        )
        self.started_at = time.monotonic()
        self.exit_status: int | None = None  # once the launcher has ended without a stop request
        self._directory = store.jobs_directory / secrets.token_hex(16)
        self._kill_at: float | None = None
        self._is_launcher_signalled = False
        environment = {
            **(default_environment or {}),
            **os.environ,
            watchdog.JOB_ID_VARIABLE: self._directory.name,
        }
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(remove_job_directory, self._directory)
            script_path = self._write_files()
            self._watchdog = subprocess.Popen(
                watchdog.build_command("owner", self._directory, options.stop_timeout_seconds),
                stdin=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                process_group=0,
            )
            cleanup.callback(self._watchdog.communicate, b"\n")
            with open(_open_log(store.log_path), "ab") as log:
                self._process = subprocess.Popen(
                    [*(options.launcher or [sys.executable]), script_path, *options.arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=environment,
                    process_group=self._watchdog.pid,
                )
            cleanup.pop_all()

    @property
    def is_stopping(self) -> bool:
        return self._kill_at is not None

    def request_stop(self) -> None:
        """Each process that runs the entry point gets SIGTERM, and none starts any more."""
        if self._kill_at is None:
            timeout = self.specification.stop_timeout_seconds
            self._kill_at = time.monotonic() + timeout + LAUNCHER_EXIT_SECONDS
            watchdog.deactivate_job(str(self._directory))

    def poll_process(self) -> bool:
        """Return False once the job has ended, and its processes and files are removed."""
        exit_status = self._process.poll()
        if exit_status is not None and self._kill_at is None:
            self.exit_status = exit_status
            self.request_stop()  # a job on another machine can outlive its launcher
        if self._kill_at is None:
            return True
        is_idle = not watchdog.has_running_process(str(self._directory))
        if (is_idle and exit_status is not None) or time.monotonic() > self._kill_at:
            self.kill_process()
            return False
        if is_idle and not self._is_launcher_signalled:  # its job may still wait in a queue
            self._is_launcher_signalled = True
            self._kill_at = min(self._kill_at, time.monotonic() + LAUNCHER_EXIT_SECONDS)
            self._process.terminate()
        return True

    def kill_process(self) -> None:
        """Also end the script's children on this machine, such as its data loaders."""
        if self._watchdog.stdin and not self._watchdog.stdin.closed:
            self._watchdog.send_signal(signal.SIGCONT)  # the job may have stopped its group
            self._watchdog.communicate(b"\n")
        self._process.kill()
        self._process.wait()
        remove_job_directory(self._directory)

    def _write_files(self) -> Path:
        directory = create_directory(self._directory)
        write_record(directory / SPECIFICATION_FILE_NAME, self.specification)
        (directory / watchdog.LOCK_FILE_NAME).touch()
        (directory / watchdog.ACTIVE_FILE_NAME).touch()
        script = START_SCRIPT.format(interpreter=sys.executable, job_directory=str(directory))
        (script_path := directory / "blockfed-job.py").write_bytes(os.fsencode(script))
        script_path.chmod(0o700)
        return script_path


def stop_earlier_jobs(jobs_directory: Path) -> bool:
    """Stop the jobs of an owner that has died. Return whether all have ended."""
    has_ended = True
    for directory in jobs_directory.glob("*"):
        watchdog.deactivate_job(str(directory))
        if watchdog.has_running_process(str(directory)):
            has_ended = False
        else:
            remove_job_directory(directory)
    return has_ended


def remove_job_directory(directory: Path) -> None:
    for path, _, _ in os.walk(directory):
        with contextlib.suppress(OSError):
            os.chmod(path, 0o700)
    shutil.rmtree(directory, ignore_errors=True)


def _open_log(path: Path) -> int:
    if path.exists() and path.stat().st_size > MAX_LOG_BYTES:
        path.replace(f"{path}.1")
    return os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
