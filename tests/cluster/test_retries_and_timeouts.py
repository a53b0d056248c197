"""An update keeps its outcome, and a call its deadline, whatever happens around them."""

import asyncio
import errno
import subprocess
import sys
import threading

import pytest
from safetensors.numpy import load_file, save_file

from blockfed import Client, UpdateRefusedError
from blockfed.client import session
from blockfed.site.privacy.egress_log import EGRESS_LOG_FILE_NAME
from blockfed.site.submission.outbox import Outbox
from blockfed.site.updates.precision import PrecisionSelector
from tests.cluster.federation import TIMEOUT, add_noise
from tests.support import run_blockfed, wait_until

COUNTS = {"fusion": 100, "encoder.xray": 100}
LATE_THREAD_PROGRAM = """
import atexit, contextlib, sys, threading
from concurrent.futures import ThreadPoolExecutor

if "atexit" in sys.argv[2]:  # it runs after the client's own handler
    atexit.register(lambda: train_round())
from blockfed import Client
from blockfed.site.submission.persistence import UpdatePersister

async def persist_update(self, original=UpdatePersister.persist_update):
    print("persisted", is_persisted := await original(self))
    return is_persisted

def train_round():
    has_hook_run.wait()
    base = client.fetch_version()
    update = base, {k: x + 1 for k, x in base.tensors.items()}, {"fusion": 1}
    if sys.argv[2] == "atexit_start":  # the exit persists only an accepted update
        pending_update = client.start_update(*update)._update
        return client.run_coroutine(pending_update.wait_until_accepted(), None)
    if sys.argv[2] != "atexit_wait":
        return client.submit_update(*update)
    submission = client.start_update(*update)
    client.run_coroutine(submission._update.wait_until_accepted(), None)
    with contextlib.suppress(TimeoutError):
        submission.wait(0)

def join_other_threads():
    train_round()
    for thread in set(threading.enumerate()) - {threading.current_thread()}:
        if not thread.daemon:
            thread.join()

def start_exit():
    wait_until_persisted = Client.start_exit(client)
    has_hook_run.set()
    return wait_until_persisted

UpdatePersister.persist_update = persist_update
client, has_hook_run = Client(sys.argv[1]), threading.Event()
client.start_exit = start_exit
if sys.argv[2] == "executor":
    ThreadPoolExecutor().submit(train_round)
elif sys.argv[2] == "thread":
    threading.Thread(target=join_other_threads).start()
"""


@pytest.fixture
def change_settings(federation):
    operator, keys = federation.cluster.operator, set()

    def apply_settings(values):
        keys.update(values)
        operator.change_settings(values, TIMEOUT)
        return federation.close_round()

    yield apply_settings
    operator.change_settings(dict.fromkeys(keys), TIMEOUT)


def remove_modalities(federation, site_directory):
    federation.cluster.operator.update_site(site_directory.name, modalities=[], timeout=TIMEOUT)


@pytest.mark.parametrize("is_reopened", [True, False])
def test_retry_after_the_removal_of_a_modality_has_the_first_outcome(federation, is_reopened):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    first = client.submit_update(base, trained := add_noise(base, 0), COUNTS, timeout=TIMEOUT)
    client.close(persist=False)
    remove_modalities(federation, client.directory)

    with Client(client.directory) as client:
        retry_base = client.fetch_version(site_blocks_only=True, timeout=TIMEOUT)
        if is_reopened:
            retry_base = client.reopen_version(base.id, timeout=TIMEOUT)
        retry = client.submit_update(retry_base, trained, COUNTS, timeout=TIMEOUT)
        number = federation.close_round()

        assert retry.update_id == first.update_id
        assert retry.wait(TIMEOUT).version_number == number


def test_refused_update_opens_no_block_that_the_site_lacks(federation):
    (client,) = federation.add_clients(1, modalities=[])
    base = client.fetch_version(timeout=TIMEOUT)
    with pytest.raises(UpdateRefusedError, match="block_not_permitted"):
        client.submit_update(base, add_noise(base, 0), COUNTS, timeout=TIMEOUT)

    assert list(client.reopen_version(base.id, timeout=TIMEOUT).block_revisions) == ["fusion"]


@pytest.mark.parametrize(("old_modalities", "new_modalities"), [(["xray"], []), ([], ["xray"])])
def test_repeated_command_after_a_change_of_modalities_prints_the_outcome(
    federation, tmp_path, old_modalities, new_modalities
):
    (client,) = federation.add_clients(1, old_modalities)
    counts = COUNTS if old_modalities else {"fusion": 100}
    base_path, path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    run_blockfed("fetch", client.directory, "-o", base_path, check=True)
    base = client.fetch_version(timeout=TIMEOUT)
    save_file(add_noise(base, 0), path)
    submission = client.submit_update(base, load_file(path), counts, timeout=TIMEOUT)
    number = federation.close_round()
    submission.wait(TIMEOUT)
    operator = federation.cluster.operator
    operator.update_site(client.directory.name, modalities=new_modalities, timeout=TIMEOUT)
    client.fetch_version(timeout=TIMEOUT)

    arguments = client.directory, path, "--base", base_path, "--count=xray=100"
    result = run_blockfed("submit", *arguments, check=True)

    assert f"Version {number} counted" in result.stdout
    assert ("'encoder.xray' do not count" in result.stderr) == bool(new_modalities)


