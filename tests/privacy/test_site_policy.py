"""A site sends the change of a lookup table only if its own policy allows it."""

import uuid
from pathlib import Path

import pytest
import torch
from safetensors.numpy import load_file, save_file
from torch import nn

from blockfed import Client, ConfigurationError, PolicyError
from blockfed.site.privacy.policy import (
    EGRESS_STATEMENT,
    SitePolicy,
    read_policy,
    write_default_policy,
)
from blockfed.site.submission.outbox import OutboxRecord
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation
from tests.control.harness import run_command
from tests.support import run_blockfed, write_init_inputs

# The model file has no list of tables, so the schema lacks `lexicon`, as in release 0.1.0.
CONFIG = """
name = "policy"
rounds = { min_contributors = 1 }
cluster = { chunk_bytes = 512, batch_delay_seconds = 0.02 }
model = { trained_tables = ["text.embedding.weight"] }
modalities.codes.has_tokens = false
blocks = [
    { name = "encoder.text", tensors = ["text.*"], modalities = ["report"] },
    { name = "encoder.codes", tensors = ["codes.*"], modalities = ["codes"] },
    { name = "encoder.slide", tensors = ["slide.*"], modalities = ["pathology"] },
]
"""
MODALITIES = ["report", "codes", "pathology"]
TEXT_TABLE = "text.embedding.weight"


