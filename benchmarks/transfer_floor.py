"""Measure the transfer floor: bare mutual-TLS sockets moving given bytes up, and then down.

Every site holds one connection to every server process, and the bytes are split evenly. Handshakes
are not timed. The floor is the fastest combination of a bare engine and a concurrency limit.

On one machine:
    transfer_floor.py local --gigabytes 441 --server-cores 0-15 --site-cores 16-31 --json
On several machines, which all get a copy of the directory that `prepare` writes:
    transfer_floor.py prepare DIRECTORY
    transfer_floor.py serve DIRECTORY --server-cores 0-7 --port 7000
    transfer_floor.py connect DIRECTORY HOST:7000-7007 ... --gigabytes 441 --sites-here 50 --json
"""

import argparse
import asyncio
import itertools
import json
import math
import multiprocessing
import os
import signal
import ssl
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack
from pathlib import Path

from transport_engines import BARE_ENGINES, DEFAULT_ENGINES, ENGINES, TIMEOUT_SECONDS

from blockfed.concurrency import Signal, run_all, run_until_first
from blockfed.model.record import Record
from blockfed.protocol import rpc
from blockfed.protocol.rpc import Address, Call, Empty, Peer, Role, Router
from blockfed.security.authority import CertificateAuthority
from blockfed.transport.connections import cpu_budget
from blockfed.transport.http import site_connections
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials

NODE = "floor"
PROBE_INTERVAL_SECONDS = 0.25
PIECE_BYTES = 4 << 20


class Arrival(Record):
    site_count: int
    total_site_count: int


class ServerState(Record):
    engine_ports: dict[str, int]
    cpu_seconds: float


BARRIER = Call("/barrier", [Role.SITE], Arrival, ServerState)
PROBE = Call("/probe", [Role.SITE], Empty, Empty)  # shows the latency of control requests


def prepare_credentials(directory):
    with tempfile.TemporaryDirectory() as authority_directory:
        authority = CertificateAuthority.create(Path(authority_directory), NODE)
        for role in (Role.WORKER, Role.SITE):
            authority.issue_credentials(Peer(role, NODE, NODE), directory / role)


async def serve_engines(directory, host, port, bound_ports):
    # All sites share one credential here, so the limits for one site must not apply.
    site_connections.MAX_CONNECTIONS = rpc.REQUEST_BURST = cpu_budget.CPU_BURST_SECONDS = 1 << 30
    credentials, counts, released = Credentials(directory / Role.WORKER), Counter(), Signal()

    async def wait_at_barrier(peer, arrival):
        counts["arrived"] += arrival.site_count
        if counts["arrived"] < arrival.total_site_count:
            await released.wait()
        else:
            counts.clear()
            released.notify()
        return ServerState(engine_ports=engine_ports, cpu_seconds=time.process_time())

    router = Router(lambda peer: None)
    router.add_call(BARRIER, wait_at_barrier)
    router.add_call(PROBE, lambda peer, request: asyncio.sleep(0, request))
    async with AsyncExitStack() as stack:
        engine_ports = {
            name: await stack.enter_async_context(engine.serve(credentials, host))
            for name, engine in ENGINES.items()
        }
        bound_ports.put(
            await stack.enter_async_context(serve_router(router, credentials, host, port))
        )
        await asyncio.Event().wait()


