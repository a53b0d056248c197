import itertools

import pytest

from blockfed.aggregation.evaluation_means import summarize_reports
from blockfed.model.evaluation import EvaluationReport


@pytest.mark.parametrize(
    ("honest_counts", "inflated_counts"),
    [
        ([1000], [10**12]),
        ([1000, 900, 1100], [10**6]),
        ([1000, 900, 1100], [10**12, 10**11]),
        ([7000, 1000, 1000, 1000], []),
        ([1, 1, 2000], []),
        ([10**12], []),
    ],
)
def test_only_inflated_counts_are_left_out_in_any_order(honest_counts, inflated_counts):
    samples = [(count, 0.5) for count in honest_counts] + [(count, 1) for count in inflated_counts]
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=count, metrics={"auc": value})
        for i, (count, value) in enumerate(samples)
    ]
    for permutation in itertools.permutations(reports):
        summary = summarize_reports(permutation, 200)["auc"]
        assert summary.mean == pytest.approx(0.5)
        assert (summary.example_count, summary.site_count) == (
            sum(honest_counts),
            len(honest_counts),
        )
