"""One etcd child process: its flags, its log and its data directory."""

import asyncio
import contextlib
import ctypes
import logging
import os
import shutil
import signal
import sys
from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path

from yarl import URL

from blockfed.concurrency import run_all
from blockfed.resources import count_cores
from blockfed.server.metadata.binary import EtcdBinaryError, EtcdVersion, can_diverge, parse_version
from blockfed.server.metadata.maintenance import compute_quota_bytes
from blockfed.server.metadata.output import (
    ExitCause,
    LogEntry,
    OutputMonitor,
    parse_plain_line,
    parse_structured_line,
)
from blockfed.server.metadata.wal import is_initial_segment
from blockfed.storage.files import sync_directory
from blockfed.transport.sockets import resolve_listen_address
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME

logger = logging.getLogger(__name__)

STOP_TIMEOUT_SECONDS = 1.0
TRIAL_RUN_SECONDS = 2.0
MAX_DISCARDED_COUNT = 4
_PR_SET_PDEATHSIG = 1

_ELECTION_FLAGS = {"heartbeat-interval": 100, "election-timeout": 1500}
# A single member also waits for one election timeout after each restart.
_SINGLE_MEMBER_ELECTION_FLAGS = {"heartbeat-interval": 20, "election-timeout": 100}
_FIXED_FLAGS = {
    "pre-vote": "true",
    # The strict check refuses a learner while any other member is down.
    "strict-reconfig-check": "false",
    "snapshot-count": 5000,
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "logger": "zap",
    "log-level": "warn",
    "log-outputs": "stdout",
}
# These have the prefix `experimental-` before etcd 3.6.
_RENAMED_FLAGS = {
    "corrupt-check-time": "5m",
    # Behind a relay or NAT, a peer's source address is not in its certificate.
    "peer-skip-client-san-verification": "true",
}


@dataclass(frozen=True)
class InitialCluster:
    """What etcd needs to create its Raft log. It ignores this once the log exists."""

    peer_urls: Mapping[str, str]
    founding_token: str | None = None  # None joins an existing cluster


def format_url(host: str, port: int) -> str:
    # etcd requires the port, which str(URL) omits when it is 443.
    return f"https://{URL.build(host=host).host_subcomponent}:{port}"


