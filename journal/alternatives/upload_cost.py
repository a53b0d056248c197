"""Times a worker's upload handler with and without runs of frames, in alternating short bursts.

python -m journal.alternatives.upload_cost ENCODING FRAMES_PER_REQUEST
"""

import asyncio
import multiprocessing
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from blockfed.codec.kernels import encode_values
from blockfed.model.codec import Encoding
from blockfed.model.layout import Chunk
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorKind
from blockfed.protocol.rpc import Address, Frame, Peer, Role, Router
from blockfed.protocol.sites import STAGE_CHUNKS, Declaration, GrantClaims, SequenceId
from blockfed.security.grants import is_grant_authentic, sign_grant
from blockfed.server.worker.staging import Staging
from blockfed.server.worker.upload_handlers import UploadHandlers
from blockfed.transport.connections import stream
from blockfed.transport.http import framing
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.runtime import tune_process
from tests.transport.harness import WORKER, issue_credentials

ENCODING, FRAME_COUNT = Encoding(sys.argv[1]), int(sys.argv[2])
PROCESS_COUNT, SITES_PER_PROCESS, REPETITION_COUNT = 4, 8, 25
CHUNK_BYTES = 2 << 20
VARIANTS = {
    "runs": (framing, "MIN_PAYLOAD_BYTES", framing.MIN_PAYLOAD_BYTES),
    "runs without turns": (stream, "QUEUED_PAYLOAD_BYTES", 1 << 30),
    "single frames": (framing, "MIN_PAYLOAD_BYTES", 1 << 30),
}


async def send_bursts(directory, process_index, pipe):
    weights, noise = np.random.default_rng(0).standard_normal((2, CHUNK_BYTES // 4), np.float32)
    content = encode_values(0.04 * weights + 3e-4 * noise - 0.04 * weights, ENCODING).content
    base = VersionId(number=0, digest="0" * 64)
    declaration = Declaration(
        update_id="0" * 32, base=base, example_counts={"block": 1}, encoding=ENCODING
    )
    sites = []
    for index in range(SITES_PER_PROCESS):
        peer = Peer(Role.SITE, f"site-{process_index}-{index}", "c1")
        upload_id = SequenceId(process_index, index)
        claims = GrantClaims(upload_id=upload_id, site=peer.name, declaration=declaration)
        sites.append((HttpNetwork(issue_credentials(directory, peer)), sign_grant(claims, "key")))

    async def generate_frames():
        for index in range(FRAME_COUNT):
            yield Frame(index, content, ENCODING)

    while address := pipe.recv():
        await asyncio.gather(
            *(n.upload(address, STAGE_CHUNKS, grant, generate_frames(), 60) for n, grant in sites)
        )
        pipe.send(None)


async def time_bursts(credentials, pipes):
    chunks = [Chunk(i, "block", TensorKind.PARAMETER, "F32", 0, CHUNK_BYTES, ()) for i in range(64)]
    state = SimpleNamespace(
        shard=SimpleNamespace(chunks=range(64)),
        check_grant=lambda _, grant: is_grant_authentic(grant, "key"),
        is_upload_obsolete=lambda _: False,
    )
    staging, router = Staging(1 << 32, 0, None), Router(lambda _: None)
    handlers = UploadHandlers(SimpleNamespace(chunks=chunks), state, staging)
    router.add_upload(STAGE_CHUNKS, handlers.stage_chunks)
    seconds = defaultdict(list)
    async with serve_router(router, credentials, "127.0.0.1", 0) as port:
        for _ in range(1 + REPETITION_COUNT):
            for name, (module, attribute, value) in VARIANTS.items():
                original = getattr(module, attribute)
                setattr(module, attribute, value)
                started_at = time.thread_time()
                for pipe in pipes:
                    pipe.send(Address(node=WORKER.name, host="127.0.0.1", port=port))
                await asyncio.to_thread(lambda: [pipe.recv() for pipe in pipes])
                seconds[name].append(time.thread_time() - started_at)
                setattr(module, attribute, original)
                assert all(len(u.chunks) == FRAME_COUNT for u in staging.uploads.values())
                staging.remove_uploads(lambda _: True)
    frame_count = PROCESS_COUNT * SITES_PER_PROCESS * FRAME_COUNT
    for name, values in seconds.items():
        ratios = np.percentile(np.divide(values, seconds["single frames"])[1:], [25, 50, 75])
        microseconds = statistics.median(values) / frame_count * 1e6
        print(f"{name}: {microseconds:.0f} us per frame; quartiles of the ratio {ratios.round(2)}")


def main():
    tune_process()
    with tempfile.TemporaryDirectory() as name:
        credentials, pipes = issue_credentials(Path(name), WORKER), []
        for index in range(PROCESS_COUNT):
            pipe, child_pipe = multiprocessing.Pipe()
            multiprocessing.get_context("fork").Process(
                target=lambda *arguments: asyncio.run(send_bursts(*arguments)),
                args=(Path(name), index, child_pipe),
                daemon=True,
            ).start()
            pipes.append(pipe)
        asyncio.run(time_bursts(credentials, pipes))


if __name__ == "__main__":
    main()
