"""A fault between the compaction and the batch costs only the chunks that it destroyed."""

import asyncio
import contextlib

from blockfed.protocol import control
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.operators import CLOSE_ROUND, VersionNumber
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.workers import COMPACT
from blockfed.server.coordinator.rules import uploads
from blockfed.server.coordinator.workers.pool import WorkerPool
from blockfed.server.worker.staging import Staging
from tests.deterministic.test_regressions import connect_operator, run_scenario

SITE_COUNT = 4


def get_context(simulation):
    leader = simulation.cluster.find_leader()
    return leader and leader.service.coordinator.context


async def wait_until_accepted(simulation, site_count=SITE_COUNT):
    def is_accepted():
        context = get_context(simulation)
        return context and len(context.state_store.round.updates) == site_count

    await simulation.wait_until(is_accepted, f"{site_count} sites are accepted")


async def wait_until_compacted(simulation):
    def is_compacted():
        context = get_context(simulation)
        complete = (
            context.updates.queues[DEFAULT_GROUP_NAME].list_complete_uploads() if context else []
        )
        return sum(upload.summed_fraction == 1 for upload in complete) == SITE_COUNT

    await simulation.wait_until(is_compacted, "every upload is compacted")


async def set_paused(simulation, is_paused):
    request = control.PauseRequest(is_paused=is_paused)
    await connect_operator(simulation).call(control.SET_PAUSED, request)


async def resume_federation(simulation):
    """Let the round commit, so that the history checker verifies its values."""
    cluster, sites = simulation.cluster, (site.node for site in simulation.workload.sites)
    for node in (*cluster.replicas, *cluster.workers, *sites):
        if not node.is_running:
            node.start()
    await set_paused(simulation, False)


@contextlib.asynccontextmanager
async def delay_batch_of_group(simulation, monkeypatch):
    """Compact every site's update in a paused round. Yields the (site, chunk index) sent later."""
    await simulation.wait_for_progress()
    await set_paused(simulation, True)
    await wait_until_accepted(simulation)
    received_chunks, add_chunk = [], Staging.add_chunk

    def record_chunk(staging, upload, chunk, *arguments, **options):
        received_chunks.append((upload.grant.site, chunk.index))
        return add_chunk(staging, upload, chunk, *arguments, **options)

    with monkeypatch.context() as patches:
        patches.setattr(uploads, "MIN_COMPACTION_SIZE", SITE_COUNT)
        patches.setattr(uploads, "count_float32_updates", len)
        patches.setattr(uploads.UploadQueue, "has_waiting_uploads", True)
        patches.setattr(uploads.UploadQueue, "is_batch_due", lambda *_: False)
        number = get_context(simulation).state_store.round.number
        await connect_operator(simulation).call(CLOSE_ROUND, VersionNumber(number=number))
        await wait_until_compacted(simulation)
        monkeypatch.setattr(Staging, "add_chunk", record_chunk)
        yield received_chunks


async def destroy_worker(simulation):
    """Return the (site, chunk index) that it held, once the other workers have taken over."""
    context, node = get_context(simulation), simulation.cluster.workers[0]
    staged_uploads = node.service.staging.uploads.values()
    lost_chunks = [(u.grant.site, index) for u in staged_uploads for index in u.chunks]
    node.crash()
    await simulation.wait_until(
        lambda: node.address not in context.groups[DEFAULT_GROUP_NAME].routing.addresses,
        "the chunks are reassigned",
    )
    return lost_chunks


def test_lost_leader_costs_no_resend(monkeypatch):
    async def scenario(simulation):
        async with delay_batch_of_group(simulation, monkeypatch) as resent_chunks:
            simulation.cluster.find_leader().crash()
            await wait_until_compacted(simulation)
        await wait_until_accepted(simulation)

        assert resent_chunks == []
        await resume_federation(simulation)

    run_scenario(scenario)


def test_lost_worker_costs_only_its_chunks(monkeypatch):
    async def scenario(simulation):
        async with delay_batch_of_group(simulation, monkeypatch) as resent_chunks:
            lost_chunks = await destroy_worker(simulation)
        await wait_until_accepted(simulation)

        assert lost_chunks
        assert sorted(resent_chunks) == sorted(lost_chunks)
        await resume_federation(simulation)

    run_scenario(scenario)


def test_member_that_does_not_resend_does_not_block_its_group(monkeypatch):
    async def scenario(simulation):
        absent_site = simulation.workload.sites[0]
        async with delay_batch_of_group(simulation, monkeypatch):
            absent_site.node.crash()
            await destroy_worker(simulation)
        started_at = simulation.scheduler.now
        await wait_until_accepted(simulation, SITE_COUNT - 1)

        timeout = simulation.cluster.config.cluster.worker_timeout_seconds
        assert simulation.scheduler.now - started_at < timeout + 3
        await resume_federation(simulation)

    run_scenario(scenario)


def test_failed_compaction_is_repeated(monkeypatch):
    failed_commands, send_command = [], WorkerPool.send_command

    async def fail_first_compaction(pool, endpoint, command, timeout):
        if endpoint is COMPACT and not failed_commands:
            failed_commands.append(command)
            await asyncio.sleep(1)  # the other workers finish
            raise RequestError(ErrorCode.UNAVAILABLE, "injected failure")
        return await send_command(pool, endpoint, command, timeout)

    async def scenario(simulation):
        async with delay_batch_of_group(simulation, monkeypatch):
            (group,) = get_context(simulation).updates.queues[DEFAULT_GROUP_NAME].list_compactions()
            assert [command.group_id for command in failed_commands] == [group.id]
            assert not any(n.service.staging.memory_bytes for n in simulation.cluster.workers)
        await resume_federation(simulation)

    monkeypatch.setattr(WorkerPool, "send_command", fail_first_compaction)
    run_scenario(scenario)
