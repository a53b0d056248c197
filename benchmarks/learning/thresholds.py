"""The reference task on a local cluster by example threshold, with 14 sites of 100 slides."""

from contextlib import closing
from dataclasses import replace
from functools import partial
from operator import itemgetter

from benchmarks.learning.runner import COLUMNS, create_parser, run_experiments
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT, generate_site
from blockfed.demo.on_cluster import train_on_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.model.config import DEFAULT_MIN_MIXED_EXAMPLES, RoundConfig
from blockfed.model.ledger import HoldReason

SLIDE_COUNT = 100


def resize_rare_site(seed, site):
    if RARE_MODALITY not in site.modalities:
        return site
    modalities = list(site.modalities)
    return generate_site(seed, site.index, modalities, is_test_site=True, example_count=SLIDE_COUNT)


def run_federation(rounds, seed, round_count, *, resizes_sites=True):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(round_count))
    sites = [resize_rare_site(seed, site) if resizes_sites else site for site in federation.sites]
    curve, hold_count = [], 0
    with closing(train_on_cluster(replace(federation, sites=sites, rounds=rounds), 2)) as results:
        for result in results:
            reasons = [health.hold_reason for health in result.ledger.blocks.values()]
            hold_count += reasons.count(HoldReason.TOO_FEW_EXAMPLES)
            aucs = {name: get_auc(result.aucs) for name, get_auc in COLUMNS.items()}
            curve.append(aucs | {"Holds": hold_count})
    return curve


DEFAULTS = RoundConfig(min_mixed_examples=DEFAULT_MIN_MIXED_EXAMPLES)  # the demo would lower it
EXPERIMENTS = {
    "defaults": partial(run_federation, DEFAULTS),
    "reference-sites": partial(run_federation, DEFAULTS, resizes_sites=False),
    "mixed-512": partial(run_federation, RoundConfig(min_mixed_examples=512)),
    "no-threshold": partial(
        run_federation, RoundConfig(min_table_examples=0, min_mixed_examples=0)
    ),
}

if __name__ == "__main__":
    columns = {name: itemgetter(name) for name in (*COLUMNS, "Holds")}
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args(), columns)
