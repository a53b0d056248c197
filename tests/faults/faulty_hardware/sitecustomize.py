"""Gives the servers of test_commit_faults.py faulty hardware. Python imports it at their start.

A disk does not report a changed file. A worker negates one step if it can delete the file that
`WRONG_STEP_PATH` names, and writes the step's digest to that path with the suffix `.digest`.
It sends no residual to a replica while that path exists with the suffix `.stalled`.
"""

import asyncio
import os
from pathlib import Path

from blockfed.codec.kernels import decode_values, encode_values
from blockfed.model.record import compute_digest
from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.worker import finalizer
from blockfed.server.worker.residuals import HeldResiduals

advance_chunk, read_change_times = finalizer.advance_chunk, ChunkStore.read_change_times


def advance_wrongly(*arguments):
    step, path = advance_chunk(*arguments), Path(os.environ["WRONG_STEP_PATH"])
    try:
        path.unlink()
    except FileNotFoundError:
        return step
    payload = encode_values(-decode_values(step.encoded_step), step.encoded_step.encoding)
    path.with_suffix(".digest").write_text(compute_digest(payload.content))
    return step._replace(encoded_step=payload)


async def stall_frames(*arguments, stream_frames=HeldResiduals.stream_frames):
    while Path(os.environ["WRONG_STEP_PATH"]).with_suffix(".stalled").exists():
        await asyncio.sleep(0.05)
    async for frame in stream_frames(*arguments):
        yield frame


HeldResiduals.stream_frames = stall_frames
finalizer.advance_chunk = advance_wrongly
ChunkStore.read_change_times = lambda *arguments: dict.fromkeys(read_change_times(*arguments), 0)
