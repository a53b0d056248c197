"""The site's side of `link_rate.py`."""

import json
import sys
import time
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.link_bare import measure_bare_seconds
from blockfed import Client
from blockfed.site.submission.outbox import Outbox
from blockfed.transport import sockets

TIMEOUT_SECONDS = 600
SCALES = (0.04, 3e-4)  # by seed: of weights and of deltas, which then compress as real ones do
WEIGHT_SEED, DELTA_SEED = range(2)


def generate_values(seed: int, count: int) -> np.ndarray:
    return SCALES[seed] * np.random.default_rng(seed).standard_normal(count, np.float32)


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
                addresses = [(host, int(port))] * int(stream_count)
                seconds = measure_bare_seconds(addresses, direction == "up", byte_count, algorithm)
                rates[f"{setting} {direction}"] = round(byte_count * 8e-6 / seconds, 1)
    for operation, direction in (("fetch", " down"), ("submit", " up")):
        if bare_rates := [rate for key, rate in rates.items() if key.endswith(direction)]:
            rates[f"{operation}_share"] = round(rates[operation] / max(bare_rates), 3)
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
