"""The dashboard and `status` show the state that the cluster has."""

import re

import numpy as np
import psutil
import pytest
from playwright.sync_api import expect

from blockfed import Client, UpdateRefusedError
from blockfed.protocol.activity import GET_SITE_ACTIVITY
from blockfed.protocol.rpc import Empty
from blockfed.testing import LocalCluster
from tests.control.harness import TIMEOUT_SECONDS, create_cluster, submit_increment
from tests.dashboard.harness import locate_site, open_dashboard
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "states"
rounds.min_contributors = 2
cluster.batch_delay_seconds = 0.02
[[blocks]]
name = "trunk"
tensors = ["trunk.*"]
[[blocks]]
name = "head"
tensors = ["head.*"]
"""
NEW_BLOCK = '[[blocks]]\nname = "new"\ntensors = ["new.*"]\n'
TENSORS = dict.fromkeys(("trunk.weight", "trunk.running_mean", "head.weight"), np.zeros(8, "f4"))
COUNTS = {"trunk": 1, "head": 1}


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(*write_init_inputs(tmp_path, CONFIG, TENSORS), tmp_path, 1, 1) as cluster:
        yield cluster


def extend_model(cluster):
    inputs = write_init_inputs(
        cluster.directory, CONFIG + NEW_BLOCK, {"new.weight": np.ones(8, "f4")}
    )
    return cluster.operator.extend_model(*inputs, TIMEOUT_SECONDS)


def restart_leader(cluster):
    cluster.replicas[0].kill()
    cluster.replicas[0].start()


def get_activities(cluster):
    sites = cluster.operator.call(GET_SITE_ACTIVITY, Empty(), TIMEOUT_SECONDS).sites
    return {site.name: site for site in sites}


def test_page_stays_live_while_any_one_replica_is_silent(tmp_path, browser):
    with create_cluster(tmp_path) as cluster, open_dashboard(cluster, browser) as page:
        for replica in cluster.replicas:
            replica.pause()
            number = cluster.close_round()

            expect(page.locator("#latest")).to_have_text(str(number))
            expect(page.locator("#machine-card")).to_contain_text("1 down")
            expect(page.locator("#connection")).to_be_hidden()
            replica.resume()
            cluster.wait_until_ready(all_replicas=True)


def test_hold_outlasts_a_rollback_and_an_extension(cluster):
    for _ in range(3):
        cluster.close_round()
    cluster.operator.roll_back(2, TIMEOUT_SECONDS)
    extend_model(cluster)
    restart_leader(cluster)

    alerts = cluster.operator.get_status(TIMEOUT_SECONDS).alerts
    assert any("block trunk was held in the last 3 rounds" in alert for alert in alerts)
    ledger = cluster.operator.get_record(cluster.close_round()).ledger
    assert ledger.blocks["trunk"].consecutive_holds == 4


def test_site_that_sends_only_buffers_is_missing_from_the_block(cluster, browser):
    submit_increment(cluster.enroll_site("trainer"), COUNTS)
    with Client(cluster.enroll_site("buffers")) as client:
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        tensors = {name: values + 1 for name, values in base.tensors.items()}
        client.submit_update(base, tensors, COUNTS, buffer_only_blocks=["trunk"])

    assert cluster.operator.get_status(TIMEOUT_SECONDS).blocks["trunk"].contributor_count == 1
    with open_dashboard(cluster, browser) as page:
        expect(locate_site(page, "buffers")).to_contain_text("Omitted trunk")
        cluster.close_round()
        expect(locate_site(page, "buffers")).to_contain_text(
            re.compile("version 1.*Omitted trunk", re.DOTALL)
        )


def test_block_that_the_base_did_not_offer_is_no_omission(cluster, browser):
    directory = cluster.enroll_site("anne")
    cluster.operator.change_settings({"frozen.head": True}, TIMEOUT_SECONDS)
    submit_increment(directory, {"trunk": 1})
    cluster.close_round()
    cluster.operator.change_settings({"frozen.head": False}, TIMEOUT_SECONDS)
    number = extend_model(cluster)

    with open_dashboard(cluster, browser) as page:
        expect(page.locator("#latest")).to_have_text(str(number))
        assert "Omitted" not in locate_site(page, "anne").inner_text()
        submit_increment(directory, {"trunk": 1})
        expect(locate_site(page, "anne")).to_contain_text("Omitted head, new")


def test_site_that_only_fetches_needs_attention(cluster, browser):
    with Client(cluster.enroll_site("anne")) as client:
        client.fetch_version(timeout=TIMEOUT_SECONDS)
    for _ in range(3):
        cluster.close_round()

    with open_dashboard(cluster, browser) as page:
        assert "No update in the last 3 versions" in locate_site(page, "anne").inner_text()


def test_search_text_and_table_agree_after_going_back(cluster, browser):
    for name in ("anne", "bert"):
        cluster.enroll_site(name)
    with open_dashboard(cluster, browser) as page:
        page.locator("#filter").fill("anne")
        expect(locate_site(page, "bert")).to_have_count(0)
        page.goto("about:blank")
        page.go_back()

        expect(locate_site(page, "anne")).to_be_visible()
        is_filtered = page.locator("#filter").input_value() == "anne"
        assert locate_site(page, "bert").count() == (0 if is_filtered else 1)


def test_new_leader_shows_the_later_of_two_refusals(cluster):
    """etcd lists refusals by update ID, so some of the sites have them in the other order."""
    reasons = {}
    for name in (f"site-{index}" for index in range(8)):
        with Client(cluster.enroll_site(name)) as client:
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            for values in (np.full(8, np.nan, "f4"), np.zeros(ord(name[-1]), "f4")):
                with pytest.raises(UpdateRefusedError) as error_info:
                    client.submit_update(base, {"head.weight": values}, {"head": ord(name[-1])})
            reasons[name] = error_info.value.reason

    restart_leader(cluster)

    assert {n: site.last_refusal.reason for n, site in get_activities(cluster).items()} == reasons


def test_new_leader_knows_the_round_before_a_rollback(cluster):
    submit_increment(cluster.enroll_site("anne"), COUNTS)
    number = cluster.close_round()
    cluster.operator.roll_back(0, TIMEOUT_SECONDS)
    restart_leader(cluster)

    wait_until(lambda: get_activities(cluster)["anne"].contributions, TIMEOUT_SECONDS)
    assert get_activities(cluster)["anne"].contributions[0].version_number == number


def test_paused_etcd_member_raises_an_alert(tmp_path):
    with create_cluster(tmp_path) as cluster:
        leader = cluster.get_leader()
        follower = next(replica for replica in cluster.replicas if replica is not leader)
        (etcd,) = (p for p in psutil.Process(follower.pid).children() if "etcd" in p.name())
        etcd.suspend()
        try:
            get_status = cluster.operator.get_status
            wait_until(
                lambda: any(
                    alert.startswith((f"{follower.name}: no quorum", f"{follower.name}: etcd"))
                    for alert in get_status(TIMEOUT_SECONDS).alerts
                ),
                TIMEOUT_SECONDS,
            )
        finally:
            etcd.resume()
