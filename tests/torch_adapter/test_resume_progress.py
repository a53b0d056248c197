"""An edit of a held block is exact after `resume_progress`, and never sends a wrong value."""

import contextlib
import copy

import pytest
import torch
from schedulefree import SGDScheduleFree
from torch import distributed
from torch.distributed.fsdp import fully_shard

from blockfed import Client
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.torch.tensors.arrays import get_local_values
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_held_progress import train_after_untracked_reload
from tests.torch_adapter.test_program_edits import enter_round, expect_error_unless
from tests.torch_adapter.test_termination import terminate_and_wait


@pytest.fixture
def site_directory(federation):
    """`rare` is 1 in the version, except for its last element, and the site holds step 0."""
    for _ in range(2):
        with Client(federation.enroll_site()) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            base.tensors["rare"][:-1] = 1
            client.submit_update(base, base.tensors, {"rare": 1}, timeout=TIMEOUT)
    federation.commit_updates(2)
    with enter_round(model := StepModel(), directory := federation.enroll_site()) as training_round:
        train_step(model, 0)
        training_round.submit(COUNTS)
    federation.commit_updates()
    return directory


def prune_elements(values):
    values[3:40].zero_()


@pytest.mark.parametrize(
    ("edit_values", "train_round", "expected_values"),
    [
        pytest.param(prune_elements, train_step, [2, 2, 1, 0], id="pruning"),
        pytest.param(prune_elements, train_after_untracked_reload, [2, 2, 1, 0], id="pruned copy"),
        pytest.param(lambda x: x[3:40].clamp_(max=0.5), train_step, [2, 2, 1, 0.5], id="clipping"),
        pytest.param(lambda x: x[:40].mul_(2), train_step, [4, 3, 2, 2], id="scaling"),
        pytest.param(lambda x: x[:1].fill_(2), train_step, [2, 2, 1, 1], id="own checkpoint"),
        pytest.param(lambda x: x[:1].fill_(1.5), train_step, [1.5, 2, 1, 1], id="older checkpoint"),
        pytest.param(lambda x: x[:1].add_(5), train_step, [7, 2, 1, 1], id="unobserved training"),
    ],
)
def test_edit_before_the_first_step_needs_resume_progress(
    site_directory, edit_values, train_round, expected_values
):
    with enter_round(model := StepModel(), site_directory) as training_round:
        edit_values(model.rare.data)
        edited_values = model.rare.detach().clone()
        for call in (lambda: train_round(model, 1), training_round.resume_progress):
            with pytest.raises(ConfigurationError, match=r"changed 'rare'.*resume_progress"):
                call()
        assert torch.equal(model.rare, edited_values)

    with enter_round(model := StepModel(), site_directory) as training_round:
        training_round.resume_progress()
        edit_values(model.rare.data)
        training_round.resume_progress()  # has no further effect
        train_round(model, 1)

        assert training_round.submit(COUNTS)
        assert model.rare[:4].tolist() == expected_values


@pytest.mark.parametrize(
    ("is_resumed", "has_sigterm", "expected_values"),
    [
        (True, False, [2, 1, 1, 0]),
        (False, False, [1, 1, 1, 0]),
        (False, True, [2, 1, 1, 1]),
        (True, True, [2, 1, 1, 1]),
    ],
)
def test_edit_without_a_step_is_never_added_to_the_progress(
    federation, site_directory, caplog, is_resumed, has_sigterm, expected_values
):
    model = StepModel()
    with contextlib.suppress(SystemExit), enter_round(model, site_directory) as training_round:
        if is_resumed:
            training_round.resume_progress()
        prune_elements(model.rare.data)
        if has_sigterm:
            terminate_and_wait()
        training_round.submit(COUNTS)
        federation.commit_updates()
    with enter_round(model := StepModel(), site_directory) as training_round:
        training_round.resume_progress()

    assert model.rare[:4].tolist() == expected_values
    assert ("has replaced it" in caplog.text) == (expected_values[0] == 1)


