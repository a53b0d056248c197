"""What the difference of two features reveals. See docs/known-issues.md."""

import numpy as np
import pytest

from blockfed.cli.quality.patient_table import read_columns
from blockfed.errors import ConfigurationError
from blockfed.protocol.statistics import MISSING_CELL
from blockfed.site.privacy.summary_history import HISTORY_FILE_NAME, MAX_SUMMARY_COUNT
from blockfed.site.statistics import prepare_report
from blockfed.storage.records import write_record
from tests.privacy.test_summary_history import report_flags, write_legacy_flag


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_computed_feature_in_a_later_report_reveals_no_small_cell(tmp_path):
    first = prepare_report(
        tmp_path, {"xray": 100}, {"age": (ages := np.arange(10, 110))}, {"age": [60]}
    )
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    second = prepare_report(tmp_path, {"xray": 100}, {"is_over_60": ages > 60}, None)

    summaries = first.report.features | second.report.features
    cells = {label: n for x in summaries.values() for label, n in x.cells.items()}
    assert cells.get("60..", 0) - cells.get("True", 0) != 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize("corrected_count", [41, 70])
def test_added_flag_is_sent_beside_a_corrected_one(tmp_path, corrected_count):
    indexes = np.arange(200)
    first = prepare_report(tmp_path, {"xray": 200}, {"edema": indexes < 40}, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    features = {"edema": indexes < corrected_count, "smoker": np.roll(indexes < 47, 30)}

    assert "smoker" in prepare_report(tmp_path, {"xray": 200}, features, None).report.features


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_added_feature_is_sent_beside_a_category_that_has_become_small(tmp_path):
    scanners = np.array(["a"] * 600 + ["b"] * 388 + ["c"] * 12, dtype=object)
    first = prepare_report(tmp_path, {"xray": 1000}, {"scanner": scanners}, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    features = {"bmi": np.random.default_rng(0).normal(25, 4, 998), "scanner": scanners[:998]}

    assert "bmi" in prepare_report(tmp_path, {"xray": 998}, features, None).report.features


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_renamed_flag_beside_one_with_its_old_counts_reveals_no_value(tmp_path):
    indexes = np.arange(200)
    first = prepare_report(tmp_path, {"xray": 200}, {"hiv": indexes < 40}, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    features = {"smoker": np.roll(indexes < 40, 20), "hiv_status": indexes < 41}

    report = prepare_report(tmp_path, {"xray": 200}, features, None).report
    assert "hiv_status" not in report.features


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_renamed_flag_with_the_counts_of_an_absent_one_reveals_no_value(tmp_path):
    indexes = np.arange(200)
    features = {"hiv": indexes < 40, "smoker": np.roll(indexes < 41, 20)}
    first = prepare_report(tmp_path, {"xray": 200}, features, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    report = prepare_report(tmp_path, {"xray": 200}, {"HIV": indexes < 41}, None).report
    assert "HIV" not in report.features


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_name_that_moves_to_another_column_reveals_no_value(tmp_path):
    indexes = np.arange(200)
    features = {"label_1": indexes < 40, "label_2": np.roll(indexes < 70, 20)}
    first = prepare_report(tmp_path, {"xray": 200}, features, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    report = prepare_report(tmp_path, {"xray": 200}, {"label_2": indexes < 41}, None).report
    assert "label_2" not in report.features


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_changed_copy_in_another_order_reveals_no_value(tmp_path):
    scores = [index % 12 for index in range(200)]
    features = {"score": scores, "corrected": sorted([7, *scores[1:]])}

    assert len(prepare_report(tmp_path, {"xray": 200}, features, None).report.features) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_copy_without_a_middle_row_reveals_no_value(tmp_path):
    scores = [index % 12 for index in range(200)]
    features = {"score": scores, "filtered": scores[:55] + scores[56:]}

    assert len(prepare_report(tmp_path, {"xray": 200}, features, None).report.features) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_changed_copy_without_the_missing_values_reveals_no_value(tmp_path):
    scores = [None if index % 5 == 1 else index % 12 for index in range(200)]
    features = {"score": scores, "corrected": [7, *(x for x in scores[1:] if x is not None)]}

    assert len(prepare_report(tmp_path, {"xray": 200}, features, None).report.features) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_feature_that_is_computed_from_two_others_reveals_no_small_cell(tmp_path):
    indexes = np.arange(200)
    left, right = indexes < 40, (indexes >= 39) & (indexes < 80)
    features = {"left": left, "right": right, "either": left | right}

    summaries = prepare_report(tmp_path, {"xray": 200}, features, None).report.features

    counts = {name: summary.cells["True"] for name, summary in summaries.items()}
    assert len(counts) < 3 or counts["left"] + counts["right"] - counts["either"] != 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_nested_missing_values_reveal_no_small_cell(tmp_path):
    values = np.random.default_rng(0).normal(size=(2, 200))
    values[0, :20] = values[1, :21] = np.nan

    features = dict(zip(["height", "body_mass_index"], values, strict=True))

    summaries = prepare_report(tmp_path, {"xray": 200}, features, None).report.features
    assert {summary.cells.get(MISSING_CELL) for summary in summaries.values()} != {20, 21}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_renamed_flag_of_release_040_reveals_no_value(tmp_path):
    write_legacy_flag(tmp_path, 40)

    assert report_flags(tmp_path, {"b": 41}) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_return_to_a_summary_before_the_last_32_reveals_no_value(tmp_path):
    for index in range(MAX_SUMMARY_COUNT + 1):
        report_flags(tmp_path, {"a": 20 + 15 * index})

    assert report_flags(tmp_path, {"a": 21}) != {"a": 21}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_copied_flag_is_sent_without_a_similar_one(tmp_path):
    indexes = np.arange(200)
    features = {"edema": indexes < 40, "copy": indexes < 40, "smoker": np.roll(indexes < 47, 30)}
    first = prepare_report(tmp_path, {"xray": 200}, features, None)
    write_record(tmp_path / HISTORY_FILE_NAME, first.history)

    report = prepare_report(tmp_path, {"xray": 200}, {"edema": indexes < 55}, None).report
    assert "edema" in report.features


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="docs/known-issues.md")
@pytest.mark.parametrize("rare_index", [0, 100])
def test_one_label_may_equal_a_heading(tmp_path, rare_index):
    expected = [str(int(index == rare_index)) for index in range(200)]
    rows = [f"{i}.png,{'Hernia' if x == '1' else 'None'},{x}" for i, x in enumerate(expected)]
    (path := tmp_path / "patients.csv").write_text("\n".join(["Image,Finding,Hernia", *rows]))

    assert read_columns(path, [], ["Hernia"]) == {"Hernia": expected}
