"""Schedules in which four sites form a burst: a window, a hold, early sums and a closing batch.

Slow links make the uploads overlap, and slow votes give some closing batches a late backup.
"""

import contextlib
import random
from collections import Counter
from dataclasses import replace
from unittest import mock

from blockfed.protocol import replicas, sites, workers
from blockfed.server.coordinator.rules import hold
from blockfed.server.coordinator.updates import closing, early_sums
from blockfed.server.coordinator.workers import admission_window
from blockfed.server.worker.early_sums import EarlySums
from blockfed.transport.work_queue import WorkStealer
from tests.deterministic import faults, schedule, workload
from tests.deterministic.config import draw_config

COUNT_NAMES = (
    "holds",
    "delayed_admissions",
    "used_early_sums",
    "closing_commits",
    "closing_fallbacks",
    "late_backups",
)
AIMED_STEPS = (workers.COMPACT.path, workers.PREPARE.path, workers.FOLD.path, workers.FINALIZE.path)


def run_burst_schedule(seed, run=None):
    """`run` is another kind of schedule, which keeps its own configuration and scenario."""
    with force_bursts(has_delegates=seed % 3 == 0) as counts:
        result = (run or _run_plain_schedule)(seed)
    return replace(result, counts=result.counts | {name: counts[name] for name in COUNT_NAMES})


def _run_plain_schedule(seed):
    generator = random.Random(seed)
    config = draw_config(generator)
    rounds = config.settings.rounds.replace(close_when_complete=seed % 4 > 0)
    config = replace(
        config,
        settings=config.settings.replace(rounds=rounds),
        cluster=config.cluster.replace(batch_size=generator.choice([1, 1, 2])),
    )
    return schedule.run_schedule(seed, config=config, scenario=_run_scenario)


@contextlib.contextmanager
def force_bursts(has_delegates=False):
    """Scale the limits to four sites and short rounds. Yields the counts of `COUNT_NAMES`."""
    counts, window = Counter(), admission_window.AdmissionWindow
    renew_hold = hold.BurstHold.renew_hold
    start_pass, run_step = window.start_pass, closing.ClosingStep.run

    def count_calls(owner, name, count_name, is_counted=bool):
        function = getattr(owner, name)

        def call_function(*arguments):
            counts[count_name] += is_counted(result := function(*arguments))
            return result

        return owner, name, call_function

    async def count_closing_step(step, commit):
        store = step._context.state_store
        open_round = store.round
        try:
            await run_step(step, commit)
        finally:
            counts["closing_fallbacks" if store.round is open_round else "closing_commits"] += 1

    def start_pass_without_rate(self, now, seconds_to_deadline, _, *arguments):
        start_pass(self, now, seconds_to_deadline, 0, *arguments)

    replacements = [
        (workload, "MAX_TRAINING_SECONDS", 0.3),
        (hold, "MAX_ACCEPTANCE_DELAY_SECONDS", 3),
        (hold.BurstHold, "renew_hold", lambda self, now, _: renew_hold(self, now, 0.1)),
        (admission_window, "MIN_SLOT_COUNT", 2),
        (admission_window, "MIN_WINDOW_BYTES", 0),
        (admission_window, "MIN_SLOTS_PER_WORKER", 0),
        (admission_window, "MIN_REMAINDER_RATIO", -1),
        (admission_window, "DEADLINE_MARGIN_SECONDS", 0),
        (window, "start_pass", start_pass_without_rate),
        (early_sums, "MIN_EARLY_SUM_SIZE", 1),
        (closing, "MAX_COMMIT_SECONDS", 1),
        (closing.ClosingStep, "run", count_closing_step),
        (faults, "ROUND_STEPS", (*faults.ROUND_STEPS, *AIMED_STEPS)),
        count_calls(hold.BurstHold, "is_active", "holds"),
        count_calls(window, "acquire_slot", "delayed_admissions", lambda result: not result),
        count_calls(EarlySums, "take_sum", "used_early_sums"),
        count_calls(closing, "record_batch", "late_backups"),
    ]
    if has_delegates:
        replacements.append((WorkStealer, "_is_straggler", lambda _, queue, now: bool(queue.items)))
    with contextlib.ExitStack() as stack:
        for owner, name, value in replacements:
            stack.enter_context(mock.patch.object(owner, name, value))
        yield counts


async def _run_scenario(simulation):
    scheduler = simulation.scheduler

    def delay_message(step, is_reply, *_):
        if step == sites.STAGE_CHUNKS.path and not is_reply:
            return scheduler.draw_seconds(0.01, 0.7)
        is_vote = step == replicas.VOTE.path and not is_reply
        return 1.5 if is_vote and len(simulation.auditor.versions) % 3 == 2 else 0

    simulation.cluster.fabric.step_observers.append(delay_message)
    await schedule.inject_random_faults(simulation)
