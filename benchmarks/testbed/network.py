"""Network namespaces on one bridge, whose hosts reach only each other. Needs root."""

import contextlib
import os
import signal
import subprocess
import time

OUTBOUND_QUEUE_MS = 2000  # never full: like a real interface, it blocks its senders without loss
MIN_BURST_BYTES = 80 << 10


def run_command(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, text=True, **options)


class Network(contextlib.AbstractContextManager):
    """Its exit kills every process in its namespaces, and deletes them."""

    def __init__(self, mtu, inbound_queue_ms, send_buffer_bytes):
        self.addresses = {}  # by host name
        self._mtu = mtu
        self._inbound_queue_ms = inbound_queue_ms
        self._send_buffer_bytes = send_buffer_bytes
        self._namespaces = []

    def __enter__(self):
        self._switch = self._create_namespace("switch")
        run_command("ip", "-n", self._switch, "link", "add", "bridge0", "up", "type", "bridge")
        return self

    def __exit__(self, *_):
        for namespace in reversed(self._namespaces):
            # A process can fork between the listing and the signal.
            while pids := subprocess.check_output(["ip", "netns", "pids", namespace]).split():
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(int(pid), signal.SIGKILL)
                time.sleep(0.05)
            run_command("ip", "netns", "delete", namespace)

    def add_host(self, name):
        namespace, index = self._create_namespace(name), len(self.addresses)
        self.addresses[name] = (
            f"198.18.{index // 250}.{index % 250 + 1}"  # for benchmarks, RFC 2544
        )
        link = "mtu", self._mtu, "type", "veth", "peer", "name", "eth0", "mtu", self._mtu
        run_command("ip", "-n", self._switch, "link", "add", name, *link, "netns", namespace)
        run_command("ip", "-n", self._switch, "link", "set", name, "master", "bridge0", "up")
        address = f"{self.addresses[name]}/16"
        run_command("ip", "-n", namespace, "address", "add", address, "dev", "eth0")
        run_command("ip", "-n", namespace, "link", "set", "eth0", "up")
        script = f"echo 4096 16384 {self._send_buffer_bytes} > /proc/sys/net/ipv4/tcp_wmem"
        run_command(*self.build_command(name, "sh", "-c", script))

    def limit_rates(self, name, inbound_rate, outbound_rate):
        """Set or change the host's rates, in bytes per second."""
        self._limit_rate(self._switch, name, inbound_rate, self._inbound_queue_ms)
        self._limit_rate(self._get_namespace(name), "eth0", outbound_rate, OUTBOUND_QUEUE_MS)

    def build_command(self, name, *arguments):
        return ["ip", "netns", "exec", self._get_namespace(name), *map(str, arguments)]

    def _get_namespace(self, name):
        return f"testbed-{os.getpid()}-{name}"

    def _create_namespace(self, name):
        run_command("ip", "netns", "add", namespace := self._get_namespace(name))
        self._namespaces.append(namespace)
        run_command("ip", "-n", namespace, "link", "set", "lo", "up")
        return namespace

    def _limit_rate(self, namespace, device, rate, queue_ms):
        burst_bytes = max(MIN_BURST_BYTES, int(rate) // 250)
        queue_bytes = max(2 * burst_bytes, int(rate * queue_ms / 1000))
        bucket = "tbf", "rate", f"{int(rate)}bps", "burst", burst_bytes, "limit", queue_bytes
        run_command("tc", "-n", namespace, "qdisc", "replace", "dev", device, "root", *bucket)
