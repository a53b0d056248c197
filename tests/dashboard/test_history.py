import sys

import pytest

from blockfed.server.dashboard import history, sampling
from blockfed.server.dashboard.history import Curve, VersionSummary, build_curves
from blockfed.server.dashboard.rendering import format_difference


@pytest.mark.parametrize("latest_number", [1, 127, 128, 1000, 500_000])
def test_the_sample_is_bounded_and_spans_the_history(latest_number):
    numbers = sampling.select_numbers(range(1, latest_number + 1))

    assert len(numbers) <= sampling.MAX_SAMPLE_COUNT + history.RECENT_VERSION_COUNT
    assert (numbers[0], numbers[-1]) == (1, latest_number)


@pytest.mark.parametrize(
    ("values", "expected_coordinates"),
    [
        pytest.param({1: 2, 2: 1, 5: 0}, [(60, 0), (120, 50), (300, 100)], id="falling"),
        pytest.param({3: 7}, [(180, 50)], id="one_value"),
        pytest.param(
            {1: -sys.float_info.max, 2: sys.float_info.max}, [(60, 100), (120, 0)], id="extreme"
        ),
    ],
)
def test_curve_coordinates(values, expected_coordinates):
    assert Curve("loss", values).compute_coordinates(5) == expected_coordinates


def test_axis_labels_differ():
    curve = Curve("loss", {1: 0.123451, 2: 0.123455})

    assert len(set(map(curve.format_value, curve.values.values()))) == 2


def test_long_hyperparameters_show_their_difference():
    old, new = "a" * 500 + "1", "a" * 500 + "2"

    assert [format_difference(*pair)[-2:] for pair in [(old, new), (new, old)]] == ["a1", "a2"]


def test_many_one_time_metrics_do_not_displace_a_regular_one():
    summaries = [
        VersionSummary(number, 1, {}, {"loss": 1} | {f"a{number}.{i}": 0 for i in range(64)})
        for number in (1, 2)
    ]

    curves, omitted_names = history.select_curves(build_curves(summaries))

    names = [curve.name for curve in curves]
    assert len({*names, *omitted_names}) == 129
    assert len(names) == history.MAX_CURVE_COUNT
    assert "loss" in names
