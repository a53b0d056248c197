"""A CONNECT proxy on the site's side of `link_rate.py`: `SERVER_HOST`. It prints its port."""

import contextlib
import os
import socket
import socketserver
import sys
import threading

PIPE_BYTES = 1 << 16


def relay_bytes(source: socket.socket, destination: socket.socket) -> None:
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    reader, writer = os.pipe()
    with contextlib.suppress(OSError), open(reader), open(writer, "w"):
        while size := os.splice(source.fileno(), writer, PIPE_BYTES):
            while size:
                size -= os.splice(reader, destination.fileno(), size)
        destination.shutdown(socket.SHUT_WR)


class TunnelHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        port = int(self.rfile.readline().split()[1].rpartition(b":")[2])
        while self.rfile.readline().strip():
            pass
        with socket.create_connection((sys.argv[1], port)) as upstream:
            self.wfile.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            thread = threading.Thread(target=relay_bytes, args=(upstream, self.request))
            thread.start()
            relay_bytes(self.request, upstream)
            thread.join()


class ProxyServer(socketserver.ThreadingTCPServer):
    request_queue_size = 128


if __name__ == "__main__":
    with ProxyServer(("127.0.0.1", 0), TunnelHandler) as server:
        print(server.server_address[1], flush=True)
        server.serve_forever()
