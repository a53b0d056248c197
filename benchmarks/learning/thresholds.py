"""The reference task with 14 sites of 100 slides, on a local cluster, by example threshold."""

from contextlib import closing
from dataclasses import replace
from functools import partial
from operator import itemgetter

from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.evaluation import get_pathology_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT, generate_site
from blockfed.demo.on_cluster import train_on_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.model.config import RoundConfig
from blockfed.model.ledger import HoldReason

SLIDE_COUNT = 100


def resize_rare_site(seed, site):
    if RARE_MODALITY not in site.modalities:
        return site
    modalities = list(site.modalities)
    return generate_site(seed, site.index, modalities, is_test_site=True, example_count=SLIDE_COUNT)


def run_federation(rounds, seed, round_count):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(round_count))
    sites = [resize_rare_site(seed, site) for site in federation.sites]
    curve, hold_count = [], 0
    with closing(train_on_cluster(replace(federation, sites=sites, rounds=rounds), 2)) as results:
        for result in results:
            reasons = [health.hold_reason for health in result.ledger.blocks.values()]
            hold_count += reasons.count(HoldReason.TOO_FEW_EXAMPLES)
            curve.append({"Pathology AUC": get_pathology_auc(result.aucs), "Holds": hold_count})
    return curve


EXPERIMENTS = {
    "defaults": partial(run_federation, RoundConfig()),
    "no-threshold": partial(run_federation, RoundConfig(min_table_examples=0)),
}

if __name__ == "__main__":
    columns = {name: itemgetter(name) for name in ("Pathology AUC", "Holds")}
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args(), columns)
