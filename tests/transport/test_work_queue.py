import asyncio
from collections import defaultdict

import pytest

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.transport.transfers import run_transfers
from tests.virtual_time import run_in_virtual_time


def build_routing(worker_count):
    addresses = [Address(node=f"worker-{i}", host="127.0.0.1", port=1) for i in range(worker_count)]
    return Routing(addresses=addresses, owners=[i % worker_count for i in range(20 * worker_count)])


def transfer_chunks(slow_item_seconds, accepts_foreign_chunks=True):
    """Return the chunk indexes that each of four workers received. Worker 0 may be slow."""
    routing, groups, received = build_routing(4), defaultdict(list), defaultdict(list)
    for index in range(80):
        groups[routing.get_address(index)].append(index)

    async def transfer_items(address, indexes, _):
        for index in indexes:
            if routing.get_address(index) != address and not accepts_foreign_chunks:
                raise RequestError(ErrorCode.STALE_GRANT, "no space")
            await asyncio.sleep(slow_item_seconds if address == routing.addresses[0] else 0)
            received[routing.addresses.index(address)].append(index)

    options = {"is_streamed": True, "list_alternates": routing.list_alternates}
    assert run_in_virtual_time(run_transfers(None, groups, transfer_items, **options)) == {}
    assert sorted(index for indexes in received.values() for index in indexes) == list(range(80))
    return received


def test_alternates_take_most_chunks_of_a_slow_worker():
    assert len(transfer_chunks(slow_item_seconds=0.3)[0]) < 10


def test_no_chunk_moves_between_equally_fast_workers():
    assert transfer_chunks(slow_item_seconds=0) == {i: list(range(i, 80, 4)) for i in range(4)}


def test_chunks_that_an_alternate_refuses_return_to_their_owner():
    assert len(transfer_chunks(slow_item_seconds=0.05, accepts_foreign_chunks=False)[0]) == 20


@pytest.mark.parametrize("worker_count", [1, 2, 3, 4, 29])
def test_alternates_are_distinct_and_exclude_the_owner(worker_count):
    routing = build_routing(worker_count)

    for index in range(len(routing.owners)):
        workers = [routing.get_address(index), *routing.list_alternates(index)]
        assert len(set(workers)) == len(workers) == min(worker_count, 4)
