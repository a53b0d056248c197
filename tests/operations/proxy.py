"""A hospital's HTTP proxy, for tests: CONNECT to listed loopback ports only."""

import contextlib
import select
import socket
import socketserver
import threading
import time

BURST_SECONDS = 0.02  # absorbs the scheduling delays of the tunnels' threads


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, allowed_ports, idle_seconds=60, bytes_per_second=None, tls_context=None):
        """With `tls_context`, the proxy terminates TLS itself, as an inspecting one does."""
        super().__init__(("127.0.0.1", 0), Tunnel)
        self.allowed_targets = {f"127.0.0.1:{port}": port for port in allowed_ports}
        self.idle_seconds = idle_seconds
        self.bytes_per_second = bytes_per_second  # of all tunnels and directions together
        self._link_lock, self._link_free_at = threading.Lock(), 0
        self.tls_context = tls_context
        self.targets = []
        self.sent_bytes = self.received_bytes = 0  # by the clients
        self.idle_close_count = 0
        self.open_connections = set()
        url = f"http://127.0.0.1:{self.server_address[1]}"
        self.environment = {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}

    def transmit_bytes(self, byte_count, is_sent):
        """Count the bytes, and wait until the link has carried them."""
        with self._link_lock:
            self.sent_bytes += byte_count * is_sent
            self.received_bytes += byte_count * (not is_sent)
            if not self.bytes_per_second:
                return
            now = time.monotonic()
            started_at = max(self._link_free_at, now - BURST_SECONDS)
            self._link_free_at = free_at = started_at + byte_count / self.bytes_per_second
        time.sleep(max(free_at - now, 0))

    def close_tunnels(self):
        """Close every tunnel now, as `idle_seconds` without a byte would. Returns their count."""
        connections = list(self.open_connections)
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        return len(connections)

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()


class Tunnel(socketserver.StreamRequestHandler):
    def finish(self):
        self.server.open_connections.discard(self.connection)
        super().finish()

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
            self.server.open_connections.add(self.connection)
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
                self.server.transmit_bytes(len(content), source is self.connection)
                destinations[source].sendall(content)
        self.server.idle_close_count += 1
