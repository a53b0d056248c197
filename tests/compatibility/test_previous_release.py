"""The previous release's own sites and servers, together with those of this one."""

import os
import subprocess
import sys
from contextlib import ExitStack
from itertools import pairwise

import numpy as np
import pytest

from blockfed import Operator
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, RELEASE
from blockfed.server.cluster.process import NodeProcess
from blockfed.testing import LocalCluster
from tests.compatibility import programs
from tests.compatibility.previous_release import PREVIOUS_RELEASE, write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.support import run_blockfed, wait_until, write_init_inputs

CONFIG = """
name = "upgrade"
rounds = { duration_seconds = 3600, min_contributors = 2, close_when_complete = true }
cluster = { chunk_bytes = 65536, batch_delay_seconds = 0.1 }
blocks = [{ name = "shared", tensors = ["*"] }]
"""


@pytest.fixture(scope="module")
def previous_source(tmp_path_factory):
    return str(write_previous_release(tmp_path_factory.mktemp("source")))


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


class Program:
    """Runs a function of programs.py, with the package in `source` or else the current one."""

    def __init__(self, resources, directory, source, function, *arguments):
        self._output_path, self._log_path = directory / "output.txt", directory / "log.txt"
        self.process = subprocess.Popen(
            [sys.executable, "-P", programs.__file__, function.__name__, *map(str, arguments)],
            stdin=subprocess.PIPE,
            stdout=resources.enter_context(self._output_path.open("w")),
            stderr=resources.enter_context(self._log_path.open("w")),
            env=os.environ | ({"PYTHONPATH": source} if source else {}),
        )
        resources.enter_context(self.process)
        resources.callback(self.process.kill)

    def read_log(self):
        return self._log_path.read_text()

    def read_lines(self):
        assert self.process.poll() is None, self.read_log()
        return self._output_path.read_text().splitlines()


@pytest.mark.parametrize(
    ("settings", "tolerance"),
    [("", 1e-7), ('encodings = { upload = "int8", download = "int8" }', 1e-5)],
    ids=["lossless", "int8"],
)
def test_every_round_of_a_rolling_upgrade_counts_sites_of_both_releases(
    tmp_path, monkeypatch, previous_source, resources, settings, tolerance
):
    weight = np.random.default_rng(0).normal(0, 0.02, programs.ELEMENT_COUNT).astype(np.float32)
    inputs = write_init_inputs(tmp_path, CONFIG + settings, {"weight": weight})
    setup = Program(
        resources, tmp_path, previous_source, programs.create_federation, *inputs, tmp_path
    )
    wait_until(setup.read_lines, TIMEOUT)
    directory, nodes, sites = tmp_path / "federation", {}, {}
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", previous_source)
        for path in (directory / "nodes").iterdir():
            role = path.name.partition("-")[0]
            node = nodes[path.name] = NodeProcess([role, str(path)], path / "log.txt")
            resources.callback(node.kill)
            node.start()
    site_releases = {
        name: PREVIOUS_RELEASE if "old" in name else RELEASE for name in programs.SCALES
    }
    for name, site_release in site_releases.items():
        path = tmp_path / "sites" / name
        source = None if site_release == RELEASE else previous_source
        sites[name] = Program(resources, path, source, programs.train_in_rounds, path, tolerance)
    operator = resources.enter_context(Operator(directory))

    def count_rounds():
        return min(len(site.read_lines()) for site in sites.values())

    def wait_for_rounds(round_count):
        target_count = count_rounds() + round_count
        wait_until(lambda: count_rounds() >= target_count, TIMEOUT)

    def get_releases():
        status = operator.get_status(TIMEOUT)
        releases = {name: r.release for name, r in status.replicas.items() if r and r.is_caught_up}
        return releases | {w.address.node: w.release for w in status.workers if w.is_assigned}

    def export_version(number, **options):
        path = tmp_path / "export.safetensors"
        path.unlink(missing_ok=True)
        arguments = "version", "export", number, "--output", path, "--directory", directory
        run_blockfed(*arguments, check=True, **options)
        return path.read_bytes()

    expected_releases = dict.fromkeys(nodes, PREVIOUS_RELEASE)
    wait_until(lambda: get_releases() == expected_releases, TIMEOUT)
    wait_for_rounds(2)
    assert PREVIOUS_RELEASE in run_blockfed("status", "--directory", directory, check=True).stdout
    operator.pause_rounds(TIMEOUT)
    operator.pin_version(pinned_number := operator.get_status(TIMEOUT).latest.number, TIMEOUT)
    operator.resume_rounds(TIMEOUT)
    exported = export_version(pinned_number, env=os.environ | {"PYTHONPATH": previous_source})
    # An old leader commands a new worker, and then a new leader commands an old one.
    status = operator.get_status(TIMEOUT)
    for name in ["worker-0", *sorted(status.replicas, key=status.leader.__eq__), "worker-1"]:
        assert operator.get_status(TIMEOUT).feature_level == MIN_PROTOCOL_VERSION
        nodes[name].stop()
        nodes[name].start()
        expected_releases[name] = RELEASE
        wait_until(lambda: get_releases() == expected_releases, TIMEOUT)
        wait_for_rounds(3)
    wait_until(lambda: operator.get_status(TIMEOUT).feature_level == PROTOCOL_VERSION, TIMEOUT)
    wait_for_rounds(5)
    if settings:
        operator.change_settings({"encodings.upload": None, "encodings.download": None}, TIMEOUT)
        wait_for_rounds(4)
        updates = operator.get_record(operator.get_status(TIMEOUT).latest.number).ledger.updates
        assert {update.site: update.encoding.precision for update in updates} == dict.fromkeys(
            site_releases, "float32"
        )

    sites_by_release = operator.get_status(TIMEOUT).sites_by_release
    assert {name: r for r, names in sites_by_release.items() for name in names} == site_releases
    assert export_version(pinned_number) == exported
    run_blockfed("backup", tmp_path / "backup", "--directory", directory, check=True)
    for node in nodes.values():
        assert "Traceback" not in node.log_path.read_text()
    for site in sites.values():
        assert "not persisted" not in site.read_log()


