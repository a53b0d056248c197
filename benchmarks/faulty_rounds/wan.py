"""Hosts in network namespaces, between which `router.c` delays and limits packets. Needs root."""

import contextlib
import itertools
import os
import signal
import subprocess
import threading
from pathlib import Path
from typing import NamedTuple

from benchmarks.testbed.network import run_command

REGION_NAMES = ("us", "eu", "asia")
ROUND_TRIP_SECONDS = ((0, 0.080, 0.150), (0.080, 0, 0.250), (0.150, 0.250, 0))
INBOUND_RATE, OUTBOUND_RATE = 3.75e6, 11.25e6  # of a worker, in bytes per second
QUEUE_SECONDS = 0.25
MTU_BYTES = 9000
UNLIMITED_LINK, CUT_LINK = 0, 255


class Host(NamedTuple):
    name: str
    region_index: int
    address: str

    @property
    def role(self):
        return self.name.split("-")[0]

    @property
    def namespace(self):
        return f"faulty-{os.getpid()}-{self.name}"


class Wan(contextlib.ExitStack):
    """Its exit kills every process in its namespaces, and deletes them."""

    def __init__(self, hosts, directory):
        super().__init__()
        self.hosts, self._binary, self._lock = hosts, directory / "router", threading.Lock()

    def start(self):
        run_command("cc", "-O2", "-o", self._binary, Path(__file__).with_name("router.c"))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self._router = self.enter_context(subprocess.Popen([self._binary], **pipes))
        for host in self.hosts:
            run_command("ip", "netns", "add", host.namespace)
            self.callback(run_command, "ip", "netns", "delete", host.namespace)
            self.callback(self.signal_host, host, signal.SIGKILL)
            self._send_command("host", host.namespace, host.address)
            commands = (
                f"link set lo up\naddress add {host.address}/16 dev eth0\n"
                f"link set eth0 mtu {MTU_BYTES} txqueuelen 10000 up\n"
            )
            run_command("ip", "-n", host.namespace, "-batch", "-", input=commands)
            self.limit_rates(host, 1)
        self._send_command("link", CUT_LINK, 1, -1)  # its queue is always full
        for (i, source), (j, target) in itertools.product(enumerate(self.hosts), repeat=2):
            link = UNLIMITED_LINK  # as are the replicas' links
            if target.role == "worker" and source.role != "replica":
                link = 1 + 2 * j
            elif source.role == "worker" and target.role == "sites":
                link = 2 + 2 * i
            seconds = ROUND_TRIP_SECONDS[source.region_index][target.region_index] / 2
            self._send_command("route", i, j, link, seconds)

    def limit_rates(self, host, divisor):
        for offset, rate in enumerate((INBOUND_RATE, OUTBOUND_RATE), 1):
            link = 2 * self.hosts.index(host) + offset
            self._send_command("link", link, rate / divisor, QUEUE_SECONDS)

    def isolate_host(self, host, is_isolated=True):
        self._send_command("isolate", self.hosts.index(host), int(is_isolated))

    def cut_links(self, hosts, others):
        for ends in itertools.product(hosts, others):
            for source, target in itertools.permutations(map(self.hosts.index, ends)):
                self._send_command("route", source, target, CUT_LINK, 0)

    def start_process(self, host, *command, **options):
        return subprocess.Popen(
            ["ip", "netns", "exec", host.namespace, *map(str, command)], **options
        )

    def signal_host(self, host, number):
        """Return the IDs of the processes that got the signal."""
        output = subprocess.check_output(["ip", "netns", "pids", host.namespace])
        for pid in (pids := list(map(int, output.split()))):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def _send_command(self, *words):
        with self._lock:
            print(*words, file=self._router.stdin, flush=True)
            if not self._router.stdout.readline():
                raise RuntimeError(f"the router has exited at the command {words}")
