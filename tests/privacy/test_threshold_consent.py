"""An operator cannot lower an example threshold for a site without its consent."""

import asyncio

import numpy as np
import pytest

from blockfed import Client, ConfigurationError, PolicyError
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.site.privacy.policy import read_policy
from blockfed.site.privacy.threshold_consent import FILE_NAME
from blockfed.testing import LocalCluster
from tests.control.harness import run_command
from tests.privacy.test_mixed_threshold import TIMEOUT_SECONDS, create_cluster, train_head
from tests.support import write_init_inputs

REMOVALS = [
    {"min_examples.head": 0},
    {"rounds.min_mixed_examples": 10},
    {"modalities.report.has_tokens": False},
]


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    defaults = {"rounds.min_mixed_examples": 8192, "modalities.report.has_tokens": True}
    shared_cluster.operator.change_settings(defaults | {"min_examples.head": None})
    shared_cluster.close_round()
    return shared_cluster


@pytest.fixture
def sites(cluster, tmp_path):
    prefix = f"site-{cluster.operator.get_status().site_count}"
    return [cluster.enroll_site(f"{prefix}-{i}", ["pathology", "report"]) for i in range(3)]


def submit_blocks(directory, blocks):
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT_SECONDS)
        tensors = {name: values + 1 for name, values in base.tensors.items()}
        client.submit_update(base, tensors, dict.fromkeys(blocks, 100), timeout=TIMEOUT_SECONDS)


def close_round(cluster):
    return cluster.operator.get_record(cluster.close_round()).ledger


@pytest.mark.parametrize("change", REMOVALS, ids=str)
def test_threshold_that_is_lowered_after_the_uploads_exposes_nothing(cluster, sites, change):
    for directory in sites:
        submit_blocks(directory, ["head"])

    cluster.operator.change_settings(change)

    assert close_round(cluster).blocks["head"].hold_reason == "too_few_examples"
    status = " ".join(run_command(cluster, "status").split())
    assert "a site's min_threshold_examples is 8,192" in status


@pytest.mark.parametrize("change", REMOVALS, ids=str)
def test_new_site_omits_a_block_below_the_default_and_says_why(cluster, sites, change, caplog):
    cluster.operator.change_settings(change)

    for directory in sites:
        submit_blocks(directory, ["head", "slide"])

    ledger = close_round(cluster)
    assert [list(update.example_counts) for update in ledger.updates] == [["slide"]] * 3
    assert ledger.blocks["slide"].hold_reason is None
    assert "this site's minimum is 8,192" in caplog.text
    status = " ".join(run_command(cluster, "status").split())
    assert f"'{sites[0].name}'" in status
    assert "train head only at a threshold of 8,192" in status
    with pytest.raises(PolicyError, match="set min_threshold_examples"):
        submit_blocks(sites[0], ["head"])


def test_consent_reaches_down_to_the_policys_minimum(cluster, sites):
    cluster.operator.change_settings({"min_examples.head": 200})
    for directory in sites:
        set_policy_value(directory, "min_threshold_examples", 200)

    assert train_head(cluster, sites, [100] * 3)
    assert "| head | 200 | 200 |" in cluster.operator.build_model_card().render_markdown()

    cluster.operator.change_settings({"min_examples.head": 199})
    with Client(sites[0]) as client:
        assert "head" in client.get_frozen_blocks(TIMEOUT_SECONDS)
    findings = "\n".join(map(str, asyncio.run(Diagnosis(sites[0]).run_checks())))
    assert "omit 'head': the example threshold is 199, and this site's minimum is 200" in findings


def test_existing_site_keeps_the_thresholds_of_its_upgrade(cluster, sites):
    cluster.operator.change_settings({"min_examples.head": 200})
    for directory in sites:
        with Client(directory) as client:
            client.fetch_version(timeout=TIMEOUT_SECONDS)
        (directory / FILE_NAME).unlink()  # release 0.4.1 writes only the other files

    assert train_head(cluster, sites, [100] * 3)

    cluster.operator.change_settings({"min_examples.head": 0})
    with pytest.raises(PolicyError, match="this site's minimum is 200"):
        submit_blocks(sites[0], ["head"])


def test_consent_for_a_study_that_the_policy_lacks_is_an_error(tmp_path):
    (tmp_path / "policy.toml").write_text("min_threshold_examples = { head = 10 }")

    with pytest.raises(ConfigurationError, match="'head', which allowed_studies lacks"):
        read_policy(tmp_path)


TEXT_CONFIG = """
name = "text"
modalities.report.has_tokens = {has_tokens}
blocks = [{{ name = "encoder", tensors = ["*"], modalities = ["report"] }}]
"""


@pytest.mark.parametrize("source", ["another study", "the policy"])
def test_study_that_denies_a_sites_tokens_gets_no_update(tmp_path, source):
    tensors, is_known = {"weight": np.ones((8, 8), np.float32)}, source == "another study"
    config = TEXT_CONFIG.format(has_tokens=str(is_known).lower())
    with LocalCluster(*write_init_inputs(tmp_path, config, tensors), tmp_path, 1, 1) as cluster:
        directory = cluster.enroll_site("site", ["report"])
        with Client(directory) as client:
            client.fetch_version(timeout=TIMEOUT_SECONDS)
        inputs = write_init_inputs(tmp_path, TEXT_CONFIG.format(has_tokens="false"), tensors)
        cluster.create_study("pilot", *inputs).enroll_sites({"site": ["report"]}, directory.parent)
        policy = 'allowed_studies = ["pilot"]\n' + 'token_modalities = ["report"]' * (not is_known)
        (directory / "policy.toml").write_text(policy)

        with Client(directory, study="pilot") as client:
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            with pytest.raises(PolicyError, match="this site's minimum is 16,384"):
                client.submit_update(base, {"weight": tensors["weight"] + 1}, {"encoder": 20})
