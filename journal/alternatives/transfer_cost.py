"""Compare the CPU time of source trees in a site's and a worker's transfer code, to about 1%.

    transfer_cost.py ENCODING BURST_COUNT old:PYTHONPATH=../old/src new:

A variant is a name and its environment variables. All variants run each short burst at once, on the
same two cores, so other load slows them alike. Requests have 4.5 frames, as in `tuvara --scale
0.2`; the variable SCALE changes that. There is no leader and no fold. Every chunk is verified.
"""

import asyncio
import contextlib
import itertools
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from blockfed.client.fetch import Profile, VersionFetcher
from blockfed.client.progress import Progress
from blockfed.codec.kernels import fold_payloads, view_bytes
from blockfed.model.checksum import add_checksums, compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.model.manifest import StoredChunk, StoredStep, VersionId
from blockfed.model.record import compute_digest
from blockfed.protocol import sites
from blockfed.protocol.rpc import Address, Peer, Role, Router
from blockfed.security.chunk_reads import add_chunk_route
from blockfed.security.grants import is_grant_authentic, sign_grant
from blockfed.server.worker.cache import ChunkCache
from blockfed.server.worker.staging import Staging
from blockfed.server.worker.upload_handlers import UploadHandlers
from blockfed.simulation.federation import build_layout
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import load_workload, scale_workload
from blockfed.site.submission.upload import UpdateSender
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.leader import LeaderClient
from blockfed.transport.runtime import tune_process
from tests.transport.harness import WORKER, issue_credentials

PORT_COUNT, SITE_COUNT, SITES_PER_BURST = 12, 6, 2
BLOCK_WORDS = ("fusion", "report", "xray")
COLUMNS = ("worker up", "site up", "worker down", "site down", "all")


class Model:
    def __init__(self, encoding):
        workload = scale_workload(load_workload("tuvara"), float(os.getenv("SCALE", "0.1")), None)
        self.layout, table = build_layout(workload), ValueTable(workload)
        table.encoding = self.encoding = Encoding(encoding)
        self.chunks = [chunk for chunk in self.layout.chunks if chunk.block.endswith(BLOCK_WORDS)]
        self.payloads, self.bases, self.stored = {}, {}, {}
        for chunk in self.chunks:
            step = table.generate_payload(0, 0, chunk)
            self.payloads[chunk.index] = step._replace(content=np.array(step.content).data)
            base = table.generate_initial_values(str(chunk.index), 0, chunk.value_count)
            self.bases[chunk.index] = view_bytes(base).toreadonly()
            result = view_bytes(fold_payloads(base, [(step, 1)]))
            digests = {"digest": compute_digest(step.content), "base_digest": "0" * 64}
            self.stored[chunk.index] = StoredChunk(
                digest=compute_digest(result),
                checksum=compute_chunk_checksum(chunk.index, result),
                steps=[StoredStep(**digests, encoding=step.encoding, size=len(step.content))],
            )
        self.checksum = add_checksums(
            compute_chunk_checksum(index, step.content) for index, step in self.payloads.items()
        )


async def read_commands(greeting):
    """Yield each line of the input, and then print the CPU time."""
    reader = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(reader)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    print(greeting, flush=True)
    while line := await reader.readline():
        yield line.decode().strip()
        print(time.process_time(), flush=True)


async def run_worker(model, credentials):
    state = SimpleNamespace(
        shard=SimpleNamespace(chunks=model.payloads),
        check_grant=lambda _, grant: is_grant_authentic(grant, "key"),
        is_upload_obsolete=lambda _: False,
    )
    staging, router, cache = Staging(1 << 32, 0, None), Router(lambda _: None), ChunkCache(None)
    router._limiter.acquire_units = lambda *_: None  # it is meant for one port
    router.add_upload(sites.STAGE_CHUNKS, UploadHandlers(model.layout, state, staging).stage_chunks)
    add_chunk_route(router, lambda _, request: cache.stream_frames(request.digests))
    cache.add_pinned_chunks({compute_digest(p.content): p.content for p in model.payloads.values()})
    async with contextlib.AsyncExitStack() as stack:
        servers = (serve_router(router, credentials, "127.0.0.1", 0) for _ in range(PORT_COUNT))
        ports = [str(await stack.enter_async_context(server)) for server in servers]
        async for _ in read_commands(" ".join(ports)):
            for upload in staging.uploads.values():
                assert add_checksums(c.checksum for c in upload.chunks.values()) == model.checksum
            staging.remove_uploads(lambda _: True)


