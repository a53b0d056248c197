"""Training while a mask of `torch.nn.utils.prune` is attached to a parameter."""

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.nn.utils import prune

from blockfed import Client
from blockfed.torch import ModelMismatchError, join_continuously, join_federation
from blockfed.torch.binding import ModelBinding
from blockfed.torch.limits import IterateCopies
from blockfed.torch.validation_backup import ValidationBackup
from blockfed.torch.weight_copies import copy_tensors, link_average
from tests.torch_adapter.models import ONE_BLOCK_CONFIG, make_version
from tests.torch_adapter.optimizers import create_schedule_free
from tests.torch_adapter.step_model import (
    COUNTS,
    ELEMENT_COUNT,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_lightning import StepModule, lightning
from tests.torch_adapter.test_lightning_hooks import build_trainer


class AttributeModel(StepModel):
    def forward(self, index):
        return -(self.common + self.rare + self.local)[index]


def mask_element(model, index):
    for name in ("common", "rare", "local"):
        prune.custom_from_mask(model, name, torch.arange(ELEMENT_COUNT) != index)


def load_private_values(directory, count):
    return load_file(directory / "private.safetensors")["local"][:count].tolist()


def test_continuous_loop_sends_and_merges_with_a_mask(federation, caplog):
    model, directory = AttributeModel(), federation.enroll_site()
    with join_continuously(model, directory, COUNTS, steps_per_round=2, timeout=TIMEOUT) as site:
        train_steps(site, model, [0])
        mask_element(model, 2)
        train_steps(site, model, [1])
        wait_for_merge(site, federation.commit_updates())
        train_steps(site, model, [2, 3])
    federation.commit_updates()

    assert federation.fetch_values("common", 5) == [1, 1, 0, 1, 0]
    assert load_private_values(directory, 5) == [1, 1, 0, 1, 0]
    assert caplog.text.count("call prune.remove") == 1


@pytest.mark.parametrize(("is_permanent", "expected_value"), [(False, 1), (True, 0)])
def test_only_permanent_pruning_sends_zeros(federation, caplog, is_permanent, expected_value):
    model = AttributeModel()
    for training_round in join_federation(model, federation.enroll_site(), timeout=TIMEOUT):
        train_step(model, 0)
        mask_element(model, 0)
        train_step(model, 1)
        for name in ("common", "rare", "local") if is_permanent else ():
            prune.remove(model, name)
        training_round.submit(COUNTS)
        federation.commit_updates()
        break

    assert federation.fetch_values("common", 3) == [expected_value, 1, 0]
    assert ("call prune.remove" in caplog.text) != is_permanent


def test_buffer_without_a_pruning_hook_is_unexpected(federation):
    model = StepModel()
    model.common_orig = model._parameters.pop("common")
    model.register_buffer("common_mask", torch.ones(ELEMENT_COUNT))

    with pytest.raises(ModelMismatchError, match="common_mask"):
        next(join_federation(model, federation.enroll_site(), timeout=TIMEOUT))


def test_mask_of_the_federations_model_is_bound():
    model = nn.Linear(2, 2)
    prune.identity(model, "weight")
    schema, _ = make_version(model.state_dict(), ONE_BLOCK_CONFIG)
    prune.identity(model, "bias")

    assert ModelBinding(model, schema, []).tensors.keys() == {"weight_orig", "weight_mask", "bias"}


@pytest.mark.parametrize("callback_index", [0, 1])
def test_steps_under_model_pruning_are_submitted(federation, callback_index):
    module, trainer = StepModule(), build_trainer(directory := federation.enroll_site())
    parameters = [(module.network, "common"), (module.network, "local")]
    pruning = lightning.pytorch.callbacks.ModelPruning(
        "l1_unstructured", parameters, amount=1, use_lottery_ticket_hypothesis=False
    )
    trainer.callbacks.insert(callback_index, pruning)
    trainer.fit(module, torch.utils.data.DataLoader(range(3)))
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]
    assert load_private_values(directory, 4) == [1, 1, 1, 0]


def test_lottery_ticket_rewinds_to_the_last_load(federation):
    with Client(federation.enroll_site()) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        client.submit_update(base, {"common": torch.ones(ELEMENT_COUNT).numpy()}, {"common": 1})
        federation.commit_updates()
    module, trainer = StepModule(), build_trainer(federation.enroll_site())
    nn.init.normal_(module.network.common)
    pruning = lightning.pytorch.callbacks.ModelPruning(
        "l1_unstructured", [(module.network, "common")], amount=lambda epoch: int(epoch == 0)
    )
    trainer.callbacks.append(pruning)
    trainer.fit_loop.max_epochs = 2
    trainer.fit(module, torch.utils.data.DataLoader(range(3)))
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [2, 2, 2, 1]


def test_load_restarts_the_average_of_a_pruned_parameter():
    model, average = StepModel(), StepModel()
    link_average(model, average)
    mask_element(model, 0)

    copy_tensors({"common": torch.ones(ELEMENT_COUNT)}, {"common": model.common_orig}, model)

    assert average.common[:2].tolist() == [1, 1]


def test_validation_backup_restores_a_parameter_that_was_pruned_since(tmp_path):
    model = StepModel()
    backup = ValidationBackup(model, tmp_path, copies_frozen_parameters=False)
    model.common.data += 1
    mask_element(model, 0)

    backup.restore_tensors()

    assert not model.common_orig.any()


def test_iterate_returns_to_its_limit_after_pruning():
    model = StepModel()
    optimizer, iterates = create_schedule_free(model.parameters(), lr=1), IterateCopies(model)
    model(0).backward()
    optimizer.step()
    iterates.save_iterates({"common"})
    optimizer.step()
    mask_element(model, 1)

    iterates.restore_iterates({"common_orig"})

    assert optimizer.state[model.common_orig]["z"][0] == 1
