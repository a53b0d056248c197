import functools
import json
import math
import random
import sys
from collections import Counter
from contextlib import ExitStack
from subprocess import PIPE, Popen

import numpy as np
import pytest
import torch
from opacus import GradSampleModule
from scipy import stats
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.testing import assert_close

from blockfed.cli.budget import show_budget
from blockfed.errors import ConfigurationError
from blockfed.protocol.budget import PAGE_JOB_COUNT, Charge, Charges, Mechanism
from blockfed.site.privacy.budget import LEDGER_FILE_NAME, BudgetLedger, LedgerRecord
from blockfed.site.privacy.budget_accountant import compute_epsilon, count_steps
from blockfed.site.privacy.policy import PolicyError
from blockfed.torch.dp import PrivateTrainer
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.privacy.dp_random import sample_indexes, sample_noise
from tests.privacy.dp_support import (
    DELTA,
    EPSILON,
    PLANNED_STEP_COUNT,
    count_charged_steps,
    create_model,
    create_trainer,
    require_privacy,
)

EXPECTED_BATCH_SIZE = 10
CHARGING_JOB = """
import sys
from pathlib import Path
from blockfed.protocol.budget import Mechanism
from blockfed.site.privacy.budget import BudgetLedger

ledger, step_count = BudgetLedger(Path(sys.argv[1])), 1
mechanism = Mechanism(noise_multiplier=float(sys.argv[2]), sample_rate=0.1)
print(ledger.charge_step(mechanism), flush=True)
sys.stdin.read()  # until both processes are ready
while ledger.charge_step(mechanism):
    step_count += 1
print(step_count)
"""

pytestmark = pytest.mark.filterwarnings("ignore:Full backward hook")


@pytest.fixture
def directory(tmp_path):
    torch.manual_seed(0)
    return require_privacy(tmp_path)


@pytest.fixture
def without_randomness(monkeypatch):
    monkeypatch.setattr("blockfed.torch.dp.sample_indexes", lambda size, _: list(range(size)))
    monkeypatch.setattr("blockfed.torch.privacy.dp_gradients.sample_noise", torch.zeros)


def measure_gradient_sum(model, trainer):
    before = parameters_to_vector(model.parameters())
    assert trainer.take_step()
    return (before - parameters_to_vector(model.parameters())).detach() * EXPECTED_BATCH_SIZE


def compute_clipped_sum(model, patients, compute_losses):
    total = 0
    for patient in patients:
        loss, parameters = compute_losses(patient[None]).sum(), list(model.parameters())
        gradient = parameters_to_vector(
            torch.autograd.grad(loss, parameters, materialize_grads=True)
        )
        total += gradient / max(1, gradient.norm())
    return total


@pytest.mark.usefixtures("without_randomness")
@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("max_batch_size", [1, 3, 64])
def test_step_sums_jointly_clipped_gradients(directory, is_wrapped, max_batch_size):
    model, patients = create_model(), torch.randn(7, 5, 4)

    def compute_losses(batch):  # with norms on both sides of max_grad_norm
        return model(batch).sum((1, 2)) * batch[:, 0, 0] ** 3

    expected = compute_clipped_sum(model, patients, compute_losses)
    module = GradSampleModule(model) if is_wrapped else model
    trainer = create_trainer(
        module, directory, patients, compute_losses, max_batch_size=max_batch_size
    )

    assert_close(measure_gradient_sum(model, trainer), expected, atol=1e-4, rtol=0)


@pytest.mark.usefixtures("without_randomness")
def test_layer_call_outside_the_loss_leaves_no_gradient_for_the_next_step(directory):
    model, patients = create_model(), torch.randn(7, 4)

    def compute_losses(batch):
        model(batch)
        return model(batch)[:, 0] / 10

    trainer = create_trainer(model, directory, patients, compute_losses)
    for _ in range(2):
        expected = compute_clipped_sum(model, patients, compute_losses)
        assert_close(measure_gradient_sum(model, trainer), expected, atol=1e-4, rtol=0)


@pytest.mark.usefixtures("without_randomness")
@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
def test_one_patient_changes_the_sum_by_at_most_the_clipping_norm(directory, value):
    model, patients = nn.Linear(4, 1), torch.randn(7, 4)
    others = compute_clipped_sum(model, patients[1:], lambda batch: model(batch).square())
    patients[0] = value

    total = measure_gradient_sum(model, create_trainer(model, directory, patients))

    assert (total - others).norm() <= 1.001


