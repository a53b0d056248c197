"""Block-wise training of the reference model on a 400-site local cluster, against its baselines."""

import tomllib
from dataclasses import replace
from functools import partial

import torch

from benchmarks.learning import baselines
from benchmarks.learning.cluster import run_on_cluster
from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT, TASK_MODALITIES
from blockfed.demo.model import FusionModel, create_encoders
from blockfed.demo.schedule import RARE_MODALITY, Schedule


def add_faults(federation, crash_count=3, late_count=2):
    """Make pathology sites crash in every round, rejoin late, and (one) send 1,000x deltas."""
    rare_indexes = [site.index for site in federation.sites if RARE_MODALITY in site.modalities]
    late_indexes = frozenset(rare_indexes[:late_count])
    federation = replace(
        federation, schedule=replace(federation.schedule, late_site_indexes=late_indexes)
    )
    on_time_indexes = {job.site_index for job in federation.jobs if job.staleness == 0}
    faulty_index = min(on_time_indexes.intersection(rare_indexes))
    schedule = replace(federation.schedule, crash_count=crash_count, faulty_site_index=faulty_index)
    return replace(federation, schedule=schedule)


def run_with_faults(federation):
    return run_on_cluster(add_faults(federation))


def run_untuned(federation):
    """Use the model without its report branch, and no server optimizer."""
    torch.manual_seed(federation.seed)
    model = FusionModel(create_encoders(), TASK_MODALITIES)
    return run_on_cluster(replace(federation, model=model, blocks=model.describe_blocks()))


def run_with_adam(federation):
    blocks = [block.replace(optimizer="adam", learning_rate=0.03) for block in federation.blocks]
    return run_on_cluster(replace(federation, blocks=blocks))


def run_method(method, config_tables, seed, round_count):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(round_count))
    return method(replace(federation, config_tables=config_tables))


METHODS = {
    "blockwise": run_on_cluster,
    "blockwise-faults": run_with_faults,
    "blockwise-untuned": run_untuned,
    "blockwise-adam": run_with_adam,
    "fedavg": baselines.run_fedavg,
    "sites-alone": baselines.run_rare_sites_alone,
    "14-sites": baselines.run_rare_sites_federated,
    "pooled": baselines.run_pooled,
}

if __name__ == "__main__":
    parser = create_parser(__doc__, METHODS)
    parser.add_argument(
        "--config", type=tomllib.loads, default={}, help="TOML text to add to federation.toml"
    )
    arguments = parser.parse_args()
    experiments = {
        name: partial(run_method, method, arguments.config) for name, method in METHODS.items()
    }
    run_experiments(experiments, arguments)
