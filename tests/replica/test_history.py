import asyncio
import errno
import gc
import gzip
import sys
import threading
from unittest.mock import AsyncMock

import pytest

from blockfed.model.ledger import Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import LIST_ANCESTORS, Chain
from blockfed.protocol.rpc import Address
from blockfed.server.coordinator.state.history import MissingRecordError, read_unless_lost
from blockfed.server.replica import record_store
from blockfed.server.replica.history import (
    MAX_CHAIN_LENGTH,
    RECENT_RECORD_COUNT,
    ForkedHistoryError,
    History,
)
from blockfed.server.replica.record_store import RecordStore


def build_chain(count, parent=None, created_at=0):
    records = []
    for _ in range(count):
        parent = VersionRecord.build(parent and parent.id, "0" * 64, {}, Ledger(), created_at)
        records.append(parent)
    return records


def create_store(directory, records=()):
    store = RecordStore(directory)
    for record in records:
        store.commit_record(record)
    return store


class PeerNetwork:
    """Answers from one store for each peer. `alter_reply` may change a reply or raise."""

    def __init__(self, *stores, alter_reply=lambda records: records):
        self.peers = [Address(node=f"peer-{i}", host="", port=1) for i in range(len(stores))]
        self.call_count = 0
        self._histories = [History(store, self, []) for store in stores]
        self._alter_reply = alter_reply

    async def call(self, address, endpoint, request, _timeout):
        self.call_count += 1
        history = self._histories[self.peers.index(address)]
        if endpoint is LIST_ANCESTORS:
            return history.list_ancestors(request.newest, request.max_count)
        records = await history.serve_chain(request)
        return Chain(records=self._alter_reply(records))


async def prepare_vote(store, network, latest, retained_numbers=()):
    history = History(store, network, network.peers)
    await history.load_chain(latest.id)
    await history.save_records(retained_numbers)
    return history


def catch_up(store, network, latest):
    async def load_and_save():
        history = await prepare_vote(store, network, latest)
        await history.save_old_records()
        assert history.has_old_records

    asyncio.run(load_and_save())


def assert_stored(store, records):
    assert store.list_committed_versions() == [record.id for record in records]
    assert all(store.read_record(record.id) for record in records)


RECORDS = build_chain(3 * MAX_CHAIN_LENGTH)


@pytest.mark.parametrize(
    ("stored_records", "call_count"),
    [([], 5), (RECORDS[:-5], 2), (RECORDS[:10] + RECORDS[20:], 3), (RECORDS, 0)],
    ids=["empty", "old", "gap", "complete"],
)
def test_replica_copies_missing_records_in_batches(tmp_path, stored_records, call_count):
    network = PeerNetwork(create_store(tmp_path / "peer", RECORDS))
    store = create_store(tmp_path / "own", stored_records)

    catch_up(store, network, RECORDS[-1])

    assert_stored(store, RECORDS)
    assert network.call_count == call_count


def test_peers_with_different_gaps_supply_the_whole_chain(tmp_path):
    first = create_store(tmp_path / "first", RECORDS[:30] + RECORDS[40:])
    second = create_store(tmp_path / "second", RECORDS[20:100])
    store = create_store(tmp_path / "own")

    catch_up(store, PeerNetwork(first, second), RECORDS[-1])

    assert_stored(store, RECORDS)


def test_records_after_a_wrong_ancestor_are_ignored(tmp_path):
    wrong_record = build_chain(1, RECORDS[4], created_at=1)[0]
    network = PeerNetwork(
        create_store(tmp_path / "peer", RECORDS[:9]),
        alter_reply=lambda records: [*records[:2], wrong_record, *records[3:]],
    )
    store = create_store(tmp_path / "own")

    catch_up(store, network, RECORDS[8])

    assert_stored(store, RECORDS[:9])


def test_interrupted_load_continues_where_it_stopped(tmp_path):
    def fail_third_call(records):
        if network.call_count == 3:
            raise RequestError(ErrorCode.UNREACHABLE, "the peer restarted")
        return records

    async def load_twice():
        with pytest.raises(RequestError, match="no reachable replica"):
            await history.load_chain(RECORDS[-1].id)
        await history.load_chain(RECORDS[-1].id)

    network = PeerNetwork(create_store(tmp_path / "peer", RECORDS), alter_reply=fail_third_call)
    history = History(create_store(tmp_path / "own"), network, network.peers)

    history._load_digests = AsyncMock(return_value=False)  # no peer lists the ancestors

    asyncio.run(load_twice())

    assert history.get_digest(0) == RECORDS[0].digest
    assert network.call_count == 4


