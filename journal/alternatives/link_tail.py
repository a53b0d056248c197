"""Times bare BBR streams that upload chunks from one queue: `SERVER_ADDRESS SITE_NAMESPACE`.

With `restart`, each stream that finishes puts the others back into BBR's start-up phase.
Run it from the repository's root, like benchmarks/link_rate.py.
"""

import socket
import socketserver
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

CHUNK = bytes(1_400_000)
CHUNK_COUNT = 24


class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        while self.request.recv(1 << 20):
            pass


def select_algorithm(connection, name):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def measure_seconds(address, stream_count, restart):
    connections = [socket.create_connection(address) for _ in range(stream_count)]
    queue, started_at = iter(range(CHUNK_COUNT)), time.monotonic()

    def run_stream(connection):
        select_algorithm(connection, b"bbr")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 512 << 10)
        for _ in queue:
            connection.sendall(CHUNK)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        for other in connections if restart else ():
            select_algorithm(other, b"reno")
            select_algorithm(other, b"bbr")

    with ThreadPoolExecutor(stream_count) as executor:
        list(executor.map(run_stream, connections))
    return round(time.monotonic() - started_at, 1)


if sys.argv[2].isdigit():
    results = {variant: [] for variant in [(8, False), (8, True), (2, False)]}
    for variant in list(results) * 4:
        results[variant].append(measure_seconds((sys.argv[1], int(sys.argv[2])), *variant))
    print(results)
else:
    with socketserver.ThreadingTCPServer((sys.argv[1], 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [sys.executable, __file__, *map(str, server.server_address)]
        subprocess.run(["ip", "netns", "exec", sys.argv[2], *command], check=True)
