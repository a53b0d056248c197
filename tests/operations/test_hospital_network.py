"""Sites behind a proxy and a single public port, and what `site check` says about each fault."""

import asyncio
import contextlib
import json
import re
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from blockfed import Client
from blockfed.client.connection import Connection
from blockfed.client.token import decode_token
from blockfed.protocol.membership import REVOKE_SITE, RoundRequirements, SiteName
from blockfed.protocol.rpc import Peer, Role, Router
from blockfed.security import authority
from blockfed.security.authority import CertificateAuthority
from blockfed.server.replica.enrollment import add_enrollment_routes
from blockfed.site.diagnostics import diagnosis
from blockfed.site.enrollment import enroll_site
from blockfed.storage.records import read_record, write_record
from blockfed.testing.ports import PortReservations
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.tls import Credentials
from tests.operations.haproxy import run_haproxy
from tests.operations.harness import run_command, start_cluster, submit_delta
from tests.operations.proxy import Proxy
from tests.support import record_home_replies, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("network"), element_count=1 << 18) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def gateway_port(cluster):
    ports = PortReservations()
    address = f"127.0.0.1:{ports.reserve_port()}"
    run_command(cluster, "gateway", address)
    port = int(address.partition(":")[2])
    with run_haproxy(cluster.federation_directory / "haproxy.cfg", port):
        yield port
    ports.close()


@pytest.fixture
def site(cluster, tmp_path):
    return cluster.enroll_site(tmp_path.name, ["report"])


def use_proxy(monkeypatch, proxy):
    for name, value in proxy.environment.items():
        monkeypatch.setenv(name, value)


def change_connection(directory, **changes):
    path = directory / "connection.json"
    write_record(path, read_record(path, Connection).replace(**changes))


def list_faults(directory):
    findings = asyncio.run(diagnosis.Diagnosis(directory).run_checks())
    return "\n".join(str(finding) for finding in findings if finding.remedy)


def list_ports(nodes):
    return [node.address.port for node in nodes]


def test_join_and_check_pass_if_the_proxy_closes_every_tunnel_between_requests(
    cluster, gateway_port, monkeypatch, tmp_path
):
    """An idle timeout would also close a running probe's tunnel whenever the machine stalls."""
    post_request, active_count, closed_counts = HttpNetwork._post_request, 0, []

    @contextlib.asynccontextmanager
    async def post_after_closing(*arguments):
        nonlocal active_count
        if not active_count:  # the pool has not noticed this when it selects a connection
            closed_counts.append(proxy.close_tunnels())
        active_count += 1
        try:
            async with post_request(*arguments) as body:
                yield body
        finally:
            active_count -= 1

    run_command(cluster, "site", "invite", "idle", "-m", "report")
    invitation = decode_token((cluster.directory / "tokens/idle.token").read_text())
    monkeypatch.setattr(HttpNetwork, "_post_request", post_after_closing)
    with Proxy([gateway_port]) as proxy:
        use_proxy(monkeypatch, proxy)
        asyncio.run(enroll_site(invitation, tmp_path, 60))
        faults = list_faults(tmp_path)

    assert faults == ""
    assert sum(closed_counts) >= diagnosis.PROBE_STREAM_COUNT


