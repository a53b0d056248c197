"""No sequence of names and releases gives two counts of one column that differ by 1 to 10."""

import json
import random

import numpy as np
import pytest

from blockfed.site.privacy.summary_history import (
    LEGACY_FILE_NAME,
    MAX_SUMMARY_COUNT,
    read_history,
    write_history,
)
from blockfed.site.statistics import prepare_report
from tests.privacy.report_sequences import find_leaks

ROW_COUNT, MIN_CELL_COUNT = 600, 11
COLUMN_NAMES = ["abc", "klm", "xyz"]  # each letter is a name of that column


def find_column(name):
    return next(index for index, names in enumerate(COLUMN_NAMES) if name in names)


def report_flags(directory, counts):
    """Return the sent counts of the positive examples."""
    features = {
        name: np.random.default_rng(find_column(name)).permutation(ROW_COUNT) < count
        for name, count in counts.items()
    }
    prepared = prepare_report(directory, {"xray": ROW_COUNT}, features, None)
    write_history(directory, prepared.history)
    return {name: summary.cells["True"] for name, summary in prepared.report.features.items()}


def write_legacy_flag(directory, count):
    summary = {"cells": {"False": ROW_COUNT - count, "True": count}}
    release = {"example_count": ROW_COUNT, "policy_limits": [11, 1], "summary": summary}
    (directory / LEGACY_FILE_NAME).write_text(json.dumps({"features": {"a": release}}))


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([{"a": 40}, {"b": 55}, {"a": 56}], {}),
        ([{"a": 40}, {"b": 40}, {"a": 41}, {"b": 55}, {"a": 56}], {}),
        ([{"a": 40}, {"k": 40}, {"k": 40, "x": 41}, {"a": 41}], {"a": 40}),
        ([{"a": 40}, {"b": 55}, {"a": 56, "b": 56}], {"b": 55}),
        ([{"a": 40, "b": 40}, {"b": 55}, {"a": 56}], {}),
        ([{"a": 40, "k": 70}, {"b": 41, "k": 40}], {"k": 40}),
        ([{"a": 40}, {"k": 55}, {"a": 56, "k": 90}], {"a": 56, "k": 90}),
        ([{"a": 40, "k": 55}, {"a": 56}], {"a": 56}),
        ([{"a": 40, "k": 45}, {"b": 40, "k": 70}], {"b": 40, "k": 70}),
        ([{"a": 40, "k": 55}, {"b": 40, "l": 55}, {"b": 56, "l": 90}], {"b": 56, "l": 90}),
        ([{"a": 40}, {"k": 40}, {"k": 40, "b": 55}, {"a": 56}], {}),
        ([{"a": 41, "k": 40}, {"b": 41, "l": 41}], {}),
        (
            [{"a": 60, "b": 60, "k": 75}, {"a": 72, "b": 72, "k": 90}],
            {"a": 72, "b": 72, "k": 90},
        ),
        ([{"a": 40, "b": 40, "k": 41}, {"c": 41}], {}),
    ],
)
def test_summary_is_compared_with_each_that_may_be_of_its_column(tmp_path, reports, expected):
    assert [report_flags(tmp_path, counts) for counts in reports][-1] == expected


@pytest.mark.parametrize("seed", range(100))
def test_renames_and_small_changes_reveal_no_small_difference(tmp_path, seed):
    generator, counts, sent_counts = random.Random(seed), [42, 43, 44], [set(), set(), set()]
    for _ in range(15):
        report = {}
        for index in generator.sample(range(3), generator.randint(1, 3)):
            # Multiples of 3 keep the columns' counts unequal; see docs/data-quality.md.
            counts[index] = max(
                counts[index] + generator.choice([0, 0, 3, -3, 15, -12]), 21 + index
            )
            report[generator.choice(COLUMN_NAMES[index])] = counts[index]
        previous_history = read_history(tmp_path)

        for name, count in report_flags(tmp_path, report).items():
            assert abs(count - report[name]) < MIN_CELL_COUNT
            earlier_counts = sent_counts[find_column(name)]
            assert not any(0 < abs(count - x) < MIN_CELL_COUNT for x in earlier_counts)
            earlier_counts.add(count)

        groups = read_history(tmp_path).features
        assert all(x in groups[k] for k, group in previous_history.features.items() for x in group)


@pytest.mark.parametrize("seed", range(20))
def test_table_with_constant_names_loses_no_feature(tmp_path, seed):
    generator, names = random.Random(seed), ["a", "k", "x"]
    for _ in range(10):
        report = {name: generator.randint(30, 90) for name in names}

        assert report_flags(tmp_path, report).keys() == report.keys()
        names = generator.sample("akx", generator.randint(1, 3))


def test_only_known_issues_reveal_a_small_change():
    assert None not in find_leaks(range(300))


