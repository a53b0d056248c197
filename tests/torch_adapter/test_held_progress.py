"""`join_federation` returns a held block's progress once, whatever trains the module."""

import contextlib
import copy

import pytest
import torch
from prodigyopt import Prodigy
from torch import distributed, nn
from torch.nn.utils import prune

from blockfed import Client, Operator
from blockfed.site.client import Submission
from blockfed.torch import join_continuously, join_federation
from tests.support import wait_until
from tests.torch_adapter.models import MultimodalModel, make_inputs, train_model
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_termination import terminate_and_wait


def run_held_rounds(federation, train_round, round_count=3, model=None, after_submit=None):
    """Return the site's delta of `rare`, which is held in all rounds but the last."""
    model = model or StepModel()
    loop = join_federation(
        model, federation.enroll_site(), round_count=round_count, timeout=TIMEOUT
    )
    for index, training_round in enumerate(loop):
        train_round(model, index)
        training_round.submit(COUNTS)
        if after_submit:
            after_submit(model)
        if is_last := index == round_count - 1:
            federation.submit_rare_update()
        federation.commit_updates(1 + is_last)
    return [2 * value for value in federation.fetch_values("rare", round_count + 1)]


def converge_module(model, parameters=None):
    """One step reaches the optimum, at which element 0 of each tensor is 1."""
    parameters = parameters or list(model.parameters())
    model.zero_grad()
    sum((value[0] - 1).square() for value in model.parameters()).backward()
    for parameter, value in zip(parameters, model.parameters(), strict=True):
        parameter.grad = value.grad.to(parameter.dtype)
    torch.optim.SGD(parameters, lr=0.5).step()


def converge_masters(model, _):
    masters = [value.detach().float().clone().requires_grad_() for value in model.parameters()]
    for _ in range(2):
        converge_module(model, masters)
        for master, parameter in zip(masters, model.parameters(), strict=True):
            parameter.data.copy_(master)


def converge_copy(model, _):
    converge_module(local_model := copy.deepcopy(model))
    model.load_state_dict(local_model.state_dict())


def converge_by_hand(model, _):
    model.rare.data[0] = 1


@pytest.mark.parametrize("train_round", [converge_masters, converge_copy, converge_by_hand])
def test_held_rounds_do_not_multiply_the_update(federation, train_round):
    assert run_held_rounds(federation, train_round) == [1, 0, 0, 0]


def train_masters(model, index):
    masters = [value.detach().float().clone().requires_grad_() for value in model.parameters()]
    model.zero_grad()
    model(index).backward()
    for master, parameter in zip(masters, model.parameters(), strict=True):
        master.grad = parameter.grad.float()
    torch.optim.SGD(masters, lr=1).step()
    for master, parameter in zip(masters, model.parameters(), strict=True):
        parameter.data.copy_(master)


def train_after_trial_steps(model, index, step_count):
    """A learning rate finder reloads the weights. A meta-learner writes to their `data`."""
    state, optimizer = copy.deepcopy(model.state_dict()), torch.optim.SGD(model.parameters(), lr=1)
    for step_index in [100] * step_count + [index]:
        if step_index == index and step_count > 1:
            model.load_state_dict(state)
        for name, parameter in model.named_parameters() if step_index == index else ():
            parameter.data.copy_(state[name])
        optimizer.zero_grad()
        model(step_index).backward()
        optimizer.step()


def train_with_two_optimizers(model, index):
    """The graph needs `rare` after the other optimizer's step."""
    model.zero_grad()
    loss = 0 * model.rare.square().sum() - model.rare[index]
    (-model.common[index]).backward()
    torch.optim.SGD([model.common], lr=1).step()
    loss.backward()
    torch.optim.SGD([model.rare], lr=1).step()


def train_with_toggled_parameter(model, index):
    optimizer = torch.optim.SGD([model.rare], lr=1)
    model.zero_grad()
    loss = 0 * model.rare.square().sum() - model.rare[index]
    model.rare.requires_grad_(False)
    (-model.common[index]).backward()
    torch.optim.SGD([model.common], lr=1).step()
    model.rare.requires_grad_(True)
    loss.backward()
    optimizer.step()


def train_pruned_module(model, index):
    """The parameter has another name during the step."""
    prune.identity(model, "rare")
    train_step(model, index)
    prune.remove(model, "rare")


def train_after_untracked_reload(model, index):
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    start = nn.utils.parameters_to_vector(model.parameters()).detach()
    for step_index in [100, 100, 100, index]:
        if step_index == index:
            nn.utils.vector_to_parameters(start, model.parameters())
        optimizer.zero_grad()
        model(step_index).backward()
        optimizer.step()


