import pytest

from blockfed.model.manifest import VersionId
from blockfed.site import highest_version
from blockfed.site.highest_version import HighestVersionStore

FIRST, SECOND, THIRD = (VersionId(number=n, digest=str(n) * 64) for n in (1, 2, 3))


@pytest.fixture
def open_store(tmp_path, monkeypatch):
    def open_after_boot(boot_id):
        monkeypatch.setattr(highest_version, "BOOT_ID_PATH", path := tmp_path / f"boot-{boot_id}")
        if boot_id:
            path.write_text(f"{boot_id}\n")
        return HighestVersionStore(tmp_path)

    return open_after_boot


@pytest.mark.parametrize("boot_id", ["a", None])
def test_version_counts_once_it_is_recorded(open_store, boot_id):
    store = open_store(boot_id)
    store.prepare_version(SECOND, None)
    assert store.read_version() is None

    for version in (FIRST, SECOND, SECOND):
        assert store.record_version(version, None)
        assert open_store(boot_id).read_version() == version
    assert not store.record_version(FIRST, None)


def test_prepared_version_counts_after_a_power_loss(open_store, tmp_path):
    open_store("a").record_version(FIRST, None)
    open_store("a").prepare_version(SECOND, None)
    store = open_store("b")
    store.prepare_version(THIRD, None)

    assert store.read_version() == SECOND
    assert not store.record_version(FIRST, None)
    assert store.record_version(THIRD, None)
    assert store.read_version() == THIRD
    assert not list(tmp_path.glob("next-version.*"))
