"""The dashboard has the figures and marks of the commands."""

import json
import re
from contextlib import ExitStack

import pytest

from blockfed import Client
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from tests.control.harness import create_cluster, run_command
from tests.support import wait_until


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.operator.change_settings({"retention.recent_versions": None}, 60)
        yield cluster


@pytest.fixture
def clients(cluster):
    with ExitStack() as stack:
        yield [stack.enter_context(Client(cluster.enroll_site(name))) for name in "abc"]


def commit_evaluations(cluster, clients, values_by_version):
    for values in values_by_version:
        version = cluster.operator.get_status().latest
        for client, value in zip(clients, values, strict=False):
            client.report_evaluation(version, {"auc": value}, 100)
        cluster.close_round()


def read_page(cluster, curve_name="auc (evaluation)"):
    """Return the curve's bold figure and its points' titles, and the table's rows."""
    regions = cluster.operator.call(GET_DASHBOARD, SiteFilter(), 60).regions
    figure = regions["curves"].partition(f"<span>{curve_name}</span>")[2].partition("</figure>")[0]
    rows = re.findall(r"<tr>\s*<th class.*?</tr>", regions["results"], re.DOTALL)
    return (
        "".join(re.findall("<b>(.*?)</b>", figure)),
        re.findall("<circle.*?<title>(.*?)</title>", figure),
        [" ".join(re.sub("<.*?>", " ", row).split()) for row in rows],
    )


def list_marked_versions(cluster, key, value):
    rows = json.loads(run_command(cluster, "version", "compare", "--json"))["auc"]
    return [row["version_number"] for row in rows if row[key] is value]


def test_rolled_back_versions_are_not_the_result(cluster, clients):
    commit_evaluations(cluster, clients, [[0.5] * 3, [0.6] * 3, [0.9] * 3])

    cluster.operator.roll_back(1)

    assert list_marked_versions(cluster, "is_discarded", True) == [2]
    assert read_page(cluster) == (
        "0.6",
        ["version 1: 0.6, best", "version 2: 0.9, rolled back"],
        ["auc 1 best 0.6 0.6 (a) 3 300"],
    )


def test_version_with_few_sites_is_not_the_result(cluster, clients):
    commit_evaluations(cluster, clients, [[0.8] * 3, [0.7] * 3, [0.99]])

    assert list_marked_versions(cluster, "is_best", True) == [0]
    assert list_marked_versions(cluster, "is_comparable", False) == [2]
    assert read_page(cluster) == (
        "0.7",
        ["version 0: 0.8, best", "version 1: 0.7", "version 2: 0.99, few sites"],
        ["auc 1 0.7 0.7 (a) 3 300", "auc 0 best 0.8 0.8 (a) 3 300"],
    )


def test_revocation_changes_versions_that_are_no_longer_retained(cluster, clients):
    cluster.operator.change_settings({"retention.best_versions": 0})
    commit_evaluations(cluster, clients, [[], [0.8, 0.8, 0.2]] + [[]] * MAX_REPORT_DELAY_ROUNDS)
    assert 1 not in cluster.operator.get_status().retained_versions
    wait_until(lambda: read_page(cluster)[0] == "0.6", 60)

    cluster.operator.revoke_site("c")

    wait_until(lambda: read_page(cluster)[0] == "0.8", 60)
    assert cluster.operator.get_evaluation(1)["auc"].mean == 0.8


def test_sparse_evaluations_stay_in_a_long_history(cluster, clients):
    values = {10: 0.7, 20: 0.8, 40: 0.9, 60: 0.75, 80: 0.55}
    commit_evaluations(
        cluster, clients, [[values[n]] * 3 if n in values else [] for n in range(130)]
    )

    def count_points():
        curves = cluster.operator.call(GET_DASHBOARD, SiteFilter(), 60).regions["curves"]
        return re.search('<polyline points="(.*?)"', curves)[1].count(",")

    wait_until(lambda: read_page(cluster)[0] == "0.55" and count_points() == len(values))


def commit_losses(cluster, clients, losses):
    for client, loss in zip(clients, losses, strict=False):
        base = client.fetch_version(timeout=60)
        trained = {"trunk": base.tensors["trunk"] + 1}
        client.submit_update(base, trained, {"trunk": 10}, metrics={"loss": loss}, timeout=60)
    cluster.close_round()


def test_training_curve_follows_a_rollback_and_a_revocation(cluster, clients):
    commit_losses(cluster, clients, [1, 1, 4])
    commit_losses(cluster, clients, [12, 12, 12])
    wait_until(lambda: read_page(cluster, "loss")[0] == "12")

    cluster.operator.roll_back(1)
    expected_titles = ["version 1: 2", "version 2: 12, rolled back"]
    wait_until(lambda: read_page(cluster, "loss")[:2] == ("2", expected_titles))

    cluster.operator.revoke_site("c")
    wait_until(lambda: read_page(cluster, "loss")[0] == "1")


def test_site_whose_blocks_are_all_held_is_not_counted(cluster, clients):
    commit_losses(cluster, clients, [1, 1])
    wait_until(lambda: read_page(cluster, "Sites counted")[0] == "2")

    commit_losses(cluster, clients, [1])

    wait_until(lambda: read_page(cluster, "Sites counted")[0] == "0")
