"""The pooled AUC misses its target of 0.01 for tied scores. See docs/known-issues.md."""

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score

from benchmarks.pooled_error import generate_site, pool_sites

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")

TRANSFORMS = {
    "five values": lambda scores: np.round(scores * 4) / 4,
    "nearly constant": lambda scores: 0.5 + (scores - 0.5) / 100,
    "logits below -16": lambda scores: scores * 1e-7,
}


@pytest.mark.parametrize("transform", TRANSFORMS)
def test_error_with_tied_scores_and_80_examples_of_each_class(transform):
    errors = []
    for generator in map(np.random.default_rng, range(10)):
        sites = [generate_site(generator, "normal", 1.8, 80, 80) for _ in range(5)]
        sites = [(TRANSFORMS[transform](scores), labels) for scores, labels in sites]
        scores, labels = map(np.concatenate, zip(*sites, strict=True))
        errors.append(pool_sites(sites).auc - roc_auc_score(labels, scores))

    assert np.abs(errors).max() < 0.01
