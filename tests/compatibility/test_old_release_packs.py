"""What release 0.3.0 does to a newer replica's directory."""

import os
import subprocess
import sys

from blockfed.model.record import compute_digest
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.packs import PackItem
from blockfed.server.replica.record_store import RecordStore
from tests.compatibility.previous_release import write_previous_release

COMMIT = "81e6c34"  # of release 0.3.0
START_AND_SCRUB = """
import pathlib, sys
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.record_store import RecordStore

RecordStore(directory := pathlib.Path(sys.argv[1]))
chunks = ChunkStore(directory / "chunks")
for digest in chunks.list_digests():
    chunks.read_chunk(digest)
"""


def test_old_release_deletes_no_pack(tmp_path):
    environment = os.environ | {"PYTHONPATH": str(write_previous_release(tmp_path, COMMIT))}
    directory, content = tmp_path / "data", memoryview(b"chunk")
    RecordStore(directory)
    ChunkStore(directory / "chunks").write_pack([PackItem(compute_digest(content), content)])

    subprocess.run([sys.executable, "-c", START_AND_SCRUB, directory], env=environment)

    assert any(directory.glob("chunks/*.pack"))
