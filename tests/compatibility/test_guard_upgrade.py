"""The guard's state passes between leaders of the previous release and of this one."""

from contextlib import ExitStack

import numpy as np
import pytest

from blockfed import Operator, UpdateRefusedError
from blockfed.protocol.versioning import MIN_PROTOCOL_VERSION
from blockfed.server.cluster.process import NodeProcess
from tests.compatibility import programs
from tests.compatibility.previous_release import write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.compatibility.test_previous_release import CONFIG, Program
from tests.support import wait_until, write_init_inputs


def test_leaders_of_both_releases_read_a_hold_a_refusal_and_a_void(tmp_path, monkeypatch):
    (source := tmp_path / "source").mkdir()
    source = str(write_previous_release(source))
    config = CONFIG.replace("close_when_complete = true", "close_when_complete = false")
    inputs = write_init_inputs(tmp_path, config, {"weight": np.zeros(8, np.float32)})
    faulty_site, *other_sites = (tmp_path / "sites" / name for name in programs.SCALES)
    with ExitStack() as stack:
        setup = Program(stack, tmp_path, source, programs.create_federation, *inputs, tmp_path)
        wait_until(setup.read_lines, TIMEOUT)
        nodes = {"replica": [], "worker": []}
        for path in (tmp_path / "federation" / "nodes").iterdir():
            role = path.name.partition("-")[0]
            nodes[role].append(node := NodeProcess([role, str(path)], path / "log.txt"))
            stack.callback(node.kill)

        def restart_nodes(role, *, is_previous):
            for node in nodes[role]:
                node.kill()
            with monkeypatch.context() as patch:
                if is_previous:
                    patch.setenv("PYTHONPATH", source)
                for node in nodes[role]:
                    node.start()

        def commit_round():
            return operator.get_record(operator.close_round(TIMEOUT), TIMEOUT).ledger

        restart_nodes("worker", is_previous=True)  # they keep the feature level
        restart_nodes("replica", is_previous=False)
        operator = stack.enter_context(Operator(tmp_path / "federation"))
        for site in (faulty_site, *other_sites):
            programs.submit_delta(site, 1 if site == faulty_site else 1e-3)
        assert commit_round().blocks["shared"].hold_reason == "outlier"
        logs = "".join(node.log_path.read_text() for node in nodes["replica"])
        assert "the guard holds block shared because of" in logs

        for site in other_sites:
            programs.submit_delta(site, 1e-3)
        operator.revoke_site(other_sites.pop().name, TIMEOUT)  # this voids the round
        wait_until(lambda: operator.get_status(TIMEOUT).update_counts["accepted"] == 2, TIMEOUT)
        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            programs.submit_delta(faulty_site, 1)
        restart_nodes("replica", is_previous=True)

        ledger = commit_round()
        assert ledger.updates_by_site.keys() == {site.name for site in other_sites}
        assert ledger.blocks["shared"].hold_reason is None
        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            programs.submit_delta(faulty_site, 1)
        restart_nodes("replica", is_previous=False)
        status = operator.get_status(TIMEOUT)
        assert (status.feature_level, status.update_counts["refused"]) == (MIN_PROTOCOL_VERSION, 1)
