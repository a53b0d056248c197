"""Measures the pooled AUC's error against scikit-learn's on the same synthetic scores.

Usage: python -m benchmarks.pooled_error [TRIAL_COUNT]
"""

import sys

import numpy as np
from sklearn.metrics import roc_auc_score, roc_curve

from blockfed.aggregation.pooled_scores import ScorePool
from blockfed.model.scores import ScoreReport
from blockfed.site.privacy.score_histograms import ScoredExamples, build_histograms

MIN_CELL_COUNT = 11
SHAPES = "normal", "heavy tails", "label noise"
# The site count, and each site's lowest count of negatives and of positives.
SIZES = (3, 80, 80), (10, 80, 80), (100, 80, 80), (10, 300, 300), (10, 40, 40), (10, 22, 22)
RARE_SIZES = (10, 1000, 22), (10, 1000, 11), (10, 1000, 8)


def generate_site(generator, shape, separation, negative_count, positive_count):
    """Return scores and labels. Each site has its own shift, scale and size."""
    counts = [generator.integers(n, 2 * n) for n in (negative_count, positive_count)]
    labels = np.repeat([0, 1], counts)
    is_flipped = generator.random(len(labels)) < (0.05 if shape == "label noise" else 0)
    noise = generator.normal(size=len(labels))
    if shape == "heavy tails":
        noise = generator.standard_t(3, len(labels))
    logits = noise + separation * ((labels ^ is_flipped) - 0.5) + generator.normal(0, 0.7)
    return 1 / (1 + np.exp(-(logits * generator.uniform(0.7, 2)).clip(-30, 30))), labels


def pool_sites(sites):
    """Return the estimate from the histograms of each site's scores and labels."""
    reports = {}
    for index, site in enumerate(sites):
        subgroups = build_histograms(ScoredExamples.parse_arguments("x", *site), MIN_CELL_COUNT)
        reports[str(index)] = ScoreReport(min_cell_count=MIN_CELL_COUNT, subgroups=subgroups)
    pool = ScorePool(reports, {site: report.example_count for site, report in reports.items()})
    return pool.list_results("x", 0.9)[0].estimate


def measure_errors(shape, site_count, negative_count, positive_count, trial_count):
    """Return the absolute errors of the AUC and of the sensitivity, in each trial with a result."""
    errors = []
    for seed in range(trial_count):
        generator = np.random.default_rng(seed)
        arguments = generator, shape, generator.uniform(0.7, 3.5), negative_count, positive_count
        sites = [generate_site(*arguments) for _ in range(site_count)]
        scores, labels = map(np.concatenate, zip(*sites, strict=True))
        if estimate := pool_sites(sites):
            sensitivity = np.interp(0.1, *roc_curve(labels, scores)[:2])
            exact = roc_auc_score(labels, scores), sensitivity
            errors.append(np.subtract((estimate.auc, estimate.sensitivity), exact))
    return np.abs(errors)


def main(trial_count):
    print("sites, negatives, positives: AUC's 95th percentile and maximum, sensitivity's 95th")
    for sizes in SIZES + RARE_SIZES:
        cells = []
        for shape in SHAPES:
            if len(errors := measure_errors(shape, *sizes, trial_count)):
                auc, sensitivity = np.percentile(errors, 95, axis=0)
                cells.append(f"{shape} {auc:.3f} {errors[:, 0].max():.3f} {sensitivity:.3f}")
        print(sizes, " | ".join(cells) or "no result", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 200)
