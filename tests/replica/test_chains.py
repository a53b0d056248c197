"""Versions that a replica stores as steps: their cost, and crashes, damage and full disks."""

import errno
import itertools
import os
import shutil
import threading
from unittest import mock

import numpy as np
import pytest

from blockfed.codec.kernels import HAS_LOSSLESS_EXTENSION, view_bytes
from blockfed.model.codec import Encoding
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import RequestError
from blockfed.server.replica.chunk_store import ChunkStore, DiskCheck
from blockfed.server.replica.packs import PackItem, StepLink
from blockfed.storage import direct_io
from blockfed.testing.faults.disks import corrupt_file
from tests.replica.storage_harness import Model, Storage, build_storage

pytestmark = pytest.mark.skipif(not HAS_LOSSLESS_EXTENSION, reason="no C extension")

DAMAGES = {
    "base": lambda directory, chain: corrupt_file(directory / chain[0].file_name, chain[0].offset),
    "step": lambda directory, chain: corrupt_file(
        directory / chain[1].file_name, chain[1].offset + 2
    ),
    "index": lambda directory, chain: corrupt_file(directory / chain[1].file_name, 40),
    "entry count": lambda directory, chain: corrupt_file(directory / chain[1].file_name, 35),
    "truncated pack": lambda directory, chain: os.truncate(
        directory / chain[1].file_name, chain[1].offset + 1
    ),
    "truncated base": lambda directory, chain: os.truncate(directory / chain[0].file_name, 3),
    "deleted pack": lambda directory, chain: (directory / chain[1].file_name).unlink(),
    "deleted base": lambda directory, chain: (directory / chain[0].file_name).unlink(),
}
CHUNK_SIZES = pytest.mark.parametrize("chunk_bytes", [4096, 64 << 10])


def find_longest_chain(storage):
    return max(
        map(storage.chunks.find_chain, sorted(storage.model.records[-1].chunk_digests)), key=len
    )


@pytest.mark.parametrize(
    ("encoding", "chunk_bytes", "max_written", "max_disk", "max_step_count"),
    [
        ("int4", 64 << 10, 0.3, 5.5, 6),
        ("int4", 16 << 10, 0.35, 6, 6),
        ("lossless", 64 << 10, 1.6, 6.1, 1),
    ],
)
def test_writes_disk_space_and_chains_are_bounded(
    tmp_path, encoding, chunk_bytes, max_written, max_disk, max_step_count
):
    """The limits are in models. A day has 20 versions, two days are kept, and `rare` pauses."""
    storage = build_storage(tmp_path, model := Model(encoding, chunk_bytes), 1)
    file_sizes, disk_sizes = {}, []

    for number in range(1, 71):
        record = model.advance_blocks(["common"] if 30 <= number < 45 else ["common", "rare"])
        storage.commit_version(record, archived_numbers=range(0, number + 1, 20)[-2:])
        file_sizes |= storage.list_file_sizes()
        disk_sizes.append(sum(storage.list_file_sizes().values()))
        assert len(find_longest_chain(storage)) <= 1 + max_step_count
        if number % 10 == 0:
            storage.assert_complete()

    assert sum(file_sizes.values()) <= (1 + 70 * max_written) * model.layout.size
    assert max(disk_sizes) <= max_disk * model.layout.size


def test_vote_writes_one_pack_and_defers_the_snapshots(tmp_path):
    storage = build_storage(tmp_path, model := Model("int8"), 4)
    names = storage.list_file_sizes().keys()

    storage.store_candidate(record := model.advance_blocks())
    (pack_name,) = storage.list_file_sizes().keys() - names
    storage.assert_complete()
    storage.maintain_disk(record)

    assert pack_name.endswith(".pack")
    assert len(storage.list_file_sizes().keys() & record.chunk_digests) in (4, 5)  # a third of 14


def test_vote_writes_the_snapshots_that_are_overdue(tmp_path):
    storage = build_storage(tmp_path, model := Model("int8"), 1)

    for _ in range(9):
        storage.store_candidate(model.advance_blocks())
        assert len(find_longest_chain(storage)) <= 4


