"""Two reports of one feature do not reveal the few values in which they differ."""

import json
from collections import Counter

import numpy as np
import pytest

from blockfed.protocol.statistics import FeatureSummary
from blockfed.site.privacy.summary_history import HISTORY_FILE_NAME
from blockfed.site.statistics import prepare_report
from blockfed.storage.records import write_record

MIN_CELL_COUNT = 11
VALUES = list(range(10, 110))


@pytest.fixture
def report_values(tmp_path):
    def report(values, edges=None):
        prepared = prepare_report(tmp_path, {"xray": 100}, {"x": values}, edges and {"x": edges})
        write_record(tmp_path / HISTORY_FILE_NAME, prepared.history)
        return prepared.report.features.get("x")

    return report


@pytest.mark.parametrize("seed", range(60))
def test_changing_fewer_values_than_the_smallest_cell_leaves_the_report_equal(report_values, seed):
    generator = np.random.default_rng(seed)
    domain = [["a", "b", "c"], [0, 1], generator.normal(100, 15, 500).tolist()][seed % 3]
    domain += [None] * generator.integers(len(domain))
    values = [domain[i] for i in generator.integers(len(domain), size=generator.integers(11, 200))]
    edges = [90, 110] if seed % 3 == 2 else None
    expected = report_values(values, edges)

    for _ in range(generator.integers(1, MIN_CELL_COUNT)):
        index, (removed_count, added_count) = (
            generator.integers(len(values)),
            generator.choice([(1, 1), (1, 0), (0, 1)]),
        )
        values[index : index + removed_count] = [
            domain[generator.integers(len(domain))]
        ] * added_count

    assert report_values(values[::-1], edges) == expected


@pytest.mark.parametrize(
    "values",
    [
        pytest.param([*VALUES, 123.4, *[None] * 30], id="many_missing_values"),
        pytest.param(np.array([*VALUES, 123], np.float32) + 0.0, id="float32"),
    ],
)
def test_other_changes_conceal_no_single_value(report_values, values):
    assert report_values(VALUES) == report_values(values)


def test_return_to_earlier_values_reveals_no_single_value(report_values):
    first = report_values(VALUES)
    assert report_values([1000 * value for value in VALUES]).moments.mean == 59_500

    assert report_values([*VALUES[1:], 123.4]) == first


@pytest.mark.parametrize(
    ("values", "expected_cells"),
    [
        ([*VALUES, *range(200, 211)], {"(present)": 111}),
        ([*VALUES, *[None] * 11], {"(present)": 100, "(missing)": 11}),
        ([*VALUES[11:], *[None] * 11], {"(present)": 89, "(missing)": 11}),
    ],
)
def test_enough_changes_give_a_new_summary(report_values, values, expected_cells):
    report_values(VALUES)

    assert report_values(values).cells == expected_cells


def test_new_edge_needs_no_or_enough_examples_to_each_earlier_edge(report_values):
    assert report_values(VALUES, [60]).cells == {"..60": 50, "60..": 50}
    assert report_values(VALUES, [59.5]).cells == {"..59.5": 50, "59.5..": 50}
    last = report_values(VALUES, [80])
    assert last.cells == {"..80": 70, "80..": 30}

    assert report_values(VALUES, [61]) == last
    assert report_values([*VALUES[1:], 200], [40]) == last


@pytest.mark.parametrize("edge_lists", [([60, 109], [60]), ([60], [60, 109]), ([11, 60], [60])])
def test_removed_or_added_edge_reveals_no_suppressed_cell(report_values, edge_lists):
    first, second = (report_values(VALUES, edges) for edges in edge_lists)

    assert first == second


def test_further_missing_values_permit_no_moved_edge(report_values):
    report_values(VALUES, [60])

    assert report_values([*VALUES, *[None] * 11], [61]) is None
    assert report_values([*VALUES, *[None] * 11], [60]).cells["(missing)"] == 11


STAGES = [1] * 50 + [2] * 40 + [3] * 30 + [4] * 20
AGES = [*range(20, 80)] * 15 + [*range(80, 105)]


@pytest.mark.parametrize("order", [1, -1], ids=["category_first", "number_first"])
@pytest.mark.parametrize("label_format", ["{}", "{},0"])
@pytest.mark.parametrize(
    ("categories", "numbers", "edges", "is_sent"),
    [
        ([*STAGES, 5], [*STAGES, 5], [4], False),
        (STAGES, [*STAGES, 4], None, False),
        (STAGES, [*STAGES, None], [4], False),
        (STAGES, STAGES, [4], True),
        ([*STAGES, 5], [*STAGES, 5], None, True),  # it has no moments
        (VALUES, VALUES, [60], True),  # every category is suppressed
        (STAGES, STAGES + [4] * 11, [4], True),
    ],
)
def test_column_as_a_category_and_as_a_number_reveals_no_cell(
    report_values, order, label_format, categories, numbers, edges, is_sent
):
    first, second = [([*map(label_format.format, categories)],), (numbers, edges)][::order]

    assert report_values(*first) is not None
    assert (report_values(*second) is not None) == is_sent


