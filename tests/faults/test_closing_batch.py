"""Real processes lose a worker, the leader or a site at each step of a closing batch."""

import os
from pathlib import Path

import pytest

from blockfed.server.coordinator.updates.closing import MAX_COMMIT_SECONDS
from blockfed.testing.faults.experiment import wait_until
from blockfed.testing.faults.plan import Plan
from blockfed.testing.history.events import OBSERVER
from tests.faults.harness import start_scenario

GATE_MODULE_DIRECTORY = Path(__file__).with_name("closing_gates")
STEPS = ("prepare", "fold", "finalize", "vote", "commit", "reply")
LATE_STEPS = ("backup", "record")  # beside a slow vote


@pytest.fixture(scope="module")
def gate_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("gates")


@pytest.fixture(scope="module")
def scenario(tmp_path_factory, gate_directory):
    plan = Plan()
    plan = plan.replace(probe=plan.probe.replace(site_count=3, rare_site_count=3))
    sections = {"cluster": {"worker_timeout_seconds": 3}, "rounds": {"close_when_complete": True}}
    with pytest.MonkeyPatch.context() as patches:
        patches.setenv("PYTHONPATH", str(GATE_MODULE_DIRECTORY), prepend=os.pathsep)
        patches.setenv("CLOSING_GATE_DIRECTORY", str(gate_directory))
        with start_scenario(tmp_path_factory.mktemp("closing"), plan, **sections) as scenario:
            scenario.cluster.operator.update_site(OBSERVER, is_read_only=True)
            yield scenario


@pytest.mark.parametrize("step", [*STEPS, *LATE_STEPS])
@pytest.mark.parametrize("role", ["worker", "leader", "site"])
def test_loss_at_each_step_keeps_every_update_in_its_round(scenario, gate_directory, role, step):
    cluster, last_site = scenario.cluster, scenario.sites[-1]
    nodes = {"worker": [cluster.workers[1]], "leader": [cluster.get_leader()], "site": []}[role]
    updates = scenario.submit_updates(scenario.sites[:-1])  # the closing batch has a parent
    updates[last_site], base = scenario.create_update(last_site)
    gates = [gate_directory / name for name in [step] + ["slow_vote"] * (step in LATE_STEPS)]
    for gate in gates:
        gate.touch()
    last_site.start_update(updates[last_site], base)
    wait_until((gate_directory / "reached").exists, f"the leader to reach {step}")

    for node in nodes:
        node.kill()
    if role == "site":
        last_site.client.close(persist=False)
    for path in (*gates, gate_directory / "reached"):
        path.unlink()

    scenario.number += 1
    wait_until(lambda: scenario.get_status().latest.number == scenario.number, "the commit")
    scenario.observer.fetch_version(scenario.number)
    if role == "site":
        last_site.reopen_client()
    scenario.restart_nodes(nodes)
    scenario.assert_counted(updates)
    assert not any("voiding" in node.read_log() for node in cluster.replicas)


@pytest.mark.parametrize("is_exiting", [False, True], ids=["timeout", "exit"])
def test_site_that_cannot_wait_is_accepted_during_the_vote(scenario, gate_directory, is_exiting):
    last_site, updates = scenario.sites[-1], scenario.submit_updates(scenario.sites[:-1])
    updates[last_site], base = scenario.create_update(last_site)
    (gate_directory / "vote").touch()
    submission = last_site.start_update(updates[last_site], base)
    wait_until((gate_directory / "reached").exists, "the leader to reach the vote")

    if is_exiting:
        last_site.client.expedite_updates()
    submission.wait_until_accepted(None if is_exiting else MAX_COMMIT_SECONDS)

    assert 0 < submission.batch_wait_seconds < MAX_COMMIT_SECONDS
    for name in ("vote", "reached"):
        (gate_directory / name).unlink()
    scenario.number = submission.wait().version_number
    scenario.observer.fetch_version(scenario.number)
    scenario.assert_counted(updates)
