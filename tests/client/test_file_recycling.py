import fcntl
import mmap
import os

import pytest

from blockfed.client.file_recycling import claim_spare_file, open_locked_file, recycle_file


@pytest.fixture
def path(tmp_path):
    (tmp_path / "old.chunks").write_bytes(b"old")
    return tmp_path / "old.chunks"


def test_unused_spare_is_claimed_once(path):
    open_locked_file(path, os.O_RDONLY)
    recycle_file(path)

    assert claim_spare_file(path.parent).read_bytes() == b"old"
    assert claim_spare_file(path.parent).read_bytes() == b""


def test_mapped_spare_is_not_claimed(path):
    file = open_locked_file(path, os.O_RDONLY)
    mapping = mmap.mmap(file.descriptor, 0, access=mmap.ACCESS_COPY)
    del file
    recycle_file(path)

    claim_spare_file(path.parent).write_bytes(b"new")

    assert mapping[:] == b"old"


def test_file_that_is_claimed_between_open_and_lock_is_not_returned(path, monkeypatch):
    def claim_and_lock(*arguments):
        monkeypatch.undo()
        recycle_file(path)
        claim_spare_file(path.parent).write_bytes(b"new")
        fcntl.flock(*arguments)

    monkeypatch.setattr(fcntl, "flock", claim_and_lock)

    with pytest.raises(FileNotFoundError):
        open_locked_file(path, os.O_RDONLY)
