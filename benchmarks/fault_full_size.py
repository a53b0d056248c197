"""Measures the time that a silent node adds to a round of `tuvara`, at the peak of the uploads.

    python benchmarks/fault_full_size.py --faults none leader worker --workers 12

Each fault has one round. When 40% of the sites are accepted, the node is paused for good, like a
machine that loses power. Other options go to `blockfed simulate`, which verifies every version.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from blockfed.simulation import resources
from blockfed.simulation.federation import write_federation
from blockfed.simulation.population import build_sites
from blockfed.simulation.report import Report
from blockfed.simulation.workload import load_workload, scale_workload
from blockfed.testing import LocalCluster

PEAK_FRACTION = 0.4
POLL_INTERVAL_SECONDS = 0.1


def inject_faults(cluster, simulator, faults, site_count):
    """Yield the number of each round with a fault, and the updates by state at that time."""
    pending = {number: role for number, role in enumerate(faults, 1) if role != "none"}
    paused_nodes = {}
    while simulator.poll() is None and pending:
        status = cluster.operator.get_status(120)
        accepted_count = status.update_counts["accepted"]
        if accepted_count and (node := paused_nodes.pop(status.latest.number, None)):
            node.kill()  # in the next round, so that a status does not wait for it
        number = status.latest.number + 1
        is_peak = accepted_count >= PEAK_FRACTION * site_count
        if is_peak and (role := pending.pop(number, None)):
            name = status.leader if role == "leader" else status.workers[-1].address.node
            paused_nodes[number] = next(node for node in cluster.nodes if node.name == name)
            paused_nodes[number].pause()
            yield number, status.update_counts
        time.sleep(POLL_INTERVAL_SECONDS)
    if pending:
        raise RuntimeError(f"the simulation ended before the faults {pending}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    roles = ["none", "leader", "worker"]
    parser.add_argument("--faults", nargs="+", choices=roles, default=roles)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--workers", type=int, default=12)
    arguments, options = parser.parse_known_args()
    workload = scale_workload(load_workload("tuvara"), arguments.scale, None)
    round_bytes = sum(site.update_bytes for site in build_sites(workload))
    process_count = resources.choose_process_count(
        round_bytes, None, resources.SHARED_MACHINE_FRACTION
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            *write_federation(workload, Path(directory)),
            Path(directory, "cluster"),
            worker_count=arguments.workers,
            staging_memory_bytes=resources.choose_staging_memory_bytes(
                round_bytes, workload.site_count, arguments.workers
            ),
            partitionable=False,
        ) as cluster,
        tempfile.TemporaryFile() as output,
    ):
        command = [sys.executable, "-m", "blockfed", "simulate", "tuvara", "--json"]
        command += [f"--scale={arguments.scale}", f"--rounds={len(arguments.faults)}"]
        command += [f"--federation={cluster.federation_directory}"]
        command += [f"--site-processes={process_count}", *options]
        with subprocess.Popen(command, stdout=output) as process:
            try:
                states = dict(
                    inject_faults(cluster, process, arguments.faults, workload.site_count)
                )
                process.wait()
            finally:
                process.terminate()
        output.seek(0)
        report = Report.decode(output.read())
    for role, result in zip(arguments.faults, report.rounds, strict=True):
        print(
            f"{role}: p99 {result.turnaround_p99_seconds:.1f} s, "
            f"maximum {result.turnaround_max_seconds:.1f} s "
            f"(upload {result.upload_seconds:.1f}, commit {result.commit_seconds:.1f}, "
            f"download {result.download_seconds:.1f}), {result.uploaded_bytes / 1e9:.2f} GB up, "
            f"{result.counted_site_count} sites counted; {states.get(result.version_number, '')}"
        )
    print(f"verified: {report.verified}")
    raise SystemExit(process.returncode or not report.all_on_time_sites_counted)


if __name__ == "__main__":
    main()
