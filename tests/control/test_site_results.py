"""Results by site, requests for an evaluation, and the exclusion of a report."""

import json

import pytest

from blockfed import Client, ConfigurationError, RequestError, UpdateRefusedError
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, ReportExclusion
from blockfed.model.evaluation_changes import EvaluationChanges
from blockfed.protocol.sites import VersionNames
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.site import private_versions
from blockfed.site.privacy.egress_log import read_log
from blockfed.storage.records import read_record
from tests.control.harness import create_cluster, run_command
from tests.control.test_restore import move_data_aside
from tests.support import run_blockfed

TIMEOUT = 60


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("results"), replica_count=1) as cluster:
        yield cluster


def report_metrics(cluster, site, number, **metrics):
    with Client(site) as client:
        version = cluster.operator.get_record(number, TIMEOUT).id
        client.report_evaluation(version, metrics, 10, timeout=TIMEOUT)


def close_window(cluster):
    for _ in range(MAX_REPORT_DELAY_ROUNDS + 1):
        cluster.close_round()


def test_worst_site_is_shown_and_its_exclusion_changes_the_best_version(cluster):
    operator, first = cluster.operator, cluster.close_round()
    last = cluster.close_round()
    for name, values in {"anne": (0.7, 0.9), "bert": (0.7, 0.8), "cleo": (0.6, 0.07)}.items():
        site = cluster.enroll_site(name)
        for number, value in zip((first, last), values, strict=True):
            report_metrics(cluster, site, number, auc=value, loss=1 / value)

    table = run_command(cluster, "version", "compare", "auc", "--by-site").splitlines()
    assert table[1].split() == ["cleo", "0.6", "0.07", "10"]
    output = run_command(cluster, "version", "compare")
    assert "0.07 (cleo)" in output
    assert "14.29 (cleo)" in output  # the highest loss
    card = operator.build_model_card(has_site_names=False, timeout=TIMEOUT)
    assert "| 0.07 |" in card.render_markdown()
    assert "cleo" not in repr(card)
    assert operator.find_best_version("auc", timeout=TIMEOUT) == first

    run_command(cluster, "version", "exclude-report", str(last), "cleo", "--metric=auc")

    assert operator.find_best_version("auc", timeout=TIMEOUT) == last
    omitted = [x for x in operator.get_site_results(last, TIMEOUT) if x.omission]
    assert [(x.site, x.metric, x.omission) for x in omitted] == [("cleo", "auc", "excluded")]
    assert "excluded reports: 1 of auc" in operator.build_model_card().render_markdown()
    with pytest.raises(RequestError, match="has no value of 'AUC'"):
        operator.exclude_report("cleo", last, "AUC", timeout=TIMEOUT)
    operator.exclude_report("cleo", last, undo=True, timeout=TIMEOUT)
    assert operator.find_best_version("auc", timeout=TIMEOUT) == first


def test_requested_reports_on_an_old_version_outlast_a_rollback_and_a_restore(cluster, tmp_path):
    operator, (replica,), path = cluster.operator, cluster.replicas, tmp_path / "model.safetensors"
    dora, emil, finn = map(cluster.enroll_site, ("dora", "emil", "finn"))
    operator.name_version(number := cluster.close_round(), "release", timeout=TIMEOUT)
    report_metrics(cluster, dora, number, dice=0.25)
    close_window(cluster)
    with pytest.raises(UpdateRefusedError, match="version evaluate"):
        report_metrics(cluster, emil, number, dice=0.75)
    with pytest.raises(RequestError, match="no longer retained"):
        operator.request_evaluation(number + 1, TIMEOUT)
    write_backup(operator, tmp_path / "backup", TIMEOUT)

    reply = json.loads(run_command(cluster, "version", "evaluate", "release", "--json"))

    assert {"dora", "emil"}.intersection(reply["missing_sites"]) == {"emil"}
    assert f"version {number} " in run_blockfed("fetch", emil, "--requested", "-o", path).stdout
    run_blockfed("report", emil, path, "--metric=dice=0.75", "--count=dice=10")
    assert [line.record.kind for line in read_log(emil)] == ["evaluation"] * 2
    with Client(emil) as client:
        assert client.list_evaluation_requests(TIMEOUT) == []
    with pytest.raises(UpdateRefusedError, match="already reported"):
        report_metrics(cluster, dora, number, dice=0.5)
    report_metrics(cluster, finn, number, dice=0.01)
    operator.exclude_report("finn", number, timeout=TIMEOUT)
    latest_number = operator.roll_back(0, TIMEOUT)
    survivor = move_data_aside(cluster, tmp_path / "survivor")
    federation = read_record(replica.directory / "federation.json", Federation)
    restore_backup(tmp_path / "backup", federation, replica.data_directory, latest_number, survivor)
    for node in cluster.nodes:
        node.start()
    assert operator.get_status(TIMEOUT).requested_versions == (number,)
    close_window(cluster)

    summary = operator.get_evaluation(number, TIMEOUT)["dice"]
    assert (summary.mean, summary.site_count) == (0.5, 2)
    assert operator.get_status(TIMEOUT).requested_versions == ()


def test_exclusions_merge_and_a_part_of_one_cannot_be_undone():
    whole = ReportExclusion(site="anne", first_version=2, last_version=5)
    part = whole.replace(first_version=4, metric="auc")

    changes = EvaluationChanges().set_excluded(part, True).set_excluded(whole, True)

    assert changes.set_excluded(part, True).exclusions == (whole,)
    with pytest.raises(ConfigurationError, match="versions 2 to 5"):
        changes.set_excluded(part, False)
    assert changes.set_excluded(part.replace(site="bert"), False) == changes
    assert not changes.set_excluded(whole, False)


@pytest.mark.parametrize(
    ("retained_numbers", "expected_numbers"),
    [
        pytest.param((6, 2, 5, 4, 1), [1, 2, 5, 6, 7], id="by_priority"),
        pytest.param(None, [1, 5, 6, 7], id="server_of_0.3.1"),
    ],
)
def test_site_keeps_named_private_blocks_beyond_its_limit(
    tmp_path, monkeypatch, retained_numbers, expected_numbers
):
    monkeypatch.setattr(private_versions, "MAX_UNNAMED_BYTES", 2)
    (directory := tmp_path / private_versions.DIRECTORY_NAME).mkdir()
    for number in range(1, 8):
        (directory / f"{number}-0.safetensors").write_bytes(b"0")

    names = VersionNames(numbers={"release": 1}, retained_numbers=retained_numbers)
    private_versions.delete_unneeded_files(tmp_path, names)

    assert sorted(private_versions.list_private_paths(tmp_path).values()) == expected_numbers
