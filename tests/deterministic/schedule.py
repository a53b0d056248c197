"""One schedule: start a cluster, inject faults, heal, wait for progress, and check the history."""

import asyncio
import contextlib
import gc
from dataclasses import dataclass
from functools import partial
from unittest import mock

from blockfed.protocol.rpc import Role
from blockfed.server.replica import chunk_writer
from blockfed.testing.history import check_history, events
from blockfed.testing.history.events import OPERATOR
from tests.deterministic.acceptance_audit import AcceptanceAuditor
from tests.deterministic.cluster import Cluster, Node, create_federation
from tests.deterministic.config import draw_config
from tests.deterministic.environment import defer_garbage_collection, simulate_environment
from tests.deterministic.faults import FEATURES, Injector
from tests.deterministic.invariants import Auditor
from tests.deterministic.loop import Scheduler
from tests.deterministic.workload import Workload, skip_client_finiteness_check

FAULT_SECONDS = 12
LIVENESS_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Result:
    seed: int
    failures: list[str]
    trace: list[tuple]
    counts: dict[str, float]

    def format_trace(self, *, is_verbose=True):
        """Return one line for each event. Only the verbose form includes the messages."""
        return [
            f"{time:9.4f} {node:10} " + " ".join(map(_format_word, words))
            for time, node, *words in self.trace
            if is_verbose or words[0] not in ("->", "<-")
        ]

    def format_report(self):
        command = f"python -m tests.deterministic --first-seed {self.seed} --count 1 --trace"
        summary = f"seed {self.seed} failed; `{command}` prints every message"
        return "\n".join([*self.format_trace(is_verbose=False), *self.failures, summary])


class Simulation:
    def __init__(self, scheduler, directory, config, features, steps):
        self.scheduler = scheduler
        self.cluster = Cluster(scheduler, directory, config)
        self.workload = Workload(self.cluster, features)
        self.auditor = Auditor(self.cluster, self.workload)
        self.acceptance_auditor = AcceptanceAuditor(self.cluster, self.auditor)
        self.checked_promises = None  # of the history checker; None stands for all
        self.injector = Injector(self.cluster, self.workload, self.auditor, features, steps)
        self.node = None  # has an operator's credentials, and no fault affects it

    def run(self, scenario):
        """Run `scenario(self)`, wait for the cluster to settle, and check the history."""
        finished = []

        async def run_phases(_):
            await scenario(self)
            await self._wait_until_settled()
            finished.append(True)

        self.node = Node(self.cluster, Role.OPERATOR, "scenario", run_phases)
        self.node.start()
        self.scheduler.run_until(finished)
        gc.collect(0)  # reports the exceptions that nobody retrieved
        if not self.scheduler.failures:
            self.auditor.check_rollbacks()
            violations = check_history(self.cluster.probe, self.auditor.list_effective_events())
            if self.checked_promises:
                violations = [v for v in violations if v.promise in self.checked_promises]
            self.scheduler.failures += map(str, violations)

    async def wait_until(self, condition, description, timeout=LIVENESS_TIMEOUT_SECONDS):
        deadline = self.scheduler.now + timeout
        while not condition():
            if self.scheduler.now > deadline:
                self.scheduler.record_failure("liveness", f"timed out waiting until {description}")
            await asyncio.sleep(0.25)

    async def wait_for_progress(self):
        """Wait until every site has had an update committed that it started after this call."""
        self.workload.is_calm, started_at = True, self.scheduler.now

        def count_sites():
            updates = (update for site in self.workload.sites for update in site.updates)
            committed = (u.event for u in updates if u.is_committed)
            return len({event.actor for event in committed if event.started_at >= started_at})

        await self.wait_until(
            lambda: count_sites() == self.cluster.probe.site_count,
            "every site has a new update committed",
        )

    def get_counts(self):
        return {
            "virtual_seconds": self.scheduler.now,
            "node_faults": self.injector.fault_count,
            "versions": len(self.auditor.versions),
            "updates": sum(len(site.updates) for site in self.workload.sites),
            "voided_rounds": self.auditor.void_count,
            "resent_updates": self.acceptance_auditor.resend_count,
            "limited_updates": len(self.auditor.list_limited_updates()),
        }

    async def _wait_until_settled(self):
        workload, auditor, wait_until = self.workload, self.auditor, self.wait_until
        workload.is_calm = workload.is_stopping = True
        await wait_until(
            lambda: all(update.outcome for site in workload.sites for update in site.updates),
            "every update has a final outcome",
        )
        await wait_until(lambda: not workload.operator.is_busy, "the operator's requests end")
        await wait_until(self.injector.have_sites_restarted, "the exiting sites have restarted")
        queries = [site.node.loop.create_task(site.query_outcomes()) for site in workload.sites]
        await wait_until(lambda: all(query.done() for query in queries), "outcomes are repeated")
        for query in queries:
            query.result()
        await wait_until(lambda: len(self.cluster.list_leaders()) == 1, "deposed leaders stop")
        for node in self.cluster.fabric.nodes.values():
            description = f"the cancelled tasks of {node.name} end"
            await wait_until(lambda n=node: not n.loop.list_cancelled_tasks(), description)
        await wait_until(lambda: not auditor.count_soft_state(), "the workers are empty")
        for node in self.cluster.replicas:
            await wait_until(partial(auditor.is_disk_complete, node), f"{node.name} has caught up")
            await wait_until(partial(auditor.is_disk_minimal, node), f"{node.name} has no garbage")
        number = auditor.state.latest.number
        workload.record(events.LatestRead, OPERATOR, number=number, is_final=True)


async def inject_random_faults(simulation):
    await simulation.injector.inject_faults(FAULT_SECONDS)
    with simulation.injector.inject_lasting_fault():
        await simulation.wait_for_progress()


@defer_garbage_collection()
def run_schedule(seed, features=None, steps=None, *, config=None, scenario=inject_random_faults):
    """Run the schedule of `seed`. Each other argument replaces a choice that it would draw."""
    scheduler = Scheduler(seed)
    config = config or draw_config(scheduler.random)
    if features is None:
        probability = scheduler.random.choice([0.1, 0.25, 0.5])
        features = [name for name in FEATURES if scheduler.draw_chance(probability)]
    scheduler.log_event("schedule", config, features)
    is_native = seed % 4 > 1  # independent of the other choices, which follow `seed % 2`
    create_federation(config.probe)  # on the real disk and clock
    with simulate_environment(scheduler, is_native) as directory, contextlib.ExitStack() as stack:
        if seed % 3:  # as in a large model: a file for each snapshot, written after the vote
            stack.enter_context(mock.patch.object(chunk_writer, "SMALL_CHUNK_BYTES", 0))
        if "unchecked_client" in features:
            stack.enter_context(skip_client_finiteness_check())
        simulation = Simulation(scheduler, directory, config, features, steps)
        simulation.run(scenario)
        return Result(seed, scheduler.failures, scheduler.trace, simulation.get_counts())


def _format_word(word):
    return word.decode() if isinstance(word, bytes) else str(word)
