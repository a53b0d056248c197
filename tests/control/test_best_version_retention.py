"""The best version stays retained and is in a backup, also if no commit follows a change."""

from contextlib import ExitStack

import pytest

from blockfed import Client
from blockfed.model.evaluation import MAX_METRICS_PER_SITE
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import create_cluster
from tests.control.test_best_version_lineage import commit_and_evaluate
from tests.control.test_retention import run_rounds


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, 60)
        yield cluster


@pytest.fixture
def clients(cluster):
    with ExitStack() as stack:
        yield [stack.enter_context(Client(cluster.enroll_site(name))) for name in "ab"]


def test_backup_has_the_best_version_after_the_finish(cluster, clients, tmp_path):
    operator = cluster.operator
    operator.change_settings({"retention.recent_versions": None})
    for aucs in [(0.9, 0.1), (0.7, 0.7), (0.6, 0.6)]:
        commit_and_evaluate(cluster, clients, auc=aucs)
    operator.finish_study(60)
    operator.revoke_site("b")

    write_backup(operator, tmp_path / "backup", 60)

    assert operator.find_best_version("auc") == 1
    stored_digests = {path.name for path in (tmp_path / "backup" / "chunks").iterdir()}
    assert stored_digests >= operator.get_record(1).chunk_digests
    assert 1 in operator.get_status().best_versions


@pytest.mark.parametrize("holder", ["pin", "name", "moved name", "lease"])
def test_best_version_outlasts_its_holder(cluster, clients, holder):
    operator = cluster.operator
    operator.change_settings({"retention.best_versions": 0})
    commit_and_evaluate(cluster, clients, auc=(0.9, 0.1))
    with ExitStack() as stack:
        if holder == "lease":
            stack.enter_context(operator.lease_versions({1}, 60))
        elif holder == "pin":
            operator.pin_version(1)
            stack.callback(operator.unpin_version, 1)
        else:
            operator.name_version(1, "release")
            if holder == "name":
                stack.callback(operator.unname_version, "release")
            else:
                stack.callback(operator.name_version, 0, "release", move=True)
        for _ in range(3):
            commit_and_evaluate(cluster, clients, auc=(0.7, 0.7))
        operator.change_settings({"retention.best_versions": 1})
        operator.exclude_report("b", 4, first_number=1)

    assert operator.find_best_version("auc") == 1


@pytest.mark.parametrize("command", ["finish_study", "pause_rounds"])
def test_reports_do_not_wait_for_a_commit_of_an_idle_study(cluster, clients, command):
    versions = [run_rounds(cluster, clients[0], 1).id for _ in range(3)]
    getattr(cluster.operator, command)(60)
    counts = {f"finding{index}_auc": 100 + index for index in range(MAX_METRICS_PER_SITE)}

    for version in versions:
        clients[0].report_evaluation(version, dict.fromkeys(counts, 0.5), counts, timeout=10)

    for version in versions:
        summaries = cluster.operator.get_evaluation(version.number)
        assert {name: summary.example_count for name, summary in summaries.items()} == counts


@pytest.mark.parametrize("absent_count", [100, 3000], ids=["equal_site", "large_site"])
def test_absent_site_does_not_end_an_improving_study(cluster, absent_count):
    operator = cluster.operator
    operator.change_settings(
        {"stopping.metric": "auc", "stopping.max_rounds_without_improvement": 2}
    )
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(cluster.enroll_site(name))) for name in "abcd"]
        for number in range(1, 6):
            version = run_rounds(cluster, clients[0], 1)
            assert not version.is_final
            for client in clients[:3]:
                client.report_evaluation(version, {"auc": 0.8 + number / 100}, 100)
            if number != 2:
                clients[3].report_evaluation(version, {"auc": 0.4 + number / 100}, absent_count)

    assert operator.find_best_version("auc") == 5


@pytest.mark.parametrize("round_count", [2, 3])
def test_site_that_fails_and_leaves_does_not_end_an_improving_study(cluster, round_count):
    cluster.operator.change_settings(
        {"stopping.metric": "auc", "stopping.max_rounds_without_improvement": round_count}
    )
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(cluster.enroll_site(name))) for name in "abcd"]
        for number in range(1, 6):
            version = run_rounds(cluster, clients[0], 1)
            assert not version.is_final
            for client in clients[:3]:
                client.report_evaluation(version, {"auc": 0.8 + number / 100}, 100)
            if number <= 2:
                clients[3].report_evaluation(version, {"auc": 0.8 if number == 1 else 0.5}, 100)

    assert cluster.operator.find_best_version("auc") == 5


def test_each_metric_is_compared_at_the_same_sites(cluster):
    cluster.operator.change_settings({"retention.best_versions": 1})
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(cluster.enroll_site(name))) for name in "abcd"]
        for aucs in [
            (0.8, 0.8, 0.8, 0.4),
            (0.81,) * 3,
            (0.82, 0.82, 0.82, 0.42),
            *[(0.5,) * 4] * 4,
        ]:
            version = run_rounds(cluster, clients[0], 1)
            for client, auc in zip(clients, aucs, strict=False):
                client.report_evaluation(version, {"auc": auc}, 100)
    for _ in range(2):  # before and after a restart of the leader
        rows = cluster.operator.compare_versions(timeout=60).list_rows("auc")
        assert [row.version_number for row in rows if row.is_best] == [3]
        assert cluster.operator.find_best_version("auc", timeout=60) == 3
        assert cluster.operator.get_status(60).best_versions == (2, 3)  # 2 has the best mean
        cluster.replicas[0].kill()
        cluster.replicas[0].start()


def test_counts_by_metric_take_one_report(cluster, clients):
    counts = {f"finding{index}_auc": 100 + index for index in range(MAX_METRICS_PER_SITE)}
    version = cluster.operator.get_record(0).id
    for _ in range(2):  # the second call is a retry
        clients[0].report_evaluation(version, dict.fromkeys(counts, 0.5), counts, timeout=60)
        cluster.close_round()

    ledgers = [cluster.operator.get_record(number).ledger for number in (1, 2)]
    assert [len(ledger.evaluations.reports) for ledger in ledgers] == [1, 0]
    assert {x.metric: x.example_count for x in cluster.operator.get_site_results(0)} == counts
