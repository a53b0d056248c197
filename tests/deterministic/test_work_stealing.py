"""Faults while sites move chunks, and workers compact uploads, far more eagerly than by default."""

import asyncio
from dataclasses import replace

import pytest

from blockfed.protocol import control, membership
from blockfed.protocol.operators import CLOSE_ROUND, VersionNumber
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.workers import FOLD
from blockfed.server.coordinator.rules import uploads
from blockfed.server.worker.shard import Shard
from blockfed.transport import work_queue
from tests.deterministic import config
from tests.deterministic import schedule as schedule_module
from tests.deterministic.test_operator_commands import run_until_checked
from tests.deterministic.test_regressions import connect_operator


@pytest.mark.parametrize("first_seed", [0, 8, 16])
def test_schedules_with_delegated_chunks_keep_every_promise(first_seed, monkeypatch):
    requests = []
    compute_partial_sums = Shard.compute_partial_sums

    def record_request(shard, request, staging):
        requests.append(request)
        return compute_partial_sums(shard, request, staging)

    def draw_config(random):
        return replace(config.draw_config(random), worker_count=random.choice([2, 3]))

    monkeypatch.setattr(schedule_module, "draw_config", draw_config)
    monkeypatch.setattr(Shard, "compute_partial_sums", record_request)
    monkeypatch.setattr(
        work_queue.WorkStealer, "_is_straggler", lambda _, queue, now: bool(queue.items)
    )

    # Any new message changes every schedule, and with it the number of delegated chunks.
    for seed in range(first_seed, first_seed + 24):
        if seed >= first_seed + 8 and len(requests) > 20:
            break
        result = schedule_module.run_schedule(seed)
        if result.failures:
            pytest.fail(result.format_report(), pytrace=False)

    assert len(requests) > 20


@pytest.mark.parametrize("first_seed", [100, 108, 116])
def test_schedules_with_compacted_uploads_keep_every_promise(first_seed, monkeypatch):
    commands = []
    compact_uploads = Shard.compact_uploads

    def is_batch_due(table, _, now):
        complete = table.list_complete_uploads()
        return table.list_compactions() or (complete and now - complete[0].completed_at > 0.8)

    def record_command(shard, command, staging):
        commands.append(command)
        return compact_uploads(shard, command, staging)

    monkeypatch.setattr(Shard, "compact_uploads", record_command)
    monkeypatch.setattr(uploads, "MIN_COMPACTION_SIZE", 2)
    monkeypatch.setattr(uploads, "count_float32_updates", len)
    monkeypatch.setattr(uploads.UploadQueue, "has_waiting_uploads", True)
    monkeypatch.setattr(uploads.UploadQueue, "is_batch_due", is_batch_due)

    test_schedules_with_delegated_chunks_keep_every_promise(first_seed, monkeypatch)

    assert len(commands) > 20
    assert any(member.delegates for command in commands for member in command.members)


def test_group_with_a_revoked_member_is_sent_again_without_it(monkeypatch):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        context = simulation.cluster.find_leader().service.coordinator.context
        operator, state_store = connect_operator(simulation), context.state_store
        await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=True))
        await simulation.wait_until(lambda: len(state_store.round.updates) == 4, "all are accepted")
        with monkeypatch.context() as patches:
            patches.setattr(uploads, "MIN_COMPACTION_SIZE", 4)
            patches.setattr(uploads, "count_float32_updates", len)
            patches.setattr(uploads.UploadQueue, "has_waiting_uploads", True)
            patches.setattr(uploads.UploadQueue, "is_batch_due", lambda *_: False)
            await operator.call(CLOSE_ROUND, VersionNumber(number=state_store.round.number))
            await simulation.wait_until(
                context.updates.queues[DEFAULT_GROUP_NAME].list_compactions,
                "the uploads are compacted",
            )
            await asyncio.sleep(2)
            stagings = [node.service.staging for node in simulation.cluster.workers]
            assert not any(staging.memory_bytes or staging.disk_bytes for staging in stagings)
            compacted_ids = set(context.updates.queues[DEFAULT_GROUP_NAME].by_upload_id)
            assert len(compacted_ids) == 4
            revoked_site, *other_sites = simulation.workload.sites
            revoked_site.node.crash()
            await operator.call(membership.REVOKE_SITE, membership.SiteName(name=revoked_site.name))
        members = []

        def observe_step(name, is_reply, _caller, _callee, message):
            if name == FOLD.path and not is_reply:
                members.extend(message.members)

        simulation.cluster.fabric.step_observers.append(observe_step)
        await simulation.wait_until(lambda: len(state_store.round.updates) == 3, "the others count")

        assert state_store.round.updates.keys() == {site.name for site in other_sites}
        assert members
        assert compacted_ids.isdisjoint(member.upload_id for member in members)

    run_until_checked(scenario)
