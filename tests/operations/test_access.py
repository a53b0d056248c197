"""What every node refuses. The standard library is the client, so it shares no code with them."""

import asyncio
import http.client
import importlib
import json
import pkgutil
import socket
import ssl
import time
from contextlib import closing

import pytest

from blockfed import Client, protocol
from blockfed.concurrency import run_all
from blockfed.protocol.errors import ErrorCode
from blockfed.protocol.membership import REVOKE_SITE, SiteName
from blockfed.protocol.rpc import Endpoint, Frame, GetEndpoint, Peer, Role
from blockfed.protocol.sites import LIST_STAGED_CHUNKS, STAGE_CHUNKS, SUBMIT_UPDATE, SubmitRequest
from blockfed.protocol.studies.catalog import INVITE_SITES
from blockfed.security.authority import CertificateAuthority
from blockfed.server.metadata import peers
from blockfed.transport.http.versioning import VERSION_QUERY
from blockfed.transport.tls import Credentials
from tests.operations.harness import (
    build_declaration,
    capture_error,
    generate_frames,
    get_layout,
    request_plan,
    run_as,
    start_cluster,
)
from tests.support import edit_grant, wait_until

SITE_PATHS = {
    "/v1/update/find",
    "/v1/masking",
    "/v1/home",
    "/v1/study/open",
    *("/v1/profile", "/v1/version", "/v1/version/lease", "/v1/update", "/v1/chunks", "/v1/renew"),
    "/v1/budget/merge",
    "/v1/statistics",
    *("/v1/code", "/v1/code/part"),
    *("/v1/staging/put", "/v1/staging/list", "/v1/evaluation/report", "/v1/relay"),
    *(
        "/v1/update/persist",
        "/v1/persisted/put",
        "/v1/witness",
        "/v1/regions",
        "/v1/round",
        "/v1/leader",
    ),
    *("/v1/version/names", "/v1/announcement", "/v1/adoption", "/v1/error"),
    *("/v1/check/time", "/v1/check/requirements", "/v1/check/upload", "/v1/check/download"),
}
NO_DIGESTS = b'{"digests": []}'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("access")) as cluster:
        yield cluster


@pytest.fixture
def nodes(cluster):
    return [*cluster.replicas, *cluster.workers]


@pytest.fixture
def site(cluster, tmp_path):
    return cluster.enroll_site(tmp_path.name, ["report"])


def list_methods_by_path():
    names = [
        module.name for module in pkgutil.walk_packages(protocol.__path__, "blockfed.protocol.")
    ]
    values = [
        v for module in [*map(importlib.import_module, names), peers] for v in vars(module).values()
    ]
    return {
        v.path: "GET" if isinstance(v, GetEndpoint) else "POST"
        for v in values
        if isinstance(v, Endpoint) and not v.path.startswith("/v1/masks/")  # see tests/masks/
    }


def open_connection(node, credentials_directory):
    context = ssl.create_default_context(cafile=node.directory / "ca.pem")
    if credentials_directory:
        context.load_cert_chain(credentials_directory / "credential.pem")
    connection = http.client.HTTPConnection("unused")
    connection.sock = context.wrap_socket(
        socket.create_connection((node.address.host, node.address.port), 10),
        server_hostname=f"p0.{node.name}.blockfed.internal",
    )
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def send_request(connection, path, body=b"{}", headers=None, method="POST"):
    connection.request(method, f"{path}?{VERSION_QUERY}", body, headers or {})
    response = connection.getresponse()
    return response.status, response.read()


def get_status_code(node, credentials_directory, path, body=b"{}", method="POST"):
    with closing(open_connection(node, credentials_directory)) as connection:
        return send_request(connection, path, body, method=method)[0]


def test_missing_or_foreign_certificate_is_refused(nodes, site, tmp_path):
    foreign_authority = CertificateAuthority.create(tmp_path / "authority", "tuvara")
    foreign_authority.issue_credentials(Credentials(site).peer, tmp_path / "foreign")
    etcd_credentials = nodes[0].directory / "etcd-credentials"

    for node in nodes:
        assert get_status_code(node, site, "/v1/chunks", NO_DIGESTS) == 200
        for directory in (None, tmp_path / "foreign", etcd_credentials):
            with pytest.raises(ssl.SSLError, match="ALERT"):
                get_status_code(node, directory, "/v1/chunks", NO_DIGESTS)


