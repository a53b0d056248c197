"""A federation with the further study `lung`."""

import secrets
from contextlib import suppress

import psutil

from blockfed import Client
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean
from tests.support import run_blockfed


class TwoStudies(Federation):
    def __init__(self, directory):
        super().__init__(directory, worker_count=2)
        self.inputs = directory / "federation.toml", directory / "model.safetensors"
        self.lung = self.cluster.create_study("lung", *self.inputs)

    def run_command(self, *arguments, expected_error=None):
        result = run_blockfed(*arguments, "--directory", self.cluster.federation_directory)
        assert (result.returncode != 0) == bool(expected_error), result.stderr
        assert (expected_error or "") in result.stderr
        return result.stdout

    def add_site(self, *, is_in_default=True):
        """Return the directory of a new site of study `lung`."""
        name = self.enroll_site(["xray"]).name if is_in_default else f"only-{secrets.token_hex(4)}"
        directory = self.lung.enroll_sites({name: ["xray"]}, self.cluster.directory / "sites")[name]
        return allow_studies(directory)

    def open_clients(self, directories, study=None):
        return [self.enter_context(Client(directory, study=study)) for directory in directories]

    def list_processes(self, study):
        processes = []
        for node in self.cluster.nodes:
            for child in psutil.Process(node.pid).children():
                with suppress(psutil.Error):
                    processes += [child] * any(f"studies/{study}." in a for a in child.cmdline())
        return processes


def allow_studies(directory):
    policy = 'allowed_studies = ["default", "lung"]\n'
    (directory / "policy.toml").write_text(policy)
    return directory


def submit_updates(clients, first_seed):
    tensor_sets = []
    for seed, client in enumerate(clients, first_seed):
        version = client.fetch_version(timeout=TIMEOUT)
        tensors = {n: t for n, t in add_noise(version, seed).items() if n.startswith("fusion")}
        client.submit_update(version, tensors, {"fusion": 1000}, timeout=TIMEOUT)
        tensor_sets.append(tensors)
    return tensor_sets


def assert_commits_mean(operator, client, tensor_sets):
    number = operator.close_round(TIMEOUT)
    version = client.fetch_version(timeout=TIMEOUT)
    assert version.number == number
    assert_is_mean(version, "fusion.weight", tensor_sets)


def close_clients(clients):
    for client in clients:
        client.close()
