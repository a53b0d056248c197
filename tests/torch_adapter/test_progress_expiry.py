"""Held progress in a saved file expires as it would in a running job."""

import contextlib
import shutil
import signal

import pytest
import torch
from torch import distributed
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Shard

from blockfed.site.client import Submission
from blockfed.site.privacy.policy import PolicyError
from blockfed.torch import join_federation
from blockfed.torch.loops.progress import ProgressStore
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.termination import EXIT_STATUS
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step, train_steps
from tests.torch_adapter.test_continuous import join_site
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_limits import set_limits  # noqa: F401
from tests.torch_adapter.test_program_edits import COUNTS as EDIT_COUNTS
from tests.torch_adapter.test_program_edits import (
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    take_module_steps,
)
from tests.torch_adapter.test_resume import run_job, run_round
from tests.torch_adapter.test_termination import (
    start_process,  # noqa: F401
    terminate_and_wait,
    wait_for_exit_code,
)


def train_round(model, training_round, index):
    train_step(model, index)
    training_round.finish_step(COUNTS, example_count=10**index)


def skip_round(model, training_round, index):
    pass


def train_common_block(model, training_round, index):
    model.common[index].neg().backward()
    model.rare.grad = torch.zeros_like(model.rare)
    decayed_group = {"params": [model.rare], "weight_decay": 0.01}
    torch.optim.SGD([{"params": [model.common]}, decayed_group], lr=1).step()


def train_and_reset_held_element(model, training_round, index):
    train_step(model, index)
    model.rare.data[0] = 0
    training_round.finish_step(COUNTS, example_count=1)


def train_against_held_element(model, training_round, index):
    train_step(model, index)
    model.zero_grad()
    model(0).neg().backward()
    torch.optim.SGD(model.parameters(), lr=1).step()


def train_by_hand(model, training_round, index):
    """It replaces the held progress."""
    model.rare.data[index] += 1
    training_round.finish_step(COUNTS, example_count=1)


def terminate_round(site_directory, train, index):
    model = StepModel()
    for training_round in join_federation(model, site_directory):
        train(model, training_round, index)
        terminate_and_wait()


@pytest.fixture
def site_directory(federation):
    """Step 0 of `rare` is held."""
    model, site_directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        train_round(model, training_round, 0)
        training_round.submit(COUNTS)
        break
    federation.commit_updates()
    return site_directory


@pytest.fixture
def run_terminated_round(site_directory, start_process):  # noqa: F811
    def run_process(train, index=1):
        process = start_process(terminate_round, site_directory, train, index)
        assert wait_for_exit_code(process) == EXIT_STATUS

    return run_process


def expire_progress(federation):
    for _ in range(2):  # step 0 is then 3 rounds old, and max_staleness is 2
        federation.cluster.close_round(TIMEOUT)


def read_record(site_directory):
    record = (store := ProgressStore(site_directory)).read_progress(is_claimed=False).record
    store.release_progress()
    return record


@pytest.mark.parametrize(
    ("train", "expected_value"),
    [
        (skip_round, 0),
        (train_round, 0.5),
        (train_against_held_element, 0),
        (train_and_reset_held_element, 0),
        (train_by_hand, 0.5),
    ],
)
def test_held_progress_expires_after_sigterm(
    federation, site_directory, run_terminated_round, train, expected_value
):
    run_terminated_round(train)
    expire_progress(federation)

    assert run_job(site_directory).rare[:2].tolist() == [0, expected_value]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the round has undone held progress")
@pytest.mark.parametrize(
    ("train", "expected_value"),
    [(train_against_held_element, -0.5), (train_and_reset_held_element, 0)],
)
def test_only_a_step_to_the_base_value_is_carried_after_sigterm(
    federation, site_directory, run_terminated_round, train, expected_value
):
    run_terminated_round(train)
    expire_progress(federation)

    assert run_job(site_directory).rare[:2].tolist() == [expected_value, 0.5]


