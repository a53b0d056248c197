"""Network partitions between local processes, without privileges (journal/partitions.md)."""

import json
import subprocess
import sys
import threading
from collections.abc import Iterable

from blockfed.errors import BlockfedError
from blockfed.testing import relay_process


class Relay:
    """Controls the relay process, which keeps forwarding off this process's interpreter lock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-P", relay_process.__file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def add_route(self, node: str, advertised_port: int, listen_port: int) -> None:
        self._send_command("add_route", node, advertised_port, listen_port)

    def set_pid(self, node: str, pid: int) -> None:
        """Attribute the connections of the process group of leader `pid` to `node`."""
        self._send_command("set_pid", node, pid)

    def set_blocked_links(self, links: Iterable[tuple[str, str]]) -> None:
        """Withhold what each (sender, receiver) in `links` sends, and release everything else."""
        self._send_command("set_blocked_links", list(links))

    def close(self) -> None:
        with self._process:
            self._process.kill()

    def _send_command(self, *command: object) -> None:
        assert self._process.stdout is not None
        with self._lock:
            print(json.dumps(command), file=self._process.stdin, flush=True)
            if not self._process.stdout.readline():
                raise BlockfedError(f"the relay process exited during the command {command}")
