"""A study on a local cluster, beside a model of what the manual says that each step does."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest
from safetensors.numpy import load_file

from blockfed import Client, Operator, UpdateRefusedError
from blockfed.testing import LocalCluster
from tests.compatibility import programs
from tests.control.harness import run_command
from tests.support import run_blockfed, write_init_inputs

TIMEOUT = 120
CONFIG = """
name = "combinations"
rounds = {{ min_contributors = 3, max_staleness = 30 }}
cluster = {{ batch_delay_seconds = 0.02 }}
model = {{ constants = {constants} }}
hyperparameters = {{ rate = 0 }}
secure_aggregation = {{ enabled = {is_masked}, max_delta = 8 }}
encodings = {{ upload = {upload!r}, download = "{download}" }}
[[blocks]]
name = "trunk"
tensors = ["trunk*"]
[[blocks]]
name = "rare"
tensors = ["rare"]
"""
FROZEN_BASE = np.arange(700, dtype=np.float16)
DELTAS = {"a": 0.25, "b": 0.5, "c": 1, "late": 2}
VALUE_COUNT = 512


class Study(contextlib.ExitStack):
    """Each public method is one step. Every new version is compared with the model.

    With `old_source`, site "a" runs that release.
    """

    def __init__(self, directory, upload, download, replica_count=1, regions=(), old_source=None):
        super().__init__()
        self.is_masked, self._directory = upload == "masked", directory
        self._config = CONFIG.format(
            is_masked=str(self.is_masked).lower(),
            upload="float32" if self.is_masked else upload,
            download=download,
            constants=["trunk.base"],
        )
        self._old_source = old_source
        tensors = {name: np.zeros(VALUE_COUNT, np.float32) for name in ("trunk", "rare")}
        paths = write_init_inputs(directory, self._config, tensors | {"trunk.base": FROZEN_BASE})
        cluster = LocalCluster(*paths, directory, replica_count, len(regions) or 1, regions=regions)
        self.cluster = self.enter_context(cluster)
        self.operator = self.cluster.operator
        self._sites = {name: self.cluster.enroll_site(name) for name in (*DELTAS, "reader")}
        if regions:  # agreement needs three updates in one region
            for site in ("b", "c", "late"):
                path = self._sites[site] / "policy.toml"
                keys = f"allowed_regions = {[regions[-1]]}\nallow_unmasked_sums = true\n"
                path.write_text(keys + path.read_text())
        self._values, self._round_counts = {"trunk": 0, "rare": 0}, Counter()
        self._rate = self._committed_rate = self.number = 0
        self.is_finished = False
        self._accepted_updates = {}  # by site: its blocks and base version
        self._stale_base = None
        self.versions = {0: (dict(self._values), Counter())}
        self._results = {}  # by version number

    def use_named_operator(self):
        directory = self._directory / "named"
        self.operator.add_operator("named", directory, role="operator", timeout=TIMEOUT)
        self.operator = self.enter_context(Operator(directory))

    def set_hyperparameter(self):
        self._rate += 1
        self.operator.change_settings({"hyperparameters.rate": self._rate}, TIMEOUT)

    def submit_updates(self, rare_site_count=3):
        """The sites exit, so their updates are persisted."""
        for index, site in enumerate("abc"):
            blocks = [name for name in self._values if name != "rare" or index < rare_site_count]
            if site == "a" and self._old_source:
                self._submit_old_update(blocks)
                continue
            with Client(self._sites[site]) as client:
                self._submit_update(site, client, client.fetch_version(timeout=TIMEOUT), blocks)

    def fetch_stale_base(self):
        if "late" not in self._accepted_updates:
            with Client(self._sites["late"]) as client:
                self._stale_base = client.fetch_version(timeout=TIMEOUT).id

    def submit_stale_update(self):
        if self._stale_base:
            with Client(self._sites["late"]) as client:
                base = client.reopen_version(self._stale_base, timeout=TIMEOUT)
                self._submit_update("late", client, base, ["trunk"])
        self._stale_base = None

    def close_round(self):
        if not self.is_finished:
            self._commit_updates(self.cluster.close_round(TIMEOUT))

    def finish_study(self):
        was_finished, self.is_finished = self.is_finished, True
        number = self.operator.finish_study(TIMEOUT)
        if was_finished:
            assert number == self.number
        else:
            self._commit_updates(number)

    def resume_study(self):
        if self.is_finished:
            self.is_finished = False
            self._record_version(self.operator.resume_study(TIMEOUT))

    def restart_leader(self):
        self._restart_nodes([self.cluster.get_leader(TIMEOUT)])

    def void_round(self):
        self._restart_nodes(self.cluster.workers)

    def extend_model(self):
        name = f"block-{len(self._values)}"
        self._config += f'[[blocks]]\nname = "{name}"\ntensors = ["{name}"]\n'
        tensors = {name: np.zeros(VALUE_COUNT, np.float32)}
        paths = write_init_inputs(self._directory, self._config, tensors)
        self._values[name] = 0
        self._record_version(self.operator.extend_model(*paths, TIMEOUT))

    def roll_back(self, number):
        values, counts = self.versions[number]
        self._values, self._round_counts = dict.fromkeys(self._values, 0) | values, counts.copy()
        self._accepted_updates, self._stale_base = {}, None
        self._record_version(self.operator.roll_back(number, TIMEOUT))

    def restore_backup(self):
        run_command(self.cluster, "backup", backup := self._directory / "backup")
        replicas, highest_number = self.cluster.replicas, self.number
        for node in (nodes := [*replicas, *self.cluster.workers]):
            node.kill()
        for node in replicas:
            shutil.rmtree(node.data_directory)
        options = f"--highest-version={highest_number}", f"--data={replicas[0].data_directory}"
        result = run_blockfed("restore", backup, replicas[0].directory, *options)
        assert result.returncode == 0, result.stderr
        for node in nodes:
            node.start()
        self.operator.resume_rounds(TIMEOUT)
        self._accepted_updates, self._stale_base, self.versions = {}, None, {}
        with Client(self._sites["reader"]) as client:
            number = client.wait_for_version(highest_number + 1, timeout=TIMEOUT).number
        self._record_version(number, is_restored=True)

    def evaluate_version(self, number):
        self.operator.request_evaluation(number, TIMEOUT)
        with Client(self._sites["reader"]) as client:
            [request] = client.list_evaluation_requests(TIMEOUT)
            version = client.fetch_retained_version(request.version_number, timeout=TIMEOUT)
            self._assert_has_values(version.tensors, self.versions[number][0])
            self._results[number] = 1 / (2 + number)
            client.report_evaluation(version, {"auc": self._results[number]}, 10, timeout=TIMEOUT)
            client.finish_evaluation_request(request)

    def check_version(self):
        with Client(self._sites["reader"]) as client:
            version = client.fetch_version(timeout=TIMEOUT)
        self.operator.export_version(path := self._directory / "export", timeout=TIMEOUT)
        assert (version.number, version.is_final) == (self.number, self.is_finished)
        assert version.hyperparameters == {"rate": self._committed_rate}
        assert version.block_round_counts == {b: self._round_counts[b] for b in self._values}
        self._assert_has_values(version.tensors, self._values)
        self._assert_has_values(load_file(path), self._values)
        for number, value in self._results.items():
            assert [r.value for r in self.operator.get_site_results(number, TIMEOUT)] == [value]

    def run_old_site(self, blocks):
        arguments = programs.submit_blocks.__name__, self._sites["a"], str(DELTAS["a"]), *blocks
        command = [sys.executable, "-P", programs.__file__, *arguments]
        environment = os.environ | {"PYTHONPATH": str(self._old_source)}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def _submit_old_update(self, blocks):
        result = self.run_old_site(blocks)
        if self.is_finished:
            assert "study_finished" in result.stderr
            return
        assert result.returncode == 0, result.stderr
        with np.load(self._sites["a"] / "base.npz") as tensors:
            self._assert_has_values(dict(tensors), self._values)
        self._accepted_updates["a"] = blocks, self.number

    def _submit_update(self, site, client, base, blocks):
        if site in self._accepted_updates:
            return
        tensors = dict(base.tensors) | {name: base.tensors[name] + DELTAS[site] for name in blocks}
        refusal = pytest.raises(UpdateRefusedError, match="study_finished")
        with refusal if self.is_finished else contextlib.nullcontext():
            client.submit_update(base, tensors, dict.fromkeys(blocks, 100), timeout=TIMEOUT)
            self._accepted_updates[site] = blocks, base.number

    def _commit_updates(self, number):
        for block in self._values:
            weights = {
                site: (number - base_number) ** -0.5
                for site, (blocks, base_number) in self._accepted_updates.items()
                if block in blocks
            }
            if len(weights) >= 3:
                deltas = [DELTAS[site] for site in weights]
                self._values[block] += np.average(deltas, weights=list(weights.values()))
                self._round_counts[block] += 1
        self._accepted_updates = {}
        self._record_version(number)

    def _record_version(self, number, is_restored=False):
        self.number = number
        self._committed_rate = self._committed_rate if is_restored else self._rate
        self.versions[number] = dict(self._values), self._round_counts.copy()
        self.check_version()

    def _restart_nodes(self, nodes):
        for node in nodes:
            node.kill()
            node.start()

    def _assert_has_values(self, tensors, values):
        assert tensors.keys() == {*values, "trunk.base"}
        np.testing.assert_array_equal(tensors["trunk.base"], FROZEN_BASE, strict=True)
        for name, value in values.items():  # a ternary step has a bfloat16 scale
            np.testing.assert_allclose(tensors[name], value, atol=0.005, err_msg=name)
