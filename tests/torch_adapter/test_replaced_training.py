"""Held progress and private blocks are kept, or a call raises before anything is lost."""

import contextlib
import copy
import itertools
import shutil
import signal

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.testing import assert_close

from blockfed import Client, UpdateRefusedError
from blockfed.errors import ConfigurationError
from blockfed.torch import join_continuously, join_federation, preview_update
from blockfed.torch.loops.round_runner import RoundRunner
from blockfed.torch.optim.weight_copies import link_average
from tests.support import wait_until
from tests.torch_adapter import step_model
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step, train_steps
from tests.torch_adapter.test_interruptions import signal_handlers  # noqa: F401
from tests.torch_adapter.test_loaded_version import NORM_BLOCKS, build_normalized_model
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    expect_error_unless,
    run_two_rounds,
    take_steps,
)
from tests.torch_adapter.test_schedule_free import (
    PRIVATE_BLOCKS,
    create_trainer,
    take_weight_steps,
    train_round,
)


@pytest.mark.parametrize("program", ["average", "copy", "pull"])
@pytest.mark.parametrize("is_resumed", [True, False])
def test_values_from_the_round_start_do_not_replace_held_training(tmp_path, program, is_resumed):
    def train_model(is_held):
        start = model.weight.detach().clone()
        if program == "copy" and not is_held:
            take_steps(model.other, 1)
            take_steps(replica := nn.Parameter(start), 2)
            model.weight.data.copy_(replica)
            return
        for _ in range(4):
            take_steps(model.weight, 1)
            if program == "pull" and not is_held:
                model.weight.data.lerp_(start, 0.05)
        if program == "average" and not is_held:
            model.weight.data.lerp_(start, 0.5)

    model = create_model(weight=(16, 16), other=(16,))
    with expect_error_unless(is_resumed):
        steps = run_two_rounds(tmp_path, model, train_model, is_resumed=is_resumed)

        assert steps["weight"] == {"average": 6, "copy": 6, "pull": 7.5}[program]


CONSTRAINTS = {
    "decay": lambda x: 0.95 * x,
    "normalize_rows": nn.functional.normalize,
    "normalize_columns": lambda x: nn.functional.normalize(x, dim=0),
    "center": lambda x: x - x.mean(1, keepdim=True),
    "noise": lambda x: x + STEP_SIZE * torch.randn_like(x),
    "orthogonalize": lambda x: torch.mm(*torch.linalg.svd(x)[::2]),
}


@pytest.mark.parametrize("edit", [*CONSTRAINTS, "lookahead", "linked_average"])
def test_edit_without_a_stale_copy_continues_held_training(tmp_path, edit):
    @torch.no_grad()
    def train_model(is_held):
        optimizer = torch.optim.SGD([model.weight], 1)
        for index in range(4 if is_held else 40):
            model.weight.grad = gradient
            optimizer.step()
            if edit in CONSTRAINTS:
                model.weight.copy_(CONSTRAINTS[edit](model.weight))
            elif edit == "lookahead" and index % 2:  # in a wrapper that shares `state`, as in timm
                state = optimizer.state[model.weight]
                slow_weight = state.setdefault("lookahead_slow_buff", model.weight.clone())
                model.weight.copy_(slow_weight.lerp_(model.weight, 0.5))
            average.weight.lerp_(model.weight, 0.1)
        if edit == "linked_average":
            model.load_state_dict(average.state_dict())
        results.append(float(model.weight.mean() - start.mean()))

    model, results = create_model(weight=(16, 16)), []
    model.weight.data = CONSTRAINTS.get(edit, torch.clone)(model.weight.data)
    start, average = model.weight.detach().clone(), copy.deepcopy(model)
    gradient = -STEP_SIZE * (1 + start.sign() + torch.rand(16, 16))
    if edit == "linked_average":
        link_average(model, average)

    steps = run_two_rounds(tmp_path, model, train_model)

    assert steps["weight"] == pytest.approx(results[1] / STEP_SIZE, abs=0.1)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16], ids=str)
