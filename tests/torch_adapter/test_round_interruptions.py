"""An interrupted round of `join_federation` leaves its last boundary's values, or no step."""

import contextlib
import signal
import time

import pytest
import torch
from safetensors.torch import load_file
from torch import distributed, nn
from torch.distributed.fsdp import fully_shard

from blockfed.torch.tensors.arrays import get_local_values
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_held_progress import train_masters
from tests.torch_adapter.test_private_saves import read_private_values
from tests.torch_adapter.test_program_edits import EditFederation, enter_round
from tests.torch_adapter.test_termination import terminate_and_wait

INDEXES = [0, 4095]  # one in each rank's shard


@pytest.fixture(autouse=True)
def long_save_interval(monkeypatch):
    monkeypatch.setattr("blockfed.torch.loops.private_saver.MIN_INTERVAL_SECONDS", 10 * TIMEOUT)


def interrupt_and_wait():
    signal.raise_signal(signal.SIGINT)
    time.sleep(TIMEOUT)


@contextlib.contextmanager
def enter_interrupted_round(model, site_directory):
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with (
        pytest.raises((SystemExit, KeyboardInterrupt, MemoryError)),
        enter_round(model, site_directory) as training_round,
    ):
        yield training_round
    signal.signal(signal.SIGINT, previous_handler)


def count_resumed_steps(site_directory):
    """Return the sum of `common`, `rare` and `local` in the next job."""
    with enter_round(model := StepModel(), site_directory) as training_round:
        training_round.resume_progress()
    return [float(value.detach().sum()) for value in model.parameters()]


def swap_average(model):
    for parameter in model.parameters():
        get_local_values(parameter).div_(2)


def merge_adapter(model):
    model.rare.requires_grad_(False).add_(model.common.detach())


def merge_and_zero_adapter(model):
    merge_adapter(model)
    model.common.data.zero_()


@pytest.mark.parametrize("interrupt", [terminate_and_wait, interrupt_and_wait])
@pytest.mark.parametrize("edit_model", [swap_average, merge_adapter, merge_and_zero_adapter])
@pytest.mark.parametrize("has_copy", [True, False])
def test_interrupted_validation_keeps_no_temporary_edit(
    federation, caplog, interrupt, edit_model, has_copy
):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        for index in INDEXES:
            train_step(model, index)
        if has_copy:
            training_round.copy_progress()
        edit_model(model)
        interrupt()

    has_conflict = edit_model is swap_average and not has_copy  # the first boundary saved step 0
    assert len(list(directory.glob("private.conflict-*"))) == has_conflict
    assert count_resumed_steps(directory) == [2 * has_copy, 2 * has_copy, 2 - has_conflict]
    assert (directory / "unsubmitted.safetensors").exists() != has_copy
    assert ("copy_progress" in caplog.text) != has_copy


def test_edit_that_a_finally_clause_undoes_needs_no_copy(federation):
    with enter_interrupted_round(model := StepModel(), directory := federation.enroll_site()):
        train_step(model, 0)
        try:
            model.common.data /= 2
            terminate_and_wait()
        finally:
            model.common.data *= 2

    assert count_resumed_steps(directory) == [1, 1, 1]


def test_exception_after_copy_progress_saves_the_copy(federation):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        train_step(model, 0)
        training_round.copy_progress()
        swap_average(model)
        raise MemoryError

    assert load_file(directory / "unsubmitted.safetensors")["common"].sum() == 1
    assert count_resumed_steps(directory) == [0, 0, 1]


def test_break_keeps_the_steps_after_copy_progress(federation):
    with enter_round(model := StepModel(), directory := federation.enroll_site()) as training_round:
        train_step(model, 0)
        training_round.finish_step(COUNTS, example_count=1)
        training_round.copy_progress()
        train_step(model, 1)

    assert [value.sum() for value in model.parameters()] == [2, 2, 2]
    assert load_file(directory / "unsubmitted.safetensors")["common"].sum() == 2
    assert read_private_values(directory, "private.conflict-*").sum() == 2  # after the boundary
    assert count_resumed_steps(directory) == [0, 0, 1]


@pytest.mark.parametrize("has_finish_step", [True, False])
@pytest.mark.parametrize("edit_model", [swap_average, merge_adapter])
def test_exception_saves_no_temporary_edit_of_a_private_block(
    federation, edit_model, has_finish_step
):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        for index in range(2):
            train_step(model, index)
            if has_finish_step:
                training_round.finish_step(COUNTS, example_count=1)
        edit_model(model)
        raise MemoryError

    conflicts = [load_file(x)["local"][:2].tolist() for x in directory.glob("private.conflict-*")]
    has_private_edit = edit_model is swap_average  # the first boundary saved step 0
    assert conflicts == [[0.5, 0.5]] * has_private_edit
    assert read_private_values(directory)[:2].tolist() == [1, not has_private_edit]