def test_number_after_suppressed_categories_has_rounded_moments(report_values):
    assert report_values([*map(str, AGES)]).suppressed_count

    assert report_values(AGES).moments.mean == round(np.mean(AGES)) != np.mean(AGES)


def test_exact_moments_permit_no_suppressed_categories(report_values):
    assert report_values(AGES).moments.mean == np.mean(AGES)

    assert report_values([*map(str, AGES)]) is None


def write_legacy_history(directory, values, missing_count=0):
    if isinstance(values[0], str):
        summary = {"cells": Counter(values)}
    else:
        moments = {"mean": np.mean(values), "standard_deviation": np.std(values)}
        summary = {"cells": {"(present)": len(values)}, "moments": moments}
    if missing_count:
        summary["cells"]["(missing)"] = missing_count
    example_count = len(values) + missing_count
    release = {"example_count": example_count, "policy_limits": [11, 1], "summary": summary}
    (directory / "statistics.json").write_text(json.dumps({"features": {"x": release}}))
    return FeatureSummary(**summary)


@pytest.mark.parametrize(
    ("old_values", "values"),
    [
        ([1000 * x for x in VALUES], VALUES),
        (VALUES, [1000 * x for x in VALUES]),
        ([1000 * 1.1**x for x in VALUES], [1.1**x for x in VALUES]),
        (["M", "F"] * 50, ["male", "female"] * 50),
        (VALUES, VALUES + VALUES[45:56]),
        (VALUES, VALUES[:45] + VALUES[56:]),
    ],
)
def test_corrected_column_replaces_the_summary_of_release_040(
    report_values, tmp_path, old_values, values
):
    old_summary = write_legacy_history(tmp_path, old_values)

    assert report_values(values) not in (None, old_summary)
    assert report_values([*old_values[1:], old_values[1]]) == old_summary


@pytest.mark.parametrize("missing_count", [0, 30, 200])
@pytest.mark.parametrize("values", [VALUES, ["M", "F"] * 50], ids=["numbers", "categories"])
def test_missing_values_do_not_replace_the_summary_of_release_040(
    report_values, tmp_path, values, missing_count
):
    old_summary = write_legacy_history(tmp_path, values, missing_count=20)

    assert report_values([*values, values[50], *[None] * missing_count]) == old_summary


@pytest.mark.xfail(strict=True, reason="suppressed cells give no lower bound of the present values")
def test_removed_rows_replace_a_suppressed_summary_of_release_040(report_values, tmp_path):
    moments = {"mean": np.mean(VALUES), "standard_deviation": np.std(VALUES)}
    summary = {"cells": {}, "suppressed_count": 103, "moments": moments}
    release = {"example_count": 103, "policy_limits": [11, 1], "summary": summary}
    (tmp_path / "statistics.json").write_text(json.dumps({"features": {"x": release}}))

    assert report_values(VALUES[::2]).cells == {"(present)": 50}


@pytest.mark.parametrize("seed", range(40))
def test_few_changes_of_any_size_keep_the_summary_of_release_040(
    report_values, tmp_path, caplog, seed
):
    generator = np.random.default_rng(seed)
    removed, added = (
        (generator.normal(size=count) * 10 ** generator.uniform(-2, 6)).tolist()
        for count in generator.integers(MIN_CELL_COUNT, size=2)
    )
    values = generator.normal(0.1, seed % 2, generator.integers(11, 200)).tolist()
    old_summary = write_legacy_history(tmp_path, values + removed)

    assert report_values(values + added) == old_summary
    assert "from release 0.4.0" in caplog.text


def test_feature_is_omitted_under_new_limits_after_a_small_change(report_values, tmp_path):
    report_values(VALUES)
    (tmp_path / "policy.toml").write_text("round_counts_to = 7")

    assert report_values([*VALUES[1:], 200]) is None
    assert report_values(VALUES).cells == {"(present)": 98}


def test_summary_of_release_040_is_kept_until_enough_values_change(report_values, tmp_path):
    (tmp_path / "statistics.json").write_text(
        '{"features": {"x": {"example_count": 100, "policy_limits": [11, 1], "summary": '
        '{"cells": {"(present)": 100}, "moments": {"mean": 59, "standard_deviation": 29}}}}}'
    )

    assert report_values(VALUES).moments.mean == 59
    assert report_values([1000 * value for value in VALUES]).moments.mean == 59_500


@pytest.mark.parametrize(
    ("missing_count", "policy"), [(1, ""), (3, ""), (7, ""), (0, "round_counts_to = 10")]
)
def test_moments_do_not_determine_a_concealed_count(report_values, tmp_path, missing_count, policy):
    (tmp_path / "policy.toml").write_text(f"min_cell_count = 11\n{policy}")
    ages = np.random.default_rng(0).integers(20, 90, 1237 - missing_count)

    mean, deviation = dict(report_values([*ages, *[None] * missing_count]).moments).values()

    for count in range(1227, 1240):  # each has a sum of whole numbers that is as near as the true
        assert abs(round(count * mean) / count - mean) <= abs(ages.mean() - mean)
    assert (mean, deviation) == pytest.approx((ages.mean(), ages.std()), abs=deviation / 35)
    assert mean != ages.mean()


