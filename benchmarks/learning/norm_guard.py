"""How close honest sites of very different sizes come to the norm guard's limit, on a cluster.

Every site trains one epoch. The worst case for a median is a small majority, so nine in ten sites
take 1 step on 16 examples and the others take 100 steps on 1,600. In one experiment, every
site is ten times larger.
"""

import statistics
from contextlib import closing
from dataclasses import replace
from functools import partial
from operator import itemgetter

import torch

from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import generate_site
from blockfed.demo.on_cluster import train_on_cluster
from blockfed.demo.schedule import Schedule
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


def measure_norms(create_optimizer, min_step_count, seed, round_count):
    """Return, for each round, the refusals and the largest ratio of norm to median so far."""
    federation = create_uneven_federation(create_optimizer, min_step_count, seed, round_count)
    refusal_count, max_ratio, curve = 0, 0, []
    with closing(train_on_cluster(federation, process_count=1)) as results:
        for result in results:
            refusal_count += SITE_COUNT - len(result.ledger.updates)
            for norms in result.ledger.latest_norms.values():
                max_ratio = max(max_ratio, max(norms.values()) / statistics.median(norms.values()))
            curve.append({"Refusals": refusal_count, "Largest norm / median": round(max_ratio)})
    return curve


EXPERIMENTS = {name: partial(measure_norms, create, 1) for name, create in OPTIMIZERS.items()}
EXPERIMENTS["momentum-0.0001-10-steps"] = partial(measure_norms, OPTIMIZERS["momentum-0.0001"], 10)

if __name__ == "__main__":
    columns = {name: itemgetter(name) for name in ("Refusals", "Largest norm / median")}
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args(), columns)
