"""A rolling upgrade of a federation with secure aggregation, from the real release 0.3.1."""

import itertools
import os
import subprocess
import sys
from contextlib import ExitStack

import numpy as np

from blockfed import Client, Operator
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol.mask_administration import MaskSite
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.server.cluster.process import NodeProcess
from blockfed.server.coordinator.rules.weight_capacity import MAX_RESERVED_CAPACITY
from tests.compatibility import programs
from tests.compatibility.previous_release import PREVIOUS_RELEASE, write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.compatibility.test_previous_release import Program
from tests.masks.harness import write_inputs
from tests.support import wait_until

SUBMIT_INCREMENT = """
import sys
from blockfed import Client
from blockfed.protocol.versioning import RELEASE

for directory in sys.argv[1:]:
    with Client(directory) as client:
        base = client.fetch_version()
        tensors = {"weight": base.tensors["weight"] + 0.25}
        client.start_update(base, tensors, {"trunk": 100}).wait_until_accepted()
print(RELEASE)
"""


def test_upgrade_keeps_the_capacity_and_every_accepted_update(tmp_path, monkeypatch):
    source = str(write_previous_release(tmp_path))
    directory, nodes = tmp_path / "federation", {}

    def submit_updates(site_directories):
        """With `start_update`, which does not mask a refused update again."""
        command = [sys.executable, "-P", "-c", SUBMIT_INCREMENT, *site_directories]
        environment = os.environ | {"PYTHONPATH": source}
        assert (
            subprocess.check_output(command, env=environment, timeout=TIMEOUT)
            == f"{PREVIOUS_RELEASE}\n".encode()
        )

    def close_round():
        number = operator.close_round(TIMEOUT)
        assert len(operator.get_record(number, TIMEOUT).ledger.updates) == len(sites)
        with Client(sites[0]) as client:
            weight = client.fetch_version(number, timeout=TIMEOUT).tensors["weight"]
            np.testing.assert_allclose(weight, 0.25 * number, rtol=1e-6)

    def upgrade_nodes(role, is_ready):
        for name in (name for name in nodes if name.startswith(role)):
            nodes[name].stop()
            nodes[name].start()
            wait_until(is_ready, TIMEOUT)

    with ExitStack() as resources:
        arguments = *write_inputs(tmp_path), tmp_path
        setup = Program(resources, tmp_path, source, programs.create_federation, *arguments)
        wait_until(setup.read_lines, TIMEOUT)
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", source)
            for path in sorted(
                [*directory.glob("nodes/*"), *directory.glob("mask-service/nodes/*")]
            ):
                role = path.name.partition("-")[0]
                command = ["masks", "node"] if role == "mask" else [role]
                node = nodes[path.name] = NodeProcess([*command, str(path)], path / "log.txt")
                resources.callback(node.kill)
                node.start()
        operator = resources.enter_context(Operator(directory))
        administrator = resources.enter_context(MaskAdministrator(directory / "mask-service"))
        sites = sorted((tmp_path / "sites").iterdir())[:3]

        submit_updates(sites[:1])
        large_site = MaskSite(name="large", signing_key="0" * 64, weight_limit=10_000)
        administrator.add_sites([large_site], TIMEOUT)
        upgrade_nodes("replica", lambda: not any(operator.check_health().values()))
        submit_updates(sites[1:])
        close_round()

        submit_updates(sites)
        upgrade_nodes("worker", lambda: not operator.get_status(TIMEOUT).lost_workers)
        wait_until(lambda: operator.get_status(TIMEOUT).feature_level == PROTOCOL_VERSION, TIMEOUT)
        close_round()

        def is_mask_service_ready():
            """An old node must still read the roster that a new one has written."""
            administrator.add_sites([large_site.replace(weight_limit=next(limits))], TIMEOUT)
            return all(status.has_quorum for status in administrator.get_status().values())

        limits = itertools.count(9999, -1)
        submit_updates(sites)
        upgrade_nodes("mask", is_mask_service_ready)
        roster = administrator.list_sites(TIMEOUT)
        administrator.add_sites([site.replace(weight_limit=50) for site in roster], TIMEOUT)
        close_round()

        assert operator.get_status(TIMEOUT).weight_capacity == MAX_RESERVED_CAPACITY
    for node in nodes.values():
        assert "Traceback" not in node.log_path.read_text()