@pytest.mark.parametrize("edit", ["decay", "normalize_rows"])
@pytest.mark.parametrize("scale", [0, 1])
def test_constraint_in_16_bits_continues_held_training(tmp_path, edit, dtype, scale):
    def train_model(is_held):
        optimizer = torch.optim.SGD([model.weight], 1)
        for _ in range(4 if is_held else 40):
            model.weight.grad = gradient
            optimizer.step()
            model.weight.data.copy_(CONSTRAINTS[edit](model.weight.data))
        results.append(float(model.weight.detach().float().mean() - start.mean()))

    model, results = create_model(weight=(16, 16)), []
    start = CONSTRAINTS[edit](model.weight.data * scale).to(dtype).float()
    model.weight.data.copy_(start)
    gradient = (-0.01 * (1 + start.sign() + torch.rand(16, 16))).to(dtype)

    steps = run_two_rounds(tmp_path, model, train_model, dtype=dtype)

    assert steps["weight"] == pytest.approx(results[1] / STEP_SIZE, abs=0.1)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16], ids=str)
@pytest.mark.parametrize("step_size", [0.001, 0.01])
def test_average_from_the_round_start_raises_in_16_bits(tmp_path, dtype, step_size):
    def train_model(is_held):
        start, optimizer = model.weight.detach().clone(), torch.optim.SGD([model.weight], step_size)
        for _ in range(4):
            model.weight.grad = torch.randn_like(start)
            optimizer.step()
        if not is_held:
            model.weight.data.lerp_(start, 0.5)

    model = create_model(weight=(64, 64))
    with expect_error_unless(is_resumed=False):
        run_two_rounds(tmp_path, model, train_model, dtype=dtype)


@pytest.mark.parametrize("later_step_count", [0, 4])
@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("is_resumed", [True, False])
def test_reload_of_a_tiny_tensor_keeps_its_held_training(
    tmp_path, is_resumed, size, later_step_count
):
    def train_model(is_held):
        start = model.bias.detach().clone()
        take_steps(model.weight, 4)
        if not is_held:
            model.bias.data.copy_(start)
        take_steps(model.bias, 4 if is_held else later_step_count)

    model = create_model(weight=(16, 16), bias=(size,))
    with expect_error_unless(is_resumed):
        steps = run_two_rounds(tmp_path, model, train_model, is_resumed=is_resumed)

        assert steps == {"weight": 8, "bias": (4 + later_step_count) * size / 2}


def test_step_that_undoes_progress_of_one_rounding_error_is_no_reload(tmp_path):
    """A bias before a batch norm gets only such steps."""

    def train_model(is_held):
        take_steps(model.weight, 4)
        model.bias.grad = torch.eye(32)[0] * (1 if is_held else -1)
        torch.optim.SGD([model.bias], 2**-23).step()

    (model := create_model(weight=(16, 16), bias=(32,))).bias.data[0] = 1.5

    assert run_two_rounds(tmp_path, model, train_model) == {"weight": 8, "bias": 0}


def test_tiny_tensor_that_is_clamped_at_its_start_is_no_reload(tmp_path):
    def train_model(is_held):
        take_steps(model.weight, 4)
        optimizer = torch.optim.SGD([model.scale], STEP_SIZE, maximize=not is_held)
        for _ in range(4 if is_held else 8):
            take_steps(model.scale, 1, optimizer)
            model.scale.data.clamp_(min=minimum)

    minimum = (model := create_model(weight=(16, 16), scale=(1,))).scale.item()

    assert run_two_rounds(tmp_path, model, train_model) == {"weight": 8, "scale": 0}


@pytest.mark.parametrize("edit", ["clamp", "prune", "unchecked"])
def test_constrained_iterate_is_sent(tmp_path, edit):
    model, optimizer = create_trainer(1)
    optimizer.train()
    mask, start = torch.rand(16, 16) > 0.9, model.weight.detach().clone()
    constrain = {
        "clamp": lambda x: x.clamp_(-0.15, 0.15),
        "prune": lambda x: x.mul_(mask),
        "unchecked": lambda x: x.mul_(0.99),
    }[edit]
    options = {"unchecked_tensors": ["weight"] * (edit == "unchecked"), "timeout": TIMEOUT}
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        with join_continuously(model, federation.site_directory, COUNTS, **options) as site:
            for _ in range(5):
                take_weight_steps(model, optimizer, 1)
                constrain(model.weight.data)
                constrain(optimizer.state[model.weight]["z"])
                site.finish_step()
            expected_steps = (model.weight.detach() - start) / STEP_SIZE

        assert_close(federation.commit_steps()["weight"], expected_steps, atol=0.01, rtol=0)


