"""Runs the guard over many rounds, with and without the correction for drift.

`python -m tests.coordinator.norm_histories COUNT` compares both on random histories.
"""

import math
import random
import sys
from collections import Counter

from blockfed.model.config import RoundConfig
from blockfed.model.ledger import BlockHealth, Ledger
from blockfed.server.coordinator.sample_expiry import expire_samples
from tests.coordinator.test_guard import BLOCK, create_sites, create_update, run_round

FAULT_FACTOR = 1000
SCHEDULES = {
    "constant": lambda progress: 1,
    "decay": lambda progress: 30**-progress,
    "growth": lambda progress: 1000**progress,
    "cosine_restarts": lambda progress: 0.003 + (1 + math.cos(math.pi * (3 * progress % 1))) / 2,
    "step_down": lambda progress: 1 if progress < 0.4 else 0.05,
    "step_up": lambda progress: 1 if progress < 0.4 else 150,
}


class GuardedBlock:
    """One block's ledger. Each round has a new guard, as after a failover."""

    def __init__(self, site_count, min_contributors=3, has_drift=True):
        self.sites = create_sites(map(str, range(site_count)))
        self.ledger, self.number = Ledger(), 0
        self.min_contributors, self.has_drift = min_contributors, has_drift

    def commit_round(self, norms, **update_fields):
        """Return the refused sites. `norms` is a list or a dictionary, by the sites' indexes."""
        norms = norms if isinstance(norms, dict) else dict(enumerate(norms))
        updates = [create_update(str(i), norm=norm, **update_fields) for i, norm in norms.items()]
        parent, count = self.ledger, self.min_contributors
        refusals, ledger = run_round(updates, self.sites, parent, 3, min_contributors=count)
        accepted = tuple(update for update in updates if update.site not in refusals)
        ledger = ledger.replace(
            updates=accepted,
            blocks={BLOCK.name: BlockHealth()},
            last_counted_bases=parent.last_counted_bases | {u.site: self.number for u in accepted},
        )
        reporters = {BLOCK.name: {update.site for update in updates}}
        ledger = expire_samples(
            ledger, parent, reporters, self.number, RoundConfig(), lambda _: count
        )
        self.ledger = ledger if self.has_drift else ledger.replace(norm_drifts={})
        self.number += 1
        return set(map(int, refusals))

    def commit_idle_rounds(self, round_count):
        for _ in range(round_count):
            self.commit_round([])


def generate_participation(generator, site_count, round_count):
    """Return each round's sites, in one of six patterns."""
    sites = range(site_count)
    active_count, start = generator.randint(1, site_count // 2), generator.randint(2, 30)
    periods = [1 if s < active_count else generator.randint(2, 12) for s in sites]
    delays = [generator.randint(0, 2 if s < active_count else 12) for s in sites]
    probability = generator.uniform(0.1, 0.9)
    is_reporting = generator.choice(
        [
            lambda site, index: generator.random() < probability,
            lambda site, index: index % periods[site] == 0,  # slow sites
            lambda site, index: index < start or site < active_count,  # most leave
            lambda site, index: index < start or (index > start + 30 and site < active_count),
            lambda site, index: delays[site] <= index % 50 < 22 - delays[site] // 3,  # nights
            # Most leave, and the others return from 28 idle rounds one after another.
            lambda site, index: site < active_count and delays[site] <= index % 40 < 12,
        ]
    )
    return [[s for s in sites if i < 2 or is_reporting(s, i)] for i in range(round_count)]


def compare_rules(seed, round_count=100):
    """Count the wrong verdicts of both rules, by schedule, kind and the rules that gave them."""
    generator = random.Random(seed)
    site_count, min_contributors = generator.randint(4, 14), generator.randint(1, 3)
    blocks = [GuardedBlock(site_count, min_contributors, has_drift) for has_drift in (False, True)]
    schedule = generator.choice(sorted(SCHEDULES))
    scales = [generator.lognormvariate(0, 0.7) for _ in range(site_count)]
    # Some sites keep their learning rate. Faults are single, or last and are shared by some sites.
    constant_sites = {s for s in range(site_count) if seed % 3 == 0 and generator.random() < 0.5}
    faulty_sites = range(generator.choice([0, 0, 1, 2, (site_count - 1) // 2]))
    fault_start = generator.randint(5, round_count)
    counts = Counter()
    for index, sites in enumerate(generate_participation(generator, site_count, round_count)):
        generator.shuffle(sites)
        faults = {s for s in sites if index > 1 and generator.random() < 0.02}
        faults.update(s for s in faulty_sites if fault_start <= index < fault_start + 20)
        norms = {
            site: scales[site]
            * SCHEDULES[schedule](0 if site in constant_sites else index / round_count)
            * generator.lognormvariate(0, 0.2)
            * (FAULT_FACTOR if site in faults else 1)
            for site in sites
        }
        refusals = [block.commit_round(norms) for block in blocks]
        for site in sites:
            errors = tuple((site in refused) != (site in faults) for refused in refusals)
            counts[schedule, "fault" if site in faults else "honest", errors] += 1
    return counts


if __name__ == "__main__":
    totals = sum(map(compare_rules, range(int(sys.argv[1]))), Counter())
    print("schedule, updates: right with both, wrong with both, corrected, newly wrong")
    for key in sorted({key[:2] for key in totals}):
        outcomes = [(False, False), (True, True), (True, False), (False, True)]
        print(*key, *(totals[*key, errors] for errors in outcomes))
