"""Bounds the gain of one native call for a run of frames. See journal/streaming.md.

Each download has the same bytes, as several frames or as one. Run it from the repository's root:

    python -m journal.alternatives.frame_runs
"""

import asyncio
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from blockfed.protocol import rpc
from blockfed.transport.connections import cpu_budget
from blockfed.transport.runtime import tune_process
from tests.transport.harness import DOWNLOAD, Text, generate_frames, start_pair

RUNS = ((4, 280_000), (4, 1_300_000), (22, 280_000))  # frame count, and bytes of each frame
REQUEST_COUNT = 20


async def measure_run(directory, frame_count, frame_bytes):
    content = memoryview(b"x" * (frame_count * frame_bytes))
    frames = [content[i : i + frame_bytes] for i in range(0, len(content), frame_bytes)]
    variants, samples = {"frames": frames, "run": [content]}, defaultdict(list)
    async with start_pair(
        directory, download=lambda _, r: generate_frames(variants[r.text])
    ) as pair:
        for name in [*variants] * 21:
            started_at, size = time.process_time(), 0
            for _ in range(REQUEST_COUNT):
                async with pair.network.download(
                    pair.address, DOWNLOAD, Text(text=name), 60
                ) as reader:
                    while await reader.read_header():
                        size += len(await reader.read_payload())
            samples[name].append(1e6 * (time.process_time() - started_at) / REQUEST_COUNT)
            assert size == REQUEST_COUNT * len(content)
    medians = {name: round(statistics.median(values)) for name, values in samples.items()}
    print(f"{frame_count} x {frame_bytes} bytes, CPU microseconds at both ends: {medians}")


if __name__ == "__main__":
    tune_process()
    rpc.REQUEST_BURST = cpu_budget.CPU_BURST_SECONDS = 1 << 30  # one site stands for many
    for run in RUNS:
        with tempfile.TemporaryDirectory() as directory_name:
            asyncio.run(measure_run(Path(directory_name), *run))
