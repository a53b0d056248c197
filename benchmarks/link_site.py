"""The site's side of `link_rate.py`, and the bare sockets that it is compared with."""

import contextlib
import json
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np

from blockfed import Client
from blockfed.site.outbox import Outbox
from blockfed.transport import sockets

TIMEOUT_SECONDS = 600
REQUEST = struct.Struct("<?Q8s")  # whether the site sends, the byte count, the congestion control
BUFFER_BYTES = 1 << 20
SCALES = (0.04, 3e-4)  # by seed: of weights and of deltas, which then compress as real ones do
WEIGHT_SEED, DELTA_SEED = range(2)


def generate_values(seed: int, count: int) -> np.ndarray:
    return SCALES[seed] * np.random.default_rng(seed).standard_normal(count, np.float32)


def transfer_bytes(connection: socket.socket, is_sender: bool, byte_count: int) -> None:
    """Send or receive `byte_count` bytes, and return once the receiver has them all."""
    buffer = memoryview(bytearray(BUFFER_BYTES))
    move = connection.send if is_sender else connection.recv_into
    while byte_count:
        if not (size := move(buffer[:byte_count])):
            raise ConnectionError(f"the peer closed with {byte_count} bytes left")
        byte_count -= size
    if is_sender:
        connection.recv(1)
    else:
        connection.sendall(b"1")


def measure_bare_rate(
    address: tuple[str, int], is_upload: bool, byte_count: int, algorithm: str, stream_count: int
) -> float:
    """Return the Mbit/s of `stream_count` open connections that share `byte_count` equally."""
    share = byte_count // stream_count

    def open_socket(_: int) -> socket.socket:
        connection = socket.socket()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
        connection.connect(address)
        return connection

    def run_stream(connection: socket.socket) -> None:
        connection.sendall(REQUEST.pack(is_upload, share, algorithm.encode()))
        transfer_bytes(connection, is_upload, share)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(stream_count) as executor:
        connections = list(executor.map(open_socket, range(stream_count)))
        for connection in connections:
            stack.enter_context(connection)
        started_at = time.monotonic()
        list(executor.map(run_stream, connections))
        return round(share * stream_count * 8e-6 / (time.monotonic() - started_at), 1)


def measure_client_rates(directory: str, idle_seconds: float) -> dict[str, float]:
    """The rates count payloads as they travel: version 0 as float32, and the update compressed."""
    with Client(directory) as client:
        client.get_schema(TIMEOUT_SECONDS)
        started_at = time.monotonic()
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        fetch_seconds = time.monotonic() - started_at
        weight = base.tensors["weight"]
        trained = {"weight": weight + generate_values(DELTA_SEED, weight.size)}
        time.sleep(idle_seconds)
        progress_times = []
        started_at = time.monotonic()
        client.submit_update(
            base,
            trained,
            {"model": 1},
            timeout=TIMEOUT_SECONDS,
            on_progress=lambda *_: progress_times.append(time.monotonic() - started_at),
        )
        submit_seconds = time.monotonic() - started_at
        client.close(persist=False)
    (entry,) = Outbox(Path(directory, "outbox")).load_entries()
    upload_bytes = sum(entry.record.sizes.values())
    return {
        "fetch": round(weight.nbytes * 8e-6 / fetch_seconds, 1),
        "submit": round(upload_bytes * 8e-6 / submit_seconds, 1),
        "down_bytes": weight.nbytes,
        "up_bytes": upload_bytes,
        "first_chunk_seconds": round(progress_times[0], 3),
        "last_chunk_seconds": round(progress_times[-1], 3),
        "submit_seconds": round(submit_seconds, 3),
    }


def main() -> None:
    directory, host, port, idle_seconds, site_algorithm, *bare_settings = sys.argv[1:]
    with mock.patch.object(sockets, "LONG_PATH_ALGORITHM", site_algorithm.encode()):
        rates = measure_client_rates(directory, float(idle_seconds))
    for setting in bare_settings:
        algorithm, stream_count = setting.split(":")
        # The server's congestion control governs downloads, whatever the site may use.
        for direction, sender_algorithm in (("down", "bbr"), ("up", site_algorithm)):
            if algorithm == sender_algorithm:
                byte_count = int(rates[f"{direction}_bytes"])
                rates[f"{setting} {direction}"] = measure_bare_rate(
                    (host, int(port)), direction == "up", byte_count, algorithm, int(stream_count)
                )
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
