"""Network partitions between local processes, without privileges (journal/partitions.md)."""

import json
import subprocess
import sys
import threading
from collections.abc import Iterable, Mapping

from blockfed.errors import BlockfedError
from blockfed.model.record import Name, PositiveNumber, Record
from blockfed.testing import relay_process


class RegionLink(Record):
    regions: tuple[Name, Name]
    round_trip_ms: PositiveNumber
    mbit_per_second: PositiveNumber = 10_000  # in each direction


class Relay:
    """Controls the relay process, which keeps forwarding off this process's interpreter lock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._processes: list[subprocess.Popen[str]] = []
        self._settings: list[tuple[object, ...]] = []
        self.add_process()

    def add_process(self) -> None:
        """Serve later routes from a new process, which applies each link's rate separately."""
        process = subprocess.Popen(
            [sys.executable, "-P", relay_process.__file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._processes.append(process)
        for command in self._settings:
            self._send_command(process, *command)

    def add_route(
        self, node: str, advertised_port: int, listen_port: int, source: str | None = None
    ) -> None:
        """With `source`, every caller of `advertised_port` counts as that node."""
        self._send_command(
            self._processes[-1], "add_route", node, advertised_port, listen_port, source
        )

    def add_link(self, link: RegionLink) -> None:
        """Emulate `link` for the connections that are opened from now on."""
        delay_seconds, bytes_per_second = link.round_trip_ms / 2000, link.mbit_per_second * 1e6 / 8
        for regions in (link.regions, link.regions[::-1]):
            self._change_setting("add_link", *regions, delay_seconds, bytes_per_second)

    def set_region(self, node: str, region: str) -> None:
        self._change_setting("set_region", node, region)

    def count_link_bytes(self) -> int:
        return sum(self._send_command(process, "count_link_bytes") for process in self._processes)

    def set_pid(self, node: str, pid: int) -> None:
        """Attribute the connections of the process group of leader `pid` to `node`."""
        self._change_setting("set_pid", node, pid)

    def set_blocked_links(self, links: Iterable[tuple[str, str]]) -> None:
        """Withhold what each (sender, receiver) in `links` sends, and release everything else."""
        self._change_setting("set_blocked_links", list(links))

    def set_ingress_rates(self, rates: Mapping[str, float]) -> None:
        """Limit the bytes per second that each node gets from callers in its region."""
        self._change_setting("set_ingress_rates", dict(rates))

    def close(self) -> None:
        for process in self._processes:
            with process:
                process.kill()

    def _change_setting(self, *command: object) -> None:
        self._settings.append(command)
        for process in self._processes:
            self._send_command(process, *command)

    def _send_command(self, process: subprocess.Popen[str], *command: object) -> int:
        """Return the reply to every command: the bytes that the process's links have delivered."""
        assert process.stdout is not None
        with self._lock:
            print(json.dumps(command), file=process.stdin, flush=True)
            if not (reply := process.stdout.readline()):
                raise BlockfedError(f"the relay process exited during the command {command}")
        return int(reply)
