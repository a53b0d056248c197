"""A restore keeps the versions that its survivor retains, whatever the audit log shows."""

import shutil
from types import SimpleNamespace

import pytest

from blockfed.protocol.control import Snapshot
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from tests.control.harness import create_cluster
from tests.control.test_restore import TIMEOUT, commit_versions, move_data_aside, restore_cluster


@pytest.fixture(scope="module")
def first_restore(tmp_path_factory):
    """The survivor was itself restored, and has version 1 from an earlier backup."""
    directory = tmp_path_factory.mktemp("first-restore")
    with create_cluster(directory, replica_count=1) as cluster:
        operator, site = cluster.operator, cluster.enroll_site("site")
        settings = {"rounds.min_contributors": 1, "retention.recent_versions": 4}
        operator.change_settings(settings, TIMEOUT)
        for count in (1, 5):
            commit_versions(cluster, site, count)
            write_backup(operator, directory / "backup", TIMEOUT)
        move_data_aside(cluster, directory / "original")
        restore_cluster(cluster, 6)
        assert operator.get_status(TIMEOUT).retained_versions == (0, 1, 6, 8)
        digest = operator.get_record(1, TIMEOUT).manifest.blocks["trunk"].chunks[0].digest
        move_data_aside(cluster, directory / "survivor")
        federation = read_record(cluster.replicas[0].directory / "federation.json", Federation)
    return SimpleNamespace(directory=directory, federation=federation, digest=digest)


@pytest.fixture
def restore_survivor(first_restore, tmp_path):
    for name in ("backup", "survivor", "original"):
        shutil.copytree(first_restore.directory / name, tmp_path / name)

    def restore_versions(name="survivor"):
        data_directory, federation = tmp_path / "data", first_restore.federation
        restore_backup(tmp_path / "backup", federation, data_directory, 8, tmp_path / name)
        values = read_record(data_directory / "restore-point.json", Snapshot).values
        return ClusterState.decode(values["state"]).retained_versions

    return restore_versions


def test_running_replica_records_its_versions(restore_survivor):
    assert restore_survivor("original") == [0, 3, 4, 5, 6, 10]


def test_second_restore_keeps_every_retained_version(first_restore, restore_survivor, tmp_path):
    (tmp_path / "backup" / "earlier-backups.json").unlink()

    assert restore_survivor() == [0, 1, 6, 8, 10]
    assert (tmp_path / "data" / "chunks" / first_restore.digest).exists()


def test_survivor_without_the_record_gets_the_earlier_backups(restore_survivor, tmp_path):
    (tmp_path / "survivor" / "retained-versions.json").unlink()

    assert restore_survivor() == [0, 1, 6, 8, 10]


def test_omitted_version_is_reported(first_restore, restore_survivor, tmp_path, caplog):
    for name in ("backup", "survivor"):
        (tmp_path / name / "chunks" / first_restore.digest).unlink()

    assert restore_survivor() == [0, 6, 8, 10]
    assert "version 1 is not restored" in caplog.text
