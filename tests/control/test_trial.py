"""`blockfed cluster run` runs a script for each site of a roster."""

import contextlib
import json
import signal
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

from blockfed.cli import trial as trial_command
from blockfed.errors import EXPECTED_ERROR_STATUS, BlockfedError
from blockfed.testing import LocalCluster
from blockfed.trial import runner as trial_module
from tests.control.harness import run_command, write_federation_files
from tests.support import wait_until

TIMEOUT = 60
# It fails if more jobs run at once than its argument allows.
SCRIPT = """
import fcntl, os, sys
from blockfed import Client

def lock_slot(index):
    try:
        fcntl.flock(os.open(f"{__file__}.{index}", os.O_CREAT), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True

assert any(map(lock_slot, range(int(sys.argv[1]))))
assert os.environ["BLOCKFED_SITE_NAME"] != "failing"
with Client(os.environ["BLOCKFED_SITE_DIRECTORY"]) as client:
    base = client.fetch_version()
    while not base.is_final:
        client.submit_update(base, {k: v + 1 for k, v in base.tensors.items()}, {"trunk": 1})
        base = client.wait_for_version(base.number)
    print("final", base.tensors["trunk"][0], *client.get_modalities())
"""
FORKING_SCRIPT = r"""
import os, time

if os.fork() == 0:
    os.setsid()  # as a rank of torchrun does
os.write(1, b"%d\n" % os.getpid())
time.sleep(200)
"""


@pytest.fixture
def cluster(tmp_path):
    paths = write_federation_files(tmp_path)
    with LocalCluster(*paths, tmp_path, 1, 1, partitionable=False) as cluster:
        cluster.operator.change_settings({"stopping.max_rounds": 2}, TIMEOUT)
        yield cluster


def run_trial(cluster, names, *arguments, **options):
    script, roster = cluster.directory / "train.py", cluster.directory / "sites.csv"
    script.write_text(SCRIPT)
    roster.write_text("\n".join(["name,modalities", *(f"{name},xray" for name in names)]))
    return run_command(cluster, "cluster", "run", script, "--roster", roster, *arguments, **options)


def read_job_log(cluster, name):
    return (cluster.federation_directory / "sites" / name / "job.log").read_text()


def test_every_round_has_every_site_despite_the_limit(cluster):
    output = run_trial(cluster, ["a", "b", "c"], "2", "--max-concurrent=2", "--json")

    assert json.loads(output) == {
        "version_number": 2,
        "is_finished": True,
        "exit_statuses": dict.fromkeys("abc", 0),
    }
    for number in (1, 2):
        assert len(cluster.operator.get_record(number, TIMEOUT).ledger.updates) == 3
    assert "final 2.0 xray" in read_job_log(cluster, "a")


def test_trial_starts_the_nodes_and_continues_without_a_failed_site(cluster):
    for node in cluster.nodes:
        node.kill()

    error = run_trial(cluster, ["a", "b", "failing"], "3", expected_status=EXPECTED_ERROR_STATUS)

    assert "failed at 'failing'" in error
    assert "AssertionError" in read_job_log(cluster, "failing")
    assert "final 2.0" in read_job_log(cluster, "b")
    assert all(cluster.operator.check_health().values())  # it has stopped them again


def test_trial_does_not_take_over_another_site(cluster):
    cluster.enroll_site("a")

    assert "site 'a' exists" in run_trial(cluster, ["a"], expected_status=EXPECTED_ERROR_STATUS)


def test_trial_fails_once_too_few_jobs_remain(cluster):
    cluster.operator.change_settings({"rounds.min_contributors": 2}, TIMEOUT)

    error = run_trial(cluster, ["a", "failing"], "2", expected_status=EXPECTED_ERROR_STATUS)

    assert "no block had its min_contributors" in error
    assert "failed at 'failing'" in error


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_no_job_outlives_the_trial(cluster, signal_number):
    script, roster = cluster.directory / "train.py", cluster.directory / "sites.csv"
    script.write_text(FORKING_SCRIPT)
    roster.write_text("name,modalities\na,xray")
    log_path = cluster.federation_directory / "sites" / "a" / "job.log"
    command = ["env", "--default-signal=HUP", sys.executable, "-m", "blockfed", "cluster", "run"]
    command += [script, "--roster", roster, "--directory", cluster.federation_directory]
    with subprocess.Popen(command) as trial:
        try:
            wait_until(lambda: log_path.exists() and log_path.read_text().count("\n") == 2, TIMEOUT)
            jobs = [psutil.Process(int(line)) for line in log_path.read_text().split()]
        finally:
            trial.send_signal(signal_number)

    wait_until(lambda: not any(map(is_running, jobs)), TIMEOUT)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def test_trial_starts_no_nodes_beside_those_that_lack_a_leader(cluster, monkeypatch):
    replies = iter([False, False, True])
    monkeypatch.setattr(trial_command, "_is_serving", lambda _: next(replies))
    monkeypatch.setattr(trial_command, "create_node_processes", lambda *_: pytest.fail("started"))

    trial_command._start_nodes(cluster.operator, contextlib.ExitStack(), [])

    assert list(replies) == []


def build_trial(operator=None, **exit_statuses):
    jobs = [
        SimpleNamespace(name=k, exit_status=x, is_running=x is None, is_read_only=k == "reader")
        for k, x in exit_statuses.items()
    ]
    return trial_module.Trial(operator, jobs, None, print)


def test_rounds_before_the_first_update_of_a_slow_job_are_not_idle():
    trial = build_trial(fast=None, slow=None)

    for number in range(1, 2 * trial_module.MAX_IDLE_ROUNDS):
        trial._last_rounds = {"fast": number, "slow": 0}
        status = SimpleNamespace(is_finished=False, latest=SimpleNamespace(number=number))
        trial._count_idle_round(status, is_idle=True)

    assert trial._idle_numbers == []


def test_trial_ends_beside_a_job_that_never_sends_an_update(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(trial_module, "time", clock)
    trial = build_trial(active=None, silent=None)

    def run_rounds():
        for number in range(1, 1000):
            trial._last_rounds = {"active": number, "silent": 0}
            clock.monotonic = lambda seconds=10 * number: seconds
            status = SimpleNamespace(is_finished=False, latest=SimpleNamespace(number=number))
            trial._count_idle_round(status, is_idle=True)

    with pytest.raises(BlockfedError, match=r"in 181 rounds.*'silent' sent no update"):
        run_rounds()


def test_study_stays_open_if_only_read_only_jobs_remain_after_a_failure(monkeypatch):
    monkeypatch.setattr(trial_module, "READER_GRACE_SECONDS", -1)
    trial = build_trial(trainer=1, reader=None)

    with pytest.raises(BlockfedError, match="failed at 'trainer'"):
        trial._finish_for_readers(SimpleNamespace(is_finished=False, is_paused=False))


@pytest.mark.parametrize("exit_status", [None, 0])
def test_study_finishes_once_only_read_only_jobs_remain(monkeypatch, exit_status):
    monkeypatch.setattr(trial_module, "READER_GRACE_SECONDS", -1)
    operator = Mock()
    trial = build_trial(operator, trainer=exit_status, reader=None)

    trial._finish_for_readers(SimpleNamespace(is_finished=False, is_paused=False))

    assert operator.finish_study.called == (exit_status is not None)
