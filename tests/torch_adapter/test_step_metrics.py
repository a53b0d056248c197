"""A continuous loop sends no metric of a step with fewer examples than the policy permits."""

import pytest
import torch

from blockfed.torch import join_continuously
from blockfed.torch.loops.step_metrics import StepMetrics
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_count_keys import SCHEMA


@pytest.mark.parametrize(("example_count", "is_sent"), [(20, True), (1, False), (None, False)])
def test_metric_of_a_small_step_is_not_sent(federation, example_count, is_sent):
    model, directory = StepModel(), federation.enroll_site()
    (directory / "policy.toml").write_text("min_example_count = 20")
    with join_continuously(model, directory, {"rare": 100}, timeout=TIMEOUT) as site:
        train_step(model, 0)
        site.finish_step(example_count=40)
        site.record_metrics({"logged_loss": 2.0})  # of one micro-batch, or of a validation
        site.finish_step({"loss": 1.0}, example_count=example_count)

    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates
    assert update.metrics == ({"loss": 1.0} if is_sent else {})


def test_metric_that_names_a_modality_has_its_count():
    metrics = StepMetrics()
    metrics.record_values({"loss": 1, "pathology_loss": 2}, {"report": 30, "pathology": 1}, 30)

    assert metrics.select_values(SCHEMA, min_example_count=20) == {"loss": 1}


def test_metric_outlasts_a_write_to_its_tensor():
    metrics, output = StepMetrics(), torch.tensor(1.0)
    metrics.record_values({"loss": output}, {})
    output.zero_()  # as the next replay of a CUDA graph does

    assert metrics.select_values(SCHEMA, min_example_count=1) == {"loss": 1}
