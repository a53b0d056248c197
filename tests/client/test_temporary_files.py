"""The next command deletes the model-sized files that a killed one has left."""

import fcntl
import subprocess
import sys

from blockfed.site.outbox import Outbox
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