def test_renamed_feature_reveals_no_single_value(report_values, tmp_path, caplog):
    summary = report_values(VALUES)

    def report_renamed(values):
        return prepare_report(tmp_path, {"xray": 100}, {"y": values}, None).report.features

    assert report_renamed([*VALUES[1:], 123.4]) == {}
    assert "feature 'y' is omitted: fewer than 11 of its values differ from" in caplog.text
    assert report_renamed(VALUES) == {"y": summary}
    assert report_renamed([*VALUES[11:], *range(200, 211)])["y"] != summary


@pytest.mark.parametrize(
    ("reports", "expected_names"),
    [
        pytest.param([{"a": 15}, {"b": 16}], "", id="renamed"),
        pytest.param([{"a": 15}, {"a": 16, "b": 16}], "a", id="copied"),
        pytest.param([{"a": 15, "c": 15}, {"b": 16, "d": 15}], "d", id="beside_equal_counts"),
        pytest.param([{"a": 15}, {"b": 15}, {"c": 16}], "", id="renamed_twice"),
        pytest.param([{"a": 15}, {"b": 15}, {"b": 30}, {"a": 31}, {"a": 31}], "", id="returned"),
        pytest.param([{"a": 15}, {"b": 26}], "b", id="enough_changes"),
        pytest.param([{"a": 15, "c": 17}, {"b": 15, "d": 17}], "bd", id="only_renamed"),
        pytest.param([{"a": 15}, {"a": 15, "b": 17}], "ab", id="added"),
        pytest.param([{"a": 15}, {"b": 17}, {"a": 15, "b": 17}], "ab", id="remedy"),
        pytest.param([{"a": 15}, {"b": 15}, {"b": 15, "c": 17}], "bc", id="added_after_renaming"),
        pytest.param([{"a": 8}, {"b": 15}], "b", id="after_a_suppressed_flag"),
    ],
)
def test_flag_under_a_new_name_reveals_no_single_value(tmp_path, reports, expected_names):
    for counts in reports:
        features = {name: np.roll(np.arange(100) < n, 20 * ord(name)) for name, n in counts.items()}
        prepared = prepare_report(tmp_path, {"xray": 100}, features, None)
        write_record(tmp_path / HISTORY_FILE_NAME, prepared.history)

    assert "".join(prepared.report.features) == expected_names


@pytest.mark.parametrize("last_counts", [{"a": 16}, {"a": 16, "b": 15}, {"b": 15, "a": 16}])
def test_flag_keeps_its_history_after_another_with_equal_counts(tmp_path, last_counts):
    for counts in ({"a": 15}, {"b": 15}, last_counts, last_counts):
        features = {name: np.roll(np.arange(100) < n, 20 * ord(name)) for name, n in counts.items()}
        prepared = prepare_report(tmp_path, {"xray": 100}, features, None)
        write_record(tmp_path / HISTORY_FILE_NAME, prepared.history)

        assert prepared.report.features.keys() == counts.keys()
        assert all(sorted(x.cells.values()) == [15, 85] for x in prepared.report.features.values())


@pytest.mark.parametrize("values", [VALUES, [*range(50, 70)] * 5], ids=["distinct", "score"])
@pytest.mark.parametrize(("edge", "expected_names"), [(61, ["x"]), (80, ["x", "y"])])
def test_two_features_of_the_same_values_need_distant_edges(tmp_path, values, edge, expected_names):
    features, bins = {"x": values, "y": values}, {"x": [60], "y": [edge]}

    report = prepare_report(tmp_path, {"xray": 100}, features, bins).report

    assert list(report.features) == expected_names


@pytest.mark.parametrize(("value_count", "example_count"), [(25, 40), (50, 100), (80, 70)])
def test_unrelated_features_with_similar_counts_are_all_sent(tmp_path, value_count, example_count):
    generator = np.random.default_rng(0)
    features = {f"flag_{n}": generator.permutation(example_count) < n for n in (15, 17)}
    features |= {
        f"score_{i}": generator.integers(value_count, size=example_count) for i in range(20)
    }

    report = prepare_report(tmp_path, {"xray": example_count}, features, None).report

    assert report.features.keys() == features.keys()


@pytest.mark.xfail(strict=True, reason="the changed values are counted for the whole feature")
def test_two_summaries_differ_by_no_small_cell(report_values):
    first = report_values(values := ["negative"] * 50 + ["positive"] * 20)
    second = report_values([*values, *["negative"] * 11, "positive"])

    assert second.cells.get("positive") != first.cells["positive"] + 1
