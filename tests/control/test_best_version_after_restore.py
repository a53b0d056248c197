"""The numbers that a restore skips do not count among the newest versions."""

import pytest

from blockfed.server.cluster.backup import write_backup
from tests.control.test_best_version_lineage import (  # noqa: F401
    clients,
    cluster,
    commit_and_evaluate,
)
from tests.control.test_model_changes import restore_cluster

SKIPPED_NUMBER_COUNT = 40
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def back_up_and_restore(cluster, backup_directory):  # noqa: F811
    write_backup(cluster.operator, backup_directory, 60)
    highest_number = cluster.operator.get_status(60).latest.number + SKIPPED_NUMBER_COUNT
    restore_cluster(cluster, backup_directory, highest_number)
    cluster.operator.resume_rounds(60)


def test_restores_do_not_change_the_best_version(cluster, clients, tmp_path):  # noqa: F811
    """Only the deleted versions show that 2 sites are typical."""
    commit_and_evaluate(cluster, clients, auc=[0.7] * 4)
    for auc in (0.9, 0.6, 0.6, 0.6, 0.6, 0.6):
        commit_and_evaluate(cluster, clients[:2], auc=[auc] * 2)
    assert cluster.operator.find_best_version("auc", timeout=60) == 2

    for index in range(2):
        back_up_and_restore(cluster, tmp_path / f"backup-{index}")

        assert cluster.operator.find_best_version("auc", timeout=60) == 2
        cluster.close_round()
        assert cluster.operator.find_best_version("auc", timeout=60) == 2


@pytest.mark.parametrize("count", [1, pytest.param(2, marks=KNOWN_ISSUE)])
def test_rollback_to_a_restored_version_is_no_copy(cluster, clients, tmp_path, count):  # noqa: F811
    """The versions before the first restore would make 4 sites typical."""
    for _ in range(12):
        source_number = commit_and_evaluate(cluster, clients, auc=[0.6] * 4)
    cluster.operator.pin_version(source_number)
    back_up_and_restore(cluster, tmp_path / "backup-0")
    for _ in range(35):
        cluster.close_round()
    for _ in range(count):
        cluster.operator.roll_back(source_number)
    for auc in [0.6] * 12 + [0.9]:
        number = commit_and_evaluate(cluster, clients[:2], auc=[auc] * 2)
    assert cluster.operator.find_best_version("auc", timeout=60) == number

    back_up_and_restore(cluster, tmp_path / "backup-1")

    assert cluster.operator.find_best_version("auc", timeout=60) == number


def test_restore_does_not_end_a_study_early(cluster, clients, tmp_path):  # noqa: F811
    """Version 1 would be the best of the retained versions, and 6 rounds follow it."""
    cluster.operator.change_settings(
        {"stopping.metric": "auc", "stopping.max_rounds_without_improvement": 100}
    )
    commit_and_evaluate(cluster, clients, auc=[0.7] * 4)
    for auc in (0.6, 0.6, 0.6, 0.6, 0.9):
        commit_and_evaluate(cluster, clients[:2], auc=[auc] * 2)
    cluster.operator.pin_version(commit_and_evaluate(cluster, clients[:3], auc=[0.6] * 3))
    cluster.operator.change_settings({"stopping.max_rounds_without_improvement": 3})

    back_up_and_restore(cluster, tmp_path / "backup")

    for _ in range(3):
        cluster.close_round()
        assert not cluster.operator.get_status(60).is_finished


def test_restore_keeps_the_precedence_of_a_current_metric(cluster, clients, tmp_path):  # noqa: F811
    """The only slot must not go to `accuracy`, which sites no longer report."""
    operator = cluster.operator
    operator.change_settings({"retention.best_versions": 1})
    operator.pin_version(commit_and_evaluate(cluster, clients, accuracy=[0.9] * 4))
    for _ in range(34):
        cluster.close_round()
    number = commit_and_evaluate(cluster, clients, auc=[0.9] * 4)
    for _ in range(2):
        commit_and_evaluate(cluster, clients, auc=[0.6] * 4)

    back_up_and_restore(cluster, tmp_path / "backup")
    for _ in range(3):
        cluster.close_round()

    assert operator.find_best_version("auc", timeout=60) == number