def test_site_joins_and_trains_through_a_proxy_that_allows_one_port_and_closes_idle_tunnels(
    cluster, gateway_port, monkeypatch
):
    run_command(cluster, "site", "invite", "remote", "-m", "report")
    with Proxy([gateway_port]) as proxy:
        options = {"environment": proxy.environment}
        run_command(cluster, "site", "join", "tokens/remote.token", "remote", **options)
        findings = json.loads(run_command(cluster, "site", "check", "remote", "--json", **options))
        proxy.idle_seconds = 0.5  # only now, because the check reports a closed tunnel as a failure
        use_proxy(monkeypatch, proxy)
        home_paths = record_home_replies(monkeypatch)
        with Client(cluster.directory / "remote") as client:
            initial_values = client.fetch_version().tensors["trunk"].copy()
            for _ in range(2):
                submission, expected_count = submit_delta(client, 1), proxy.idle_close_count + 4
                wait_until(lambda count=expected_count: proxy.idle_close_count >= count)
                assert cluster.close_round() == submission.wait(30).version_number
            np.testing.assert_array_equal(
                client.fetch_version().tensors["trunk"], initial_values + 2
            )

    assert set(proxy.targets) == {f"127.0.0.1:{gateway_port}"}
    assert "/v1/update" in home_paths
    results = {finding["subject"]: finding["result"] for finding in findings}
    assert results["workers"] == "2 of 2 are reachable"
    assert results["link"].startswith("fast enough")


def test_gateway_forwards_to_no_other_port_of_a_node(cluster, gateway_port):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

    def perform_handshake(port):
        with socket.create_connection(("127.0.0.1", gateway_port), 15) as connection:
            name = f"p{port}.worker-0.blockfed.internal"
            context.wrap_socket(connection, server_hostname=name).close()

    perform_handshake(cluster.workers[0].address.port)
    with pytest.raises((ssl.SSLEOFError, ConnectionResetError)):
        perform_handshake(cluster.replicas[0].address.port)  # the same host


def test_client_that_starts_before_the_servers_waits_for_them(cluster, site):
    nodes = [*cluster.replicas, *cluster.workers]
    for node in nodes:
        node.kill()
    with Client(site) as client, ThreadPoolExecutor() as executor:
        future = executor.submit(client.fetch_version, timeout=120)
        time.sleep(1)
        assert not future.done()
        for node in nodes:
            node.start()

        assert set(future.result().tensors) == {"trunk", "report", "xray"}
    cluster.wait_until_ready()


def test_check_names_a_blocked_worker_port(cluster, site):
    with Proxy(list_ports([*cluster.replicas, cluster.workers[0]])) as proxy:
        output = run_command(
            cluster, "site", "check", site, expected_status=2, environment=proxy.environment
        )

    assert f"{cluster.workers[1].address}': the proxy refuses the connection" in output
    assert "ok    workers: 1 of 2 are reachable" in output


def test_check_names_a_closed_port_and_an_absent_proxy(site, monkeypatch):
    ports = PortReservations()
    port = ports.reserve_port()
    change_connection(site, gateway=("127.0.0.1", port))
    assert f"Allow outbound TCP to 127.0.0.1:{port}" in list_faults(site)

    with Proxy([]) as proxy:
        use_proxy(monkeypatch, proxy)
    assert "no connection through the proxy 127.0.0.1" in list_faults(site)
    ports.close()


def test_check_names_a_wrong_name(cluster, site):
    change_connection(site, gateway=("127.0.0.1", cluster.workers[0].address.port))

    assert "wrong name: the server is worker-0, not replica-1" in list_faults(site)


def test_check_names_an_unknown_issuer(site, tmp_path):
    other = CertificateAuthority.create(tmp_path / "other", "other")
    other.issue_credentials(Peer(Role.SITE, "a", "1"), site)

    assert "unknown issuer 'CN=tuvara'" in list_faults(site)


def test_check_and_join_name_tls_interception(cluster, gateway_port, site, tmp_path):
    inspector = CertificateAuthority.create(tmp_path / "authority", "Inspecting Firewall")
    inspector.issue_etcd_credentials("forged", ["replica-0.blockfed.internal"], tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "credential.pem")
    run_command(cluster, "site", "invite", "inspected", "-m", "report")
    token_path = cluster.directory / "tokens/inspected.token"

    with Proxy([*list_ports(cluster.replicas), gateway_port], tls_context=context) as proxy:
        options = {"expected_status": 2, "environment": proxy.environment}
        outputs = [
            run_command(cluster, "site", "check", site, **options),
            run_command(cluster, "site", "join", token_path, "new", "--timeout", 5, **options),
        ]

    for output in outputs:
        assert "TLS interception" in output
        assert "CN=Inspecting Firewall" in output


