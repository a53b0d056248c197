"""A model in which step `i` adds 1 to element `i`, so a version shows how often it counted."""

import contextlib
import uuid

import torch
from torch import nn

from blockfed import Client
from blockfed.testing import LocalCluster
from blockfed.torch import write_initial_model
from tests.support import wait_until

TIMEOUT = 60
ELEMENT_COUNT = 4096
COUNTS = {"rare": 1}
CONFIG = """
name = "steps"
rounds = {{ min_contributors = 1, max_staleness = 2, {rounds} }}
cluster = {{ batch_delay_seconds = 0.05 }}
modalities.rare.min_contributors = 2
blocks = [
    {{ name = "common", tensors = ["common"] }},
    {{ name = "rare", tensors = ["rare"], modalities = ["rare"] }},
    {{ name = "local", tensors = ["local"], private = true }},
]
"""


class StepModel(nn.Module):
    def __init__(self):
        super().__init__()
        for name in ("common", "rare", "local"):
            self.register_parameter(name, nn.Parameter(torch.zeros(ELEMENT_COUNT)))

    def forward(self, index):
        return -sum(parameter[index] for parameter in self.parameters())


def train_step(model, index):
    model.zero_grad()
    model(index).backward()
    torch.optim.SGD(model.parameters(), lr=1).step()


def train_steps(site, model, indexes):
    for index in indexes:
        train_step(model, index)
        site.finish_step()


def wait_for_merge(site, number):
    wait_until(lambda: site.finish_step() or site.base_version == number, TIMEOUT)


class StepFederation(contextlib.ExitStack):
    def __init__(self, directory, rounds="duration_seconds = 3600"):
        super().__init__()
        paths = directory / "federation.toml", directory / "model.safetensors"
        paths[0].write_text(CONFIG.format(rounds=rounds))
        write_initial_model(StepModel(), paths[1], paths[0])
        cluster = LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1)
        self.cluster = self.enter_context(cluster)
        self.operator = cluster.operator
        self._reader = None

    def enroll_site(self):
        return self.cluster.enroll_site(uuid.uuid4().hex, modalities=["rare"])

    def fetch_version(self, number=None):
        self._reader = self._reader or self.enter_context(Client(self.enroll_site()))
        return self._reader.fetch_version(number, timeout=TIMEOUT)

    def fetch_values(self, name, count):
        return self.fetch_version().tensors[name][:count].tolist()

    def wait_until_accepted(self, update_count=1):
        def is_accepted():
            return self.operator.get_status(TIMEOUT).update_counts["accepted"] == update_count

        wait_until(is_accepted, TIMEOUT)

    def commit_updates(self, update_count=1):
        self.wait_until_accepted(update_count)
        return self.cluster.close_round(TIMEOUT)

    def submit_rare_update(self):
        """Add the second contributor, which halves the other's delta."""
        with Client(self.enroll_site()) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            base.tensors["rare"][-1] += 1
            client.submit_update(base, base.tensors, {"rare": 1}, timeout=TIMEOUT)
