"""Faults that race with an operator's commands. Each records a failure if a command is not kept."""

import secrets
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from blockfed.protocol.control import CHANGE_SETTINGS, SET_PAUSED, PauseRequest, SettingsChange
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.protocol.membership import REVOKE_SITE, SiteName
from blockfed.site.client import Client, Submission
from blockfed.testing.faults.experiment import RECOVERY_TIMEOUT_SECONDS, Experiment, wait_until
from blockfed.testing.faults.injectors import kill_nodes, pause_nodes
from blockfed.testing.faults.targets import Nodes
from blockfed.testing.history.events import OPERATOR, Extension, Pause, Threshold

PAUSED_ROUND_COUNT = 3  # in this time the sites that had not submitted yet do so, and exit
OLD_DISK_SECONDS = 40  # longer than a restarted replica waits for absent ones
OUTLIER_DELTA = 1e6
LONG_ROUND_SECONDS = 3600
THRESHOLD_BLOCK = "encoder.text"


@contextmanager
def pause_rounds(experiment: Experiment) -> Iterator[int]:
    """Keep a round open, by `round pause` or by a long duration, and yield its number."""
    uses_setting = experiment.random.random() < 0.5

    def set_paused(is_paused: bool) -> None:
        if uses_setting:
            seconds = LONG_ROUND_SECONDS if is_paused else experiment.plan.round_seconds
            _change_setting(experiment, "rounds.duration_seconds", seconds)
        else:
            request = PauseRequest(is_paused=is_paused)
            experiment.cluster.operator.call(SET_PAUSED, request, RECOVERY_TIMEOUT_SECONDS)

    def check_latest_number(number: int) -> None:
        if (latest := experiment.get_status().latest.number) != number:
            experiment.record_failure(f"version {latest} followed a pause at version {number}")

    experiment.wait_for_step()
    experiment.run_directory.exit_path.touch()
    set_paused(True)
    paused_at, status = time.monotonic(), experiment.get_status()
    number, is_masked = status.latest.number, experiment.plan.probe.is_masked
    if is_masked and status.is_sealed:  # this round alone commits during the pause
        number += 1
        wait_until(lambda: experiment.get_status().latest.number >= number, "the sealed round")
    yield number + 1
    if is_masked:  # long enough for a further round to be sealed and committed
        end_time = paused_at + PAUSED_ROUND_COUNT * experiment.plan.round_seconds
        time.sleep(max(end_time - time.monotonic(), 0))
    check_latest_number(number)
    experiment.recorder.append(Pause(actor=OPERATOR, number=number), paused_at)
    experiment.run_directory.exit_path.unlink(missing_ok=True)
    set_paused(False)


def _change_setting(experiment: Experiment, key: str, value: float) -> None:
    change = SettingsChange(values={key: value})
    experiment.cluster.operator.call(CHANGE_SETTINGS, change, RECOVERY_TIMEOUT_SECONDS)


def _wait_for_exits(experiment: Experiment) -> None:
    time.sleep(PAUSED_ROUND_COUNT * experiment.plan.round_seconds)


def _enroll_client(experiment: Experiment) -> Client:
    """Return a client of a new site. It has no slot, so no version with its update decodes."""
    directory = experiment.cluster.enroll_site(f"faulty-{secrets.token_hex(4)}", ["text"])
    return Client(directory)


def _submit_delta(client: Client, delta: float) -> Submission:
    base = client.fetch_version(timeout=RECOVERY_TIMEOUT_SECONDS)
    tensors = {**base.tensors, "trunk.weight": base.tensors["trunk.weight"] + delta}
    return client.submit_update(base, tensors, {"trunk": 100}, timeout=RECOVERY_TIMEOUT_SECONDS)


def _revoke_client(experiment: Experiment, client: Client) -> None:
    client.close(persist=False)
    request = SiteName(name=client.directory.name)
    experiment.cluster.operator.call(REVOKE_SITE, request, RECOVERY_TIMEOUT_SECONDS)


