"""The demo's stacked sites stand for hospitals that each run their own PyTorch loop."""

import copy
from dataclasses import replace

import numpy as np

from blockfed import Client
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.schedule import Schedule
from blockfed.torch import join_federation
from tests.demo.test_training import train_with_plain_loop


def test_join_federation_gives_the_same_version_as_the_simulated_sites(tmp_path):
    federation = create_reference_federation(0, 20, Schedule(round_count=1, late_fraction=0))
    sites = sorted(federation.sites, key=lambda site: "pathology" not in site.modalities)[:6]
    federation = replace(federation, sites=sites)
    server = InMemoryServer(federation)
    list(train_in_memory(federation, server))

    with start_cluster(federation, tmp_path) as cluster:
        for site in sites:
            model = copy.deepcopy(federation.model)
            site_directory = cluster.enroll_site(site.name, site.modalities)
            for training_round in join_federation(model, site_directory, timeout=60):
                train_with_plain_loop(model, site)
                training_round.submit(dict.fromkeys(site.modalities, len(site.training_examples)))
                break
        cluster.close_round()
        with Client(cluster.enroll_site("reader")) as client:
            version = client.fetch_version(timeout=60)

    assert version.block_revisions["encoder.pathology"] == 1
    for name, expected_values in server.versions[1].items():
        np.testing.assert_allclose(version.tensors[name], expected_values, atol=2e-4)
