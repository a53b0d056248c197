"""No request that a site can repeat restarts or holds up the round's work."""

import asyncio

import pytest

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.protocol import operators, replicas, workers
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.leases import SET_LEASE, LeaseRequest
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import (
    READ_CHUNKS,
    ChunkRequest,
    SubmitRequest,
    UpdateState,
    build_refusal,
)
from blockfed.protocol.throttle import (
    MAX_DELAY_SECONDS,
    MAX_THROTTLED_SECONDS,
    THROTTLED_BURST,
    ReaderThrottle,
)
from blockfed.server.coordinator.updates.submission import advance_update
from tests.deterministic.test_operator_commands import delay_commit, run_until_checked
from tests.deterministic.test_regressions import block_links, connect_operator, delay_next_request


async def get_context(simulation):
    await simulation.wait_for_progress()
    return simulation.cluster.find_leader().service.coordinator.context


def run_on_leader(simulation, coroutine):
    result = asyncio.get_running_loop().create_future()
    task = simulation.cluster.find_leader().loop.create_task(coroutine)
    task.add_done_callback(lambda _: result.set_result(task.result()))
    return result


async def measure_seconds(awaitable):
    started_at = get_monotonic_time()
    await awaitable
    return get_monotonic_time() - started_at


@pytest.mark.parametrize("request_kind", ["lease", "fault"])
def test_request_during_a_fold_does_not_discard_it(request_kind):
    async def scenario(simulation):
        context = await get_context(simulation)
        await delay_next_request(simulation, workers.FOLD.path, 2)
        batch_id, open_round = (
            context.groups[DEFAULT_GROUP_NAME].open_batch_id,
            context.state_store.round,
        )

        if request_kind == "lease":
            request = LeaseRequest(lease_id="lease", numbers=(open_round.number - 1,))
            assert (await connect_operator(simulation).call(SET_LEASE, request)).numbers
        else:
            upload = context.updates.queues[DEFAULT_GROUP_NAME].list_complete_uploads()[0]
            fault = build_refusal(RefusalReason.NON_FINITE_VALUE, "reported late")
            request = SubmitRequest(declaration=upload.declaration, fault=fault)
            advance = advance_update(context, context.state_store.sites[upload.site], request)
            assert (await run_on_leader(simulation, advance)).state is UpdateState.COMPLETE

        assert context.groups[DEFAULT_GROUP_NAME].open_batch_id == batch_id
        while context.groups[DEFAULT_GROUP_NAME].open_batch_id == batch_id:
            await asyncio.sleep(0.001)
        assert batch_id in open_round.last_batch_ids[DEFAULT_GROUP_NAME].values()

    run_until_checked(scenario)


def test_concurrent_leases_share_writes():
    async def scenario(simulation):
        state_store, write_count = (await get_context(simulation)).state_store, 0
        change_state, numbers = state_store.change_state, (state_store.state.latest.number,)

        async def count_write(*arguments):
            nonlocal write_count
            write_count += 1
            await change_state(*arguments)

        state_store.change_state = count_write
        requests = [LeaseRequest(lease_id=str(index), numbers=numbers) for index in range(100)]
        replies = await run_all(connect_operator(simulation).call(SET_LEASE, r) for r in requests)

        assert {reply.numbers for reply in replies} == {numbers}
        assert write_count <= 10

    run_until_checked(scenario)


def test_write_of_the_driver_overtakes_queued_requests():
    async def count_earlier_writes(state_store, consensus):
        writes = [
            asyncio.create_task(
                state_store.change_state(lambda s: s.replace(deadline=s.deadline + 1), None)
            )
            for _ in range(100)
        ]
        await writes[0]
        written_keys = []  # further writes may end before this task wakes, here and below
        consensus.write_observers.append(lambda write: written_keys.extend(write.puts))
        await state_store.save_placement(state_store.placements[DEFAULT_GROUP_NAME])
        assert not writes[-1].done()
        return written_keys[: written_keys.index("placement")].count("state")

    async def scenario(simulation):
        state_store = (await get_context(simulation)).state_store
        counting = count_earlier_writes(state_store, simulation.cluster.consensus)
        assert await run_on_leader(simulation, counting) <= 1

    run_until_checked(scenario)


def test_every_server_throttles_during_the_vote_and_none_after_the_commit():
    async def scenario(simulation):
        context = await get_context(simulation)
        nodes = [simulation.cluster.find_leader(), *simulation.cluster.workers]
        number = await delay_commit(simulation, replicas.VOTE.path)
        await asyncio.sleep(0.5)
        assert all(node.service.router.throttle.is_enabled for node in nodes)

        while context.state_store.round.number == number:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.5)
        nodes += simulation.cluster.replicas
        assert not any(node.service.router.throttle.is_enabled for node in nodes)

    run_until_checked(scenario)


def test_throttle_delays_only_busy_callers_and_only_for_a_bounded_time():
    async def scenario(_):
        throttle = ReaderThrottle()
        for _ in range(100):
            assert await measure_seconds(throttle.acquire_unit("busy")) == 0
        throttle.set_enabled(True)
        for _ in range(THROTTLED_BURST - 1):
            assert await measure_seconds(throttle.acquire_unit("quiet")) == 0
        seconds = await measure_seconds(throttle.acquire_unit("busy"))
        assert seconds == pytest.approx(MAX_DELAY_SECONDS, abs=0.01)

        asyncio.get_running_loop().call_later(0.5, throttle.set_enabled, False)
        assert await measure_seconds(throttle.acquire_unit("busy")) == pytest.approx(0.5, abs=0.01)

        throttle.set_enabled(True)
        await asyncio.sleep(MAX_THROTTLED_SECONDS + 1)
        for _ in range(100):
            assert await measure_seconds(throttle.acquire_unit("busy")) == 0

    run_until_checked(scenario)


@pytest.mark.parametrize(
    ("step", "expected"), [(workers.FOLD.path, "fold"), (workers.FINALIZE.path, "compute")]
)
def test_overdue_round_names_what_it_waits_for(step, expected):
    async def scenario(simulation):
        await get_context(simulation)
        operator = connect_operator(simulation)
        assert "overdue" not in str((await operator.call(operators.GET_STATUS, Empty())).alerts)

        await delay_next_request(simulation, step, 15)
        await asyncio.sleep(12)

        status = await operator.call(operators.GET_STATUS, Empty())
        assert expected in status.waiting_for
        assert f"overdue: it waits for {status.waiting_for}" in str(status.alerts)

    run_until_checked(scenario)


def test_worker_omits_an_unavailable_step_while_a_replica_is_cut_off():
    async def scenario(simulation):
        manifest = (await get_context(simulation)).state_store.round.parent.manifest
        cluster, worker = simulation.cluster, simulation.cluster.workers[0]
        block_links(
            simulation, worker, [n for n in cluster.replicas if n is not cluster.find_leader()][:1]
        )
        request = ChunkRequest(digests=("0" * 64, manifest.blocks["trunk"].chunks[0].digest))

        async def read_chunks():
            network = simulation.node.network
            async with network.download(worker.address, READ_CHUNKS, request, 10) as frames:
                assert (await frames.read_header()).index == 1
                assert await frames.read_header() is None

        await read_chunks()  # may ask the absent replica first
        assert await measure_seconds(read_chunks()) < 1

    run_until_checked(scenario)