def test_empty_sample_is_charged_and_has_the_calibrated_noise(directory):
    model = nn.Linear(1000, 200)
    trainer = create_trainer(model, directory, patients=[], max_grad_norm=3)

    deviation = measure_gradient_sum(model, trainer).std().item()

    assert deviation == pytest.approx(3 * trainer.noise_multiplier, rel=0.02)  # 12 standard errors
    assert count_charged_steps(directory) == 1


def test_noise_is_normal_and_samples_are_poisson():
    assert stats.kstest(sample_noise(200_000).numpy(), "norm").pvalue > 1e-15
    sizes = torch.tensor([len(sample_indexes(100, 0.25)) for _ in range(5000)]).double()
    assert sizes.mean().item() == pytest.approx(25, abs=0.7)  # 11 standard errors
    assert sizes.var().item() == pytest.approx(18.75, abs=4)


def test_equal_seeds_give_different_noise_and_samples(directory):
    sums, samples = [], []
    for _ in range(2):
        torch.manual_seed(0)
        model = create_model()
        sums.append(measure_gradient_sum(model, create_trainer(model, directory, patients=[])))
        samples.append(sample_indexes(1000, 0.5))

    assert not torch.allclose(*sums)
    assert samples[0] != samples[1]


def test_trainer_charges_before_each_step_and_stops_at_the_budget(
    directory, without_randomness, capsys
):
    model, charged_counts = create_model(), []

    def compute_losses(batch):
        charged_counts.append(count_charged_steps(directory))
        return model(batch)[:, 0]

    trainer = create_trainer(model, directory, compute_losses=compute_losses)
    results = [trainer.take_step() for _ in range(PLANNED_STEP_COUNT + 2)]
    show_budget(directory, create=True, as_json=True)

    assert results == [True] * PLANNED_STEP_COUNT + [False] * 2
    assert charged_counts == list(range(1, PLANNED_STEP_COUNT + 1))
    assert EPSILON - 0.01 <= json.loads(capsys.readouterr().out)["spent_epsilon"] <= EPSILON
    assert not create_trainer(model, directory).take_step()


def test_processes_with_different_mechanisms_cannot_overspend(directory):
    with ExitStack() as stack:
        processes = [
            stack.enter_context(
                Popen(
                    [sys.executable, "-c", CHARGING_JOB, directory, noise], stdin=PIPE, stdout=PIPE
                )
            )
            for noise in ("1.3", "1.4")
        ]
        assert [process.stdout.readline() for process in processes] == [b"True\n"] * 2
        for process in processes:
            process.stdin.close()
        step_counts = [int(process.stdout.read()) for process in processes]

    counts = count_steps(BudgetLedger(directory).read_file().charges)
    assert [counts[1.3, 0.1], counts[1.4, 0.1]] == step_counts
    assert compute_epsilon(counts, DELTA) <= EPSILON
    assert compute_epsilon(counts + Counter({(1.3, 0.1): 1}), DELTA) > EPSILON


@pytest.mark.parametrize(
    ("counts", "expected"),  # from PLDAccountant of Google's dp-accounting 0.7.0
    [
        ({(1.132, 0.08): 320}, 7.9836),
        ({(0.8, 0.004): 10000}, 3.5349),
        ({(1.5, 0.05): 200, (3, 0.25): 100}, 4.5818),
    ],
)
def test_epsilon_agrees_with_an_independent_accountant(counts, expected):
    assert expected <= compute_epsilon(Counter(counts), DELTA) <= expected + 0.02


@pytest.mark.parametrize(
    ("sample_rate", "step_count", "delta", "true_epsilon"),  # from an exponentially tilted FFT
    [(0.01, 30_000, 1e-11, 17.8185), (0.01, 30_000, 1e-12, 18.6336), (0.01, 30_000, 1e-10, 16.966)],
)
def test_epsilon_is_an_upper_bound_at_a_small_delta(sample_rate, step_count, delta, true_epsilon):
    epsilon = compute_epsilon(Counter({(1.0, sample_rate): step_count}), delta)

    assert true_epsilon <= epsilon <= 1.1 * true_epsilon


def test_merge_never_lowers_a_charge():
    def build_charges(noise_multiplier, step_count):
        mechanism = Mechanism(noise_multiplier=noise_multiplier, sample_rate=0.1)
        return Charges(jobs={"0" * 16: Charge(mechanism=mechanism, step_count=step_count)})

    assert build_charges(1, 5).merge_charges(build_charges(1, 4)) == build_charges(1, 5)
    assert build_charges(1, 5).merge_charges(build_charges(99, 6)) == build_charges(1, 6)


