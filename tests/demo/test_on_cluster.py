"""Real training through a local cluster."""

import json
import subprocess
import sys
from collections import Counter
from dataclasses import replace
from itertools import product

import numpy as np

from benchmarks.learning.pathology import add_faults
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.on_cluster import train_on_cluster
from blockfed.demo.schedule import Schedule
from blockfed.model.config import RoundConfig


class HonestUpdatesServer(InMemoryServer):
    def commit_round(self, updates):
        honest = [update for update in updates if update.job.delta_scale == 1]
        if len(self.versions) == 1:  # without limits, the fault holds its blocks
            held = {b for u in updates if u.job.delta_scale != 1 for b in u.example_counts}
            for update, block in product(honest, held):
                update.example_counts.pop(block, None)
        return super().commit_round(honest)


def test_demo_learns_pathology_far_better_than_fedavg(tmp_path):
    command = [sys.executable, "-m", "blockfed", "demo", "--sites", "50", "--rounds", "12"]

    process = subprocess.run(
        [*command, "--json", "--output", tmp_path], stdout=subprocess.PIPE, check=True
    )

    summary = json.loads(process.stdout.splitlines()[-1])
    assert summary["pathology_auc"] >= summary["fedavg_pathology_auc"] + 0.15
    assert summary["common_auc"] >= summary["fedavg_common_auc"]
    page = (tmp_path / "report.html").read_text()
    assert f"Pathology AUC {summary['pathology_auc']:.3f}" in page
    assert "rounds.min_table_examples = 0 and rounds.min_mixed_examples = 0" in page
    assert (tmp_path / "learning-curves.png").read_bytes().startswith(b"\x89PNG")


def test_cluster_with_faulty_sites_equals_aggregation_of_the_honest_ones():
    federation = create_reference_federation(0, 200, Schedule(round_count=6, late_fraction=0))
    rare_sites = [site for site in federation.sites if "pathology" in site.modalities]
    other_sites = [site for site in federation.sites if "pathology" not in site.modalities]
    federation = replace(
        federation, sites=rare_sites + other_sites[:5], rounds=RoundConfig(max_staleness=1)
    )
    federation = add_faults(federation, crash_count=1, late_count=1)
    server = HonestUpdatesServer(federation)
    list(train_in_memory(federation, server))

    results = list(train_on_cluster(federation, process_count=1))

    refusal_counts = Counter(reason for result in results for reason in result.refusals.values())
    assert refusal_counts["norm_outlier"] == 5
    assert refusal_counts["stale_base_version"] > 0
    assert results[-1].ledger.blocks["encoder.pathology"].step_norm > 0
    for result, expected_tensors in zip(results, server.versions[1:], strict=True):
        for name, expected_values in expected_tensors.items():
            np.testing.assert_allclose(result.tensors[name], expected_values, atol=2e-3)


def test_continuous_sites_equal_the_stacked_ones():
    federation = create_reference_federation(0, 20, Schedule(round_count=3, late_fraction=0))
    sites = sorted(federation.sites, key=lambda site: "pathology" not in site.modalities)[:6]
    federation = replace(federation, sites=sites, exchange_step_count=5)
    server = InMemoryServer(federation)
    list(train_in_memory(federation, server))

    results = list(train_on_cluster(federation, process_count=2))

    # Only `join_continuously` reports its carried steps.
    updates = results[-1].ledger.updates
    assert sum(update.step_count > sites[0].step_count for update in updates) == 2
    for name, expected_values in server.versions[-1].items():
        np.testing.assert_allclose(results[-1].tensors[name], expected_values, atol=2e-3)
