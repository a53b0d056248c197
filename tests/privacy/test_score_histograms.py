"""The histograms of `report_scores`: their input, their cells and their accuracy."""

import numpy as np
import pytest
from sklearn.calibration import calibration_curve
from sklearn.metrics import roc_auc_score

from benchmarks.pooled_error import generate_site, measure_errors, pool_sites
from blockfed.errors import BlockfedError
from blockfed.model.scores import GRID_SIZE, convert_to_positions
from blockfed.site.privacy.score_histograms import ScoredExamples, build_histograms

MINIMUM = 11


def build_subgroups(scores, labels, subgroups=None, minimum=MINIMUM):
    return build_histograms(ScoredExamples.parse_arguments("x", scores, labels, subgroups), minimum)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (([0.5, 1.5], [0, 1]), "1 of 2 scores are outside 0 to 1"),
        (([0.5, -np.inf], [0, 1]), "outside 0 to 1"),
        (([0.5, np.nan], [0, 1]), "scores are NaN"),
        (([0.5], [0, 1]), "scores has length 1, but labels has 2"),
        (([0.5], [0], ["f", "m"]), "but subgroups has 2"),
        (([0.5], [2]), "neither 0 nor 1"),
        (([0.5], [np.nan]), "neither 0 nor 1"),
        (([[0.5, 0.5]], [0]), "one value for each example"),
        ((["high"], [0]), "sequence of float"),
        (([0.5], [0], [" "]), "subgroups are empty"),
    ],
)
def test_bad_input_is_refused(arguments, expected_message):
    with pytest.raises(BlockfedError, match=expected_message):
        build_subgroups(*arguments)


@pytest.mark.parametrize("seed", range(150))
def test_each_bin_has_the_minimum_and_counts_a_multiple_of_it(seed):
    generator = np.random.default_rng(seed)
    minimum, size = int(generator.choice([1, 5, 11, 20])), generator.choice([25, 60, 300, 5000])
    scores = generator.beta(*generator.uniform(0.1, 4, 2), size).round(generator.choice([0, 1, 9]))
    labels = generator.random(size) < generator.choice([0, 0.03, 0.5])
    names = generator.choice(["a", "b", "c"], size, p=[0.7, 0.28, 0.02])

    for name, classes in build_subgroups(scores, labels, names, minimum).items():
        for label, histogram in enumerate((classes.negative, classes.positive)):
            positions = convert_to_positions(scores[(names == name) & (labels == label)])
            assert (histogram is not None) == (len(positions) >= minimum)
            if histogram:
                assert np.histogram(positions, [0, *histogram.edges, GRID_SIZE])[0].min() >= minimum
                assert all(count % minimum == 0 for count in histogram.counts)
                assert all((positions == x).sum() >= minimum for x in histogram.modes.values())


@pytest.mark.parametrize("size", [21, 22, 32, 33, 88, 98, 100])
def test_counts_do_not_depend_on_an_omitted_class(size):
    scores, counts = np.linspace(0.05, 0.95, size), set()
    for positive_count in range(MINIMUM):
        subgroups = build_subgroups(scores, np.arange(size) < positive_count)
        counts.add(tuple((x.negative.counts, x.positive) for x in subgroups.values()))

    assert len(counts) == 1


def test_small_subgroup_leaves_no_trace():
    scores, labels = np.linspace(0, 1, 100), np.arange(100) % 2
    names = ["common"] * 97 + ["rare"] * 3

    assert build_subgroups(scores, labels, names) == build_subgroups(
        scores[:97], labels[:97], names[:97]
    )


def test_error_with_80_examples_of_each_class():
    assert measure_errors("normal", 10, 80, 80, trial_count=30)[:, 0].max() < 0.01


@pytest.mark.parametrize("values", [(0.0, 1.0), (0.3, 0.3), (0.9, 0.1)])
def test_constant_scores(values):
    scores, labels = np.repeat(values, 40), np.repeat([0, 1], 40)

    estimate = pool_sites([(scores, labels)])

    assert estimate.auc == pytest.approx(roc_auc_score(labels, scores))
    assert 0 < np.ptp(estimate.confidence_interval) < 0.4


def test_interval_and_calibration_match_independent_computations():
    generator = np.random.default_rng(0)
    sites = [generate_site(generator, "normal", 1.5, 400, 200) for _ in range(5)]
    scores, labels = map(np.concatenate, zip(*sites, strict=True))
    samples = generator.integers(len(scores), size=(300, len(scores)))
    aucs = [roc_auc_score(labels[rows], scores[rows]) for rows in samples]

    estimate = pool_sites(sites)

    assert estimate.confidence_interval == pytest.approx(
        np.percentile(aucs, [2.5, 97.5]), abs=0.004
    )
    actual = [(point.positive_fraction, point.mean_score) for point in estimate.calibration]
    expected = np.transpose(calibration_curve(labels, scores, n_bins=10))
    assert np.array(actual) == pytest.approx(expected, abs=0.04)


@pytest.mark.parametrize("size", [165, 3520, 100_000])
def test_outer_bins_are_narrow_despite_ties(size):
    scores = 1 / (1 + np.exp(np.random.default_rng(0).normal(size=2 * size)))

    counts = build_subgroups(scores, np.arange(2 * size) % 2)[""].negative.counts

    assert max(counts[0], counts[-1]) <= max(MINIMUM, size / 250)
