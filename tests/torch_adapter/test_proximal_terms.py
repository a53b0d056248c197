"""A head that only a proximal term moved is not declared, although it has no `labels`."""

import contextlib
import uuid

import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.models import observe_round
from tests.torch_adapter.step_model import TIMEOUT, wait_for_merge
from tests.torch_adapter.test_master_gradients import OPTIMIZERS as MASTER_OPTIMIZERS

CONFIG = """
name = "proximal"
rounds = { min_contributors = 1, duration_seconds = 3600, max_norm_ratio = inf }
has_table.head = false
blocks = [{ name = "body", tensors = ["body.*"] }, { name = "head", tensors = ["head.*"] }]
"""
OPTIMIZERS = MASTER_OPTIMIZERS | {
    "adamw": torch.optim.AdamW,
    "adam_l2": lambda parameters: torch.optim.Adam(parameters, weight_decay=1e-4),
    "momentum": lambda parameters: torch.optim.SGD(parameters, 0.1, 0.9, weight_decay=0.01),
}
PENALTIES = {"squared": lambda x: 0.01 * x.square().sum(), "norm": lambda x: 0.01 * x.norm()}


def build_model(output_count=32):
    return nn.ModuleDict({"body": nn.Linear(8, 8), "head": nn.Linear(8, output_count)})


def copy_parameters(model):
    return [parameter.detach().clone() for parameter in model.parameters()]


def train_step(model, optimizer, centers, has_label, penalty_name="squared"):
    """Only the head's last output ever has a label."""
    optimizer.zero_grad()
    features = model.body(torch.randn(16, 8, dtype=centers[0].dtype))
    loss = (features - 1).square().mean()
    if has_label is not None:
        loss += has_label * (model.head(features)[:, -1] - 1).square().mean()
    for parameter, center in zip(model.parameters(), centers, strict=True):
        loss = loss + PENALTIES[penalty_name](parameter - center)
    loss.backward()
    nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    optimizer.step()


@pytest.mark.parametrize("optimizer_name", OPTIMIZERS)
@pytest.mark.parametrize("penalty_name", PENALTIES)
@pytest.mark.parametrize(
    ("output_count", "dtype"), [(1, torch.float32), (500, torch.float32), (32, torch.bfloat16)]
)
def test_head_is_declared_only_with_a_label(optimizer_name, penalty_name, output_count, dtype):
    model = build_model(output_count).to(dtype)
    optimizer = OPTIMIZERS[optimizer_name](model.parameters())

    def declare_blocks(labels):
        def train_model(_):
            centers = copy_parameters(model)
            for has_label in labels:
                train_step(model, optimizer, centers, has_label, penalty_name)

        with contextlib.closing(BlockSelector()) as selector:
            return observe_round(model, train_model, CONFIG, selector=selector)

    assert declare_blocks([False] * 20) == {"body"}
    assert declare_blocks([False] * 10 + [True] + [False] * 3) == {"body", "head"}
    assert declare_blocks([False] * 20) == {"body"}  # with the momentum of that label
    assert declare_blocks([None] * 20) == {"body"}  # without a call


@pytest.mark.parametrize("has_callback", [True, False])
def test_steps_after_a_snapshot_are_carried_only_with_a_label(tmp_path, has_callback):
    """The center is the whole version, or without `on_version` the merged values."""
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(model := build_model(), paths[1], paths[0])
    optimizer, centers, declared_blocks = torch.optim.AdamW(model.parameters()), [], []

    def copy_version(_):
        centers[:] = copy_parameters(model)

    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        options = {"steps_per_round": 4, "on_version": copy_version if has_callback else None}
        directory = cluster.enroll_site(uuid.uuid4().hex)
        with join_continuously(
            model, directory, {"examples": 100}, timeout=TIMEOUT, **options
        ) as site:
            for has_label in (False, False, True, False, False, False):
                if not has_callback:
                    copy_version(site)
                for _ in range(7):
                    train_step(model, optimizer, centers, has_label)
                    site.finish_step(example_count=16)
                site.wait_for_upload()
                number = cluster.close_round(TIMEOUT)
                (update,) = cluster.operator.get_record(number).ledger.updates
                declared_blocks.append(set(update.example_counts))
                wait_for_merge(site, number)

    # The round after the label has its carried steps.
    assert declared_blocks == [{"body"}] * 2 + [{"body", "head"}] * 2 + [{"body"}] * 2
