"""Named operators and viewers, on real processes."""

import json
import shutil

import pytest

from blockfed import Operator
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.control import GET_SNAPSHOT, SET_PAUSED
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import (
    ADD_SITES,
    UPDATE_SITE,
    SiteBatch,
    SiteChange,
    SiteRecord,
    SiteState,
)
from blockfed.protocol.relay import ForwardedRequest
from blockfed.protocol.rpc import Empty, Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.server.cluster.restore_actions import ActionReplay
from blockfed.server.coordinator.records import STATE_KEY
from blockfed.transport.tls import Credentials
from tests.operations.harness import run_command, start_cluster
from tests.operations.test_access import get_status_code, list_methods_by_path
from tests.support import wait_until

OWN_KEY_PATHS = {"/v1/renew", "/v1/adoption"}
VIEWER_PATHS = OWN_KEY_PATHS | {
    *("/v1/operator/timing", "/v1/operator/traffic"),
    *("/v1/study/open", "/v1/operator/studies/list"),
    *("/health", "/metrics", "/v1/usage", "/v1/replica/status", "/v1/relay", "/v1/leader"),
    *("/v1/announcement", "/v1/check/time", "/v1/profile", "/v1/regions", "/v1/round"),
    "/v1/version/names",
    *(f"/v1/evaluation/{name}" for name in ("get", "sites", "overview", "pooled")),
    *(f"/v1/operator/{name}" for name in ("status", "latest", "record", "actions", "activity")),
    *(f"/v1/operator/{name}" for name in ("agreement", "dashboard", "statistics", "sites/list")),
    "/v1/operator/operators/list",
    *("/v1/operator/code/list", "/v1/code/part"),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("operators"), worker_count=1) as cluster:
        cluster.close_round()
        yield cluster


@pytest.fixture
def add_person(cluster, tmp_path):
    def add_person(name, **options):
        cluster.operator.add_operator(name, tmp_path / name, timeout=60, **options)
        return tmp_path / name

    yield add_person
    for record in cluster.operator.list_operators(60):
        cluster.operator.revoke_operator(record.name, 60)


def list_served_paths(nodes, directory):
    return {
        path
        for node in nodes
        for path, method in list_methods_by_path().items()
        if get_status_code(node, directory, path, method=method) not in (403, 404)
    }


def test_viewer_reaches_only_reading_routes_and_changes_nothing(cluster, add_person):
    directory, operator = add_person("viewer-1"), cluster.operator

    def read_state():
        state = operator.call(GET_SNAPSHOT, Empty()).values[STATE_KEY]
        return state, operator.get_registry(), operator.list_actions()

    expected_state = read_state()
    nodes = [cluster.get_leader(), *cluster.workers]
    relayed = json.dumps({"path": SET_PAUSED.path, "message_json": '{"is_paused": true}'})

    assert list_served_paths(nodes, directory) == VIEWER_PATHS
    for replica in cluster.replicas:
        assert get_status_code(replica, directory, "/v1/relay", relayed.encode()) == 403
    assert read_state() == expected_state
    assert sum(path.read_text().count("BEGIN PRIVATE KEY") for path in directory.rglob("*")) == 1


def test_viewer_uses_the_reading_methods(add_person, tmp_path):
    with Operator(add_person("viewer-1")) as viewer:
        assert viewer.get_status(60).latest.number == 1
        assert not any(viewer.check_health().values())
        assert viewer.list_actions(60)[-1].command == "operator add"
        assert viewer.build_model_card(timeout=60).render_markdown()
        viewer.compare_versions(timeout=60)
        with pytest.raises(RequestError, match="a viewer can neither"):
            viewer.export_version(tmp_path / "model.safetensors", timeout=60)


def test_commands_add_a_person_whom_the_audit_log_names_until_revoked(cluster, tmp_path):
    directory, federation = tmp_path / "person", ("-d", cluster.operator.directory)
    run_command(cluster, "operator", "add", "person-1", directory, "--role=operator", *federation)
    run_command(cluster, "version", "pin", "0", "-d", directory)

    assert "person-1" in run_command(cluster, "operator", "list", "-d", directory)
    run_command(cluster, "operator", "revoke", "person-1", *federation)

    assert [(a.actor, a.command) for a in cluster.operator.list_actions()[-3:]] == [
        ("operator/operator", "operator add"),
        ("operator/person-1", "version pin"),
        ("operator/operator", "operator revoke"),
    ]
    assert cluster.operator.list_operators() == []
    wait_until(lambda: {get_status_code(n, directory, "/v1/usage") for n in cluster.nodes} == {403})


