"""One run of the benchmark, in a process of its own."""

import json
import time
from statistics import fmean

from benchmarks.learning.rare_encoder.data import RARE_SITE_COUNT, create_sites, pool_sites
from benchmarks.learning.rare_encoder.federation import train_federation
from benchmarks.learning.rare_encoder.training import PretrainedModel, train_baseline

BASELINES = ["pooled", "alone"]
ALONE_STEP_COUNT = 600


def run_experiment(method, task, seed, options):
    """`method` is a baseline, or the epochs that the median site could train in a round."""
    started_at, sites, model = time.monotonic(), create_sites(task, seed), PretrainedModel(seed)
    if method in BASELINES:
        pooled, is_frozen = pool_sites(sites), not options.batch_statistics
        sites = sites[:RARE_SITE_COUNT] if method == "alone" else [pooled]
        step_count = ALONE_STEP_COUNT if method == "alone" else options.pooled_steps
        accuracies = (train_baseline(model, s, pooled.test, step_count, is_frozen) for s in sites)
        results = [{"best_rare": fmean(accuracies)}]
    else:
        results = train_federation(model, sites, seed, method, options)
    for result in results:
        result["seconds"] = round(time.monotonic() - started_at)
        values = {key: round(value, 4) for key, value in result.items()}
        print(json.dumps({"task": task, "method": method, "seed": seed} | values), flush=True)
    return result
