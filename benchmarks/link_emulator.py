"""Runs `link_rate` over an emulated link between two new network namespaces. It needs root.

    python -m benchmarks.link_emulator --mbit 50 --round-trip-ms 60 --loss 0.01 --megabytes 60

Other options go to `link_rate`. The emulation runs in Python, and carries about 150 Mbit/s.
"""

import argparse
import contextlib
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque

TUNSETIFF, IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x400454CA, 0x1, 0x1000, 0x4000
TUNSETOFFLOAD, TUN_F_CSUM, TUN_F_TSO4 = 0x400454D0, 0x1, 0x2
ADDRESSES = ("192.0.2.1", "192.0.2.2")  # of the server and the site
QUEUE_SECONDS = 0.1
MTU_BYTES = 1500


def create_host(
    stack: contextlib.ExitStack,
    namespace: str,
    address: str,
    mtu_bytes: int = MTU_BYTES,
    has_offload: bool = False,
) -> int:
    """Return the descriptor of a TUN device in the new `namespace`.

    With `has_offload`, a packet has a virtio header, and up to 64 KiB of TCP segments.
    """
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    stack.callback(subprocess.run, ["ip", "netns", "delete", namespace])
    stack.callback(os.close, device := os.open("/dev/net/tun", os.O_RDWR))
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR * has_offload
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", namespace.encode(), flags))
    if has_offload:
        fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    subprocess.run(["ip", "link", "set", namespace, "netns", namespace], check=True)
    commands = (
        f"link set lo up\naddress add {address}/24 dev {namespace}\n"
        f"link set {namespace} mtu {mtu_bytes} txqueuelen 10000 up\n"
    )
    subprocess.run(["ip", "-n", namespace, "-batch", "-"], input=commands, text=True, check=True)
    return device


def relay_packets(devices: list[int], link: argparse.Namespace, process: subprocess.Popen) -> None:
    queues = {device: deque() for device in devices}  # by destination: arrival times and packets
    idle_times, generator = dict.fromkeys(devices, 0.0), random.Random(0)
    while process.poll() is None:
        now = time.monotonic()
        wake_at = min((queue[0][0] for queue in queues.values() if queue), default=now + 0.1)
        for source in select.select(devices, [], [], max(wake_at - now, 0))[0]:
            packet, destination = os.read(source, MTU_BYTES), sum(devices) - source
            start_at = max(idle_times[destination], now := time.monotonic())
            if start_at < now + QUEUE_SECONDS and generator.random() >= link.loss:
                idle_times[destination] = end_at = start_at + len(packet) / (link.mbit * 125e3)
                queues[destination].append((end_at + link.round_trip_ms / 2000, packet))
        for destination, queue in queues.items():
            while queue and queue[0][0] <= time.monotonic():
                os.write(destination, queue.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--mbit", type=float, default=50, help="per second, in each direction")
    parser.add_argument("--round-trip-ms", type=float, default=60)
    parser.add_argument("--loss", type=float, default=0.01, help="the share of dropped packets")
    parser.add_argument("--python", default=sys.executable, help="runs `link_rate`")
    parser.add_argument("--checkout", help="the directory that contains its `benchmarks`")
    arguments, options = parser.parse_known_args()
    server, site = namespaces = [f"bf{os.getpid()}-{index}" for index in range(2)]
    with contextlib.ExitStack() as stack:
        devices = [create_host(stack, *host) for host in zip(namespaces, ADDRESSES, strict=True)]
        command = ["ip", "netns", "exec", server, arguments.python, "-m", "benchmarks.link_rate"]
        command += [ADDRESSES[0], site, *options]
        with subprocess.Popen(command, cwd=arguments.checkout) as process:
            relay_packets(devices, arguments, process)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