async def measure_sites(options, addresses, site_count, engine_name, concurrency):
    """Return wall, server CPU, site CPU and call times after warm-up, upload and download."""
    credentials = Credentials(options.directory / Role.SITE)
    arrival = Arrival(site_count=site_count, total_site_count=options.sites)
    size = round(options.gigabytes * 1e9 / options.sites / len(addresses))

    async def wait_at_barrier():
        return await run_all(network.call(a, BARRIER, arrival, TIMEOUT_SECONDS) for a in addresses)

    async def transfer_all(server_links, size):
        for link in server_links:
            await link.transfer(size)

    async def transfer_pieces(server_links, pieces):
        for link, piece in zip(itertools.cycle(server_links), pieces):
            await link.transfer(piece)

    def start_transfers(size):
        task_count = concurrency or site_count
        if not options.balance:
            return (
                transfer_all(queue, size) for queue in map(iter, links) for _ in range(task_count)
            )
        piece_count = math.ceil(abs(size) / PIECE_BYTES)
        pieces = itertools.repeat(round(size / piece_count), piece_count * site_count * len(links))
        return (
            transfer_pieces(server_links[index::task_count], pieces)
            for server_links in links
            for index in range(task_count)
        )

    async def probe_latency():
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            start_time = time.monotonic()
            await network.call(addresses[0], PROBE, Empty(), TIMEOUT_SECONDS)
            latencies.append(time.monotonic() - start_time)

    async with HttpNetwork(credentials) as network:
        links = []
        for address, state in zip(addresses, await wait_at_barrier(), strict=True):
            engine_address = address.replace(port=state.engine_ports[engine_name])
            connect = ENGINES[engine_name].connect
            links.append(
                await run_all(connect(credentials, engine_address) for _ in range(site_count))
            )
        samples = []
        for signed_size in (1, size, -size):
            latencies = [0.0]
            await run_until_first(run_all(start_transfers(signed_size)), probe_latency())
            server_seconds = sum(state.cpu_seconds for state in await wait_at_barrier())
            samples.append((time.monotonic(), server_seconds, time.process_time(), max(latencies)))
        await run_all(link.close() for link in itertools.chain(*links))
    return samples


def run_on_cores(cores, function, *arguments):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # a busy process can lose a SystemExit
    os.sched_setaffinity(0, cores)
    tune_process()
    return asyncio.run(function(*arguments))


def measure_variant(options, addresses, engine_name, concurrency):
    site_count = options.sites_here or options.sites
    process_count = min(options.site_processes or len(options.site_cores), site_count)
    with ProcessPoolExecutor(process_count) as executor:
        futures = [
            executor.submit(
                run_on_cores,
                options.site_cores,
                measure_sites,
                *(options, addresses, len(range(index, site_count, process_count))),
                *(engine_name, concurrency),
            )
            for index in range(process_count)
        ]
        samples_by_process = [future.result() for future in futures]
    totals = []
    for samples in zip(*samples_by_process, strict=True):
        wall_times, server_times, site_times, latencies = zip(*samples, strict=True)
        totals.append((min(wall_times), min(server_times), sum(site_times), max(latencies)))
    result = {"engine": engine_name, "concurrency": concurrency}
    for prefix, start, end in (("", 0, 2), ("upload_", 0, 1), ("download_", 1, 2)):
        for index, name in enumerate(("wall_seconds", "server_cpu_seconds", "site_cpu_seconds")):
            result[prefix + name] = round(totals[end][index] - totals[start][index], 4)
    result["max_call_seconds"] = round(max(totals[1][3], totals[2][3]), 4)
    return result


def describe_result(result, gigabytes):
    phases = [
        f"{phase} {result[f'{phase}_wall_seconds']:.2f} s, CPU s/GB: "
        f"server {result[f'{phase}_server_cpu_seconds'] / gigabytes:.3f}, "
        f"sites {result[f'{phase}_site_cpu_seconds'] / gigabytes:.3f}"
        for phase in ("upload", "download")
    ]
    variant = f"{result['engine']:10} concurrency {result['concurrency']}"
    phases.append(f"slowest call {result['max_call_seconds']:.2f} s")
    return f"{variant}: {result['wall_seconds']:.2f} s ({'; '.join(phases)})"


def report_measurements(options, addresses):
    results = []
    for _, *variant in itertools.product(
        range(options.repeats), options.engines, options.concurrency
    ):
        results.append(measure_variant(options, addresses, *variant))
        print(describe_result(results[-1], options.gigabytes), flush=True)
    bare_results = [result for result in results if result["engine"] in BARE_ENGINES]
    floor = min(bare_results, key=lambda result: result["wall_seconds"], default={})
    if options.json:
        settings = {"gigabytes": options.gigabytes, "interpreter_openssl": ssl.OPENSSL_VERSION}
        print(json.dumps({**settings, **floor, "results": results}))
    elif floor:
        print("floor:", describe_result(floor, options.gigabytes))


