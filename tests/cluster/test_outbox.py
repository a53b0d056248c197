"""An upload overlaps the sync of its outbox file, but never completes before it."""

import errno
import threading
import time

import pytest

from blockfed.client.outbox import Outbox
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