def test_repeated_submit_counts_the_newest_examples_once(federation, site_directory, monkeypatch):
    def raise_timeout(*_):
        raise TimeoutError

    with enter_round(model := StepModel(), site_directory) as training_round:
        train_round(model, training_round, 1)
        with monkeypatch.context() as patch:
            patch.setattr(Submission, "wait_until_accepted", raise_timeout)
            with pytest.raises(TimeoutError):
                training_round.submit(COUNTS)
        training_round.submit(COUNTS)
    federation.commit_updates()
    counts = (store := ProgressStore(site_directory)).read_progress(is_claimed=False).newest.counts
    store.release_progress()

    assert (counts.examples, counts.step_count) == ({"rare": {"rare": 10}}, 1)


def test_held_block_without_new_training_is_not_logged_as_undeclared(
    federation, site_directory, caplog
):
    caplog.set_level("INFO")
    with enter_round(StepModel(), site_directory) as training_round:
        training_round.submit(COUNTS)
    federation.commit_updates()

    assert "rare" in training_round.declared_counts
    assert "block rare is not declared" not in caplog.text


def test_expired_block_without_later_training_is_not_carried(
    federation, site_directory, run_terminated_round
):
    run_terminated_round(train_common_block)
    assert read_record(site_directory).trained_blocks == {"common"}
    expire_progress(federation)

    assert not run_job(site_directory).rare.any()


@pytest.mark.parametrize(
    ("is_expired", "expected_values"), [(False, [0.5, 0.5, 0.5]), (True, [0, 0.25, 0.25])]
)
def test_terminated_jobs_of_one_round_keep_their_steps_apart_from_held_progress(
    federation, site_directory, run_terminated_round, is_expired, expected_values
):
    for index, train in enumerate([train_round, train_round, skip_round], 1):
        run_terminated_round(train, index)
    if is_expired:
        expire_progress(federation)
    with enter_round(StepModel(), site_directory) as training_round:
        training_round.submit({"rare": 1000})
    federation.submit_rare_update()
    ledger = federation.operator.get_record(federation.commit_updates(2)).ledger

    (update,) = (x for x in ledger.updates if x.site == site_directory.name)
    assert update.trained_counts["rare"] == (110 if is_expired else 111)
    assert federation.fetch_values("rare", 3) == pytest.approx(
        [x * 2 * 1000 / 1001 for x in expected_values]
    )


@pytest.mark.parametrize("is_one_job", [False, True])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_newest_steps_of_a_held_block_outlast_its_oldest(federation, is_one_job, dtype):
    model, directory, loop = StepModel().to(dtype), federation.enroll_site(), None
    for index in range(4):  # step 0 then exceeds `max_staleness`, and step 2 is one round old
        loop = loop or join_federation(model, directory, timeout=TIMEOUT)
        train_round(model, training_round := next(loop), index)
        training_round.submit(COUNTS)
        if index == 3:
            federation.submit_rare_update()
        if index == 3 or not is_one_job:
            loop = loop.close()
        federation.commit_updates(1 + (index == 3))

    assert federation.fetch_values("rare", 4) == [0, 0, 0.25, 0.5]


def test_expired_hold_leaves_a_round_its_whole_limit(federation, set_limits):  # noqa: F811
    set_limits(common=None, rare=2, min_contributors=2)
    model, directory = StepModel(), federation.enroll_site()
    for index in range(4):
        with enter_round(model, directory) as training_round:
            for step_index in (2 * index, 2 * index + 1):
                train_step(model, step_index)
                training_round.finish_step(COUNTS, example_count=1)
            training_round.submit(COUNTS)
        federation.commit_updates()

    assert model.rare[6:8].tolist() == [1, 1]


LIMITED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it would use up the limit")


@pytest.mark.parametrize("max_epochs", [None, pytest.param(2, marks=LIMITED)])
def test_newest_steps_are_carried_under_a_limit(federation, set_limits, max_epochs):  # noqa: F811
    set_limits(common=None, rare=max_epochs, min_contributors=2)
    model, directory = StepModel(), federation.enroll_site()
    for index in range(2):
        with enter_round(model, directory) as training_round:
            train_step(model, index)
            training_round.finish_step(COUNTS, example_count=1)
            training_round.submit(COUNTS)
        federation.commit_updates()
    expire_progress(federation)

    assert run_job(directory).rare[:2].tolist() == [0, 0.5]