def test_checkpoint_in_the_existing_iterates_raises(tmp_path):
    model, optimizer = create_trainer(20)
    optimizer.train()
    checkpoint = optimizer.state[model.weight]["z"].clone()
    with (
        EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation,
        contextlib.closing(join_federation(model, federation.site_directory)) as loop,
    ):
        training_round = next(loop)
        take_weight_steps(model, optimizer, 5)
        training_round.submit(COUNTS)
        federation.submit_peer_update()
        federation.commit_steps()
        training_round = next(loop)
        optimizer.state[model.weight]["z"].copy_(checkpoint)
        take_weight_steps(model, optimizer, 5)

        with pytest.raises(ConfigurationError, match="has loaded its state after joining"):
            training_round.submit(COUNTS)


@pytest.mark.parametrize(("exit_mode", "checkpoint_mode"), [("train", "eval"), ("eval", "train")])
def test_private_block_resumes_in_another_optimizer_mode(tmp_path, exit_mode, checkpoint_mode):
    model, optimizer = create_trainer(200)
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        with enter_round(model, federation.site_directory) as training_round:
            train_round(model, optimizer, 10)
            getattr(optimizer, exit_mode)()
            training_round.submit(COUNTS)
        federation.commit_steps()
        getattr(optimizer, checkpoint_mode)()
        resumed_model, resumed_optimizer = create_trainer(0)
        resumed_model.load_state_dict(model.state_dict())
        resumed_optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))

        with enter_round(resumed_model, federation.site_directory):
            assert_close(resumed_model.local, model.local)
    assert not list(federation.site_directory.glob("*conflict*"))


@pytest.mark.parametrize("edit", [None, "preview", "checkpoint", "cast"])
def test_private_training_before_a_loop_goes_to_a_conflict_file(federation, caplog, edit):
    directory = federation.enroll_site()
    with join_continuously(model := StepModel(), directory, step_model.COUNTS) as site:
        train_steps(site, model, [0])
    model = StepModel()
    if edit == "preview":
        preview_update(model, directory, lambda: train_step(model, 1), step_model.COUNTS)
    else:
        train_step(model, 1)
    if edit == "checkpoint":
        model.load_state_dict(model.state_dict() | {"local": -model.local.detach()})
    elif edit == "cast":
        model.bfloat16()
    replaced = model.local.detach().clone()

    with join_continuously(model, directory, step_model.COUNTS):
        assert model.local[:2].tolist() == [1, 0]

    paths = directory.glob("private.conflict-*")
    (path,) = (path for path in paths if torch.equal(load_file(path)["local"], replaced))
    assert str(path) in caplog.text
    assert load_file(directory / "private.safetensors")["local"].sum() == 1


def test_statistics_that_are_recalibrated_after_submit_outlast_break(tmp_path):
    model = build_normalized_model()
    with (
        EditFederation(tmp_path, model, 1, NORM_BLOCKS) as federation,
        enter_round(model, federation.site_directory) as training_round,
    ):
        take_steps(model[1].weight, 1)
        take_steps(model[0].weight, 1)
        training_round.submit(COUNTS)
        torch.optim.swa_utils.update_bn([torch.full((8, 4), 5.0)], model)

    saved_values = load_file(federation.site_directory / "private.safetensors")
    assert saved_values["0.running_mean"].tolist() == model[0].running_mean.tolist() == [5] * 4


@pytest.fixture
def own_federation(tmp_path):
    with step_model.StepFederation(tmp_path) as federation:
        yield federation


def read_next_job(directory):
    with join_continuously(model := StepModel(), directory, step_model.COUNTS, timeout=TIMEOUT):
        return model.common[:3].tolist(), model.rare[:3].tolist()


def test_restored_progress_does_not_count_again(federation, tmp_path, caplog):
    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, step_model.COUNTS, steps_per_round=1) as site:
        train_steps(site, model, [0, 1])  # the second step is saved
    shutil.copytree(directory, tmp_path / "backup")
    federation.commit_updates()
    assert read_next_job(directory)[0] == [1, 0.5, 0]
    federation.commit_updates()

    assert read_next_job(tmp_path / "backup")[0] == [1, 0.5, 0]
    assert "as after a restore" in caplog.text


