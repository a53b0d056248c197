"""A persisted update that must wait for the next round does not delay another's replay."""

import asyncio
import math

from blockfed.protocol import workers
from blockfed.server.coordinator.persistence import replay
from tests.deterministic.masked import MaskAuditor
from tests.deterministic.test_masked_rounds import (
    crash_workers,
    get_hold_reasons,
    get_open_round,
    run_without_history,
)
from tests.deterministic.test_operator_commands import wait_for_record


def test_sealed_member_is_replayed_beside_an_update_of_the_next_round(monkeypatch):
    monkeypatch.setattr(replay, "MAX_PARALLEL_REPLAYS", 1)

    async def persist_and_exit(simulation, node):
        task = node.loop.create_task(node.service.persist_updates())
        await simulation.wait_until(task.done, "the update is persisted")
        assert task.result()
        node.crash()

    async def scenario(simulation):
        MaskAuditor(simulation)
        await simulation.wait_for_progress()
        fabric = simulation.cluster.fabric
        member, late_site = (site.node for site in simulation.workload.sites[2:])
        late_site.crash()
        sealed_numbers = []

        def delay_finalize(step, is_reply, *_):
            if step != workers.FINALIZE.path or is_reply:
                return None
            open_round = get_open_round(simulation)
            if member.name in open_round.updates and late_site.name not in open_round.updates:
                sealed_numbers.append(open_round.number)
                return math.inf
            return None

        fabric.step_observers.append(delay_finalize)
        await simulation.wait_until(lambda: sealed_numbers, "the round is sealed")
        late_site.start()
        uploads = get_open_round(simulation).table.uploads_by_site
        await simulation.wait_until(lambda: late_site.name in uploads, "the late site submits")
        late_site.crash()  # an unaccepted update is persisted by a process that has resumed it
        late_site.start()
        await simulation.wait_until(
            lambda: late_site.service and late_site.service.pending_updates, "it resumes"
        )
        await persist_and_exit(simulation, late_site)
        await persist_and_exit(simulation, member)
        await asyncio.sleep(2 * replay.SCAN_INTERVAL_SECONDS)
        assert member.name in get_open_round(simulation).updates

        crash_workers(simulation)
        fabric.step_observers.remove(delay_finalize)

        record = await wait_for_record(simulation, sealed_numbers[0])
        assert "sealed_update_lost" not in get_hold_reasons(record).values()
        assert member.name in record.ledger.updates_by_site
        record = await wait_for_record(simulation, sealed_numbers[0] + 1)
        assert late_site.name in record.ledger.updates_by_site

    run_without_history(scenario)
