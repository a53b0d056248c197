"""An HTTP proxy that limits one site's concurrent connections."""

import base64
import os
import secrets
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import patch
from urllib.parse import urlsplit

from blockfed.testing.ports import HOST

CONNECT_TIMEOUT_SECONDS = 3


@contextmanager
def limit_connections(limit: int) -> Iterator[None]:
    """Route this process's new clients through a proxy that closes connections above `limit`."""
    slots, user_info = threading.Semaphore(limit), f"site:{secrets.token_hex()}"
    authorization = f"Basic {base64.b64encode(user_info.encode()).decode()}"

    class TunnelHandler(BaseHTTPRequestHandler):
        def do_CONNECT(self) -> None:
            if self.headers["Proxy-Authorization"] == authorization and slots.acquire(False):
                with suppress(OSError):
                    _run_tunnel(self.connection, self.path)
                slots.release()

    class ProxyServer(ThreadingHTTPServer):
        request_queue_size = 64

    with ProxyServer((HOST, 0), TunnelHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://{user_info}@{HOST}:{server.server_port}"
        try:
            with patch.dict(os.environ, https_proxy=url, no_proxy=""):
                yield
        finally:
            server.shutdown()


def _run_tunnel(client: socket.socket, target: str) -> None:
    url = urlsplit(f"//{target}")
    with socket.create_connection((url.hostname, url.port or 0), CONNECT_TIMEOUT_SECONDS) as server:
        server.settimeout(None)
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        thread = threading.Thread(target=_copy_bytes, args=(server, client), daemon=True)
        thread.start()
        _copy_bytes(client, server)
        thread.join()


def _copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while content := source.recv(1 << 16):
            destination.sendall(content)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
