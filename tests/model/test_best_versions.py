import json
import random

import pytest

from blockfed.aggregation.evaluation_means import summarize_reports
from blockfed.model.best_versions import (
    compute_regressions,
    resolve_sign,
    select_best_versions,
    select_comparable,
    select_retained_versions,
)
from blockfed.model.config import StoppingConfig
from blockfed.model.evaluation import EvaluationReport, MetricSummary
from blockfed.operator.evaluations import EvaluationTable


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


@pytest.mark.parametrize(
    ("site_counts", "expected"),
    [([14, 14, 12, 7], {14, 12}), ([14] + [1] * 30, {14}), ([14] + [4] * 32, {14, 4})],
)
def test_comparable_versions_have_the_typical_site_count(site_counts, expected):
    series = {number: MetricSummary(site_count=count) for number, count in enumerate(site_counts)}

    assert {summary.site_count for summary in select_comparable(series).values()} == expected


@pytest.mark.parametrize(
    ("means", "example_count", "expected"),
    [
        ({"auc": [0.8, 0.7, 0.8, 0.77, 0.77]}, 10_000, {"auc": 2}),
        ({"auc": [0.8, 0.7, 0.8, 0.77, 0.77]}, 100, {"auc": 0}),  # the standard error is 0.04
        ({"auc": [0.6, 0.7, 0.8], "loss": [1, 2, 3]}, 100, {"auc": 0}),
        ({"unknown": [1, 2, 3], "loss": [1, 2, 3]}, 100, {"loss": 2}),
    ],
)
def test_regressions_count_significantly_worse_versions(means, example_count, expected):
    recent = {}
    for name, values in means.items():
        for number, mean in enumerate(values):
            recent.setdefault(number, {})[name] = MetricSummary().add_values(
                [(mean, example_count)]
            )

    regressions = compute_regressions({}, recent)

    assert {name: value.version_count for name, value in regressions.items()} == expected


@pytest.mark.parametrize("max_count", [1, 16])
def test_retention_keeps_the_selected_version_while_the_typical_site_count_changes(max_count):
    """Version 1 is the best of the comparable ones, although one site rates version 0 higher."""
    samples = [(0.95, 1), (0.9, 2), *[(0.7, 2)] * 30, *[(0.8, 2), (0.8, 2), (0.8, 4)] * 11]
    means, site_counts = zip(*samples, strict=True)
    summaries = build_summaries({"auc": means}, site_counts)

    assert 1 in select_retained_versions(summaries, summaries, range(32, 65), 64, max_count)


def test_retention_keeps_the_best_final_version_of_each_site_count():
    summaries = build_summaries({"auc": [0.95, 0.9, 0.85, 0.8, 0.7]}, [1, 2, 2, 3, 4])

    assert select_retained_versions(summaries, summaries, (), 100, 16) == {0, 1, 3, 4}


def build_series(*samples):
    return {
        number: MetricSummary(mean=mean, site_count=site_count, example_count=example_count)
        for number, (mean, site_count, example_count) in enumerate(samples)
    }


@pytest.mark.parametrize("complete_count", [1, 5, 32])
def test_version_without_the_largest_site_is_neither_comparable_nor_displaces(complete_count):
    series = build_series((0.89, 3, 600), (0.76, 4, 2600), *[(0.75, 4, 2600)] * complete_count)
    summaries = {number: {"auc": summary} for number, summary in series.items()}

    assert series.keys() - select_comparable(series).keys() == {0}
    assert select_retained_versions(summaries, summaries, (), 100, 1) == {1}


def test_large_site_that_evaluated_once_does_not_exclude_the_other_versions():
    series = build_series((0.5, 4, 20_600), *[(0.8, 3, 600)] * 32)

    assert select_comparable(series) == series


def test_retention_keeps_the_best_version_of_each_example_count():
    series = build_series((0.9, 4, 600), (0.8, 4, 2600), *[(0.7, 4, 600)] * 32)
    summaries = {number: {"auc": summary} for number, summary in series.items()}

    assert select_retained_versions(summaries, summaries, (), 100, 16) == {0, 1}


@pytest.mark.parametrize(
    ("name", "direction", "expected"),
    [("mean_auc", None, 20), ("mean_auc", "min", 21), ("val_loss", None, 21)],
)
def test_stopping_metric_has_the_first_slot(name, direction, expected):
    means = {f"finding{i:02}_auc": [float(n == i) for n in range(22)] for i in range(20)}
    summaries = build_summaries(means | {name: [0.5] * 20 + [0.9, 0.1]}, [10] * 22)
    stopping = StoppingConfig(metric=name, direction=direction, max_rounds_without_improvement=50)

    assert select_retained_versions(summaries, summaries, (), 100, 1, stopping) == {expected}
    table = EvaluationTable(summaries, frozenset(summaries), stopping=stopping)
    assert table.find_best_version(name) == expected
    assert [row.version_number for row in table.list_rows(name) if row.is_best] == [expected]


