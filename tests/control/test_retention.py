"""What retention keeps beyond the recent versions, on a cluster and in its backups."""

import json
import shutil
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.operator.audit import verify_history
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.evaluation import GET_EVALUATION
from blockfed.protocol.operators import VersionNumber
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing.faults.chunk_files import list_intact_digests
from tests.control.harness import create_cluster, run_command
from tests.support import wait_until


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1, leader_timeout_seconds=2) as cluster:
        change_settings(cluster, {"rounds.min_contributors": 1})
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.enroll_site("trainer")) as client:
        yield client


def change_settings(cluster, values):
    cluster.operator.call(CHANGE_SETTINGS, SettingsChange(values=values), 60)


def run_rounds(cluster, client, round_count):
    """Commit versions whose trunk equals their number, and return the last one."""
    for _ in range(round_count):
        base = client.fetch_version(timeout=60)
        client.submit_update(base, {"trunk": base.tensors["trunk"] + 1}, {"trunk": 1}, timeout=60)
        cluster.close_round()
    return client.fetch_version(timeout=60)


def list_retained(cluster):
    return cluster.operator.get_status(60).retained_versions


def export_trunk_value(cluster, number, tmp_path, **options):
    cluster.operator.export_version(tmp_path / "export", number, timeout=60, **options)
    return load_file(tmp_path / "export")["trunk"][0]


def test_best_versions_follow_late_reports_and_outlast_a_restart(cluster, client, tmp_path):
    change_settings(cluster, {"retention.recent_versions": None})
    versions = {}
    for number, auc, loss in [(1, 0.6, 3), (2, 0.9, 2), (3, 0.8, 2), (4, 0.7, 1), (5, 0.5, 2)]:
        versions[number] = run_rounds(cluster, client, 1)
        client.report_evaluation(versions[number], {"auc": auc, "loss": loss}, 10)
    run_rounds(cluster, client, 1)
    assert cluster.operator.get_status(60).best_versions == (2, 4)
    for _ in range(25):
        cluster.close_round()

    with Client(cluster.enroll_site("late")) as late_client:
        late_client.report_evaluation(versions[2], {"auc": 0.1}, 10)
        late_client.report_evaluation(versions[3], {"auc": 0.8}, 10)
    for _ in range(MAX_REPORT_DELAY_ROUNDS - 20):
        cluster.close_round()
    cluster.replicas[0].kill()
    cluster.replicas[0].start()
    change_settings(cluster, {"retention.recent_versions": 2})
    latest = cluster.close_round()

    assert list_retained(cluster) == (0, 3, 4, latest - 1, latest)
    assert [export_trunk_value(cluster, number, tmp_path) for number in (0, 3, 4)] == [0, 3, 4]
    listed = json.loads(run_command(cluster, "version", "list", "--best", "--json"))
    assert [summary["number"] for summary in listed] == [3, 4]
    change_settings(cluster, {"retention.best_versions": 0, "retention.initial_version": False})
    assert (cluster.close_round(), list_retained(cluster)) == (latest + 1, (latest, latest + 1))


def test_provisional_mean_does_not_displace_a_final_one(cluster, client):
    change_settings(cluster, {"retention.recent_versions": 2})
    client.report_evaluation(version := run_rounds(cluster, client, 1), {"auc": 0.8}, 10)
    with Client(late_directory := cluster.enroll_site("late")) as late_client:
        late_client.report_evaluation(version, {"auc": 0.8}, 10)
    for _ in range(MAX_REPORT_DELAY_ROUNDS):
        cluster.close_round()
    version = run_rounds(cluster, client, 1)
    client.report_evaluation(version, {"auc": 0.9}, 10)
    cluster.close_round()
    assert cluster.operator.get_status(60).best_versions == (1, version.number)

    with Client(late_directory) as late_client:
        late_client.report_evaluation(version, {"auc": 0.1}, 10)
    cluster.close_round()

    assert cluster.operator.get_status(60).best_versions == (1,)


@pytest.mark.parametrize("reader", ["export", "export latest", "fetch"])
def test_version_is_retained_until_its_download_ends(cluster, client, tmp_path, reader):
    retained_during_download = []

    def advance_retention(*_):
        if not retained_during_download:
            with type(cluster.operator)(cluster.federation_directory) as operator:
                for _ in range(3):
                    operator.close_round(60)
                retained_during_download.extend(operator.get_status(60).retained_versions)

    run_rounds(cluster, client, 1)
    if reader == "fetch":
        with Client(cluster.enroll_site("reader")) as other:
            value = other.fetch_version(1, on_progress=advance_retention).tensors["trunk"][0]
    else:
        number = 1 if reader == "export" else None
        value = export_trunk_value(cluster, number, tmp_path, on_progress=advance_retention)

    assert (value, retained_during_download) == (1, [0, 1, 3, 4])
    assert list_retained(cluster) == (0, 3, 4)