def train_teacher(model, index):
    """No optimizer has `rare`, which the program updates after each step."""
    model.rare.requires_grad_(False)
    model.zero_grad()
    model(index).backward()
    torch.optim.SGD([model.common], lr=1).step()
    model.rare.data[index] += 1


@pytest.mark.parametrize(
    "train_round",
    [
        train_masters,
        lambda model, index: train_after_trial_steps(model, index, 1),
        lambda model, index: train_after_trial_steps(model, index, 4),
        train_with_two_optimizers,
        train_teacher,
        train_pruned_module,
        train_after_untracked_reload,
        train_with_toggled_parameter,
    ],
    ids=[
        "masters",
        "meta-step",
        "rate-finder",
        "two-optimizers",
        "teacher",
        "prune",
        "data",
        "toggle",
    ],
)
def test_each_held_round_counts_once(federation, train_round):
    assert run_held_rounds(federation, train_round) == [1, 1, 1, 0]


def test_steps_of_master_weights_are_reported(federation):
    run_held_rounds(federation, train_masters, round_count=2)

    ledger = federation.operator.get_record(federation.fetch_version().number).ledger
    assert {update.step_count for update in ledger.updates} == {2, None}


def test_values_that_are_loaded_after_submit_are_not_offered(federation):
    def load_checkpoint(model):
        model.rare.data[:4] = -3

    assert run_held_rounds(federation, train_step, after_submit=load_checkpoint) == [1, 1, 1, 0]


def test_jobs_whose_step_resembles_their_progress_continue_it(federation):
    site_directory = federation.enroll_site()
    for job_index in range(3):
        model = StepModel()
        for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
            train_step(model, 0)
            training_round.submit(COUNTS)
            break
        if job_index == 2:
            federation.submit_rare_update()
        federation.commit_updates(1 + (job_index == 2))

    assert federation.fetch_values("rare", 2) == [1.5, 0]


def test_rounds_without_an_offer_keep_the_progress(federation):
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model, 0)
    training_round.submit(COUNTS)
    federation.commit_updates()
    training_round = next(loop)
    model.common.data[1] += 1
    training_round.submit({"common": 1})
    federation.commit_updates()
    next(loop).submit(COUNTS)
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("rare", 2) == [0.5, 0]


def test_update_that_follows_a_caught_timeout_is_not_called_refused(
    federation, monkeypatch, caplog
):
    def time_out(*_):
        raise TimeoutError

    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model, 0)
    monkeypatch.setattr(Submission, "wait_until_accepted", time_out)
    with pytest.raises(TimeoutError):
        training_round.submit(COUNTS)
    federation.commit_updates()
    next(loop)
    train_step(model, 1)

    assert model.rare[:3].tolist() == [1, 1, 0]
    assert "refused" not in caplog.text


def test_progress_outlasts_another_sites_buffers(cluster, enroll_site):
    model, counts, name = MultimodalModel(), {"report": 16, "xray": 16}, "encoders.xray.0.weight"
    cluster.close_round(TIMEOUT)
    cluster.operator.change_settings({"modalities.xray.min_contributors": 2}, TIMEOUT)
    loop = join_federation(model, enroll_site(), timeout=TIMEOUT)
    with contextlib.closing(loop), Client(enroll_site()) as client:
        training_round = next(loop)
        train_model(model, make_inputs())
        training_round.submit(counts)
        trained_weight = model.state_dict()[name].clone()
        base, blocks = client.fetch_version(timeout=TIMEOUT), {"encoder.xray": 16}
        base.tensors["encoders.xray.1.running_mean"] += 0.1
        client.submit_update(base, base.tensors, blocks, buffer_only_blocks=blocks)
        cluster.close_round(TIMEOUT)
        revisions = client.fetch_version(timeout=TIMEOUT).block_revisions
        assert revisions["encoder.xray"] > base.block_revisions["encoder.xray"]

        next(loop).submit(counts)

    assert torch.equal(model.state_dict()[name], trained_weight)


@pytest.mark.parametrize("is_continuous", [False, True])
def test_rounding_of_a_16_bit_job_is_not_resumed(federation, is_continuous):
    with Client(federation.enroll_site()) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        base.tensors["rare"][9] = 2 / 3
        client.submit_update(base, base.tensors, {"rare": 1}, timeout=TIMEOUT)
    federation.submit_rare_update()
    federation.commit_updates(2)
    model, site_directory = StepModel().bfloat16(), federation.enroll_site()
    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        train_step(model, 0)
        training_round.submit(COUNTS)
        federation.commit_updates()

    model, expected_values = StepModel(), [1, *federation.fetch_values("rare", 10)[1:]]
    if is_continuous:
        with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT):
            assert model.rare[:10].tolist() == expected_values
    else:
        with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
            next(loop).submit(COUNTS)
            assert model.rare[:10].tolist() == expected_values


