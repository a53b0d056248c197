"""Divides the process's file descriptors, so that sites' connections cannot exhaust them.

POSIX allocates the lowest free descriptor, so a new descriptor's number shows that all lower
ones are in use, by whichever part of the process. See journal/open-file-limit.md.
"""

import logging
import math
import os
import resource
import socket
import sys
import time

logger = logging.getLogger(__name__)

MAX_RESERVED_DESCRIPTORS = 2048
WARNING_INTERVAL_SECONDS = 60


class FileLimit:
    """The reserve is the highest descriptors, of which no admitted site holds any.

    Its lower half also serves handshakes, and connections from nodes and operators. Its upper
    half serves only files and outgoing connections, such as those to etcd.
    """

    def __init__(self) -> None:
        self._warned_at = -math.inf

    @property
    def descriptor_count(self) -> int:
        """Not cached, because `prlimit` can change the limit of a running process."""
        limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        return sys.maxsize if limit == resource.RLIM_INFINITY else limit

    @property
    def reserved_count(self) -> int:
        return min(self.descriptor_count // 4, MAX_RESERVED_DESCRIPTORS)

    def is_reserved(self, descriptor: int) -> bool:
        return descriptor >= self.descriptor_count - self.reserved_count

    def can_accept_connection(self, listener: socket.socket) -> bool:
        """Raises `OSError` if no descriptor is free."""
        os.close(next_descriptor := os.dup(listener.fileno()))
        return next_descriptor < self.descriptor_count - self.reserved_count // 2

    def log_warning(self) -> None:
        if time.monotonic() - self._warned_at >= WARNING_INTERVAL_SECONDS:
            self._warned_at = time.monotonic()
            logger.warning("%s", self.find_alert())

    def find_alert(self) -> str | None:
        """Return the warning while it repeats."""
        if time.monotonic() - self._warned_at > 2 * WARNING_INTERVAL_SECONDS:
            return None
        return (
            f"near the limit of {self.descriptor_count} open files: refusing sites' new "
            "connections and closing idle ones; raise the hard limit (`ulimit -Hn`, or LimitNOFILE "
            "in a systemd unit) as in docs/sizing.md, and restart this node"
        )
