"""What PrivateTrainer refuses or discards. See docs/known-issues.md."""

import signal

import pytest
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.site.privacy.policy import PolicyError
from tests.privacy.dp_support import create_model, create_trainer, require_privacy


def expect_failure(error_type):
    return pytest.mark.xfail(strict=True, raises=error_type, reason="docs/known-issues.md")


@pytest.mark.parametrize(
    "create_encoder",
    [
        pytest.param(
            lambda: nn.InstanceNorm3d(2, track_running_stats=True),
            marks=expect_failure(PolicyError),
            id="instance_norm",
        ),
        pytest.param(
            lambda: nn.utils.spectral_norm(nn.Linear(4, 4)).requires_grad_(False),
            marks=expect_failure(ConfigurationError),
            id="spectral_norm",
        ),
    ],
)
def test_uncalled_encoder_may_be_in_training_mode(tmp_path, create_encoder):
    model = nn.ModuleDict({"xray": nn.Linear(4, 1), "mri": create_encoder()})
    trainer = create_trainer(model, require_privacy(tmp_path), None, lambda x: model.xray(x)[:, 0])

    assert trainer.take_step()


@expect_failure(pytest.fail.Exception)
def test_error_of_a_handler_installed_in_compute_losses_ends_the_step(tmp_path):
    def raise_error(*_):
        raise RuntimeError("preempted")

    def compute_losses(batch):
        previous_handler = signal.signal(signal.SIGUSR1, raise_error)
        try:
            if pending_signals:
                signal.raise_signal(pending_signals.pop())
            return model(batch)[:, 0]
        finally:
            signal.signal(signal.SIGUSR1, previous_handler)

    model, pending_signals = create_model(), [signal.SIGUSR1]
    # With this sample_rate, the first batch has several patients, and so uses Opacus.
    trainer = create_trainer(
        model, require_privacy(tmp_path), None, compute_losses, sample_rate=0.9
    )

    with pytest.raises(RuntimeError, match="preempted"):
        trainer.take_step()
