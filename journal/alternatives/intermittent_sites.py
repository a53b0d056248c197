"""`benchmarks.learning.slow_sites --reachable-share 0.2` in memory, with other merge rules.

    python -m journal.alternatives.intermittent_sites SEED RULE...

It has that benchmark's data and reachable rounds, but none of the loops' or servers' code.
A reachable pathology site merges the latest version, trains, and submits in the same round.
"""

import math
import sys
from dataclasses import replace
from statistics import fmean
from typing import NamedTuple

import numpy as np
import torch

from benchmarks.learning.real_sites import SiteLoop, create_federation
from blockfed.demo.evaluation import evaluate_version, get_pathology_auc
from blockfed.demo.in_memory import InMemoryServer
from blockfed.demo.schedule import RARE_MODALITY, Schedule, plan_jobs
from blockfed.demo.training import BATCH_SIZE, SiteTrainer, Update

ROUND_COUNT = 60
REACHABLE_SHARE = 0.2


class Rule(NamedTuple):
    max_staleness: float = 12
    common_step_count: int = 8  # of the other sites, in each round
    merge_time: float = 0  # as shares of a round
    snapshot_time: float = 0.8
    max_epochs: float = math.inf
    are_all_continuous: bool = False  # otherwise the other sites wait for each version
    merges_at_commit: bool = False  # a site is still online when its update's round closes


RULES = {
    "documented": Rule(),
    "no_expiry": Rule(max_staleness=math.inf),
    "more_common_steps": Rule(common_step_count=20),
    "short_rounds": Rule(common_step_count=20, merge_time=0.25, snapshot_time=0.6),
    "continuous": Rule(12, 20, 0.25, 0.6, max_epochs=2, are_all_continuous=True),
    "merge_at_commit": Rule(12, 20, 0, 0.6, max_epochs=2, merges_at_commit=True),
}


class IntermittentSite:
    def __init__(self, federation, site, rule):
        rng = np.random.default_rng([federation.seed, site.index])
        self.steps_per_round = 600 / rng.uniform(80, 140)
        self.reachable_rounds = rng.random(ROUND_COUNT + 1) < REACHABLE_SHARE
        if RARE_MODALITY not in site.modalities:
            self.steps_per_round, self.reachable_rounds[:] = rule.common_step_count, True
        self.loop, self.site, self.rule = SiteLoop(federation, site, 0), site, rule
        self.values = {k: x.numpy() for k, x in self.loop.model.state_dict().items()}
        self.blocks = {
            block.name: federation.tensor_names_by_block[block.name]
            for block in federation.get_site_blocks(site)
            if not block.private
        }
        self.base, self.first_bases, self.step_count = 0, dict.fromkeys(self.blocks, 0), 0
        self.snapshot, self.is_submitted = None, False
        self.examples = self.snapshot_examples = dict.fromkeys(self.blocks, 0)  # uncounted
        self.loop._optimizer.register_step_pre_hook(self.skip_limited_blocks)

    def skip_limited_blocks(self, *_):
        missed_count = int(self.step_count / self.steps_per_round) - self.base - 1
        for block, names in self.blocks.items():
            round_count = 1 + min(max(missed_count, 0), 12) + self.base - self.first_bases[block]
            limit = round_count * self.rule.max_epochs * len(self.site.training_examples)
            if self.examples[block] < limit:
                self.examples[block] += BATCH_SIZE
            else:
                for name in names:
                    self.loop.model.get_parameter(name).grad = None

    def train_until(self, round_time):
        while self.step_count + 1 <= round_time * self.steps_per_round:
            self.loop.train_step()
            self.step_count += 1

    def merge_version(self, versions):
        number, version, max_age = len(versions) - 1, versions[-1], self.rule.max_staleness
        factor = 0.5 * (number - self.base <= max_age + 1)
        for block, names in self.blocks.items():
            is_held = all(np.array_equal(version[x], versions[self.base][x]) for x in names)
            if not (is_held and number - self.first_bases[block] <= max_age):
                self.first_bases[block] = number
                self.examples[block] -= self.snapshot_examples[block]
                self.examples[block] *= bool(factor)
                for x in names:
                    self.values[x][...] = version[x] + factor * (self.values[x] - self.snapshot[x])
        self.base, self.snapshot, self.is_submitted = number, None, False

    def run_round(self, versions, job):
        """Return the update that arrives in this round, if any."""
        index = len(versions) - 1
        self.train_until(index + self.rule.merge_time)
        if self.is_submitted and (self.reachable_rounds[index] or self.rule.merges_at_commit):
            self.merge_version(versions)
        elif self.reachable_rounds[index] and index - self.base > self.rule.max_staleness:
            self.merge_version(versions)  # its update is refused as stale
        self.train_until(index + self.rule.snapshot_time)
        if self.snapshot is None:
            self.snapshot_examples = dict(self.examples)
            self.snapshot = {x: self.values[x].copy() for v in self.blocks.values() for x in v}
        self.train_until(index + 1)
        if not self.reachable_rounds[index]:
            return None
        self.is_submitted = True
        job = replace(job, site_index=self.site.index, start_round=self.base + 1)
        counts = dict.fromkeys(self.blocks, len(self.site.training_examples))
        return Update(job, self.snapshot, counts, 0, {})


def run_simulation(seed, rule):
    federation = create_federation(seed, 0, min_contributors=5)
    federation = replace(
        federation,
        rounds=federation.rounds.replace(min_contributors=5),
        sites=[replace(site, step_count=rule.common_step_count) for site in federation.sites],
    )
    rare_sites = [x for x in federation.sites if RARE_MODALITY in x.modalities]
    common_sites = [x for x in federation.sites if RARE_MODALITY not in x.modalities]
    server, trainer = InMemoryServer(federation), SiteTrainer(federation)
    first_job = plan_jobs(seed, common_sites, Schedule(1))[0]
    if rule.are_all_continuous:
        rare_sites, common_sites = federation.sites, []
    sites = [IntermittentSite(federation, site, rule) for site in rare_sites]
    for number in range(1, ROUND_COUNT + 1):
        job = replace(first_job, start_round=number, submit_round=number, delta_scale=1)
        jobs = [replace(job, site_index=site.index) for site in common_sites]
        updates = trainer.run_jobs(jobs, lambda _: server.versions[-1])
        updates += filter(None, [site.run_round(server.versions, job) for site in sites])
        server.commit_round(updates)
    aucs = [get_pathology_auc(evaluate_version(trainer, x)) for x in server.versions[-3:]]
    name = federation.tensor_names_by_block["encoder.pathology"][0]
    return fmean(aucs), len({x[name].tobytes() for x in server.versions}) - 1


if __name__ == "__main__":
    torch.set_num_threads(1)
    for rule_name in sys.argv[2:]:
        auc, advance_count = run_simulation(int(sys.argv[1]), RULES[rule_name])
        print(
            f"seed {sys.argv[1]}, {rule_name}: AUC {auc:.3f}, {advance_count} advances", flush=True
        )
