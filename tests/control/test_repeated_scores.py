"""The same examples' scores leave a site at most once for a version, whatever their name."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from itertools import count

import numpy as np
import pytest

from blockfed import Client
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.site.dry_run import DryRun
from blockfed.site.privacy.egress_log import read_log
from tests.control.harness import create_cluster

ROWS = np.arange(300)
LABELS = ROWS % 3 == 0
AGES = np.where(ROWS == 0, "child", "adult")
SEXES = np.resize(["f", "m"], len(ROWS))
SITE_NUMBERS = count()


def generate_scores(seed):
    return 1 / (1 + np.exp(-np.random.default_rng(seed).normal(2 * LABELS - 1)))


SCORES, OTHER_SCORES = generate_scores(0), generate_scores(1)
DECISIONS = SCORES.round()
REPEATED_EXAMPLES = {
    "equal": ((SCORES, LABELS), (SCORES, LABELS)),
    "omitted subgroup": ((SCORES, LABELS), (SCORES, LABELS, AGES)),
    "two attributes": ((SCORES, LABELS, SEXES), (SCORES, LABELS, AGES)),
    "row order": ((SCORES, LABELS), (SCORES[::-1], LABELS[::-1], SEXES)),
    "rounding errors": ((SCORES, LABELS), (SCORES.astype("f4") * (1 - 1e-6), LABELS, AGES)),
    "subset": ((SCORES, LABELS), (SCORES[::2], LABELS[::2])),
    "superset": ((SCORES[::2], LABELS[::2]), (SCORES, LABELS)),
    "one replaced row": ((SCORES[1:], LABELS[1:]), (SCORES[:-1], LABELS[:-1])),
    "one changed label": ((SCORES, LABELS), (SCORES, LABELS ^ (ROWS == 0))),
    "tied scores": ((DECISIONS, LABELS), (DECISIONS, LABELS, SEXES)),
    "tied subset": ((DECISIONS, LABELS), (DECISIONS[15:], LABELS[15:])),
}
DIFFERENT_EXAMPLES = {
    "first": (SCORES, LABELS),
    "scores": (OTHER_SCORES, LABELS),
    "labels": (SCORES, LABELS | (ROWS % 10 == 1)),
    "rounded scores": (SCORES.round(2), LABELS),
    "other rounded scores": (OTHER_SCORES.round(2), LABELS),
    "many rounded scores": (
        np.concatenate([*map(generate_scores, range(3, 13))]).round(2),
        [*LABELS] * 10,
    ),
    "decisions": (DECISIONS, LABELS),
    "other decisions": (OTHER_SCORES.round(), LABELS),
    "fewer decisions": (generate_scores(2).round()[:150], LABELS[:150]),
    "constant": (np.full(len(ROWS), 0.5), LABELS),
    "equal constant": (np.full(len(ROWS), 0.5), LABELS),
}
DISJOINT_EXAMPLES = {"even": (SCORES[::2], LABELS[::2]), "odd": (SCORES[1::2], LABELS[1::2])}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1) as cluster:
        yield cluster


@pytest.fixture
def directory(cluster):
    return cluster.enroll_site(f"site-{next(SITE_NUMBERS)}")


def report_examples(directory, name, scores, labels, subgroups=None):
    with Client(directory) as client:
        version = client.fetch_version()
        return client.report_scores(version, name, scores, labels, subgroups=subgroups)


def list_sent_findings(directory):
    return [name for line in read_log(directory) for name in line.record.evaluation.scores]


@pytest.mark.parametrize("case", REPEATED_EXAMPLES)
def test_second_name_is_refused(directory, case):
    first_examples, second_examples = REPEATED_EXAMPLES[case]
    first_report = report_examples(directory, "first", *first_examples)

    with pytest.raises(UpdateRefusedError, match=r"'second' were not sent.* as 'first'"):
        report_examples(directory, "second", *second_examples)

    assert list_sent_findings(directory) == ["first"]
    assert report_examples(directory, "first", *first_examples) == first_report
    report_examples(directory, "second", OTHER_SCORES, LABELS)  # the refusal stored nothing


@pytest.mark.parametrize("findings", [DIFFERENT_EXAMPLES, DISJOINT_EXAMPLES])
def test_different_findings_are_sent(directory, findings):
    for name, examples in findings.items():
        report_examples(directory, name, *examples)

    assert list_sent_findings(directory) == list(findings)


def test_next_version_is_independent_and_keeps_its_subgroups(cluster, directory):
    report_examples(directory, "first", SCORES, LABELS)
    cluster.close_round()

    assert list(report_examples(directory, "second", SCORES, LABELS, AGES).subgroups) == ["adult"]


def test_preview_is_refused_and_stores_nothing(directory):
    with Client(directory) as client:
        version = client.fetch_version()
        DryRun(directory).preview_scores(version, "second", SCORES, LABELS)
        client.report_scores(version, "first", SCORES, LABELS)

    with pytest.raises(UpdateRefusedError, match="as 'first'"):
        DryRun(directory).preview_scores(version, "second", SCORES, LABELS)


def test_one_of_concurrent_processes_sends(directory):
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
        futures = [pool.submit(report_examples, directory, x, SCORES, LABELS) for x in "abc"]

    assert sum(isinstance(x.exception(), UpdateRefusedError) for x in futures) == 2
    assert len(list_sent_findings(directory)) == 1