@pytest.mark.parametrize("content", [None, "", "{}"])
def test_missing_or_damaged_ledger_is_an_error(directory, content):
    trainer, path = create_trainer(create_model(), directory), directory / LEDGER_FILE_NAME
    path.unlink() if content is None else path.write_text(content)

    with pytest.raises(ConfigurationError, match=LEDGER_FILE_NAME):
        trainer.take_step()


@pytest.mark.usefixtures("without_randomness")
@pytest.mark.parametrize(
    ("layer", "message"),
    [
        (nn.BatchNorm1d(5), "batch statistics"),
        (nn.BatchNorm1d(5, track_running_stats=False).eval(), "batch statistics"),
        (nn.InstanceNorm1d(5, track_running_stats=True), "running_mean.* without the noise"),
    ],
)
def test_normalization_statistics_are_refused(directory, layer, message):
    model = nn.Sequential(layer, nn.Linear(4, 1), nn.Flatten())

    with pytest.raises(PolicyError, match=message):
        create_trainer(model, directory, torch.randn(7, 5, 4)).take_step()


@pytest.mark.usefixtures("without_randomness")
@pytest.mark.parametrize("max_batch_size", [1, 64])
def test_records_on_the_first_axis_are_clipped_by_patient(directory, max_batch_size):
    model, patients = create_model(), torch.randn(7, 5, 4)

    def compute_flattened_losses(batch):
        return model(batch.flatten(0, 1)).view(len(batch), -1).sum(1)

    with pytest.raises(ConfigurationError, match="one loss for each patient"):
        create_trainer(model, directory, patients, lambda batch: model(batch).mean()).take_step()
    trainer = create_trainer(
        model, directory, patients, compute_flattened_losses, max_batch_size=max_batch_size
    )
    expected = compute_clipped_sum(model, patients, compute_flattened_losses)
    assert_close(measure_gradient_sum(model, trainer), expected, atol=1e-4, rtol=0)


def call_layer_on_a_subset(model, batch):
    indexes = (batch[:, 0] > 0).nonzero()[:, 0]
    return model(batch).index_add(0, indexes, model(batch[indexes] ** 2))[:, 0]


def call_layer_on_sorted_rows(model, batch):
    order = batch[:, 0].argsort()
    return model[2](model[0](batch[order]).tanh()[order.argsort()])[:, 0]


def use_weight_outside_its_layer(model, batch):
    return model[2](nn.functional.linear(batch, model[0].weight))[:, 0]


def omit_last_call_from_the_loss(model, batch):
    return (model(batch)[:, 0], model(-batch))[0]


def call_layer_in_evaluation_mode(model, batch):
    return model.eval()(batch)[:, 0]


@pytest.mark.usefixtures("without_randomness")
@pytest.mark.parametrize(
    "forward",
    [
        call_layer_on_a_subset,
        call_layer_on_sorted_rows,
        use_weight_outside_its_layer,
        omit_last_call_from_the_loss,
        call_layer_in_evaluation_mode,
    ],
)
def test_each_patient_is_clipped_alone_whatever_the_layer_calls(directory, forward):
    model, patients = create_model(), torch.randn(9, 4)
    patients[0] *= 1e4  # its gradient must not hide an error in the others
    compute_losses = functools.partial(forward, model)
    expected = compute_clipped_sum(model, patients, compute_losses)

    trainer = create_trainer(model, directory, patients, compute_losses)

    assert_close(measure_gradient_sum(model, trainer), expected, atol=1e-4, rtol=0)


@pytest.mark.usefixtures("without_randomness")
def test_layer_that_is_unfrozen_for_a_second_trainer_trains_in_batches(directory):
    model, patients, batch_sizes = create_model(), torch.randn(7, 4), []

    def compute_losses(batch):
        batch_sizes.append(len(batch))
        return model(batch)[:, 0]

    model[0].requires_grad_(False)
    assert create_trainer(model, directory, patients, compute_losses).take_step()
    model[0].requires_grad_(True)
    expected = compute_clipped_sum(model, patients, lambda batch: model(batch)[:, 0])
    trainer = create_trainer(model, directory, patients, compute_losses)

    assert_close(measure_gradient_sum(model, trainer), expected, atol=1e-4, rtol=0)
    assert batch_sizes == [7, 7]


@pytest.mark.usefixtures("without_randomness")
def test_gradient_is_clipped_under_autocast(directory):
    model = nn.Linear(2, 1, bias=False)

    def compute_losses(batch):
        with torch.autocast("cpu", torch.bfloat16):
            return model(batch)[:, 0].float()

    patients = torch.tensor([[0.89453125, 3.890625]] * 2)
    trainer = create_trainer(model, directory, patients, compute_losses)

    assert measure_gradient_sum(model, trainer).norm().item() == pytest.approx(2, abs=1e-4)


