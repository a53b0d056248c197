import itertools

import pytest

from blockfed.aggregation.evaluation_means import find_outlier_sites, summarize_reports
from blockfed.model.evaluation import EvaluationReport


@pytest.mark.parametrize(
    ("honest_counts", "inflated_counts"),
    [
        ([1000], [10**12]),
        ([1000, 900, 1100], [10**9 + 1]),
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


@pytest.mark.parametrize(
    ("count", "weight"), [(4000, 4000), (5000, 4000), (50_000, 4000), (10**9, 4000)]
)
def test_report_of_a_large_site_counts_with_a_limited_weight(count, weight):
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=n, metrics={"auc": value})
        for i, (n, value) in enumerate([(20, 0.9), (20, 0.9), (20, 0.9), (count, 0.6)])
    ]

    summary = summarize_reports(reports, 200)["auc"]

    assert (summary.site_count, summary.example_count) == (4, 60 + weight)
    assert summary.mean == pytest.approx(0.604, abs=1e-3)
    assert summary.lowest.site == "3"
    assert summary.format_omissions() == ("'3' with a limited weight" if weight < count else "")


def test_omitted_reports_are_counted():
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=count, metrics={"auc": 0.5})
        for i, count in enumerate([20, 20, 20, 10**10])
    ]

    assert summarize_reports(reports, 200)["auc"].omitted_site_count == 1


@pytest.mark.parametrize(
    ("name", "values", "outliers"),
    [
        ("accuracy", [0.6, 0.9, 0], [80]),
        ("accuracy", [0.6, 0.9], [5, 80]),
        ("accuracy", [60, 90, 0, 0.8], [850]),
        ("volume_loss_auc", [0.8, 0.8], [80]),
        ("accuracy", [0.001, 0.002, 1.0000001], []),
        ("bleu", [0.5, 3, 4], []),
        ("psnr", [0.5, 30, 40], []),
        ("mae", [2, 3, 2500], []),
        ("hd95", [2.5, 2.6, 2.7, 80], []),
        ("mae", [0, 0, 3], []),
        ("error", [0.001, 0.002, 0.5], []),
        ("loss", [0.1, 0.1, 500], []),
    ],
)
def test_only_impossible_values_are_outliers(name, values, outliers):
    values_by_site = {str(index): value for index, value in enumerate(values + outliers)}

    sites = find_outlier_sites(name, values_by_site)

    assert sorted(values_by_site[site] for site in sites) == outliers


@pytest.mark.parametrize("values", [[0.72, 0.725, 0.79, 0.78], [1.7976931348623157e308] * 4])
def test_mean_does_not_depend_on_the_order_of_the_reports(values):
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=100 + i, metrics={"x": value})
        for i, value in enumerate(values)
    ]

    (mean,) = {summarize_reports(p, 200)["x"].mean for p in itertools.permutations(reports)}

    assert min(values) <= mean <= max(values)