def test_disk_of_another_history_is_refused_and_unchanged(tmp_path):
    forked_records = RECORDS[:5] + build_chain(3, RECORDS[4], created_at=1)
    store = create_store(tmp_path / "own", forked_records)
    network = PeerNetwork(create_store(tmp_path / "peer", RECORDS))

    with pytest.raises(ForkedHistoryError, match="version 7"):
        asyncio.run(prepare_vote(store, network, RECORDS[-1]))

    assert_stored(store, forked_records)


def test_chain_ends_at_the_size_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(record_store, "MAX_CHAIN_BYTES", 1)

    records = create_store(tmp_path, RECORDS[:3]).read_chain(RECORDS[2].id, max_count=3)

    assert [record.id for record in records] == [RECORDS[2].id]


def test_corrupt_candidate_is_not_committed(tmp_path):
    store = create_store(tmp_path / "own")
    store.write_candidate(RECORDS[0])
    next((tmp_path / "own" / "candidates").glob("0*")).write_text("corrupt")

    catch_up(store, PeerNetwork(create_store(tmp_path / "peer", RECORDS[:1])), RECORDS[0])

    assert_stored(store, RECORDS[:1])


@pytest.mark.parametrize("version_count", [100, 400])
def test_vote_needs_the_same_calls_for_any_history_and_a_restart_resumes(tmp_path, version_count):
    records, store = build_chain(version_count), create_store(tmp_path / "own")
    network = PeerNetwork(create_store(tmp_path / "peer", records))

    history = asyncio.run(prepare_vote(store, network, records[-1], retained_numbers=[7]))

    assert network.call_count == 4
    assert [history.get_digest(n) for n in range(version_count)] == [r.digest for r in records]
    assert not history.has_old_records
    assert_stored(store, [records[7], *records[-RECENT_RECORD_COUNT:]])
    catch_up(store, network, records[-1])
    assert_stored(store, records)


def test_chain_corrects_a_wrong_digest_in_a_peers_list(tmp_path):
    wrong_record = build_chain(1, RECORDS[4], created_at=1)[0]
    first = create_store(tmp_path / "first", [*RECORDS[:5], wrong_record, *RECORDS[6:]])
    network = PeerNetwork(first, create_store(tmp_path / "second", RECORDS[:6]))
    store = create_store(tmp_path / "own")

    catch_up(store, network, RECORDS[-1])

    assert_stored(store, RECORDS)


def test_record_that_no_peer_has_blocks_neither_a_vote_nor_older_records(tmp_path):
    network = PeerNetwork(create_store(tmp_path / "peer", RECORDS))
    next((tmp_path / "peer" / "versions").glob("00000020-*")).write_text("corrupt")
    store = create_store(tmp_path / "own")

    async def copy_records():
        history = await prepare_vote(store, network, RECORDS[-1])
        with pytest.raises(RequestError, match="record of version 20"):
            await history.save_old_records()
        assert not history.has_old_records

    asyncio.run(copy_records())

    assert_stored(store, RECORDS[:20] + RECORDS[21:])


def compress_old_records(store):
    async def compress_records():
        history = History(store, PeerNetwork(), [])
        for number in range(history.highest_number + 1):
            await history.compress_old_record(number)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(record_store, "MIN_COMPRESSED_RECORD_BYTES", 0)
        asyncio.run(compress_records())


def test_old_records_are_compressed_and_still_served(tmp_path):
    records = RECORDS[: RECENT_RECORD_COUNT + 3]
    peer_store, store = create_store(tmp_path / "peer", records), create_store(tmp_path / "own")

    compress_old_records(peer_store)

    suffixes = [path.suffix for path in sorted((tmp_path / "peer" / "versions").iterdir())]
    assert suffixes == [".gz"] * 3 + [".jsonl"] * (len(records) - 3)
    catch_up(store, PeerNetwork(peer_store), records[-1])
    assert_stored(store, records)


def test_failed_or_interrupted_compression_loses_no_record(tmp_path, monkeypatch):
    def raise_disk_error(*arguments):
        raise OSError(errno.EIO, "the disk has failed")

    records = RECORDS[: RECENT_RECORD_COUNT + 1]
    store = create_store(tmp_path, records)
    for module, name, replacement in [
        (record_store, "replace_file", raise_disk_error),
        (record_store, "sync_directory", raise_disk_error),
        (gzip, "compress", lambda *arguments: b"corrupt"),
    ]:
        with monkeypatch.context() as patch:
            patch.setattr(module, name, replacement)
            compress_old_records(store)
        assert len(list((tmp_path / "versions").glob("*.jsonl"))) == len(records)
        assert_stored(store, records)


def test_corrupt_compressed_record_is_detected_and_replaced(tmp_path):
    records = RECORDS[: RECENT_RECORD_COUNT + 1]
    store = create_store(tmp_path, records)
    compress_old_records(store)
    (path,) = (tmp_path / "versions").glob("*.gz")
    content = path.read_bytes()

    for corrupt_content in (b"", b"corrupt", content[:-9], content[:10] + b"\xff" + content[11:]):
        path.write_bytes(corrupt_content)
        assert store.read_record(records[0].id) is None
    store.commit_record(records[0])
    compress_old_records(store)

    assert list((tmp_path / "versions").glob("00000000-*")) == [path]
    assert_stored(store, records)


