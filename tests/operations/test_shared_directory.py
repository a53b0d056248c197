"""A running process follows what another process changes in its directory."""

import asyncio
import subprocess
import threading
import time
import urllib.error
import urllib.request
from contextlib import closing

import pytest

from blockfed import Client
from blockfed.client import session
from blockfed.client.connection import Connection
from blockfed.security import renewal
from blockfed.security.trust import read_trusted_pems
from blockfed.storage.records import read_record, write_record
from blockfed.testing.ports import PortReservations
from tests.operations.harness import run_command, start_cluster, submit_delta
from tests.support import build_command, wait_until

TIMEOUT_SECONDS = 120


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        yield cluster


def send_request(url, authorization, body=None):
    """Return the reply's text, or None for an error."""
    request = urllib.request.Request(url, body, {"Authorization": authorization})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return reply.read().decode()
    except urllib.error.HTTPError as error:
        error.close()
        return None


def test_job_and_dashboard_survive_a_retirement(cluster):
    operator, site = cluster.operator, cluster.enroll_site("a")
    command = build_command("dashboard", "-d", cluster.federation_directory)
    with Client(site) as client, subprocess.Popen(command, stdout=subprocess.PIPE) as dashboard:
        try:
            url, token = dashboard.stdout.readline().decode().split()[-1].split("#")
            session_key = send_request(f"{url}session", token, b"")
            client.fetch_version(timeout=TIMEOUT_SECONDS)
            operator.rotate_authority(TIMEOUT_SECONDS)
            run_command(cluster, "site", "refresh", site)
            wait_until(
                lambda: not operator.get_authority_status(60).outdated_nodes, TIMEOUT_SECONDS
            )
            operator.retire_authority(TIMEOUT_SECONDS)
            (replica,) = cluster.replicas
            wait_until(lambda: len(read_trusted_pems(replica.directory)) == 1, TIMEOUT_SECONDS)
            replica.kill()  # ends the connections that predate the retirement
            replica.start()
            cluster.wait_until_ready()

            submit_delta(client, 1)
            wait_until(lambda: send_request(f"{url}view", session_key), TIMEOUT_SECONDS)
        finally:
            dashboard.kill()


def test_job_completes_the_interrupted_renewal_of_another_process(cluster, monkeypatch):
    def fail_write(*_):
        raise OSError("interrupted")

    site = cluster.enroll_site("a")
    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT_SECONDS)
        cluster.operator.rotate_authority(TIMEOUT_SECONDS)
        with monkeypatch.context() as patch, Client(site) as other:
            patch.setattr(renewal, "write_certificate", fail_write)
            with pytest.raises(OSError, match="interrupted"):
                other.refresh_directory(TIMEOUT_SECONDS)

        client.fetch_version(timeout=TIMEOUT_SECONDS)


def test_short_job_completes_a_slow_adoption_before_it_exits(cluster, monkeypatch):
    async def request_certificate_slowly(*arguments):
        await asyncio.sleep(session.RENEWAL_GRACE_SECONDS + 1)
        await renewal.request_certificate(*arguments)

    site = cluster.enroll_site("a")
    cluster.operator.rotate_authority(TIMEOUT_SECONDS)
    monkeypatch.setattr(session, "request_certificate", request_certificate_slowly)

    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT_SECONDS)

    assert not cluster.operator.get_authority_status(TIMEOUT_SECONDS).outdated_sites


def test_close_does_not_wait_for_an_adoption_during_an_outage(cluster, monkeypatch):
    async def request_certificate_in_outage(*arguments):
        await asyncio.to_thread(is_fetched.wait, TIMEOUT_SECONDS)
        cluster.replicas[0].kill()
        is_killed.set()
        await renewal.request_certificate(*arguments)

    site, is_fetched, is_killed = cluster.enroll_site("a"), threading.Event(), threading.Event()
    cluster.operator.rotate_authority(TIMEOUT_SECONDS)
    monkeypatch.setattr(session, "request_certificate", request_certificate_in_outage)
    monkeypatch.setattr(session, "MAX_RENEWAL_GRACE_SECONDS", 10 * TIMEOUT_SECONDS)

    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT_SECONDS)
        is_fetched.set()
        assert is_killed.wait(TIMEOUT_SECONDS)
        start_time = time.monotonic()

    assert time.monotonic() - start_time < TIMEOUT_SECONDS


@pytest.mark.parametrize("options", [{"timeout": 0.1}, {"persist": False}], ids=str)
def test_bounded_close_does_not_wait_for_a_silent_leader(cluster, monkeypatch, options):
    async def request_certificate_without_reply(*arguments):
        is_requested.set()
        await asyncio.Event().wait()

    site, is_requested = cluster.enroll_site("a"), threading.Event()
    cluster.operator.rotate_authority(TIMEOUT_SECONDS)
    monkeypatch.setattr(session, "request_certificate", request_certificate_without_reply)
    monkeypatch.setattr(session, "MAX_RENEWAL_GRACE_SECONDS", TIMEOUT_SECONDS)
    if "timeout" in options:
        monkeypatch.setattr(session, "RENEWAL_GRACE_SECONDS", TIMEOUT_SECONDS)

    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT_SECONDS)
        assert is_requested.wait(TIMEOUT_SECONDS)
        start_time = time.monotonic()
        client.close(**options)

    assert time.monotonic() - start_time < TIMEOUT_SECONDS / 2


def test_job_follows_the_addresses_in_its_directory(cluster):
    site = cluster.enroll_site("a")
    connection = read_record(path := site / "connection.json", Connection)
    with closing(PortReservations()) as ports:
        old_address = connection.replicas[0].replace(port=ports.reserve_port())
        write_record(path, connection.replace(replicas=(old_address,)))
        with Client(site) as client:
            write_record(path, connection)

            assert client.fetch_version(timeout=TIMEOUT_SECONDS).number == 0


def test_dashboard_renews_a_viewer_in_a_rotation(cluster, tmp_path):
    directory, operator = tmp_path / "viewer", cluster.operator
    operator.add_operator("viewer", directory, timeout=TIMEOUT_SECONDS)
    operator.rotate_authority(TIMEOUT_SECONDS)
    assert operator.get_authority_status(60).outdated_operators

    command = build_command("dashboard", "-d", directory)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as dashboard:
        try:
            wait_until(lambda: not operator.get_authority_status(60).outdated_operators, 60)
        finally:
            dashboard.kill()
