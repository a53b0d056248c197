"""A site continues with the private blocks and the statistics that a release stored."""

import json

import pytest
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.testing import LocalCluster
from tests.compatibility.test_stored_formats import (
    connect_stored_site,
    extract_fixture,
    restart_on_stored_data,
)
from tests.compatibility.write_site_fixture import TIMEOUT, report_features, train_round


@pytest.fixture(scope="module", params=["site-0.4.0", "site-0.4.1"])
def stored_site(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored-site")
    stored = extract_fixture(request.param, directory / "stored")
    expected = json.loads((stored / "expected.json").read_text())
    inputs = stored / "federation.toml", stored / "model.safetensors"
    with LocalCluster(*inputs, directory, replica_count=1, worker_count=2) as cluster:
        restart_on_stored_data(cluster, stored)
        connect_stored_site(cluster, stored / "site", "site", expected["credential_id"])
        yield cluster, stored / "site", expected["features"]


def test_stored_private_blocks_are_exported_and_trained_further(stored_site, tmp_path):
    _, site, _ = stored_site

    with Client(site) as client:
        client.export_site_model(tmp_path / "first", "first", timeout=TIMEOUT)

    tensors = {name: values.tolist() for name, values in load_file(tmp_path / "first").items()}
    assert tensors == {"shared": [1] * 4, "local": [2] * 4}
    assert train_round(site) == [6] * 4


def test_stored_statistics_still_hide_one_added_example(stored_site):
    cluster, site, features = stored_site

    stored_report = cluster.operator.get_statistics(TIMEOUT).reports["site"]
    report = report_features(site, added_count=1)

    assert stored_report.model_dump(mode="json")["features"] == features
    assert report.model_dump(mode="json")["features"] == features
    assert report_features(site, added_count=20).features["label"].cells == {"yes": 70, "no": 50}
