"""A study changes its script while its leader fails and some jobs are killed.

Each step adds 1 to an element that no other step changes, so the versions show where it counted.
"""

import contextlib
import json
import os
from collections import defaultdict

import numpy as np
import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blockfed import Client
from blockfed.bundles.signatures import get_signer_key
from blockfed.operator.code import fetch_site_code
from blockfed.testing import LocalCluster
from tests.code_delivery.harness import build_bundle, run_site, trust_signer
from tests.support import wait_until, write_init_inputs

SITE_COUNT = int(os.environ.get("ROLLOUT_SITE_COUNT", 4))  # 20 take over 6 CPU minutes
STEP_CAPACITY, TIMEOUT = 2000, 400
KILLED_SITES = range(0, SITE_COUNT, 10)  # by SIGKILL
PREEMPTED_SITES = range(1, SITE_COUNT, 10)  # by SIGTERM
CONFIG = """
name = "rollout"
rounds = { duration_seconds = 3, min_contributors = 1, max_staleness = 1000 }
cluster = { leader_timeout_seconds = 3 }
has_table = { trunk = false }
blocks = [{ name = "trunk", tensors = ["weight"] }]
"""
SCRIPT = """
import json, os, sys, time
from pathlib import Path

import torch

from blockfed.torch import join_continuously

index, path = int(os.environ["BLOCKFED_SITE_NAME"]), Path(sys.argv[1])
model = torch.nn.Linear({step_capacity}, {site_count}, bias=False)
step = path.read_text().count("\\n")
directory = os.environ["BLOCKFED_SITE_DIRECTORY"]
log = path.open("a", buffering=1)
with join_continuously(model, directory, example_counts={{"*": 100}}) as site:
    while not site.is_finished:
        time.sleep(0.3)
        if path.with_name("pause").exists():
            site.finish_step(example_count=0)
            continue
        model.zero_grad()
        model.weight[index, step].backward()
        model.weight.data += model.weight.grad
        print(json.dumps([{label!r}, os.getpid()]), file=log)
        step += 1
        site.finish_step(example_count=1)
"""


def build_training_bundle(label):
    source = SCRIPT.format(label=label, step_capacity=STEP_CAPACITY, site_count=SITE_COUNT)
    return build_bundle(source, ["torch"])


class Observer:
    def __init__(self, client, step_paths):
        self.client, self.step_paths = client, step_paths
        self.version_numbers = defaultdict(list)  # that changed each site's step
        self._number, self._weight = 0, np.zeros((SITE_COUNT, STEP_CAPACITY), np.float32)

    def read_versions(self):
        for number in range(
            self._number + 1, self.client.fetch_version(timeout=TIMEOUT).number + 1
        ):
            weight = self.client.fetch_version(number, timeout=TIMEOUT).tensors["weight"].copy()
            assert (weight >= self._weight).all(), f"version {number} undoes a step"
            for index, step in np.argwhere(weight != self._weight).tolist():
                self.version_numbers[index, step].append(number)
            self._number, self._weight = number, weight

    def read_steps(self, index):
        """Return the label of the bundle and the process ID, for each step."""
        return [json.loads(line) for line in self.step_paths[index].read_text().split("\n")[:-1]]

    def list_uncounted_steps(self, index):
        steps = enumerate(self.read_steps(index))
        return [
            (step, pid) for step, (_, pid) in steps if (index, step) not in self.version_numbers
        ]

    def has_counted_everywhere(self, label):
        self.read_versions()
        return all(
            any(
                x == label and (index, step) in self.version_numbers
                for step, (x, _) in enumerate(self.read_steps(index))
            )
            for index in range(SITE_COUNT)
        )

    def get_job(self, index):
        return psutil.Process(self.read_steps(index)[-1][1])


@pytest.mark.timeout(900)
def test_script_changes_once_and_each_step_counts_once(tmp_path):
    tensors = {"weight": np.zeros((SITE_COUNT, STEP_CAPACITY), np.float32)}
    paths, key = write_init_inputs(tmp_path, CONFIG, tensors), Ed25519PrivateKey.generate()
    step_paths = [tmp_path / f"steps-{index}" for index in range(SITE_COUNT)]
    old, new = build_training_bundle("old"), build_training_bundle("new")
    with contextlib.ExitStack() as resources:
        cluster = resources.enter_context(LocalCluster(*paths, tmp_path, 3, 1, partitionable=False))
        operator, scope = cluster.operator, cluster.operator.get_approval_scope()
        client = resources.enter_context(Client(cluster.enroll_site("observer")))
        observer = Observer(client, step_paths)
        operator.publish_code(old, [scope.build_signature_file(key, old.digest)], TIMEOUT)
        for index, path in enumerate(step_paths):
            path.touch()
            trust_signer(site := cluster.enroll_site(str(index)), get_signer_key(key))
            resources.enter_context(run_site(site, "--stop-timeout=120", "--", path))
        wait_until(lambda: observer.has_counted_everywhere("old"), TIMEOUT)

        killed_ids = {observer.get_job(index).pid for index in KILLED_SITES}
        operator.publish_code(new, timeout=TIMEOUT)
        for index in KILLED_SITES:
            observer.get_job(index).kill()
        for index in PREEMPTED_SITES:
            observer.get_job(index).terminate()
        operator.add_code_signature(scope.build_signature_file(key, new.digest), TIMEOUT)
        cluster.get_leader().kill()
        wait_until(lambda: observer.has_counted_everywhere("new"), TIMEOUT)
        rollout = fetch_site_code(operator, TIMEOUT)
        (tmp_path / "pause").touch()

        def has_counted_all_steps():
            observer.read_versions()
            uncounted = (x for i in range(SITE_COUNT) for x in observer.list_uncounted_steps(i))
            return {pid for _, pid in uncounted} <= killed_ids

        wait_until(has_counted_all_steps, TIMEOUT)
        operator.finish_study(TIMEOUT)
        observer.read_versions()
        card = operator.build_model_card(timeout=TIMEOUT)

    assert all(len(numbers) == 1 for numbers in observer.version_numbers.values())
    for index in range(SITE_COUNT):
        labels = [label for label, _ in observer.read_steps(index)]
        assert labels == sorted(labels, reverse=True)  # "old", then "new"
        assert rollout[str(index)].running_digest == new.digest
    for index in KILLED_SITES:  # SIGKILL loses only the steps since the job's last snapshot
        steps = [n for n, (_, pid) in enumerate(observer.read_steps(index)) if pid in killed_ids]
        is_counted = [(index, step) in observer.version_numbers for step in steps]
        assert is_counted == sorted(is_counted, reverse=True)
    site_counts = {script.digest: script.site_count for script in card.scripts}
    assert site_counts == {old.digest: SITE_COUNT, new.digest: SITE_COUNT}
