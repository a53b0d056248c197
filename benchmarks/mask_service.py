"""Times a running mask service on rounds with the chunks and the contributors of `tuvara`.

    python benchmarks/mask_service.py CORE...

All three nodes share the given cores. Rounds alternate between hints for all but the last batch,
and no hints. The time runs from the seal request until a worker has read every mask sum.
"""

import asyncio
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from blockfed.codec.masked import sum_masks
from blockfed.model.schema import TensorKind
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol import masks
from blockfed.protocol.mask_administration import MaskSite
from blockfed.security.envelopes import build_envelope, get_public_key
from blockfed.testing import LocalCluster
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials

SITE_COUNT, BATCH_SIZE, VALUE_COUNT, TIMEOUT = 400, 25, 1 << 19, 600
# The chunks and the contributor count of each block: 2.4 GB of sums, and 441 GB of masks.
BLOCKS = {"common": (range(320), 400), "rare": (range(320, 1144), 100)}
CHUNK_COUNT = 1144
CONFIG = """name = "benchmark"
rounds.duration_seconds = 86400
secure_aggregation.enabled = true
blocks = [{ name = "unused", tensors = ["*"] }]
"""


def list_sections(site_index):
    return [
        masks.MaskedSection(name, TensorKind.PARAMETER, chunks.start, chunks.stop, 1.0, 1.0)
        for name, (chunks, contributor_count) in BLOCKS.items()
        if site_index % (SITE_COUNT // contributor_count) == 0
    ]


def read_cpu_seconds(cluster):
    return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.mask_nodes)


async def send_hints(cluster, leader, number, envelopes):
    """Send one batch at a time, each after the nodes have become idle."""
    for start in range(0, len(envelopes), BATCH_SIZE):
        hint = masks.PrepareMasks(
            round_number=number,
            envelopes=envelopes[start : start + BATCH_SIZE],
            value_counts=[VALUE_COUNT] * CHUNK_COUNT,
        )
        for node in cluster.mask_nodes:
            await leader.call(node.address, masks.PREPARE_MASKS, hint, TIMEOUT)
        last_seconds = 0
        while (seconds := read_cpu_seconds(cluster)) - last_seconds > 0.05:
            last_seconds = seconds
            await asyncio.sleep(0.2)


async def measure_round(cluster, service_key, signing_keys, number, has_hints):
    seeds = [os.urandom(32) for _ in signing_keys]
    header = {"service_key": service_key, "min_contributors": 3, "weight_capacity": 512}
    envelopes = [
        build_envelope(
            masks.EnvelopeHeader(
                site=str(n),
                schema_digest="0" * 64,
                base_number=number,
                sections=list_sections(n),
                **header,
            ),
            seeds[n],
            key,
        )
        for n, key in enumerate(signing_keys)
    ]
    addresses = [node.address for node in cluster.mask_nodes]
    samples = dict.fromkeys(random.sample(range(CHUNK_COUNT), 8))

    async def read_sums(worker, node_index):
        counts = dict.fromkeys(range(node_index, CHUNK_COUNT, len(addresses)), VALUE_COUNT)
        request = masks.ReadMaskSums(round_number=number, value_counts=counts)
        address = addresses[node_index]
        async with worker.download(address, masks.READ_MASK_SUMS, request, TIMEOUT) as reader:
            while frame := await reader.read_header():
                payload = await reader.read_payload()
                if frame.index in samples:
                    samples[frame.index] = bytes(payload)

    async with (
        HttpNetwork(Credentials(cluster.replicas[0].directory)) as leader,
        HttpNetwork(Credentials(cluster.workers[0].directory)) as worker,
    ):
        start_cpu_seconds = read_cpu_seconds(cluster)
        await send_hints(cluster, leader, number, envelopes[:-BATCH_SIZE] if has_hints else [])
        sections = [section.id for section in list_sections(0)]
        seal = masks.SealRequest(round_number=number, envelopes=envelopes, sections=sections)
        start_time = time.monotonic()
        await leader.call(addresses[0], masks.SEAL_ROUND, seal, TIMEOUT)
        seal_seconds = time.monotonic() - start_time
        await asyncio.gather(*(read_sums(worker, index) for index in range(len(addresses))))
        print(
            f"{has_hints=}: seal {seal_seconds:.2f} s, last sum {time.monotonic() - start_time:.2f}"
            f" s, {read_cpu_seconds(cluster) - start_cpu_seconds:.0f} CPU s in the whole round"
        )
    for index, payload in samples.items():
        [count] = [count for chunks, count in BLOCKS.values() if index in chunks]
        assert payload == sum_masks(seeds[:: SITE_COUNT // count], index, VALUE_COUNT).tobytes()


def run_benchmark(directory, cores):
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    save_file({"weight": np.zeros(1, np.float32)}, paths[1])
    keys = [Ed25519PrivateKey.generate() for _ in range(SITE_COUNT)]
    sites = [
        MaskSite(name=str(index), signing_key=get_public_key(key), weight_limit=1)
        for index, key in enumerate(keys)
    ]
    with (
        LocalCluster(*paths, directory, 1, 1, server_cores=cores, partitionable=False) as cluster,
        MaskAdministrator(cluster.mask_service_directory) as administrator,
    ):
        administrator.add_sites(sites)
        service_key = administrator.info.service_key
        for number in range(1, 7):
            asyncio.run(measure_round(cluster, service_key, keys, number, number % 2 == 1))


if __name__ == "__main__":
    tune_process()
    with tempfile.TemporaryDirectory() as temporary_name:
        run_benchmark(Path(temporary_name), [int(core) for core in sys.argv[1:]])
