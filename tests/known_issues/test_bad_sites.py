"""What the guard reveals, and whom `audit agreement` names. See docs/known-issues.md."""

import asyncio

import numpy as np
import pytest

from blockfed.server.coordinator.rules import agreement
from blockfed.server.worker.samples import _compute_cosines
from tests.coordinator.norm_histories import GuardedBlock

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")

EXAMPLE_COUNT, FEATURE_COUNT = 500, 512


def find_largest_accepted_norm(other_norm):
    """Site 0 lowers its norm by 1% after each refusal."""
    block = GuardedBlock(5)
    block.commit_round([0.1] + [other_norm] * 4)
    ledger, norm = block.ledger, 1000
    while block.commit_round([norm, *[other_norm] * 4]).get(0) == "norm_outlier":
        block.ledger, norm = ledger, 0.99 * norm
    return norm


def test_refusals_do_not_reveal_the_norm_of_other_sites():
    ratio = find_largest_accepted_norm(1.1) / find_largest_accepted_norm(1)

    assert ratio != pytest.approx(1.1, rel=0.02)


def list_named_sites(label_functions):
    """Return the sites with an alert after five rounds of a logistic regression's first step."""
    generator, agreements = np.random.default_rng(0), {}
    limit = agreement.compute_deficit_limit(1 / len(label_functions), len(label_functions))
    for number in range(5):
        updates = {}
        for site, compute_labels in label_functions.items():
            features = generator.normal(0.1, 1, (EXAMPLE_COUNT, FEATURE_COUNT))
            updates[site] = ((compute_labels(features) - 0.5) @ features).astype(np.float32)
        cosines = asyncio.run(_compute_cosines("trunk", updates))
        for site, scores in agreement.compute_block_scores([cosines]).items():
            previous = agreements.get(site)
            agreements[site] = agreement.add_round(previous, "", number, {"trunk": scores}, limit)
    return [site for site, result in agreements.items() if result.has_alert]


def test_honest_site_with_another_prevalence_is_not_named():
    label_functions = {str(index): lambda x: x[:, 0] > 1.3 for index in range(13)}

    assert list_named_sites(label_functions | {"referral": lambda x: x[:, 0] > -0.7}) == []


def test_shuffled_labels_among_three_sites_are_named():
    label_functions = {str(index): lambda x: x[:, 0] > 0.1 for index in range(2)}

    assert list_named_sites(label_functions | {"shuffled": lambda x: x[::-1, 0] > 0.1}) == [
        "shuffled"
    ]
