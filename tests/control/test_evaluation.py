import dataclasses
import json

import numpy as np
import pytest

from blockfed import BlockfedError, Client, UpdateRefusedError
from blockfed.model.evaluation import (
    MAX_METRICS_PER_SITE,
    MAX_METRICS_PER_VERSION,
    MAX_REPORT_DELAY_ROUNDS,
)
from tests.control.harness import TIMEOUT_SECONDS, create_cluster, run_command, submit_increment
from tests.support import run_blockfed


def show_evaluation(cluster, number):
    return json.loads(run_command(cluster, "version", "show", number, "--json"))["evaluation"]


def test_reports_count_once_across_a_leader_crash_a_commit_and_a_rollback(tmp_path):
    expected = {
        "auc": {"mean": 0.875, "example_count": 40, "site_count": 2},
        "dice": {"mean": 0.25, "example_count": 30, "site_count": 1},
    }
    with (
        create_cluster(tmp_path, leader_timeout_seconds=2) as cluster,
        Client(cluster.enroll_site("first")) as first,
        Client(cluster.enroll_site("second")) as second,
    ):
        version = first.fetch_version(timeout=TIMEOUT_SECONDS)
        first.report_evaluation(version, {"auc": np.float32(0.5)}, np.int64(10))
        cluster.get_leader().kill()
        first.report_evaluation(version, {"auc": 0.5}, 10)
        second.report_evaluation(version, {"auc": 1}, 30)
        cluster.close_round()
        with pytest.raises(UpdateRefusedError, match="another value or example count of 'auc'"):
            first.report_evaluation(version, {"auc": 0}, 10)
        second.report_evaluation(version, {"auc": 1, "dice": 0.25}, 30)

        assert show_evaluation(cluster, 0) == expected
        cluster.operator.roll_back(0, TIMEOUT_SECONDS)
        assert show_evaluation(cluster, 0) == expected
        assert show_evaluation(cluster, 1) == {}
        assert "0.875" in run_command(cluster, "version", "show", 0)
        ledgers = [cluster.operator.get_record(number).ledger for number in (1, 2)]

    recorded_sites = [[report.site for report in ledger.evaluations.reports] for ledger in ledgers]
    assert recorded_sites == [["first", "second"], ["second"]]


def test_limits_and_final_means(tmp_path):
    with (
        create_cluster(tmp_path, replica_count=1) as cluster,
        Client(cluster.enroll_site("site")) as client,
    ):
        versions = [client.fetch_version()]
        client.report_evaluation(versions[0], {"auc": 0.5}, 1)
        for _ in range(MAX_REPORT_DELAY_ROUNDS + 1):
            cluster.close_round()
            versions.append(client.fetch_version())
        counts = {f"metric-{index}": index + 1 for index in range(MAX_METRICS_PER_SITE)}
        metrics = dict.fromkeys(counts, 1)
        for version in (versions[-2], versions[3]):
            client.report_evaluation(version, metrics, counts)

        with pytest.raises(TimeoutError, match="rate_limited"):
            client.report_evaluation(versions[-1], metrics, 1, timeout=2)
        with pytest.raises(UpdateRefusedError, match="recorded all but 'auc'"):
            client.report_evaluation(versions[3], {"auc": 1}, 1)
        refused_versions = {
            "stale_base_version": versions[2],
            "unknown_base_version": dataclasses.replace(versions[-1], digest="0" * 64),
        }
        for expected_reason, version in refused_versions.items():
            with pytest.raises(UpdateRefusedError, match=expected_reason):
                client.report_evaluation(version, {"auc": 1}, 1)
        for metrics, example_count in [
            ({}, 1),
            ({"auc": np.nan}, 1),
            ({"auc": 1}, 0),
            ({"auc": 1, "dice": 1}, {"auc": 1}),
        ]:
            with pytest.raises(BlockfedError, match="invalid evaluation"):
                client.report_evaluation(versions[-1], metrics, example_count)
        assert cluster.operator.get_record(versions[-1].number).ledger.evaluations.summaries == {}
        assert show_evaluation(cluster, 0)["auc"]["mean"] == 0.5


def list_counts(cluster, number):
    summaries = show_evaluation(cluster, number)
    return {name: (s["example_count"], s["site_count"]) for name, s in summaries.items()}


