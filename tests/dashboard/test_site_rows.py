"""A site's row and the cards agree with what the site needs."""

import re

import pytest
from playwright.sync_api import expect

from blockfed import Client, UpdateRefusedError, report_error
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.server.dashboard.sites import NEEDS_ATTENTION, PAGE_SIZE
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.dashboard.harness import open_dashboard
from tests.support import wait_until


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


def render_regions(cluster, **site_filter):
    return cluster.operator.call(GET_DASHBOARD, SiteFilter(**site_filter), 60).regions


def list_sites(cluster, **site_filter):
    return re.findall('data-site="(.*?)"', render_regions(cluster, **site_filter)["sites"])


def test_remedy_of_a_quarantine_works(cluster):
    directory = cluster.enroll_site("anne")
    cluster.operator.quarantine_site("anne")
    with pytest.raises(UpdateRefusedError):
        submit_increment(directory, {"trunk": 1})
    (command,) = re.findall("`blockfed (.*?)`", render_regions(cluster)["sites"])

    run_command(cluster, *command.split())

    assert list_sites(cluster, state="training") == ["anne"]
    assert "quarantine" not in render_regions(cluster)["sites"]


def test_stale_refusal_is_found_after_the_commit(cluster):
    with Client(cluster.enroll_site("anne")) as client:
        base = client.fetch_version(timeout=60)
        for _ in range(2):
            cluster.close_round()
        with pytest.raises(UpdateRefusedError, match="stale"):
            client.submit_update(base, {"trunk": base.tensors["trunk"] + 1}, {"trunk": 1})

    cluster.close_round()

    assert list_sites(cluster, state="refused") == ["anne"]


def test_finish_and_resumption_hold_no_block(cluster):
    for name in ("anne", "bert"):
        submit_increment(cluster.enroll_site(name, ["xray"]), {"trunk": 1, "encoder.xray": 1})
    cluster.close_round()
    cluster.operator.finish_study(60)
    assert "Round 3" not in render_regions(cluster)["summary"]

    number = cluster.operator.resume_study(60)

    blocks = cluster.operator.get_status().blocks.values()
    assert [block.last_round.consecutive_holds for block in blocks] == [0, 0]
    wait_until(lambda: f'"latest">{number}<' in render_regions(cluster)["summary"])
    assert "None held" in render_regions(cluster)["summary"]
    assert list_sites(cluster, missing_block="trunk") == []
    assert list_sites(cluster, state=NEEDS_ATTENTION) == []


def test_error_of_a_site_is_in_its_row(cluster):
    cluster.enroll_site("anne")

    report_error(cluster.enroll_site("bert"), MemoryError())

    assert (
        list_sites(cluster, state="failed") == list_sites(cluster, text="MemoryError") == ["bert"]
    )
    assert 'id="round-card" class="card "' in render_regions(cluster)["summary"]


def test_buttons_keep_the_focus(cluster, browser, tmp_path):
    cluster.operator.enroll_sites({f"s{i}": () for i in range(PAGE_SIZE + 1)}, tmp_path / "sites")
    with open_dashboard(cluster, browser) as page:
        for name, attribute in [("Next", "aria-disabled"), ("needs attention 11", "aria-pressed")]:
            button = page.get_by_role("button", name=name)

            button.press("Enter")

            expect(button).to_have_attribute(attribute, "true")
            assert button.evaluate("(element) => element === document.activeElement")
