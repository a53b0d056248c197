"""One replica, so that no peer repairs a fault, with updates whose chunks and steps recur.

Two clients share a directory, and their transfers are interrupted. Every value is an exact integer.
Usage: python degenerate.py DIRECTORY SEED SECONDS [ENCODING...]
"""

import collections
import contextlib
import logging
import random
import shutil
import sys
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from blockfed import Client
from blockfed.testing import LocalCluster

TIMEOUT_SECONDS = 120
UNIT = 127 * 7  # exact in int8 and int4
CONFIG = """
name = "degenerate"
rounds = {{ duration_seconds = 900, min_contributors = 1, max_staleness = 0, max_norm_ratio = inf }}
retention = {{ recent_versions = 3, daily_versions = 0, initial_version = false }}
cluster = {{ chunk_bytes = {}, batch_delay_seconds = 0.01 }}
blocks = [{{ name = "a", tensors = ["a"] }}, {{ name = "b", tensors = ["b"] }}]
"""


class InterruptionError(Exception):
    pass


def run_rounds(directory, seed, seconds, encodings):
    generator, counts = random.Random(seed), collections.Counter()
    chunk_bytes = [4096, 65536, 524288][seed % 3]
    directory.mkdir(parents=True)
    (directory / "config.toml").write_text(CONFIG.format(chunk_bytes))
    expected = {0: {name: np.zeros(5, np.float32) for name in "ab"}}  # one value for each chunk

    def expand_chunks(chunks):
        return {name: np.repeat(values, chunk_bytes // 4) for name, values in chunks.items()}

    def check_tensors(tensors, number):
        for name, values in expand_chunks(expected[number]).items():
            assert np.array_equal(tensors[name], values), f"{name} of version {number}"
        counts["comparisons"] += 1

    def interrupt_transfer(completed_bytes, total_bytes):
        if completed_bytes > random.random() * total_bytes:
            counts["interruptions"] += 1
            raise InterruptionError

    def commit_update(client, version):
        chunks = dict(expected[version.number])
        for name in (names := generator.choice(["a", "ab", "a", "b"])):
            signs = np.float32(generator.choices([-1, 0, 1], k=5))
            chunks[name] = np.clip(chunks[name] + UNIT * signs, -UNIT * limit, UNIT * limit)
        arguments = version, expand_chunks(chunks), dict.fromkeys(names, 1)
        if generator.random() < 0.2:
            with contextlib.suppress(InterruptionError):
                client.submit_update(*arguments, on_progress=interrupt_transfer, **timeout)
        client.submit_update(*arguments, **timeout)
        future = client.start_fetch(after=version.number) if generator.random() < 0.4 else None
        expected[number := cluster.close_round(**timeout)] = chunks
        if future:
            check_tensors(future.result(**timeout).tensors, number)

    save_file(expand_chunks(expected[0]), directory / "model.safetensors")
    paths, timeout = (
        (directory / "config.toml", directory / "model.safetensors"),
        {"timeout": TIMEOUT_SECONDS},
    )
    with LocalCluster(*paths, directory, 1, 2) as cluster, contextlib.ExitStack() as stack:
        site_directory, operator = cluster.enroll_site("site"), cluster.operator
        clients = [stack.enter_context(Client(site_directory)) for _ in range(2)]
        deadline, limit, held_versions = (
            time.monotonic() + seconds,
            generator.choice([1, 4, 20]),
            [],
        )
        while time.monotonic() < deadline:
            client, draw = generator.choices(clients, [5, 1])[0], generator.random()
            status = operator.get_status(**timeout)
            if draw < 0.7:
                if generator.random() < 0.3:
                    with contextlib.suppress(InterruptionError):
                        client.fetch_version(on_progress=interrupt_transfer, **timeout)
                    continue
                version = client.fetch_version(**timeout)
                check_tensors(version.tensors, version.number)
                if version.number == status.latest.number:
                    if generator.random() < 0.2:
                        held_versions = [*held_versions[-1:], version]
                    elif generator.random() < 0.5:
                        version.tensors["a"] += 1
                    commit_update(client, version)
                version = None
            elif draw < 0.78:
                source = generator.choice(status.retained_versions)
                expected[operator.roll_back(source, **timeout)] = expected[source]
            elif draw < 0.84:
                values = {"encodings.download": generator.choice(encodings)}
                values["encodings.upload"] = [generator.choice(encodings)]
                operator.change_settings(values, **timeout)
            elif draw < 0.89:
                values = {"retention.recent_versions": generator.choice([1, 2, 5, 12])}
                operator.change_settings(values, **timeout)
            elif draw < 0.94:
                for number in status.pinned_versions[:-2]:
                    operator.unpin_version(number, **timeout)
                operator.pin_version(status.latest.number, **timeout)
            else:
                if generator.random() < 0.3:
                    counts["restarts"] += 1
                    for node in cluster.nodes:
                        node.kill()
                        node.start()
                assert not any(operator.verify_history(**timeout).faults.values())
                for number in operator.get_status(**timeout).retained_versions:
                    operator.export_version(directory / "export.safetensors", number, **timeout)
                    check_tensors(load_file(directory / "export.safetensors"), number)
                for held in held_versions:
                    check_tensors(held.tensors, held.number)
        time.sleep(2)
        sizes = [p.stat().st_size for p in cluster.replicas[0].data_directory.glob("chunks/*")]
        log_lines = [line for node in cluster.nodes for line in node.read_log().splitlines()]
        print(*[line[:300] for line in log_lines if "ERROR" in line.upper()][:5], sep="\n")
    print(
        f"RESULT {len(expected)} versions, {sum(sizes) / chunk_bytes:.0f} stored chunks, {counts}"
    )
    shutil.rmtree(directory)


if __name__ == "__main__":
    logging.basicConfig(level=logging.ERROR)
    encodings = sys.argv[4:] or ["float32", "int8", "int4"]
    run_rounds(Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), encodings)
