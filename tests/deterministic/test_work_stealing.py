"""Faults while sites move chunks, and workers compact uploads, far more eagerly than by default."""

from dataclasses import replace

import pytest

from blockfed.server.coordinator import uploads
from blockfed.server.worker.shard import Shard
from blockfed.transport import work_queue
from tests.deterministic import config
from tests.deterministic import schedule as schedule_module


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

    for seed in range(first_seed, first_seed + 8):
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
        return table.list_groups() or (complete and now - complete[0].completed_at > 0.8)

    def record_command(shard, command, staging):
        commands.append(command)
        return compact_uploads(shard, command, staging)

    monkeypatch.setattr(Shard, "compact_uploads", record_command)
    monkeypatch.setattr(uploads, "MIN_GROUP_SIZE", 2)
    monkeypatch.setattr(uploads.UploadTable, "has_waiting_uploads", True)
    monkeypatch.setattr(uploads.UploadTable, "is_batch_due", is_batch_due)

    test_schedules_with_delegated_chunks_keep_every_promise(first_seed, monkeypatch)

    assert len(commands) > 20
    assert any(member.delegates for command in commands for member in command.members)
