"""Each public call of the client has one deadline, and keeps it under every fault."""

import contextlib
import inspect
from types import SimpleNamespace
from unittest import mock

import pytest
from safetensors.numpy import save_file

from blockfed.client.leases import RELEASE_TIMEOUT_SECONDS
from blockfed.client.session import LOOP_GRACE_SECONDS
from blockfed.model.config import ClusterConfig, RoundConfig, Settings
from blockfed.protocol import control, operators
from blockfed.protocol.announcements import GET_ANNOUNCEMENT, REPORT_ADOPTION, Announcement
from blockfed.protocol.rpc import Empty
from blockfed.site.client import Client, Submission
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.policy import POLICY_FILE_NAME
from blockfed.site.privacy.score_histograms import ScoredExamples
from blockfed.site.private_versions import get_private_path
from blockfed.testing.history.probe import PRIVATE_BLOCK
from tests.deterministic.blocking_client import silence_links, simulate_client
from tests.deterministic.config import BASE_PROBE, Config

TIMEOUT = 30
STALL_SECONDS = 200
TOLERANCE_SECONDS = 0.2  # for the iterations of the event loop
CONFIG = Config(
    probe=BASE_PROBE.replace(has_frozen_base=True),
    settings=Settings(rounds=RoundConfig(duration_seconds=3600, min_contributors=1)),
    cluster=ClusterConfig(chunk_bytes=BASE_PROBE.chunk_bytes),
    worker_count=2,
    staging_memory_bytes=1 << 20,
    staging_disk_bytes=0,
    max_clock_drift=1,
)
PRIVACY_POLICY = "[differential_privacy]\nepsilon = 1\ndelta = 1e-5\nexample_counts = { text = 99 }"


def lease_version(x, timeout):
    with x.client.lease_versions([0], timeout):
        pass


# Each takes the fixture `setup`, and the keyword arguments of the call.
CALLS = {
    "attach_ledger": lambda x, **k: x.client.attach_ledger(x.ledger, **k),
    "close": lambda x, **k: x.client.close(**k),
    "export_named_version": lambda x, **k: x.client.export_named_version(x.path, "first", **k),
    "export_site_model": lambda x, **k: x.client.export_site_model(x.path, "first", **k),
    "fetch_frozen_tensor": lambda x, **k: x.client.fetch_frozen_tensor("trunk.base", **k),
    "fetch_named_version": lambda x, **k: x.client.fetch_named_version("first", **k),
    "fetch_retained_version": lambda x, **k: x.client.fetch_retained_version(0, **k),
    "fetch_schema": lambda x, **k: x.client.fetch_schema(**k),
    "fetch_version": lambda x, **k: x.client.fetch_version(0, **k),
    "get_frozen_blocks": lambda x, **k: x.client.get_frozen_blocks(**k),
    "get_modalities": lambda x, **k: x.client.get_modalities(**k),
    "get_round_info": lambda x, **k: x.client.get_round_info(**k),
    "get_schema": lambda x, **k: x.client.get_schema(**k),
    "get_version_names": lambda x, **k: x.client.get_version_names(**k),
    "lease_versions": lease_version,
    "list_evaluation_requests": lambda x, **k: x.client.list_evaluation_requests(**k),
    "refresh_directory": lambda x, **k: x.client.refresh_directory(**k),
    "reopen_version": lambda x, **k: x.client.reopen_version(x.version_id, **k),
    "report_evaluation": lambda x, **k: x.client.report_evaluation(x.version_id, {"a": 1}, 99, **k),
    "report_scored_examples": lambda x, **k: x.client.report_scored_examples(
        x.version_id, ScoredExamples.parse_arguments("b", [0.5] * 30, [0] * 30), **k
    ),
    "report_scores": lambda x, **k: x.client.report_scores(
        x.version_id, "a", [0.5] * 30, [0] * 30, **k
    ),
    "report_statistics": lambda x, **k: x.client.report_statistics({"text": 99}, **k),
    "resolve_version_name": lambda x, **k: x.client.resolve_version_name("first", **k),
    "start_update": lambda x, **k: x.client.start_update(*x.update, **k),
    "submit_update": lambda x, **k: x.client.submit_update(*x.update, **k),
    "wait": lambda x, **k: x.submission.wait(**k),
    "wait_for_version": lambda x, **k: x.client.wait_for_version(-1, **k),
    "wait_until_accepted": lambda x, **k: x.submission.wait_until_accepted(**k),
}


def list_calls(parameter_name):
    return {
        name
        for owner in (Client, Submission)
        for name, function in inspect.getmembers(owner, inspect.isfunction)
        if not name.startswith("_") and parameter_name in inspect.signature(function).parameters
    }


