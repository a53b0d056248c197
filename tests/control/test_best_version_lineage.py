"""The best version and the export after rollbacks, revocations and reports in another unit."""

import json
from contextlib import ExitStack

import pytest

from blockfed import Client
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.operator.lineage import find_discarded_versions
from tests.control.harness import create_cluster, run_command
from tests.control.test_retention import run_rounds


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1, leader_timeout_seconds=2) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, 60)
        yield cluster


@pytest.fixture
def clients(cluster):
    with ExitStack() as stack:
        yield [stack.enter_context(Client(cluster.enroll_site(name))) for name in "abcd"]


def commit_and_evaluate(cluster, clients, **values_by_metric):
    version = run_rounds(cluster, clients[0], 1)
    for index, client in enumerate(clients):
        metrics = {name: values[index] for name, values in values_by_metric.items()}
        client.report_evaluation(version.id, metrics, 10)
    return version.number


def finalize_evaluations(cluster):
    """Commit until no version so far accepts a report, and start a new leader."""
    for _ in range(MAX_REPORT_DELAY_ROUNDS + 1):
        cluster.close_round()
    cluster.replicas[0].kill()
    cluster.replicas[0].start()
    cluster.close_round()


def test_discarded_version_neither_is_best_nor_displaces_the_best(cluster, clients):
    operator = cluster.operator
    first, second = [commit_and_evaluate(cluster, clients, auc=[auc] * 4) for auc in (0.7, 0.9)]
    operator.pin_version(second)
    operator.roll_back(first)
    third = commit_and_evaluate(cluster, clients, auc=[0.8] * 4)
    assert operator.find_best_version("auc") == third

    finalize_evaluations(cluster)

    assert operator.find_best_version("auc") == third
    assert "rolled back" in run_command(cluster, "version", "compare")
    status = operator.get_status().replace(rollbacks=None)  # as from a leader of release 0.3.1
    assert find_discarded_versions(operator, status, [0, first, second, third], 60) == {second}
    operator.roll_back(second)
    assert operator.find_best_version("auc") == second


def test_revocation_removes_reports_from_final_means(cluster, clients):
    operator = cluster.operator
    first = commit_and_evaluate(cluster, clients, auc=[0.7, 0.7, 0.7, 1])
    second = commit_and_evaluate(cluster, clients, auc=[0.8, 0.8, 0.8, 0.1])
    operator.pin_version(second)
    finalize_evaluations(cluster)
    assert operator.find_best_version("auc") == first

    operator.revoke_site("d")

    summary = operator.get_evaluation(second)["auc"]
    assert (summary.mean, summary.site_count) == (pytest.approx(0.8), 3)
    assert operator.find_best_version("auc") == second
    cluster.close_round()
    assert operator.get_status().best_versions == (first, second), "the site may enroll again"


def test_failure_at_one_site_is_not_ignored_if_another_site_was_absent(cluster, clients):
    commit_and_evaluate(cluster, clients[:3], rmse=[1, 1, 1])
    commit_and_evaluate(cluster, clients, rmse=[50, 0.9, 0.9, 0.9])

    assert cluster.operator.find_best_version("rmse") == 1
    assert "| 13.175 | 4 | 40 | 50 (a) |" in run_command(cluster, "version", "card", 2)


def test_unit_of_one_site_does_not_select_the_best_version(cluster, clients, caplog):
    operator = cluster.operator
    commit_and_evaluate(cluster, clients, auc=[0.6, 0.6, 0.6, 80], rmse=[2] * 4)
    number = commit_and_evaluate(cluster, clients, auc=[0.9, 0.9, 0.9, 70], rmse=[1, 1, 1, 50])

    assert [operator.find_best_version(name) for name in ("auc", "rmse")] == [number, number - 1]
    assert "'d' omitted for the scale" in caplog.text
    cluster.close_round()
    for arguments in [("compare", "auc"), ("show", number), ("card", number)]:
        assert "'d' omitted for the scale" in run_command(cluster, "version", *arguments)
    card = "version", "card", number, "--no-site-names"
    assert "1 omitted for the scale" in run_command(cluster, *card)
    assert '"d"' not in run_command(cluster, *card, "--json")


def test_export_and_card_name_the_blocks_with_initial_values(cluster, clients, tmp_path, caplog):
    operator, path = cluster.operator, tmp_path / "export.safetensors"
    all_blocks = list(operator.get_record(0).manifest.blocks)
    expected_blocks = [name for name in all_blocks if name != "trunk"]
    run_rounds(cluster, clients[0], 1)

    operator.export_version(path)

    assert f"{sorted(expected_blocks)[-1]!r} still have their initial values" in caplog.text
    result = json.loads(run_command(cluster, "version", "export", "-o", path, "--json"))
    assert result["untrained_blocks"] == expected_blocks
    assert "**Untrained blocks,**" in run_command(cluster, "version", "card")
    assert operator.list_untrained_blocks(operator.roll_back(0)) == all_blocks


def test_best_version_outlasts_a_failover_during_a_key_replacement(cluster, clients):
    operator = cluster.operator
    first = commit_and_evaluate(cluster, clients, auc=[0.7, 0.7, 0.7, 1])
    commit_and_evaluate(cluster, clients, auc=[0.8, 0.8, 0.8, 0.1])
    cluster.close_round()
    operator.revoke_site("d")
    finalize_evaluations(cluster)

    cluster.enroll_site("d")

    assert operator.find_best_version("auc") == first