def test_version_that_is_overtaken_before_its_snapshots_still_gets_them(tmp_path):
    storage = build_storage(tmp_path, model := Model("lossless"), 1)

    storage.store_candidate(model.advance_blocks())
    storage.commit_version(model.advance_blocks(), recent_count=2)

    assert storage.list_file_sizes().keys() == storage.required_digests


def test_archived_version_keeps_no_steps(tmp_path):
    storage = build_storage(tmp_path, model := Model("int4"), 9)
    archived = model.records[-1]

    for _ in range(8):
        storage.commit_version(model.advance_blocks(), 1, [archived.manifest.number])

    assert storage.list_file_sizes().keys() >= archived.chunk_digests
    assert sum(name.endswith(".pack") for name in storage.list_file_sizes()) == 7


def test_pack_that_a_held_block_keeps_is_compacted(tmp_path):
    store = ChunkStore(tmp_path)
    items = [PackItem(compute_digest(c), memoryview(c)) for c in (b"a" * 999, b"b" * 2000)]
    store.write_pack(items)
    store.remove_except([items[0].digest])
    (path,) = tmp_path.iterdir()

    store.compact_packs(8)
    assert path.exists()
    assert store.read_chunk(items[1].digest) is None
    store.compact_packs(1)

    assert ChunkStore(tmp_path).list_digests() == {items[0].digest}
    assert store.read_chunk(items[0].digest) == items[0].content


def test_empty_replica_needs_little_more_disk_than_its_peer(tmp_path):
    peer = build_storage(tmp_path / "peer", model := Model("int4"), 1)
    for _ in range(24):
        peer.commit_version(model.advance_blocks(), recent_count=20)
    storage = Storage(tmp_path / "empty", model, peer)

    assert storage.maintain_disk(model.records[-1], recent_count=20) == []

    storage.assert_complete()
    peer_bytes, own_bytes = (sum(s.list_file_sizes().values()) for s in (peer, storage))
    assert own_bytes <= peer_bytes + 1.2 * model.layout.size


@CHUNK_SIZES
@pytest.mark.parametrize("candidate", ["advanced", "held", "voted early"])
@pytest.mark.parametrize("damage", DAMAGES)
def test_vote_repairs_a_damaged_chain_or_fails(tmp_path, damage, candidate, chunk_bytes):
    storage = build_storage(tmp_path, model := Model("int4", chunk_bytes, 2), 3)
    chain = find_longest_chain(storage)
    record = model.advance_blocks(() if candidate == "held" else ("common", "rare"))
    if candidate == "voted early":
        storage.store_candidate(record, is_early=True)
    DAMAGES[damage](storage.chunks.directory, chain)
    storage.required_digests = set()

    steps = {d: content for d, content in model.contents.items() if len(content) < chunk_bytes}
    with (
        mock.patch.object(model, "contents", steps),
        pytest.raises(RequestError, match="no source"),
    ):
        storage.store_candidate(record)
    storage.store_candidate(record)

    storage.assert_complete()


def test_vote_verifies_the_optimizer_state_of_a_held_block(tmp_path):
    storage = build_storage(tmp_path, model := Model("int4", has_optimizer=True), 2)
    (digest,) = model.records[-1].manifest.blocks["rare"].chunks[0].optimizer_digests
    corrupt_file(storage.chunks.directory / digest, 0)

    storage.store_candidate(model.advance_blocks(["common"]))

    storage.assert_complete()


@CHUNK_SIZES
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
def test_scrub_finds_damage_that_a_peer_repairs(tmp_path, damage, is_restarted, chunk_bytes):
    peer = build_storage(tmp_path / "peer", model := Model("int4", chunk_bytes, 2), 7)
    storage = build_storage(tmp_path / "own", model, 7, peer=peer)
    chain = find_longest_chain(storage)
    assert chain[0].digest not in storage.required_digests  # so no peer is asked for this base
    DAMAGES[damage](storage.chunks.directory, chain)
    if is_restarted:
        storage = Storage(storage.directory, model, peer)

    for name in storage.chunks.list_file_names():
        storage.chunks.verify_file(name)
    assert storage.maintain_disk(model.records[-1]) == []

    storage.assert_complete()
    chunks = ChunkStore(storage.chunks.directory)
    assert sum(map(chunks.verify_file, chunks.list_file_names())) > 0
    assert chunks.corrupt_count == 0


