"""What a member reads from the difference of two versions, on a real cluster."""

import pytest
import torch
from torch import nn

from benchmarks.token_recovery import (
    SITE_COUNT,
    count_recovered,
    enroll_sites,
    run_round,
    score_inputs,
    score_rows,
    set_threshold,
    start_federation,
)
from blockfed.torch import join_federation
from tests.control.harness import run_command

VOCABULARY_SIZE, COMMON_TOKEN_COUNT, WIDTH = 2000, 500, 64
PLANTED_TOKENS = [611, 840, 1023, 1377, 1502, 1999]
CANDIDATES = torch.arange(COMMON_TOKEN_COUNT, VOCABULARY_SIZE)


class ReportClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.lexicon = nn.Embedding(VOCABULARY_SIZE, WIDTH)
        self.hidden = nn.Linear(WIDTH, 2 * WIDTH)
        self.head = nn.Linear(2 * WIDTH, 1)

    def forward(self, tokens):
        return self.head(self.hidden(self.lexicon(tokens)).relu().mean(1))


@pytest.fixture
def model():
    torch.manual_seed(0)
    return ReportClassifier()


def recover_tokens(cluster, model, sites, example_counts):
    """Return the steps, and the planted tokens found in the table and in the layer after it."""

    def create_train_function(site_index):
        def train_model():
            tokens = torch.randint(COMMON_TOKEN_COUNT, (example_counts[site_index], 4))
            tokens[0, :2] = torch.tensor(PLANTED_TOKENS[site_index::SITE_COUNT])
            model.zero_grad()
            (model(tokens) - torch.randn(len(tokens), 1) - 1).square().mean().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()  # the table is not frozen
            return len(tokens)

        return train_model

    steps = run_round(cluster, model, sites, [create_train_function(i) for i in range(SITE_COUNT)])
    row_scores = score_rows(steps["lexicon.weight"][CANDIDATES])
    layer_scores = score_inputs(steps["hidden.weight"], model.lexicon.weight.detach()[CANDIDATES])
    counts = [count_recovered(x, CANDIDATES, PLANTED_TOKENS) for x in (row_scores, layer_scores)]
    return steps, counts


def test_both_recoveries_succeed_without_the_defaults(model, tmp_path):
    with start_federation(model, tmp_path, trained_table="lexicon.weight") as cluster:
        set_threshold(cluster, 0)
        sites = enroll_sites(cluster, allowed_table="lexicon.weight")

        _, recovered_counts = recover_tokens(cluster, model, sites, [2, 2, 2])

    assert recovered_counts == [len(PLANTED_TOKENS)] * 2


def test_draft_configuration_reveals_no_planted_token(model, tmp_path):
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)
        for example_counts in ([2, 2, 2], [1024, 1023, 5000]):
            steps, _ = recover_tokens(cluster, model, sites, example_counts)
            assert not any(step.any() for step in steps.values())
        status = " ".join(run_command(cluster, "status").split())
        assert "block hidden was held in the last round: too_few_examples" in status
        assert "had 2,047 examples, and min_examples.hidden is 2,048" in status
        assert "too_few_examples" in run_command(cluster, "version", "show", "2", "--json")

        steps, recovered_counts = recover_tokens(cluster, model, sites, [1024, 1024, 1024])

        assert steps["hidden.weight"].any()
        assert not steps["lexicon.weight"].any()
        assert recovered_counts == [0, 0]
        assert not cluster.operator.get_status().alerts


def test_count_for_a_block_of_constants_changes_nothing(model, tmp_path):
    initial_table = model.lexicon.weight.detach().clone()
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        for site in enroll_sites(cluster, allowed_table=None):
            for training_round in join_federation(model, site, timeout=60):
                model(torch.tensor([PLANTED_TOKENS])).sum().backward()
                torch.optim.SGD(model.parameters(), lr=0.1).step()
                assert training_round.submit({"report": 1024, "lexicon": 1024})
                break
        cluster.close_round()

        list(join_federation(model, cluster.enroll_site("reader"), round_count=0, timeout=60))

        assert cluster.operator.get_status().blocks["hidden"].revision == 1
    assert torch.equal(model.lexicon.weight, initial_table)