def test_check_and_client_name_an_expired_certificate(cluster, site, monkeypatch, caplog):
    monkeypatch.setattr(authority, "CERTIFICATE_VALIDITY", timedelta(hours=-1))
    signer = CertificateAuthority(cluster.federation_directory / "authority")
    signer.issue_credentials(Credentials(site).peer, site)

    assert "this site's certificate expired on" in list_faults(site)
    Client(site).close()
    assert "it expired on" in caplog.text


def test_check_names_an_expired_server_certificate(cluster, site, tmp_path):
    replica, key = cluster.replicas[0].address, authority.generate_private_key()
    signer = CertificateAuthority(cluster.federation_directory / "authority")
    peer = Peer(Role.REPLICA, replica.node, "1")
    certificate_pem = signer.sign_public_key(peer, key.public_key(), timedelta(hours=-1))
    authority.write_credentials(tmp_path, signer.certificate_pem, key, certificate_pem)

    async def run():
        router = Router(lambda peer: None)
        add_enrollment_routes(router, SimpleNamespace(add_route=lambda *_: None), signer)
        async with serve_router(router, Credentials(tmp_path), "127.0.0.1", 0) as port:
            change_connection(site, replicas=(replica.replace(port=port),))
            return await diagnosis.Diagnosis(site).run_checks()

    _, clock, server = asyncio.run(run())

    assert (clock.subject, clock.remedy) == ("clock", None)  # read despite the certificate's dates
    assert server.result.startswith("the server's certificate expired on")


def test_check_names_a_revoked_site_and_a_readable_key(cluster, site):
    cluster.operator.call(REVOKE_SITE, SiteName(name=site.name), 30)
    (site / "credential.pem").chmod(0o644)

    faults = list_faults(site)

    assert "revoked" in faults
    assert "chmod 600" in faults


@pytest.mark.parametrize(("day_count", "direction"), [(1000, "ahead of"), (-3, "behind")])
def test_check_blames_only_a_wrong_clock(site, monkeypatch, day_count, direction):
    clock = SimpleNamespace(time=lambda: time.time() + day_count * 86_400)
    monkeypatch.setattr(diagnosis, "time", clock)

    faults = list_faults(site)

    assert faults.startswith(f"FAIL  clock: {abs(day_count) * 24:,}.0 hours {direction}")
    assert faults.count("FAIL") == 1


def test_check_measures_a_limited_link(cluster, site, monkeypatch):
    ports = list_ports([*cluster.replicas, *cluster.workers])
    with Proxy(ports, bytes_per_second=10e6) as proxy:  # 80 Mbit/s
        use_proxy(monkeypatch, proxy)
        result = asyncio.run(diagnosis.Diagnosis(site).run_checks())[-1].result

    rates = [float(rate) for rate in re.findall(r"([\d.]+) Mbit/s", result)]
    assert [10 < rate < 84 for rate in rates] == [True, True]


@pytest.mark.parametrize(("rate", "expected_start"), [(5e6, "fast enough"), (4e6, "too slow")])
def test_link_must_leave_time_for_training(rate, expected_start):
    requirements = RoundRequirements(
        workers=(), upload_bytes=10**9, download_bytes=10**9, duration_seconds=600
    )

    assert diagnosis.assess_link(requirements, rate, rate).result.startswith(expected_start)


def test_link_finding_gives_the_time_of_each_direction():
    requirements = RoundRequirements(
        workers=(), upload_bytes=10**8, download_bytes=10**9, duration_seconds=600
    )

    result = diagnosis.assess_link(requirements, 1e6, 2e7).result

    assert "update of 100.0 MB takes about 100 s and a version of 1,000.0 MB about 50 s" in result
