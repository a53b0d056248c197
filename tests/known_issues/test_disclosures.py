"""What versions and uploads reveal under the default settings. See docs/known-issues.md."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.token_scores import count_recovered, score_inputs
from blockfed import Client
from tests.privacy.test_token_recovery import (
    CANDIDATES,
    COMMON_TOKEN_COUNT,
    PLANTED_TOKENS,
    SITE_COUNT,
    TIMEOUT_SECONDS,
    VOCABULARY_SIZE,
    ReportClassifier,
    enroll_sites,
    recover_tokens,
    run_round,
    start_federation,
)

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def train_on_two_reports(model, directory, declared_count):
    """Return the step of a version to which each site contributes two reports."""

    def create_train_function(site_index):
        def train_model():
            tokens = torch.randint(COMMON_TOKEN_COUNT, (2, 4))
            tokens[0, :2] = torch.tensor(PLANTED_TOKENS[site_index::SITE_COUNT])
            model.zero_grad()
            (model(tokens) - 1).square().mean().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            return declared_count

        return train_model

    with start_federation(model, directory, trained_table=None) as cluster:
        functions = [create_train_function(index) for index in range(SITE_COUNT)]
        return run_round(cluster, model, enroll_sites(cluster, allowed_table=None), functions)


def test_templated_reports_reveal_no_word_at_the_threshold(tmp_path):
    torch.manual_seed(0)
    model = ReportClassifier()
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)
        _, recovered_counts = recover_tokens(cluster, model, sites, [8192] * 3, 40)

    assert recovered_counts == [0, 0]


def test_many_versions_reveal_no_word_that_the_first_conceals(tmp_path):
    """Each version adds linear equations in the same unknowns: each token's sum of labels."""
    torch.manual_seed(0)
    model = ReportClassifier()
    model.lexicon, model.hidden = nn.Embedding(VOCABULARY_SIZE, 32), nn.Linear(32, 16)
    model.head = nn.Linear(16, 1).requires_grad_(False)
    nn.init.normal_(model.head.weight)
    reports = torch.randint(COMMON_TOKEN_COUNT, (SITE_COUNT, 8192, 4))
    reports[:, :2, 0] = torch.tensor(PLANTED_TOKENS).view(SITE_COUNT, 2)
    labels = torch.randint(2, (SITE_COUNT, 8192, 1)) * 2 - 1
    table, gradients, steps = model.lexicon.requires_grad_(False).weight, [], []

    def train_model(site_index):
        if site_index == 0:  # every member can compute each token's gradient at the version
            factors = (model.hidden(table) > 0) * model.head.weight
            gradients.append((factors[:, :, None] * table[:, None]).flatten(1).T.double())
        model.zero_grad()
        (-labels[site_index] * model(reports[site_index])).mean().backward()
        torch.optim.SGD(model.hidden.parameters(), lr=100).step()
        return 8192

    def count_recovered_words(version_count):
        matrix = torch.cat(gradients[:version_count])
        gram_matrix = matrix.T @ matrix + 1e-6 * torch.eye(VOCABULARY_SIZE)
        sums = torch.linalg.solve(gram_matrix, matrix.T @ torch.cat(steps[:version_count]))
        return count_recovered(sums.abs()[CANDIDATES], CANDIDATES, PLANTED_TOKENS)

    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)
        functions = [partial(train_model, index) for index in range(SITE_COUNT)]
        for _ in range(5):
            step = run_round(cluster, model, sites, functions)["hidden.weight"]
            steps.append(step.flatten().double())

    if count_recovered_words(1) > 1:
        pytest.fail("the first version alone reveals the words")  # not the expected failure
    assert count_recovered_words(5) <= 1


def test_overstated_example_counts_reveal_no_word(tmp_path):
    torch.manual_seed(0)
    model = ReportClassifier()

    steps = train_on_two_reports(model, tmp_path, declared_count=8192)

    scores = score_inputs(steps["hidden.weight"], model.lexicon.weight.detach()[CANDIDATES])
    assert count_recovered(scores, CANDIDATES, PLANTED_TOKENS) == 0


def test_upload_size_does_not_depend_on_the_count_of_changed_rows(tmp_path):
    sizes, model = [], nn.Sequential(nn.Linear(2048, 100, bias=False))
    config_text = 'name = "x"\nhas_table.0 = false\nblocks = [{ name = "0", tensors = ["*"] }]'
    (tmp_path / "federation.toml").write_text(config_text)
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        for row_count in (5, 40):
            with Client(directory := cluster.enroll_site(f"site-{row_count}")) as client:
                base = client.fetch_version(timeout=TIMEOUT_SECONDS)
                weight = base.tensors["0.weight"].copy()
                weight[:row_count] += np.random.default_rng(0).normal(0, 1e-3, (row_count, 2048))
                client.submit_update(
                    base, {"0.weight": weight}, {"0": 100}, timeout=TIMEOUT_SECONDS
                )
                (path,) = (directory / "outbox").glob("*.chunks")
                sizes.append(path.stat().st_size)

    assert min(sizes) > 0.9 * max(sizes)