@pytest.fixture
def setup(name, monkeypatch):
    """The client has done only what the call `name` needs, so that no cache answers it."""
    with simulate_client(CONFIG) as (simulation, client):
        request = control.NamingRequest(name="first", number=0)
        simulation.call_as_operator(control.SET_VERSION_NAME, request)
        x = SimpleNamespace(simulation=simulation, client=client, path=client.directory / "model")
        x.version_id = simulation.call_as_operator(operators.GET_LATEST, Empty())
        if name == "attach_ledger":
            (client.directory / POLICY_FILE_NAME).write_text(PRIVACY_POLICY)
            x.ledger = BudgetLedger(client.directory)
            x.ledger.create_file()
        if name == "refresh_directory":
            serve_announcement(simulation, monkeypatch)
        if name == "export_site_model":
            prepare_private_file(client, x.version_id)
        if name in ("close", "reopen_version", "wait", "wait_until_accepted") or "update" in name:
            base = client.fetch_version(with_frozen_base=False)
            tensors = {
                key: values + (key == "trunk.weight") for key, values in base.tensors.items()
            }
            x.update = base, tensors, {"trunk": 99}
        if name in ("close", "wait", "wait_until_accepted"):
            send_update = client.submit_update if name == "close" else client.start_update
            x.submission = send_update(*x.update)
        yield x


def serve_announcement(simulation, monkeypatch):
    """The simulated nodes have no certificate authority."""
    monkeypatch.setattr("blockfed.client.announcements.read_generation", lambda _: 0)
    for node in simulation.cluster.replicas:
        for call, reply in ((GET_ANNOUNCEMENT, Announcement()), (REPORT_ADOPTION, Empty())):
            node.service.router.add_call(call, mock.AsyncMock(return_value=reply))


def prepare_private_file(client, version_id):
    path = get_private_path(client.directory, version_id)
    path.parent.mkdir()
    name = f"{PRIVATE_BLOCK}.weight"
    save_file({name: CONFIG.probe.create_initial_tensors()[name]}, path)


def measure_call(setup, name, **options):
    started_at = setup.simulation.scheduler.now
    with contextlib.suppress(TimeoutError):
        CALLS[name](setup, timeout=TIMEOUT, **options)
    return setup.simulation.scheduler.now - started_at


def test_every_call_with_a_timeout_is_checked():
    assert CALLS.keys() == list_calls("timeout") - {"run_coroutine"}


@pytest.mark.parametrize("name", sorted(CALLS.keys() - {"wait"}))
def test_call_succeeds_beside_a_silent_minority(setup, name):
    cluster = setup.simulation.cluster
    followers = [node for node in cluster.replicas if node is not cluster.find_leader()]
    silence_links(setup.simulation, followers[:1])
    started_at = cluster.scheduler.now

    CALLS[name](setup, timeout=TIMEOUT)

    assert cluster.scheduler.now - started_at < TIMEOUT


@pytest.mark.parametrize("request_count", [0, 1, 2, 4])
@pytest.mark.parametrize("name", CALLS)
def test_call_ends_if_slow_servers_become_silent(setup, name, request_count):
    """A step that restarted the timeout would exceed it by the delays of the earlier ones."""
    simulation, replies = setup.simulation, []

    def delay_reply(_step, is_reply, caller, *_):
        if is_reply and caller is simulation.node:
            replies.append(None)
            return 1.5 if len(replies) <= 2 * request_count else STALL_SECONDS
        return None

    simulation.cluster.fabric.step_observers.append(delay_reply)

    assert measure_call(setup, name) <= TIMEOUT + RELEASE_TIMEOUT_SECONDS + TOLERANCE_SECONDS


@pytest.mark.parametrize("blocks_loop", [False, True])
@pytest.mark.parametrize("name", CALLS)
def test_call_ends_beside_a_stalled_disk(setup, name, blocks_loop):
    with setup.simulation.stall_disk(STALL_SECONDS, blocks_loop=blocks_loop):
        assert measure_call(setup, name) <= TIMEOUT + LOOP_GRACE_SECONDS + TOLERANCE_SECONDS


@pytest.mark.parametrize("name", CALLS)
def test_caller_opens_no_file(setup, name):
    """No timeout could end that wait, at whichever step the disk stalls."""
    with setup.simulation.stall_disk(STALL_SECONDS, blocks_loop=False, delays_jobs=False):
        assert measure_call(setup, name) <= TIMEOUT + TOLERANCE_SECONDS


@pytest.mark.parametrize("name", ["lease_versions"])
def test_lease_ends_beside_a_stalled_disk(setup, name):
    simulation = setup.simulation
    with contextlib.ExitStack() as stack, setup.client.lease_versions([0], TIMEOUT):
        stack.enter_context(simulation.stall_disk(STALL_SECONDS, blocks_loop=True))
        started_at = simulation.scheduler.now

    assert simulation.scheduler.now - started_at < TIMEOUT


@pytest.mark.parametrize("error_class", [ValueError, OSError, SystemExit, KeyboardInterrupt])
@pytest.mark.parametrize("name", sorted(list_calls("on_progress") - {"reopen_version"}))
def test_exception_in_a_callback_ends_only_its_call(setup, name, error_class):
    def raise_error(completed_bytes, _):
        if completed_bytes:
            raise error_class("from the callback")

    def run_call():
        result = CALLS[name](setup, timeout=TIMEOUT, on_progress=raise_error)
        if name == "start_update":
            result.wait_until_accepted(TIMEOUT)

    started_at = setup.simulation.scheduler.now
    with pytest.raises(error_class, match="from the callback"):
        run_call()

    assert setup.client.fetch_version(timeout=TIMEOUT).number == 0
    setup.client.close(timeout=TIMEOUT)
    assert setup.simulation.scheduler.now - started_at < TIMEOUT