@pytest.mark.parametrize("encoding", ["int4", "ternary"])
def test_old_pytorch_sites_train_in_a_new_federation(
    tmp_path, previous_source, resources, encoding
):
    tensors = {name: t.numpy() for name, t in programs.build_text_model().state_dict().items()}
    config = CONFIG + 'model = { lookup_tables = ["0.weight"] }\n'
    config += f'encodings = {{ upload = "{encoding}", download = "{encoding}" }}'
    inputs = write_init_inputs(tmp_path, config, tensors)
    cluster = resources.enter_context(LocalCluster(*inputs, tmp_path, 1, 2, partitionable=False))
    sites = [
        Program(resources, path, previous_source, programs.train_continuously, path)
        for path in [cluster.enroll_site(name) for name in "ab"]
    ]

    wait_until(lambda: min(len(site.read_lines()) for site in sites) > 4, TIMEOUT)

    losses, other_losses = ([float(line) for line in site.read_lines()[:4]] for site in sites)
    assert losses == pytest.approx(other_losses)
    assert all(loss > next_loss for loss, next_loss in pairwise(losses))
    assert cluster.operator.get_status(TIMEOUT).sites_by_release == {PREVIOUS_RELEASE: ["a", "b"]}


def test_old_site_learns_of_the_finish_and_continues_after_it(tmp_path, previous_source, resources):
    tensors = {name: t.numpy() for name, t in programs.build_text_model().state_dict().items()}
    config = CONFIG.replace("min_contributors = 2", "min_contributors = 1, min_table_examples = 0")
    config += 'model = { lookup_tables = ["0.weight"] }\n'
    config += "hyperparameters = { rate = 0.1 }\nstopping = { max_rounds = 2 }"
    inputs = write_init_inputs(tmp_path, config, tensors)
    cluster = resources.enter_context(LocalCluster(*inputs, tmp_path, 1, 1, partitionable=False))
    operator, path = cluster.operator, cluster.enroll_site("site")

    def run_job():
        site = Program(resources, path, previous_source, programs.train_continuously, path)
        assert site.process.wait(TIMEOUT) == 0, site.read_log()
        status = operator.get_status(TIMEOUT)
        return status.is_finished, status.latest.number

    assert run_job() == (True, 2)
    operator.change_settings({"stopping.max_rounds": 3}, TIMEOUT)
    assert operator.resume_study(TIMEOUT) == 3

    assert run_job() == (True, 4)


def test_old_sites_keep_training_in_both_loops_across_an_extension(
    tmp_path, previous_source, resources
):
    tensors = {name: t.numpy() for name, t in programs.build_text_model().state_dict().items()}
    # The ratio of the two sites' step counts depends on the machine's speed.
    limits = "min_table_examples = 0, max_norm_ratio = 1e9, max_count_ratio = 1e9"
    config = CONFIG.replace("close_when_complete = true", limits)
    config = (
        config.replace('"*"', '"?.*"').replace("3600", "1")
        + 'model = { lookup_tables = ["0.weight"] }\n'
    )
    cluster = LocalCluster(*write_init_inputs(tmp_path, config, tensors), tmp_path, 1, 2)
    operator = resources.enter_context(cluster).operator
    operator.pause_rounds(TIMEOUT)
    functions = {"a": programs.train_continuously, "b": programs.train_in_pytorch_rounds}
    directories = {cluster.enroll_site(name): function for name, function in functions.items()}
    sites = [Program(resources, path, previous_source, f, path) for path, f in directories.items()]

    def are_both_accepted():
        for site in sites:
            site.read_lines()  # fails if the process has ended
        return operator.get_status(TIMEOUT).update_counts.get("accepted") == 2

    wait_until(are_both_accepted, TIMEOUT)
    config = config.replace("blocks = [", 'blocks = [{ name = "head", tensors = ["head"] }, ')
    config += "has_table.head = false\n"
    inputs = write_init_inputs(tmp_path, config, {"head": np.ones(100_000, np.float32)})
    operator.extend_model(*inputs, TIMEOUT)

    for revision in (1, 2, 3):
        wait_until(are_both_accepted, TIMEOUT)
        blocks = operator.get_record(cluster.close_round(TIMEOUT)).manifest.blocks
        assert {name: b.revision for name, b in blocks.items()} == {"shared": revision, "head": 0}
    assert operator.get_status(TIMEOUT).sites_by_release == {PREVIOUS_RELEASE: ["a", "b"]}
