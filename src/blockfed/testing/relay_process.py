"""The process that forwards every connection to a local cluster's nodes, or withholds its bytes.

It runs as a script, and reads one JSON command per line until standard input closes. Withheld
bytes, closes included, arrive after the partition ends, as TCP's retransmissions would. Bytes
between regions are counted, delayed and limited in rate.
"""

import asyncio
import contextlib
import json
import os
import re
import resource
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import psutil

HOST = "127.0.0.1"
SITES = "*sites"  # every process that belongs to no node
READ_BYTES = 1 << 20
SLOW_READ_BYTES = 8 << 10
LINK_READ_BYTES = 1 << 18  # 2 ms at 1 Gbit/s, for which a message may wait behind each transfer
LINK_QUEUE_SECONDS = 0.005  # keeps a link busy while a sender's thread waits for a core
POLL_INTERVAL_SECONDS = 0.02
BLOCKED_POLL_SECONDS = 0.2  # TCP's shortest retransmission timeout
# From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
NETLINK_SOCK_DIAG = 4
NLM_F_REQUEST = 1
SOCK_DIAG_BY_FAMILY = 20
INODE_OFFSET = 84  # of idiag_inode in a reply


@dataclass
class Connection:
    ports: tuple[int, int]  # the caller's own port, and the one that it called
    destination: str
    accepted_at: float = field(default_factory=time.monotonic)
    source: str | None = None  # looked up only during a partition, or with links between regions


