import asyncio

import pytest

from blockfed.protocol.rpc import Frame
from tests.transport.harness import DOWNLOAD, Text, read_frames, start_pair

pytestmark = pytest.mark.usefixtures("record_loops")

FIRST_FRAME_BYTES = 400_000  # with 256 KiB more, aiohttp pauses the transport


def test_slow_reader_receives_the_bytes_that_arrived_just_before_a_pause(tmp_path):
    async def send_frames(peer, request):
        yield Frame(0, memoryview(bytes(FIRST_FRAME_BYTES)))
        await asyncio.sleep(0.005)
        yield Frame(1, memoryview(bytes(int(request.text))))

    async def download_each_size():
        async with start_pair(tmp_path, download=send_frames) as pair:
            # The first downloads grow the socket buffers, so that one read takes a whole frame.
            for size in [4 << 20] * 3 + list(range(261_900, 263_000, 50)):
                request = Text(text=str(size))
                async with pair.network.download(pair.address, DOWNLOAD, request, 5) as reader:
                    await asyncio.sleep(0.03)
                    frames = await read_frames(reader)
                assert [len(payload) for _, payload in frames] == [FIRST_FRAME_BYTES, size]

    asyncio.run(download_each_size())
