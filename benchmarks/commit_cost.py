"""Measures each commit of a fully trained model: its time, and the servers' CPU, disk and memory.

    python -m benchmarks.commit_cost --parameters 200e6 --encoding int4 --rounds 8

One real client trains every value, and checks each version against its own update. Sizes are in
units of the model's float32 size. `in_commit` ends with the commit; `in_round` also covers the
deferred snapshots, verification and residuals. The script uses only the public API, so it also runs
on earlier releases.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from numpy.typing import NDArray
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.testing import LocalCluster

STEP_SCALE = 3e-4
TIMEOUT_SECONDS = 600
TOLERANCES = {
    "float32": 1e-7,
    "int8": STEP_SCALE / 10,
    "int4": STEP_SCALE,
    "ternary": 0.8 * STEP_SCALE,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=float, default=100e6)
    parser.add_argument("--blocks", type=int, default=8)
    parser.add_argument("--encoding", choices=TOLERANCES, default="float32")
    parser.add_argument("--optimizer", choices=("none", "nesterov", "adam"), default="none")
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--recent-versions", type=int, default=1)
    parser.add_argument("--chunk-bytes", type=int, default=2 << 20)
    parser.add_argument(
        "--early-votes", action="store_true", help="otherwise an idle second site prevents them"
    )
    return parser.parse_args()


def draw_values(generator: np.random.Generator, count: int, scale: float) -> NDArray[np.float32]:
    """Repeat a pool whose length is prime, so that no two chunks are equal."""
    return np.resize(generator.standard_normal(min(count, 1_000_003), np.float32) * scale, count)


def write_inputs(arguments: argparse.Namespace, directory: Path) -> tuple[Path, Path]:
    generator, names = np.random.default_rng(), [f"block{i}" for i in range(arguments.blocks)]
    count = int(arguments.parameters) // arguments.blocks
    paths = directory / "federation.toml", directory / "model.safetensors"
    save_file({name: draw_values(generator, count, 0.02) for name in names}, paths[1])
    paths[0].write_text(
        'name = "commit"\n[rounds]\nduration_seconds = 86400\nmin_contributors = 1\n'
        "close_when_complete = false\n[cluster]\nbatch_size = 1\n"
        f"chunk_bytes = {arguments.chunk_bytes}\n"
        f'[encodings]\nupload = "{arguments.encoding}"\ndownload = "{arguments.encoding}"\n'
        f"[retention]\nrecent_versions = {arguments.recent_versions}\n"
        "daily_versions = 0\ninitial_version = false\n"
        + "".join(
            f'[[blocks]]\nname = "{n}"\ntensors = ["{n}"]\noptimizer = "{arguments.optimizer}"\n'
            for n in names
        )
    )
    return paths


def read_counters(cluster: LocalCluster, model_bytes: float) -> dict[str, float]:
    replica = psutil.Process(cluster.replicas[0].pid)
    return {
        "seconds": time.monotonic(),
        "replica_cpu_seconds": sum(replica.cpu_times()[:2]),
        "worker_cpu_seconds": sum(
            sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.workers
        ),
        "read": replica.io_counters().read_bytes / model_bytes,
        "written": replica.io_counters().write_bytes / model_bytes,
    }


def wait_for_idle_disk(cluster: LocalCluster) -> None:
    directory, paths = cluster.replicas[0].data_directory / "chunks", None
    while (current_paths := set(directory.iterdir())) != paths:
        paths = current_paths
        time.sleep(1)


def run_rounds(arguments: argparse.Namespace, cluster: LocalCluster, client: Client) -> None:
    generator, model_bytes = np.random.default_rng(), 4 * arguments.parameters
    version = client.fetch_version(timeout=TIMEOUT_SECONDS)
    for _ in range(arguments.rounds):
        tensors = {
            name: values + draw_values(generator, len(values), STEP_SCALE)
            for name, values in version.tensors.items()
        }
        client.submit_update(version, tensors, dict.fromkeys(tensors, 100), timeout=TIMEOUT_SECONDS)
        del version  # so that the client's cache holds one version
        start = read_counters(cluster, model_bytes)
        report: dict[str, object] = {"version": cluster.close_round(TIMEOUT_SECONDS)}
        for phase in ("in_commit", "in_round"):
            counters = read_counters(cluster, model_bytes)
            report[phase] = {key: round(counters[key] - start[key], 3) for key in start}
            wait_for_idle_disk(cluster)
        version = client.fetch_version(timeout=TIMEOUT_SECONDS)
        for name in tensors if arguments.optimizer == "none" else ():
            errors, limit = version.tensors[name] - tensors[name], TOLERANCES[arguments.encoding]
            if arguments.encoding == "ternary":  # only its root mean square is bounded
                errors = np.linalg.norm(errors) / np.sqrt(len(errors))
            if not (error := np.abs(errors).max()) <= limit:
                raise RuntimeError(f"{name} of version {version.number} is off by {error}")
        paths = (cluster.replicas[0].data_directory / "chunks").iterdir()
        report["disk"] = round(sum(path.stat().st_size for path in paths) / model_bytes, 2)
        memory = sum(psutil.Process(node.pid).memory_info().rss for node in cluster.workers)
        print(json.dumps(report | {"worker_memory": round(memory / model_bytes, 2)}), flush=True)


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as name:
        paths = write_inputs(arguments, Path(name))
        with LocalCluster(
            *paths,
            name,
            arguments.replicas,
            arguments.workers,
            partitionable=False,
            planned_site_count=2,
        ) as cluster:
            paths[1].unlink()
            if not arguments.early_votes:
                cluster.enroll_site("idle")
            with Client(cluster.enroll_site("site")) as client:
                run_rounds(arguments, cluster, client)


if __name__ == "__main__":
    main()
