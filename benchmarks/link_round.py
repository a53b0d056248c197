"""A round's turnaround with real clients on their own links, against bare sockets on those links.

    python -m benchmarks.link_round inputs DIRECTORY   # then `blockfed init`, and start the servers
    python -m benchmarks.link_bare 0.0.0.0:PORT        # on each worker machine
    python -m benchmarks.link_round driver FEDERATION --driver 0.0.0.0:PORT
    python -m benchmarks.link_round site FEDERATION --driver HOST:PORT --index N --bare HOST:PORT...

Every command needs the same options. After each round, all sites at once move that round's
compressed payload bytes over bare sockets, with the next of `--bare-streams`.
"""

import argparse
import contextlib
import json
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from benchmarks.link_bare import measure_bare_seconds, parse_address
from blockfed import Client
from blockfed.client.version_cache import VersionCache
from blockfed.model.record import compute_digest
from blockfed.operator.operator import Operator
from blockfed.simulation.federation import build_layout, write_federation
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload

TIMEOUT_SECONDS = 600
DELTA_SCALE = 3e-4  # deltas then compress as real ones do
TOLERANCE = 1e-7  # omitting any one site moves some values by more than this


def generate_delta(site, version_number, tensor_name, size):
    generator = np.random.default_rng([site.index, version_number, *tensor_name.encode()])
    return DELTA_SCALE * generator.standard_normal(size, np.float32)


def compute_tensors_digest(tensors, layout, site):
    names = (name for block in site.example_counts for name in layout.blocks[block].tensor_names)
    return compute_digest("".join(compute_digest(tensors[n].tobytes()) for n in names).encode())


def count_download_bytes(client, layout, site, version):
    """Return the size of the steps that lead from the previous version to `version`."""
    manifest = VersionCache(client.directory / "cache", layout).find_manifest(version.id)
    return sum(
        stored.steps[-1].size if stored.steps else layout.chunks[index].size
        for index, stored in manifest.index_chunks(layout, site.example_counts).items()
    )


def run_site(arguments, workload):
    site, layout = build_sites(workload)[arguments.index], build_layout(workload)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with Operator(arguments.directory) as operator:
            operator.enroll_sites({site.name: site.modalities}, directory, timeout=TIMEOUT_SECONDS)
        client = stack.enter_context(Client(directory / site.name))
        connection = socket.create_connection(arguments.driver, TIMEOUT_SECONDS)
        driver = stack.enter_context(stack.enter_context(connection).makefile("rw"))

        def report_and_wait(**fields):
            print(json.dumps(fields | {"index": site.index}), file=driver, flush=True)
            if not driver.readline():
                raise ConnectionError("the driver has exited")

        report_and_wait()
        base = client.fetch_version(site_blocks_only=True, timeout=TIMEOUT_SECONDS)
        for stream_count in arguments.bare_streams:
            for name, tensor in base.tensors.items():
                tensor += generate_delta(site, base.number + 1, name, tensor.size)
            report_and_wait()
            started_at = time.monotonic()
            submission = client.start_update(base, base.tensors, site.example_counts)
            times = {"stored": time.monotonic() - started_at}
            submission.wait_until_accepted(TIMEOUT_SECONDS)
            times["accepted"] = time.monotonic() - started_at

            def record_offer(*_, times=times, started_at=started_at):
                times.setdefault("offered", time.monotonic() - started_at)

            base = client.wait_for_version(
                base.number,
                site_blocks_only=True,
                timeout=TIMEOUT_SECONDS,
                on_progress=record_offer,
            )
            report_and_wait(**times, turnaround=time.monotonic() - started_at)
            up_bytes = submission._update.entry.estimate_size(layout)
            down_bytes = count_download_bytes(client, layout, site, base)
            report_and_wait(
                up_bytes=up_bytes,
                down_bytes=down_bytes,
                version=base.number,
                digest=compute_tensors_digest(base.tensors, layout, site),
            )
            indexes = range(site.index * stream_count, (site.index + 1) * stream_count)
            addresses = [arguments.bare[index % len(arguments.bare)] for index in indexes]
            report_and_wait(bare_up=measure_bare_seconds(addresses, True, up_bytes, "bbr"))
            report_and_wait(bare_down=measure_bare_seconds(addresses, False, down_bytes, "bbr"))


