"""Schedules with the mechanisms that the small, uniform probe federation never triggers.

Sites delegate chunks, workers compact uploads, and replicas vote early and without old records.
The operator changes the encodings and freezes a block, a site fetches by number, one site's count
is limited, and exited sites stay offline until their updates count. Every third seed voids a round.
"""

import asyncio
import contextlib
import random
from dataclasses import replace
from unittest import mock

from blockfed.client.fetch import VersionUnavailableError
from blockfed.concurrency import run_all
from blockfed.protocol import workers
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.server.coordinator.records import BATCH_PREFIX
from blockfed.server.coordinator.rounds import prefetch as early_vote
from blockfed.server.coordinator.rules import uploads
from blockfed.server.replica import history
from blockfed.server.worker import shard
from blockfed.site.updates.precision import PrecisionSelector
from blockfed.testing.history import events
from blockfed.transport.leader import LeaderClient
from blockfed.transport.work_queue import WorkStealer
from tests.deterministic import faults, schedule
from tests.deterministic.config import draw_config

MAX_STALENESS = 100  # so that no fault can outlast a persisted update's base
LARGE_EXAMPLE_COUNT = 9000  # limited, but not refused, beside counts of about 20
PRECISIONS = ["float32", "bfloat16", "int8", "int4"]
ADDED_STEPS = (workers.READ_PARTIAL_SUMS.path, workers.COMPACT.path)


def run_combined_schedule(seed):
    config = _draw_combined_config(random.Random(seed))
    scenario = _Scenario(has_void=seed % 3 == 0)
    with force_mechanisms(config, has_compaction=seed % 2) as mocks:
        result = schedule.run_schedule(seed, config=config, scenario=scenario.run)
    counts = {name: function.call_count for name, function in mocks.items()}
    return replace(result, counts=result.counts | counts | scenario.counts)


@contextlib.contextmanager
def force_mechanisms(config, has_compaction):
    """Yield, by the name of each mechanism, the mock that counts its uses."""
    partial_sums = mock.Mock(wraps=shard.Shard.compute_partial_sums)
    compactions = mock.Mock(wraps=shard.Shard.compact_uploads)
    early_votes = mock.Mock(wraps=early_vote.store_candidate)
    replacements = [
        (early_vote, "REPLICA_BYTES_PER_SECOND", 3000),
        (early_vote, "MIN_COPY_SECONDS", 0),
        (early_vote, "store_candidate", early_votes),
        (shard, "MIN_BACKUP_STREAM_BYTES", 3 * config.probe.chunk_bytes),
        (shard.Shard, "compute_partial_sums", lambda self, *rest: partial_sums(self, *rest)),
        (shard.Shard, "compact_uploads", lambda self, *rest: compactions(self, *rest)),
        (history, "RECENT_RECORD_COUNT", 1),
        (history, "MAX_CHAIN_LENGTH", 1),
        (uploads, "MIN_COMPACTION_SIZE", 2),
        (uploads, "count_float32_updates", len),
        (WorkStealer, "_is_straggler", lambda _, queue, now: bool(queue.items)),
        (PrecisionSelector, "select_precision", _draw_precision),
        (faults, "ROUND_STEPS", (*faults.ROUND_STEPS, *ADDED_STEPS, *ADDED_STEPS)),
    ]
    if has_compaction:
        replacements += [
            (uploads.UploadQueue, "has_waiting_uploads", True),
            (uploads.UploadQueue, "is_batch_due", _is_batch_due_after_compaction),
        ]
    with contextlib.ExitStack() as stack:
        for owner, name, value in replacements:
            stack.enter_context(mock.patch.object(owner, name, value))
        yield {"partial_sums": partial_sums, "compactions": compactions, "early_votes": early_votes}


def _draw_combined_config(generator):
    config, chunk_count = draw_config(generator), generator.choice([2, 4])
    scale = (chunk_count + 1) / (config.probe.chunk_count + 1)
    rounds = config.settings.rounds.replace(max_staleness=MAX_STALENESS)
    # An int8 step would round the other sites' weights to zero.
    has_large_site = config.probe.encodings.download != "int8" and generator.random() < 0.5
    return replace(
        config,
        probe=config.probe.replace(chunk_count=chunk_count, max_staleness=MAX_STALENESS),
        settings=config.settings.replace(rounds=rounds),
        worker_count=generator.choice([2, 3, 4]),
        staging_memory_bytes=round(config.staging_memory_bytes * scale),
        staging_disk_bytes=round(config.staging_disk_bytes * scale),
        first_site_example_count=LARGE_EXAMPLE_COUNT if has_large_site else 10,
    )