@CHUNK_SIZES
@pytest.mark.parametrize("link_indexes", list(itertools.permutations([0, 1, 2, -1], 2)), ids=str)
def test_replicas_combine_the_intact_parts_of_a_chain(tmp_path, link_indexes, chunk_bytes):
    model = Model("int4", chunk_bytes, 2)
    storages = [build_storage(tmp_path / name, model, 7) for name in "abc"]
    for storage, index in zip(storages, link_indexes, strict=False):
        link = find_longest_chain(storage)[index]
        corrupt_file(storage.chunks.directory / link.file_name, link.offset + 2)
        for name in storage.chunks.list_file_names():
            storage.chunks.verify_file(name)
        assert storage.maintain_disk(model.records[-1])  # it collects garbage without a peer
    first, second, intact = storages
    first.peer, second.peer = second, first

    for storage in (first, second) * 3:
        storage.maintain_disk(model.records[-1])

    for _ in range(8):
        record = model.advance_blocks()
        for storage in storages:
            storage.assert_complete()
            storage.commit_version(record)
    assert first.chunks.list_digests() == second.chunks.list_digests()
    assert first.chunks.list_digests() == intact.chunks.list_digests()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_unreadable_pack_loses_nothing(tmp_path, is_restarted):
    storage = build_storage(tmp_path, model := Model("int4"), 7)
    path = storage.chunks.directory / find_longest_chain(storage)[1].file_name
    moved_path = path.rename(tmp_path / "moved")
    path.mkdir()  # which fails every read
    if is_restarted:
        storage = Storage(tmp_path, model)

    storage.chunks.verify_file(path.name)
    assert storage.maintain_disk(model.records[-1]) == [6, 5, 4, 3]
    path.rmdir()
    moved_path.rename(path)
    storage.chunks.verify_file(path.name)

    assert storage.maintain_disk(model.records[-1]) == []
    storage.assert_complete()


@CHUNK_SIZES
@pytest.mark.parametrize("encoding", ["lossless", "int8"])
def test_crash_after_any_change_of_a_file_loses_no_version(tmp_path, encoding, chunk_bytes):
    model = Model(encoding, chunk_bytes, 2, has_optimizer=True)
    storage, images, lock = build_storage(tmp_path / "data", model, 1), {}, threading.Lock()

    def copy_disk_after(change_file):
        def change_and_copy(*paths):
            with lock:
                change_file(*paths)
                image = tmp_path / str(len(images))
                ignore = shutil.ignore_patterns("*.tmp")
                shutil.copytree(storage.chunks.directory, image, False, ignore, os.link)
                images[image] = storage.required_digests

        return change_and_copy

    hooks = {name: copy_disk_after(getattr(os, name)) for name in ("replace", "unlink")}
    with mock.patch.multiple(os, **hooks):
        for number in range(1, 15):
            record = model.advance_blocks(["common", "rare"] if number < 3 else ["common"])
            storage.commit_version(record, recent_count=2, archived_numbers=[1])

    assert len(images) > 50
    for image, digests in images.items():
        chunks = ChunkStore(image)
        assert all(chunks.read_chunk(digest) is not None for digest in digests)


@CHUNK_SIZES
def test_disk_that_fills_at_any_write_loses_no_version(tmp_path, chunk_bytes):
    storage = build_storage(tmp_path, model := Model("int8", chunk_bytes, 2, True), 3)
    error = OSError(errno.ENOSPC, "No space left on device")

    for sync_count in itertools.count():
        record = model.advance_blocks()
        outcomes = itertools.chain([None] * sync_count, itertools.repeat(error))
        try:
            with mock.patch.object(os, "fsync", side_effect=outcomes):
                storage.commit_version(record)
            break
        except OSError:
            storage.assert_complete()
        storage.commit_version(record)
        storage.assert_complete()
        assert not list(storage.chunks.directory.glob("*.tmp"))

    assert sync_count > 4


def test_steps_that_form_a_cycle_need_a_whole_chunk(tmp_path):
    store = ChunkStore(tmp_path)
    contents = [view_bytes(np.full(4, value, np.float32)) for value in (2, 3, 1, -1)]
    low, high, increment, decrement = map(compute_digest, contents)
    store.write_chunk(low, contents[0])
    store.write_pack([PackItem(increment, contents[2], StepLink(Encoding.FLOAT32, low, high))])
    store.write_pack([PackItem(decrement, contents[3], StepLink(Encoding.FLOAT32, high, low))])
    assert store.read_chunk(high) == contents[1]

    (tmp_path / low).unlink()
    store.remove_except([high])

    assert store.list_missing_digests([low, high]) == sorted([low, high])
    assert store.read_chunk(high) is None


