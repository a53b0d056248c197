"""Spilled uploads share one file descriptor, and reuse the disk space of removed ones."""

import asyncio
import os
import random
from types import SimpleNamespace

import numpy as np

from blockfed.codec.kernels import encode_values, fold_payloads
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import FoldMember
from blockfed.server.worker.staging import Staging
from blockfed.storage.disk_monitor import DiskMonitor
from blockfed.storage.spill_file import SpillStore

CHUNK = Chunk(0, "block", TensorKind.PARAMETER, "F32", 0, 4096, ())


def count_descriptors():
    return len(os.listdir("/dev/fd"))


def test_spilled_uploads_hold_one_descriptor_until_their_removal(tmp_path):
    async def stage_uploads():
        staging, members = Staging(0, 1 << 20, DiskMonitor(tmp_path)), []
        initial_count = count_descriptors()
        for number in range(100):
            upload_id, declaration = SequenceId(1, number), SimpleNamespace(wide_chunks="")
            grant = SimpleNamespace(upload_id=upload_id, declaration=declaration)
            payload = encode_values(np.full(CHUNK.value_count, number, np.float32))
            checksum = compute_chunk_checksum(CHUNK.index, payload.content)
            upload = staging.open_upload(grant)
            await staging.add_chunk(upload, CHUNK, payload, checksum, lambda: None)
            members.append(FoldMember(upload_id=upload_id, weights={"block": 1}))

        assert count_descriptors() <= initial_count + 1
        assert (fold_payloads(None, await staging.read_terms(CHUNK, members)) == 4950).all()
        staging.remove_uploads(lambda _: True)
        await asyncio.get_running_loop().shutdown_default_executor()  # it has the last result
        assert count_descriptors() <= initial_count

    asyncio.run(stage_uploads())


def test_payloads_stay_intact_and_the_file_does_not_exceed_their_peak(tmp_path):
    generator, store, peak_size = random.Random(0), SpillStore(), 0
    first_payload, payloads = store.write_payload(tmp_path, memoryview(b"")), []
    for _ in range(2000):
        if payloads and generator.random() < 0.48:
            del payloads[generator.randrange(len(payloads))]
        else:
            content = generator.randbytes(generator.randrange(500))
            payloads.append((store.write_payload(tmp_path, memoryview(content)), content))
        peak_size = max(peak_size, sum(len(content) for _, content in payloads))
        assert all(payload.read_content() == content for payload, content in payloads)

    assert os.fstat(first_payload._spill_file.file.descriptor).st_size == peak_size
