"""Naming a site whose updates disagree with the others', and its quarantine."""

import json
from contextlib import ExitStack

import numpy as np
import pytest

from blockfed import Client, RefusalReason, UpdateRefusedError
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.rpc import Empty
from blockfed.testing import LocalCluster
from tests.control.harness import run_command
from tests.dashboard.test_monitoring import fetch_page
from tests.support import wait_until, write_init_inputs

TIMEOUT = 60
CONFIG = """
name = "agreement"
cluster = { batch_delay_seconds = 0.02 }
blocks = [{ name = "trunk", tensors = ["trunk"] }, { name = "head", tensors = ["head"] }]
"""
SIZES = {"trunk": 20_000, "head": 300}
SIGNS = {"a": 1, "b": 1, "c": 1, "d": 1, "flipped": -1}


def compute_delta(site, tensor):
    shared = np.random.default_rng(0).normal(size=SIZES[tensor])
    noise = np.random.default_rng(list(site.encode())).normal(size=SIZES[tensor])
    return (SIGNS[site] * shared + noise).astype(np.float32)


def submit_delta(cluster, site):
    base = cluster.clients[site].fetch_version(timeout=TIMEOUT)
    tensors = {name: base.tensors[name] + compute_delta(site, name) for name in SIZES}
    counts = dict.fromkeys(SIZES, 10)
    return cluster.clients[site].submit_update(base, tensors, counts, timeout=TIMEOUT)


def close_measured_round(cluster):
    def is_measured():
        entry = cluster.operator.get_agreement(TIMEOUT).get("a")
        return entry and entry.version_number == number

    number = cluster.close_round()
    wait_until(is_measured)


def run_round(cluster, sites=SIGNS):
    for site in sites:
        submit_delta(cluster, site)
    close_measured_round(cluster)


def list_alerts(cluster):
    return cluster.operator.get_status(TIMEOUT).alerts_by_topic.get("learning", [])


def render_dashboard(cluster):
    return "".join(cluster.operator.call(GET_DASHBOARD, SiteFilter(), TIMEOUT).regions.values())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("agreement")
    tensors = {name: np.zeros(size, np.float32) for name, size in SIZES.items()}
    paths = write_init_inputs(directory, CONFIG, tensors)
    with LocalCluster(*paths, directory, worker_count=2) as cluster, ExitStack() as stack:
        cluster.clients = {
            name: stack.enter_context(Client(cluster.enroll_site(name))) for name in SIGNS
        }
        for _ in range(3):
            assert not list_alerts(cluster)
            run_round(cluster)
        yield cluster


def test_site_is_named_but_still_counted(cluster):
    entries = json.loads(run_command(cluster, "audit", "agreement", "--json"))

    assert [name for name, entry in entries.items() if entry["has_alert"]] == ["flipped"]
    for block, tolerance in ("head", 1e-3), ("trunk", 0.2):  # all of the head is sampled
        units = {s: (delta := compute_delta(s, block)) / np.linalg.norm(delta) for s in SIGNS}
        for site, unit in units.items():
            others = sum(units.values()) - unit
            expected_cosine = pytest.approx(unit @ others / np.linalg.norm(others), abs=tolerance)
            assert entries[site]["blocks"][block][0] == expected_cosine
    [alert] = list_alerts(cluster)
    assert "site flipped disagree" in alert
    assert "site flipped disagree" in render_dashboard(cluster)
    view = cluster.operator.call(GET_DASHBOARD, SiteFilter(state="needs attention"), TIMEOUT)
    assert view.regions["sites"].count("Its updates disagree") == 1
    assert run_command(cluster, "audit", "agreement").splitlines()[1].startswith("flipped")
    assert "flipped" in cluster.operator.get_record(3, TIMEOUT).ledger.updates_by_site
    assert any(
        "flipped" in value and key.startswith("agreement/")
        for key, value in cluster.operator.call(GET_SNAPSHOT, Empty(), TIMEOUT).values.items()
    )


def test_metric_of_the_alert_names_no_site(cluster, tmp_path):
    run_command(cluster, "monitoring", "prometheus", tmp_path / "monitor")

    text = "".join(
        fetch_page(tmp_path / "monitor", node.address, "/metrics")[1] for node in cluster.replicas
    )

    assert "flipped" not in text
    assert "blockfed_site_disagrees 1.0" in text.splitlines()


def test_quarantine_outlasts_a_failover_and_a_rollback_until_it_is_undone(cluster):
    submissions = {site: submit_delta(cluster, site) for site in SIGNS}

    run_command(cluster, "site", "quarantine", "flipped")
    cluster.get_leader().kill()
    close_measured_round(cluster)
    cluster.operator.roll_back(1, TIMEOUT)

    assert submissions["flipped"].wait(TIMEOUT).version_number == 4
    assert cluster.operator.get_agreement(TIMEOUT)["flipped"].round_count == 4
    with pytest.raises(UpdateRefusedError) as refusal:
        submit_delta(cluster, "flipped")
    assert refusal.value.reason is RefusalReason.SITE_QUARANTINED
    assert not list_alerts(cluster)
    assert "quarantined" in run_command(cluster, "site", "list")
    cluster.operator.change_settings({"rounds.close_when_complete": True}, TIMEOUT)
    [submit_delta(cluster, site) for site in "abcd"][-1].wait(TIMEOUT)

    run_command(cluster, "site", "quarantine", "flipped", "--undo")
    assert [submit_delta(cluster, site) for site in SIGNS][-1].wait(TIMEOUT).counted_blocks
    assert len(list_alerts(cluster)) == 1
    cluster.operator.revoke_site("flipped", TIMEOUT)
    assert cluster.operator.get_agreement(TIMEOUT).keys() == set("abcd")
