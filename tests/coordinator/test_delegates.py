"""The number of workers that a transfer touches, and the routing to them."""

from unittest import mock

import pytest

from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Routing
from blockfed.server.coordinator.workers.delegates import MIN_REQUEST_BYTES, DelegatePlanner
from blockfed.server.coordinator.workers.homes import HomeSelector

MIB = 1 << 20
ADDRESSES = tuple(Address(node=f"worker-{i}", host="localhost", port=1) for i in range(30))


def create_placement(worker_count, memory_bytes=1 << 30):
    addresses = ADDRESSES[:worker_count]
    workers = [mock.Mock(address=a, worker_id=a.node, memory_bytes=memory_bytes) for a in addresses]
    routing = Routing(addresses=addresses, owners=tuple(range(worker_count)) * 2)
    return mock.Mock(workers=workers, routing=routing, shares={})


def create_planner(placement, update_bytes, model_bytes, site_count):
    layout = mock.Mock(blocks=["trunk"], size=model_bytes)
    layout.compute_transfer_size.return_value = update_bytes
    return DelegatePlanner(layout, placement, {"trunk": site_count})


def create_assignment(worker_count, delegate_count, silent_ids=()):
    assignment = mock.Mock(placement=create_placement(worker_count))
    assignment.admission.delegate_planner.count_delegates.return_value = delegate_count
    assignment.group.pool.is_answering = lambda worker_id: worker_id not in silent_ids
    return assignment


@pytest.mark.parametrize(
    ("update_bytes", "model_bytes", "site_count", "memory_bytes", "expected_count"),
    [
        pytest.param(16_000, 48_000, 10_000, 1024 * MIB, 1, id="tiny"),
        pytest.param(3 * MIN_REQUEST_BYTES, 30 * MIB, 10_000, 1024 * MIB, 3, id="by_size"),
        pytest.param(MIB, 240 * MIB, 10_000, 1024 * MIB, 8, id="large_model"),
        pytest.param(MIB, 30 * MIB, 10_000, 48 * MIB, 5, id="little_memory"),
        pytest.param(16_000, 48_000, 120, 1024 * MIB, 4, id="rare_block"),
        pytest.param(16_000, 48_000, 14, 1024 * MIB, 0, id="few_sites"),
        pytest.param(150 * MIB, 2400 * MIB, 400, 1024 * MIB, 0, id="full_size"),
    ],
)
def test_count_of_delegates(update_bytes, model_bytes, site_count, memory_bytes, expected_count):
    placement = create_placement(30, memory_bytes)
    planner = create_planner(placement, update_bytes, model_bytes, site_count)

    assert planner.count_delegates(["trunk"]) == expected_count


@pytest.mark.parametrize(("worker_count", "delegate_count"), [(2, 1), (7, 3), (29, 8), (30, 15)])
def test_delegates_include_the_home_keep_their_own_chunks_and_share_the_load(
    worker_count, delegate_count
):
    assignment = create_assignment(worker_count, delegate_count)
    planner = create_planner(assignment.placement, 1, 1, 1)
    chunk_counts = [0] * worker_count

    for index in range(1000):
        selector = HomeSelector(assignment, f"site-{index}", ())
        delegates = selector.select_delegates(["trunk"])

        assert next(selector.iterate_homes()) in delegates
        assert planner.get_routing(delegates).addresses == delegates
        holders = planner.get_holders(delegates)
        assert all(holders[ADDRESSES.index(a)] == ADDRESSES.index(a) for a in delegates)
        for holder in holders:
            chunk_counts[holder] += 1

    assert max(chunk_counts) < 1.4 * 2000


def test_silent_slow_and_avoided_workers_are_neither_homes_nor_delegates():
    assignment = create_assignment(8, 2, silent_ids={"worker-0"})
    assignment.placement.shares = {"worker-1": 0.3}
    homes, delegates = set(), set()

    for index in range(200):
        selector = HomeSelector(assignment, f"site-{index}", ADDRESSES[2:3])
        homes.update(selector.iterate_homes())
        delegates.update(selector.select_delegates(["trunk"]))

    assert homes == delegates == set(ADDRESSES[3:8])
    assert HomeSelector(assignment, "site", ADDRESSES[2:4]).select_delegates(["trunk"]) == ()


def test_routing_ignores_delegates_of_other_workers():
    routing = create_placement(4).routing

    assert routing.delegate_chunks(ADDRESSES[1:3]).owners == (0, 0, 1, 1) * 2
    assert routing.delegate_chunks(ADDRESSES[:2]) is routing
    assert routing.delegate_chunks(ADDRESSES[4:5]) is routing
