"""What a member reads from the difference of two versions, on a real cluster."""

import pytest
import torch
from torch import nn

from benchmarks.token_scores import count_recovered, score_inputs, score_rows
from blockfed import Client
from blockfed.model.thresholds import REMEDIES
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model
from tests.control.harness import run_command

SITE_COUNT, TIMEOUT_SECONDS = 3, 60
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


def run_round(cluster, model, site_directories, train_functions):
    """Return what a member that trained nothing sees: the difference of two versions."""
    with Client(
        cluster.enroll_site(f"observer-{cluster.operator.get_status().latest.number}")
    ) as client:
        old_tensors = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors
        for directory, train_model in zip(site_directories, train_functions, strict=True):
            (directory / "progress.safetensors").unlink(missing_ok=True)  # of the held blocks
            for training_round in join_federation(model, directory, timeout=TIMEOUT_SECONDS):
                assert training_round.submit({"report": train_model()})
                break
        cluster.close_round(TIMEOUT_SECONDS)
        new_tensors = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors
    return {name: torch.tensor(new_tensors[name] - old_tensors[name]) for name in new_tensors}


def start_federation(model, directory, trained_table):
    """Return a cluster with the draft configuration, in which `trained_table` may train."""
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(model, model_path, config_path)
    if trained_table:
        text = f'[model]\ntrained_tables = ["{trained_table}"]'
        config_path.write_text(config_path.read_text().replace("[model]", text))
    return LocalCluster(config_path, model_path, directory, replica_count=1, worker_count=1)


def enroll_sites(cluster, allowed_table):
    directories = [cluster.enroll_site(f"hospital-{index}") for index in range(SITE_COUNT)]
    for directory in directories if allowed_table else ():
        (directory / "policy.toml").write_text(f'allowed_lookup_tables = ["{allowed_table}"]')
    return directories


def set_threshold(cluster, sites, threshold):
    for directory in sites:
        set_policy_value(directory, "min_threshold_examples", threshold)
    change = SettingsChange(values={"rounds.min_table_examples": threshold})
    cluster.operator.call(CHANGE_SETTINGS, change, TIMEOUT_SECONDS)


def recover_tokens(cluster, model, sites, example_counts, common_token_count=COMMON_TOKEN_COUNT):
    """Return the steps, and the planted tokens found in the table and in the layer after it."""

    def create_train_function(site_index):
        def train_model():
            tokens = torch.randint(common_token_count, (example_counts[site_index], 4))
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
        sites = enroll_sites(cluster, allowed_table="lexicon.weight")
        set_threshold(cluster, sites, 0)

        _, recovered_counts = recover_tokens(cluster, model, sites, [2, 2, 2])

    assert recovered_counts == [len(PLANTED_TOKENS)] * 2


def test_draft_configuration_reveals_no_planted_token(model, tmp_path, caplog):
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)
        cluster.operator.change_settings({"rounds.max_count_ratio": 10_000})  # the counts' growth
        for example_counts in ([2, 2, 2], [8192, 8191, 20000]):
            steps, _ = recover_tokens(cluster, model, sites, example_counts)
            assert not any(step.any() for step in steps.values())
        status = " ".join(run_command(cluster, "status").split())
        assert "block hidden was held in the last round: too_few_examples" in status
        assert "had 16,383 examples, and min_examples.hidden is 16,384" in status
        assert REMEDIES in status
        assert "version 1 held blocks 'head', 'hidden'" in caplog.text
        assert REMEDIES in caplog.text
        assert "too_few_examples" in run_command(cluster, "version", "show", "2", "--json")

        steps, recovered_counts = recover_tokens(cluster, model, sites, [8192] * 3)

        assert steps["hidden.weight"].any()
        assert not steps["lexicon.weight"].any()
        assert recovered_counts == [0, 0]
        assert not cluster.operator.get_status().alerts


def test_threshold_does_not_protect_reports_with_fewer_tokens_than_the_width(model, tmp_path):
    """docs/privacy.md states this limit."""
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)

        _, recovered_counts = recover_tokens(cluster, model, sites, [8192] * 3, 40)

    assert recovered_counts == [0, len(PLANTED_TOKENS)]


def test_count_for_a_block_of_constants_changes_nothing(model, tmp_path):
    initial_table = model.lexicon.weight.detach().clone()
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        for site in enroll_sites(cluster, allowed_table=None):
            for training_round in join_federation(model, site, timeout=60):
                model(torch.tensor([PLANTED_TOKENS])).sum().backward()
                torch.optim.SGD(model.parameters(), lr=0.1).step()
                assert training_round.submit({"report": 8192, "lexicon": 8192})
                break
        cluster.close_round()

        list(join_federation(model, cluster.enroll_site("reader"), round_count=0, timeout=60))

        assert cluster.operator.get_status().blocks["hidden"].revision == 1
    assert torch.equal(model.lexicon.weight, initial_table)


def test_tied_table_is_bit_identical_while_its_reader_advances(model, tmp_path):
    model.hidden, model.head = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, VOCABULARY_SIZE, False)
    model.head.weight = model.lexicon.weight
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        sites = enroll_sites(cluster, allowed_table=None)
        set_threshold(cluster, sites, 0)

        steps, _ = recover_tokens(cluster, model, sites, [2, 2, 2])

    assert {name for name, step in steps.items() if step.any()} == {"hidden.weight", "hidden.bias"}


def test_loop_sends_nothing_without_consent_and_says_why(model, tmp_path, caplog):
    with start_federation(model, tmp_path, trained_table=None) as cluster:
        set_threshold(cluster, [], 0)

        for training_round in join_federation(model, cluster.enroll_site("hospital")):
            model(torch.zeros(2, 4, dtype=torch.long)).sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            assert training_round.submit({"report": 2}) is None
            break

        assert not cluster.operator.get_record(cluster.close_round()).ledger.updates
    assert "the example threshold is 0, and this site's minimum is 16,384" in caplog.text
