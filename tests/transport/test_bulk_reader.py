import asyncio
import random
import threading

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Frame
from blockfed.transport import bulk_reader
from tests.transport.harness import DOWNLOAD, Text, start_pair

PAYLOADS = [random.Random(index).randbytes(size) for index, size in enumerate([700_000] * 9 + [5])]


@pytest.mark.parametrize("has_error", [False, True])
@pytest.mark.parametrize(("core_count", "is_leading"), [(2, False), (2, True), (8, True)])
def test_items_are_parsed_on_threads_only_with_enough_cores(
    tmp_path, monkeypatch, core_count, is_leading, has_error
):
    monkeypatch.setattr(bulk_reader, "count_cores", lambda: core_count)
    parse_threads, stored_items = set(), []

    async def send_payloads(*_):
        for index, payload in enumerate(PAYLOADS):
            yield Frame(index, memoryview(payload))
        if has_error:
            raise RequestError(ErrorCode.UNAVAILABLE, "the source has failed")

    async def parse_frames(frames):
        while await frames.read_header():
            parse_threads.add(threading.current_thread())
            yield bytes(await frames.read_payload())

    async def store_item(item):
        stored_items.append((threading.current_thread(), item))

    async def read_items():
        async with start_pair(tmp_path, download=send_payloads) as pair:
            reader = bulk_reader.BulkReader(pair.network, 30, lambda: is_leading)
            try:
                await reader.read_items(pair.address, DOWNLOAD, Text(), parse_frames, store_item)
            except RequestError as error:
                return error.code
            finally:
                await reader.close()

    assert asyncio.run(read_items()) == (ErrorCode.UNAVAILABLE if has_error else None)
    expected_items = [(threading.current_thread(), payload) for payload in PAYLOADS]
    assert stored_items == expected_items[: -1 if has_error and core_count == 8 else None]
    assert (threading.current_thread() in parse_threads) == (core_count == 2)
