"""TLS keeps working when pyOpenSSL's private bindings change."""

import asyncio
import sys
from types import ModuleType, SimpleNamespace

import pytest
from OpenSSL import SSL

from blockfed.protocol.errors import RequestError
from blockfed.transport.connections import direct_session
from blockfed.transport.connections.session import TlsSession
from blockfed.transport.connections.session_factory import select_session_type
from tests.transport.harness import (
    EXPECTED_RESULTS,
    SITE,
    WORKER,
    issue_credentials,
    send_request,
    start_pair,
)


@pytest.fixture(autouse=True)
def clear_selection():
    select_session_type.cache_clear()
    yield
    select_session_type.cache_clear()


def remove_module(monkeypatch):
    monkeypatch.setitem(sys.modules, "OpenSSL._util", ModuleType("OpenSSL._util"))
    monkeypatch.delitem(sys.modules, direct_session.__name__)


def remove_attributes(monkeypatch):
    connection_type = SSL.Connection

    def create_public_connection(context):
        connection = connection_type(context)
        names = [name for name in vars(connection_type) if not name.startswith("_")]
        return SimpleNamespace(**{name: getattr(connection, name) for name in names})

    monkeypatch.setattr(SSL, "Connection", create_public_connection)


def change_pointer_type(monkeypatch):
    connection_type = SSL.Connection

    def create_changed_connection(context):
        connection = connection_type(context)
        names = [name for name in dir(connection) if not name.startswith("__")]
        attributes = {name: getattr(connection, name) for name in names}
        return SimpleNamespace(**attributes | {"_from_ssl": connection._ssl})

    monkeypatch.setattr(SSL, "Connection", create_changed_connection)


def change_behavior(monkeypatch):
    functions = vars(direct_session.lib) | {"SSL_do_handshake": lambda handle: 1}
    monkeypatch.setattr(direct_session, "lib", SimpleNamespace(**functions))


def test_installed_bindings_are_used():
    assert select_session_type() is direct_session.DirectTlsSession


@pytest.mark.parametrize(
    "change_bindings", [remove_module, remove_attributes, change_pointer_type, change_behavior]
)
def test_requests_succeed_with_one_warning(tmp_path, monkeypatch, caplog, change_bindings):
    async def send_requests():
        async with start_pair(tmp_path) as pair:
            return {k: await send_request(pair.network, pair.address, k) for k in EXPECTED_RESULTS}

    change_bindings(monkeypatch)

    assert asyncio.run(send_requests()) == EXPECTED_RESULTS
    assert select_session_type() is TlsSession
    assert caplog.text.count("private bindings") == 1


@pytest.mark.parametrize(("end", "peer"), [("server", WORKER), ("client", SITE)])
def test_fallback_refuses_a_certificate_of_another_authority(tmp_path, monkeypatch, end, peer):
    async def send_call():
        credentials = {f"{end}_credentials": issue_credentials(tmp_path, peer, "other")}
        async with start_pair(tmp_path, **credentials) as pair:
            await send_request(pair.network, pair.address, "call")

    remove_module(monkeypatch)

    with pytest.raises(RequestError, match="TLS failed"):
        asyncio.run(send_call())
