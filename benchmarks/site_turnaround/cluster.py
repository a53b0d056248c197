"""Runs the servers, and starts the site in its own namespace. The argument is JSON."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np

from benchmarks.site_turnaround.site import TENSOR_VALUE_COUNT, count_tensors
from blockfed import Client
from blockfed.model.schema import TensorHeader
from blockfed.storage.model_file import write_safetensors
from blockfed.testing import LocalCluster

WEIGHT_SCALE = 0.04
CONFIG = """name = "turnaround"
blocks = [{{ name = "model", tensors = ["*"] }}]
rounds = {{ min_contributors = 1, close_when_complete = true }}
retention = {{ recent_versions = 1, daily_versions = 0, initial_version = false }}
encodings = {{ upload = "{encoding}", download = "{encoding}" }}
"""


def write_inputs(options: SimpleNamespace, directory: Path) -> tuple[Path, Path]:
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG.format(encoding=options.encoding))
    count = count_tensors(options)
    values = np.random.default_rng(0).standard_normal(TENSOR_VALUE_COUNT + count, np.float32)
    values *= WEIGHT_SCALE
    header = TensorHeader(dtype="F32", shape=(TENSOR_VALUE_COUNT,))
    headers = {f"t{index}": header for index in range(count)}
    write_safetensors(
        model_path, headers, lambda name: values[int(name[1:]) :][:TENSOR_VALUE_COUNT]
    )
    return config_path, model_path


def main() -> None:
    options = SimpleNamespace(**json.loads(sys.argv[1]))
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch("blockfed.testing.cluster.HOST", options.host),
        LocalCluster(
            *write_inputs(options, Path(directory)),
            Path(directory, "cluster"),
            replica_count=1,
            worker_count=options.workers,
            planned_site_count=1,
            partitionable=False,
        ) as cluster,
    ):
        Path(directory, "model.safetensors").unlink()
        site_directory = cluster.enroll_site("site")
        with Client(site_directory) as client:  # this fetch is not timed, so it bypasses the link
            client.fetch_version()
        for interface in options.interfaces:
            command = ["ip", "netns", "exec", options.namespace, sys.executable, "-m"]
            command += ["benchmarks.site_turnaround.site", sys.argv[1], interface, site_directory]
            subprocess.run(command, check=True)


if __name__ == "__main__":
    main()
