import errno
import sys
from unittest import mock

import pytest

from blockfed.model.record import compute_digest
from blockfed.server.replica.chunk_store import ChunkStore


def test_chunk_names_are_not_interned(tmp_path):
    """On Python 3.12 each interned name would stay in the replica's memory forever."""
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)

    with mock.patch.object(sys, "intern", wraps=sys.intern) as intern:
        store.write_chunk(digest, payload)
        assert store.read_chunk(digest) == payload
        store.remove_except(())

    assert store.list_digests() == []
    assert mock.call(digest) not in intern.call_args_list


def test_unreadable_chunk_counts_as_missing_but_is_kept(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)
    store.write_chunk(digest, payload)

    with mock.patch("builtins.open", side_effect=OSError(errno.EIO, "Input/output error")):
        assert store.read_chunk(digest) is None

    assert store.list_missing_digests([digest]) == [digest]
    assert store.read_chunk(digest) == payload
    assert store.list_missing_digests([digest]) == []


def test_verification_reads_the_disk_instead_of_the_page_cache(tmp_path):
    store, payload = ChunkStore(tmp_path), memoryview(b"chunk")
    digest = compute_digest(payload)
    store.write_chunk(digest, payload)

    with mock.patch("os.posix_fadvise") as advise:
        store.read_chunk(digest)
        assert advise.call_count == 0
        assert store.read_chunk(digest, bypass_cache=True) == payload
        assert advise.call_count == 2  # before the read, and after it


def test_failed_batch_of_small_chunks_leaves_no_file_and_can_be_repeated(tmp_path):
    store = ChunkStore(tmp_path)
    payloads = {compute_digest(content): memoryview(content) for content in (b"a", b"bb", b"ccc")}
    error = OSError(errno.ENOSPC, "no space")

    with mock.patch("os.fsync", side_effect=[None, error]), pytest.raises(OSError, match="space"):
        store.write_small_chunks(payloads)
    assert list(tmp_path.iterdir()) == []
    store.write_small_chunks(payloads)

    assert {digest: store.read_chunk(digest) for digest in store.list_digests()} == payloads