@dataclass(frozen=True)
class EtcdLauncher:
    binary: Path
    name: str
    directory: Path
    credentials_directory: Path
    client_url: str
    peer_url: str
    listen_host: str
    peer_listen_port: int

    @property
    def etcd_directory(self) -> Path:
        return self.directory / "data"

    def has_log(self) -> bool:
        """Return whether etcd has stored a vote or a log entry."""
        return not all(map(is_initial_segment, self.etcd_directory.glob("member/wal/*.wal")))

    def discard_data(self) -> None:
        """Remove the data directory. One with a Raft log is kept for inspection."""
        if self.has_log():
            discarded_directory = self.directory / "discarded"
            if discarded_directory.exists():
                self._rotate_discarded_directory(discarded_directory)
            self.etcd_directory.rename(discarded_directory)
            sync_directory(self.directory)
        elif self.etcd_directory.exists():
            shutil.rmtree(self.etcd_directory)

    def _rotate_discarded_directory(self, directory: Path) -> None:
        """Renumber `directory`. At the limit it is deleted, so that the disk cannot fill."""
        paths = (directory.with_name(f"discarded-{n}") for n in range(1, MAX_DISCARDED_COUNT))
        if unused_path := next((path for path in paths if not path.exists()), None):
            directory.rename(unused_path)
        else:
            shutil.rmtree(directory)

    @contextlib.asynccontextmanager
    async def start_process(self, cluster: InitialCluster) -> AsyncIterator["EtcdProcess"]:
        """Run etcd until the context exits."""
        version = await self.read_version()
        if version < (3, 5):
            message = "%s is etcd 3.4, past its end of life; install a current 3.5 release"
            logger.warning(message, self.binary)
        database_path = self.etcd_directory / "member" / "snap" / "db"
        database_bytes = database_path.stat().st_size if database_path.exists() else 0
        quota_bytes = compute_quota_bytes(version, database_bytes)
        flags = await self._build_flags(cluster, version) | {"quota-backend-bytes": quota_bytes}
        process = await asyncio.create_subprocess_exec(
            self.binary,
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            limit=16 << 20,
            env=_build_environment(),
            preexec_fn=_build_parent_death_hook(),
        )
        try:
            yield EtcdProcess(self.name, process, quota_bytes)
        finally:
            await _stop_process(process)

    async def check_binary(self) -> bool:
        """Return whether etcd runs from an empty directory, alone and on other ports."""
        url, directory = format_url("127.0.0.1", 0), self.directory / "trial"
        trial = replace(self, directory=directory, client_url=url, peer_url=url, peer_listen_port=0)
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
        try:
            async with trial.start_process(InitialCluster({self.name: url}, "trial")) as process:
                await asyncio.wait_for(process.wait_for_exit(), TRIAL_RUN_SECONDS)
            return False
        except TimeoutError:
            return trial.has_log()
        finally:
            await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)

    async def _build_flags(
        self, cluster: InitialCluster, version: EtcdVersion
    ) -> dict[str, object]:
        # etcd listens on IP addresses only.
        listen_address = await asyncio.to_thread(resolve_listen_address, self.listen_host)
        credential_path = self.credentials_directory / CREDENTIAL_FILE_NAME
        tls_flags = {
            "cert-file": credential_path,
            "key-file": credential_path,
            "trusted-ca-file": self.credentials_directory / CA_FILE_NAME,
            "client-cert-auth": "true",
        }
        prefix = "experimental-" if version < (3, 6) else ""
        return {
            "name": self.name,
            "data-dir": self.etcd_directory,
            "listen-client-urls": self.client_url,
            "advertise-client-urls": self.client_url,
            "listen-peer-urls": format_url(listen_address, self.peer_listen_port),
            "initial-advertise-peer-urls": self.peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in cluster.peer_urls.items()),
            "initial-cluster-state": "new" if cluster.founding_token else "existing",
            "initial-cluster-token": cluster.founding_token or "unused",
            **(_ELECTION_FLAGS if len(cluster.peer_urls) > 1 else _SINGLE_MEMBER_ELECTION_FLAGS),
            **_FIXED_FLAGS,
            **{prefix + name: value for name, value in _RENAMED_FLAGS.items()},
            **tls_flags,
            **{f"peer-{name}": value for name, value in tls_flags.items()},
        }

    async def read_version(self) -> EtcdVersion:
        process = await asyncio.create_subprocess_exec(
            self.binary, "--version", stdout=asyncio.subprocess.PIPE, env=_build_environment()
        )
        try:
            output, _ = await process.communicate()
        finally:
            await _stop_process(process)
        _, _, version_text = output.decode(errors="replace").partition("etcd Version: ")
        if (version := parse_version(version_text)) < (3, 4):
            detail = f"{self.binary} is not etcd 3.4 or later: --version printed {output[:100]!r}"
            raise EtcdBinaryError(detail)
        if can_diverge(version):
            raise EtcdBinaryError(
                f"{self.binary} is etcd 3.5.{version[2]}, whose members can diverge after a "
                "crash; install 3.5.6 or later"
            )
        return version


class EtcdProcess:
    def __init__(self, name: str, process: asyncio.subprocess.Process, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self._name = name
        self._process = process

    async def wait_for_exit(self) -> ExitCause:
        """Forward etcd's output to the log until the process exits."""
        process, monitor = self._process, OutputMonitor(self._name)

        async def read_lines(
            stream: asyncio.StreamReader | None, parse_line: Callable[[str], LogEntry]
        ) -> None:
            assert stream is not None
            async for content in stream:
                monitor.record_entry(parse_line(content.decode(errors="replace").strip()))

        # Libraries print unescaped text to stderr, so no line from there counts as a log entry.
        await run_all(
            [
                read_lines(process.stdout, parse_structured_line),
                read_lines(process.stderr, parse_plain_line),
            ]
        )
        exit_status = await process.wait()
        logger.warning("etcd member %s exited with status %d", self._name, exit_status)
        is_killed = monitor.exit_cause is ExitCause.UNKNOWN and exit_status < 0
        return ExitCause.HOST_FAULT if is_killed else monitor.exit_cause


def _build_environment() -> dict[str, str]:
    """etcd reads ETCD_* variables as flags, and would send peer traffic through HTTPS_PROXY.

    Go before 1.25 would run a thread on each of the host's cores, whatever the CPU quota.
    """
    return {"GOMAXPROCS": str(max(count_cores(), 2))} | {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and name.upper() != "HTTPS_PROXY"
    }


def _build_parent_death_hook() -> Callable[[], None] | None:
    """Return a `preexec_fn` with which the kernel kills the child when this process dies."""
    if sys.platform != "linux":
        return None
    prctl, parent_pid = ctypes.CDLL(None).prctl, os.getpid()

    def set_parent_death_signal() -> None:
        prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
        if os.getppid() != parent_pid:
            os._exit(1)

    return set_parent_death_signal


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    """Send SIGTERM, on which an etcd leader transfers its leadership, and then SIGKILL."""
    try:
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            process.terminate()
            async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
                await process.communicate()
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.communicate()
