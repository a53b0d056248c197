"""Times every user-facing interface on one site and a local cluster, for several model shapes.

    python benchmarks/interfaces.py [MODEL ...] [--encodings int8 int8]

Each command and each kind of site runs in a new process. Memory is that process's peak resident
set. For `Client` and the adapter it excludes the imports and the user's own model.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from blockfed.model.schema import TensorHeader
from blockfed.storage.model_file import write_safetensors
from blockfed.testing import LocalCluster

# Each entry is (block count, tensors per block, mean values per tensor, dtype).
MODELS = {
    "small": [(3, 7, 11_003, "F32")],
    "dominant": [(1, 37, 7_000_003, "F32"), (4, 3, 50_021, "F32")],
    "one-tensor": [(1, 1, 150_000_001, "F32")],
    "bfloat16": [(2, 23, 4_000_037, "BF16")],
    "300-blocks": [(300, 2, 501, "F32")],
    "3000-blocks": [(3000, 2, 501, "F32")],
    "3000-tensors": [(3, 1000, 97, "F32")],
    "30000-tensors": [(3, 10_000, 97, "F32")],
}
WEIGHT_SCALE = 0.04
SITE_SCRIPT = Path(__file__).with_name("interfaces_site.py")


def write_inputs(groups, encodings, scale, directory):
    generator, headers = np.random.default_rng(0), {}
    lines = [
        'name = "interfaces"',
        "rounds = { min_contributors = 1, close_when_complete = true }",
        "retention = { recent_versions = 2, daily_versions = 0 }",
        'encodings = {{ upload = "{}", download = "{}" }}'.format(*encodings),
    ]
    for group, (block_count, tensor_count, mean_size, dtype) in enumerate(groups):
        for block in (f"group{group}_block{index}" for index in range(block_count)):
            lines.append(f'[[blocks]]\nname = "{block}"\ntensors = ["{block}.*"]')
            shares = generator.uniform(0.1, 1, tensor_count)
            for index, share in enumerate(shares / shares.mean()):
                shape = (int(share * mean_size * scale),)
                headers[f"{block}.tensor{index}"] = TensorHeader(dtype=dtype, shape=shape)
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text("\n".join(lines))
    write_safetensors(
        paths[1],
        headers,
        lambda name: WEIGHT_SCALE * generator.standard_normal(headers[name].shape, "f4"),
    )
    return paths, sum(h.element_count * int(h.dtype[-2:]) // 8 for h in headers.values())


def run_site(*arguments):
    """Return the measurements of `interfaces_site.py`, by label."""
    command = [sys.executable, SITE_SCRIPT, *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def run_command(label, *arguments):
    return {label: run_site("command", *arguments)}


def measure_model(paths, directory, arguments):
    fetched, trained = directory / "fetched.safetensors", directory / "trained.safetensors"
    yield run_command("--help", "--help")
    with tempfile.TemporaryDirectory(dir=directory) as output_directory:
        yield run_command("init", "init", *paths, "--directory", output_directory)
    started_at = time.perf_counter()
    with LocalCluster(
        *paths, directory / "cluster", worker_count=arguments.workers, partitionable=arguments.relay
    ) as cluster:
        yield {"init and cluster start": {"seconds": time.perf_counter() - started_at}}
        paths[1].unlink()
        site = cluster.enroll_site("site")
        yield run_site(arguments.site_kind, site)
        if arguments.client_only:
            return
        yield run_site("adapter", site)
        for path in (site / "cache").iterdir():
            path.unlink()
        yield run_command("fetch", "fetch", site, "--output", fetched)
        run_site("train", fetched, trained)
        fetched.unlink()
        yield run_command("submit", "submit", site, trained, "--count", "examples=1")
        trained.unlink()
        options = "--directory", cluster.federation_directory, "--output", fetched
        yield run_command("version export", "version", "export", *options)


def format_figures(figures, model_bytes):
    text = f"{figures['seconds']:7.2f} s {model_bytes / figures['seconds'] / 1e9:6.2f} GB/s"
    if "cpu_seconds" in figures:
        text += f" {figures['cpu_seconds']:6.2f} CPU s {figures['peak_bytes'] >> 20:5} MiB"
    if "tcp_bytes" in figures:
        text += f" {figures['tcp_bytes']:14,} TCP bytes"
    return text


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", help=f"default: all of {', '.join(MODELS)}")
    parser.add_argument(
        "--encodings", nargs=2, default=["float32"] * 2, metavar=("UPLOAD", "DOWNLOAD")
    )
    parser.add_argument("--scale", type=float, default=1, help="a factor on the tensor sizes")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--client-only", action="store_true", help="stop after `Client`")
    parser.add_argument("--relay", action="store_true", help="keep `LocalCluster`'s relay")
    parser.add_argument(
        "--busy-thread",
        action="store_const",
        dest="site_kind",
        const="busy-client",
        default="client",
        help="run pure Python in another thread while `Client` transfers",
    )
    arguments = parser.parse_args()
    for name in arguments.models or MODELS:
        with tempfile.TemporaryDirectory(prefix="blockfed-interfaces-") as directory:
            paths, model_bytes = write_inputs(
                MODELS[name], arguments.encodings, arguments.scale, Path(directory)
            )
            os.sync()
            print(f"\n{name}: {model_bytes / 2**20:,.1f} MiB")
            for measurements in measure_model(paths, Path(directory), arguments):
                for label, figures in measurements.items():
                    print(f"{label:26}{format_figures(figures, model_bytes)}", flush=True)


if __name__ == "__main__":
    main()
