"""The alert rule on federations that train in memory. Run it from the repository's root.

Arguments: a task or "reference", the site count, the round count, and the first and last seed.
"""

import asyncio
import sys
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np

from benchmarks.learning.bad_site_tasks import FAULTS, TASKS, create_federation, list_jobs
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.in_memory import InMemoryServer
from blockfed.demo.training import SiteTrainer
from blockfed.server.coordinator.rules import agreement
from blockfed.server.worker import samples

task, site_count, round_count, first_seed, last_seed = sys.argv[1], *map(int, sys.argv[2:])


def create_reference_task(seed):
    federation = create_reference_federation(seed, site_count, None)
    return federation.model, federation.blocks, federation.sites


def find_alerts(fault, seed):
    """Return the round of each site's first alert."""
    federation = create_federation(task, fault, seed, round_count)
    federation = replace(federation, sites=federation.sites[:site_count])
    server, trainer, entries, alerts = InMemoryServer(federation), SiteTrainer(federation), {}, {}
    for number in range(1, round_count + 1):
        base, scores, totals, counts = server.versions[-1], defaultdict(dict), Counter(), Counter()
        updates = trainer.run_jobs(list_jobs(federation, fault, number), lambda _, b=base: b)
        for block, names in federation.tensor_names_by_block.items():
            size, rows = sum(base[name].size for name in names), {}
            indexes = np.random.default_rng(seed).permutation(size)[: samples.SAMPLE_SIZE]
            for update in (update for update in updates if block in update.example_counts):
                delta = np.concatenate([(update.tensors[n] - base[n]).ravel() for n in names])
                rows[str(update.job.site_index)] = delta[indexes]
                totals[block] += update.example_counts[block]
            if size >= samples.MIN_SAMPLE_SIZE and len(rows) >= samples.MIN_CONTRIBUTOR_COUNT:
                chunk = asyncio.run(samples._compute_cosines(block, rows))
                for site, values in agreement.compute_block_scores([chunk]).items():
                    scores[site][block], counts[site] = values, max(counts[site], len(rows))
        for site, values in scores.items():
            weight = len(federation.sites[int(site)].training_examples)
            share = float(np.mean([weight / totals[block] for block in values]))
            limit = agreement.compute_deficit_limit(share, counts[site])
            entries[site] = agreement.add_round(entries.get(site), "", number, values, limit)
            if entries[site].has_alert:
                alerts.setdefault(site, number)
        server.commit_round(updates)
    return alerts


TASKS["reference"] = create_reference_task
for fault in FAULTS:
    runs = [find_alerts(fault, seed) for seed in range(first_seed, last_seed + 1)]
    rounds = [] if fault == "none" else [alerts.pop("0", None) for alerts in runs]
    print(task, site_count, fault, "alert rounds", rounds, "honest", [*map(len, runs)], flush=True)
