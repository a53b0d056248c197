"""Writes a release's fixture. With that release installed: `python write_fixture.py PATH`."""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from blockfed import Client, UpdateRefusedError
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


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "blockfed", *map(str, arguments)]
    subprocess.run([*command, f"--directory={cluster.federation_directory}"], check=True)


def write_backup(cluster, content):
    cluster.enroll_site("revoked")
    run_command(cluster, "site", "revoke", "revoked")
    run_command(cluster, "version", "pin", 1)
    run_command(cluster, "config", "set", "rounds.max_staleness=3")
    run_command(cluster, "backup", content / "backup")
    digests = [cluster.operator.get_record(number).digest for number in range(3)]
    (content / "digests.json").write_text(json.dumps(digests))


def write_fixture(archive_path, directory):
    """Commit steps of 1 and 2, refuse an update, make a backup, and crash in the third round.

    That round's mean step is 4: a step of 2 in a site's outbox, and one of 6 on the workers only.
    """
    content = directory / "content"
    content.mkdir()
    (content / "federation.toml").write_text(CONFIG)
    save_file(MODEL, content / "model.safetensors")
    inputs = content / "federation.toml", content / "model.safetensors"
    with LocalCluster(*inputs, directory, replica_count=1, worker_count=2) as cluster:
        run_command(cluster, "round", "pause")
        site_directory, exiting_directory = map(cluster.enroll_site, ["st-anne", "b"])
        with Client(site_directory) as client:
            for step in (1, 2):
                submission = submit_step(client, step)
                cluster.close_round()
                submission.wait()
            with suppress(UpdateRefusedError):
                submit_step(client, np.nan)
            client.report_evaluation(cluster.operator.get_record(1).id, {"accuracy": 0.25}, 10)
            write_backup(cluster, content)
            submit_step(client, 2)
            client.close(persist=False)
        with Client(exiting_directory) as client:
            submit_step(client, 6)
    save_file({"local.weight": np.ones(4, np.float32)}, site_directory / "private.safetensors")
    (content / "credential-id").write_text(Credentials(site_directory).peer.credential_id)
    shutil.copy(cluster.federation_directory / "federation.json", content)
    without_keys = shutil.ignore_patterns("*.pem", "*.tmp")
    shutil.copytree(cluster.replicas[0].data_directory, content / "data", ignore=without_keys)
    shutil.copytree(site_directory, content / "site", ignore=without_keys)
    for worker in cluster.workers:
        shutil.copytree(worker.data_directory, content / worker.name, ignore=without_keys)
    with tarfile.open(archive_path, "x:xz") as archive:
        archive.add(content, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