def build_model():
    tables = {"text": "embedding", "codes": "lexicon", "slide": "position_embedding"}
    return nn.ModuleDict(
        {
            encoder: nn.ModuleDict({name: nn.Embedding(size, 4), "layer": nn.Linear(4, 1)})
            for (encoder, name), size in zip(tables.items(), (300, 400, 500), strict=True)
        }
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("policy")
    tensors = {name: tensor.numpy() for name, tensor in build_model().state_dict().items()}
    paths = write_init_inputs(directory, CONFIG, tensors)
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    cluster.close_round()
    return cluster.enroll_site(uuid.uuid4().hex, MODALITIES)


def allow_table(site, name):
    (site / "policy.toml").write_text(f'allowed_lookup_tables = ["{name}"]')


def train_and_submit(model, site, encoder_names):
    for training_round in join_federation(model, site, timeout=60):
        model.zero_grad()
        for table, layer in (model[name].values() for name in encoder_names):
            layer(table(torch.tensor([3, 99]))).sum().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        return training_round.submit({f"encoder.{name}": 10 for name in encoder_names})
    raise AssertionError("join_federation yielded no round")


def assert_nothing_was_sent(cluster, site):
    assert not any(cluster.operator.get_status().update_counts.values())
    assert not list((site / "outbox").iterdir())


@pytest.mark.parametrize(("encoder", "table"), [("text", "embedding"), ("codes", "lexicon")])
def test_module_sends_a_table_only_with_permission(cluster, site, encoder, table):
    model, name = build_model(), f"{encoder}.{table}.weight"
    allow_table(site, "*")  # not a pattern

    with pytest.raises(PolicyError, match=rf"'{name}'.*policy\.toml"):
        train_and_submit(model, site, [encoder])

    assert_nothing_was_sent(cluster, site)
    allow_table(site, name)
    assert train_and_submit(model, site, [encoder])


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_frozen_table_needs_no_permission_and_positions_hold_no_block(cluster, site, dtype):
    model = build_model().to(dtype)
    model["text"]["embedding"].requires_grad_(False)

    submission = train_and_submit(model, site, ["text", "slide"])
    cluster.close_round()

    outcome = submission.wait(60)
    assert (outcome.counted_blocks, outcome.held_blocks) == (["encoder.slide"], ["encoder.text"])


def test_operator_sets_the_threshold_of_a_block_that_the_schema_does_not_hold(cluster, site):
    model = build_model()
    model["codes"]["lexicon"].requires_grad_(False)
    assert "min_examples.encoder.codes = 1" in run_command(
        cluster, "config", "set", "min_examples.encoder.codes=1"
    )

    submission = train_and_submit(model, site, ["codes"])
    cluster.close_round()

    assert submission.wait(60).held_blocks == ["encoder.codes"]
    run_command(cluster, "config", "set", "min_examples.encoder.codes=default")
    assert cluster.operator.get_status().blocks["encoder.codes"].min_examples == 0
    error = run_command(cluster, "config", "set", "min_examples.other=1", expected_status=2)
    assert "no shared blocks ['other']" in error


def test_client_finds_a_change_that_was_made_in_the_base(cluster, site):
    with Client(site) as client:
        base = client.fetch_version(timeout=60)
        base.tensors[TEXT_TABLE][-1, -1] += 1

        with pytest.raises(PolicyError, match=TEXT_TABLE):
            client.submit_update(base, base.tensors, {"encoder.text": 10}, timeout=60)

    assert_nothing_was_sent(cluster, site)


@pytest.mark.parametrize("is_size_fixed", [False, True])
def test_policy_makes_the_upload_size_independent_of_the_values(cluster, is_size_fixed):
    name, sizes = "codes.lexicon.weight", []
    for row_count in (0, 5, 256):
        site = cluster.enroll_site(uuid.uuid4().hex, MODALITIES)
        (site / "policy.toml").write_text(f"fixed_upload_size = {str(is_size_fixed).lower()}")
        with Client(site) as client:
            base = client.fetch_version(timeout=60)
            base.tensors[name][:row_count] += 0.01
            client.submit_update(base, base.tensors, {"encoder.codes": 10}, timeout=60)
            (path,) = (site / "outbox").glob("*.json")
            record = OutboxRecord.decode(path.read_bytes())
            sizes.append((*sorted(record.sizes.items()), len(record.declaration.encode())))
    cluster.close_round()

    assert len(set(sizes)) == (1 if is_size_fixed else 3)


def test_ledger_has_the_trained_counts_and_the_unchanged_tensors(cluster, site):
    with Client(site) as client:
        base = client.fetch_version(timeout=60)
        base.tensors["codes.layer.weight"][0, -1] += 0.1
        arguments = base, base.tensors, {"encoder.codes": 10}
        with pytest.raises(ValueError, match=r"trained_counts\['report'\]"):
            client.submit_update(*arguments, trained_counts={"report": -1})
        client.submit_update(*arguments, trained_counts={"report": 4, "codes": 9}, timeout=60)

    (update,) = cluster.operator.get_record(cluster.close_round()).ledger.updates
    assert update.example_counts == {"encoder.codes": 10}
    assert update.trained_counts == {"report": 4, "codes": 9}
    assert int(update.unchanged_mask, 16) == 0b101  # codes.layer.bias and codes.lexicon.weight


def test_submit_command_applies_the_policy(cluster, site):
    base_path, trained_path = site / "base.safetensors", site / "trained.safetensors"
    assert run_blockfed("fetch", site, "-o", base_path).returncode == 0
    save_file({name: values + 1 for name, values in load_file(base_path).items()}, trained_path)

    result = run_blockfed("submit", site, trained_path, "--base", base_path, "--count", "report=9")

    assert result.returncode == 2
    assert TEXT_TABLE in result.stderr
    assert_nothing_was_sent(cluster, site)


def test_enrollment_writes_the_default_policy_and_states_what_leaves(cluster, tmp_path):
    run_command(cluster, "site", "invite", "st-anne", "--modalities=report", f"--output={tmp_path}")

    result = run_blockfed("site", "join", tmp_path / "st-anne.token", tmp_path / "site")

    assert EGRESS_STATEMENT in result.stdout
    assert (tmp_path / "site" / "policy.toml").exists()
    assert read_policy(tmp_path / "site") == SitePolicy()
    allow_table(tmp_path / "site", "w")
    write_default_policy(tmp_path / "site")
    assert read_policy(tmp_path / "site").allowed_lookup_tables == ("w",)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("allowed_tables = []", "allowed_tables: unknown key"),
        ('allowed_lookup_tables = "w"', "allowed_lookup_tables"),
        ("allowed_lookup_tables = [w]", "line 1"),
        ("", "is empty"),
        ("round_counts_to = 0", "round_counts_to"),
    ],
)
def test_invalid_policy_names_the_file_and_the_cause(tmp_path, text, message):
    (tmp_path / "policy.toml").write_text(text)

    with pytest.raises(ConfigurationError, match=rf"policy\.toml: .*{message}"):
        read_policy(tmp_path)


def test_manual_states_what_leaves_in_the_words_of_the_command():
    text = (Path(__file__).parents[2] / "docs/privacy-officer.md").read_text().replace("**", "")

    assert EGRESS_STATEMENT in " ".join(text.split())
