"""Writes a release's fixture of a site's private blocks and statistics, from release 0.4.0 on.

With that release installed: `python write_site_fixture.py PATH`.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import torch
from torch import nn

from blockfed import report_statistics
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from blockfed.transport.tls import Credentials

TIMEOUT = 120
CONFIG = """
name = "site"
rounds = { min_contributors = 1, duration_seconds = 3600 }
blocks = [
    { name = "shared", tensors = ["shared"] },
    { name = "local", tensors = ["local"], private = true },
]
"""


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.shared = nn.Parameter(torch.zeros(4))
        self.local = nn.Parameter(torch.zeros(4))

    def forward(self):
        return -(self.shared.sum() + 2 * self.local.sum())


def train_round(directory):
    """One step adds 1 to the shared block and 2 to the private one. Returns the private values."""
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    for training_round in join_federation(model, directory, timeout=TIMEOUT):
        model().backward()
        optimizer.step()
        training_round.submit({"shared": 100})
        break
    return model.local.tolist()


def report_features(directory, added_count=0):
    """Report 100 examples, and `added_count` more."""
    features = {
        "label": ["yes", "no"] * 50 + ["yes"] * added_count,
        "age": list(range(100)) + [90] * added_count,
    }
    return report_statistics(
        directory, {"shared": 100}, features, bins={"age": [50]}, timeout=TIMEOUT
    )


def write_fixture(archive_path, directory):
    """Two jobs train a round each. The second has loaded version 1, which has a name."""
    content = directory / "content"
    content.mkdir()
    inputs = content / "federation.toml", content / "model.safetensors"
    inputs[0].write_text(CONFIG)
    write_initial_model(Model(), inputs[1], inputs[0])
    with LocalCluster(*inputs, directory, replica_count=1, worker_count=2) as cluster:
        cluster.operator.pause_rounds()
        site = cluster.enroll_site("site")
        report = report_features(site)
        train_round(site)
        cluster.operator.name_version(cluster.close_round(), "first")
        train_round(site)
        cluster.close_round()
    expected = {
        "credential_id": Credentials(site).peer.credential_id,
        "features": report.model_dump(mode="json")["features"],
    }
    (content / "expected.json").write_text(json.dumps(expected))
    shutil.copy(cluster.federation_directory / "federation.json", content)
    for name, path in {"site": site, "data": cluster.replicas[0].data_directory}.items():
        shutil.copytree(path, content / name, ignore=shutil.ignore_patterns("*.pem", "*.tmp"))
    with tarfile.open(archive_path, "x:xz") as archive:
        archive.add(content, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