@pytest.mark.parametrize("name", ["graft_loss_auc", "finding_1_auc", "top_1_accuracy"])
def test_last_word_decides_the_kind_of_a_metric(name):
    assert resolve_sign(name, None) == 1


@pytest.mark.parametrize("name", ["top1-acc", "Top1-Accuracy", "1yr_auc", "rouge1-f1", "T1 - dice"])
def test_stopping_metric_that_release_040_stored_without_direction_decodes(name):
    stored = json.dumps({"metric": name, "max_rounds_without_improvement": 3})

    assert resolve_sign(name, None, StoppingConfig.model_validate_json(stored)) == 1


@pytest.mark.parametrize(
    ("values_by_version", "expected"),
    [
        pytest.param([[80, 80, 80, 40], [81, 81, 81], [82, 82, 82, 42]], 2, id="worst_absent"),
        pytest.param([[60, 60, 60, 90], [61, 61, 61], [62, 62, 62]], 2, id="best_absent"),
        pytest.param([[80, 80, 80, 40], [83, 83, 83], [82, 82, 82, 44]], 1, id="worse"),
        pytest.param([[70, 70, 70, 70], [80, 80, 80], [81, 81, 81, 10]], 1, id="failure"),
        pytest.param([[80, 80, 80], [81, 81, 81, 40], [81, 81, 81, 40]], 1, id="new_site"),
        pytest.param([[88, 88, 88, 53], [90, 90, 90, 55], [86, 86, 86]], 1, id="earlier_peak"),
        pytest.param([[60, 60, 60, 80], [70, 70, 70], [69, 69, 69, 94]], 1, id="absent_at_peak"),
        pytest.param([[70, 70, 70, 70], [71, 71, 71, 10], [72, 72, 72]], 2, id="left_at_failure"),
        pytest.param([[70] * 4, [71, 71, 71, 10], [72] * 3, [73] * 3], 3, id="left_after_failure"),
        pytest.param(
            [[70] * 4, [71, 71, 71, 10], [72] * 3, [73] * 3, [74, 74, 74, 10]],
            0,
            id="returned_with_failure",
        ),
        pytest.param(
            [[70] * 4, [71, 71, 71, 10], [72] * 3, [74] * 3, [73] * 4], 3, id="returned_repaired"
        ),
        pytest.param([[70] * 4, [71, 71, 71, 10], [72] * 3, [73, 73, 73, 10]], 0, id="one_absence"),
        pytest.param([[71] * 3, [70, 70, 70, 90], [72, 72, 72, 10]], 0, id="new_site_fails"),
        pytest.param([[80, 80, 80, 40], [79] * 3, [60, 60, 60, 90]], 0, id="later_gain"),
        pytest.param(
            [[70] * 4, [71] * 3, [72, 72, 72, 10], [73] * 3, [74, 74, 74, 10]], 1, id="two_absences"
        ),
        pytest.param(
            [[75, 75, 75, 90], [75.1] * 3, [75.2, 75.2, 75.2, 55]], 0, id="absent_at_failure"
        ),
        pytest.param(
            [[70, 70, 70, 90], [71, 71, 71, 10], [74] * 3, [73, 73, 73, 93]],
            2,
            id="strong_site_repaired",
        ),
        pytest.param(
            [[70] * 3, [60, 60, 60, 50], [69, 69, 69, 90], [71, 71, 71, 80]], 2, id="cycle"
        ),
        pytest.param([[70] * 4, [70] * 3, [70] * 4], 0, id="equal"),
        pytest.param([[-1.7e308] * 4, [1.7e308] * 3, [1e308] * 4], 1, id="overflow"),
    ],
)
def test_versions_are_compared_at_the_same_sites(values_by_version, expected):
    check_best_version(summarize_values(values_by_version, [9] * 4), expected)


def summarize_values(values_by_version, example_counts):
    """Each version has a value for each site, or None if that site is absent."""
    summaries = {}
    for number, values in enumerate(values_by_version):
        reports = [
            EvaluationReport(
                site=str(i),
                version_number=number,
                example_count=example_counts[i],
                metrics={"acc": x},
            )
            for i, x in enumerate(values)
            if x is not None
        ]
        summaries[number] = summarize_reports(reports, 200)
    return summaries


def check_best_version(summaries, expected):
    assert EvaluationTable(summaries, frozenset(summaries)).find_best_version("acc") == expected
    assert expected in select_retained_versions(summaries, summaries, (), 100, 1)