def run_rank(rank, directory, site_directory, federation_directory):
    join_process_group(rank, directory)
    mesh = distributed.init_device_mesh("cpu", (2,))
    setups = [
        (distributed.fsdp.fully_shard(StepModel(), mesh=mesh), train_step),
        (nn.parallel.DistributedDataParallel(StepModel()), train_masters),
    ]
    for (model, train_round), path in zip(setups, site_directory, strict=True):
        loop = join_federation(model, path, round_count=2, timeout=TIMEOUT)
        for index, training_round in enumerate(loop):
            train_round(model, index)
            rare = getattr(model, "module", model).rare
            rare = rare.full_tensor() if train_round is train_step else rare
            assert rare[:3].tolist() == [1, index, 0]
            training_round.submit(COUNTS)
            if rank == 0:
                with Operator(federation_directory) as operator:
                    operator.close_round(TIMEOUT)
    distributed.destroy_process_group()


def test_every_rank_gets_the_progress_under_fsdp2_and_with_master_weights(federation, tmp_path):
    site_directories = federation.enroll_site(), federation.enroll_site()
    arguments = tmp_path, site_directories, federation.cluster.federation_directory

    torch.multiprocessing.spawn(run_rank, arguments, nprocs=2)

    assert federation.fetch_values("common", 3) == [2, 2, 0]


def test_rounding_of_a_16_bit_job_is_not_carried_to_another_version(federation):
    def add_to_common(value):
        with Client(federation.enroll_site()) as client:
            base = client.fetch_version(timeout=TIMEOUT)
            base.tensors["common"][9] += value
            client.submit_update(base, base.tensors, {"common": 1}, timeout=TIMEOUT)
        federation.commit_updates()

    add_to_common(1 / 3)
    model, site_directory = StepModel().bfloat16(), federation.enroll_site()
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    with contextlib.suppress(SystemExit), contextlib.closing(loop):
        next(loop)
        train_step(model, 0)
        terminate_and_wait()
    add_to_common(1 / 7)

    expected_values = [0.5, *federation.fetch_values("common", 10)[1:]]
    with join_continuously(model := StepModel(), site_directory, COUNTS, timeout=TIMEOUT):
        assert model.common[:10].tolist() == expected_values


@pytest.mark.parametrize("waits_for_merge", [False, True])
def test_update_with_too_few_examples_keeps_held_progress(federation, waits_for_merge):
    site_directory, counts = federation.enroll_site(), {"rare": 100}
    (site_directory / "policy.toml").write_text("min_example_count = 20")
    for index, example_count in enumerate([32, 8, 32]):
        options = {"steps_per_round": 1, "timeout": TIMEOUT}
        with join_continuously(model := StepModel(), site_directory, counts, **options) as site:
            train_step(model, index)
            site.finish_step(example_count=example_count)
            if index == 1 and waits_for_merge:
                number = federation.cluster.close_round(TIMEOUT)
                wait_until(lambda: site._merger.is_merge_due, TIMEOUT)
                site.finish_step(example_count=0)
                assert site.base_version == number
        if index == 0:
            federation.commit_updates()

    assert model.rare[:3].tolist() == [1, 1, 1]


def test_lbfgs_continues_held_progress_like_uninterrupted_training(federation):
    def build_training():
        model, scales = StepModel(), torch.linspace(1, 30, 4096)
        optimizer = torch.optim.LBFGS([model.rare], lr=0.5, max_iter=3)

        def compute_loss():
            optimizer.zero_grad()
            (loss := (scales * (model.rare - 1).square()).mean()).backward()
            return loss

        return model, lambda: optimizer.step(compute_loss)

    (model, take_step), (reference, take_reference_step) = build_training(), build_training()
    loop = join_federation(model, federation.enroll_site(), round_count=3, timeout=TIMEOUT)
    for training_round in loop:
        for _ in range(2):
            take_step()
            take_reference_step()
        assert torch.equal(model.rare, reference.rare)
        training_round.submit(COUNTS)
        federation.commit_updates()


def test_held_rounds_do_not_raise_the_step_size_of_prodigy(federation):
    model, step_sizes = StepModel(), []
    optimizer, generator = Prodigy([model.rare]), torch.Generator().manual_seed(0)
    targets = torch.randn(model.rare.shape, generator=generator)
    loop = join_federation(model, federation.enroll_site(), round_count=3, timeout=TIMEOUT)
    for training_round in loop:
        for _ in range(15):
            optimizer.zero_grad()
            (model.rare - targets).square().mean().backward()
            optimizer.step()
        step_sizes.append(optimizer.param_groups[0]["d"])
        assert optimizer.state[model.rare]["p0"].abs().max() < 1e-5
        training_round.submit(COUNTS)
        federation.commit_updates()

    assert step_sizes[-1] < 1.2 * step_sizes[0]
