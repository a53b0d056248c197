"""The next command deletes the model-sized files that a killed one has left."""

import fcntl
import subprocess
import sys
import time

import pytest

from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import Declaration
from blockfed.site.submission.outbox import Outbox, OutboxRecord
from blockfed.storage.files import stage_file

KILLED_WRITER = """
import os, pathlib, sys
from blockfed.storage.files import stage_file
with stage_file(pathlib.Path(sys.argv[1])) as path:
    path.write_bytes(b"partial")
    os._exit(0)
"""


def test_write_deletes_a_killed_writers_directory_but_not_a_running_one(tmp_path):
    with stage_file(tmp_path / "running") as running_path:
        running_path.write_bytes(b"whole")
        subprocess.run([sys.executable, "-c", KILLED_WRITER, tmp_path / "killed"], check=True)
        with stage_file(tmp_path / "next") as path:
            path.touch()

    assert sorted(path.name for path in tmp_path.iterdir()) == ["next", "running"]


def test_outbox_keeps_one_spare_of_the_unfinished_drafts_of_dead_processes(tmp_path):
    for name in ("first.tmp", "second.tmp"):
        (tmp_path / name).write_bytes(b"partial")
    with (tmp_path / "running.tmp").open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        Outbox(tmp_path).load_entries()

    assert sorted(path.name for path in tmp_path.iterdir()) == ["running.tmp", "spare"]


@pytest.fixture(params=[-86_400, 86_400], ids=["server_ahead", "server_behind"])
def outbox_directory(request, tmp_path, monkeypatch):
    """An outbox on a file server whose clock differs from the local one by a day."""
    local_time = time.time() + request.param
    monkeypatch.setattr(time, "time", lambda: local_time)
    for name in ("outbox", "fallback-outbox"):
        (tmp_path / name).mkdir()
    return tmp_path / "outbox"


@pytest.mark.parametrize(
    ("chunks_name", "record_name"),
    [
        pytest.param("new.tmp", "new.draft", id="partial_record"),
        pytest.param("id.chunks", "new.draft", id="between_renames"),
        pytest.param("../fallback-outbox/id.chunks", "../fallback-outbox/id.json", id="fallback"),
    ],
)
def test_outbox_deletes_an_incomplete_update_once_it_is_unlocked(
    outbox_directory, chunks_name, record_name
):
    paths = outbox_directory / chunks_name, outbox_directory / record_name
    paths[1].write_text("{")
    with paths[0].open("wb") as file:
        if chunks_name.endswith(".tmp"):  # the other steps hold the outbox's own lock
            fcntl.flock(file, fcntl.LOCK_SH)
            Outbox(outbox_directory).load_entries()
            assert all(path.exists() for path in paths)

    assert Outbox(outbox_directory).load_entries() == []
    assert not any(path.exists() for path in paths)


def test_draft_is_recovered_after_a_failed_read(outbox_directory):
    (outbox_directory / "dead.tmp").touch()
    (draft_path := outbox_directory / "dead.draft").mkdir()  # its read raises OSError
    assert Outbox(outbox_directory).load_entries() == []
    base = VersionId(number=0, digest="0" * 64)
    declaration = Declaration(update_id="1" * 32, base=base, example_counts={"trunk": 1})
    draft_path.rmdir()
    draft_path.write_bytes(OutboxRecord(declaration=declaration, checksums={}).encode())

    (entry,) = Outbox(outbox_directory).load_entries()

    assert entry.declaration == declaration


def test_exit_of_a_forked_child_keeps_the_directory_of_its_parent(tmp_path):
    program = """
import os, pathlib, sys
from blockfed.storage.temporary_directory import create_temporary_directory

with create_temporary_directory(pathlib.Path(sys.argv[1])) as directory:
    if os.fork() == 0:
        sys.exit()
    os.wait()
    print(directory.exists())
"""
    command = [sys.executable, "-c", program, tmp_path]

    assert subprocess.run(command, capture_output=True, text=True).stdout == "True\n"
