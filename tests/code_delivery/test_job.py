"""One job under a launcher: what it verifies at its start, and how it ends."""

import json
import os
import shlex
import sys

import psutil
import pytest

from blockfed.errors import EXPECTED_ERROR_STATUS, ConfigurationError
from blockfed.site.code.job import JobOptions, JobProcess, parse_launcher
from blockfed.site.code.store import CodeStore
from tests.code_delivery.harness import (
    TIMEOUT,
    build_bundle,
    build_waiting_bundle,
    create_offline_site,
    get_last_process,
    is_running,
    read_events,
)
from tests.support import wait_until

# Like `sbatch --wait`, it copies the script and waits for the file `queue` to go. Its job gets
# neither its environment nor its signals.
SCHEDULER_SCRIPT = """
import os, shutil, subprocess, sys, time

directory, script, *arguments = sys.argv[1:]
copy = shutil.copy(script, f"{directory}/slurm_script")
while os.path.exists(f"{directory}/queue"):
    time.sleep(0.05)
sys.exit(subprocess.call([copy, *arguments], env={}, start_new_session=True))
"""
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]


@pytest.fixture
def store(tmp_path):
    return CodeStore(create_offline_site(tmp_path))


@pytest.fixture
def events_path(tmp_path):
    return tmp_path / "events"


@pytest.fixture
def scheduler(tmp_path):
    return [sys.executable, "-c", SCHEDULER_SCRIPT, str(tmp_path)]


@pytest.fixture
def start_job(store, events_path):
    jobs = []

    def start_job(bundle, launcher=(), arguments=(), stop_timeout_seconds=TIMEOUT):
        store.save_bundle(bundle)
        store.approve_bundle(bundle.digest)
        options = JobOptions(launcher, [str(events_path), *arguments], stop_timeout_seconds)
        jobs.append(JobProcess(store, bundle.digest, options))
        return jobs[-1]

    yield start_job
    for job in jobs:
        job.kill_process()


def wait_for_end(job):
    wait_until(lambda: not job.poll_process(), TIMEOUT)


def test_job_gets_its_arguments_unchanged_and_imports_its_modules(
    store, start_job, scheduler, events_path
):
    source = (
        "import json, os, sys, lib.model\n"
        "names = [f'BLOCKFED_{x}' for x in ('SITE_DIRECTORY', 'SITE_NAME', 'BUNDLE_DIGEST')]\n"
        "json.dump([*sys.argv[2:], *map(os.getenv, names), lib.model.x], open(sys.argv[1], 'w'))"
    )
    bundle = build_bundle(source, **{"lib/model.py": b"x = 7"})
    arguments = ["a b", "$HOME", "; true", "*", ""]

    wait_for_end(job := start_job(bundle, scheduler, arguments))

    assert job.exit_status == 0
    expected = [*arguments, str(store.site_directory), "st-anne", bundle.digest, 7]
    assert json.loads(events_path.read_text()) == expected
    assert not any(store.jobs_directory.iterdir())


def test_launcher_is_split_without_a_shell():
    assert parse_launcher("env 'A=b c' $HOME ;") == ["env", "A=b c", "$HOME", ";"]
    with pytest.raises(ConfigurationError, match="not an executable"):
        parse_launcher(shlex.quote("blockfed-absent"))


@pytest.mark.parametrize("has_scheduler", [False, True])
def test_stop_waits_until_the_job_has_saved(start_job, scheduler, events_path, has_scheduler):
    job = start_job(build_waiting_bundle("a"), scheduler * has_scheduler)
    wait_until(lambda: read_events(events_path), TIMEOUT)

    job.request_stop()
    wait_for_end(job)

    assert read_events(events_path) == ["started a", "saved a"]
    assert job.exit_status is None


def test_stop_reaches_each_rank_of_torchrun(start_job, events_path):
    job = start_job(
        build_waiting_bundle("a"), [*TORCHRUN, "--master-addr=127.0.0.1", "--master-port=0"]
    )
    wait_until(lambda: len(read_events(events_path)) == 2, TIMEOUT)

    job.request_stop()
    wait_for_end(job)

    assert read_events(events_path) == ["started a"] * 2 + ["saved a"] * 2


def test_job_ends_if_its_launcher_is_killed(start_job, scheduler, events_path):
    job = start_job(build_waiting_bundle("a"), scheduler)
    wait_until(lambda: read_events(events_path), TIMEOUT)

    get_last_process(events_path).parent().kill()
    wait_for_end(job)

    assert read_events(events_path) == ["started a", "saved a"]
    assert job.exit_status == -9


def test_job_that_ignores_sigterm_is_killed_after_the_timeout(start_job, scheduler, events_path):
    source = "import signal\nsignal.signal(15, signal.SIG_IGN)\nimport os, sys, time\n"
    source += (
        "print('started a', os.getpid(), file=open(sys.argv[1], 'w'), flush=True)\ntime.sleep(200)"
    )
    job = start_job(build_bundle(source), scheduler, stop_timeout_seconds=0.2)
    wait_until(lambda: read_events(events_path), TIMEOUT)
    process = get_last_process(events_path)

    job.request_stop()
    wait_for_end(job)

    assert not is_running(process)


def test_stop_does_not_wait_for_the_queue(start_job, scheduler, events_path, tmp_path):
    (tmp_path / "queue").touch()
    job = start_job(build_waiting_bundle("a"), scheduler)
    wait_until((tmp_path / "slurm_script").exists, TIMEOUT)

    job.request_stop()
    wait_for_end(job)
    late_status = os.spawnv(os.P_WAIT, tmp_path / "slurm_script", ["job", str(events_path)])

    assert late_status == EXPECTED_ERROR_STATUS
    assert read_events(events_path) == []


@pytest.mark.parametrize("change", ["revoked", "altered"])
def test_bundle_is_verified_when_the_queued_job_starts(
    store, start_job, scheduler, events_path, tmp_path, change
):
    (tmp_path / "queue").touch()
    job = start_job(bundle := build_waiting_bundle("a"), scheduler)

    if change == "revoked":
        store.revoke_bundle(bundle.digest)
    else:
        [path] = store.directory.glob("bundles/*.bundle")
        path.write_bytes(build_waiting_bundle("b").encode_archive())
    (tmp_path / "queue").unlink()
    wait_for_end(job)

    assert job.exit_status == EXPECTED_ERROR_STATUS
    assert read_events(events_path) == []
    assert "the job does not start" in store.log_path.read_text()


def test_edit_by_one_job_does_not_reach_the_next(start_job, events_path):
    source = (
        "import model, os, sys\nprint('started', model.x, 0, file=open(sys.argv[1], 'a'))\n"
        "os.chmod(model.__file__, 0o600)\nopen(model.__file__, 'w').write('x = -1')"
    )

    for _ in range(2):
        wait_for_end(job := start_job(build_bundle(source, **{"model.py": b"x = 1"})))

    assert job.exit_status == 0
    assert read_events(events_path) == ["started 1"] * 2


def test_job_that_has_stopped_its_process_group_is_killed(start_job):
    job = start_job(build_bundle(""), ["/bin/sh", "-c", "kill -STOP 0"])
    watchdog = psutil.Process(job._watchdog.pid)
    wait_until(lambda: watchdog.status() == psutil.STATUS_STOPPED, TIMEOUT)

    job.kill_process()

    assert not is_running(watchdog)
