"""What a repeated backup repairs, and which directories it accepts."""

import pytest

from blockfed.server.cluster.backup import write_backup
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
