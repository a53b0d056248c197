"""Compares a real client's fetch and submit with bare sockets on the same link, in Mbit/s.

Run it as root on the server's side of a link whose other side is a network namespace.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
from safetensors.numpy import save_file

from benchmarks.link_bare import BareServer
from benchmarks.link_site import DELTA_SEED, TIMEOUT_SECONDS, WEIGHT_SEED, generate_values
from blockfed import Client
from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.server.deployment.gateway import render_haproxy_config
from blockfed.storage.records import read_record, write_record
from blockfed.testing import LocalCluster

GATEWAY_PORT = 8443
CONFIG = """
name = "link"
[rounds]
duration_seconds = 3600
min_contributors = 1
[[blocks]]
name = "model"
tensors = ["*"]
"""


@contextlib.contextmanager
def run_gateway(cluster: LocalCluster, site_directory: Path, host: str) -> Iterator[None]:
    config_path, path = cluster.directory / "haproxy.cfg", site_directory / CONNECTION_FILE_NAME
    port_counts = {node.address: 1 for node in cluster.nodes}
    config_path.write_text(render_haproxy_config(port_counts, f"{host}:{GATEWAY_PORT}"))
    write_record(path, read_record(path, Connection).replace(gateway=(host, GATEWAY_PORT)))
    with subprocess.Popen(["haproxy", "-db", "-f", config_path]) as process:
        try:
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def run_proxy(namespace: str, host: str) -> Iterator[None]:
    command = [
        "ip",
        "netns",
        "exec",
        namespace,
        sys.executable,
        "-m",
        "benchmarks.link_proxy",
        host,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            url = f"http://127.0.0.1:{int(process.stdout.readline())}"
            with mock.patch.dict(os.environ, https_proxy=url, no_proxy="", NO_PROXY=""):
                yield
        finally:
            process.kill()


def measure_rates(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    host = arguments.server_address
    initial = generate_values(WEIGHT_SEED, int(arguments.megabytes * 250_000))
    paths = directory / "config", directory / "model", directory / "cluster"
    paths[0].write_text(CONFIG)
    save_file({"weight": initial}, paths[1])
    with (
        mock.patch("blockfed.testing.cluster.HOST", host),
        LocalCluster(*paths, 1, arguments.workers, partitionable=False) as cluster,
        BareServer((host, 0)) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with Client(cluster.enroll_site("observer")) as observer:
            observer.fetch_version(timeout=TIMEOUT_SECONDS)  # fills the workers' caches
            command = ["ip", "netns", "exec", arguments.site_namespace, sys.executable, "-m"]
            site = cluster.enroll_site("site")
            command += ["benchmarks.link_site", str(site), host, str(server.server_address[1])]
            command += [str(arguments.idle_seconds), arguments.site_algorithm, *arguments.bare]
            with contextlib.ExitStack() as stack:
                if arguments.gateway:
                    stack.enter_context(run_gateway(cluster, site, host))
                if arguments.proxy:
                    stack.enter_context(run_proxy(arguments.site_namespace, host))
                rates = json.loads(subprocess.check_output(command))
            cluster.close_round(TIMEOUT_SECONDS)
            actual = observer.fetch_version(timeout=TIMEOUT_SECONDS).tensors["weight"]
            expected = initial + generate_values(DELTA_SEED, initial.size)
            np.testing.assert_allclose(actual, expected, rtol=0, atol=1e-5)
        server.shutdown()
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_address", help="this side's IP address")
    parser.add_argument("site_namespace")
    parser.add_argument("--megabytes", type=float, default=100)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--gateway", action="store_true", help="connect through HAProxy")
    parser.add_argument("--proxy", action="store_true", help="connect through a CONNECT proxy")
    parser.add_argument(
        "--idle-seconds", type=float, default=0, help="before the submit; above 30, it starts cold"
    )
    parser.add_argument("--site-algorithm", choices=["bbr", "cubic"], default="bbr")
    parser.add_argument("--bare", nargs="*", default=["bbr:1", "bbr:8"], metavar="ALGORITHM:COUNT")
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(measure_rates(parser.parse_args(), Path(name))))


if __name__ == "__main__":
    main()