def test_second_command_that_adds_a_block_without_a_modality_is_refused(federation, tmp_path):
    (client,) = federation.add_clients(1)
    base_path, path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    run_blockfed("fetch", client.directory, "-o", base_path, check=True)
    base = client.fetch_version(timeout=TIMEOUT)
    save_file(add_noise(base, 0), path)
    submission = client.submit_update(base, load_file(path), {"encoder.xray": 100}, timeout=TIMEOUT)
    federation.close_round()
    submission.wait(TIMEOUT)

    result = run_blockfed("submit", client.directory, path, "--base", base_path, "--count=xray=100")

    assert "duplicate_update" in result.stderr


def test_timeout_during_the_choice_of_an_encoding_keeps_the_update(
    federation, change_settings, monkeypatch
):
    change_settings({"encodings.upload": ["lossless", "int8"]})
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)

    async def expire_timeout(*_):
        limit.reschedule(0)
        await asyncio.Event().wait()

    async def submit_update():
        async with limit:
            await client._site.submit_update(base, add_noise(base, 0), COUNTS)

    limit = asyncio.Timeout(None)
    monkeypatch.setattr(PrecisionSelector, "select_precision", expire_timeout)
    with pytest.raises(TimeoutError):
        client.run_coroutine(submit_update(), None)

    wait_until(lambda: client.pending_submissions, 10)
    client.pending_submissions[0].wait_until_accepted(TIMEOUT)


def test_update_from_a_retained_version_uses_the_current_settings(federation, change_settings):
    change_settings({"frozen.fusion": True})
    (client,) = federation.add_clients(1)
    client.fetch_version(timeout=TIMEOUT)
    base = client.fetch_retained_version(change_settings({"frozen.fusion": None}), timeout=TIMEOUT)

    submission = client.submit_update(base, add_noise(base, 0), COUNTS, timeout=TIMEOUT)
    federation.close_round()

    assert sorted(submission.wait(TIMEOUT).held_blocks) == sorted(COUNTS)


@pytest.mark.parametrize("mode", ["thread", "executor", "atexit", "atexit_wait", "atexit_start"])
def test_exit_persists_the_update_of_a_thread_that_outlives_the_main_one(federation, mode):
    command = [sys.executable, "-c", LATE_THREAD_PROGRAM, federation.enroll_site([]), mode]

    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)

    assert (result.returncode, result.stdout) == (0, "persisted True\n"), result.stderr


@pytest.mark.parametrize("error_class", [SystemExit, KeyboardInterrupt])
def test_exit_in_on_progress_ends_only_its_transfer(federation, error_class):
    (client,) = federation.add_clients(1)

    def raise_error(completed_bytes, _):
        if completed_bytes:
            raise error_class

    with pytest.raises(error_class):
        client.fetch_version(on_progress=raise_error, timeout=TIMEOUT)
    base = client.fetch_version(timeout=TIMEOUT)
    with pytest.raises(error_class):
        client.submit_update(base, add_noise(base, 0), COUNTS, on_progress=raise_error)
    assert client.fetch_version(timeout=TIMEOUT).id == base.id


def test_blocked_event_loop_delays_neither_a_timeout_nor_close(federation, monkeypatch):
    monkeypatch.setattr(session, "LOOP_GRACE_SECONDS", 0.1)
    (client,) = federation.add_clients(1)
    is_released, is_blocked = threading.Event(), threading.Event()

    def block_loop():
        is_blocked.set()
        is_released.wait(20)
        is_blocked.clear()

    client._loop.call_soon_threadsafe(block_loop)
    is_blocked.wait(TIMEOUT)
    try:
        with pytest.raises(TimeoutError, match="stalled disk"):
            client.fetch_version(timeout=0.1)
        client.close(timeout=0.1)
        assert is_blocked.is_set()
    finally:
        is_released.set()


def test_exit_timeout_limits_close(federation, monkeypatch, caplog):
    with Client(federation.enroll_site([]), exit_timeout=0.1) as client:
        monkeypatch.setattr(client._site, "persist_updates", lambda: asyncio.sleep(10))

    assert "is not persisted" in caplog.text


def test_failed_removal_from_the_outbox_keeps_the_outcome(federation, monkeypatch):
    def raise_error(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    submission = client.submit_update(base, add_noise(base, 0), COUNTS, timeout=TIMEOUT)
    monkeypatch.setattr(Outbox, "remove_entry", raise_error)

    assert federation.close_round() == submission.wait(TIMEOUT).version_number


def test_unwritable_egress_log_raises_an_os_error(federation):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    (client.directory / EGRESS_LOG_FILE_NAME).mkdir()

    with pytest.raises(OSError, match="was not sent"):
        client.report_evaluation(base, {"auc": 0.5}, 100, timeout=TIMEOUT)


def test_unknown_tensor_name_is_refused_with_a_remedy(federation, tmp_path):
    site_directory, path = federation.enroll_site([]), tmp_path / "trained.safetensors"
    run_blockfed("fetch", site_directory, "-o", base_path := tmp_path / "base", check=True)
    with Client(site_directory) as client:
        tensors = add_noise(client.fetch_version(timeout=TIMEOUT), 0)
    save_file(tensors | {"fusion.old_name": tensors.pop("fusion.bias")}, path)

    result = run_blockfed("submit", site_directory, path, "--base", base_path, "--count=fusion=9")

    assert "schema_mismatch" in result.stderr
    assert "save_original_format=False" in result.stderr
