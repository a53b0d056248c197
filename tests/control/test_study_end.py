"""A study finishes by command, by a budget or on a plateau, and resumes."""

import json

import pytest

from blockfed import (
    Client,
    ConfigurationError,
    RefusalReason,
    RequestError,
    UpdateRefusedError,
    report_error,
)
from blockfed.errors import EXPECTED_ERROR_STATUS
from blockfed.model.config import parse_config
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.site.privacy.egress_log import read_log
from blockfed.storage.records import read_record
from tests.control.harness import CONFIG, create_cluster, run_command, submit_increment
from tests.control.test_restore import commit_versions, move_data_aside
from tests.support import wait_until

TIMEOUT = 60


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        yield cluster


def get_finish_reason(cluster):
    status = cluster.operator.get_status(TIMEOUT)
    return status.finish_reason if status.is_finished else None


def fetch_version(site):
    with Client(site) as client:
        return client.fetch_version(timeout=TIMEOUT)


def test_command_counts_accepted_updates_and_refuses_later_ones(cluster, caplog):
    site = cluster.enroll_site("site")
    cluster.operator.pause_rounds(TIMEOUT)
    submit_increment(site, {"trunk": 1})
    assert caplog.text.count("has paused the rounds") == 1

    for _ in range(2):
        assert json.loads(run_command(cluster, "study", "finish", "--json"))["version_number"] == 1

    version = fetch_version(site)
    assert version.is_final
    assert version.tensors["trunk"][0] == 1
    with pytest.raises(UpdateRefusedError) as refusal:
        submit_increment(site, {"trunk": 1})
    assert refusal.value.reason is RefusalReason.STUDY_FINISHED
    assert "The study is finished, by command" in run_command(cluster, "status")
    assert "study resume" in run_command(
        cluster, "round", "close", expected_status=EXPECTED_ERROR_STATUS
    )
    cluster.operator.roll_back(0, TIMEOUT)
    assert fetch_version(site).is_final
    assert get_finish_reason(cluster) == "command"

    assert "from version 3" in run_command(cluster, "study", "resume")

    assert cluster.operator.resume_study(TIMEOUT) == 3
    commit_versions(cluster, site, 1)
    version = fetch_version(site)
    assert not version.is_final
    assert version.tensors["trunk"][0] == 1
    actions = run_command(cluster, "audit", "actions", "--json")
    assert actions.count("study finish") == actions.count("study resume") == 1


def test_budgets_finish_the_study_and_prevent_its_resumption(cluster):
    site, operator = cluster.enroll_site("site"), cluster.operator
    run_command(cluster, "config", "set", "stopping.max_rounds=2", "stopping.max_hours=1")
    cluster.close_round()  # an empty round does not count
    commit_versions(cluster, site, 1)
    assert get_finish_reason(cluster) is None

    commit_versions(cluster, site, 1)

    assert operator.get_record(3, TIMEOUT).manifest.finish_reason == "max_rounds"
    with pytest.raises(RequestError, match=r"reached stopping\.max_rounds"):
        operator.resume_study(TIMEOUT)
    operator.change_settings({"stopping.max_rounds": None}, TIMEOUT)
    assert get_finish_reason(cluster) == "max_rounds"
    operator.resume_study(TIMEOUT)
    operator.change_settings({"stopping.max_hours": 1e-9}, TIMEOUT)
    wait_until(lambda: get_finish_reason(cluster) == "max_hours", TIMEOUT)


def test_plateau_counts_evaluated_training_rounds_since_the_best_or_a_resume(cluster):
    site = cluster.enroll_site("site")
    keys = "stopping.metric=val/AUC", "stopping.max_rounds_without_improvement=2"
    run_command(cluster, "config", "set", *keys)

    def run_round(value, is_trained=True):
        with Client(site) as client:
            client.report_evaluation(fetch_version(site), {"val/AUC": value}, 9, timeout=TIMEOUT)
        if is_trained:
            submit_increment(site, {"trunk": 1})
        cluster.close_round()
        return get_finish_reason(cluster) is not None

    assert [run_round(0.5, is_trained=False) for _ in range(3)] == [False] * 3
    assert list(map(run_round, [0.5, 0.8, 0.7, 0.8])) == [False, False, False, True]
    cluster.operator.resume_study(TIMEOUT)
    assert list(map(run_round, [0.7, 0.7, 0.7])) == [False, False, True]


def test_last_evaluation_counts_without_a_further_commit(cluster):
    with Client(cluster.enroll_site("site")) as client:
        cluster.operator.finish_study(TIMEOUT)
        version = client.fetch_version(timeout=TIMEOUT)
        client.report_evaluation(version, {"auc": 0.875}, 9, timeout=TIMEOUT)

    for command in ("compare", "card"):
        assert "0.875" in run_command(cluster, "version", command)


def test_restore_keeps_a_finish_from_after_the_backup(cluster, tmp_path):
    site, operator, (replica,) = cluster.enroll_site("site"), cluster.operator, cluster.replicas
    operator.change_settings({"hyperparameters.rate": 0.1}, TIMEOUT)
    commit_versions(cluster, site, 1)
    report_error(site, MemoryError())
    write_backup(operator, tmp_path / "backup", TIMEOUT)
    number = operator.finish_study(TIMEOUT)
    survivor = move_data_aside(cluster, tmp_path / "survivor")
    federation = read_record(replica.directory / "federation.json", Federation)

    restore_backup(tmp_path / "backup", federation, replica.data_directory, number, survivor)
    for node in cluster.nodes:
        node.start()

    assert get_finish_reason(cluster) == "command"
    assert operator.get_status(TIMEOUT).site_errors["site"].error_class == "MemoryError"
    version = fetch_version(site)
    assert version.is_final
    assert version.hyperparameters == {"rate": 0.1}
    assert version.block_round_counts["trunk"] == 1
    operator.resume_study(TIMEOUT)
    assert not fetch_version(site).is_final


def test_error_class_passes_the_policy_and_the_log_until_the_site_trains(cluster):
    site, restricted_site = cluster.enroll_site("site"), cluster.enroll_site("restricted")
    (restricted_site / "policy.toml").write_text("allowed_telemetry = []")

    for directory in (site, restricted_site):
        report_error(directory, KeyError("patient 4711"))

    output = run_command(cluster, "status", "--json")
    assert "patient" not in output + (site / "egress.jsonl").read_text()
    assert list(json.loads(output)["site_errors"]) == ["site"]
    assert "ended with KeyError" in output
    assert [line.record.error_class for line in read_log(site)] == ["KeyError"]
    assert not list(read_log(restricted_site))
    commit_versions(cluster, site, 2)
    assert not cluster.operator.get_status(TIMEOUT).site_errors


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ('metric = "auc"', "set both"),
        ("max_rounds = 0", "greater than 0"),
        ('metric = "score"\nmax_rounds_without_improvement = 3', "set direction"),
    ],
)
def test_configuration_refuses_incomplete_limits(table, message):
    with pytest.raises(ConfigurationError, match=message):
        parse_config(CONFIG.format(leader_timeout_seconds=3) + f"[stopping]\n{table}")
