"""Two features of one report determine no small cell, although one is computed from the other."""

import itertools

import numpy as np
import pytest

from blockfed.site.privacy.related_features import MISSING_INDEX, determines_small_cell
from blockfed.site.privacy.summary_history import HISTORY_FILE_NAME
from blockfed.site.statistics import prepare_report
from blockfed.storage.records import write_record

AGES = np.arange(10, 110)
CODES = ["A1"] * 30 + ["B1"] * 40 + ["C1"] * 29 + ["C2"]


def report_names(directory, features):
    bins = {"age": [60]} if "age" in features else None
    prepared = prepare_report(directory, {"xray": 100}, features, bins)
    write_record(directory / HISTORY_FILE_NAME, prepared.history)
    return list(prepared.report.features)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("features", "sent_count"),
    [
        ({"age": AGES, "is_old": AGES > 60}, 1),
        ({"age": AGES, "is_old": AGES >= 60}, 2),
        ({"age": AGES, "is_old": AGES > 70}, 2),
        ({"age": AGES, "is_even": AGES % 2 == 0}, 2),
        ({"age": AGES, "is_old": (AGES > 60)[:-1]}, 2),  # other examples
        ({"code": CODES, "chapter": [code[0] for code in CODES]}, 1),
        ({"age": [*AGES[:80], *[None] * 20], "mass": [*AGES[:77] + 0.5, *[None] * 23]}, 2),
    ],
)
def test_computed_feature_reveals_no_small_cell(tmp_path, features, sent_count, order):
    features = dict([*features.items()][::order])

    assert report_names(tmp_path, features) == [*features][:sent_count]


def test_feature_that_was_sent_has_precedence(tmp_path, caplog):
    report_names(tmp_path, {"age": AGES})

    assert report_names(tmp_path, {"is_old": AGES > 60, "age": AGES}) == ["age"]
    assert "'is_old' is omitted: its cells and those of 'age' differ by under 11" in caplog.text


@pytest.mark.parametrize("seed", range(100))
def test_result_equals_that_of_linear_algebra(seed):
    generator = np.random.default_rng(seed)
    counts = generator.choice([0, 0, 0, 3, 20], generator.integers(2, 7, 2))
    counts[0, 0] = 20
    pairs = np.argwhere(counts)
    margins = np.array(
        [pairs[:, axis] == index for axis, index in itertools.product((0, 1), range(6))], float
    )
    is_determined = np.isclose((np.linalg.pinv(margins) @ margins).diagonal(), 1)
    is_small = (counts[counts > 0] < 11) & (pairs != MISSING_INDEX).all(1)

    first, second = pairs.repeat(counts[counts > 0], 0).T

    assert determines_small_cell(first, second, 11) == (is_determined & is_small).any()