def test_newest_steps_that_have_counted_are_not_carried(federation, site_directory):
    run_round(site_directory, [1])
    federation.submit_rare_update()
    federation.commit_updates(2)
    expire_progress(federation)

    assert run_job(site_directory).rare[:2].tolist() == [0.5, 0.5]


def test_held_progress_of_a_changed_block_is_dropped_after_sigterm(
    federation, site_directory, run_terminated_round
):
    run_terminated_round(train_round)
    for _ in range(2):
        federation.submit_rare_update()
    federation.commit_updates(2)

    assert run_job(site_directory).rare[:2].tolist() == [0, 0.5]


@pytest.mark.parametrize("cause", ["restore", "kill"])
def test_newest_steps_of_an_outdated_file_do_not_count_again(
    federation, site_directory, run_terminated_round, tmp_path, monkeypatch, cause
):
    run_terminated_round(train_round)
    if cause == "restore":
        shutil.copytree(site_directory, tmp_path / "backup")
    with monkeypatch.context() as patch:
        if cause == "kill":  # directly after the write to the outbox
            patch.setattr(ProgressStore, "delete_progress", lambda *_: None)
            patch.setattr(SiteProgress, "save_at_exit", lambda _: None)
        run_round(site_directory)
    federation.submit_rare_update()
    federation.commit_updates(2)

    model = run_job(tmp_path / "backup" if cause == "restore" else site_directory)
    assert model.rare[:2].tolist() == [0.5, 0.5]


NO_START = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the snapshot replaced it")


@pytest.mark.parametrize(
    ("is_expired", "expected_values"),
    [(False, [1, 1]), (True, [0, 0]), pytest.param(True, [0, 0.5], marks=NO_START)],
)
def test_held_progress_expires_after_an_unsent_continuous_update(
    federation, site_directory, is_expired, expected_values
):
    policy = (policy_path := site_directory / "policy.toml").read_text()
    policy_path.write_text('allowed_metrics = ["loss"]\n')
    with contextlib.suppress(PolicyError), join_site(model := StepModel(), site_directory) as site:
        train_steps(site, model, [1])
        site.record_metrics({"accuracy": 1})
    policy_path.write_text(policy)
    if is_expired:
        expire_progress(federation)

    assert run_job(site_directory).rare[:2].tolist() == expected_values


def terminate_sharded_round(rank, directory, site_directory, shard_axis):
    """Each step is followed by a reset of the first rank's rows, or by a reload of all columns."""
    join_process_group(rank, directory)
    model, mesh = create_model(table=(16, 16)), distributed.init_device_mesh("cpu", (2,))
    fully_shard(model, mesh=mesh, shard_placement_fn=lambda _: Shard(shard_axis))
    with contextlib.suppress(SystemExit), enter_round(model, site_directory) as training_round:
        start = get_local_values(model.table).clone()
        for _ in range(4):
            take_module_steps(model, [torch.optim.SGD(model.parameters(), STEP_SIZE)], 1)
            if rank == 0 or shard_axis == 1:
                get_local_values(model.table).copy_(start)
            training_round.finish_step(EDIT_COUNTS, example_count=1)
        signal.raise_signal(signal.SIGTERM)
        training_round.finish_step(EDIT_COUNTS, example_count=0)
    distributed.destroy_process_group()


@pytest.mark.parametrize("shard_axis", [0, 1])
def test_no_part_of_dropped_held_progress_is_sent_after_sigterm_under_fsdp2(tmp_path, shard_axis):
    with EditFederation(tmp_path, model := create_model(table=(16, 16)), 2) as federation:
        with enter_round(model, federation.site_directory) as training_round:
            take_module_steps(model, [torch.optim.SGD(model.parameters(), STEP_SIZE)], 8)
            training_round.submit(EDIT_COUNTS)
        federation.commit_steps()  # holds the block
        arguments = tmp_path, federation.site_directory, shard_axis
        torch.multiprocessing.spawn(terminate_sharded_round, arguments, nprocs=2)
        federation.cluster.operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        federation.submit_peer_update()
        federation.commit_steps()

        with enter_round(model, federation.site_directory) as training_round:
            assert training_round.submit(EDIT_COUNTS) is None
        assert federation.commit_steps()["table"].abs().max() < 0.01
