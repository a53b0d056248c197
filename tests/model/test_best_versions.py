import pytest

from blockfed.model.best_versions import select_best_versions
from blockfed.model.evaluation import MetricSummary


def build_summaries(means_by_name, site_counts=(10, 10, 10, 10)):
    return {
        number: {
            name: MetricSummary(mean=means[number], example_count=1, site_count=site_count)
            for name, means in means_by_name.items()
        }
        for number, site_count in enumerate(site_counts)
    }


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        *[(name, {2}) for name in ("AUC", "xray_auc", "val/Dice", "macro-f1")],
        *[(name, {1}) for name in ("loss", "dice_loss", "pathology RMSE")],
        *[(name, {1, 2}) for name in ("concordance", "neg_log_loss", "1-auc", "auc_gap", "精度")],
    ],
)
def test_direction_follows_the_name_and_an_ambiguous_name_keeps_both_extremes(name, expected):
    assert select_best_versions(build_summaries({name: [2, 1, 3, 3]}), {name}, 16) == expected


def test_mean_of_few_sites_does_not_displace_that_of_many():
    summaries = build_summaries({"auc": [0.7, 0.9, 0.99, 0.8]}, site_counts=[400, 380, 1, 400])

    assert select_best_versions(summaries, {"auc"}, 16) == {1, 2}
    assert select_best_versions(summaries, {"auc"}, 1) == {1}


def test_limit_prefers_current_metrics_with_a_known_direction():
    means = {"a_auc": [1, 0, 0, 0], "b": [0, 0, 1, -1], "c_auc": [0, 1, 0, 0]}
    summaries, current_names = build_summaries(means), {"b", "c_auc"}

    selections = [select_best_versions(summaries, current_names, count) for count in (0, 1, 3, 4)]

    assert selections == [set(), {1}, {1, 2, 3}, {0, 1, 2, 3}]
