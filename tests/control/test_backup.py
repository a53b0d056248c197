"""What a repeated backup repairs, and which directories it accepts."""

import pytest

from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.backup_directory import read_earlier_backups, read_snapshot
from tests.control.harness import TIMEOUT_SECONDS, create_cluster
from tests.replica.page_cache import corrupt_behind_cache


@pytest.fixture(scope="module")
def operator(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("backup"), replica_count=1) as cluster:
        yield cluster.operator


@pytest.mark.parametrize("pattern", ["chunks/*", "versions/*"])
def test_backup_repairs_damage_behind_the_page_cache(operator, tmp_path, monkeypatch, pattern):
    write_backup(operator, tmp_path, TIMEOUT_SECONDS)
    path = next(tmp_path.glob(pattern))
    content, corrupted_paths = path.read_bytes(), corrupt_behind_cache(monkeypatch, path)

    write_backup(operator, tmp_path, TIMEOUT_SECONDS)

    assert corrupted_paths == [path]
    assert path.read_bytes() == content


def test_backup_accepts_the_root_of_an_empty_volume(operator, tmp_path):
    (tmp_path / "lost+found").mkdir()

    assert write_backup(operator, tmp_path, TIMEOUT_SECONDS).number == 0


def test_backup_replaces_corrupt_metadata_and_keeps_the_complete_versions(operator, tmp_path):
    write_backup(operator, tmp_path, TIMEOUT_SECONDS)
    for name in ("snapshot.json", "earlier-backups.json"):
        (tmp_path / name).write_bytes(b"")

    write_backup(operator, tmp_path, TIMEOUT_SECONDS)

    assert "state" in read_snapshot(tmp_path).values
    assert read_earlier_backups(tmp_path).numbers == {0}


def test_backup_detects_the_loss_of_the_earlier_backups(operator, tmp_path, caplog):
    write_backup(operator, tmp_path, TIMEOUT_SECONDS)
    (tmp_path / "earlier-backups.json").unlink()

    write_backup(operator, tmp_path, TIMEOUT_SECONDS)

    assert "every complete version" in caplog.text


def test_backup_detects_a_changed_digit_in_the_earlier_backups(operator, tmp_path, caplog):
    for _ in range(2):
        write_backup(operator, tmp_path, TIMEOUT_SECONDS)
    assert "digest" not in caplog.text
    path = tmp_path / "earlier-backups.json"
    path.write_text(path.read_text().replace("0", "8"))

    write_backup(operator, tmp_path, TIMEOUT_SECONDS)

    assert read_earlier_backups(tmp_path).numbers == {0}
