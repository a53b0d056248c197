"""A replica's chunks on several disks."""

import errno
import os
import shutil
from types import SimpleNamespace

import pytest

from blockfed.model.record import compute_digest
from blockfed.server.replica import chunk_directories
from blockfed.server.replica.chunk_store import ChunkStore
from tests.replica.storage_harness import Model, Storage, build_storage


def add_disk(directory, name):
    (disk := directory.parent / f"{directory.name}-{name}-disk").mkdir()
    (directory / name).symlink_to(disk)
    return disk


def test_versions_spread_over_an_added_disk_and_stay_whole(tmp_path):
    directory, model = tmp_path / "data", Model("int4")
    build_storage(directory, model, 3)
    old_names, disk = set(os.listdir(directory / "chunks")), add_disk(directory, "chunks-2")

    storage = Storage(directory, model)
    assert storage.maintain_disk(model.records[-1]) == []
    assert storage.requested_digests == []
    storage.assert_complete()
    for _ in range(12):
        storage.commit_version(model.advance_blocks(), recent_count=1)
        storage.assert_complete()

    first_names, second_names = set(os.listdir(directory / "chunks")), set(os.listdir(disk))
    assert min(len(first_names), len(second_names)) >= 3
    assert first_names.isdisjoint(second_names | old_names)


def test_removed_disk_is_replaced_from_a_peer(tmp_path):
    directory, model = tmp_path / "data", Model("int4")
    directory.mkdir()
    disk = add_disk(directory, "chunks-2")
    build_storage(directory, model, 4)
    shutil.rmtree(disk)

    storage = Storage(directory, model, build_storage(tmp_path / "peer", model, 4))

    assert storage.maintain_disk(model.records[-1]) == []
    assert storage.requested_digests
    storage.assert_complete()


def test_every_disk_is_synced_and_keeps_the_reserve(tmp_path, monkeypatch):
    (directory := tmp_path / "data").mkdir()
    (add_disk(directory, "chunks-2") / "interrupted.tmp").touch()
    store, synced_paths = ChunkStore(directory / "chunks", keeps_reserve=True), []
    monkeypatch.setattr(chunk_directories, "sync_directory", synced_paths.append)
    monkeypatch.setattr(
        shutil,
        "disk_usage",
        lambda path: SimpleNamespace(total=1000, free=10 if path.name == "chunks-2" else 900),
    )

    store.sync_chunks()

    assert [path.name for path in synced_paths] == ["chunks", "chunks-2"]
    assert os.listdir(directory / "chunks-2") == []
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        store.write_chunk(compute_digest(b"a"), memoryview(b"a"))