def test_history_keeps_under_100_bytes_for_each_version(tmp_path):
    version_count, record = 3000, None
    history = History(create_store(tmp_path), None, [])

    async def append_records(count):
        nonlocal record
        for _ in range(count):
            (record,) = build_chain(1, record)
            history.append_record(record)
            await history.load_chain(record.id)

    def measure_history_bytes():
        objects, pending_objects = {}, [history]
        while pending_objects:
            value = pending_objects.pop()
            if id(value) not in objects and not callable(value):
                objects[id(value)] = value
                pending_objects += gc.get_referents(value)
        return sum(map(sys.getsizeof, objects.values()))

    asyncio.run(append_records(RECENT_RECORD_COUNT))
    initial_bytes = measure_history_bytes()
    asyncio.run(append_records(version_count))

    assert 30 < (measure_history_bytes() - initial_bytes) / version_count < 100


@pytest.mark.parametrize("is_disk_empty", [False, True], ids=["same disk", "empty disk"])
@pytest.mark.parametrize("is_deleted", [False, True], ids=["corrupt", "deleted"])
@pytest.mark.parametrize("lost_numbers", [[7], [150], [150, 151]], ids=str)
def test_vote_continues_without_a_record_that_every_replica_has_lost(
    tmp_path, lost_numbers, is_deleted, is_disk_empty
):
    for name in ("peer", "own"):
        create_store(tmp_path / name, [] if name == "own" and is_disk_empty else RECORDS)
        for path in (tmp_path / name / "versions").iterdir():
            if int(path.name[:8]) in lost_numbers:
                path.unlink() if is_deleted else path.write_text("corrupt")
    network = PeerNetwork(RecordStore(tmp_path / "peer"))

    async def prepare_votes():
        await network._histories[0].load_chain(RECORDS[-1].id)
        history = await prepare_vote(RecordStore(tmp_path / "own"), network, RECORDS[-1])
        for number in lost_numbers:
            assert not await history.verify_record(number)
        assert await history.save_records([7]) == lost_numbers[::-1]
        assert await history.read_version(6) == RECORDS[6]
        assert await history.read_version(149) == RECORDS[149]
        assert await read_unless_lost(history, lost_numbers[0]) is None

    asyncio.run(prepare_votes())


@pytest.mark.parametrize("silent_count", [1, 2])
def test_record_is_not_lost_while_a_peer_is_silent(tmp_path, silent_count):
    def fail_calls(records):
        if network.call_count <= silent_count:
            raise RequestError(ErrorCode.UNREACHABLE, "the peer is down")
        return records

    stores = [create_store(tmp_path / name, RECORDS[:3]) for name in "abc"]
    for path in tmp_path.glob("*/versions/00000001-*"):
        path.write_text("corrupt")
    network = PeerNetwork(*stores[1:], alter_reply=fail_calls)

    with pytest.raises(RequestError, match="unavailable: no reachable replica") as error:
        asyncio.run(read_unless_lost(History(stores[0], network, network.peers), 1))

    assert isinstance(error.value, MissingRecordError) == (silent_count == 1)


@pytest.mark.parametrize("name", ["own", "peer"])
def test_record_is_not_lost_while_it_has_a_read_error(tmp_path, name):
    own, *peers = (create_store(tmp_path / n, RECORDS[:3]) for n in ("own", "peer", "other"))
    network = PeerNetwork(*peers)
    history = History(own, network, network.peers)
    (path,) = tmp_path.glob(f"{name}/versions/00000001-*")
    for copy in tmp_path.glob("*/versions/00000001-*"):
        copy.unlink()
    path.mkdir()  # each read raises an OSError

    with pytest.raises(MissingRecordError, match="unavailable"):
        asyncio.run(read_unless_lost(history, 1))

    path.rmdir()
    assert asyncio.run(read_unless_lost(history, 1)) is None


def test_peer_supplies_a_record_while_the_disk_blocks(tmp_path, monkeypatch):
    network = PeerNetwork(create_store(tmp_path / "peer", RECORDS[:3]))
    store, is_released = create_store(tmp_path / "own", RECORDS[:3]), threading.Event()
    history = History(store, network, network.peers)
    monkeypatch.setattr(store, "read_chain", lambda *_: is_released.wait() and [])
    monkeypatch.setattr("blockfed.server.replica.history.DISK_TIMEOUT_SECONDS", 0.01)

    async def read_records():
        try:
            async with asyncio.timeout(30):
                return [await history.read_version(number) for number in range(3)]
        finally:
            is_released.set()

    assert asyncio.run(read_records()) == RECORDS[:3]
