"""What a site's statistics may show, without a cluster."""

import itertools
from collections import defaultdict

import numpy as np
import pytest
import torch

from blockfed import BlockfedError, PolicyError
from blockfed.site.privacy.summaries import suppress_cells
from blockfed.site.statistics import prepare_report

AGES = np.random.default_rng(0).normal(60, 10, 200)
BUDGET = "[differential_privacy]\nepsilon = 8\ndelta = 1e-5\nexample_counts = { xray = 500 }"


@pytest.fixture
def summarize_values(tmp_path):
    def summarize(values, edges=None):
        bins = edges and {"x": edges}
        return prepare_report(tmp_path, {"xray": 200}, {"x": values}, bins).report.features.get("x")

    return summarize


@pytest.mark.parametrize(("cell_count", "minimum"), [(2, 11), (3, 11), (4, 4)])
def test_no_small_count_follows_from_the_total_and_the_other_cells(cell_count, minimum):
    """Whoever knows the rule still cannot determine a small cell's count."""
    tables_by_output = defaultdict(list)
    for counts in itertools.product(range(4 * minimum), repeat=cell_count):
        if sum(counts) < minimum:  # the feature is omitted
            continue
        cells = suppress_cells(dict(enumerate(counts)), minimum)
        assert all(count >= minimum and count == counts[i] for i, count in cells.items())
        assert sum(cells.values()) == sum(counts) or any(0 < count < minimum for count in counts)
        tables_by_output[sum(counts), *cells.items()].append(counts)

    for tables in tables_by_output.values():
        if max(map(max, tables)) < 4 * minimum - 1:  # else the enumeration lacks some of them
            for candidates in map(set, zip(*tables, strict=True)):
                assert not 0 < min(candidates) == max(candidates) < minimum, tables


def test_histogram_and_moments_match_numpy(summarize_values):
    summary = summarize_values([*AGES, *[None] * 6, *[np.nan] * 6], [55, 62.5])

    counts = np.histogram(AGES, [-np.inf, 55, 62.5, np.inf])[0].tolist()
    labels = ["..55", "55..62.5", "62.5..", "(missing)"]
    assert summary.cells == dict(zip(labels, [*counts, 12], strict=True))
    assert dict(summary.moments) == {"mean": AGES.mean(), "standard_deviation": AGES.std()}


def test_name_of_a_rare_category_is_not_sent(summarize_values):
    summary = summarize_values(["a"] * 40 + ["b"] * 50 + ["rare disease"] * 2)

    assert (summary.cells, summary.suppressed_count) == ({"b": 50}, 42)


@pytest.mark.parametrize(
    ("values", "edges", "has_moments"),
    [
        pytest.param([0] * 143 + [1], None, False, id="one_positive_label"),
        pytest.param([0] * 100 + [1] * 44, None, True, id="common_labels"),
        pytest.param([*range(20)] * 11 + [20], [*range(1, 21)], False, id="one_bin_for_each_value"),
        pytest.param([*AGES, 9999], None, False, id="dominant_value"),
        pytest.param([*AGES[:5], *[None] * 50], None, False, id="few_present_values"),
        pytest.param([0.5] * 50, None, True, id="constant"),
        pytest.param(torch.tensor(AGES).bfloat16().requires_grad_(), None, True, id="tensor"),
    ],
)
def test_moments_that_determine_a_small_cell_are_withheld(
    summarize_values, values, edges, has_moments
):
    assert (summarize_values(values, edges).moments is not None) == has_moments


def test_few_missing_values_are_a_small_cell(summarize_values):
    summary = summarize_values([*AGES, None])

    assert (summary.cells, summary.suppressed_count) == ({}, 201)


def test_policy_limits_every_count(tmp_path):
    (tmp_path / "policy.toml").write_text("min_example_count = 20\nround_counts_to = 10")
    features = {"sex": ["f"] * 47 + ["m"] * 25, "label": [True] * 15 + [False] * 57, "x": AGES[:19]}

    report = prepare_report(tmp_path, {"xray": 72, "report": 19}, features, None).report

    assert report.example_counts == {"xray": 70, "report": 0}
    assert {name: (s.cells, s.suppressed_count) for name, s in report.features.items()} == {
        "sex": ({"f": 40, "m": 20}, 0),
        "label": ({}, 70),
    }


@pytest.mark.parametrize("policy", ['allowed_statistics = ["age"]', BUDGET])
def test_policy_refuses_a_feature(summarize_values, tmp_path, policy):
    (tmp_path / "policy.toml").write_text(policy)

    with pytest.raises(PolicyError, match="statistics of 'x'"):
        summarize_values(AGES)


def test_differential_privacy_sends_only_the_public_counts(tmp_path):
    (tmp_path / "policy.toml").write_text(BUDGET)

    assert prepare_report(tmp_path, {"xray": 517}, None, None).report.example_counts == {
        "xray": 500
    }


@pytest.mark.parametrize(
    ("values", "edges", "message"),
    [
        (np.zeros((20, 8, 8)), None, "one value for each example"),
        ([1, "a"] * 20, None, "only numbers, or only strings"),
        (["a"] * 20, [1], "not numbers"),
        (AGES, [60, 50], "increasing order"),
        ([1e200] * 20, None, "magnitude"),
        ([str(i) for i in range(3000)] * 11, None, "above the limit"),
    ],
)
def test_invalid_feature_is_refused(summarize_values, values, edges, message):
    with pytest.raises(BlockfedError, match=message):
        summarize_values(values, edges)


def test_large_missing_cell_is_sent_beside_only_small_bins(summarize_values):
    summary = summarize_values([*np.linspace(12, 28, 20), *[None] * 1980], [20])

    assert (summary.cells, summary.suppressed_count) == ({"(missing)": 1980}, 20)


@pytest.mark.parametrize("dtype", [np.float64, np.float32])
def test_bin_includes_its_lower_edge(summarize_values, dtype):
    summary = summarize_values(np.array([0.5] * 30 + [0.7] * 40, dtype), [0.7])

    assert summary.cells == {"..0.7": 30, "0.7..": 40}


def test_equivalent_unicode_is_one_category(summarize_values):
    assert summarize_values(["\u00d6dem", "O\u0308dem"] * 20).cells == {"\u00d6dem": 40}