def collect_rounds(arguments):
    """Be the sites' barrier, and yield each round's reports in the order of the sites."""
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(arguments.driver))
        connections = [stack.enter_context(listener.accept()[0]) for _ in range(arguments.sites)]
        files = [stack.enter_context(connection.makefile("rw")) for connection in connections]
        for _ in arguments.bare_streams:
            reports = [{} for _ in files]
            while "bare_down" not in reports[0]:
                for file in files:
                    fields = json.loads(file.readline())
                    reports[fields["index"]].update(fields)
                for file in files:
                    print(file=file, flush=True)
            yield reports


def verify_round(operator, workload, reports):
    """Compare the version with a float64 weighted mean, and each site's copy with the version."""
    sites, layout = build_sites(workload), build_layout(workload)
    (number,) = {report["version"] for report in reports}

    def export_tensors(number):
        with tempfile.TemporaryDirectory() as directory:
            operator.export_version(path := Path(directory, "model.safetensors"), number)
            return load_file(path)

    base, actual = export_tensors(number - 1), export_tensors(number)

    def verify_tensor(name):
        total, weight_sum = np.zeros(base[name].size), 0
        for site in sites:
            if weight := site.example_counts.get(name.partition("/")[0]):
                total += np.float64(weight) * generate_delta(site, number, name, total.size)
                weight_sum += weight
        np.testing.assert_allclose(actual[name], base[name] + total / weight_sum, atol=TOLERANCE)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(verify_tensor, base))
    for site, report in zip(sites, reports, strict=True):
        assert report["digest"] == compute_tensors_digest(actual, layout, site), site.name


def run_driver(arguments, workload):
    rounds = []
    for reports in collect_rounds(arguments):
        rounds.append(reports)
        print(*map(json.dumps, reports), sep="\n", flush=True)
    # Each site's best bare time in each direction, over all stream counts.
    bare_seconds = max(
        sum(min(report[key] for report in site_reports) for key in ("bare_up", "bare_down"))
        for site_reports in zip(*rounds, strict=True)
    )
    for reports in rounds:
        keys = "accepted", "offered", "turnaround"
        accepted, offered, turnaround = (max(report[key] for report in reports) for key in keys)
        print(
            f"last accepted {accepted:.1f} s, last offered {offered:.1f} s, turnaround "
            f"{turnaround:.1f} s: {turnaround / bare_seconds:.3f}x the bare {bare_seconds:.1f} s",
            flush=True,
        )
    with Operator(arguments.directory) as operator:
        for reports in rounds:
            verify_round(operator, workload, reports)
    print(f"verified {len(rounds)} versions at {arguments.sites} sites")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("role", choices=["inputs", "driver", "site"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--bare-streams", type=int, nargs="+", default=[8, 1, 8])
    parser.add_argument("--driver", type=parse_address, metavar="HOST:PORT")
    parser.add_argument("--index", type=int, help="of this site, from 0")
    parser.add_argument("--bare", type=parse_address, nargs="+", metavar="HOST:PORT")
    arguments = parser.parse_args()
    workload = resize_sites(load_workload("tuvara"), arguments.sites)
    workload = scale_workload(workload, arguments.scale, None)
    if arguments.role == "inputs":
        write_federation(workload, arguments.directory)
        for site in build_sites(workload):
            print(f"site {site.index}: {site.update_bytes / 1e6:.1f} MB", *site.modalities)
    else:
        {"driver": run_driver, "site": run_site}[arguments.role](arguments, workload)


if __name__ == "__main__":
    main()
