import json

import pytest
from safetensors.numpy import load_file

from blockfed import Client, ConfigurationError, RequestError
from blockfed.client.revocations import read_revocations
from blockfed.server.cluster.process import EXPECTED_ERROR_STATUS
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
        "version accuracy sites examples",
        "1 0.3125 2 40",
        "2 0.5625 2 40 best",
        "3 0.4375 2 40",
        "4 1 1 10 few sites",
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