def _is_batch_due_after_compaction(table, _config, now):
    return any(now - upload.completed_at > 1 for upload in table.list_complete_uploads())


async def _draw_precision(_, sizes):
    return random.choice(list(sizes))


class _Scenario:
    def __init__(self, has_void):
        self._has_void = has_void
        self.counts = {"setting_changes": 0, "reads_by_number": 0, "lasting_exits": 0}

    async def run(self, simulation):
        self._simulation, self._scheduler = simulation, simulation.scheduler
        await run_all(
            [
                simulation.injector.inject_faults(schedule.FAULT_SECONDS),
                self._repeat_action(self._change_settings, 10),
                self._repeat_action(self._read_by_number, 0.3),
                *(self._repeat_action(self._exit_site, 10, s) for s in simulation.workload.sites),
                *([self._void_round()] if self._has_void else []),
            ]
        )
        with simulation.injector.inject_lasting_fault():
            await simulation.wait_for_progress()

    async def _repeat_action(self, action, max_interval_seconds, *arguments):
        await self._simulation.wait_until(lambda: self._simulation.auditor.state, "version 0")
        while self._scheduler.now < schedule.FAULT_SECONDS:
            await asyncio.sleep(self._scheduler.draw_seconds(0.1, max_interval_seconds))
            await action(*arguments)

    async def _void_round(self):
        simulation, cluster = self._simulation, self._simulation.cluster
        await asyncio.sleep(self._scheduler.random.uniform(0, schedule.FAULT_SECONDS))
        await simulation.wait_until(lambda: cluster.consensus.read_prefix(BATCH_PREFIX), "a batch")
        simulation.auditor.is_void_justified = True
        for node in cluster.workers:
            if node.is_running:
                simulation.injector.crash_node(node, 1)
        await simulation.wait_until(
            lambda: all(node.is_running for node in cluster.workers), "the workers restart"
        )

    async def _change_settings(self):
        cluster = self._simulation.cluster
        values = {
            "encodings.upload": random.sample(PRECISIONS, random.randint(1, 3)),
            "encodings.download": random.choice(["float32", cluster.probe.encodings.download]),
            "frozen.encoder.image": random.random() < 0.3,
        }
        leader = LeaderClient(self._simulation.node.network, cluster.replica_addresses)
        await leader.call(CHANGE_SETTINGS, SettingsChange(values=values))
        self.counts["setting_changes"] += 1

    async def _read_by_number(self):
        workload, number = self._simulation.workload, self._simulation.auditor.state.latest.number

        async def fetch_version(site):
            with contextlib.suppress(VersionUnavailableError):
                started_at, version = self._scheduler.now, await site.fetch_version(number=number)
                probe = workload.cluster.probe
                blocks = probe.observe_version(version.tensors, version.block_revisions, False)
                workload.record(
                    events.Fetch, events.OPERATOR, started_at, number=number, blocks=blocks
                )
                self.counts["reads_by_number"] += 1

        await self._run_on_site(workload.sites[1].node, fetch_version)

    async def _exit_site(self, program):
        """Persist an accepted update, and stay offline: after a void, only a replay counts it."""
        node, auditor = program.node, self._simulation.auditor

        async def persist_and_exit(site):
            pending = site.pending_updates.values()
            declarations = [u.declaration for u in pending if u.accepted_or_done.is_set()]
            updates = [u for u in program.updates if u.declaration in declarations]
            bases = [update.base.number for update in updates if not update.event.defect]
            if bases and await program.persist_updates() and node.is_running:
                node.crash()
                return bases
            return None

        def is_final():
            last_base = auditor.versions[-1].ledger.last_counted_bases.get(program.name, -1)
            return max(bases) <= max(last_base, auditor.state.min_base_version - 1)

        if bases := await self._run_on_site(node, persist_and_exit):
            await self._simulation.wait_until(is_final, f"a version counts the exited {node.name}")
            self.counts["lasting_exits"] += 1
            node.start()

    async def _run_on_site(self, node, function):
        """Return the result of `function(site)`, or None if the site's process ends first."""
        if not node.is_running or node.service is None:
            return None
        task = node.loop.create_task(function(node.service))
        await self._simulation.wait_until(
            lambda: task.done() or task.get_loop().is_dead, f"{function.__name__} ends"
        )
        return task.result() if task.done() else None
