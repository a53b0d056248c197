"""One etcd child process: its flags, its log and its data directory."""

import asyncio
import contextlib
import ctypes
import json
import logging
import math
import os
import re
import shutil
import signal
import sys
from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

from yarl import URL

from blockfed.concurrency import get_monotonic_time
from blockfed.files import sync_directory
from blockfed.metadata.binary import EtcdBinaryError
from blockfed.metadata.wal import is_initial_segment
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME

logger = logging.getLogger(__name__)

QUOTA_BYTES = 2 << 30
STOP_TIMEOUT_SECONDS = 1.0
REPEATED_MESSAGE_INTERVAL_SECONDS = 300.0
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
}
# These have the prefix `experimental-` before etcd 3.6.
_RENAMED_FLAGS = {
    "corrupt-check-time": "5m",
    # Behind a relay or NAT, a peer's source address is not in its certificate.
    "peer-skip-client-san-verification": "true",
}
# Warnings that every healthy cluster produces.
_ROUTINE_MESSAGE_PATTERN = re.compile(
    r"TCP streaming connection|simple token is not|ignoring common name|failed to write status"
)
_INVALID_LOG_PATTERN = re.compile(
    r"tocommit\(\d+\) is out of range|conflict with committed entry"
    r"|has already been bootstrapped|has been permanently removed"
)
_HOST_FAULT_PATTERN = re.compile(
    r"no space left|quota exceeded|file too large|read-only file system|permission denied"
    r"|too many open files|allocate memory|out of memory|bind: |flag provided but not defined"
)


class ExitCause(Enum):
    INVALID_LOG = auto()  # the member lost log entries or was removed, so it must rejoin
    HOST_FAULT = auto()  # a full disk, a port in use, a signal: the data is not at fault
    UNKNOWN = auto()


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
        """Remove the data directory. The latest one with a Raft log is kept for inspection."""
        if self.has_log():
            discarded_directory = self.directory / "discarded"
            shutil.rmtree(discarded_directory, ignore_errors=True)
            self.etcd_directory.rename(discarded_directory)
            sync_directory(self.directory)
        elif self.etcd_directory.exists():
            shutil.rmtree(self.etcd_directory)

    @contextlib.asynccontextmanager
    async def start_process(self, cluster: InitialCluster) -> AsyncIterator["EtcdProcess"]:
        """Run etcd until the context exits."""
        flags = await self._build_flags(cluster)
        process = await asyncio.create_subprocess_exec(
            self.binary,
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            limit=16 << 20,
            env=_build_environment(),
            preexec_fn=_build_parent_death_hook(),
        )
        try:
            yield EtcdProcess(self.name, process)
        finally:
            await _stop_process(process)

    async def _build_flags(self, cluster: InitialCluster) -> dict[str, object]:
        # etcd listens on IP addresses only.
        addresses = await asyncio.get_running_loop().getaddrinfo(self.listen_host, None)
        listen_address = str(min(addresses)[4][0])  # IPv4 sorts first
        credential_path = self.credentials_directory / CREDENTIAL_FILE_NAME
        tls_flags = {
            "cert-file": credential_path,
            "key-file": credential_path,
            "trusted-ca-file": self.credentials_directory / CA_FILE_NAME,
            "client-cert-auth": "true",
        }
        prefix = "experimental-" if await self._read_version() < (3, 6) else ""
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
            "quota-backend-bytes": QUOTA_BYTES,
            **(_ELECTION_FLAGS if len(cluster.peer_urls) > 1 else _SINGLE_MEMBER_ELECTION_FLAGS),
            **_FIXED_FLAGS,
            **{prefix + name: value for name, value in _RENAMED_FLAGS.items()},
            **tls_flags,
            **{f"peer-{name}": value for name, value in tls_flags.items()},
        }

    async def _read_version(self) -> tuple[int, ...]:
        process = await asyncio.create_subprocess_exec(
            self.binary, "--version", stdout=asyncio.subprocess.PIPE, env=_build_environment()
        )
        try:
            output, _ = await process.communicate()
        finally:
            await _stop_process(process)
        match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
        if not match or (version := tuple(map(int, match.groups()))) < (3, 4):
            detail = f"{self.binary} is not etcd 3.4 or later: --version printed {output[:100]!r}"
            raise EtcdBinaryError(detail)
        if (3, 5) <= version < (3, 5, 6):
            raise EtcdBinaryError(
                f"{self.binary} is etcd 3.5.{version[2]}, whose members can diverge after a "
                "crash; install 3.5.6 or later"
            )
        return version


class EtcdProcess:
    def __init__(self, name: str, process: asyncio.subprocess.Process) -> None:
        self._name = name
        self._process = process
        self._log_times: dict[str, float] = {}

    async def wait_for_exit(self) -> ExitCause:
        """Forward etcd's output to the log until the process exits."""
        assert self._process.stdout is not None
        cause, last_line = ExitCause.UNKNOWN, ""
        async for content in self._process.stdout:
            last_line = content.decode(errors="replace").strip()
            self._log_line(last_line)
            if _INVALID_LOG_PATTERN.search(last_line):
                cause = ExitCause.INVALID_LOG
            elif cause is ExitCause.UNKNOWN and _HOST_FAULT_PATTERN.search(last_line):
                cause = ExitCause.HOST_FAULT
        exit_status = await self._process.wait()
        logger.warning("etcd member %s exited with status %d", self._name, exit_status)
        return ExitCause.HOST_FAULT if cause is ExitCause.UNKNOWN and exit_status < 0 else cause

    def _log_line(self, line: str) -> None:
        """Log each kind of message once per interval: etcd repeats them while a peer is down."""
        try:
            fields = dict(json.loads(line))
        except (ValueError, TypeError):
            # These share one `msg` per level, so a Go stack trace is not logged line by line.
            if line.startswith(("panic", "fatal")):
                fields = {"level": "error", "msg": "crashed", "text": line}
            else:
                fields = {"level": "warn", "msg": "unstructured output", "text": line}
        level, message = fields.pop("level", "warn"), str(fields.pop("msg", ""))
        kind, now = re.sub(r"\w*\d\w*", "", message), get_monotonic_time()
        is_repeated = now - self._log_times.get(kind, -math.inf) < REPEATED_MESSAGE_INTERVAL_SECONDS
        if is_repeated or level in ("debug", "info") or _ROUTINE_MESSAGE_PATTERN.search(line):
            return
        self._log_times[kind] = now
        details = {key: fields[key] for key in fields if key not in ("ts", "caller", "stacktrace")}
        severity = logging.WARNING if level == "warn" else logging.ERROR
        logger.log(severity, "etcd member %s: %s %.500s", self._name, message, details)


def _build_environment() -> dict[str, str]:
    """etcd reads ETCD_* variables as flags, and would send peer traffic through HTTPS_PROXY."""
    return {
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
