"""Neither etcd's output, its binary nor its maintenance may cost a member its intact data."""

import asyncio
import contextlib
import json
import ssl

import pytest

from blockfed.server.metadata import maintenance, member, process
from blockfed.server.metadata.binary import parse_version
from blockfed.server.metadata.gateway import EtcdGateway
from blockfed.server.metadata.output import (
    ExitCause,
    classify_entry,
    parse_plain_line,
    parse_structured_line,
)
from tests.metadata.harness import HOST, run_scenario
from tests.support import wait_until_async

RAFT_PANIC = "tocommit(9) is out of range [lastIndex(4)]. Was the raft log corrupted?"
REMOVAL = "the member has been permanently removed from the cluster"
BOOTSTRAP_ERROR = "member 8e9e05c52164694d has already been bootstrapped"


@pytest.mark.parametrize(
    ("level", "message", "error", "expected_cause"),
    [
        ("panic", RAFT_PANIC, "", "INVALID_LOG"),
        ("warn", "server error", REMOVAL, "INVALID_LOG"),
        ("fatal", "discovery failed", BOOTSTRAP_ERROR, "INVALID_LOG"),
        ("fatal", "failed to save", "write: no space left on device", "HOST_FAULT"),
        ("warn", RAFT_PANIC, "", "UNKNOWN"),
        ("warn", "rejected connection", REMOVAL, "UNKNOWN"),
        ("warn", "rejected connection", "no space left", "UNKNOWN"),
        ("fatal", "failed", f"peer said: {BOOTSTRAP_ERROR}", "UNKNOWN"),
    ],
)
def test_only_whole_fields_of_structured_entries_invalidate_the_log(
    level, message, error, expected_cause
):
    line = json.dumps({"level": level, "msg": message, "error": error})

    assert classify_entry(parse_structured_line(line)) is ExitCause[expected_cause]
    for text in (line, f"panic: {message}"):
        assert classify_entry(parse_plain_line(text)) is not ExitCause.INVALID_LOG


def test_logged_server_name_does_not_invalidate_the_log(tmp_path, caplog):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

    async def scenario(cluster):
        port = cluster.specs["a"].etcd_peer_port
        with contextlib.suppress(OSError):
            _, writer = await asyncio.open_connection(
                HOST, port, ssl=context, server_hostname=REMOVAL
            )
            writer.close()
        await wait_until_async(lambda: REMOVAL in caplog.text)
        cluster.find_etcd_processes("a")[0].kill()
        await cluster.wait_for_state("a", "restarting")

        assert await cluster.read_values("a") == {b"v1"}
        assert not json.loads((tmp_path / "a" / "identity.json").read_text())["is_invalid"]

    run_scenario(tmp_path, "a", scenario)


@pytest.mark.parametrize(
    "script",
    [
        '[ "$1" = --version ] && exec {etcd} --version; exit 1',
        '[ "$1" = --version ] && exec echo "etcd Version: 3.5.99"\n'
        'case "$*" in *cluster-state=new*) exec {etcd} "$@";; esac; exit 1',
    ],
    ids=["never-starts", "starts-only-without-data"],
)
def test_crashing_binary_keeps_the_data(tmp_path, monkeypatch, caplog, script):
    monkeypatch.setattr(member, "MAX_RETRY_DELAY_SECONDS", 0.05)
    monkeypatch.setattr(process, "TRIAL_RUN_SECONDS", 1)

    async def scenario(cluster):
        await cluster.kill("c")
        working_binary, cluster.binary = cluster.binary, tmp_path / "crashing-etcd"
        cluster.binary.write_text(f"#!/bin/sh\n{script.format(etcd=working_binary)}\n")
        cluster.binary.chmod(0o755)
        cluster.start("c")
        exit_count = 2 * member.CORRUPT_DATA_CRASH_COUNT + 1
        await wait_until_async(
            lambda: caplog.text.count("member c exited with status 1") >= exit_count
        )
        await cluster.kill("c")
        cluster.binary = working_binary
        cluster.start("c")

        assert await cluster.read_values("c") == {b"v1"}
        assert "exits repeatedly" in caplog.text
        assert not (tmp_path / "c" / "discarded").exists()

    run_scenario(tmp_path, "abc", scenario)


def test_later_discard_keeps_the_earlier_data(tmp_path):
    launcher = process.EtcdLauncher(tmp_path, "a", tmp_path, tmp_path, "", "", HOST, 0)
    for index in range(6):
        (launcher.etcd_directory / "member" / "wal").mkdir(parents=True)
        (launcher.etcd_directory / "member" / "wal" / f"{index}.wal").touch()
        launcher.discard_data()

    assert {path.stem for path in tmp_path.rglob("*.wal")} == {"0", "1", "2", "5"}


@pytest.mark.parametrize(
    ("version", "is_safe"),
    [
        *((version, False) for version in ("", "3.4.16", "3.4.45", "3.5.36", "3.6.17", "3.7.4")),
        *((version, True) for version in ("3.5.37", "3.5.40", "3.6.18", "3.7.5", "3.8.0")),
    ],
)
def test_only_fixed_releases_may_defragment(version, is_safe):
    assert maintenance.is_defragmentation_safe(parse_version(version)) == is_safe


def test_affected_release_recovers_from_quota_alarm_without_defragmenting(
    tmp_path, monkeypatch, caplog
):
    requests = []
    monkeypatch.setattr(maintenance, "QUOTA_BYTES", 8 << 20)
    monkeypatch.setattr(maintenance, "_FIRST_SAFE_VERSIONS", [(99, 0, 0)])
    monkeypatch.setattr(EtcdGateway, "defragment_database", requests.append)

    async def scenario(cluster):
        for index in range(24):
            await cluster.write_value("a", bytes([index]) * (1 << 20))
            await asyncio.sleep(0.11)  # etcd measures the size at each 100 ms commit

        assert await cluster.read_values("abc") == {bytes([23]) * (1 << 20)}
        assert "restarts with a higher quota" in caplog.text
        assert not requests

    run_scenario(tmp_path, "abc", scenario)
