"""A port probe needs only the server's kernel, and a server reports its backlog."""

import asyncio
import socket

from blockfed.protocol.rpc import Router
from blockfed.transport.file_limit import FileLimit
from blockfed.transport.http import server
from tests.transport.harness import WORKER, issue_credentials, start_pair


def test_probe_succeeds_without_accept_and_fails_without_a_listener(tmp_path):
    async def scenario():
        async with start_pair(tmp_path) as pair:
            with socket.socket() as listener:
                listener.bind(("127.0.0.1", 0))
                address = pair.address.replace(port=listener.getsockname()[1])
                assert not await pair.network.probe_port(address, 5)
                listener.listen()
                assert await pair.network.probe_port(address, 30)

    asyncio.run(scenario())


def test_server_reports_a_burst_of_connections_and_its_file_limit(tmp_path, monkeypatch):
    async def scenario():
        router, reported = Router(lambda _: None), asyncio.Event()
        router.record_backlog = reported.set
        credentials = issue_credentials(tmp_path, WORKER)
        async with server.serve_router(router, credentials, "127.0.0.1", 0) as port:
            _, writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.sleep(0)
            writer.close()
            assert not reported.is_set()

            for _ in range(server.ACCEPTS_PER_ITERATION + 1):
                socket.create_connection(("127.0.0.1", port)).close()
            await asyncio.wait_for(reported.wait(), 30)

            reported.clear()
            monkeypatch.setattr(FileLimit, "can_accept_connection", lambda *_: False)
            socket.create_connection(("127.0.0.1", port)).close()
            await asyncio.wait_for(reported.wait(), 30)

    asyncio.run(scenario())