def start_servers(options, host, first_port):
    """Start daemonic server processes, and return them with their ports."""
    bound_ports, processes = multiprocessing.Queue(), []
    for index in range(options.server_processes or len(options.server_cores)):
        arguments = (options.directory, host, first_port and first_port + index, bound_ports)
        arguments = (options.server_cores, serve_engines, *arguments)
        processes.append(multiprocessing.Process(target=run_on_cores, args=arguments, daemon=True))
        processes[-1].start()
    return processes, sorted(bound_ports.get(timeout=60) for _ in processes)


def parse_ranges(text):
    """Parse a list such as "0-3,8", as taskset does."""
    bounds = [[int(bound) for bound in part.split("-")] for part in text.split(",")]
    return [number for pair in bounds for number in range(pair[0], pair[-1] + 1)]


def parse_addresses(text):
    host, ports = text.rsplit(":", 1)
    return [Address(node=NODE, host=host, port=port) for port in parse_ranges(ports)]


def parse_options():
    cores = {"type": parse_ranges, "default": os.sched_getaffinity(0), "help": "such as 0-3,8"}
    server = argparse.ArgumentParser(add_help=False)
    server.add_argument("--server-cores", **cores)
    server.add_argument("--server-processes", type=int, help="default: one per core")
    site = argparse.ArgumentParser(add_help=False)
    site.add_argument("--gigabytes", type=float, required=True, help="each way, over all sites")
    site.add_argument("--sites", type=int, default=400, help="on all machines")
    site.add_argument("--sites-here", type=int, help="on this machine; default: all")
    site.add_argument("--site-cores", **cores)
    site.add_argument("--site-processes", type=int, help="default: one per core")
    site.add_argument("--engines", nargs="+", choices=ENGINES, default=DEFAULT_ENGINES)
    site.add_argument(
        "--concurrency",
        nargs="+",
        type=int,
        default=[1, 0],
        help="simultaneous transfers between a site process and a server process; 0: no limit",
    )
    site.add_argument(
        "--balance",
        action="store_true",
        help="give each piece to the first free server, which amounts to perfect weights",
    )
    site.add_argument("--repeats", type=int, default=1)
    site.add_argument("--json", action="store_true", help="end with one JSON object")
    credentials = argparse.ArgumentParser(add_help=False)
    credentials.add_argument("directory", type=Path)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    modes = parser.add_subparsers(dest="mode", required=True)
    modes.add_parser("local", parents=[server, site])
    modes.add_parser("prepare", parents=[credentials])
    serve = modes.add_parser("serve", parents=[credentials, server])
    serve.add_argument("--host", default="0.0.0.0")
    serve.add_argument("--port", type=int, default=7000, help="of the first process")
    connect = modes.add_parser("connect", parents=[credentials, site])
    connect.add_argument("addresses", nargs="+", type=parse_addresses, metavar="HOST:PORTS")
    return parser.parse_args()


def main():
    options = parse_options()
    if options.mode == "prepare":
        prepare_credentials(options.directory)
    elif options.mode == "serve":
        processes, ports = start_servers(options, options.host, options.port)
        print(f"listening on ports {ports[0]}-{ports[-1]}", flush=True)
        processes[0].join()
    elif options.mode == "connect":
        report_measurements(options, list(itertools.chain(*options.addresses)))
    else:
        with tempfile.TemporaryDirectory() as directory:
            options.directory = Path(directory)
            prepare_credentials(options.directory)
            _, ports = start_servers(options, "127.0.0.1", 0)
            addresses = [Address(node=NODE, host="127.0.0.1", port=port) for port in ports]
            report_measurements(options, addresses)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # an exit also ends the servers
    main()