@pytest.mark.parametrize(
    ("role", "permitted_paths"), [(Role.SITE, SITE_PATHS), (Role.INVITEE, {"/v1/join"})]
)
def test_hospital_reaches_no_operator_or_node_endpoint(cluster, site, role, permitted_paths):
    peer = Credentials(site).peer
    authority = CertificateAuthority(cluster.federation_directory / "authority")
    authority.issue_credentials(Peer(role, peer.name, peer.credential_id), site)
    methods = list_methods_by_path()
    paths = methods.keys() - permitted_paths - {INVITE_SITES.path}  # see tests/studies
    assert {"/v1/operator/rollback", "/v1/worker/fold", "/v1/etcd/admit"} < paths

    for path in paths:
        codes = [
            {get_status_code(node, site, path, b"", methods[path]) for node in group}
            for group in (cluster.replicas, cluster.workers)
        ]
        # An endpoint is refused wherever it exists, and exists on at least one kind of node.
        assert codes in ([{403}, {404}], [{404}, {403}], [{403}, {403}]), path


@pytest.mark.parametrize(
    ("path", "message", "expected_status"),
    [
        ("/v1/profile", "{}", 200),
        ("/v1/profile", "[", 400),
        ("/v1/renew", " " * 2001, 413),
        ("/v1/operator/sites/list", "{}", 403),
        ("/v1/replica/chain", "{}", 403),
        *[(path, "{}", 400) for path in ("/v1/relay", "/v1/replica/forward", "/v1/chunks", "/")],
    ],
    ids=lambda value: str(value)[:30],
)
def test_relayed_call_has_the_limits_of_its_site(cluster, site, path, message, expected_status):
    body = json.dumps({"path": path, "message_json": message})

    for node in cluster.replicas:
        assert get_status_code(node, site, "/v1/relay", body) == expected_status


def test_site_certificate_does_not_open_etcd(cluster, site):
    for node in cluster.replicas:
        members = json.loads((node.directory / "replica.json").read_text())["members"]
        member = next(member for member in members if member["address"]["node"] == node.name)
        context = ssl.create_default_context(cafile=node.directory / "etcd-credentials/ca.pem")
        context.load_cert_chain(site / "credential.pem")
        port = member["etcd_client_port"]
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=10)
        with closing(connection), pytest.raises((ssl.SSLError, ConnectionError)):
            send_request(connection, "/v3/kv/range")


def test_revocation_ends_open_connections_and_running_transfers(cluster, nodes, site):
    with Client(site) as client:
        base = client.fetch_version().id

    async def run(leader):
        plan = await request_plan(leader, build_declaration(base))

        async def generate_no_frames():
            await asyncio.Event().wait()
            yield

        uploads = [
            asyncio.create_task(
                leader.network.upload(
                    node.address, STAGE_CHUNKS, plan.grant, generate_no_frames(), 60
                )
            )
            for node in cluster.workers
        ]
        connections = [open_connection(node, site) for node in nodes]
        assert {
            send_request(connection, "/v1/chunks", NO_DIGESTS)[0] for connection in connections
        } == {200}
        await asyncio.sleep(1.5)
        assert not any(upload.done() for upload in uploads)

        await asyncio.to_thread(cluster.operator.call, REVOKE_SITE, SiteName(name=site.name), 30)
        revoked_at = time.monotonic()

        assert all(await run_all(map(capture_error, uploads)))
        for connection in connections:
            with closing(connection):
                assert connection.sock.recv(1) == b""
        return time.monotonic() - revoked_at

    assert run_as(site, run) < 5
    new_connections = [open_connection(node, site) for node in nodes]
    time.sleep(1.5)  # a new connection learns the reason, even if a sweep comes first
    for connection in new_connections:
        with closing(connection):
            assert send_request(connection, "/v1/chunks", NO_DIGESTS)[0] == 403


