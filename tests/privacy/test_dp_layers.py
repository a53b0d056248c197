"""PrivateTrainer trains ordinary layers, and refuses the others before it charges a step."""

import copy
import functools
import signal

import pytest
import torch
from opacus import GradSampleModule
from opacus.layers import DPLSTM
from torch import nn
from torch.nn.utils import parameters_to_vector
from torch.testing import assert_close

from blockfed.errors import ConfigurationError
from blockfed.site.privacy.policy import PolicyError
from tests.privacy.dp_support import (
    EXAMPLE_COUNTS,
    SAMPLE_RATE,
    count_charged_steps,
    create_model,
    create_trainer,
    require_privacy,
)

pytestmark = pytest.mark.filterwarnings(
    "ignore:Full backward hook", "ignore:.*weight_norm. is deprecated"
)


class InPlaceResidual(nn.Conv1d):
    def forward(self, signals):
        return super().forward(signals).add_(signals)


class Residual(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Conv1d(8, 8, 1)

    def forward(self, signals):
        features = self.layer(signals)
        features += signals
        return features


ENCODERS = {
    "inplace_relu": lambda: nn.Sequential(
        nn.Conv1d(8, 8, 1), nn.GroupNorm(2, 8), nn.ReLU(inplace=True)
    ),
    "inplace_residual": Residual,
    "layer_subclass": lambda: InPlaceResidual(8, 8, 1),
    "lstm": lambda: nn.LSTM(8, 8, batch_first=True),
    "gru": lambda: nn.GRU(8, 8, 2, batch_first=True),
    "opacus_lstm": lambda: DPLSTM(8, 8, batch_first=True),
    "transformer": lambda: nn.TransformerEncoderLayer(8, 2, 16, dropout=0, batch_first=True),
    "weight_norm": lambda: nn.utils.weight_norm(nn.Conv1d(8, 8, 1)),
}


class Network(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.encoder, self.head = ENCODERS[kind](), nn.Linear(8, 1)

    def forward(self, signals):
        features = self.encoder(signals)
        features = features[0] if isinstance(features, tuple) else features
        return self.head(features.mean(1))[:, 0] * signals[:, 0, 0]


@pytest.fixture
def directory(tmp_path, monkeypatch):
    torch.manual_seed(0)
    monkeypatch.setattr("blockfed.torch.dp.sample_indexes", lambda size, _: list(range(size)))
    monkeypatch.setattr("blockfed.torch.privacy.dp_gradients.sample_noise", torch.zeros)
    return require_privacy(tmp_path)


def take_reference_step(model, patients):
    """Clip and sum the gradients of one patient at a time, without Opacus."""
    parameters, total = list(model.parameters()), 0
    for patient in patients:
        gradient = parameters_to_vector(torch.autograd.grad(model(patient[None]), parameters))
        total += gradient / max(1, gradient.norm())
    step = total / (SAMPLE_RATE * max(EXAMPLE_COUNTS.values()))
    nn.utils.vector_to_parameters(parameters_to_vector(parameters) - step, parameters)


@pytest.mark.parametrize(
    ("kind", "is_wrapped"), [*((kind, False) for kind in ENCODERS), ("inplace_relu", True)]
)
def test_steps_equal_those_of_one_patient_at_a_time(directory, kind, is_wrapped):
    model, reference, patients = Network(kind), Network(kind), torch.randn(7, 8, 8)
    reference.load_state_dict(model.state_dict())
    module = GradSampleModule(model) if is_wrapped else model
    trainer = create_trainer(module, directory, patients, module, max_batch_size=3)

    for _ in range(2):
        assert trainer.take_step()
        take_reference_step(reference, patients)
        assert_close(model.state_dict(), reference.state_dict(), atol=1e-5, rtol=0)
    assert count_charged_steps(directory) == 2


def test_forward_pass_outside_a_step_is_unchanged(directory):
    model, patients = Network("inplace_relu"), torch.randn(7, 8, 8)
    reference = copy.deepcopy(model)

    create_trainer(model, directory, patients, model)

    assert torch.equal(model(patients), reference(patients))


@pytest.mark.parametrize(
    ("create_layer", "error", "remedy"),
    [
        (functools.partial(nn.BatchNorm1d, 4), PolicyError, "GroupNorm"),
        (
            functools.partial(nn.InstanceNorm1d, 4, track_running_stats=True),
            PolicyError,
            "track_running_stats=False",
        ),
        (functools.partial(nn.Embedding, 4, 4, max_norm=1), PolicyError, "max_norm=None"),
        (lambda: nn.utils.spectral_norm(nn.Linear(4, 4)), ConfigurationError, "freeze"),
    ],
)
def test_unsupported_layer_is_named_before_any_charge(directory, create_layer, error, remedy):
    model = nn.ModuleDict({"unsupported": create_layer(), "head": nn.Linear(4, 1)})

    with pytest.raises(error, match=f"unsupported.*{remedy}"):
        create_trainer(model, directory).take_step()
    assert count_charged_steps(directory) == 0


def test_step_that_fails_on_a_patient_stays_charged(directory):
    model, patients = create_model(), torch.randn(7, 4)
    patients[5] = 9

    def compute_losses(batch):
        if (batch == 9).any():
            raise KeyError("invalid record")
        return model(batch)[:, 0]

    initial = copy.deepcopy(model.state_dict())
    with pytest.raises(KeyError, match="invalid record"):
        create_trainer(model, directory, patients, compute_losses).take_step()

    assert count_charged_steps(directory) == 1
    assert_close(model.state_dict(), initial, atol=0, rtol=0)


def test_retry_after_a_change_without_noise_is_not_charged(directory):
    model = create_model()
    trainer = create_trainer(model, directory)
    model[0].bias.data += 1

    for _ in range(3):
        with pytest.raises(PolicyError, match="without the noise"):
            trainer.take_step()
    assert count_charged_steps(directory) <= 1


@pytest.mark.parametrize("error_type", [Exception, TimeoutError, RuntimeError])
@pytest.mark.parametrize("phase", ["forward", "backward"])
def test_exception_of_a_signal_handler_ends_the_step(directory, caplog, error_type, phase):
    def raise_error(message, number, frame):
        signal.signal(number, signal.SIG_IGN)
        raise error_type(message)

    def compute_losses(batch):
        losses = model(batch)[:, 0]
        if phase == "forward":
            signal.raise_signal(signal.SIGUSR1)
        losses.register_hook(lambda _: signal.raise_signal(signal.SIGUSR1))
        return losses

    trainer = create_trainer(model := create_model(), directory, None, compute_losses)
    previous_handler = signal.signal(signal.SIGUSR1, functools.partial(raise_error, "preempted"))
    try:
        with pytest.raises(error_type, match="preempted"):
            trainer.take_step()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert "one patient at a time" not in caplog.text


class Alarm:
    def raise_error(self, number, frame):
        raise RuntimeError("preempted")


def raise_with_varargs(*_):
    raise ValueError("preempted")


def raise_without_arguments(number, frame):
    del number, frame
    raise RuntimeError("preempted")


@pytest.mark.parametrize(
    ("handler", "is_removed"),
    [(Alarm().raise_error, True), (raise_with_varargs, True), (raise_without_arguments, False)],
)
def test_error_of_a_handler_installed_in_compute_losses_ends_the_step(
    directory, caplog, handler, is_removed
):
    def compute_losses(batch):
        signal.signal(signal.SIGUSR1, handler)
        try:
            if len(batch) > 1:  # not in the fallback
                signal.raise_signal(signal.SIGUSR1)
            return model(batch)[:, 0]
        finally:
            if is_removed:
                signal.signal(signal.SIGUSR1, previous_handler)

    trainer = create_trainer(model := create_model(), directory, None, compute_losses)
    previous_handler = signal.getsignal(signal.SIGUSR1)
    try:
        with pytest.raises((RuntimeError, ValueError), match="preempted"):
            trainer.take_step()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert "one patient at a time" not in caplog.text


def test_wrapped_submodule_keeps_no_patient_gradients(directory):
    model = nn.Sequential(GradSampleModule(nn.Linear(4, 8)), nn.Linear(8, 1))
    trainer = create_trainer(model, directory)

    for _ in range(2):
        assert trainer.take_step()
        assert all(parameter.grad_sample is None for parameter in model.parameters())


@pytest.mark.parametrize(
    "create_layer",
    [
        lambda: nn.utils.spectral_norm(nn.Linear(4, 4)),
        lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4)),
        lambda: nn.InstanceNorm1d(2, track_running_stats=True),
    ],
    ids=["spectral_hook", "spectral_parametrization", "instance_norm"],
)
def test_frozen_layer_with_changing_buffers_needs_evaluation_mode(directory, create_layer):
    layer = create_layer().requires_grad_(False)
    model = nn.Sequential(layer, nn.Flatten(), nn.Linear(8, 1))
    patients = torch.randn(7, 2, 4)

    with pytest.raises((ConfigurationError, PolicyError), match=r"call eval\(\)"):
        create_trainer(model, directory, patients).take_step()
    assert count_charged_steps(directory) == 0

    layer.eval()
    assert create_trainer(model, directory, patients).take_step()


def test_instance_norm_may_enter_evaluation_mode_after_the_trainer_is_created(directory):
    layer = nn.InstanceNorm1d(2, track_running_stats=True)
    model = nn.Sequential(layer, nn.Flatten(), nn.Linear(8, 1))
    trainer = create_trainer(model, directory, torch.randn(7, 2, 4))

    layer.eval()  # as a loop does for model.frozen_statistics

    assert trainer.take_step()


def apply_swish(inputs):
    return inputs * inputs.sigmoid()


class ScriptedScale(nn.Module):
    def __init__(self):
        super().__init__()
        self.gain, self.activation = nn.Parameter(torch.ones(4)), torch.jit.script(apply_swish)

    def forward(self, inputs):
        return self.activation(inputs * self.gain)


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_layer_with_a_script_function_trains_without_opacus(directory, caplog):
    model = nn.Sequential(ScriptedScale(), nn.Linear(4, 1))

    assert create_trainer(model, directory, torch.randn(7, 4)).take_step()
    assert "Opacus cannot prepare a layer (PickleError)" in caplog.text