async def upload_update(model, leader, routing):
    name = leader.network.credentials.peer.name
    declaration = sites.Declaration(
        update_id="0" * 32,
        base=VersionId(number=0, digest="0" * 64),
        example_counts={chunk.block: 1 for chunk in model.chunks},
        encoding=model.encoding,
    )
    claims = sites.GrantClaims(upload_id=(1, int(name)), site=name, declaration=declaration)
    plan = sites.UploadPlan(grant=sign_grant(claims, "key"), routing=routing, is_resumed=False)

    async def read_payload(chunk):
        return model.payloads[chunk.index]

    source = SimpleNamespace(declaration=declaration, read_payload=read_payload)
    assert await UpdateSender(leader, model.layout, source)._upload_chunks(plan, {}, [])


async def download_version(model, leader, routing):
    async def store_chunk(chunk, payload):
        pass

    sink = SimpleNamespace(
        has_base=lambda chunk, digest: True,
        read_base=lambda chunk, digest: model.bases[chunk.index],
        is_base_verified=lambda chunk: True,
        store_chunk=store_chunk,
    )
    offer = SimpleNamespace(manifest=SimpleNamespace(index_chunks=lambda _: model.stored))
    sources = SimpleNamespace(routing=routing, use_replicas=False)
    fetcher = VersionFetcher(leader, Profile(model.layout, "", ()))
    await fetcher._download_chunks(offer, model.chunks, sources, sink, Progress(0, None))


async def run_sites(model, credentials, ports):
    addresses = [Address(node=WORKER.name, host="127.0.0.1", port=int(port)) for port in ports]
    owners = [chunk.index % PORT_COUNT for chunk in model.layout.chunks]
    routing = sites.Routing(addresses=addresses, owners=owners)
    leaders = itertools.cycle([LeaderClient(HttpNetwork(c), addresses[:1]) for c in credentials])
    async for command in read_commands(""):
        transfer = upload_update if command == "up" else download_version
        await asyncio.gather(
            *(transfer(model, next(leaders), routing) for _ in range(SITES_PER_BURST))
        )


def run_process(encoding, core, directory, *ports):
    from blockfed.transport.tls import Credentials

    tune_process()
    credentials = [Credentials(path.parent) for path in Path(directory).glob("*/credential.pem")]
    credentials = [c for c in credentials if (c.peer.role is Role.SITE) == bool(ports)]
    model = Model(encoding)
    os.sched_setaffinity(0, [int(core)])
    asyncio.run(run_sites(model, credentials, ports) if ports else run_worker(model, *credentials))


def compare_variants(directory, encoding, burst_count, *variants):
    for peer in (WORKER, *(Peer(Role.SITE, str(index), "c") for index in range(SITE_COUNT))):
        issue_credentials(Path(directory), peer)
    cores, workers, site_processes = sorted(os.sched_getaffinity(0))[-2:], [], []

    def start_process(variant, *arguments):
        environment = os.environ | dict(s.split("=") for s in variant.split(":") if "=" in s)
        command = [sys.executable, __file__, "--process", encoding, *map(str, arguments)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        return subprocess.Popen(command, env=environment, **pipes)

    def run_command(processes, command):
        for process in processes:
            print(command, file=process.stdin)
        return [float(process.stdout.readline()) for process in processes]

    workers = [start_process(variant, cores[0], directory) for variant in variants]
    for variant, worker in zip(variants, workers, strict=True):
        ports = worker.stdout.readline().split()
        site_processes.append(start_process(variant, cores[1], directory, *ports))
    for process in site_processes:
        process.stdout.readline()
    times, warmup_count = [], SITE_COUNT // SITES_PER_BURST
    for command in ["up", "down"] * (warmup_count + int(burst_count)):
        site_times = run_command(site_processes, command)
        times.append([run_command(workers, command), site_times])
    for process in site_processes + workers:
        process.communicate()
    seconds = np.diff(times[2 * warmup_count - 1 :], axis=0).reshape(-1, 4, len(variants))
    seconds = np.concatenate([seconds, seconds.sum(axis=1, keepdims=True)], axis=1)
    milliseconds = np.median(seconds, axis=0) * 1000 / SITES_PER_BURST / PORT_COUNT
    ratios = np.median(seconds / seconds[:, :, :1], axis=0)
    print(f"{encoding:12}", *(f"{column:>12}" for column in COLUMNS), " ms per request, ratio")
    for variant, *cells in zip(variants, milliseconds.T, ratios.T, strict=True):
        row = (f"{value:6.2f} {ratio:.3f}" for value, ratio in zip(*cells, strict=True))
        print(f"{variant.split(':')[0]:12}", *row)


if __name__ == "__main__":
    if sys.argv[1] == "--process":
        run_process(*sys.argv[2:])
    else:
        with tempfile.TemporaryDirectory() as name:
            compare_variants(name, *sys.argv[1:])
