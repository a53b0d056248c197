"""An exit in a validation takes the last boundary's values from the program's own backup."""

import contextlib
import copy
import zlib

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

from blockfed.torch.boundaries.boundary import Boundary
from tests.torch_adapter.device_trace import trace_device
from tests.torch_adapter.step_model import COUNTS, StepModel, train_step, train_steps
from tests.torch_adapter.test_held_progress import train_masters
from tests.torch_adapter.test_interruptions import (
    FINISHED_VALUES,
    commit_values,
    interrupt_job,
    join_interrupted_job,
    signal_handlers,  # noqa: F401
)
from tests.torch_adapter.test_round_interruptions import (
    count_resumed_steps,
    enter_interrupted_round,
)


def load_average(model):
    backup = copy.deepcopy(model.state_dict())
    model.load_state_dict({name: value / 2 for name, value in backup.items()})
    return backup


def exchange_with_average(model):
    average = copy.deepcopy(model)
    for first, second in zip(model.parameters(), average.parameters(), strict=True):
        first.data, second.data = second.data / 2, first.data
    return average


each_swap = pytest.mark.parametrize("swap_weights", [load_average, exchange_with_average])


@each_swap
@pytest.mark.parametrize("cause", ["SIGTERM", "SIGINT", "exit"])
def test_exit_in_a_swap_keeps_the_continuous_steps(federation, swap_weights, cause):
    model, directory = StepModel(), federation.enroll_site()
    with join_interrupted_job(model, directory) as site:
        train_steps(site, model, [0, 1])
        _backup = swap_weights(model)
        interrupt_job(cause)

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)
    assert not list(directory.glob("*conflict*"))


@each_swap
def test_sigterm_in_a_swap_keeps_the_round(federation, swap_weights):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        for index in range(2):
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=1)
        _backup = swap_weights(model)
        interrupt_job("SIGTERM")

    assert count_resumed_steps(directory) == [2, 2, 2]


def test_private_edit_alone_goes_to_a_conflict_file(federation):
    model, directory = StepModel(), federation.enroll_site()
    with join_interrupted_job(model, directory) as site:
        train_steps(site, model, [0])  # the save at this boundary is a backup
        model.local.data[1] = 5
        interrupt_job("exit")

    (path,) = directory.glob("private.conflict-*")
    assert load_file(path)["local"][:2].tolist() == [1, 5]


def test_copy_of_the_version_does_not_erase_steps_without_finish_step(federation):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory):
        _proximal_reference = copy.deepcopy(model)
        train_masters(model, 0)
        interrupt_job("SIGTERM")

    assert load_file(directory / "unsubmitted.safetensors")["common"].sum() == 1


@pytest.mark.parametrize("is_on_device", [False, True])
@pytest.mark.parametrize("backup_kind", ["whole", "partial", "transposed", "freed"])
def test_only_a_whole_backup_is_restored(request, is_on_device, backup_kind):
    torch.manual_seed(zlib.crc32(request.node.name.encode()))  # unlike an earlier test's tensors
    model = nn.Sequential(nn.Linear(9, 9), nn.Embedding(50, 9), nn.Conv2d(2, 3, 3), nn.PReLU())
    model.to(memory_format=torch.channels_last)
    expected = [value.tolist() for value in model.parameters()]
    with trace_device(model) if is_on_device else contextlib.nullcontext():
        (boundary := Boundary(model)).record_state()
        backup = [value.detach().clone() for value in model.parameters()]
        model[0].weight.data /= 2
        model[1].weight.data[0] /= 2  # outside the sample
        model[2].weight.data /= 2
        if backup_kind == "partial":
            backup[0][0, 0] += 1
        elif backup_kind == "transposed":
            backup[0] = backup[0].T.detach()
        elif backup_kind == "freed":
            backup[0].untyped_storage().resize_(0)
        edited = [value.tolist() for value in model.parameters()]

        boundary.adopt_backups()

        assert boundary.restore_values() == (backup_kind == "whole")
    assert [x.tolist() for x in model.parameters()] == (
        expected if backup_kind == "whole" else edited
    )
