"""A mock replaces the system's resolver, and every address is one of the loopback interface."""

import asyncio
import contextlib
import socket
import threading

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.transport.connections import resolver
from blockfed.transport.http.client import HttpNetwork
from tests.support import wait_until_async
from tests.transport.harness import EXPECTED_RESULTS, Relay, send_request, start_pair

HOST = "node.test"


class MockResolver:
    def __init__(self):
        self.addresses, self.error, self.lookup_count = ["127.0.0.1"], None, 0
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self._resolve = socket.getaddrinfo

    def resolve_host(self, host, port, **options):
        if host != HOST or options.get("flags"):
            return self._resolve(host, port, **options | {"flags": socket.AI_NUMERICHOST})
        self.lookup_count += 1
        self.is_responsive.wait()
        if self.error:
            raise socket.gaierror(self.error, "injected")
        return [self._resolve(address, port, **options)[0] for address in self.addresses]


@pytest.fixture
def dns(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", (dns := MockResolver()).resolve_host)
    monkeypatch.setattr(resolver, "_resolvers", {})
    yield dns
    dns.is_responsive.set()


async def call_on_new_connection(network, address, timeout=60):
    await network.close()
    result = await send_request(network, address.replace(host=HOST), "call", timeout)
    assert result == EXPECTED_RESULTS["call"]


def test_late_answer_serves_the_next_attempts(tmp_path, dns):
    async def run():
        async with start_pair(tmp_path) as pair:
            dns.is_responsive.clear()
            for _ in range(3):
                with pytest.raises(RequestTimeoutError, match=f"no DNS answer on {HOST}"):
                    await call_on_new_connection(pair.network, pair.address, timeout=0.01)
            await wait_until_async(lambda: dns.lookup_count == 1)
            dns.is_responsive.set()
            await wait_until_async(lambda: not resolver.get_resolver(HOST).is_pending)
            dns.is_responsive.clear()
            await call_on_new_connection(pair.network, pair.address)

    asyncio.run(run())


def test_last_answer_outlasts_a_failure_but_not_a_change(dns, monkeypatch, caplog):
    monkeypatch.setattr(resolver, "STALE_ANSWER_DELAY_SECONDS", 60)

    def resolve_addresses():
        return [entry[4] for entry in asyncio.run(resolver.resolve_host(HOST, 7))]

    assert resolve_addresses() == [("127.0.0.1", 7)]
    dns.addresses = ["127.0.0.2"]
    assert resolve_addresses() == [("127.0.0.2", 7)]
    dns.error = socket.EAI_AGAIN
    assert resolve_addresses() == resolve_addresses() == [("127.0.0.2", 7)]
    assert caplog.text.count(f"the DNS lookup of {HOST} failed") == 1
    dns.error = socket.EAI_NONAME
    with pytest.raises(socket.gaierror, match="injected"):
        resolve_addresses()


@contextlib.asynccontextmanager
async def start_faulty_server(port, fault):
    writers = []

    def accept_connection(reader, writer):
        writers.append(writer)
        if fault == "answers":
            writer.write(b"HTTP/1.1 503 Service Unavailable\r\n\r\n")
        if fault != "silent":
            writer.close()

    with contextlib.closing(await asyncio.start_server(accept_connection, "127.0.0.2", port)):
        yield writers
        for writer in writers:
            writer.close()


@pytest.mark.parametrize("is_proxy", [False, True], ids=["server", "proxy"])
@pytest.mark.parametrize("fault", ["closes", "answers", "silent"])
def test_faulty_first_address_is_tried_once(tmp_path, monkeypatch, dns, fault, is_proxy):
    dns.addresses = ["127.0.0.2", "127.0.0.1"]

    async def run():
        async with (
            start_pair(tmp_path) as pair,
            Relay(pair.address, b"HTTP/1.1 200 OK\r\n\r\n" * is_proxy) as relay,
            start_faulty_server(relay.address.port, fault) as writers,
        ):
            monkeypatch.setenv("https_proxy", f"{HOST}:{relay.address.port}")
            monkeypatch.setenv("no_proxy", "")
            async with HttpNetwork(pair.credentials, use_environment_proxy=is_proxy) as network:
                if fault == "silent":
                    with pytest.raises(RequestTimeoutError):
                        await call_on_new_connection(network, relay.address, timeout=1)
                for _ in range(3):
                    await call_on_new_connection(network, relay.address)
            return len(writers)

    assert asyncio.run(run()) == 1


def test_error_of_the_first_address_is_raised(tmp_path, dns):
    dns.addresses = ["127.0.0.1", "127.0.0.2"]  # nothing listens on the second

    async def run():
        async with start_pair(tmp_path) as pair:
            await call_on_new_connection(pair.network, pair.address.replace(node="other"))

    with pytest.raises(RequestError, match="worker-1") as error:
        asyncio.run(run())
    assert error.value.code is ErrorCode.UNREACHABLE
