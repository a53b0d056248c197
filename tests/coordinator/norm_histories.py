"""Runs the guard over many rounds.

`python -m tests.coordinator.norm_histories FIRST_SEED COUNT` counts its errors on random histories,
and fails if one exceeds its bound.
"""

import math
import random
import sys
from collections import Counter

from blockfed.model.ledger import Ledger
from tests.coordinator.test_guard import HELD, create_sites, create_update, run_round

FAULT_FACTOR = 1000
# By error: the count that it is a share of, and its bound. Samples of 40 to 300 histories vary.
MAX_SHARES = {
    "honest updates refused": ("honest updates", 0.02),
    "honest updates refused, constant": ("honest updates", 0),
    "honest contributions held": ("honest updates", 0.005),
    "versions with a fault": ("faulty updates", 0.09),
    "versions with a fault of a minority": ("faulty updates", 0.03),
}
SCHEDULES = {
    "constant": lambda progress: 1,
    "decay": lambda progress: 30**-progress,
    "growth": lambda progress: 1000**progress,
    "cosine_restarts": lambda progress: 0.003 + (1 + math.cos(math.pi * (3 * progress % 1))) / 2,
    "step_down": lambda progress: 1 if progress < 0.4 else 0.05,
    "step_up": lambda progress: 1 if progress < 0.4 else 150,
}


class GuardedBlock:
    """One block's ledger."""

    def __init__(self, site_count, min_contributors=3):
        self.sites = create_sites(map(str, range(site_count)))
        self.ledger, self.min_contributors = Ledger(), min_contributors

    def commit_round(self, norms, **update_fields):
        """Return `run_round`'s results. They and `norms`, a list or a dictionary, are by index."""
        norms = norms if isinstance(norms, dict) else dict(enumerate(norms))
        updates = [create_update(str(i), norm=norm, **update_fields) for i, norm in norms.items()]
        results, self.ledger = run_round(
            updates, self.sites, self.ledger, min_contributors=self.min_contributors
        )
        return {int(site): result for site, result in results.items()}

    def commit_rounds(self, norms, round_count):
        return [self.commit_round(norms) for _ in range(round_count)]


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


def count_errors(seed, round_count=100):
    generator = random.Random(seed)
    site_count, min_contributors = generator.randint(4, 14), generator.randint(1, 3)
    block = GuardedBlock(site_count, min_contributors)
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
        results = block.commit_round(norms)
        refused = {site for site, result in results.items() if result != HELD}
        accepted = set(sites) - refused
        counts["honest updates"] += len(set(sites) - faults)
        counts["faulty updates"] += len(faults.intersection(sites))
        counts["honest updates refused"] += len(refused - faults)
        counts[f"honest updates refused, {schedule}"] += len(refused - faults)
        if HELD in results.values():
            counts["honest contributions held"] += len(accepted - faults)
        elif len(accepted) >= min_contributors and accepted & faults:
            counts["versions with a fault"] += 1
            is_minority = 2 * len(faults.intersection(sites)) < len(sites)
            counts["versions with a fault of a minority"] += is_minority
    return counts


def check_histories(first_seed, seed_count):
    totals = sum(map(count_errors, range(first_seed, first_seed + seed_count)), Counter())
    for name, total in sorted(totals.items()):
        print(f"{name}: {total}")
    for name, (reference, max_share) in MAX_SHARES.items():
        assert totals[name] <= max_share * totals[reference], name
    return totals


if __name__ == "__main__":
    check_histories(*map(int, sys.argv[1:]))
