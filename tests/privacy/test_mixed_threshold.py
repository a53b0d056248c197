"""The threshold of a head that reads reports, in new federations and in existing ones."""

import numpy as np
import pytest

from blockfed import Client
from blockfed.model.config import FederationConfig, Settings
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.testing import LocalCluster
from tests.control.harness import run_command
from tests.privacy.test_example_threshold import CONFIG, SHAPES
from tests.support import write_init_inputs

TIMEOUT_SECONDS = 120
TABLE_KEY, MIXED_KEY = "rounds.min_table_examples", "rounds.min_mixed_examples"


def create_cluster(directory, settings=""):
    tensors = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    inputs = write_init_inputs(directory, CONFIG + settings, tensors)
    return LocalCluster(*inputs, directory, replica_count=1, worker_count=1)


def enroll_sites(cluster):
    return [cluster.enroll_site(name, ["pathology", "report"]) for name in "abc"]


def train_head(cluster, sites, example_counts):
    """Return whether a round with these counts changes the head."""
    for directory, count in zip(sites, example_counts, strict=True):
        with Client(directory) as client:
            base = client.fetch_version(timeout=TIMEOUT_SECONDS)
            tensors = {"head.weight": base.tensors["head.weight"] + 1}
            client.submit_update(base, tensors, {"head": count}, timeout=TIMEOUT_SECONDS)
    cluster.close_round(TIMEOUT_SECONDS)
    with Client(sites[0]) as client:
        weight = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors["head.weight"]
    return (weight != base.tensors["head.weight"]).any()


def test_head_of_a_new_federation_needs_8192_examples(tmp_path):
    with create_cluster(tmp_path) as cluster:
        sites = enroll_sites(cluster)

        assert not train_head(cluster, sites, [4096, 4095, 5000])
        status = " ".join(run_command(cluster, "status").split())
        assert "had 8,191 report examples, and min_examples.head is 8,192" in status
        assert "blockfed config set min_examples.BLOCK=COUNT" in status
        assert train_head(cluster, sites, [4096, 4096, 5000])

        run_command(cluster, "config", "set", "min_examples.head=512")
        for directory in sites:
            set_policy_value(directory, "min_threshold_examples", 512)
        assert train_head(cluster, sites, [256] * 3)


def test_federation_without_a_stored_value_keeps_512_until_the_upgrade_step(tmp_path, monkeypatch):
    settings = Settings(has_table={"slide": False})  # otherwise what `init` of 0.3.0 stored
    monkeypatch.setattr(FederationConfig, "settings", settings)
    with create_cluster(tmp_path) as cluster:
        sites = enroll_sites(cluster)

        assert f"{MIXED_KEY} = 512" in run_command(cluster, "config", "set", f"{TABLE_KEY}=20000")
        assert train_head(cluster, sites, [256] * 3)

        run_command(cluster, "config", "set", f"{MIXED_KEY}=8192")
        assert not train_head(cluster, sites, [256] * 3)


@pytest.fixture(scope="module")
def operator(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.operator


@pytest.mark.parametrize(
    ("old_table_count", "old_mixed_count", "values", "expected"),
    [
        (0, 0, {TABLE_KEY: None}, 8192),  # `init` had capped it
        (0, 0, {TABLE_KEY: 4096}, 4096),
        (0, 0, {TABLE_KEY: 16384, MIXED_KEY: 0}, 0),
        (0, 0, {"rounds.min_contributors": 4}, 0),
        (16384, 512, {TABLE_KEY: 20000}, 512),
        (16384, 512, {MIXED_KEY: None}, 8192),
        (16384, 8192, {TABLE_KEY: 0}, 8192),
        (16384, 8192, {TABLE_KEY: 0, MIXED_KEY: None}, 0),
        (16384, 16384, {TABLE_KEY: 20000}, 16384),
    ],
)
def test_only_its_own_key_lowers_the_threshold(
    operator, old_table_count, old_mixed_count, values, expected
):
    old_values = {TABLE_KEY: old_table_count, MIXED_KEY: old_mixed_count}
    operator.change_settings(old_values, TIMEOUT_SECONDS)

    settings = operator.change_settings(values, TIMEOUT_SECONDS)

    assert settings.rounds.min_mixed_examples == expected
