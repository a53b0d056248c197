"""How close honest sites of very different sizes come to the norm guard's limit, on a cluster.

Every site trains one epoch. The worst case for a median is a small majority, so nine in ten sites
take 1 step on 16 examples and the others take 100 steps on 1,600. In one experiment, every
site is ten times larger. The `warmup` experiments add a rate schedule and 1,000-fold faults.
"""

import math
import statistics
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, replace
from functools import cached_property, partial
from operator import itemgetter

import torch

from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.federation import Federation, create_reference_federation
from blockfed.demo.generator import generate_site
from blockfed.demo.on_cluster import train_on_cluster
from blockfed.demo.schedule import FAULTY_DELTA_SCALE, Schedule, plan_jobs
from blockfed.demo.training import BATCH_SIZE

SITE_COUNT = 20
MODALITIES = ["report", "xray", "pathology"]
OPTIMIZERS = {
    "adamw-0.003": partial(torch.optim.AdamW, lr=0.003),
    "adamw-0.00001": partial(torch.optim.AdamW, lr=0.00001),
    "sgd-0.1": partial(torch.optim.SGD, lr=0.1),
    "sgd-0.001": partial(torch.optim.SGD, lr=0.001),
    "momentum-0.01": partial(torch.optim.SGD, lr=0.01, momentum=0.9),
    "momentum-0.0001": partial(torch.optim.SGD, lr=0.0001, momentum=0.9),
}
COLUMNS = ("Honest refused", "Blocks held", "Faults", "Faults counted", "Largest norm / median")
FAULTY_SITE_INDEX = 1
FAULT_PERIOD_ROUNDS = 4
REMAINING_SITE_COUNT = 6


class ScheduledOptimizerFactory:
    """A linear warm-up over a tenth of the rounds, then `cycle_count` cosine decays to 0."""

    def __init__(self, create_optimizer, cycle_count, round_count):
        self._create_optimizer, self._call_count = create_optimizer, 0
        self._cycle_count, self._round_count = cycle_count, round_count

    def __call__(self, parameters):
        # Each round has one call for the small sites and one for the large ones.
        progress = (self._call_count // 2 + 0.5) / self._round_count
        self._call_count += 1
        phase = self._cycle_count * (progress - 0.1) / 0.9 % 1
        optimizer = self._create_optimizer(parameters)
        optimizer.param_groups[0]["lr"] *= (
            10 * progress if progress < 0.1 else (1 + math.cos(math.pi * phase)) / 2
        )
        return optimizer


@dataclass(frozen=True)
class FaultyFederation(Federation):
    """One site has periodic faults. Most sites stop after round `last_full_round`."""

    last_full_round: float = math.inf

    @cached_property
    def jobs(self):
        return [
            replace(job, delta_scale=FAULTY_DELTA_SCALE)
            if job.site_index == FAULTY_SITE_INDEX and job.start_round % FAULT_PERIOD_ROUNDS == 1
            else job
            for job in plan_jobs(self.seed, self.sites, self.schedule)
            if job.start_round <= self.last_full_round or job.site_index < REMAINING_SITE_COUNT
        ]


def create_uneven_federation(create_optimizer, min_step_count, seed, round_count):
    sites = []
    for index in range(SITE_COUNT):
        step_count = min_step_count * (100 if index % 10 == 0 else 1)
        site = generate_site(
            seed, index, MODALITIES, is_test_site=False, example_count=step_count * BATCH_SIZE
        )
        sites.append(replace(site, step_count=step_count))
    federation = create_reference_federation(seed, SITE_COUNT, Schedule(round_count, 0))
    return replace(federation, sites=sites, create_optimizer=create_optimizer)


def create_scheduled_federation(optimizer_name, cycle_count, last_full_round, seed, round_count):
    factory = ScheduledOptimizerFactory(OPTIMIZERS[optimizer_name], cycle_count, round_count)
    federation = create_uneven_federation(factory, 1, seed, round_count)
    return FaultyFederation(**vars(federation), last_full_round=last_full_round)


def measure_guard(create_federation, seed, round_count):
    """Return, for each round, the values of `COLUMNS` so far. The ratio is of honest norms."""
    federation = create_federation(seed, round_count)
    totals, curve = Counter(dict.fromkeys(COLUMNS, 0)), []
    with closing(train_on_cluster(federation, process_count=1)) as results:
        for result in results:
            ledger = result.ledger
            blocks = {block for update in ledger.updates for block in update.norms}
            held_blocks = {block for block in blocks if ledger.blocks[block].hold_reason}
            totals["Blocks held"] += len(held_blocks)
            for job in (job for job in federation.jobs if job.submit_round == result.number):
                update = ledger.updates_by_site.get(federation.sites[job.site_index].name)
                if job.delta_scale != 1:
                    totals["Faults"] += 1
                    totals["Faults counted"] += bool(update and blocks - held_blocks)
                elif update is None:
                    totals["Honest refused"] += 1
                else:
                    ratio = max(
                        norm / statistics.median(ledger.latest_norms[block].values())
                        for block, norm in update.norms.items()
                    )
                    totals[COLUMNS[-1]] = max(totals[COLUMNS[-1]], round(ratio))
            curve.append(dict(totals))
    return curve


FEDERATIONS = {
    **{name: partial(create_uneven_federation, create, 1) for name, create in OPTIMIZERS.items()},
    "momentum-0.0001-10-steps": partial(
        create_uneven_federation, OPTIMIZERS["momentum-0.0001"], 10
    ),
    "warmup-adamw": partial(create_scheduled_federation, "adamw-0.003", 1, math.inf),
    "warmup-momentum": partial(create_scheduled_federation, "momentum-0.01", 1, math.inf),
    "warmup-adamw-restarts": partial(create_scheduled_federation, "adamw-0.003", 3, math.inf),
    "warmup-adamw-absent": partial(create_scheduled_federation, "adamw-0.003", 1, 10),
}
EXPERIMENTS = {name: partial(measure_guard, create) for name, create in FEDERATIONS.items()}

if __name__ == "__main__":
    columns = {name: itemgetter(name) for name in COLUMNS}
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args(), columns)
