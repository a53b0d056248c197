"""Writes a format version's fixture: `python -m tests.compatibility.write_fixture PATH`."""

import shutil
import sys
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client, UpdateRefusedError
from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.testing import LocalCluster
from blockfed.transport.tls import Credentials

CONFIG = """
name = "compatibility"
rounds = { min_contributors = 1 }
cluster = { chunk_bytes = 512 }

[[blocks]]
name = "shared"
tensors = ["shared.*"]
optimizer = "nesterov"

[[blocks]]
name = "local"
tensors = ["local.*"]
private = true
"""
MODEL = {
    "shared.weight": np.arange(300, dtype=np.float32),
    "shared.count": np.array(7),
    "local.weight": np.zeros(4, np.float32),
}


def submit_step(client, step):
    base = client.fetch_version()
    trained = {"shared.weight": base.tensors["shared.weight"] + np.float32(step)}
    return client.submit_update(base, trained, {"shared": 10}, metrics={"loss": 0.5})


def write_fixture(archive_path, directory):
    """Commit steps of 1 and 2, refuse an update, and crash with a step of 4 only accepted."""
    content = directory / "content"
    content.mkdir()
    (content / "federation.toml").write_text(CONFIG)
    save_file(MODEL, content / "model.safetensors")
    inputs = content / "federation.toml", content / "model.safetensors"
    with LocalCluster(*inputs, directory, replica_count=1, worker_count=1) as cluster:
        cluster.operator.call(SET_PAUSED, PauseRequest(is_paused=True))
        site_directory = cluster.enroll_site("st-anne")
        with Client(site_directory) as client:
            for step in (1, 2):
                submission = submit_step(client, step)
                cluster.close_round()
                submission.wait()
            with suppress(UpdateRefusedError):
                submit_step(client, np.nan)
            submit_step(client, 4)
    save_file({"local.weight": np.ones(4, np.float32)}, site_directory / "private.safetensors")
    (content / "credential-id").write_text(Credentials(site_directory).peer.credential_id)
    shutil.copy(cluster.federation_directory / "federation.json", content)
    without_keys = shutil.ignore_patterns("*.pem", "*.tmp")
    shutil.copytree(cluster.replicas[0].data_directory, content / "data", ignore=without_keys)
    shutil.copytree(site_directory, content / "site", ignore=without_keys)
    with tarfile.open(archive_path, "x:xz") as archive:
        archive.add(content, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