def test_saved_steps_survive_a_broken_chain_of_the_egress_log(federation):
    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, step_model.COUNTS, steps_per_round=1) as site:
        train_steps(site, model, [0, 1])  # the second step is saved
    federation.commit_updates()
    path = directory / "egress.jsonl"
    path.write_text("damaged\n" + path.read_text())

    assert read_next_job(directory)[0] == [1, 0.5, 0]


def test_interrupt_before_the_request_check_keeps_the_merged_progress(federation):
    model, directory = StepModel(), federation.enroll_site()
    options = {"steps_per_round": 1, "on_evaluation_request": lambda _: None}
    with (
        contextlib.suppress(KeyboardInterrupt),
        join_continuously(model, directory, step_model.COUNTS, **options) as site,
    ):
        train_steps(site, model, [0])
        federation.commit_updates()
        wait_until(lambda: site._merger.is_merge_due, TIMEOUT)
        train_step(model, 1)
        signal.raise_signal(signal.SIGINT)
        site.finish_step()

    assert read_next_job(directory) == ([1, 0.5, 0], [1, 1, 0])


@pytest.mark.parametrize("ending", ["submit", "merge", "exit"])
def test_update_that_the_study_end_refuses_is_kept_for_its_resumption(own_federation, ending):
    federation = own_federation
    model, directory = StepModel(), federation.enroll_site()
    federation.operator.change_settings({"rounds.max_staleness": 8}, TIMEOUT)
    with enter_round(model, directory) as training_round:
        train_step(model, 0)
        training_round.submit(step_model.COUNTS)
    federation.commit_updates()  # holds the rare block

    if ending == "submit":
        with enter_round(model, directory) as training_round:
            train_step(model, 1)
            federation.operator.finish_study(TIMEOUT)
            assert training_round.submit(step_model.COUNTS) is None
    else:
        options = {"steps_per_round": 1 if ending == "merge" else 100, "timeout": TIMEOUT}
        with join_continuously(model, directory, step_model.COUNTS, **options) as site:
            train_step(model, 1)
            if ending == "exit":
                site.finish_step()
            federation.operator.finish_study(TIMEOUT)
            if ending == "merge":
                wait_until(lambda: site.finish_step() or site.is_finished, TIMEOUT)
                assert not site.is_paused
    federation.operator.resume_study(TIMEOUT)

    assert read_next_job(directory) == ([1, 1, 0], [1, 1, 0])


@pytest.mark.parametrize("is_continuous", [False, True])
def test_steps_that_the_study_end_refuses_are_halved_in_a_changed_block(
    own_federation, caplog, is_continuous
):
    federation = own_federation
    model, directory = StepModel(), federation.enroll_site()
    with contextlib.ExitStack() as stack:
        if is_continuous:
            site = stack.enter_context(join_continuously(model, directory, step_model.COUNTS))
            train_steps(site, model, [0])
        else:
            training_round = stack.enter_context(enter_round(model, directory))
            train_step(model, 0)
        for _ in range(2):
            federation.submit_rare_update()
        federation.operator.finish_study(TIMEOUT)
        assert is_continuous or training_round.submit(step_model.COUNTS) is None
    federation.operator.resume_study(TIMEOUT)

    assert read_next_job(directory) == ([1, 0, 0], [0.5, 0, 0])
    assert "is dropped" not in caplog.text


@pytest.mark.usefixtures("signal_handlers")
@pytest.mark.parametrize("is_continuous", [False, True])
@pytest.mark.parametrize("is_changed", [False, True])
def test_steps_that_the_study_end_refuses_outlast_an_interrupted_job(
    own_federation, is_continuous, is_changed
):
    federation, model, directory = own_federation, StepModel(), own_federation.enroll_site()
    federation.operator.change_settings({"rounds.max_staleness": 8}, TIMEOUT)
    with enter_round(model, directory) as training_round:
        train_step(model, 0)
        federation.operator.finish_study(TIMEOUT)
        assert training_round.submit(step_model.COUNTS) is None
    federation.operator.resume_study(TIMEOUT)
    if is_continuous:  # an exception drops only the job's own steps
        with contextlib.suppress(KeyError), join_continuously(model, directory, step_model.COUNTS):
            raise KeyError
    else:
        with contextlib.suppress(KeyboardInterrupt), enter_round(model, directory):
            train_step(model, 1)
            signal.raise_signal(signal.SIGINT)
    for _ in range(2 * is_changed):
        federation.submit_rare_update()
    federation.commit_updates(2 * is_changed)

    values = [1, int(not is_continuous), 0]
    assert read_next_job(directory) == (values, [x / (1 + is_changed) for x in values])


