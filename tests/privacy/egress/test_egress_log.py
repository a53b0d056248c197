"""The egress log's hash chain survives crashes and concurrent writers, and exposes edits."""

import json
import subprocess
import sys

import pytest

from blockfed.site.privacy.egress_log import EgressLogError, EgressRecord, append_record, read_log
from tests.support import run_blockfed

WRITER = """
import pathlib, sys
from blockfed.site.privacy.egress_log import EgressRecord, append_record
print(flush=True)
sys.stdin.read()
for size in range(50):
    record = EgressRecord(kind="update", policy_digest="a" * 64, payload_bytes=size)
    append_record(pathlib.Path(sys.argv[1]), record)
"""


def append_sizes(directory, *sizes):
    for size in sizes:
        append_record(
            directory, EgressRecord(kind="update", policy_digest="a" * 64, payload_bytes=size)
        )
    return (directory / "egress.jsonl").read_bytes().splitlines(keepends=True)


def read_sizes(directory):
    return [line.record.payload_bytes for line in read_log(directory) if line.record]


@pytest.mark.parametrize("earlier_sizes", [(), (1,)])
def test_chain_continues_after_two_crashes_at_any_byte(tmp_path, monkeypatch, earlier_sizes):
    monkeypatch.setattr("blockfed.site.privacy.egress_log.INITIAL_TAIL_BYTES", 16)
    monkeypatch.setattr("os.fsync", lambda _: None)
    path = tmp_path / "egress.jsonl"
    *lines, last_line = append_sizes(tmp_path, *earlier_sizes, 2)

    for length in range(len(last_line) + 1):
        path.write_bytes(content := b"".join(lines) + last_line[:length])
        path.write_bytes(b"".join(append_sizes(tmp_path, 3))[:-9])

        assert b"".join(append_sizes(tmp_path, 4)).startswith(content)
        complete_sizes = [2] if length >= len(last_line) - 1 else []
        assert read_sizes(tmp_path) == [*earlier_sizes, *complete_sizes, 4]


def test_power_loss_may_keep_only_the_end_of_a_line(tmp_path):
    first, second = append_sizes(tmp_path, 1, 2)
    (tmp_path / "egress.jsonl").write_bytes(first + bytes(30) + second[30:])
    append_sizes(tmp_path, 3)

    assert read_sizes(tmp_path) == [1, 3]


@pytest.mark.parametrize(
    ("edit_lines", "line_number"),
    [
        (lambda a, b, c: [b, c], 1),
        (lambda a, b, c: [a, c], 2),
        (lambda a, b, c: [a, c, b], 2),
        (lambda a, b, c: [a, b, b, c], 3),
        (lambda a, b, c: [a, b[:40] + b"\n", c], 3),
        (lambda a, b, c: [a, b, c.replace(b'bytes":3', b'bytes":0')], 3),
    ],
)
def test_edit_breaks_the_chain(tmp_path, edit_lines, line_number):
    lines = edit_lines(*append_sizes(tmp_path, 1, 2, 3))
    (tmp_path / "egress.jsonl").write_bytes(b"".join(lines))

    with pytest.raises(EgressLogError, match=f"line {line_number};"):
        read_sizes(tmp_path)


def test_concurrent_processes_write_one_chain(tmp_path):
    command = [sys.executable, "-c", WRITER, tmp_path]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen(command, **options) as first,
        subprocess.Popen(command, **options) as second,
    ):
        for process in (first, second):
            process.stdout.readline()
        for process in (first, second):
            process.stdin.close()

    assert sorted(read_sizes(tmp_path)) == sorted(2 * list(range(50)))


def test_command_finds_a_truncation_from_an_earlier_digest(tmp_path):
    assert "connection.json" in run_blockfed("site", "log", tmp_path).stderr
    (tmp_path / "connection.json").touch()
    append_sizes(tmp_path, 1, 2)
    digest = json.loads(run_blockfed("site", "log", tmp_path, "--json").stdout)["last_digest"]
    lines = append_sizes(tmp_path, 3000)
    command = "site", "log", tmp_path, "--last=1", f"--expected-digest={digest}"

    line, summary = run_blockfed(*command).stdout.splitlines()
    (tmp_path / "egress.jsonl").write_bytes(lines[0])
    result = run_blockfed(*command)

    assert "3,000 bytes" in line
    assert "Records: 3" in summary
    assert result.returncode == 2
    assert "truncated" in result.stderr


def test_command_shows_a_record_whose_digest_was_cut_off(tmp_path):
    (tmp_path / "connection.json").touch()
    first, second = append_sizes(tmp_path, 1234, 2)
    (tmp_path / "egress.jsonl").write_bytes(first[: first.rindex(b',"digest"')] + b"\n" + second)

    output = run_blockfed("site", "log", tmp_path).stdout

    assert "1,234 bytes; its digest is missing" in output