def test_late_and_repeated_reports_by_task_count_once_across_restarts(tmp_path):
    def restart_leader():
        cluster.replicas[0].kill()
        cluster.replicas[0].start()

    with (
        create_cluster(tmp_path, replica_count=1, leader_timeout_seconds=2) as cluster,
        Client(cluster.enroll_site("site")) as client,
    ):
        old_version = client.fetch_version()
        cluster.close_round()
        client.report_evaluation(client.fetch_version(), {"auc": 0.5}, 3)
        cluster.close_round()
        for index in range(6):
            client.report_evaluation(old_version, {f"task-{index}": 0.5}, index + 1, timeout=60)
        cluster.close_round()
        restart_leader()  # etcd still holds the reports that the latest ledger has
        metrics = {"task-0": 0.5, "xray": 0.75, "pathology": 0.25, "mri": 0}
        counts = {"task-0": 1, "xray": 800, "pathology": 40, "mri": 0}
        for _ in range(2):
            client.report_evaluation(old_version, metrics, counts, timeout=60)
            cluster.close_round()
            cluster.close_round()
        with pytest.raises(UpdateRefusedError, match="'task-1'"):
            client.report_evaluation(old_version, {"task-1": 0.5, "ecg": 1}, 7)

        assert list_counts(cluster, 0) == {
            **{f"task-{index}": (index + 1, 1) for index in range(6)},
            "xray": (800, 1),
            "pathology": (40, 1),
            "ecg": (7, 1),
        }
        assert list_counts(cluster, 1) == {"auc": (3, 1)}


def test_names_of_other_sites_neither_refuse_a_report_nor_displace_a_shared_metric(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:

        def report_own_metrics(name, *shared_names):
            with Client(cluster.enroll_site(name)) as client:
                metrics = {f"{name}-{index}": 1 for index in range(100)}
                metrics |= dict.fromkeys(["common", *shared_names], 1)
                client.report_evaluation(version, metrics, 1)

        version = cluster.operator.get_record(0).id
        report_own_metrics("first")
        cluster.close_round()
        report_own_metrics("second")
        report_own_metrics("third", "late")
        report_own_metrics("fourth", "late")

        counts = list_counts(cluster, 0)
    assert (len(counts), counts["common"]) == (MAX_METRICS_PER_VERSION, (4, 4))
    assert counts["late"] == (2, 2)


def test_report_command_takes_a_count_for_each_metric(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        site, path = cluster.enroll_site("site"), tmp_path / "base.safetensors"
        assert run_blockfed("fetch", site, "--output", path).returncode == 0
        arguments = "report", site, path, "--metric=auc=0.9", "--metric=dice=0.7", "--count=auc=80"

        assert "['dice'] have no example count" in run_blockfed(*arguments).stderr
        assert run_blockfed(*arguments, "--count=dice=4").returncode == 0
        assert list_counts(cluster, 0) == {"auc": (80, 1), "dice": (4, 1)}


def test_training_metric_that_names_a_modality_has_the_weight_of_its_examples(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        for name, xray_count, value in [("first", 10, 0), ("second", 30, 1)]:
            counts = {"trunk": 100, "encoder.xray": xray_count}
            metrics = dict.fromkeys(["loss", "xray_loss", "train/XRay", "xrays"], value)
            submit_increment(cluster.enroll_site(name, ["xray"]), counts, metrics)

        metrics = cluster.operator.get_record(cluster.close_round()).ledger.metrics

    assert metrics == {"loss": 0.5, "xray_loss": 0.75, "train/XRay": 0.75, "xrays": 0.5}


def test_inflated_example_count_decides_neither_a_mean_nor_the_best_version(tmp_path):
    with create_cluster(tmp_path, replica_count=1, leader_timeout_seconds=2) as cluster:
        cluster.operator.change_settings({"retention.recent_versions": None}, 60)
        sites = {name: cluster.enroll_site(name) for name in ("a", "b", "c", "faulty")}

        def report(name, number, metrics, example_count):
            with Client(sites[name]) as client:
                version = cluster.operator.get_record(number, 60).id
                client.report_evaluation(version, metrics, example_count, timeout=60)

        cluster.close_round()
        report("faulty", 1, {"auc": 1}, 10**12)  # the first report, so nothing exposes it yet
        cluster.close_round()
        cluster.close_round()
        cluster.replicas[0].kill()
        cluster.replicas[0].start()
        for name, example_count in [("a", 100), ("b", 200), ("c", 700)]:
            report(name, 1, {"auc": 0.5}, example_count)
            report(name, 2, {"auc": 0.75}, example_count)
        report("faulty", 2, {"auc": 0, "dice": 1}, {"auc": 10**12, "dice": 5})

        for _ in range(2):  # before and after the commit
            expected = {"mean": pytest.approx(0.5), "example_count": 1000, "site_count": 3}
            assert show_evaluation(cluster, 1) == {"auc": expected | {"omitted_site_count": 1}}
            assert list_counts(cluster, 2) == {"auc": (1000, 3), "dice": (5, 1)}
            cluster.close_round()
        assert "'auc' omit a report" in run_command(cluster, "version", "show", 2)
        assert "1 omitted" in run_command(cluster, "version", "compare", "auc")
        assert cluster.operator.get_status(60).best_versions == (2,)
