"""A schedule-free optimizer's `train` and `eval` move the weights, but lose no training."""

import contextlib
import copy
import itertools
import sys

import pytest
import torch
from safetensors.torch import load_file
from schedulefree import AdamWScheduleFree, AdamWScheduleFreeReference, ScheduleFreeWrapper
from torch import distributed
from torch.distributed.fsdp import fully_shard
from torch.testing import assert_close

from blockfed.errors import ConfigurationError
from blockfed.testing.faults.experiment import poll_until
from blockfed.torch import StaleWeightsError, join_continuously, join_federation
from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.tensors.naming import is_sharded_tensor
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    take_steps,
)
from tests.torch_adapter.test_termination import terminate_and_wait

PRIVATE_BLOCKS = """
    { name = "trunk", tensors = ["weight"], modalities = ["report"] },
    { name = "local", tensors = ["local"], private = true },
"""


def create_trainer(earlier_step_count, momentum=0.9, is_wrapped=False):
    """The distance between the modes grows with `earlier_step_count`."""
    model = create_model(weight=(16, 16), local=(16,))
    optimizer = AdamWScheduleFree(model.parameters(), lr=STEP_SIZE, betas=(momentum, 0.999))
    if is_wrapped:
        optimizer = ScheduleFreeWrapper(torch.optim.SGD(model.parameters(), STEP_SIZE), 0, momentum)
    model.local.grad = torch.ones(16)
    train_round(model, optimizer, earlier_step_count)
    return model, optimizer


def train_round(model, optimizer, step_count):
    optimizer.train()
    take_weight_steps(model, optimizer, step_count)
    optimizer.eval()


def take_weight_steps(model, optimizer, step_count):
    if not is_sharded_tensor(model.weight):
        take_steps(model.weight, step_count, optimizer)
        return
    for _ in range(step_count):
        model.weight.grad = -torch.ones_like(model.weight)
        optimizer.step()


@pytest.mark.parametrize(
    ("earlier_step_count", "momentum"), [(20, 0.9), (600, 0.9), (600, 0.6), (600, 0.3)]
)
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_held_rounds_equal_uninterrupted_training(
    tmp_path, caplog, earlier_step_count, momentum, is_wrapped
):
    model, optimizer = create_trainer(earlier_step_count, momentum, is_wrapped)
    with EditFederation(tmp_path, model, 2, PRIVATE_BLOCKS) as federation:
        for step_count, is_held in [(10, True), (0, True), (10, False)]:
            with enter_round(model, federation.site_directory) as training_round:
                train_round(model, optimizer, step_count)
                training_round.submit(COUNTS)
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()

    start, end = (
        create_trainer(earlier_step_count + n, momentum, is_wrapped)[0].weight.detach()
        for n in (0, 20)
    )
    assert torch.allclose(2 * steps["weight"], (end - start) / STEP_SIZE, atol=0.05)
    assert "uncounted training" not in caplog.text


OPTIMIZERS = {
    "in_place": lambda parameters: AdamWScheduleFree(parameters, STEP_SIZE),
    "reference": lambda parameters: AdamWScheduleFreeReference(parameters, STEP_SIZE),
    "wrapper": lambda parameters: ScheduleFreeWrapper(torch.optim.SGD(parameters, STEP_SIZE)),
}


def set_mode(optimizer, mode):
    getattr(optimizer, mode)()


def enter_loop(model, directory, is_round):
    if is_round:
        return enter_round(model, directory)
    return join_continuously(model, directory, COUNTS, timeout=TIMEOUT)


def run_job(model, optimizer, directory, ending, step_mode, exit_mode):
    """Take 10 steps. The optimizer is in `step_mode` at each `finish_step`."""
    is_round = ending in ("submit", "sigterm")
    with contextlib.suppress(SystemExit), enter_loop(model, directory, is_round) as site:
        for _ in range(10):
            optimizer.train()
            take_weight_steps(model, optimizer, 1)
            set_mode(optimizer, step_mode)
            site.finish_step(*[COUNTS] * is_round, example_count=1)
        set_mode(optimizer, exit_mode)
        if ending == "submit":
            site.submit(COUNTS)
        elif ending == "exit":
            sys.exit(0)
        elif ending == "sigterm":
            terminate_and_wait()
    if ending == "sigterm":
        with enter_round(model, directory) as training_round:
            training_round.submit(COUNTS)