@pytest.mark.parametrize("is_resumed_after_the_copy", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_reload_of_a_copy_without_the_progress_raises(
    site_directory, is_resumed_after_the_copy, is_replaced
):
    with enter_round(model := StepModel(), site_directory) as training_round:
        state = {"rare": model.rare.detach().clone()}
        if is_resumed_after_the_copy:
            training_round.resume_progress()
        train_step(model, 1)
        model.load_state_dict(state, strict=False, assign=is_replaced)
        for call in (lambda: train_step(model, 2), lambda: training_round.submit(COUNTS)):
            with pytest.raises(ConfigurationError, match=r"reloaded 'rare'.*resume_progress"):
                call()

    with enter_round(model := StepModel(), site_directory) as training_round:
        training_round.resume_progress()
    assert model.rare[:3].tolist() == [2, 1, 1]


@pytest.mark.parametrize("is_resumed", [True, False])
def test_sigterm_after_a_partial_reload_keeps_the_progress(site_directory, is_resumed):
    model = StepModel()
    with contextlib.suppress(SystemExit), enter_round(model, site_directory) as training_round:
        if is_resumed:
            training_round.resume_progress()
        start = model.rare.detach().clone()
        train_step(model, 1)
        model.rare.data.copy_(start)
        training_round.finish_step(COUNTS, example_count=1)
        terminate_and_wait()
    with enter_round(model := StepModel(), site_directory) as training_round:
        training_round.resume_progress()

    assert (model.rare[:3].tolist(), model.common[1]) == ([2, 1, 1], is_resumed)


@pytest.mark.parametrize("is_resumed", [True, False])
def test_trained_copy_continues_or_replaces_the_progress(site_directory, is_resumed):
    with enter_round(model := StepModel(), site_directory) as training_round:
        if is_resumed:
            training_round.resume_progress()
        train_step(local_model := copy.deepcopy(model), 1)
        model.load_state_dict(local_model.state_dict())

        assert training_round.submit(COUNTS)
        assert model.rare[:3].tolist() == [1 + is_resumed, 2, 1]


def test_step_back_to_the_version_in_16_bits_is_no_reload(site_directory):
    with enter_round(model := StepModel().bfloat16(), site_directory) as training_round:
        model(0).neg().backward()
        torch.optim.SGD(model.parameters(), lr=1).step()
        train_step(model, 1)

        assert training_round.submit(COUNTS)
        assert model.rare[:3].tolist() == [1, 2, 1]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_mode_switch_is_no_edit_and_hides_none(site_directory, has_checkpoint):
    optimizer = SGDScheduleFree([(model := StepModel()).rare])
    optimizer.train()
    model(5).backward()
    for _ in range(4):
        optimizer.step()
    with enter_round(model, site_directory) as training_round:
        optimizer.eval()
        if has_checkpoint:
            model.rare.data[0] = 2
        optimizer.train()
        with expect_error_unless(not has_checkpoint):
            training_round.resume_progress()

            assert model.rare[:6].tolist() == pytest.approx([2, 1, 1, 1, 1, 1])


def switch_modes_of_shards(rank, directory, site_directory):
    """The first job edits only the second rank's shard."""
    join_process_group(rank, directory)
    mesh = distributed.init_device_mesh("cpu", (2,))
    for has_edit in (True, False):
        optimizer = SGDScheduleFree([(model := fully_shard(StepModel(), mesh=mesh)).rare])
        optimizer.train()
        for _ in range(4):
            model.rare.grad = torch.ones_like(model.rare)
            optimizer.step()
        with enter_round(model, site_directory) as training_round:
            optimizer.eval()
            get_local_values(model.rare)[0] += has_edit and rank
            with expect_error_unless(not has_edit):
                training_round.resume_progress()
                optimizer.train()

                assert model.rare.full_tensor()[:2].tolist() == pytest.approx([2, 1])
    distributed.destroy_process_group()


def test_mode_switch_hides_no_edit_of_the_second_shard(site_directory, tmp_path):
    torch.multiprocessing.spawn(switch_modes_of_shards, (tmp_path, site_directory), nprocs=2)


def test_resume_progress_raises_after_its_round(federation):
    with enter_round(StepModel(), federation.enroll_site()) as training_round:
        training_round.resume_progress()

    with pytest.raises(BlockfedError, match="has ended"):
        training_round.resume_progress()
