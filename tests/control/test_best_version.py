import json

import pytest
from safetensors.numpy import load_file

from blockfed import Client, ConfigurationError, RequestError
from blockfed.client.revocations import read_revocations
from blockfed.errors import EXPECTED_ERROR_STATUS
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.site.exchange import read_version_id
from tests.control.harness import create_cluster, run_command
from tests.control.test_retention import run_rounds


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1, leader_timeout_seconds=2) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, 60)
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.enroll_site("trainer", modalities=["xray"])) as client:
        yield client


def test_table_and_export_agree_on_the_best_version(cluster, client, tmp_path):
    with Client(cluster.enroll_site("other")) as other:
        for accuracy, loss in [(0.5, 1), (0.75, 2), (0.625, 3)]:
            version = run_rounds(cluster, client, 1)
            client.report_evaluation(version, {"accuracy": accuracy, "loss": loss, "x": loss}, 10)
            other.report_evaluation(version, {"accuracy": accuracy - 0.25}, 30)
    client.report_evaluation(run_rounds(cluster, client, 1), {"accuracy": 1}, 10)
    export = "version", "export", "-o", (path := tmp_path / "best.safetensors")

    result = json.loads(run_command(cluster, *export, "--best", "accuracy", "--json"))

    assert load_file(path)["trunk"][0] == result["version_number"] == 2
    assert read_version_id(path) == cluster.operator.get_record(2).id
    assert result["digest"] == read_version_id(path).digest
    lines = run_command(cluster, "version", "compare", "accuracy").strip().splitlines()
    assert [" ".join(line.split()) for line in lines] == [
        "version accuracy sites examples worst site",
        "1 0.3125 2 40 0.25 (other)",
        "2 0.5625 2 40 0.5 (other) best",
        "3 0.4375 2 40 0.375 (other)",
        "4 1 1 10 1 (trainer) few sites",
        "The mean of the sites.",
    ]
    rows = json.loads(run_command(cluster, "version", "compare", "--json"))
    assert [row["is_best"] for row in rows["loss"] + rows["x"]] == [False] * 6
    assert "version 3" in run_command(cluster, *export, "--best", "x", "--direction", "max")
    assert "either" in run_command(
        cluster, *export, 1, "--best", "x", expected_status=EXPECTED_ERROR_STATUS
    )
    for name, message in [("loss", "is a loss"), ("x", "--direction"), ("auc", "'accuracy'")]:
        with pytest.raises(ConfigurationError, match=message):
            cluster.operator.find_best_version(name)


def test_operator_methods_change_the_cluster(cluster, client):
    operator = cluster.operator
    operator.pause_rounds()
    operator.pin_version(0)
    assert (operator.get_status().is_paused, operator.get_status().pinned_versions) == (True, (0,))
    operator.resume_rounds()
    operator.unpin_version(0)
    assert (operator.get_status().is_paused, operator.get_status().pinned_versions) == (False, ())
    assert operator.get_settings().rounds.min_contributors == 1
    site = operator.update_site("trainer", weight_multiplier=2)
    assert (site.modalities, site.weight_multiplier) == (("xray",), 2)

    operator.revoke_site("trainer")

    with pytest.raises(RequestError, match=r"revoked|enrolled"):
        client.fetch_version(timeout=60)
    revocations = read_revocations(cluster.federation_directory / "nodes" / "replica-0")
    assert site.credential_id in revocations.revoked_credentials


def test_regression_alert_outlasts_the_window_and_a_restart(cluster, client):
    def commit_evaluations(values):
        for value in values:
            client.report_evaluation(client.fetch_version(timeout=60), {"auc": value}, 1000)
            cluster.close_round()
        return [alert for alert in cluster.operator.get_status(60).alerts if "'auc'" in alert]

    assert not commit_evaluations([0.5, 0.9] + [0.8] * 4)
    assert "last 5 evaluated versions: 0.8, against 0.9" in commit_evaluations([0.8])[0]
    commit_evaluations([0.8] * MAX_REPORT_DELAY_ROUNDS)
    cluster.replicas[0].kill()
    cluster.replicas[0].start()

    assert "against 0.9 in version 1" in commit_evaluations([])[0]
    assert "against 0.9" in cluster.operator.call(GET_DASHBOARD, SiteFilter(), 60).regions["alerts"]
    assert not commit_evaluations([0.895])


def test_late_report_after_a_long_gap_finds_its_version(cluster, client):
    cluster.operator.change_settings({"retention.recent_versions": None}, 60)
    client.report_evaluation(run_rounds(cluster, client, 1), {"auc": 0.5}, 10)
    for _ in range(MAX_REPORT_DELAY_ROUNDS + 2):
        cluster.close_round()
    version = run_rounds(cluster, client, 1)
    run_rounds(cluster, client, 5)  # max_staleness is 1

    client.report_evaluation(version, {"auc": 0.9}, 10)

    assert cluster.operator.find_best_version("auc") == version.number


def test_frozen_block_keeps_its_values_and_is_not_sent(cluster, client):
    def start_increment(blocks=("trunk", "encoder.xray")):
        base = client.fetch_version(timeout=60)
        tensors = {name: values + 1 for name, values in base.tensors.items()}
        return client.submit_update(base, tensors, dict.fromkeys(blocks, 1), timeout=60)

    submission = start_increment()
    output = run_command(cluster, "config", "set", "frozen.encoder.xray=true")
    cluster.close_round()
    outcome = submission.wait(60)
    assert "frozen.encoder.xray = true" in output
    assert (outcome.counted_blocks, outcome.held_blocks) == (["trunk"], [])
    assert outcome.frozen_blocks == ["encoder.xray"]
    cluster.replicas[0].kill()
    cluster.replicas[0].start()
    for _ in range(3):
        start_increment()
        ledger = cluster.operator.get_record(cluster.close_round()).ledger
        assert ledger.updates[0].example_counts == {"trunk": 1}
        assert ledger.blocks["encoder.xray"].hold_reason == "frozen"
    assert not [alert for alert in cluster.operator.get_status().alerts if "held" in alert]
    submission = start_increment(["encoder.xray"])
    cluster.close_round()
    assert submission.wait(60).counted_blocks == []

    cluster.operator.change_settings({"frozen.encoder.xray": False})
    start_increment()
    cluster.close_round()

    tensors = client.fetch_version(timeout=60).tensors
    assert (tensors["trunk"][0], tensors["xray"][0]) == (5, 1)
    for values in ({"frozen.encoder": True}, {"frozen.encoder": False}, {"frozen.trunk": 2}):
        with pytest.raises(RequestError, match=r"no shared blocks|boolean"):
            cluster.operator.change_settings(values)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_retry_has_the_same_outcome_after_a_freeze_has_changed(cluster, client, is_frozen):
    cluster.operator.change_settings({"frozen.encoder.xray": is_frozen})
    base = client.fetch_version(timeout=60)
    tensors = {name: values + 1 for name, values in base.tensors.items()}
    counts = {"trunk": 1, "encoder.xray": 1}
    submission = client.submit_update(base, tensors, counts, timeout=60)
    cluster.close_round()
    outcome = submission.wait(60)

    cluster.operator.change_settings({"frozen.encoder.xray": not is_frozen})
    client.fetch_version(timeout=60)

    assert client.submit_update(base, tensors, counts, timeout=60).wait(60) == outcome
