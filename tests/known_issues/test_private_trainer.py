"""What PrivateTrainer refuses. See docs/known-issues.md."""

import pytest
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.site.privacy.policy import PolicyError
from tests.privacy.dp_support import create_trainer, require_privacy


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
    """No modality of a federation shows that the encoder is unused."""
    model = nn.ModuleDict({"xray": nn.Linear(4, 1), "mri": create_encoder()})
    trainer = create_trainer(model, require_privacy(tmp_path), None, lambda x: model.xray(x)[:, 0])

    assert trainer.take_step()
