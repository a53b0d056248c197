import errno
import os
import queue
import threading

from blockfed.storage.files import sync_in_background


def test_sync_repeats_after_an_error_and_ends_with_its_block(tmp_path, monkeypatch):
    threads, path = queue.Queue(), tmp_path / "file"
    path.touch()

    def fail_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), path.stat()):
            threads.put(threading.current_thread())
            raise OSError(errno.EIO, "the disk has failed")

    monkeypatch.setattr(os, "fsync", fail_sync)
    with sync_in_background(path):
        (thread,) = {threads.get(timeout=60) for _ in range(2)}

    thread.join(60)
    assert not thread.is_alive()