SCORES = [index % 12 for index in range(200)]
CORRECTED_SCORES = [7, *SCORES[1:]]


@pytest.mark.parametrize(
    ("first", "second", "is_sent"),
    [
        (SCORES, [7, *SCORES[1:]], False),
        (SCORES, [*SCORES, 7], False),
        ([*SCORES, *[None] * 20], [7, *SCORES[1:], *[None] * 20], False),
        (SCORES, [*[11] * 10, *SCORES[10:]], False),
        (SCORES, [*[11] * 11, *SCORES[11:]], True),
        (SCORES, SCORES, True),
        (SCORES, [1, 0, *SCORES[2:]], True),
        ([x < 3 for x in range(200)], [x > 195 for x in range(200)], True),  # both suppressed
        ([x < 40 for x in range(200)], [1 < x < 43 for x in range(200)], False),
        (np.divide(SCORES, 10), np.divide(CORRECTED_SCORES, 10).astype(np.float32), False),
        (np.divide(SCORES, 10), np.divide(SCORES, 10).astype(np.float32), True),
        (np.add(SCORES, 2**30), np.add(CORRECTED_SCORES, 2**30), False),  # equal in float32
        ([x < 40 for x in range(200)], [int(x < 41) for x in range(200)], False),
        ([x < 40 for x in range(200)], [int(x < 40) for x in range(200)], True),
        (SCORES, [str(x) for x in CORRECTED_SCORES], False),
        ([str(x) for x in CORRECTED_SCORES], SCORES, False),
        (SCORES, [f"grade {x}" for x in SCORES], True),
        ([None, *[0] * 199], [*[0] * 198, None, None], True),  # constants
    ],
)
def test_changed_copy_in_the_same_report_is_omitted(tmp_path, first, second, is_sent):
    report = prepare_report(tmp_path, {"xray": 200}, {"a": first, "b": second}, None).report

    assert list(report.features) == ["a", "b"][: 1 + is_sent]


@pytest.mark.parametrize(("value_type", "missing_count"), [(int, 0), (int, 60), (bool, 60)])
@pytest.mark.parametrize(
    "positive_indexes", [(range(4), range(100, 105)), (range(4), ()), (range(7), range(15))]
)
@pytest.mark.parametrize("names", ["ab", "ba"])
def test_rare_flag_omits_no_other_feature(
    tmp_path, value_type, missing_count, positive_indexes, names
):
    columns = [[value_type(x in indexes) for x in range(200)] for indexes in positive_indexes]
    features = {name: columns["ab".index(name)] + [None] * missing_count for name in names}

    assert prepare_report(tmp_path, {"xray": 260}, features, None).report.features.keys() == {*"ab"}


@pytest.mark.parametrize("change_count", range(1, MIN_CELL_COUNT))
def test_changed_copy_of_a_constant_has_no_moments(tmp_path, change_count):
    features = {"a": [0] * 200, "b": [x + 1 if x < change_count else 0 for x in range(200)]}

    assert not prepare_report(tmp_path, {"xray": 200}, features, None).report.features["b"].moments


@pytest.mark.parametrize("names", ["ab", "ba"])
def test_changed_copy_beside_a_summary_of_release_040_is_omitted(tmp_path, names):
    write_legacy_flag(tmp_path, 40)

    assert report_flags(tmp_path, {name: {"a": 40, "b": 41}[name] for name in names}) == {"a": 40}


def test_summary_of_release_040_between_two_upgrades_is_compared(tmp_path):
    report_flags(tmp_path, {"a": 40})
    write_legacy_flag(tmp_path, 70)

    assert [report_flags(tmp_path, {"a": n})["a"] for n in (71, 41, 90, 72)] == [70, 40, 90, 70]


def test_release_040_can_read_the_last_summary(tmp_path):
    for row_count in (200, 300):
        features = {"age": np.arange(row_count)}
        prepared = prepare_report(tmp_path, {"xray": row_count}, features, {"age": [60]})
        write_history(tmp_path, prepared.history)

    summary = json.loads(prepared.report.features["age"].encode())
    release = {"example_count": 300, "policy_limits": [11, 1], "summary": summary}
    assert json.loads((tmp_path / LEGACY_FILE_NAME).read_text()) == {"features": {"age": release}}
    assert read_history(tmp_path) == prepared.history


def test_summary_of_release_040_is_imported_once(tmp_path):
    write_legacy_flag(tmp_path, 20)

    for index in range(MAX_SUMMARY_COUNT + 2):
        report_flags(tmp_path, {"a": 20 + MIN_CELL_COUNT * index})

    releases = read_history(tmp_path).features["a"]
    assert [x.is_legacy for x in releases] == [False] * MAX_SUMMARY_COUNT + [True]
