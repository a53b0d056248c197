"""Small errors that remain after a fix. See docs/known-issues.md."""

import numpy as np
import pytest
from torch.testing import assert_close

from blockfed.aggregation.evaluation_means import summarize_reports
from blockfed.model.evaluation import EvaluationReport
from blockfed.operator.evaluations import EvaluationTable
from blockfed.site.updates.rounding import round_base
from blockfed.torch.boundaries.storage import PrivateStore
from tests.torch_adapter.models import copy_state
from tests.torch_adapter.test_shared_site_directory import Process

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_float32_step_onto_the_16_bit_cast_is_training():
    base = np.full(1000, 1.001, np.float32)
    trained = base.astype(np.float16).astype(np.float32)

    np.testing.assert_array_equal(round_base(base, trained), base)


def test_evaluation_with_a_very_large_count_enters_the_mean():
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=count, metrics={"auc": 0.5})
        for i, count in enumerate([20, 20, 20, 50_000])
    ]

    assert summarize_reports(reports, 200)["auc"].site_count == 4


def test_private_training_between_two_jobs_is_kept(tmp_path):
    process = Process(tmp_path)
    process.train_weight()
    process.save_tensors(is_submitted=True)
    expected_state = process.train_weight()

    PrivateStore(tmp_path).restore_tensors(process.tensors)

    assert_close(copy_state(process.model), expected_state)


def test_best_version_of_another_metric_than_the_stopping_one_ignores_an_absent_site():
    summaries = {}
    for number, values in enumerate([(80, 80, 80, 40), (81, 81, 81), (82, 82, 82, 42)]):
        reports = [
            EvaluationReport(
                site=str(i), version_number=number, example_count=9, metrics={"acc": x}
            )
            for i, x in enumerate(values)
        ]
        summaries[number] = summarize_reports(reports, 200)

    assert EvaluationTable(summaries, frozenset(summaries)).find_best_version("acc") == 2
