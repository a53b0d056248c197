"""The decisions of `site run`, against servers that can say anything."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blockfed.bundles.signatures import ApprovalScope, get_signer_key
from blockfed.errors import ConfigurationError
from blockfed.protocol.code.endpoints import (
    GET_ARCHIVE_PART,
    POLL_CODE,
    ArchivePart,
    CodeAssignment,
    CodeOffer,
)
from blockfed.protocol.code.records import BundleState, PublishedBundle
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.site.code import supervisor as supervisor_module
from blockfed.site.code.job import JobOptions
from blockfed.site.code.session import CodeSession
from blockfed.site.code.store import CodeStore
from blockfed.site.code.supervisor import Supervisor
from blockfed.transport.leader import LeaderClient
from tests.code_delivery.harness import (
    TIMEOUT,
    build_bundle,
    build_raw_archive,
    build_waiting_bundle,
    create_offline_site,
    read_events,
    trust_signer,
)
from tests.support import wait_until

BOARD_KEY, OPERATOR_KEY = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
GOOD, EVIL = build_waiting_bundle("good"), build_waiting_bundle("evil")


class Servers:
    def __init__(self):
        self.assignment, self.part, self.error = CodeAssignment(), None, None
        self.polls, self.errors = [], []

    def offer_bundle(self, bundle, *signatures, **fields):
        self.offer_archive(bundle.encode_archive(), bundle.digest, *signatures, **fields)

    def offer_archive(self, archive, digest, *signatures, is_last=True, **fields):
        self.part = ArchivePart(content=archive, is_last=is_last)
        bundle = PublishedBundle(
            digest=digest, archive_bytes=1, published_at=0, signatures=signatures
        )
        self.assignment = CodeAssignment(bundle=bundle, **fields)

    def wait_for_decision(self):
        """Return the last report, once the site has acted on the current assignment."""
        poll_count = len(self.polls)
        wait_until(lambda: len(self.polls) >= poll_count + 3, TIMEOUT)
        return self.polls[-1].report

    async def answer_call(self, endpoint, request):
        if self.error:
            raise self.error
        if endpoint is GET_ARCHIVE_PART:
            return self.part
        if endpoint is not POLL_CODE:
            return self.errors.append(request.error_class)
        self.polls.append(request)
        return CodeOffer.model_construct(
            assignment=self.assignment, announcement_digest="", interval_seconds=0
        )


@pytest.fixture
def store(tmp_path):
    store = CodeStore(create_offline_site(tmp_path))
    trust_signer(store.site_directory, get_signer_key(BOARD_KEY))
    return store


@pytest.fixture
def events_path(tmp_path):
    return tmp_path / "events"


@pytest.fixture
def servers(store, events_path, monkeypatch):
    servers = Servers()
    monkeypatch.setattr(LeaderClient, "call", lambda _, *args: servers.answer_call(*args))
    monkeypatch.setattr(supervisor_module, "RETRY_SECONDS", 0.1)
    with CodeSession(store.site_directory) as session, ThreadPoolExecutor() as executor:
        supervisor = Supervisor(store, session, JobOptions(arguments=[str(events_path)]))
        servers.run = executor.submit(supervisor.run)
        yield servers
        supervisor.request_stop(signal.SIGTERM)
    assert servers.run.exception() is servers.error


def sign_bundle(store, bundle, key=BOARD_KEY, **changes):
    scope = ApprovalScope(**vars(store.scope) | changes)
    return scope.build_signature_file(key, bundle.digest).signature


def wait_for_events(events_path, *expected_events):
    wait_until(lambda: len(read_events(events_path)) >= len(expected_events), TIMEOUT)
    assert read_events(events_path) == list(expected_events)


def assert_never_started(store, servers, events_path, expected_state):
    """The approved bundle that follows shows that the site could have started a job."""
    report = servers.wait_for_decision()
    assert (report.state, report.running_digest) == (expected_state, None)
    assert store.read_approvals().last_started is None
    servers.offer_bundle(GOOD, sign_bundle(store, GOOD))
    wait_for_events(events_path, "started good")


@pytest.mark.parametrize(
    "fault", ["unsigned", "other_key", "forged_signer", "other_digest", "other_study", "revoked"]
)
def test_wrongly_signed_bundle_never_runs(store, servers, events_path, fault):
    own_signature = sign_bundle(store, EVIL, OPERATOR_KEY)
    signatures = {
        "unsigned": [],
        "other_key": [own_signature],
        "forged_signer": [own_signature.replace(signer=get_signer_key(BOARD_KEY))],
        "other_digest": [sign_bundle(store, GOOD)],
        "other_study": [sign_bundle(store, EVIL, study="pilot")],
        "revoked": [sign_bundle(store, EVIL)],
    }
    if fault == "revoked":
        store.revoke_bundle(EVIL.digest)

    servers.offer_bundle(EVIL, *signatures[fault])

    assert_never_started(store, servers, events_path, BundleState.AWAITING_APPROVAL)


def test_signature_for_another_federation_of_the_same_name_is_ignored(
    store, servers, events_path, tmp_path
):
    other_store = CodeStore(create_offline_site(tmp_path / "other"))

    servers.offer_bundle(EVIL, sign_bundle(other_store, EVIL))

    assert_never_started(store, servers, events_path, BundleState.AWAITING_APPROVAL)


def test_default_policy_trusts_no_signer(store):
    (store.site_directory / "policy.toml").unlink()
    store.save_signatures(GOOD.digest, (sign_bundle(store, GOOD),))

    assert store.find_approval(GOOD.digest) is None


def test_approval_covers_one_study(store):
    store.approve_bundle(GOOD.digest)

    assert store.find_approval(GOOD.digest)
    assert CodeStore(store.site_directory, "pilot").find_approval(GOOD.digest) is None


@pytest.mark.parametrize("fault", ["other_bundle", "other_content", "endless", "outside_path"])
def test_archive_that_the_servers_misname_never_runs(store, servers, events_path, fault):
    digest, archive = GOOD.digest, EVIL.encode_archive()
    if fault == "other_content":
        archive = type(GOOD)(GOOD.manifest, EVIL.contents).encode_archive()
    elif fault == "outside_path":
        archive, digest = build_raw_archive([*EVIL.contents.items(), ("../../x.py", b"")])
    store.approve_bundle(digest)

    servers.offer_archive(archive, digest, is_last=fault != "endless")

    assert_never_started(store, servers, events_path, BundleState.INVALID)


def test_missing_requirement_is_named(store, servers, events_path, caplog):
    bundle = build_waiting_bundle("evil", ["numpy", "blockfed-absent>=2"])

    servers.offer_bundle(bundle, sign_bundle(store, bundle))

    assert_never_started(store, servers, events_path, BundleState.MISSING_REQUIREMENTS)
    assert "needs blockfed-absent>=2 (not installed)" in caplog.text


def test_old_bundle_runs_until_the_new_one_is_approved(store, servers, events_path):
    new = build_waiting_bundle("new")
    servers.offer_bundle(GOOD, sign_bundle(store, GOOD))
    wait_for_events(events_path, "started good")

    servers.offer_bundle(new)
    report = servers.wait_for_decision()
    assert (report.state, report.running_digest) == (BundleState.AWAITING_APPROVAL, GOOD.digest)
    assert read_events(events_path) == ["started good"]

    store.approve_bundle(new.digest)
    wait_for_events(events_path, "started good", "saved good", "started new")


def test_old_bundle_stops_if_its_updates_would_be_refused(store, servers, events_path):
    servers.offer_bundle(GOOD, sign_bundle(store, GOOD))
    wait_for_events(events_path, "started good")

    servers.offer_bundle(EVIL, is_required=True)

    wait_for_events(events_path, "started good", "saved good")
    assert servers.wait_for_decision().running_digest is None


def test_lost_approval_stops_the_job_without_the_servers(store, servers, events_path):
    servers.offer_bundle(GOOD, sign_bundle(store, GOOD))
    wait_for_events(events_path, "started good")
    servers.error = RequestError(ErrorCode.NOT_FOUND, "injected")

    trust_signer(store.site_directory, get_signer_key(OPERATOR_KEY))

    wait_for_events(events_path, "started good", "saved good")
    servers.error = None


def test_revoked_site_ends_after_its_job(store, servers, events_path):
    servers.offer_bundle(GOOD, sign_bundle(store, GOOD))
    wait_for_events(events_path, "started good")

    servers.error = RequestError(ErrorCode.FORBIDDEN, "injected")

    assert servers.run.exception(TIMEOUT) is servers.error
    assert read_events(events_path) == ["started good", "saved good"]


def test_crashed_job_restarts_with_backoff_and_only_a_class_is_reported(
    store, servers, events_path
):
    source = (
        "import sys, time\nprint(time.time(), file=open(sys.argv[1], 'a'))\nsys.exit('patient')"
    )
    servers.offer_bundle(bundle := build_bundle(source), sign_bundle(store, bundle))

    wait_until(lambda: len(read_events(events_path)) >= 3, TIMEOUT)

    first, second, third = map(float, events_path.read_text().split()[:3])
    assert second - first >= 1
    assert third - second >= 2
    assert set(servers.errors) == {"JobFailedError"}
    assert "patient" in store.log_path.read_text()


def test_policy_can_withhold_the_report(store, servers, events_path):
    (store.site_directory / "policy.toml").write_text("allowed_telemetry = []")
    store.approve_bundle(GOOD.digest)

    servers.offer_bundle(GOOD)

    wait_for_events(events_path, "started good")
    servers.wait_for_decision()
    assert not any(poll.report for poll in servers.polls)


def test_publications_do_not_fill_the_disk(store, servers):
    for index in range(3):
        servers.offer_bundle(build_bundle(f"# {index}"))
        servers.wait_for_decision()

    assert len(list(store.directory.glob("bundles/*.bundle"))) == 1


def test_second_supervisor_is_refused(store, servers):
    servers.wait_for_decision()

    with pytest.raises(ConfigurationError, match="another `blockfed site run`"):
        Supervisor(store, None, JobOptions()).run()