@pytest.mark.parametrize("has_finish_step", [True, False])
def test_exception_saves_the_private_statistics_of_the_last_boundary(tmp_path, has_finish_step):
    blocks = """
        { name = "trunk", tensors = ["0.*"], modalities = ["report"] },
        { name = "norm", tensors = ["1.*"], private = true },
    """
    model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2, momentum=1))
    with (
        EditFederation(tmp_path, model, 1, blocks) as federation,
        enter_interrupted_round(model, federation.site_directory) as training_round,
    ):
        model[1](torch.ones(2, 2)).sum().backward()
        torch.optim.SGD(model.parameters()).step()
        model[1](torch.full((2, 2), 5.0))
        if has_finish_step:
            training_round.finish_step({"report": 1}, example_count=1)
        raise MemoryError

    tensors = load_file(federation.site_directory / "private.safetensors")
    assert tensors["1.running_mean"].tolist() == [5 if has_finish_step else 1] * 2


@pytest.mark.parametrize("has_copy", [True, False])
def test_restored_epoch_is_resumed_only_after_a_boundary(federation, has_copy):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        for index in range(3):
            state = {name: value.clone() for name, value in model.state_dict().items()}
            train_step(model, index)
        model.load_state_dict(state)
        if has_copy:
            training_round.copy_progress()
        terminate_and_wait()

    assert count_resumed_steps(directory) == ([2, 2, 2] if has_copy else [0, 0, 1])


def train_and_merge(model, index):
    train_step(model, index)
    merge_and_zero_adapter(model)


@pytest.mark.parametrize(
    ("take_step", "expected_sums"), [(train_masters, [1, 1]), (train_and_merge, [0, 2])]
)
@pytest.mark.parametrize("has_finish_step", [True, False])
def test_write_after_the_optimizer_step_needs_finish_step(
    federation, take_step, expected_sums, has_finish_step
):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        take_step(model, 0)
        if has_finish_step:
            training_round.finish_step(COUNTS, example_count=1)
        terminate_and_wait()

    if not has_finish_step:
        tensors = load_file(directory / "unsubmitted.safetensors")
        assert [tensors["common"].sum(), tensors["rare"].sum()] == expected_sums
    assert count_resumed_steps(directory)[:2] == (expected_sums if has_finish_step else [0, 0])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_between_a_step_and_finish_step_keeps_that_step(federation, signal_number):
    model, directory = StepModel(), federation.enroll_site()
    with enter_interrupted_round(model, directory) as training_round:
        for index in range(3):
            train_step(model, index)
            if index == 1:
                signal.raise_signal(signal_number)
            training_round.finish_step(COUNTS, example_count=1)

    assert count_resumed_steps(directory) == [2, 2, 2]


RANK_CASES = {  # the expected steps, by what follows two steps
    "swap with a copy": 2,
    "swap on the second rank": 0,
    "steps": 3,
    "steps with finish_step": 3,
}


def interrupt_rank(rank, directory, site_directories, is_sharded):
    join_process_group(rank, directory)
    mesh = distributed.init_device_mesh("cpu", (2,))
    for case, site_directory in site_directories.items():
        if is_sharded:
            model = fully_shard(StepModel(), mesh=mesh)
        else:
            model = nn.parallel.DistributedDataParallel(StepModel())
        with enter_interrupted_round(model, site_directory) as training_round:
            for index in INDEXES:
                train_step(model, index)
            if case == "swap with a copy":
                training_round.copy_progress()
            if case.startswith("swap"):
                if rank == 1 or case == "swap with a copy":
                    swap_average(model)
                interrupt_and_wait()
            if rank == 0:
                signal.raise_signal(signal.SIGTERM)
            train_step(model, 1)
            if case == "steps with finish_step":
                training_round.finish_step(COUNTS, example_count=1)
    distributed.destroy_process_group()


@pytest.mark.parametrize(
    ("is_sharded", "cases"),
    [(True, list(RANK_CASES)), (False, ["swap with a copy", "steps with finish_step"])],
)
def test_ranks_save_only_a_common_boundary(federation, tmp_path, is_sharded, cases):
    directories = {case: federation.enroll_site() for case in cases}

    torch.multiprocessing.spawn(interrupt_rank, (tmp_path, directories, is_sharded), nprocs=2)

    for case, directory in directories.items():
        assert count_resumed_steps(directory)[:2] == [RANK_CASES[case]] * 2, case
