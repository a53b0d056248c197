"""A burst is folded in one batch, which the round commits without a backup or a record."""

import asyncio
import contextlib
from unittest import mock

import pytest

from blockfed.protocol import control, membership, replicas, sites, workers
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.server.coordinator.rounds import commit
from blockfed.server.coordinator.rules import hold
from blockfed.server.coordinator.state.votes import collect_votes
from blockfed.server.coordinator.updates import closing
from tests.deterministic.burst import COUNT_NAMES, force_bursts, run_burst_schedule
from tests.deterministic.store import BATCH_STEP, STATE_STEP
from tests.deterministic.test_operator_commands import run_until_checked, wait_for_record
from tests.deterministic.test_persistence import get_context
from tests.deterministic.test_regressions import connect_operator, run_scenario

SITE_COUNT = 4
CLOSING_STEPS = (
    workers.COMPACT.path,
    workers.PREPARE.path,
    workers.FOLD.path,
    workers.FINALIZE.path,
    replicas.VOTE.path,
    STATE_STEP,
)
LATE_BACKUP_STEPS = (workers.BACK_UP_ACCUMULATORS.path, BATCH_STEP)


@pytest.fixture(autouse=True)
def counts(request, monkeypatch):
    """Every round is one burst, with the product's limits on the wait for an acceptance."""
    if "schedules" in request.node.name:
        yield None
        return
    limits = hold.MAX_ACCEPTANCE_DELAY_SECONDS, closing.MAX_COMMIT_SECONDS
    with force_bursts() as counts, monkeypatch.context() as patches:
        patches.setattr(hold, "MAX_ACCEPTANCE_DELAY_SECONDS", limits[0])
        patches.setattr(closing, "MAX_COMMIT_SECONDS", limits[1])
        yield counts


class BurstRound:
    """The next round, in which site N sends its chunks after `upload_seconds[N]`."""

    def __init__(self, simulation, upload_seconds=(0.5, 1, 1.5, 2), vote_seconds=0):
        self.number = self.started_at = None
        self.steps = []  # the requests, as (name, message)
        self.accepted_at = {}  # by site: when it was told `accepted`
        self.on_step = lambda name, is_reply: None
        self._simulation = simulation
        self._upload_seconds, self._vote_seconds = upload_seconds, vote_seconds
        self.voting_at = None

    @contextlib.asynccontextmanager
    async def open_round(self):
        simulation = self._simulation
        await simulation.wait_for_progress()
        await self._change_rounds(close_when_complete=True, duration_seconds=600)
        await simulation.wait_for_progress()
        self.number = len(simulation.auditor.versions) + 1
        simulation.cluster.fabric.step_observers.append(self._observe_step)
        await simulation.wait_until(lambda: self.started_at, f"round {self.number} opens")
        with mock.patch.object(commit, "collect_votes", self._collect_votes_slowly):
            yield self
        await self._change_rounds(close_when_complete=False, duration_seconds=4)

    async def wait_for_sites(self):
        record = await wait_for_record(self._simulation, self.number)
        return set(record.ledger.updates_by_site)

    def count_requests(self, step):
        return sum(name == step for name, _ in self.steps)

    async def _change_rounds(self, **values):
        change = SettingsChange(values={f"rounds.{key}": value for key, value in values.items()})
        await connect_operator(self._simulation).call(CHANGE_SETTINGS, change)

    def _observe_step(self, name, is_reply, caller, _callee, message):
        now = self._simulation.scheduler.now
        if (
            len(self._simulation.auditor.versions) - (name == STATE_STEP and is_reply)
            != self.number
        ):
            return 0
        self.started_at = self.started_at or now
        self.on_step(name, is_reply)
        if is_reply:
            if getattr(message, "state", None) is sites.UpdateState.ACCEPTED:
                self.accepted_at.setdefault(caller.name, now - self.started_at)
            return 0
        self.steps.append((name, message))
        if name == sites.STAGE_CHUNKS.path:
            return max(self.started_at + self._upload_seconds[int(caller.name[-1])] - now, 0)
        return 0

    async def _collect_votes_slowly(self, *arguments):
        """Like voters that keep answering while they copy a large version."""
        if len(self._simulation.auditor.versions) == self.number:
            now = self._simulation.scheduler.now
            self.voting_at = self.voting_at or now
            await asyncio.sleep(self.voting_at + self._vote_seconds - now)
        return await collect_votes(*arguments)


def run_bursts(scenario, run=run_scenario):
    run(scenario, batch_size=1)


def test_burst_commits_with_one_fold_and_without_a_backup_or_a_record(counts):
    async def scenario(simulation):
        async with BurstRound(simulation).open_round() as burst:
            counts.clear()

            assert len(await burst.wait_for_sites()) == SITE_COUNT

        folds = [message for name, message in burst.steps if name == workers.FOLD.path]
        assert [len(fold.members) for fold in folds] == [SITE_COUNT] * 3
        assert [burst.count_requests(step) for step in LATE_BACKUP_STEPS] == [0, 0]
        assert burst.accepted_at == {}
        assert counts["used_early_sums"] > 0

    run_bursts(scenario)