def test_backup_outlasts_retention_and_a_restart(cluster, client, tmp_path, monkeypatch):
    download_chunks = cluster.operator.download_chunks

    def download_late(*arguments):
        run_rounds(cluster, client, 4)
        cluster.replicas[0].kill()
        cluster.replicas[0].start()
        download_chunks(*arguments)

    run_rounds(cluster, client, 1)
    monkeypatch.setattr(cluster.operator, "download_chunks", download_late)

    assert write_backup(cluster.operator, tmp_path / "backup", 60).number == 1
    stored_digests = {path.name for path in (tmp_path / "backup" / "chunks").iterdir()}
    assert stored_digests >= cluster.operator.get_record(1, 60).chunk_digests
    assert list_retained(cluster) == (0, 4, 5)


@pytest.mark.parametrize("uses_survivor", [False, True], ids=["backup", "survivor"])
def test_restore_keeps_pending_reports_and_archived_versions(
    cluster, client, tmp_path, uses_survivor
):
    change_settings(cluster, {"retention.recent_versions": None})
    client.report_evaluation(run_rounds(cluster, client, 1), {"auc": 0.9}, 10)
    change_settings(cluster, {"retention.daily_versions": 2})  # version 2 is the day's first
    version = run_rounds(cluster, client, 2)
    client.report_evaluation(version, {"auc": 0.5, "loss": 1}, {"auc": 10, "loss": 20})
    write_backup(cluster.operator, tmp_path / "backup", 60)
    client.report_evaluation(run_rounds(cluster, client, 1), {"dice": 0.5}, 10)
    run_rounds(cluster, client, 1)
    run_command(cluster, "version", "pin", 5)
    run_rounds(cluster, client, 1)
    verify_history(cluster.operator, 60)
    replica = cluster.replicas[0]
    for node in cluster.nodes:
        node.kill()
    survivor = shutil.move(replica.data_directory, tmp_path / "survivor")
    federation = read_record(replica.directory / "federation.json", Federation)

    restore_backup(
        tmp_path / "backup",
        federation,
        replica.data_directory,
        6,
        survivor if uses_survivor else None,
    )
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()
    client.report_evaluation(version, {"auc": 0.5}, 10, timeout=60)  # a retry
    cluster.close_round()

    summaries = cluster.operator.call(GET_EVALUATION, VersionNumber(number=3), 60).metrics
    assert {name: s.example_count for name, s in summaries.items()} == {"auc": 10, "loss": 20}
    expected_numbers = [0, 1, 2, 3, 4, 5, 6] if uses_survivor else [0, 1, 2, 3]
    assert list_retained(cluster) == (*expected_numbers, 8, 9)
    assert [export_trunk_value(cluster, n, tmp_path) for n in expected_numbers] == expected_numbers


def restore_cluster(cluster, tmp_path, highest_number, uses_survivor):
    replica = cluster.replicas[0]
    verify_history(cluster.operator, 60)
    for node in cluster.nodes:
        node.kill()
    survivor = Path(shutil.move(replica.data_directory, tmp_path / "survivor"))
    federation = read_record(replica.directory / "federation.json", Federation)
    survivor = survivor if uses_survivor else None
    restore_backup(
        tmp_path / "backup", federation, replica.data_directory, highest_number, survivor
    )
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()


def test_only_a_retention_setting_shortens_retention(cluster, client, tmp_path):
    change_settings(cluster, {"retention.recent_versions": None})
    change_settings(cluster, {"rounds.max_staleness": 500})  # corrected before any commit
    change_settings(cluster, {"rounds.max_staleness": 35})
    run_rounds(cluster, client, 2)
    change_settings(cluster, {"rounds.max_staleness": 0})
    for _ in range(35):
        cluster.close_round()

    assert list_retained(cluster) == (0, *range(2, 38))
    assert export_trunk_value(cluster, 2, tmp_path) == 2
    change_settings(cluster, {"retention.recent_versions": None})
    assert (cluster.close_round(), list_retained(cluster)) == (38, (0, *range(6, 39)))


