"""The best version: gaps in the reports, and the cost of a revocation."""

import pytest

from blockfed.model.evaluation import EvaluationReport
from blockfed.server.coordinator.state import evaluations
from tests.control.test_best_version_lineage import commit_and_evaluate
from tests.control.test_best_version_retention import clients, cluster  # noqa: F401
from tests.model.test_best_versions import (
    EvaluationTable,
    check_best_version,
    select_retained_versions,
    summarize_values,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_best_version_is_found_after_a_late_revocation(cluster, clients):  # noqa: F811
    cluster.operator.change_settings({"retention.best_versions": 1})
    for aucs in [(0.9, 0.1), *[(0.7, 0.7)] * 5]:
        commit_and_evaluate(cluster, clients, auc=aucs)

    cluster.operator.revoke_site("b")

    assert cluster.operator.find_best_version("auc") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_version_that_a_site_skipped_as_its_failure_began_is_not_the_best():
    values = [[75, 75, 75, 75], [75.1, 75.1, 75.1], [75.2, 75.2, 75.2, 40]]

    check_best_version(summarize_values(values, [9] * 4), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_revocation_does_not_double_the_values_in_the_leader():
    reports = [
        EvaluationReport(site=str(i), version_number=0, example_count=9, metrics={"auc": 0.5})
        for i in range(400)
    ]
    inputs = evaluations._SummaryInputs(frozenset({"0"}), 200, [0], [], None)

    variants = evaluations._summarize_variants(reports, inputs, None)

    assert len({id(summaries["auc"].samples.values) for summaries in variants}) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_improving_version_is_the_best_after_every_site_was_replaced():
    """Only version 1 has both the strong sites that left and the weak ones that joined."""
    values = [
        [85 + n / 10 if n <= 1 else None] * 4 + [75 + n / 10 if n >= 1 else None] * 4
        for n in range(40)
    ]
    summaries = summarize_values(values, [9] * 8)

    check_best_version({n: x for n, x in summaries.items() if n == 0 or n >= 7}, 39)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_failed_version_does_not_replace_a_skipped_one_with_one_best_version():
    """The last site skips version 5, and has failed in each later one."""
    values = [[70 + min(n, 5) + max(n - 5, 0) / 50] * 3 for n in range(60)]
    values = [[*x, x[0] if n < 5 else None if n == 5 else 55] for n, x in enumerate(values)]
    summaries, numbers = summarize_values(values, [9] * 4), set()
    for latest_number in summaries:
        compared = {n: summaries[n] for n in (*numbers, latest_number)}
        recent_numbers = range(latest_number + 1)[-33:]
        numbers = select_retained_versions(compared, compared, recent_numbers, latest_number, 1)
        numbers.update(recent_numbers)

    table = EvaluationTable({n: summaries[n] for n in numbers}, frozenset(numbers))
    assert table.find_best_version("acc") in (4, 5)