def test_optimizer_state_that_is_loaded_after_the_trainer_is_refused(directory):
    model, earlier_model = create_model(), create_model()
    optimizer, earlier_optimizer = (
        torch.optim.SGD(x.parameters(), lr=1, momentum=0.9) for x in (model, earlier_model)
    )
    earlier_model(torch.randn(4)).backward()
    earlier_optimizer.step()
    trainer = PrivateTrainer(
        model, optimizer, [], model, directory, sample_rate=0.25, planned_step_count=12
    )
    assert trainer.take_step()
    optimizer.load_state_dict(optimizer.state_dict())
    assert trainer.take_step()

    optimizer.load_state_dict(earlier_optimizer.state_dict())
    copy_tensors({"bias": torch.zeros(1)}, {"bias": model[2].bias}, model)  # as in a load

    with pytest.raises(PolicyError, match="pass a new optimizer"):
        trainer.take_step()
    assert count_charged_steps(directory) == 2


def test_optimizer_with_momentum_is_refused(directory):
    model = create_model()
    optimizer = torch.optim.Adam(model.parameters())
    model(torch.randn(4)).backward()
    optimizer.step()

    with pytest.raises(PolicyError, match="pass a new optimizer"):
        PrivateTrainer(
            model, optimizer, [], model, directory, sample_rate=0.1, planned_step_count=1
        )


def test_schedule_free_optimizer_can_switch_its_mode_but_hides_no_edit(directory):
    model, patients = create_model(), torch.randn(9, 4)
    optimizer = pytest.importorskip("schedulefree").AdamWScheduleFree(model.parameters())
    options = {"sample_rate": 0.25, "planned_step_count": PLANNED_STEP_COUNT}
    trainer = PrivateTrainer(
        model, optimizer, patients, lambda x: model(x)[:, 0], directory, **options
    )
    for _ in range(3):
        optimizer.train()
        assert trainer.take_step()
        assert trainer.take_step()
        optimizer.eval()

    model[2].bias.data += 1
    with pytest.raises(PolicyError, match="without the noise"):
        optimizer.train()


def test_losses_use_secret_seeds_and_leave_the_global_generators_unchanged(directory):
    model, draws = create_model(), []

    def draw_values():
        return [torch.rand(4).tolist(), np.random.rand(), random.random()]

    def compute_losses(batch):
        draws.append(draw_values())
        return model(batch)[:, 0]

    trainer = create_trainer(
        model, directory, torch.randn(200, 4), compute_losses, max_batch_size=200
    )
    for takes_step in (False, True, True):
        for seed_generator in (torch.manual_seed, np.random.seed, random.seed):
            seed_generator(0)
        assert not takes_step or trainer.take_step()
        draws.append(draw_values())

    assert draws[0] == draws[2] == draws[4]
    assert all(x != y != z != x for x, y, z in zip(draws[0], draws[1], draws[3], strict=True))


@pytest.mark.parametrize(("old", "new"), [('"step_count": 3', '"step_count": 1'), ("{", "[")])
def test_damaged_ledger_refunds_nothing_and_can_be_created_again(directory, old, new):
    trainer, path = create_trainer(create_model(), directory), directory / LEDGER_FILE_NAME
    assert all(trainer.take_step() for _ in range(3))
    path.write_text(path.read_text().replace(old, new))

    with pytest.raises(ConfigurationError, match=r"damaged.*--create"):
        create_trainer(create_model(), directory)
    show_budget(directory, create=True)

    assert len(list(directory.glob("budget.damaged-*"))) == 1
    assert trainer.take_step()
    assert count_charged_steps(directory) == 4  # the running job knows its own steps


def test_trainers_of_one_process_share_a_job_and_survive_a_restore(directory):
    path = directory / LEDGER_FILE_NAME
    trainers = [create_trainer(create_model(), directory) for _ in range(3)]
    assert trainers[0].take_step()
    backup = path.read_bytes()
    assert all(trainer.take_step() for trainer in trainers)

    path.write_bytes(backup)
    assert trainers[0].take_step()

    [charge] = BudgetLedger(directory).read_file().charges.jobs.values()
    assert charge.step_count == 5


def test_trainer_steps_after_a_full_page_of_jobs(directory):
    charge = Charge(mechanism=Mechanism(noise_multiplier=20, sample_rate=0.01), step_count=1)
    charges = Charges(jobs={f"{index:016x}": charge for index in range(PAGE_JOB_COUNT)})
    (directory / LEDGER_FILE_NAME).write_text(LedgerRecord(charges=charges).model_dump_json())

    assert create_trainer(create_model(), directory).take_step()