@pytest.mark.parametrize(
    ("kind", "ending"),
    [("in_place", ending) for ending in ("return", "exit", "submit", "sigterm")]
    + [("wrapper", "sigterm"), ("reference", "return")],
)
def test_update_has_the_steps_in_the_mode_of_the_load(tmp_path, kind, ending):
    """One job for each mode at the entry, at `finish_step` and at the exit."""
    model, reference = (create_model(weight=(16, 16), local=(16,)) for _ in range(2))
    optimizer, reference_optimizer = (OPTIMIZERS[kind](x.parameters()) for x in (model, reference))
    for pair in ((model, optimizer), (reference, reference_optimizer)):
        pair[0].local.grad = torch.ones(16)
        train_round(*pair, 200)
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        expected_steps = 0
        for load_mode, step_mode, exit_mode in itertools.product(["train", "eval"], repeat=3):
            set_mode(reference_optimizer, load_mode)
            start = reference.weight.detach().clone()
            train_round(reference, reference_optimizer, 10)
            set_mode(reference_optimizer, load_mode)
            expected_steps += (reference.weight.detach() - start) / STEP_SIZE
            set_mode(reference_optimizer, exit_mode)

            set_mode(optimizer, load_mode)
            run_job(model, optimizer, federation.site_directory, ending, step_mode, exit_mode)

            assert torch.allclose(federation.commit_steps()["weight"], expected_steps, atol=0.1)
            saved_values = load_file(federation.site_directory / "private.safetensors")["local"]
            assert torch.allclose(saved_values, reference.local, atol=1e-5)
            assert torch.equal(saved_values, model.local)


@pytest.mark.parametrize(("load_mode", "step_mode"), [("train", "eval"), ("eval", "train")])
def test_merge_in_the_other_mode_evaluates_the_version(tmp_path, load_mode, step_mode):
    (model, optimizer), evaluated = create_trainer(200), {}

    def evaluate_version(site):
        optimizer.eval()
        evaluated[site.base_version] = copy.deepcopy(model)
        optimizer.train()

    start, options = model.weight.detach().clone(), {"steps_per_round": 1, "timeout": TIMEOUT}
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        set_mode(optimizer, load_mode)
        with join_continuously(
            model, federation.site_directory, COUNTS, on_version=evaluate_version, **options
        ) as site:
            train_round(model, optimizer, 10)
            set_mode(optimizer, step_mode)
            trained = copy.deepcopy(model)
            site.finish_step()
            site.wait_for_upload()
            version = start + STEP_SIZE * federation.commit_steps()["weight"]
            assert poll_until(lambda: site.finish_step() or site.base_version, TIMEOUT)
            assert_close(model.state_dict(), trained.state_dict(), atol=5e-5, rtol=0)

    assert torch.allclose(evaluated[1].weight, version, atol=1e-6)
    assert torch.allclose(evaluated[1].local, create_trainer(210)[0].local, atol=1e-6)


def test_edit_in_evaluation_mode_raises_after_a_load_in_training_mode(tmp_path):
    model, optimizer = create_trainer(200)
    optimizer.train()
    start = model.weight.detach().clone()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        with enter_round(model, federation.site_directory) as training_round:
            train_round(model, optimizer, 10)
            model.weight.data[0] = 0
            edited = copy.deepcopy(model)
            with pytest.raises(ConfigurationError, match=r"weight.*call optimizer.train\(\)"):
                training_round.submit(COUNTS)
            assert_close(model.state_dict(), edited.state_dict(), atol=0, rtol=0)

            optimizer.train()
            model.weight.data[0] = 0
            training_round.submit(COUNTS)

        assert torch.allclose(federation.commit_steps()["weight"][0], -start[0] / STEP_SIZE)


def test_round_without_submit_saves_the_mode_of_the_load(tmp_path):
    model, optimizer = create_trainer(200)
    optimizer.train()
    start = model.weight.detach().clone()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        with enter_round(model, federation.site_directory):
            train_round(model, optimizer, 10)
        saved_weight = load_file(federation.site_directory / "unsubmitted.safetensors")["weight"]

    assert torch.allclose(saved_weight, start + 5.5 * STEP_SIZE, atol=1e-5)


def test_state_that_is_loaded_after_submit_raises_in_the_next_round(tmp_path):
    model, optimizer = create_trainer(3)
    checkpoint = copy.deepcopy(optimizer.state_dict())
    with (
        EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation,
        contextlib.closing(join_federation(model, federation.site_directory)) as loop,
    ):
        training_round = next(loop)
        train_round(model, optimizer, 10)
        training_round.submit(COUNTS)
        optimizer.load_state_dict(checkpoint)
        federation.commit_steps()
        next(loop)

        with pytest.raises(ConfigurationError, match="load_state_dict before joining"):
            train_round(model, optimizer, 1)


