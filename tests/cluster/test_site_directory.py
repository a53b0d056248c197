"""Site directories on the file systems and platforms that hospitals have."""

import asyncio
import errno
import fcntl
import os
import subprocess
import sys

import psutil
import pytest

from blockfed import Client
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.site.submission import outbox
from blockfed.storage.files import stage_file
from tests.cluster.federation import TIMEOUT, add_noise


def build_failing_function(error_number):
    def raise_error(*_arguments, **_options):
        raise OSError(error_number, os.strerror(error_number))

    return raise_error


def test_relative_directory_survives_a_change_of_directory(federation, monkeypatch, tmp_path):
    directory = federation.enroll_site(["xray"])
    monkeypatch.chdir(directory.parent)
    with Client(directory.name) as client:
        monkeypatch.chdir(tmp_path)
        base = client.fetch_version(timeout=TIMEOUT, site_blocks_only=True)
        submission = client.submit_update(base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT)
        number = federation.close_round()

        assert submission.wait(TIMEOUT).version_number == number
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("module", "function_name", "error_number", "expected_text"),
    [
        (fcntl, "flock", errno.ENOSYS, "cannot lock"),
        (os, "mkdir", errno.EROFS, "Read-only file system"),
        (os, "fsync", errno.EDQUOT, "quota"),
    ],
)
def test_check_names_an_unusable_directory(
    federation, monkeypatch, module, function_name, error_number, expected_text
):
    directory = federation.enroll_site(["xray"])
    paths = set(directory.iterdir())
    monkeypatch.setattr("blockfed.site.diagnostics.diagnosis.MAX_PROBE_SECONDS", 0.01)
    monkeypatch.setattr(module, function_name, build_failing_function(error_number))

    findings = asyncio.run(Diagnosis(directory).run_checks())

    [finding] = [finding for finding in findings if finding.remedy]
    assert finding.subject == "directory"
    assert expected_text in finding.result
    assert set(directory.iterdir()) == paths


def test_check_names_an_invalid_policy(federation, monkeypatch):
    directory = federation.enroll_site(["xray"])
    (directory / "policy.toml").write_text("allowed_lookup_table = []")
    monkeypatch.setattr("blockfed.site.diagnostics.diagnosis.MAX_PROBE_SECONDS", 0.01)

    findings = asyncio.run(Diagnosis(directory).run_checks())

    [finding] = [finding for finding in findings if finding.remedy]
    assert finding.subject == "policy"
    assert "allowed_lookup_table" in finding.result


def test_file_is_written_where_chmod_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "chmod", build_failing_function(errno.EPERM))

    with stage_file(tmp_path / "output") as path:
        path.write_text("content")

    assert (tmp_path / "output").read_text() == "content"


@pytest.mark.parametrize(
    ("arguments", "expected_start"),
    [(["-m", "blockfed", "--help"], "error: "), (["-c", "import blockfed"], "ImportError: ")],
)
def test_platform_without_fcntl_is_named(tmp_path, arguments, expected_start):
    (tmp_path / "sitecustomize.py").write_text("import sys; sys.modules['fcntl'] = None")
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}

    result = subprocess.run(
        [sys.executable, *arguments], env=environment, capture_output=True, text=True, check=False
    )

    assert result.returncode == 1
    assert result.stderr.splitlines()[-1].startswith(f"{expected_start}blockfed needs a POSIX")


def test_fetch_leaves_the_files_that_nfs_cannot_delete(federation):
    [client] = federation.add_clients(1)
    client.fetch_version(timeout=TIMEOUT)
    (busy_path := client.directory / "cache" / ".nfs000000000123").mkdir()  # `unlink` fails
    number = federation.close_round()

    assert client.fetch_version(timeout=TIMEOUT).number == number
    assert busy_path.exists()


def test_outbox_leaves_the_files_that_nfs_cannot_delete(tmp_path):
    (tmp_path / ".nfs000000000123").touch()
    (tmp_path / "orphan.chunks").touch()

    assert outbox.Outbox(tmp_path).load_entries() == []
    assert {path.name for path in tmp_path.iterdir()} == {".lock", ".nfs000000000123"}


def test_failed_fetch_keeps_no_cache_file_open(federation):
    [client] = federation.add_clients(1)

    def interrupt_fetch(completed_bytes, _total_bytes):
        if completed_bytes:
            raise InterruptedError

    with pytest.raises(InterruptedError) as raised:
        client.fetch_version(timeout=TIMEOUT, on_progress=interrupt_fetch)

    assert raised.traceback  # it refers to the cache
    open_paths = [file.path for file in psutil.Process().open_files()]
    assert not [path for path in open_paths if path.startswith(str(client.directory / "cache"))]
