"""`report_scores`, and the pooled results of a real cluster."""

import json
from xml.etree import ElementTree

import numpy as np
import pytest
from sklearn.metrics import roc_auc_score, roc_curve

from blockfed import Client
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.security.signed_release import verify_release
from blockfed.site.dry_run import DryRun
from blockfed.site.privacy.egress_log import read_log
from blockfed.site.privacy.policy import PolicyError
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import run_blockfed

METRIC = "edema.pooled_auc"
SHIFTS = {"a": -1.5, "b": 0.0, "c": 1.5}


def generate_examples(seed, shift, separation=2.0, class_counts=(330, 220)):
    generator, labels = np.random.default_rng(seed), np.repeat([0, 1], class_counts)
    logits = generator.normal(shift + separation * (labels - 0.5))
    return 1 / (1 + np.exp(-logits)), labels, np.resize(["<f>", "m"], len(labels))


def report_examples(directory, examples, name="edema"):
    with Client(directory) as client:
        return client.report_scores(
            client.fetch_version(), name, *examples[:2], subgroups=examples[2]
        )


def compute_exact_auc(sites, subgroup=None):
    scores, labels, subgroups = map(np.concatenate, zip(*sites, strict=True))
    mask = subgroups == subgroup if subgroup else ...
    return pytest.approx(roc_auc_score(labels[mask], scores[mask]), abs=0.01)


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


def test_every_view_matches_scikit_learn(cluster, tmp_path):
    sites = {name: generate_examples(i, shift) for i, (name, shift) in enumerate(SHIFTS.items())}
    sites["healthy"] = generate_examples(9, 1, class_counts=(220, 0))
    for name, examples in sites.items():
        report_examples(cluster.enroll_site(name), examples)
    cluster.operator.name_version(0, "v0")
    scores, labels, _ = map(np.concatenate, zip(*sites.values(), strict=True))
    plots_path, release = tmp_path / "plots.svg", tmp_path / "release"

    arguments = "version", "compare", "--pooled", "--specificity=0.8"
    rows = json.loads(run_command(cluster, *arguments, f"--plots={plots_path}", "--json"))
    cluster.close_round()
    text = run_command(cluster, *arguments)
    run_command(cluster, "version", "release", "v0", f"--output={release}")
    dashboard = cluster.operator.call(GET_DASHBOARD, SiteFilter()).regions["results"]

    total = rows[0]["estimate"]
    assert [row["subgroup"] for row in rows] == [None, "<f>", "m"]
    for row in rows:
        assert row["estimate"]["auc"] == compute_exact_auc(sites.values(), row["subgroup"])
    expected_sensitivity = np.interp(0.2, *roc_curve(labels, scores)[:2])
    assert total["sensitivity"] == pytest.approx(expected_sensitivity, abs=0.02)
    assert total["binning_range"][0] < roc_auc_score(labels, scores) < total["binning_range"][1]
    assert (rows[0]["site_count"], rows[0]["omitted_positive_site_count"]) == (4, 1)
    card = (release / "model-card.md").read_text()
    assert all(f"{total['auc']:.3f}" in view for view in (text, card, dashboard))
    assert "positives of 1 site" in card
    assert "<polyline" in dashboard
    assert "<f>" not in dashboard
    assert len(ElementTree.parse(plots_path).findall(".//{*}polyline")) == 6
    verify_release(release, cluster.federation_directory / "ca.pem")
    assert "no AUC of its own" in run_command(cluster, "version", "compare", "--by-site")
    assert "Over all examples" in run_command(cluster, "version", "compare")


def test_exclusions_and_revocations_apply(cluster):
    sites = {name: generate_examples(i, shift) for i, (name, shift) in enumerate(SHIFTS.items())}
    for name, examples in sites.items():
        report_examples(cluster.enroll_site(name), examples)
    cluster.close_round()
    operator = cluster.operator

    def assert_sites(names):
        auc = operator.get_pooled_results(0)[0].estimate.auc
        assert auc == compute_exact_auc([sites[name] for name in names])
        assert operator.get_evaluation(0)[METRIC].mean == auc

    assert_sites("abc")
    run_command(cluster, "version", "exclude-report", "0", "a", "--metric", METRIC)
    assert_sites("bc")
    operator.revoke_site("c")
    assert_sites("b")


def test_pooled_auc_selects_the_best_version_at_the_common_sites(cluster):
    """Version 2 is worse, but has the highest pooled AUC, because the shifted site is absent."""
    shifts = dict.fromkeys("abcde", 0) | {"shifted": 5}
    directories = {name: cluster.enroll_site(name) for name in shifts}
    operator = cluster.operator
    for number, separation in enumerate((1, 2, 1.8)):
        for seed, (name, shift) in enumerate(shifts.items()):
            if (number, name) != (2, "shifted"):
                report_examples(directories[name], generate_examples(seed, shift, separation))
        if number < 2:
            cluster.close_round()

    aucs = [operator.get_evaluation(number)[METRIC].mean for number in range(3)]

    assert aucs == sorted(aucs)
    assert operator.find_best_version(METRIC) == 1


def test_pooled_auc_stops_the_study(cluster):
    directories = [cluster.enroll_site(name) for name in "ab"]
    keys = f"stopping.metric={METRIC}", "stopping.max_rounds_without_improvement=2"
    run_command(cluster, "config", "set", *keys)

    def run_round(separation):
        for seed, directory in enumerate(directories):
            report_examples(directory, generate_examples(seed, seed, separation))
            submit_increment(directory, {"trunk": 1})
        cluster.close_round()
        return cluster.operator.get_status().finish_reason is not None

    assert list(map(run_round, [1, 2, 1.5, 1.8])) == [False, False, False, True]


def test_only_the_first_report_leaves_the_site(cluster):
    directory, examples = cluster.enroll_site("a"), generate_examples(0, 0)
    first_report = report_examples(directory, examples)

    assert report_examples(directory, examples) == first_report
    with pytest.raises(UpdateRefusedError, match="were not sent"):
        report_examples(directory, generate_examples(1, 0))

    records = [line.record for line in read_log(directory)]
    assert [x.evaluation.scores for x in records] == [{"edema": first_report}] * 3
    assert "histograms of scores" in run_blockfed("site", "log", str(directory)).stdout


@pytest.mark.parametrize(
    ("policy", "expected_message"),
    [
        ('allowed_metrics = ["loss"]', "are not allowed"),
        ("min_cell_count = 300", "need 600 examples"),
        (
            "[differential_privacy]\nepsilon = 8\ndelta = 1e-5\nexample_counts = {trunk = 9}",
            "noise",
        ),
    ],
)
def test_policy_and_dry_run(cluster, policy, expected_message):
    directory, (scores, labels, _) = cluster.enroll_site("a"), generate_examples(0, 0)
    with Client(directory) as client:
        version = client.fetch_version()
        preview = DryRun(directory).preview_scores(version, "x", scores, labels)
        assert client.report_scores(version, "x", scores, labels) == preview
        (directory / "policy.toml").write_text(policy)

        for send in (client.report_scores, DryRun(directory).preview_scores):
            with pytest.raises(PolicyError, match=expected_message):
                send(version, "edema", scores, labels)

    assert len(list(read_log(directory))) == 1