def test_checkpoint_between_two_switches_is_stale(tmp_path):
    model, optimizer = create_trainer(20)
    checkpoint = copy.deepcopy(model.state_dict())
    initial_model = copy.deepcopy(model)
    initial_model.weight.data.normal_()
    with (
        EditFederation(tmp_path, initial_model, 1, PRIVATE_BLOCKS) as federation,
        enter_round(model, federation.site_directory) as training_round,
    ):
        train_round(model, optimizer, 5)
        model.load_state_dict(checkpoint)
        train_round(model, optimizer, 1)

        with pytest.raises(StaleWeightsError):
            training_round.submit(COUNTS)


@pytest.mark.parametrize("ending", ["return", "exit", "snapshot"])
def test_evaluation_mode_sends_no_backward_step(tmp_path, ending):
    model, optimizer = create_trainer(600)
    optimizer.train()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        directory, start = federation.site_directory, model.weight.detach().clone()
        options = {"steps_per_round": 1 if ending == "snapshot" else None, "timeout": TIMEOUT}
        with (
            contextlib.suppress(SystemExit),
            join_continuously(model, directory, COUNTS, **options) as site,
        ):
            take_steps(model.weight, 10, optimizer)
            expected_steps = (model.weight.detach() - start) / STEP_SIZE
            optimizer.eval()
            evaluated_weight = model.weight.detach().clone()
            site.finish_step()
            if ending == "exit":
                sys.exit(0)
        steps = federation.commit_steps()

    assert torch.allclose(steps["weight"], expected_steps, atol=0.01)
    assert torch.allclose(model.weight, evaluated_weight, atol=1e-6)
    assert torch.equal(load_file(directory / "private.safetensors")["local"], model.local)


def test_replaced_optimizer_stays_in_evaluation_mode(tmp_path):
    model, optimizer = create_trainer(600)
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        start = model.weight.detach().clone()
        with join_continuously(model, federation.site_directory, COUNTS, timeout=TIMEOUT) as site:
            train_round(model, optimizer, 1)
            take_steps(model.weight, 10, _later_optimizer := torch.optim.SGD([model.weight], 0.01))
            site.finish_step()
            expected_steps = (model.weight.detach() - start) / STEP_SIZE

        assert torch.allclose(federation.commit_steps()["weight"], expected_steps, atol=0.01)


def run_rank(rank, directory, site_directory, is_sharded, ending):
    """The first job edits only the second rank's values, and the next one trains 10 steps."""
    join_process_group(rank, directory)
    model = create_model(weight=(16, 16), local=(16,))
    if is_sharded:
        fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    optimizer = OPTIMIZERS["in_place"](model.parameters())
    train_round(model, optimizer, 200)

    def run_edited_job():
        with enter_loop(model, site_directory, ending == "submit") as site:
            if ending == "submit":  # before a round's first step, `eval` would move nothing
                take_weight_steps(model, optimizer, 1)
            optimizer.eval()
            get_local_values(model.weight)[:rank] = 0
            if ending == "submit":
                site.submit(COUNTS)

    optimizer.train()
    with pytest.raises(ConfigurationError, match="before the edit"):
        run_edited_job()
    optimizer = OPTIMIZERS["in_place"](model.parameters())
    train_round(model, optimizer, 200)
    optimizer.train()
    run_job(model, optimizer, site_directory, ending, "train", "eval")
    distributed.destroy_process_group()


@pytest.mark.parametrize(
    ("is_sharded", "ending"), [(True, "exit"), (True, "submit"), (False, "submit")]
)
def test_ranks_read_the_mode_of_the_load(tmp_path, is_sharded, ending):
    with EditFederation(tmp_path, create_trainer(0)[0], 1, PRIVATE_BLOCKS) as federation:
        arguments = tmp_path, federation.site_directory, is_sharded, ending
        torch.multiprocessing.spawn(run_rank, arguments, nprocs=2)

        assert torch.allclose(federation.commit_steps()["weight"], torch.tensor(5.5), atol=0.05)


def edit_loaded_version(rank, directory, site_directory, is_sharded):
    join_process_group(rank, directory)
    model = create_model(weight=(16, 16), local=(16,))
    if is_sharded:
        fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    optimizer = OPTIMIZERS["in_place"](model.parameters())
    train_round(model, optimizer, 200)
    optimizer.train()
    with enter_round(model, site_directory) as training_round:
        optimizer.eval()
        if rank or not is_sharded:
            get_local_values(model.weight)[-1] = 0
        training_round.submit(COUNTS)
    distributed.destroy_process_group()


