"""`report_scores` in both loops."""

import pytest
import torch

from blockfed.errors import BlockfedError
from blockfed.torch import join_continuously, join_federation
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel

SCORES = torch.linspace(0, 1, 88, requires_grad=True).bfloat16()[:, None]
LABELS = torch.arange(88) >= 44


def find_result(federation, number, finding):
    results = federation.operator.get_pooled_results(number, timeout=TIMEOUT)
    return next((result for result in results if result.finding == finding), None)


def test_round_reports_scores_and_logs_a_second_report(federation, caplog):
    for training_round in join_federation(StepModel(), federation.enroll_site(), round_count=1):
        training_round.report_scores("round", SCORES, LABELS)
        training_round.report_scores("round", 1 - SCORES, LABELS)
        with pytest.raises(BlockfedError, match="outside 0 to 1"):
            training_round.report_scores("logits", SCORES * 2, LABELS)
        break

    assert find_result(federation, training_round.base_version, "round").estimate.auc > 0.95
    assert "the new ones were not sent" in caplog.text


def test_continuous_site_reports_scores_only_in_on_version(federation):
    def report_scores(site):
        site.report_scores("continuous", SCORES, LABELS)

    directory = federation.enroll_site()
    with join_continuously(StepModel(), directory, COUNTS, on_version=report_scores) as site:
        wait_until(lambda: find_result(federation, site.base_version, "continuous"), TIMEOUT)
        with pytest.raises(BlockfedError, match="call report_scores in the on_version"):
            report_scores(site)