def test_failed_broadcast_after_a_request_keeps_the_private_statistics(tmp_path, monkeypatch):
    def fail_next_load(_):
        def load_values(runner, write_module):
            write_module()
            raise RuntimeError("another rank has died")

        monkeypatch.setattr(RoundRunner, "load_values", load_values)

    def train_until_request(federation, site):
        federation.cluster.operator.request_evaluation(0, TIMEOUT)
        for number in itertools.count(1):
            model(torch.randn(8, 4))
            take_steps(model[1].weight, 1)
            steps.append(number)
            site.finish_step()
            site.wait_for_upload()
            federation.commit_steps()
            step_model.wait_for_merge(site, number)

    model, steps = build_normalized_model(), []
    model[0] = nn.BatchNorm1d(4, affine=False)
    with EditFederation(tmp_path, model, 1, NORM_BLOCKS) as federation:
        options = {"steps_per_round": 1, "on_evaluation_request": fail_next_load}
        with (
            pytest.raises(RuntimeError, match="has died"),
            join_continuously(model, federation.site_directory, COUNTS, **options) as site,
        ):
            train_until_request(federation, site)

    saved_values = load_file(federation.site_directory / "private.safetensors")
    assert saved_values["0.num_batches_tracked"] == len(steps) > 0


def submit_with_client(directory):
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        base.tensors["common"][-1] += 1
        client.submit_update(base, base.tensors, {"common": 1}, timeout=TIMEOUT)


@pytest.mark.parametrize("is_restored", [True, False])
def test_update_through_a_client_does_not_hide_counted_steps(federation, tmp_path, is_restored):
    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, step_model.COUNTS, steps_per_round=1) as site:
        train_steps(site, model, [0, 1])  # the second step is saved
    federation.commit_updates()
    if is_restored:
        backup_directory = shutil.copytree(directory, tmp_path / "backup")
        read_next_job(directory)
        federation.commit_updates()
        directory = backup_directory
    else:  # the site skips a round
        federation.cluster.close_round(TIMEOUT)
    submit_with_client(directory)
    federation.commit_updates()

    assert read_next_job(directory)[0] == [1, 0.5, 0]


def test_refused_duplicate_does_not_hide_counted_steps(federation, tmp_path):
    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, step_model.COUNTS, steps_per_round=1) as site:
        train_steps(site, model, [0, 1])
    backup_directory = shutil.copytree(directory, tmp_path / "backup")
    federation.commit_updates()
    read_next_job(directory)
    with Client(backup_directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        base.tensors["common"][-1] += 1
        federation.commit_updates()
        with pytest.raises(UpdateRefusedError):
            client.submit_update(base, base.tensors, {"common": 1}, timeout=TIMEOUT)

    assert read_next_job(backup_directory)[0] == [1, 0.5, 0]


@pytest.mark.parametrize("event", ["edit", "checkpoint", "new_module", None])
@pytest.mark.parametrize("block_kind", ["trained", "frozen", "buffers"])
def test_buffer_edit_between_two_jobs_goes_to_a_conflict_file(tmp_path, block_kind, event):
    def build_model():
        norm = nn.BatchNorm1d(4, affine=block_kind != "buffers")
        return nn.Sequential(norm.requires_grad_(block_kind == "trained"), nn.Linear(4, 4))

    def run_job():
        with enter_round(model, edits.site_directory):
            model(torch.randn(8, 4)).tanh().sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.01).step()

    with EditFederation(tmp_path, model := build_model(), 1, NORM_BLOCKS) as edits:
        run_job()
        for value in (7, 8):
            if event in ("checkpoint", "new_module"):
                state, model = model.state_dict(), build_model()
            if event == "checkpoint":
                model.load_state_dict(state)
            if event in ("edit", "checkpoint"):
                model[0].running_mean.fill_(value)
            run_job()

    paths = edits.site_directory.glob("private.conflict-*")
    expected_means = {"edit": [7, 8], "checkpoint": [7, 8], "new_module": [0], None: []}[event]
    assert sorted(load_file(x)["0.running_mean"][0] for x in paths) == expected_means
