"""Lightning's `ModelPruning` ends the job. See journal/bugs/pruning-mask.md."""

import pytest

from blockfed.torch import ModelMismatchError
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.test_lightning import StepModule, lightning
from tests.torch_adapter.test_lightning_hooks import build_trainer, loader  # noqa: F401


@pytest.mark.xfail(raises=ModelMismatchError, strict=True, reason="docs/known-issues.md")
def test_steps_under_model_pruning_are_submitted(federation, loader):  # noqa: F811
    module, trainer = StepModule(), build_trainer(federation.enroll_site())
    parameters = [(module.network, "common")]
    pruning = lightning.pytorch.callbacks.ModelPruning(
        "l1_unstructured", parameters, amount=1, use_lottery_ticket_hypothesis=False
    )
    trainer.callbacks.append(pruning)
    trainer.fit(module, loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]
