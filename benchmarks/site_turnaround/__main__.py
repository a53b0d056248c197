"""Times one real site, from the end of its training until it holds the next version.

    python -m benchmarks.site_turnaround --mbit 2000 --round-trip-ms 150 --encoding int4 \\
        --python OLD_CHECKOUT/.venv/bin/python .venv/bin/python --repeats 3

The site and a cluster of one replica run in two new network namespaces, with an emulated link
between them. It needs root, iproute2 and a C compiler. Each of `--python` runs the servers and the
site of its own release, alternately. The default MTU of 9,000 bytes saves slow start 2.6 round
trips; at 1,500, the emulation carries only about 1 Gbit/s.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from benchmarks.link_emulator import ADDRESSES, create_host

CHECKOUT = Path(__file__).parents[2]
INTERFACES = ("client", "federation", "continuous")


@contextlib.contextmanager
def create_link(options: argparse.Namespace) -> Iterator[list[str]]:
    """Yield the names of the namespaces of the servers and of the site."""
    namespaces = [f"bf{os.getpid()}-{index}" for index in range(2)]
    with contextlib.ExitStack() as stack:
        binary = Path(stack.enter_context(tempfile.TemporaryDirectory()), "relay")
        subprocess.run(["cc", "-O2", "-o", binary, Path(__file__).with_name("relay.c")], check=True)
        devices = [
            create_host(stack, namespace, address, options.mtu, has_offload=True)
            for namespace, address in zip(namespaces, ADDRESSES, strict=True)
        ]
        for device in devices:
            os.set_blocking(device, False)
        arguments = map(str, [*devices, options.mbit * 125e3, options.round_trip_ms / 1000])
        relay = subprocess.Popen([binary, *arguments], stdin=subprocess.PIPE, pass_fds=devices)
        stack.enter_context(relay)
        yield namespaces


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("--mbit", type=float, default=2000, help="per second, in each direction")
    parser.add_argument("--round-trip-ms", type=float, default=150)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--encoding", choices=["lossless", "int4", "ternary"], default="int4")
    parser.add_argument("--gigabytes", type=float, default=1.1, help="of the model in float32")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=["client"])
    parser.add_argument("--rounds", type=int, default=3, help="of each interface in each repeat")
    parser.add_argument("--python", nargs="+", default=[sys.executable])
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    rounds = defaultdict(list)
    with create_link(options) as (server_namespace, site_namespace):
        settings = json.dumps(vars(options) | {"host": ADDRESSES[0], "namespace": site_namespace})
        for python in options.python * options.repeats:
            command = ["ip", "netns", "exec", server_namespace, python]
            command += ["-m", "benchmarks.site_turnaround.cluster", settings]
            for line in subprocess.check_output(command, cwd=CHECKOUT, text=True).splitlines():
                print(python, line, flush=True)
                seconds = json.loads(line)
                rounds[python, seconds.pop("interface")].append(seconds)
    for (python, interface), results in rounds.items():
        print(f"{python}, {interface}: median (range) in seconds")
        for phase in results[0]:
            values = [result[phase] for result in results]
            median = statistics.median(values)
            print(f"  {phase:9}{median:6.2f} ({min(values):.2f}-{max(values):.2f})")


if __name__ == "__main__":
    main()
