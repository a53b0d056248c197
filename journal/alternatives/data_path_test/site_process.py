"""A site whose dense deltas are a function of its name and base. It also runs under 0.3.1."""

import contextlib
import hashlib
import json
import logging
import os
import random
import socket
import sys
import threading
import time
import traceback
import zlib

import numpy as np

from blockfed import Client, UpdateRefusedError
from blockfed.testing.faults import proxy

DELTA_SCALE = 1e-3
TIMEOUT_SECONDS = 240
FAULT_INTERVAL_BYTES = 15_000_000


def get_block(tensor_name):
    return tensor_name.partition(".")[0]


def is_buffer(name):
    return name.endswith("running_mean")


def is_constant(name):
    return name.endswith("constant")


def make_generator(*keys):
    return np.random.default_rng(zlib.crc32(repr(keys).encode()))


def make_delta(site, base_number, name, shape):
    if is_constant(name) or name.endswith("frozen") or ("sometimes" in name and base_number % 3):
        return np.zeros(shape, np.float32)
    values = make_generator(site, base_number, name).random(shape, np.float32)
    return (values * 2 - 1) * np.float32(DELTA_SCALE)


def make_counts(site, base_number, blocks):
    draws = {block: make_generator(site, base_number, block).integers(80, 200) for block in blocks}
    return {block: int(count) for block, count in draws.items() if count >= 100 or block == "plain"}


def get_fault_factor(site, base_number):
    """The guard must refuse an update with the factor 1e5, or hold its blocks."""
    is_faulty = site.startswith("site-1") and base_number > 6 and base_number % 5 == 0
    return 1e5 if is_faulty and not os.environ.get("MASKED") else 1


def hash_tensors(tensors):
    return {name: hashlib.sha1(t.tobytes()).hexdigest()[:12] for name, t in tensors.items()}


def run_site(directory, site, record_path):
    def record(kind, **fields):
        with open(record_path, "a") as file:
            file.write("\n" + json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    def record_outcome(submission):
        identity = {"base": submission.base_version, "id": submission.update_id}
        try:
            outcome = submission.wait(TIMEOUT_SECONDS)
            record("outcome", **identity, **outcome.model_dump())
        except UpdateRefusedError as error:
            record("refusal", **identity, reason=str(error.reason), detail=error.detail)

    def run_rounds(client):
        for submission in client.pending_submissions:
            record_outcome(submission)
        number = None
        while True:
            options = {"site_blocks_only": random.random() < 0.5, "timeout": TIMEOUT_SECONDS}
            if number is None:
                version = client.fetch_version(**options)
            else:
                version = client.wait_for_version(number, **options)
            number, tensors = version.number, dict(version.tensors)
            record("fetch", number=number, hashes=hash_tensors(tensors))
            blocks = {get_block(name) for name in tensors}
            counts = make_counts(site, number, blocks - ({"rare"} if site >= "site-4" else set()))
            is_in_place = random.random() < 0.3
            for name, values in tensors.items():
                if not is_constant(name):
                    delta = make_delta(site, number, name, values.shape)
                    delta *= 1 if is_buffer(name) else get_fault_factor(site, number)
                    tensors[name] = np.add(values, delta, out=values if is_in_place else None)
            time.sleep(random.choices([0, 0.3, 5], [10, 10, 1])[0])
            try:
                submission = client.submit_update(version, tensors, counts, timeout=TIMEOUT_SECONDS)
            except UpdateRefusedError as error:
                record(
                    "refusal", base=number, id=None, reason=str(error.reason), detail=error.detail
                )
                continue
            record("acceptance", base=number, id=submission.update_id, counts=counts)
            if random.random() < 0.05:
                return  # persists the update
            if random.random() < 0.7:
                version = tensors = values = None  # lets the next fetch overwrite the cache file
            record_outcome(submission)

    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    while True:
        try:
            with Client(directory) as client:
                run_rounds(client)
        except Exception as error:
            record("error", error=f"{type(error).__name__}: {error}")
            traceback.print_exc()
            time.sleep(1)


def copy_bytes_unreliably(source, destination):
    """Split, delay, corrupt and end a proxy's stream at random offsets."""
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while content := bytearray(source.recv(int(2 ** random.uniform(4, 20)))):
            draw = random.random() * FAULT_INTERVAL_BYTES / len(content)
            if draw < 1:
                source.shutdown(socket.SHUT_RDWR)
                break
            if draw < 1.3:
                content[random.randrange(len(content))] ^= 1
            time.sleep(0.7 if draw < 2.3 else 0.0003)
            destination.sendall(content)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


if __name__ == "__main__":
    directory, *names = sys.argv[1:]
    proxy._copy_bytes = copy_bytes_unreliably
    has_proxy = names[0] in ("site-0", "site-3")
    with proxy.limit_connections(1000) if has_proxy else contextlib.nullcontext():
        for name in names:
            arguments = f"{directory}/sites/{name}", name, f"{directory}/{name}.jsonl"
            threading.Thread(target=run_site, args=arguments).start()
        threading.Event().wait()
