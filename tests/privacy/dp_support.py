"""A small model, and a site with a privacy budget."""

import tomli_w
import torch
from torch import nn

from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.budget_accountant import count_steps
from blockfed.torch.dp import PrivateTrainer

EPSILON, DELTA, SAMPLE_RATE, PLANNED_STEP_COUNT = 2, 1e-5, 0.25, 12
EXAMPLE_COUNTS = {"xray": 40}


def create_model():
    return nn.Sequential(nn.Linear(4, 8), nn.Tanh(), nn.Linear(8, 1))


def require_privacy(directory):
    budget = {"epsilon": EPSILON, "delta": DELTA, "example_counts": EXAMPLE_COUNTS}
    with (directory / "policy.toml").open("a") as file:
        file.write(tomli_w.dumps({"differential_privacy": budget}))
    BudgetLedger(directory).create_file()
    return directory


def create_trainer(model, directory, patients=None, compute_losses=None, **options):
    return PrivateTrainer(
        model,
        torch.optim.SGD(model.parameters(), lr=1),
        torch.randn(43, 4) if patients is None else patients,
        compute_losses or (lambda batch: model(batch).square().sum(1)),
        directory,
        **{"sample_rate": SAMPLE_RATE, "planned_step_count": PLANNED_STEP_COUNT} | options,
    )


def count_charged_steps(directory):
    return count_steps(BudgetLedger(directory).read_file().charges).total()
