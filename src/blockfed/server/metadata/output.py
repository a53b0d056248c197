"""Forwards etcd's output to the log, and derives the cause of an exit from it.

etcd quotes text from the network, such as TLS server names, in the fields of its log entries. So
only whole fields of the entries that etcd writes about its own Raft log can invalidate that log.
"""

import json
import logging
import math
import re
from dataclasses import dataclass
from enum import Enum, auto
from typing import Any

from blockfed.concurrency import get_monotonic_time

logger = logging.getLogger(__name__)

REPEATED_MESSAGE_INTERVAL_SECONDS = 300.0

# Warnings that every healthy cluster produces.
_ROUTINE_MESSAGE_PATTERN = re.compile(
    r"TCP streaming connection|simple token is not|ignoring common name|failed to write status"
)
_RAFT_PANIC_PATTERN = re.compile(
    r"tocommit\(\d+\) is out of range \[lastIndex\(\d+\)\].*"
    r"|entry \d+ conflict with committed entry \[committed\(\d+\)\]"
)
_BOOTSTRAP_ERROR_PATTERN = re.compile(r"member [0-9a-f]+ has already been bootstrapped")
_REMOVAL_ERROR = "the member has been permanently removed from the cluster"
_HOST_FAULT_PATTERN = re.compile(
    r"no space left|quota exceeded|file too large|read-only file system|permission denied"
    r"|too many open files|allocate memory|out of memory|bind: |flag provided but not defined"
)


class ExitCause(Enum):
    INVALID_LOG = auto()  # the member lost log entries or was removed, so it must rejoin
    HOST_FAULT = auto()  # a full disk, a port in use, a signal: the data is not at fault
    UNKNOWN = auto()


@dataclass(frozen=True)
class LogEntry:
    level: str
    message: str
    details: dict[str, Any]

    @property
    def is_fatal(self) -> bool:
        return self.level in ("panic", "fatal")


def parse_structured_line(line: str) -> LogEntry:
    """Parse a line of etcd's JSON logger, which escapes every line break that it quotes."""
    try:
        fields = dict(json.loads(line))
    except (ValueError, TypeError):
        return parse_plain_line(line)
    level, message = str(fields.pop("level", "warn")), str(fields.pop("msg", ""))
    details = {key: fields[key] for key in fields if key not in ("ts", "caller", "stacktrace")}
    return LogEntry(level, message, details)


def parse_plain_line(line: str) -> LogEntry:
    """These share one message for each level, so a Go stack trace is not logged line by line."""
    if line.startswith(("panic", "fatal", "flag provided")):
        return LogEntry("fatal", "crashed", {"text": line})
    return LogEntry("warn", "unstructured output", {"text": line})


def classify_entry(entry: LogEntry) -> ExitCause:
    error = str(entry.details.get("error", ""))
    if (entry.message, error) == ("server error", _REMOVAL_ERROR):
        return ExitCause.INVALID_LOG
    if not entry.is_fatal:
        return ExitCause.UNKNOWN
    if _RAFT_PANIC_PATTERN.fullmatch(entry.message) or _BOOTSTRAP_ERROR_PATTERN.fullmatch(error):
        return ExitCause.INVALID_LOG
    is_host_fault = _HOST_FAULT_PATTERN.search(f"{entry.message} {entry.details}")
    return ExitCause.HOST_FAULT if is_host_fault else ExitCause.UNKNOWN


class OutputMonitor:
    def __init__(self, member_name: str) -> None:
        self.exit_cause = ExitCause.UNKNOWN
        self._member_name = member_name
        self._log_times: dict[str, float] = {}

    def record_entry(self, entry: LogEntry) -> None:
        cause = classify_entry(entry)
        if cause is ExitCause.INVALID_LOG or self.exit_cause is ExitCause.UNKNOWN:
            self.exit_cause = cause
        self._log_entry(entry)

    def _log_entry(self, entry: LogEntry) -> None:
        """Log each kind of message once per interval: etcd repeats them while a peer is down."""
        kind, now = re.sub(r"\w*\d\w*", "", entry.message), get_monotonic_time()
        is_repeated = now - self._log_times.get(kind, -math.inf) < REPEATED_MESSAGE_INTERVAL_SECONDS
        is_routine = _ROUTINE_MESSAGE_PATTERN.search(f"{entry.message} {entry.details}")
        if is_repeated or is_routine or entry.level in ("debug", "info"):
            return
        self._log_times[kind] = now
        severity = logging.WARNING if entry.level == "warn" else logging.ERROR
        name = self._member_name
        logger.log(severity, "etcd member %s: %s %.500s", name, entry.message, entry.details)
