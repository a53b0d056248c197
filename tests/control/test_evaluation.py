import dataclasses
import json

import numpy as np
import pytest

from blockfed import BlockfedError, Client, UpdateRefusedError
from blockfed.model.evaluation import (
    MAX_METRICS_PER_VERSION,
    MAX_REPORT_DELAY_ROUNDS,
    EvaluationReport,
    Evaluations,
)
from tests.control.harness import TIMEOUT_SECONDS, create_cluster, run_command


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
        first.report_evaluation(version, {"auc": 0}, 10)
        cluster.close_round()
        first.report_evaluation(version, {"auc": 0}, 10)
        second.report_evaluation(version, {"auc": 1, "dice": 0.25}, 30)

        assert show_evaluation(cluster, 0) == expected
        cluster.operator.roll_back(0, TIMEOUT_SECONDS)
        assert show_evaluation(cluster, 0) == expected
        assert show_evaluation(cluster, 1) == {}
        assert "0.875" in run_command(cluster, "version", "show", 0)
        ledgers = [cluster.operator.get_record(number).ledger for number in (1, 2)]

    recorded_sites = [[report.site for report in ledger.evaluations.reports] for ledger in ledgers]
    assert recorded_sites == [["first"], ["second"]]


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
        for version in versions[-5:-1]:
            client.report_evaluation(version, {"auc": 1}, 1)

        with pytest.raises(TimeoutError, match="rate_limited"):
            client.report_evaluation(versions[-1], {"auc": 1}, 1, timeout=2)
        refused_versions = {
            "stale_base_version": versions[2],
            "duplicate_update": versions[3],
            "unknown_base_version": dataclasses.replace(versions[-1], digest="0" * 64),
        }
        for expected_reason, version in refused_versions.items():
            with pytest.raises(UpdateRefusedError, match=expected_reason):
                client.report_evaluation(version, {"auc": 1}, 1)
        for metrics, example_count in [({}, 1), ({"auc": np.nan}, 1), ({"auc": 1}, 0)]:
            with pytest.raises(BlockfedError, match="invalid evaluation"):
                client.report_evaluation(versions[-1], metrics, example_count)
        assert cluster.operator.get_record(versions[-1].number).ledger.evaluations.summaries == {}
        assert show_evaluation(cluster, 0)["auc"]["mean"] == 0.5


def test_summary_has_a_bounded_number_of_metrics():
    reports = [
        EvaluationReport(
            site=f"site-{index:03}",
            version_number=0,
            example_count=1,
            metrics={"common": 1, f"own-{index}": 1},
        )
        for index in range(400)
    ]

    summary = Evaluations().add_reports(1, reports).summaries[0]

    assert len(summary) == MAX_METRICS_PER_VERSION
    assert summary["common"].site_count == 400