@contextmanager
def revoke_site(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Revoke a site whose update is accepted and persisted, just after killing `nodes`."""
    with ExitStack() as stack:
        with pause_rounds(experiment), _enroll_client(experiment) as client:
            _submit_delta(client, 0.25)
            client.close()
            _wait_for_exits(experiment)
            stack.enter_context(kill_nodes(experiment, nodes))
            _revoke_client(experiment, client)
        yield


@contextmanager
def send_outlier(experiment: Experiment, _: Nodes) -> Iterator[None]:
    """Submit an outlier early in a round, from a site of which the guard has no sample."""
    with _enroll_client(experiment) as client:
        submission = None
        with pause_rounds(experiment), suppress(UpdateRefusedError):
            submission = _submit_delta(client, OUTLIER_DELTA)
            _wait_for_exits(experiment)
        with suppress(UpdateRefusedError):
            if submission and submission.wait(RECOVERY_TIMEOUT_SECONDS).counted_blocks:
                experiment.record_failure("an outlier was counted")
        _revoke_client(experiment, client)
    yield


@contextmanager
def restart_while_paused(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    with pause_rounds(experiment):
        _wait_for_exits(experiment)
        with kill_nodes(experiment, nodes):
            pass
    yield


@contextmanager
def set_threshold(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Set a lasting example threshold that about half of the rounds reach, and kill `nodes`."""
    min_examples = experiment.random.randint(100, 300)
    with pause_rounds(experiment) as number:
        _change_setting(experiment, f"min_examples.{THRESHOLD_BLOCK}", min_examples)
        experiment.recorder.append(
            Threshold(
                actor=OPERATOR, block=THRESHOLD_BLOCK, number=number, min_examples=min_examples
            )
        )
    with kill_nodes(experiment, nodes):
        yield


@contextmanager
def extend_model(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Kill `nodes` during the next extension, if one is left."""
    blocks = experiment.plan.probe.appended_blocks[experiment.extension_count :][:1]
    experiment.extension_count += len(blocks)
    paths = experiment.run_directory.get_model_paths(experiment.extension_count)

    def append_block() -> None:
        started_at = time.monotonic()
        number = experiment.cluster.operator.extend_model(*paths, RECOVERY_TIMEOUT_SECONDS)
        event = Extension(actor=OPERATOR, number=number, blocks=frozenset(blocks))
        experiment.recorder.append(event, started_at)

    experiment.wait_for_step()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(append_block) for _ in blocks]
        with kill_nodes(experiment, nodes):
            for future in futures:
                future.result()
            yield


@contextmanager
def kill_during_lease(experiment: Experiment, nodes: Nodes) -> Iterator[None]:
    """Lease the versions that leave retention next, and export the oldest after the fault."""
    operator, numbers = experiment.cluster.operator, experiment.get_status().retained_versions
    recent_numbers = numbers[-experiment.plan.retained_version_count :][1:6]
    with operator.lease_versions(recent_numbers, RECOVERY_TIMEOUT_SECONDS) as leased_numbers:
        with kill_nodes(experiment, nodes):
            yield
        experiment.wait_for_progress(len(recent_numbers))
        if lost_numbers := leased_numbers - set(experiment.get_status().retained_versions):
            experiment.record_failure(f"the leased versions {sorted(lost_numbers)} were deleted")
        elif leased_numbers:
            path = experiment.run_directory.path / "export.safetensors"
            operator.export_version(path, min(leased_numbers), timeout=RECOVERY_TIMEOUT_SECONDS)


@contextmanager
def expose_old_disk(experiment: Experiment, replicas: Nodes) -> Iterator[None]:
    """Run a majority that lacks the latest versions. Only the witnesses keep it from committing."""
    outdated, *others = experiment.random.sample(replicas, len(replicas))
    lagging, newer = others[: len(others) // 2], others[len(others) // 2 :]
    snapshot = outdated.directory / "snapshot"
    experiment.wait_for_replicas()
    with ExitStack() as stack:
        with kill_nodes(experiment, lagging):
            experiment.wait_for_progress(1)
            with pause_nodes(experiment, [outdated]):
                time.sleep(0.2)  # a system call in progress still completes
                shutil.copytree(outdated.data_directory, snapshot)
            experiment.wait_for_progress(5)
            stack.enter_context(kill_nodes(experiment, newer))
            with kill_nodes(experiment, [outdated]):
                shutil.rmtree(outdated.data_directory)
                snapshot.rename(outdated.data_directory)
        time.sleep(OLD_DISK_SECONDS)
        experiment.probe_replicas([outdated, *lagging])
    yield
    experiment.wait_for_replicas()
