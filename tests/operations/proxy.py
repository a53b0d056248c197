"""A hospital's HTTP proxy, for tests: CONNECT to listed loopback ports only."""

import contextlib
import select
import socket
import socketserver
import threading
import time


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, allowed_ports, idle_seconds=60, bytes_per_second=None, tls_context=None):
        """With `tls_context`, the proxy terminates TLS itself, as an inspecting one does."""
        super().__init__(("127.0.0.1", 0), Tunnel)
        self.allowed_targets = {f"127.0.0.1:{port}": port for port in allowed_ports}
        self.idle_seconds = idle_seconds
        self.bytes_per_second = bytes_per_second  # of each tunnel
        self.tls_context = tls_context
        self.targets = []
        self.idle_close_count = 0
        url = f"http://127.0.0.1:{self.server_address[1]}"
        self.environment = {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()


class Tunnel(socketserver.StreamRequestHandler):
    def handle(self):
        _, target, _ = self.rfile.readline().decode().split()
        while self.rfile.readline().strip():
            pass
        self.server.targets.append(target)
        if target not in self.server.allowed_targets:
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            return
        address = "127.0.0.1", self.server.allowed_targets[target]
        with contextlib.suppress(OSError), socket.create_connection(address) as upstream:
            self.wfile.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            if self.server.tls_context:
                self.server.tls_context.wrap_socket(self.connection, server_side=True).close()
            else:
                self.relay_bytes({self.connection: upstream, upstream: self.connection})

    def relay_bytes(self, destinations):
        while sources := select.select(list(destinations), [], [], self.server.idle_seconds)[0]:
            for source in sources:
                if not (content := source.recv(1 << 16)):
                    return
                destinations[source].sendall(content)
                if self.server.bytes_per_second:
                    time.sleep(len(content) / self.server.bytes_per_second)
        self.server.idle_close_count += 1
