"""A site whose proxy allows fewer concurrent tunnels than there are server processes."""

import asyncio
import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from blockfed import Client
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.site import client as client_module
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.transport.http import pool
from tests.operations.harness import start_cluster, submit_delta
from tests.operations.proxy import Proxy, Tunnel

TIMEOUT = 60


class LimitedTunnel(Tunnel):
    def handle(self):
        if self.server.tunnels.acquire(blocking=False):
            try:
                super().handle()
            finally:
                self.server.tunnels.release()
        elif self.server.rejection == "status":
            self.rfile.readline()
            self.wfile.write(b"HTTP/1.1 503 Too many connections\r\n\r\n")
        elif self.server.rejection == "silence":
            with contextlib.suppress(OSError):
                self.rfile.read()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("limit"), element_count=1 << 21) as cluster:
        yield cluster


@contextlib.contextmanager
def use_limited_proxy(cluster, monkeypatch, limit, rejection):
    monkeypatch.setattr(pool, "STALL_SECONDS", 1)
    with Proxy([node.address.port for node in cluster.nodes]) as proxy:
        proxy.RequestHandlerClass = LimitedTunnel
        proxy.tunnels, proxy.rejection = threading.Semaphore(limit), rejection
        for name, value in proxy.environment.items():
            monkeypatch.setenv(name, value)
        yield


@pytest.mark.parametrize("rejection", ["status", "close", "silence"])
@pytest.mark.parametrize("limit", [1, 2, 4])
def test_site_takes_part_in_rounds(cluster, monkeypatch, limit, rejection):
    monkeypatch.setattr(client_module, "MIN_THREADED_BYTES", 0)
    monkeypatch.setattr(client_module, "MIN_THREADED_CHUNK_BYTES", 0)
    directory = cluster.enroll_site(f"site-{limit}-{rejection}", ["report"])
    with (
        use_limited_proxy(cluster, monkeypatch, limit, rejection),
        Client(directory) as client,
        ThreadPoolExecutor() as executor,
    ):
        version = client.fetch_version(timeout=TIMEOUT)
        expected = version.tensors["trunk"] + 1
        submission = submit_delta(client, 1)
        next_version = executor.submit(client.wait_for_version, version.number, timeout=TIMEOUT)

        assert cluster.close_round() == submission.wait(TIMEOUT).version_number
        np.testing.assert_array_equal(next_version.result().tensors["trunk"], expected)


def test_exiting_site_persists_its_update_on_one_connection(cluster, monkeypatch, caplog):
    directory = cluster.enroll_site("exiting", ["report"])
    with use_limited_proxy(cluster, monkeypatch, 1, "silence"), Client(directory) as client:
        submit_delta(client, 1)

    assert "not persisted" not in caplog.text
    assert all(list(worker.data_directory.rglob("persisted/*")) for worker in cluster.workers)
    cluster.close_round()


@pytest.mark.parametrize(("failure_count", "is_reported"), [(1, False), (1000, True)])
def test_site_check_repeats_a_link_probe_once(cluster, monkeypatch, failure_count, is_reported):
    directory = cluster.enroll_site(f"probed-{failure_count}", ["report"])
    send_probe, failures = Diagnosis._send_probe, list(range(failure_count))

    async def refuse_probe(*arguments):
        if failures:
            raise RequestError(ErrorCode.UNREACHABLE, f"rejected tunnel {failures.pop()}")
        return await send_probe(*arguments)

    monkeypatch.setattr(Diagnosis, "_send_probe", refuse_probe)
    findings = asyncio.run(Diagnosis(directory).run_checks())

    assert any("rejected tunnel" in finding.result for finding in findings) == is_reported


@pytest.mark.parametrize("limit", [1, 2])
def test_site_check_finds_no_fault(cluster, monkeypatch, limit):
    directory = cluster.enroll_site(f"checked-{limit}", ["report"])
    with use_limited_proxy(cluster, monkeypatch, limit, "status"):
        findings = asyncio.run(Diagnosis(directory).run_checks())

    assert [str(finding) for finding in findings if finding.remedy] == []
    results = {finding.subject: finding.result for finding in findings}
    assert results["link"].startswith("fast enough")
    assert re.fullmatch(r"0\.\d ms round trip .*; \d+\.\d\d% .* retransmitted", results["path"])
