"""Attempts to close the gap on the task that needs slides and reports: see cross-modal-gap.md.

Run from the repository root: python -m journal.alternatives.cross_modal_gap
"""

from dataclasses import replace
from functools import partial

import torch
from torch import nn

from benchmarks.learning import baselines
from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.federation import Federation
from blockfed.demo.generator import TASK_MODALITIES, generate_sites
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.model import (
    EMBEDDING_SIZE,
    HIDDEN_SIZE,
    FusionModel,
    ReferenceModel,
    create_encoders,
)
from blockfed.demo.schedule import Schedule


class PlainModel(FusionModel):
    def __init__(self):
        super().__init__(create_encoders(), TASK_MODALITIES)


class ModalityDropoutModel(PlainModel):
    def project_inputs(self, inputs):
        hidden = 0
        for name, values in inputs.items():
            is_kept = torch.rand(len(values), 1) > 0.2 if torch.is_grad_enabled() else 1
            hidden = hidden + super().project_inputs({name: values}) * is_kept
        return hidden


class DeepHeadModel(PlainModel):
    def __init__(self):
        super().__init__()
        self.heads["prognosis"] = nn.Sequential(
            nn.Linear(HIDDEN_SIZE, HIDDEN_SIZE), nn.ReLU(), nn.Linear(HIDDEN_SIZE, 1)
        )


class SecondProjectionModel(ReferenceModel):
    """The branch reads the shared report encoder's embedding instead of the report."""

    def __init__(self):
        super().__init__()
        self.branch = nn.Linear(EMBEDDING_SIZE, HIDDEN_SIZE)

    def project_inputs(self, inputs):
        hidden = FusionModel.project_inputs(self, inputs)
        if "pathology" in inputs:
            hidden = hidden + self.branch(self.encoders["report"](inputs["report"]))
        return hidden


class RarityServer(InMemoryServer):
    """Multiplies the pathology sites' weights in the listed blocks only."""

    def __init__(self, federation, block_names):
        super().__init__(federation)
        self.block_names = block_names

    def compute_weight(self, update, block_name):
        is_boosted = block_name in self.block_names and "encoder.pathology" in update.example_counts
        return super().compute_weight(update, block_name) * (400 / 14 if is_boosted else 1)


def run_with_rarity_weights(block_names, federation):
    return list(train_in_memory(federation, RarityServer(federation, block_names)))


def run_attempt(
    seed,
    round_count,
    run=baselines.run_blockwise_in_memory,
    create_model=PlainModel,
    multiplier=1,
    private=(),
    **block_settings,
):
    torch.manual_seed(seed)
    model = create_model()
    blocks = [
        block.replace(private=block.name.startswith(private), **block_settings)
        for block in model.describe_blocks()
    ]
    sites = [
        replace(site, weight_multiplier=multiplier if "pathology" in site.modalities else 1)
        for site in generate_sites(seed)
    ]
    return run(Federation(seed, model, blocks, sites, Schedule(round_count)))


ATTEMPTS = {
    "pooled": {"run": baselines.run_pooled},
    "14-sites": {"run": baselines.run_rare_sites_federated},
    "sites-alone": {"run": baselines.run_rare_sites_alone},
    "blockwise": {},
    "multiplier-10": {"multiplier": 10},
    "multiplier-30": {"multiplier": 30},
    "multiplier-100": {"multiplier": 100},
    "rarity-in-trunk": {"run": partial(run_with_rarity_weights, ["fusion"])},
    "rarity-in-report-encoder": {"run": partial(run_with_rarity_weights, ["encoder.report"])},
    "modality-dropout": {"create_model": ModalityDropoutModel},
    "private-heads": {"private": ("head.",)},
    "private-heads-and-fusion": {"private": ("head.", "fusion", "projection.")},
    "deep-head": {"create_model": DeepHeadModel},
    "nesterov": {"optimizer": "nesterov"},
    "second-projection": {"create_model": SecondProjectionModel},
    "second-encoder": {"create_model": partial(ReferenceModel, EMBEDDING_SIZE)},
    "rank-2-branch": {"create_model": ReferenceModel},
    "multiplier-10+nesterov": {"multiplier": 10, "optimizer": "nesterov"},
    "multiplier-10+rate-2": {"multiplier": 10, "learning_rate": 2},
    "rank-2-branch+nesterov": {"create_model": ReferenceModel, "optimizer": "nesterov"},
    "rank-2-branch+rate-2": {"create_model": ReferenceModel, "learning_rate": 2},
    "rank-2-branch+multiplier-10+nesterov": {
        "create_model": ReferenceModel,
        "multiplier": 10,
        "optimizer": "nesterov",
    },
    "rank-2-branch+nesterov-0.7": {
        "create_model": ReferenceModel,
        "optimizer": "nesterov",
        "momentum": 0.7,
    },
    "pooled+rank-2-branch": {"run": baselines.run_pooled, "create_model": ReferenceModel},
    "14-sites+nesterov": {"run": baselines.run_rare_sites_federated, "optimizer": "nesterov"},
    "fedavg+nesterov": {"run": baselines.run_fedavg, "optimizer": "nesterov"},
}
EXPERIMENTS = {name: partial(run_attempt, **options) for name, options in ATTEMPTS.items()}

if __name__ == "__main__":
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args())
