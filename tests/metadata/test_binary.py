import hashlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed.server.metadata import binary
from blockfed.server.metadata.binary import EtcdBinaryError, find_etcd_binary


@pytest.fixture(autouse=True)
def downloads(tmp_path, monkeypatch):
    """Isolate the search, and replace the download with one that records its calls."""
    calls = []
    monkeypatch.delenv("BLOCKFED_ETCD", raising=False)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(binary, "PINNED_SHA256", hashlib.sha256(b"build").hexdigest())
    monkeypatch.setattr(
        binary, "_download_pinned_build", lambda path: calls.append(path) or b"build"
    )
    return calls


def test_configured_path_precedes_environment_which_precedes_search_path(tmp_path, monkeypatch):
    for name in ("etcd", "environment", "configured"):
        (tmp_path / name).touch(mode=0o755)

    assert find_etcd_binary() == tmp_path / "etcd"
    monkeypatch.setenv("BLOCKFED_ETCD", str(tmp_path / "environment"))
    assert find_etcd_binary() == tmp_path / "environment"
    assert find_etcd_binary(tmp_path / "configured") == tmp_path / "configured"


def test_missing_executable_is_an_error(tmp_path, monkeypatch):
    monkeypatch.setenv("BLOCKFED_ETCD", str(tmp_path / "missing"))

    with pytest.raises(EtcdBinaryError, match=r"BLOCKFED_ETCD is .*missing"):
        find_etcd_binary()


def test_concurrent_callers_download_once(downloads):
    with ThreadPoolExecutor(8) as executor:
        (path,) = set(executor.map(find_etcd_binary, [None] * 8))

    assert (path.read_bytes(), len(downloads)) == (b"build", 1)


def test_damaged_cached_build_is_replaced():
    find_etcd_binary().write_bytes(b"damaged")

    assert find_etcd_binary().read_bytes() == b"build"


def test_download_with_wrong_digest_is_not_installed(tmp_path, monkeypatch):
    monkeypatch.setattr(binary, "PINNED_SHA256", "0" * 64)

    with pytest.raises(EtcdBinaryError, match="SHA-256"):
        find_etcd_binary()
    assert not list(tmp_path.glob("blockfed/etcd-*"))