@pytest.mark.parametrize("is_reply", [False, True], ids=["request", "reply"])
@pytest.mark.parametrize("step", [*CLOSING_STEPS, *LATE_BACKUP_STEPS])
@pytest.mark.parametrize("role", ["worker", "leader", "site"])
def test_loss_in_each_step_keeps_every_update_in_its_round(role, step, is_reply):
    async def scenario(simulation):
        vote_seconds = 12 if step in LATE_BACKUP_STEPS else 0
        async with BurstRound(simulation, vote_seconds=vote_seconds).open_round() as burst:
            cluster, context = simulation.cluster, get_context(simulation)
            nodes = {
                "worker": cluster.workers[0],
                "leader": cluster.find_leader(),
                "site": simulation.workload.sites[0].node,
            }

            def inject_fault(*event):
                is_due = context.is_closing or step == workers.COMPACT.path
                if event == (step, is_reply) and is_due and role in nodes:
                    simulation.injector.cut_power(nodes.pop(role), 30)

            burst.on_step = inject_fault

            assert len(await burst.wait_for_sites()) == SITE_COUNT
            assert role not in nodes
            assert simulation.scheduler.now - burst.started_at < 10 + vote_seconds
            await simulation.wait_for_progress()

    run_bursts(scenario)


def test_slow_vote_continues_while_the_batch_is_backed_up_and_accepted():
    async def scenario(simulation):
        async with BurstRound(simulation, vote_seconds=14).open_round() as burst:
            assert len(await burst.wait_for_sites()) == SITE_COUNT

        assert len(burst.accepted_at) == SITE_COUNT
        assert 12 < max(burst.accepted_at.values()) < 14
        assert burst.count_requests(workers.FINALIZE.path) == 3

    run_bursts(scenario)


def test_late_acceptance_survives_the_loss_of_a_worker_and_all_sites():
    async def scenario(simulation):
        async with BurstRound(simulation, vote_seconds=14).open_round() as burst:
            await simulation.wait_until(lambda: burst.accepted_at, "a site is accepted")
            nodes = [simulation.cluster.workers[0], *(s.node for s in simulation.workload.sites)]

            for node in nodes:
                simulation.injector.cut_power(node, 60)

            assert len(await burst.wait_for_sites()) == SITE_COUNT
            assert not any(node.is_running for node in nodes)
            await simulation.wait_for_progress()

    run_bursts(scenario)


@pytest.mark.parametrize(
    ("upload_seconds", "vote_seconds"),
    [pytest.param((0.5, 8, 8, 8), 0, id="hold"), pytest.param((0.5, 1, 1, 1), 8, id="vote")],
)
@pytest.mark.parametrize("exit_seconds", [0, 3], ids=["before_its_upload", "after_its_upload"])
def test_exiting_site_is_accepted_at_once(upload_seconds, vote_seconds, exit_seconds):
    async def scenario(simulation):
        async with BurstRound(simulation, upload_seconds, vote_seconds).open_round() as burst:
            node = simulation.workload.sites[0].node
            await asyncio.sleep(exit_seconds)

            node.loop.call_soon(node.service.expedite_updates)

            await burst.wait_for_sites()
        assert burst.accepted_at["site-0"] < exit_seconds + 2

    run_bursts(scenario)


@pytest.mark.parametrize("step", [workers.FOLD.path, workers.FINALIZE.path, replicas.VOTE.path])
def test_revocation_during_the_closing_step_excludes_only_that_site(step):
    async def scenario(simulation):
        async with BurstRound(simulation, vote_seconds=3).open_round() as burst:
            started = asyncio.Event()
            burst.on_step = lambda name, _: name == step and started.set()
            await started.wait()
            simulation.workload.sites[3].node.crash()

            request = membership.SiteName(name="site-3")
            await connect_operator(simulation).call(membership.REVOKE_SITE, request)

            assert await burst.wait_for_sites() == {"site-0", "site-1", "site-2"}

    run_bursts(scenario, run_until_checked)


def test_pause_during_the_vote_gives_the_sites_an_ordinary_batch():
    async def scenario(simulation):
        async with BurstRound(simulation, vote_seconds=3).open_round() as burst:
            operator = connect_operator(simulation)
            await simulation.wait_until(lambda: burst.voting_at, "the vote starts")

            await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=True))

            await simulation.wait_until(lambda: len(burst.accepted_at) == SITE_COUNT, "a batch")
            assert len(simulation.auditor.versions) == burst.number
            await operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=False))
            assert len(await burst.wait_for_sites()) == SITE_COUNT

    run_bursts(scenario)


def test_burst_schedules_keep_every_promise_and_use_every_mechanism():
    results = [run_burst_schedule(seed) for seed in range(16)]

    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert [name for name in COUNT_NAMES if not any(r.counts[name] for r in results)] == []