@pytest.mark.parametrize("is_sharded", [True, False])
def test_ranks_send_an_edit_after_eval_of_a_loaded_version_whole(tmp_path, is_sharded):
    """Before a step, `eval` moves nothing, so `train` cannot undo a part of the edit."""
    model = create_trainer(0)[0]
    expected_steps = torch.zeros(16, 16)
    expected_steps[-1] = -model.weight.detach()[-1] / STEP_SIZE
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        arguments = tmp_path, federation.site_directory, is_sharded
        torch.multiprocessing.spawn(edit_loaded_version, arguments, nprocs=2)

        assert_close(federation.commit_steps()["weight"], expected_steps, atol=1e-3, rtol=0)


@pytest.mark.parametrize("extra_step_count", [0, 3])
def test_first_step_toward_a_resumed_checkpoint_is_not_stale(tmp_path, extra_step_count):
    model, optimizer = create_trainer(200)
    optimizer.train()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        take_steps(model.weight, extra_step_count, optimizer)  # only the checkpoint has them
        directory = federation.site_directory
        with join_continuously(
            model, directory, COUNTS, steps_per_round=1, timeout=TIMEOUT
        ) as site:
            take_steps(model.weight, 1, optimizer)
            site.finish_step()

        assert federation.commit_steps()["weight"].mean() == pytest.approx(0.55, abs=0.05)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_stale_optimizer_state_does_not_undo_a_version(tmp_path, is_wrapped):
    model, optimizer = create_trainer(3, is_wrapped=is_wrapped)
    optimizer.train()
    checkpoint = copy.deepcopy(optimizer.state_dict())
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        peer_model = copy.deepcopy(model)
        peer_directory = federation.cluster.enroll_site("other", ["report"])
        with enter_round(peer_model, peer_directory) as training_round:
            take_steps(peer_model.weight, 100)
            training_round.submit(COUNTS)
        federation.commit_steps()
        directory = federation.site_directory
        for is_new in (False, True):
            with join_continuously(model, directory, COUNTS, timeout=TIMEOUT):
                if is_new:
                    create_optimizer = OPTIMIZERS["wrapper" if is_wrapped else "in_place"]
                    (optimizer := create_optimizer(model.parameters())).train()
                optimizer.load_state_dict(copy.deepcopy(checkpoint))
                with pytest.raises(ConfigurationError, match="load_state_dict before joining"):
                    take_steps(model.weight, 1, optimizer)
            assert torch.allclose(model.weight, peer_model.weight, atol=1e-4)

        model.load_state_dict(create_trainer(3, is_wrapped=is_wrapped)[0].state_dict())
        optimizer.load_state_dict(checkpoint)
        with join_continuously(model, directory, COUNTS, timeout=TIMEOUT) as site:
            optimizer.load_state_dict(optimizer.state_dict())  # as Accelerate's `prepare` does
            for _ in range(5):
                take_steps(model.weight, 1, optimizer)
                site.finish_step()

        assert federation.commit_steps()["weight"].mean() > 101


def test_optimizer_state_may_hold_a_counter(tmp_path):
    with EditFederation(tmp_path, model := create_model(weight=(16, 16))) as federation:
        optimizer = torch.optim.SGD(model.parameters(), STEP_SIZE)
        optimizer.state["step"] = 0
        with enter_round(model, federation.site_directory) as training_round:
            take_steps(model.weight, 5, optimizer)
            training_round.submit(COUNTS)

        assert federation.commit_steps()["weight"].mean() == pytest.approx(5, abs=0.05)


def test_wrapper_with_a_low_momentum_is_not_stale(tmp_path):
    model = create_model(weight=(40, 32))
    base_optimizer = torch.optim.SGD(model.parameters(), STEP_SIZE)
    optimizer = ScheduleFreeWrapper(base_optimizer, weight_decay_at_y=0.01, momentum=0.5)
    with EditFederation(tmp_path, model, 2) as federation:
        for _ in range(3):
            with enter_round(model, federation.site_directory) as training_round:
                train_round(model, optimizer, 10)
                assert training_round.submit(COUNTS)
            federation.submit_peer_update()
            steps = federation.commit_steps()

    assert 2 * steps["weight"].mean() == pytest.approx(15.5, abs=0.05)  # the mean of 30 iterates
