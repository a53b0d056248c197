"""Writes a release's fixture of unfinished PyTorch jobs, from release 0.3.0 on.

With that release installed: `python write_training_fixture.py PATH`.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import torch
from torch import nn

from blockfed.site.privacy.budget import BudgetLedger
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.torch.dp import PrivateTrainer
from blockfed.transport.tls import Credentials

TIMEOUT = 120
CONFIG = """
name = "training"
rounds = { min_contributors = 1, duration_seconds = 3600 }
blocks = [
    { name = "steps", tensors = ["steps"], modalities = ["steps"] },
    { name = "linear", tensors = ["linear.*"], modalities = ["linear"] },
]
"""
POLICY = """
[differential_privacy]
epsilon = 8
delta = 1e-5
example_counts = { linear = 100 }
"""


class Model(nn.Module):
    """Step `i` adds 1 to element `i` of `steps`, so a version shows how often it counted."""

    def __init__(self):
        super().__init__()
        self.steps = nn.Parameter(torch.zeros(8))
        self.linear = nn.Linear(4, 1)

    def forward(self, index):
        return -self.steps[index]


def train_steps(directory, indexes):
    """The first two steps of a round form its update."""
    model = Model()
    optimizer = torch.optim.SGD([model.steps], lr=1)
    options = {"steps_per_round": 2, "timeout": TIMEOUT}
    with join_continuously(model, directory, {"steps": 1}, **options) as site:
        for index in indexes:
            optimizer.zero_grad()
            model(index).backward()
            optimizer.step()
            site.finish_step()


def train_privately(directory):
    """Take four of the planned steps. Returns the epsilon before and after, and the weight."""
    model = Model()
    trainer = PrivateTrainer(
        model,
        torch.optim.SGD(model.linear.parameters(), lr=0.1),
        list(torch.randn(100, 4)),
        lambda batch: model.linear(batch).square().sum(1),
        directory,
        sample_rate=0.2,
        planned_step_count=40,
    )
    initial_epsilon = trainer.compute_spent_epsilon()
    for training_round in join_federation(model, directory, timeout=TIMEOUT):
        for _ in range(4):
            assert trainer.take_step()
        training_round.submit(trainer.example_counts)
        break
    return initial_epsilon, trainer.compute_spent_epsilon(), model.linear.weight.tolist()


def write_fixture(archive_path, directory):
    """Crash in round 2, with a named version 1 and a pending update from each site.

    Site `steps` has submitted steps 0 and 1, and saved steps 2 and 3. Site `private` has a ledger.
    """
    content = directory / "content"
    content.mkdir()
    inputs = content / "federation.toml", content / "model.safetensors"
    inputs[0].write_text(CONFIG)
    write_initial_model(Model(), inputs[1], inputs[0])
    with LocalCluster(*inputs, directory, replica_count=1, worker_count=2) as cluster:
        cluster.operator.pause_rounds()
        cluster.operator.name_version(cluster.close_round(), "first")
        sites = {"steps": cluster.enroll_site("steps", ["steps"])}
        sites["private"] = cluster.enroll_site("private", ["linear"])
        with (sites["private"] / "policy.toml").open("a") as policy_file:
            policy_file.write(POLICY)
        BudgetLedger(sites["private"]).create_file()
        train_steps(sites["steps"], range(4))
        _, epsilon, weight = train_privately(sites["private"])
    credential_ids = {name: Credentials(path).peer.credential_id for name, path in sites.items()}
    expected = {"credential_ids": credential_ids, "epsilon": epsilon, "weight": weight}
    (content / "expected.json").write_text(json.dumps(expected))
    shutil.copy(cluster.federation_directory / "federation.json", content)
    directories = sites | {"data": cluster.replicas[0].data_directory}
    for name, path in directories.items():  # without the workers' disks, so the outboxes are needed
        shutil.copytree(path, content / name, ignore=shutil.ignore_patterns("*.pem", "*.tmp"))
    with tarfile.open(archive_path, "x:xz") as archive:
        archive.add(content, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