def test_improving_version_is_the_best_after_a_large_site_leaves():
    values = [[60 + 3 * n] * (5 if n <= 2 else 4) for n in range(7)]

    check_best_version(summarize_values(values, [200] * 4 + [900]), 6)


def test_worse_version_is_not_the_best_after_a_large_weak_site_leaves():
    values = [90 - 2 * abs(n - 2) for n in range(7)]
    values = [[x] * 4 + [x - 20] * (n <= 3) for n, x in enumerate(values)]

    check_best_version(summarize_values(values, [200] * 4 + [900]), 2)


def test_weak_site_that_joins_is_no_regression():
    values = [[80] * 4 + [50] * (n >= 2) for n in range(9)]

    regression = compute_regressions({}, summarize_values(values, [200] * 5))["acc"]

    assert (regression.best_version, regression.version_count) == (0, 0)


@pytest.mark.parametrize("peak_number", [5, 11, 30])
@pytest.mark.parametrize("version_count", [12, 31])
def test_best_version_follows_the_sites_after_a_large_site_joins(peak_number, version_count):
    values = [80 - abs(n - peak_number) / 2 for n in range(version_count)]
    values = [[x] * 4 + [x - 15] * (n >= 8) for n, x in enumerate(values)]

    expected = min(peak_number, version_count - 1)
    check_best_version(summarize_values(values, [200] * 4 + [900]), expected)


def test_only_versions_without_a_common_site_are_compared_by_their_means():
    values = [[60, 60, 60, 90, None, None, None], [None, None, None, 89, 80, 80, 80]]
    check_best_version(summarize_values(values, [9] * 7), 0)

    values[1][3] = None
    check_best_version(summarize_values(values, [9] * 7), 1)


def test_larger_validation_set_of_a_weak_site_does_not_hide_an_improvement():
    values = [[85, 85, 85, 70], [86, 86, 86, 71]]
    summaries = summarize_values(values, [200] * 4)
    summaries[1] = summarize_values(values, [200, 200, 200, 400])[1]

    check_best_version(summaries, 1)


def test_deleted_versions_do_not_hide_the_failure_of_an_absent_site():
    values = [[75 + n / 50] * 3 + [None if n == 10 else 90 if n <= 5 else 55] for n in range(43)]
    summaries = summarize_values(values, [9] * 4)

    check_best_version({n: x for n, x in summaries.items() if n == 5 or n >= 10}, 5)


def test_retention_keeps_what_best_selects_under_random_attendance():
    """Comparisons at the common sites are not transitive, so a subset can have another optimum."""
    generator, sites = random.Random(0), range(6)
    stopping = StoppingConfig(metric="acc", max_rounds_without_improvement=50)
    for _ in range(200):
        values = [
            [
                generator.uniform(50, 90) if i < 2 or generator.random() < 0.7 else None
                for i in sites
            ]
            for _ in range(10)
        ]
        summaries = summarize_values(values, [generator.choice([100, 900]) for _ in sites])
        expected = EvaluationTable(summaries, frozenset(summaries)).find_best_version("acc")

        retained = select_retained_versions(summaries, summaries, (), 9, 1, stopping)

        assert EvaluationTable(summaries, frozenset(retained)).find_best_version("acc") == expected


@pytest.mark.parametrize("max_count", [1, 16])
def test_retention_keeps_the_best_mean_whatever_the_sites_show(max_count):
    """The last site skips version 5, and then fails."""
    values = [[70 + min(n, 5) + max(n - 5, 0) / 50] * 3 for n in range(46)]
    values = [[*x, x[0] if n < 5 else None if n == 5 else 55] for n, x in enumerate(values)]
    summaries = {n: x for n, x in summarize_values(values, [9] * 4).items() if n >= 5}

    assert 5 in select_retained_versions(summaries, summaries, (), 100, max_count)


def test_failed_version_does_not_replace_a_skipped_one_as_retention_deletes_others():
    values = [[70 + min(n, 5) + max(n - 5, 0) / 50] * 3 for n in range(46)]
    values = [[*x, x[0] if n < 5 else None if n == 5 else 55] for n, x in enumerate(values)]
    summaries, numbers = summarize_values(values, [9] * 4), set()
    for latest_number in summaries:
        compared = {n: summaries[n] for n in (*numbers, latest_number)}
        recent_numbers = range(latest_number + 1)[-33:]
        numbers = select_retained_versions(compared, compared, recent_numbers, latest_number, 16)
        numbers.update(recent_numbers)

    table = EvaluationTable({n: summaries[n] for n in numbers}, frozenset(numbers))
    assert table.find_best_version("acc") in (4, 5)