def test_restarted_node_never_serves_a_revoked_site(cluster, site):
    cluster.operator.call(REVOKE_SITE, SiteName(name=site.name), 30)
    leader = cluster.get_leader()
    for node in (cluster.workers[0], next(node for node in cluster.replicas if node is not leader)):
        node.kill()
        node.start()

        def is_refused(node=node):
            try:
                status_code = get_status_code(node, site, "/v1/chunks", NO_DIGESTS)
            except OSError:
                return False
            assert status_code in (403, 503)
            return status_code == 403

        wait_until(is_refused, 60)
    cluster.wait_until_ready(all_replicas=True)  # other tests relay through each replica


def test_site_writes_only_its_own_update_and_its_own_modalities(cluster, site):
    with Client(site) as client:
        base = client.fetch_version().id
    plan = run_as(site, lambda leader: request_plan(leader, build_declaration(base)))
    other_site = cluster.enroll_site("other", ["report"])
    widened_grant = edit_grant(plan.grant, declaration=build_declaration(base, "encoder.xray"))
    xray_chunk = get_layout(cluster).blocks["encoder.xray"].chunks[0]

    def list_codes(directory, grant, frames=()):
        async def upload(leader):
            return await run_all(
                capture_error(
                    leader.network.upload(
                        n.address, STAGE_CHUNKS, grant, generate_frames(frames), 10
                    )
                )
                for n in cluster.workers
            )

        return {error and error.code for error in run_as(directory, upload)}

    assert list_codes(site, plan.grant) == {None}
    assert list_codes(other_site, plan.grant) == {ErrorCode.FORBIDDEN}
    assert list_codes(other_site, edit_grant(plan.grant, site="other")) == {ErrorCode.FORBIDDEN}
    assert list_codes(site, widened_grant) == {ErrorCode.FORBIDDEN}
    xray_frame = Frame(xray_chunk.index, memoryview(bytes(xray_chunk.size)))
    assert list_codes(site, plan.grant, [xray_frame]) == {ErrorCode.BAD_REQUEST}
    for node in cluster.workers:
        assert (
            get_status_code(node, other_site, LIST_STAGED_CHUNKS.path, plan.grant.encode()) == 403
        )
    request = SubmitRequest(declaration=widened_grant.declaration)
    status = run_as(other_site, lambda leader: leader.call(SUBMIT_UPDATE, request))
    assert status.refusal.reason == "block_not_permitted"


def test_oversized_message_is_refused_before_it_is_sent(nodes, site):
    for node in nodes:
        with closing(open_connection(node, site)) as connection:
            status, body = send_request(
                connection, "/v1/chunks", b"", {"Content-Length": str(1 << 30)}
            )
        assert (status, json.loads(body)["code"]) == (413, "too_large")


def test_request_rate_is_limited_for_one_site_only(cluster, nodes, site):
    other_site, padded_body = cluster.enroll_site("unlimited"), NO_DIGESTS.ljust(1 << 20)
    for node in nodes:
        status_codes = [get_status_code(node, site, "/v1/chunks", padded_body) for _ in range(12)]

        assert status_codes[:3] == [200] * 3
        assert 429 in status_codes
        assert get_status_code(node, other_site, "/v1/chunks", NO_DIGESTS) == 200


def test_connection_past_the_limit_replaces_the_longest_idle_one(nodes, site):
    for node in (nodes[0], nodes[-1]):
        connections = [open_connection(node, site) for _ in range(256)]
        assert {
            send_request(connection, "/v1/chunks", NO_DIGESTS)[0] for connection in connections
        } == {200}

        assert get_status_code(node, site, "/v1/chunks", NO_DIGESTS) == 200

        assert send_request(connections[1], "/v1/chunks", NO_DIGESTS)[0] == 200
        with pytest.raises((ssl.SSLError, ConnectionError)):
            send_request(connections[0], "/v1/chunks", NO_DIGESTS)
        for connection in connections:
            connection.close()
