"""The files of a site's outbox and cache."""

import errno
import multiprocessing
import os
import signal
import threading
import time

import numpy as np
import pytest

from blockfed import Client
from blockfed.site.submission.outbox import Outbox
from tests.cluster.federation import TIMEOUT, add_noise


def test_update_is_not_counted_if_its_sync_fails_after_the_upload(federation, monkeypatch):
    [client], is_uploaded = federation.add_clients(1), threading.Event()
    base = client.fetch_version(timeout=TIMEOUT)
    arguments = base, add_noise(base, 0), {"fusion": 1}

    def fail_after_upload(*_):
        assert is_uploaded.wait(TIMEOUT)
        time.sleep(0.5)  # long enough for a premature completion to be accepted
        raise OSError(errno.EIO, "sync failed")

    def record_progress(sent_bytes, total_bytes):
        if sent_bytes == total_bytes:
            is_uploaded.set()

    with monkeypatch.context() as patch:
        patch.setattr(Outbox, "store_entry", fail_after_upload)
        with pytest.raises(OSError, match="sync failed"):
            client.submit_update(*arguments, timeout=TIMEOUT, on_progress=record_progress)
    number = federation.close_round()
    submission = client.submit_update(*arguments, timeout=TIMEOUT)
    federation.close_round()

    assert submission.wait(TIMEOUT).version_number == number + 1


def test_rounds_reuse_the_outbox_file(federation):
    [client], inodes = federation.add_clients(1), []
    version = client.fetch_version(timeout=TIMEOUT)
    for seed in range(4):
        submission = client.submit_update(
            version, add_noise(version, seed), {"fusion": 1}, timeout=TIMEOUT
        )
        paths = sorted(client.directory.glob("outbox/*.chunks"))
        for index, path in enumerate(paths):  # a deleted file's inode number could be used again
            (client.directory / f"link-{seed}-{index}").hardlink_to(path)
        inodes.append([path.stat().st_ino for path in paths])
        federation.close_round()
        version = client.fetch_version(submission.wait(TIMEOUT).version_number, timeout=TIMEOUT)

    assert len(inodes[0]) == 1
    assert inodes == [inodes[0]] * 4


def test_tensors_keep_their_values_after_later_fetches(federation):
    clients = federation.add_clients(3)
    tensor = clients[0].fetch_version(timeout=TIMEOUT).tensors["fusion.weight"]
    expected = tensor.copy()

    for _ in range(3):
        for seed, client in enumerate(clients):
            base = client.fetch_version(timeout=TIMEOUT)
            client.submit_update(base, add_noise(base, seed), {"fusion": 1}, timeout=TIMEOUT)
        federation.close_round()

    assert not np.array_equal(base.tensors["fusion.weight"], expected)
    assert np.array_equal(tensor, expected)


def submit_and_die_during_sync(directory):
    with Client(directory) as client:
        base = client.fetch_version()
        os.fsync = lambda _: os.kill(os.getpid(), signal.SIGKILL)
        client.submit_update(base, add_noise(base, 0), {"fusion": 1})


def test_update_resumes_after_a_crash_during_its_sync(federation):
    directory = federation.enroll_site(["xray"])
    context = multiprocessing.get_context("spawn")
    (process := context.Process(target=submit_and_die_during_sync, args=[directory])).start()
    process.join(TIMEOUT)
    assert process.exitcode == -signal.SIGKILL

    with Client(directory) as client:
        (pending,) = client.pending_submissions
        assert {path.suffix for path in directory.glob("outbox/[!.]*")} == {".json", ".chunks"}
        base = client.fetch_version(timeout=TIMEOUT)
        client.submit_update(base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT)  # a retry
        number = federation.close_round()

        assert pending.wait(TIMEOUT).version_number == number