def test_lower_retention_frees_the_disk_without_a_commit(cluster, client):
    change_settings(cluster, {"retention.recent_versions": 5})
    run_rounds(cluster, client, 1)
    client.report_evaluation(evaluated := run_rounds(cluster, client, 1), {"auc": 0.9}, 10)
    run_rounds(cluster, client, 2)
    client.report_evaluation(run_rounds(cluster, client, 0), {"dice": 0.9}, 10)
    data_directory = cluster.replicas[0].data_directory
    digest = cluster.operator.get_record(3, 60).manifest.blocks["trunk"].chunks[0].digest
    assert digest in list_intact_digests(data_directory)

    change_settings(cluster, {"retention.recent_versions": 1})

    assert list_retained(cluster) == (0, evaluated.number, 4)
    wait_until(lambda: digest not in list_intact_digests(data_directory), 60)


def test_first_report_of_a_federation_finds_its_version(cluster, client):
    change_settings(cluster, {"retention.recent_versions": None})
    version = run_rounds(cluster, client, 1)
    for _ in range(15):
        cluster.close_round()

    client.report_evaluation(version, {"auc": 0.9}, 10)

    assert cluster.operator.find_best_version("auc", timeout=60) == 1


def test_provisional_mean_does_not_displace_a_version_that_is_no_longer_recent(cluster, client):
    client.report_evaluation(run_rounds(cluster, client, 1), {"auc": 0.8}, 10)
    with Client(cluster.enroll_site("late")) as late_client:
        first_version = late_client.fetch_version(timeout=60)
        late_client.report_evaluation(first_version, {"auc": 0.8}, 10)
        client.report_evaluation(version := run_rounds(cluster, client, 3), {"auc": 0.9}, 10)
        late_client.report_evaluation(version, {"auc": 0.9}, 10)
    cluster.close_round()

    with Client(cluster.enroll_site("last")) as last_client:
        last_client.report_evaluation(first_version, {"auc": 0.8}, 10)
        last_client.report_evaluation(version, {"auc": 0.1}, 10)

    assert cluster.operator.find_best_version("auc", timeout=60) == 1


def test_survivor_keeps_its_recent_versions_and_its_settings(cluster, client, tmp_path):
    write_backup(cluster.operator, tmp_path / "backup", 60)
    change_settings(cluster, {"retention.recent_versions": 5})
    run_rounds(cluster, client, 7)

    restore_cluster(cluster, tmp_path, 100, uses_survivor=True)

    assert list_retained(cluster) == (0, 3, 4, 5, 6, 7, 102)
    assert [export_trunk_value(cluster, n, tmp_path) for n in range(3, 8)] == [3, 4, 5, 6, 7]
    assert (cluster.close_round(), list_retained(cluster)) == (103, (0, 5, 6, 7, 102, 103))
    for _ in range(4):
        cluster.close_round()
    assert list_retained(cluster) == (0, 103, 104, 105, 106, 107)


def test_repeated_backup_keeps_the_tensors_of_earlier_backups(cluster, client, tmp_path):
    for _ in range(4):  # versions 2, 4, 6 and 8
        run_rounds(cluster, client, 2)
        run_command(cluster, "backup", tmp_path / "backup", "--keep=2")
    write_backup(cluster.operator, tmp_path / "backup", 60)
    stored_digests = {path.name for path in (tmp_path / "backup" / "chunks").iterdir()}
    assert not stored_digests >= cluster.operator.get_record(2, 60).chunk_digests

    restore_cluster(cluster, tmp_path, 8, uses_survivor=False)

    assert list_retained(cluster) == (0, 4, 6, 8, 10)
    assert export_trunk_value(cluster, cluster.operator.roll_back(4, 60), tmp_path) == 4


def test_overlapping_backup_is_refused_and_deletes_nothing(cluster, client, tmp_path, monkeypatch):
    download_chunks = cluster.operator.download_chunks

    def download_and_overlap(*arguments):
        download_chunks(*arguments)
        run_rounds(cluster, client, 1)
        error = run_command(cluster, "backup", tmp_path / "backup", expected_status=2)
        assert "another process is using" in error

    run_rounds(cluster, client, 1)
    monkeypatch.setattr(cluster.operator, "download_chunks", download_and_overlap)
    write_backup(cluster.operator, tmp_path / "backup", 60)
    monkeypatch.undo()

    restore_cluster(cluster, tmp_path, 2, uses_survivor=False)
    assert export_trunk_value(cluster, 4, tmp_path) == 1
