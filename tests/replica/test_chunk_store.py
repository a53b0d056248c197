import sys
from unittest import mock

from blockfed.model.record import compute_digest
from blockfed.replica.chunk_store import ChunkStore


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
