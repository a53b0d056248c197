"""When each site trains and submits. Seeded, so that every method sees the same participation."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from blockfed.demo.dataset import Site

RARE_MODALITY = "pathology"
# Inclusive ranges of the rounds between fetching a base and submitting the update.
SLOW_DELAY_RANGE = (1, 4)
OFFLINE_DELAY_RANGE = (6, 18)  # some rejoin beyond the default max_staleness of 12
FAULTY_DELTA_SCALE = 1000


@dataclass(frozen=True)
class Schedule:
    round_count: int
    late_fraction: float = 0.1  # of all sites; half of them are slow and half go offline
    late_site_indexes: frozenset[int] = frozenset()  # late in addition to that random fraction
    crash_count: int = 0  # random pathology sites that crash during their upload, in every round
    faulty_site_index: int | None = None  # a site whose every delta is 1,000 times too large


@dataclass(frozen=True)
class TrainingJob:
    """One update. Its base is version `start_round - 1`."""

    site_index: int
    start_round: int
    submit_round: int
    is_crashing: bool  # the site crashes mid-upload in `start_round`, and resumes in the next round
    delta_scale: float

    @property
    def staleness(self) -> int:
        return self.submit_round - self.start_round


def plan_jobs(seed: int, sites: Sequence[Site], schedule: Schedule) -> list[TrainingJob]:
    """Return the jobs of all rounds. A site starts its next job in the round after it submits."""
    rng = np.random.default_rng([seed, 0, 2])
    indexes = [site.index for site in sites]
    late_indexes = rng.choice(indexes, round(schedule.late_fraction * len(sites)), replace=False)
    delay_ranges = {
        index: (SLOW_DELAY_RANGE, OFFLINE_DELAY_RANGE)[position % 2]
        for position, index in enumerate([*late_indexes, *sorted(schedule.late_site_indexes)])
    }
    crash_candidates = [
        site.index
        for site in sites
        if RARE_MODALITY in site.modalities
        and site.index not in delay_ranges
        and site.index != schedule.faulty_site_index
    ]
    crash_rng = np.random.default_rng([seed, 0, 3])
    next_rounds = dict.fromkeys(indexes, 1)
    jobs = []
    for number in range(1, schedule.round_count + 1):
        candidates = [index for index in crash_candidates if next_rounds[index] == number]
        crashing_indexes = crash_rng.permutation(candidates)[: schedule.crash_count].tolist()
        for index in [index for index in indexes if next_rounds[index] == number]:
            delay_range = delay_ranges.get(index)
            delay = int(rng.integers(*delay_range, endpoint=True)) if delay_range else 0
            is_crashing = index in crashing_indexes
            delay += is_crashing
            scale = FAULTY_DELTA_SCALE if index == schedule.faulty_site_index else 1
            jobs.append(TrainingJob(index, number, number + delay, is_crashing, scale))
            next_rounds[index] = number + delay + 1
    return jobs
