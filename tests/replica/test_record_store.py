import asyncio
import errno
import os
import sys
from unittest import mock

from blockfed.model.ledger import Ledger
from blockfed.model.version import VersionRecord
from blockfed.server.replica.history import History
from blockfed.server.replica.record_store import RecordStore
from tests.replica.page_cache import corrupt_behind_cache

RECORD = VersionRecord.build(None, "0" * 64, {}, Ledger(), 0)


def test_record_names_are_not_interned(tmp_path):
    """Interning a name for each version made a replica's heap grow in steps of 1.9 MB."""
    store = RecordStore(tmp_path)

    with mock.patch.object(sys, "intern", wraps=sys.intern) as intern:
        store.commit_record(RECORD)
        store.write_candidate(RECORD)
        store.remove_candidates(0)
        assert store.read_record(RECORD.id).id == RECORD.id
        assert store.list_committed_versions() == [RECORD.id]

    assert RECORD.digest not in str(intern.call_args_list)
    assert not any(path.is_file() for path in (tmp_path / "candidates").iterdir())


def test_unreadable_record_counts_as_corrupt(tmp_path):
    store = RecordStore(tmp_path)
    store.commit_record(RECORD)

    with mock.patch("builtins.open", side_effect=OSError(errno.EIO, "Input/output error")):
        assert store.read_record(RECORD.id) is None


def test_records_of_a_killed_process_are_durable_before_they_count_as_saved(tmp_path):
    with mock.patch("blockfed.server.replica.record_store.sync_directory") as sync_directory:
        RecordStore(tmp_path)

    assert mock.call(tmp_path / "versions") in sync_directory.call_args_list


def test_commit_succeeds_if_a_cancelled_vote_moves_the_candidate_first(tmp_path):
    store, replace = RecordStore(tmp_path), os.replace
    store.write_candidate(RECORD)

    def replace_after_another_thread(source, destination):
        if os.path.dirname(source) == str(tmp_path / "candidates"):
            replace(source, destination)
        replace(source, destination)

    with mock.patch("os.replace", replace_after_another_thread):
        store.commit_record(RECORD)

    assert store.list_committed_versions() == [RECORD.id]
    assert store.read_record(RECORD.id).digest == RECORD.digest


def test_verification_reads_the_disk(tmp_path, monkeypatch):
    store = RecordStore(tmp_path)
    store.commit_record(RECORD)
    history = History(store, None, [])
    assert asyncio.run(history.verify_record(0))

    corrupt_behind_cache(monkeypatch, next(tmp_path.glob("versions/*")))

    assert not asyncio.run(history.verify_record(0))
