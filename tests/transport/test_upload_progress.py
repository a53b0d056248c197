"""An upload that a buffer has accepted does not time out while the server still receives it."""

import asyncio

import pytest

from blockfed.protocol.errors import RequestTimeoutError
from tests.transport.harness import UPLOAD, Text, generate_frames, start_pair

TIMEOUT_SECONDS = 3
SLOW_FRAME_COUNT = 70  # of 0.1 s each


@pytest.fixture(autouse=True)
def short_interval(monkeypatch):
    monkeypatch.setattr("blockfed.transport.http.upload_progress.PROGRESS_INTERVAL_SECONDS", 0.1)


def upload_frames(directory, handler, frame_count):
    async def run():
        async with start_pair(directory, upload=handler) as pair:
            frames = generate_frames([bytes(2000)] * frame_count)
            return await pair.network.upload(pair.address, UPLOAD, Text(), frames, TIMEOUT_SECONDS)

    return asyncio.run(run())


@pytest.mark.parametrize("frame_count", [SLOW_FRAME_COUNT, 20_000], ids=["reply", "write"])
def test_slow_arrival_is_progress(tmp_path, frame_count):
    async def read_slowly(_peer, _request, reader):
        count = 0
        while await reader.read_header():
            await reader.read_payload()
            await asyncio.sleep(0.1 if count < SLOW_FRAME_COUNT else 0)
            count += 1
        return Text(text=str(count))

    assert upload_frames(tmp_path, read_slowly, frame_count) == Text(text=str(frame_count))


def test_server_that_stops_reading_times_out(tmp_path):
    async def read_one_frame(_peer, _request, reader):
        await reader.read_header()
        await reader.read_payload()
        await asyncio.Event().wait()

    with pytest.raises(RequestTimeoutError):
        upload_frames(tmp_path, read_one_frame, 10)