class Link:
    """One direction between two regions. Its connections share the rate."""

    def __init__(self, delay_seconds: float, bytes_per_second: float) -> None:
        self.byte_count = 0
        self._delay_seconds = delay_seconds
        self._bytes_per_second = bytes_per_second
        self._idle_at = 0.0

    async def forward_bytes(
        self, source: socket.socket, sink: socket.socket, is_blocked: Callable[[], bool]
    ) -> None:
        in_flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()  # with the time of arrival
        reader, content = asyncio.create_task(self._read_bytes(source, in_flight)), None
        with contextlib.suppress(OSError):
            while content != b"":
                arrives_at, content = await in_flight.get()
                await asyncio.sleep(arrives_at - time.monotonic())
                while is_blocked():
                    await asyncio.sleep(BLOCKED_POLL_SECONDS)
                await asyncio.get_running_loop().sock_sendall(sink, content)
                self.byte_count += len(content)
        reader.cancel()
        await asyncio.wait([reader])
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    async def _read_bytes(
        self, source: socket.socket, in_flight: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        content = None
        while content != b"":
            try:
                content = await asyncio.get_running_loop().sock_recv(source, LINK_READ_BYTES)
            except OSError:
                content = b""
            now = time.monotonic()
            self._idle_at = max(self._idle_at, now) + len(content) / self._bytes_per_second
            in_flight.put_nowait((self._idle_at + self._delay_seconds, content))
            await asyncio.sleep(self._idle_at - LINK_QUEUE_SECONDS - now)


class Firewall:
    """Decides which directions are blocked, and identifies the caller of a connection."""

    def __init__(self) -> None:
        self.pids: dict[str, int] = {}
        self.regions: dict[str, str] = {}  # by node
        self.links: dict[tuple[str | None, ...], Link] = {}  # by sending and receiving region
        # With threads, the connections of 4,000 sites would exhaust a machine's process IDs.
        self.link_loop = asyncio.new_event_loop()
        start_thread(self.link_loop.run_forever)
        self._ingress_rates: dict[str, float] = {}  # by node, in bytes per second
        self._ingress_idle_at: dict[str, float] = {}
        self._blocked_links: set[tuple[str, ...]] = set()
        self._changed = threading.Condition()
        self._owners: dict[str, str] = {}
        self._owners_read_at = 0.0
        self._owners_lock = threading.Lock()
        with socket.create_server((HOST, 0)) as listener:
            has_sock_diag = query_inode(listener.getsockname()[1], 0) is not None
        self._query_inode = query_inode if has_sock_diag else search_inode

    def set_blocked_links(self, links: list[list[str]]) -> None:
        with self._changed:
            self._blocked_links = {tuple(link) for link in links}
            self._changed.notify_all()

    def set_ingress_rates(self, rates: dict[str, float]) -> None:
        with self._changed:
            self._ingress_rates, self._ingress_idle_at = rates, {}
            self._changed.notify_all()

    def select_read_size(self, node: str) -> int:
        """A slow link's connections take turns in small pieces."""
        return SLOW_READ_BYTES if node in self._ingress_rates else READ_BYTES

    def wait_for_ingress(self, node: str, size: int) -> None:
        """Return once `size` bytes have passed the link that the callers of `node` share."""
        if rate := (rates := self._ingress_rates).get(node):
            with self._changed:
                now = time.monotonic()
                idle_at = max(self._ingress_idle_at.get(node, now), now) + size / rate
                self._ingress_idle_at[node] = idle_at
                self._changed.wait_for(lambda: self._ingress_rates is not rates, idle_at - now)

    def is_refusing(self, node: str) -> bool:
        """Return whether `node` has exited and no partition hides that."""
        if node not in self.pids or any(node in link for link in self._blocked_links):
            return False
        try:
            return psutil.Process(self.pids[node]).status() == psutil.STATUS_ZOMBIE
        except (psutil.NoSuchProcess, FileNotFoundError):  # reaped during the read of /proc
            return True

    def wait_until_open(self, connection: Connection, is_reply: bool) -> None:
        if not self._blocked_links:
            return
        connection.source = connection.source or self._find_source(connection)
        link = (connection.source, connection.destination)[:: -1 if is_reply else 1]
        with self._changed:
            self._changed.wait_for(lambda: link not in self._blocked_links)

    def is_blocked(self, sender: str | None, receiver: str | None) -> bool:
        return (sender, receiver) in self._blocked_links

    def find_link(self, connection: Connection, is_reply: bool) -> Link | None:
        if not self.links:
            return None
        connection.source = connection.source or self._find_source(connection)
        ends = (connection.source, connection.destination)[:: -1 if is_reply else 1]
        return self.links.get(tuple(map(self.regions.get, ends)))

    def _find_source(self, connection: Connection) -> str:
        inode = self._query_inode(*connection.ports)
        with self._owners_lock:  # one scan serves every connection that was open before it
            if self._owners_read_at < connection.accepted_at:
                self._owners_read_at = time.monotonic()
                self._owners = read_descriptor_owners(dict(self.pids))
            return self._owners.get(f"socket:[{inode}]", SITES)


def read_descriptor_owners(pids: dict[str, int]) -> dict[str, str]:
    """Return the node whose process group has each file open, by the file's name in /proc."""
    nodes_by_group = {pid: node for node, pid in pids.items()}
    owners = {}
    for pid in psutil.pids():
        with contextlib.suppress(OSError, KeyError):
            node = nodes_by_group[os.getpgid(pid)]
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    owners[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = node
    return owners


def query_inode(local_port: int, remote_port: int) -> int | None:
    """Return the inode of a loopback TCP socket, from sock_diag(7)."""
    host = socket.inet_aton(HOST)
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)  # in any state
    request += struct.pack("!HH16s16sIq", local_port, remote_port, host, host, 0, -1)
    header = struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with (
        contextlib.suppress(OSError),
        socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink,
    ):
        netlink.send(header + request)
        reply = netlink.recv(4096)
        if struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY:
            return int(struct.unpack_from("=I", reply, INODE_OFFSET)[0])
    return None


def search_inode(local_port: int, remote_port: int) -> int | None:
    """Like `query_inode`, for sandboxes without sock_diag. It takes 0.1 s on a busy machine."""
    row = rf":{local_port:04X} \w+:{remote_port:04X}(?: +\S+){{6}} +(\d+)"
    match = re.search(row, Path("/proc/net/tcp").read_text())
    return int(match[1]) if match else None


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Route:
    """Forwards one advertised port of `node` to the port on which the node listens."""

    def __init__(
        self,
        firewall: Firewall,
        node: str,
        advertised_port: int,
        listen_port: int,
        source: str | None,
    ) -> None:
        self._source = source
        self._transfers: set[object] = set()  # an event loop has only weak references to its tasks
        self._firewall = firewall
        self._node = node
        self._advertised_port = advertised_port
        self._target = (HOST, listen_port)
        self._listener = socket.create_server((HOST, advertised_port), backlog=socket.SOMAXCONN)
        start_thread(self._accept_connections)

    def _accept_connections(self) -> None:
        while True:
            caller, (_, port) = self._listener.accept()
            connection = Connection((port, self._advertised_port), self._node, source=self._source)
            start_thread(self._serve_connection, caller, connection)
            if self._firewall.is_refusing(self._node):
                self._listener.shutdown(socket.SHUT_RDWR)  # refuses callers, but stays bound
                while self._firewall.is_refusing(self._node):
                    time.sleep(POLL_INTERVAL_SECONDS)
                self._listener.listen(socket.SOMAXCONN)

    def _serve_connection(self, caller: socket.socket, connection: Connection) -> None:
        self._firewall.wait_until_open(connection, is_reply=False)
        with caller, socket.socket() as callee, contextlib.suppress(OSError):
            if callee.connect_ex(self._target) != 0:
                self._firewall.wait_until_open(connection, is_reply=True)
                caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                return
            for endpoint in (caller, callee):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if link := self._firewall.find_link(connection, is_reply=False):
                forward = self._forward_over_links(caller.dup(), callee.dup(), connection, link)
                self._transfers.add(
                    transfer := asyncio.run_coroutine_threadsafe(forward, self._firewall.link_loop)
                )
                transfer.add_done_callback(self._transfers.discard)
                return
            reply_thread = start_thread(self._forward_bytes, callee, caller, connection, True)
            self._forward_bytes(caller, callee, connection, False)
            reply_thread.join()

    async def _forward_over_links(
        self, caller: socket.socket, callee: socket.socket, connection: Connection, link: Link
    ) -> None:
        reply_link = self._firewall.find_link(connection, is_reply=True)
        assert reply_link is not None
        is_blocked, ends = self._firewall.is_blocked, (connection.source, connection.destination)
        with caller, callee:
            caller.setblocking(False)
            callee.setblocking(False)
            await asyncio.gather(
                link.forward_bytes(caller, callee, partial(is_blocked, *ends)),
                reply_link.forward_bytes(callee, caller, partial(is_blocked, *ends[::-1])),
            )

    def _forward_bytes(
        self, source: socket.socket, sink: socket.socket, connection: Connection, is_reply: bool
    ) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(self._firewall.select_read_size(self._node)):
                if not is_reply:
                    self._firewall.wait_for_ingress(self._node, len(content))
                self._firewall.wait_until_open(connection, is_reply)
                sink.sendall(content)
        self._firewall.wait_until_open(connection, is_reply)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the nodes need the relay while they stop
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    firewall = Firewall()
    for line in sys.stdin:
        match json.loads(line):
            case ["add_route", node, advertised_port, listen_port, source]:
                Route(firewall, node, advertised_port, listen_port, source)
            case ["add_link", sender, receiver, delay_seconds, bytes_per_second]:
                firewall.links[sender, receiver] = Link(delay_seconds, bytes_per_second)
            case ["set_region", node, region]:
                firewall.regions[node] = region
            case ["set_pid", node, pid]:
                firewall.pids[node] = pid
            case ["set_ingress_rates", rates]:
                firewall.set_ingress_rates(rates)
            case ["set_blocked_links", links]:
                firewall.set_blocked_links(links)
        print(sum(link.byte_count for link in firewall.links.values()), flush=True)


if __name__ == "__main__":
    main()