@pytest.mark.parametrize(("damage", "number"), [("base", 0), ("deleted base", 0), ("index", 1)])
def test_chain_continues_from_a_revision_in_a_backup(tmp_path, damage, number):
    storage = build_storage(tmp_path, model := Model("int4", chunk_count=2), 4)
    DAMAGES[damage](storage.chunks.directory, find_longest_chain(storage))
    backup = ChunkStore(tmp_path / "backup")
    for digest in model.records[number].chunk_digests:
        backup.write_chunk(digest, model.contents[digest])
    survivor = ChunkStore(storage.chunks.directory, is_read_only=True)
    digests = model.records[-1].chunk_digests
    assert not all(map(survivor.read_chain, digests))

    survivor.add_backup(backup)

    assert digests <= survivor.list_digests()
    assert all(len(survivor.read_chain(digest)) == 4 - number for digest in digests)


@pytest.mark.skipif(not direct_io.IS_NATIVE, reason="no C extension")
@pytest.mark.parametrize("damage", DAMAGES)
def test_chain_is_read_in_one_call_that_misses_no_damage(tmp_path, damage):
    storage = build_storage(tmp_path, model := Model("int4", 64 << 10), 1)
    for _ in range(3):
        storage.commit_version(model.advance_blocks(["common", "rare"]))
    store, chain, check = storage.chunks, find_longest_chain(storage), DiskCheck()
    expected = store.read_chunk(digest := chain[-1].link.result_digest, check)

    with mock.patch("os.open", side_effect=AssertionError):
        assert compute_digest(store.read_chunk(digest, check)) == compute_digest(expected) == digest
    DAMAGES[damage](store.directory, chain)

    assert (
        store.read_chunk(digest, DiskCheck() if damage in ("index", "entry count") else check)
        is None
    )
    assert store.list_missing_digests([digest]) == [digest]


def write_sparse_pack(store, dead_bytes):
    """Return the pack's live item."""
    items = [PackItem(compute_digest(c), memoryview(c)) for c in (b"a" * 999, bytes(dead_bytes))]
    store.write_pack(items)
    store.remove_except([items[0].digest])
    return items[0]


@pytest.mark.parametrize(("dead_bytes", "free_bytes"), [(5000, 0), (50_000, 10**9)])
def test_full_disk_or_almost_dead_pack_is_compacted_at_once(tmp_path, dead_bytes, free_bytes):
    store = ChunkStore(tmp_path, keeps_reserve=True)
    item = write_sparse_pack(store, dead_bytes)

    with mock.patch("shutil.disk_usage", return_value=mock.Mock(free=free_bytes, total=10**9)):
        store.compact_packs(0)

    (path,) = tmp_path.iterdir()
    assert path.stat().st_size < 2000
    assert ChunkStore(tmp_path).read_chunk(item.digest) == item.content


def test_unreadable_pack_and_a_step_that_no_replica_has_stop_no_deletion(tmp_path):
    storage = build_storage(tmp_path, model := Model("int8"), 1)
    (storage.chunks.directory / "unreadable.pack").mkdir()  # which fails every read
    storage = Storage(tmp_path, model)
    storage.commit_version(model.advance_blocks())
    blocks = dict(model.advance_blocks(["common"]).manifest.blocks)
    storage.commit_version(model.records[-1])
    chunk, *others = blocks["rare"].chunks
    lost_step = chunk.steps[0].replace(digest="1" * 64, base_digest="2" * 64)
    chunks = (chunk.replace(steps=(lost_step, *chunk.steps)), *others)
    model.add_version(blocks | {"rare": blocks["rare"].replace(chunks=chunks)})
    storage.chunks.write_chunk(garbage_digest := compute_digest(b"x"), memoryview(b"x"))

    storage.maintain_disk(model.records[-1])

    assert garbage_digest not in storage.list_file_sizes()
    storage.assert_complete()
