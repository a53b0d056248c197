"""A client frees versions without the garbage collector, and keeps its files until the exit."""

import contextlib
import errno
import fcntl
import gc
import subprocess
import sys
import weakref
from unittest.mock import Mock

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.client import chunk_io
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.transport.http.client import HttpNetwork
from tests.cluster.federation import TIMEOUT, add_noise
from tests.support import wait_until

EXIT_HOOK_PROGRAM = """
import atexit, os, pathlib, sys
atexit.register(lambda: print(os.pread(file.descriptor, 4, 0)))
from blockfed.storage.chunk_file import ChunkFile
file = ChunkFile.create_anonymous(pathlib.Path(sys.argv[1]))
os.write(file.descriptor, b"kept")
"""
UPDATE_PROGRAM = """
import math, sys, threading
from unittest.mock import Mock
from blockfed import Client
from blockfed.client import threads

def submit_update():
    base = client.fetch_version(timeout=90)
    tensors = {name: values + 1 for name, values in base.tensors.items()}
    client.submit_update(base, tensors, {"fusion": 1}, timeout=90)
    print("accepted")

threads.BATCH_BYTES = 1
client = Client(sys.argv[1], exit_timeout=math.inf)
if sys.argv[2] == "main":
    submit_update()
elif sys.argv[2] == "destructor":
    owner = type("Owner", (), {"__del__": lambda _, close=client.close: close()})()
    submit_update()
elif sys.argv[2] == "no_threads":  # as Python 3.12.0 to 3.12.2 do at the exit
    client.get_schema(90)
    threading.Thread.start = Mock(side_effect=RuntimeError("can't create new thread"))
    submit_update()
else:
    threading.Thread(target=lambda: (threading.main_thread().join(), submit_update())).start()
"""
RESUMED_UPDATE_PROGRAM = """
import sys
from blockfed import Client

client = Client(sys.argv[1], exit_timeout=0.5)
client.fetch_version(timeout=90)
print(len(client.pending_submissions))
"""
LATE_REPORT_PROGRAM = """
import fcntl, sys, threading
from blockfed import Client

def report_evaluation():
    threading.main_thread().join()
    threading.Timer(1, file.close).start()
    client.report_evaluation(version, {"auc": 1}, 100, timeout=90)
    print("reported")

client = Client(sys.argv[1], exit_timeout=0)
version = client.fetch_version(timeout=90)
fcntl.flock(file := open(client.directory / "egress.jsonl", "ab"), fcntl.LOCK_EX)
threading.Thread(target=report_evaluation).start()
"""


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


def run_program(*arguments):
    command = [sys.executable, "-c", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT)
    assert "Traceback" not in result.stderr, result.stderr
    return result.stdout.strip()


def test_descriptors_stay_open_during_exit_hooks(tmp_path):
    assert run_program(EXIT_HOOK_PROGRAM, tmp_path) == "b'kept'"


@pytest.mark.parametrize("caller", ["main", "later", "destructor", "no_threads"])
def test_client_works_while_the_interpreter_exits(federation, caller):
    assert run_program(UPDATE_PROGRAM, federation.enroll_site(["xray"]), caller) == "accepted"


def test_exit_timeout_expires_while_another_process_holds_the_log(federation):
    site_directory = federation.enroll_site(["xray"])
    client = Client(site_directory)
    base = client.fetch_version(timeout=TIMEOUT)
    client.start_update(base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT)
    client.close(persist=False)
    with (site_directory / "egress.jsonl").open("ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert run_program(RESUMED_UPDATE_PROGRAM, site_directory) == "1"
    assert len(list(site_directory.glob("outbox/*.json"))) == 1


def test_exit_timeout_does_not_limit_the_lock_wait_of_a_running_thread(federation):
    assert run_program(LATE_REPORT_PROGRAM, federation.enroll_site(["xray"])) == "reported"


@pytest.mark.usefixtures("disabled_collector")
def test_version_is_freed_after_a_broken_download(federation, monkeypatch):
    download, broken_addresses = HttpNetwork.download, []

    def break_first_download(network, address, *arguments):
        if not broken_addresses:
            broken_addresses.append(address)
            raise RequestError(ErrorCode.UNREACHABLE, "the connection broke")
        return download(network, address, *arguments)

    monkeypatch.setattr(HttpNetwork, "download", break_first_download)
    with Client(federation.enroll_site(["xray"])) as client:
        version = client.fetch_version(timeout=TIMEOUT)
        references = weakref.ref(version.file), weakref.ref(version.tensors["fusion.bias"])
        del version

        assert broken_addresses
        wait_until(lambda: all(reference() is None for reference in references), 10)


@pytest.mark.usefixtures("disabled_collector")
@pytest.mark.parametrize("value", [np.nan, 1])
def test_base_is_freed_after_a_refusal(federation, value):
    """The site itself finds the NaN, and the leader the duplicate."""
    (client,) = federation.add_clients(1)

    def submit_twice():
        base = client.fetch_version(timeout=TIMEOUT)
        client.submit_update(base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT)
        federation.close_round()
        tensors = add_noise(base, 1) | {"fusion.bias": np.full(70, value, np.float32)}
        with contextlib.suppress(UpdateRefusedError):
            client.submit_update(base, tensors, {"fusion": 1}, timeout=TIMEOUT)
            pytest.fail("the second update from one base was accepted")
        return weakref.ref(base.file)

    reference = submit_twice()

    wait_until(lambda: reference() is None, 10)


def test_fetch_replaces_unreadable_chunks_and_ignores_a_directory(federation, monkeypatch):
    (client,) = federation.add_clients(1)
    expected = client.fetch_version(timeout=TIMEOUT).tensors
    (client.directory / "cache" / "lost+found").mkdir()
    monkeypatch.setattr(chunk_io, "read_chunk", Mock(side_effect=OSError(errno.EIO, "bad sector")))

    np.testing.assert_equal(client.fetch_version(timeout=TIMEOUT).tensors, expected)