def test_named_operator_cannot_change_who_is_trusted(cluster, add_person, tmp_path):
    directory, leader = add_person("person-1", role="operator"), cluster.get_leader()

    for name in ("announcement", "operators/add", "credentials/revoke", "sites/add", "accept-loss"):
        assert get_status_code(leader, directory, f"/v1/operator/{name}") == 403
    with Operator(directory) as operator:
        assert operator.export_version(tmp_path / "model.safetensors", timeout=60) == 1
        with pytest.raises(ConfigurationError, match="holds no signing key"):
            operator.add_operator("person-2", tmp_path / "other")


@pytest.mark.parametrize(
    ("name", "message"), [("PERSON-1", "exists"), ("operator", "exists"), ("a b", "invalid")]
)
def test_ambiguous_or_invalid_name_gets_no_certificate(add_person, tmp_path, name, message):
    add_person("person-1")

    with pytest.raises(BlockfedError, match=message):
        add_person(name)
    assert not (tmp_path / name / "credential.pem").exists()


def test_restore_repeats_additions_and_revocations(cluster, add_person):
    operator = cluster.operator
    for name in ("kept", "revoked"):
        add_person(name)
    replay = ActionReplay(operator.fetch_layout(), operator.call(GET_SNAPSHOT, Empty()))
    add_person("added")
    operator.revoke_operator("revoked")

    replay.repeat_actions(operator.list_actions()[-2:])

    assert set(replay.state.active_operators) == {"kept", "added"}


def test_certificate_whose_record_is_lost_is_refused(cluster, add_person):
    directory = add_person("person-1")
    peer = Peer(Role.OPERATOR, "person-1", "lost", access=Credentials(directory).peer.access)
    authority = CertificateAuthority(cluster.operator.directory / "authority")
    authority.issue_credentials(peer, directory)

    with Operator(directory) as viewer, pytest.raises(RequestError, match="not registered"):
        viewer.get_status(60)


def test_lost_certificate_reaches_no_route_of_a_replica(cluster, add_person):
    directory = add_person("person-1", role="operator")
    peer = Peer(Role.OPERATOR, "person-1", "lost", access=Credentials(directory).peer.access)
    authority = CertificateAuthority(cluster.operator.directory / "authority")
    authority.issue_credentials(peer, directory)

    for replica in cluster.replicas:
        for path in ("/v1/chunks", "/v1/operator/chunks/reserve"):
            assert get_status_code(replica, directory, path, b'{"digests": []}') in (403, 503)


@pytest.mark.parametrize("state", [SiteState.REVOKED, SiteState.ENROLLED])
def test_site_record_cannot_take_another_partys_credential(cluster, add_person, state):
    credential_id = Credentials(add_person("person-1")).peer.credential_id
    site = SiteRecord(name="other", credential_id=credential_id, modalities=(), state=state)

    with pytest.raises(RequestError, match="site 'other'"):
        cluster.operator.call(ADD_SITES, SiteBatch(sites=(site,)), 60)
    assert [record.name for record in cluster.operator.list_operators(60)] == ["person-1"]


def test_quarantine_outlasts_a_new_credential(cluster):
    cluster.enroll_site("quarantined")
    cluster.operator.call(UPDATE_SITE, SiteChange(name="quarantined", is_quarantined=True), 60)
    cluster.operator.revoke_site("quarantined", 60)

    cluster.operator.invite_sites([RosterEntry(name="quarantined", modalities=())], timeout=60)

    (site,) = (s for s in cluster.operator.get_registry(60).sites if s.name == "quarantined")
    cluster.operator.revoke_site("quarantined", 60)  # a later rotation would wait for it
    assert (site.state, site.is_quarantined) == (SiteState.INVITED, True)


def test_forwarded_identity_of_other_callers_has_no_new_field():
    request = ForwardedRequest(peer=Peer(Role.SITE, "a", "id"), path="/", message_json="{}")

    assert "access" not in json.loads(request.model_dump_json())["peer"]


def test_viewer_renews_in_a_rotation_and_survives_failover(cluster, add_person, tmp_path):
    directory, operator = add_person("viewer-1"), cluster.operator
    old_directory = shutil.copytree(directory, tmp_path / "copy")
    operator.rotate_authority(60)
    wait_until(lambda: not operator.get_authority_status(60).outdated_nodes, 120)
    with pytest.raises(BlockfedError, match=r"viewer-1.* would be locked out"):
        operator.retire_authority(60)

    with Operator(directory):
        wait_until(lambda: not operator.get_authority_status(60).outdated_operators, 120)
    wait_until(lambda: get_status_code(cluster.get_leader(), old_directory, "/v1/usage") == 403)
    operator.retire_authority(120)
    cluster.get_leader().kill()

    with Operator(directory) as viewer:
        assert [record.name for record in viewer.list_operators(120)] == ["viewer-1"]
        with pytest.raises(RequestError, match="a viewer can neither"):
            viewer.pause_rounds(60)
