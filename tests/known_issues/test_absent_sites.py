"""Histories in which the guard's inputs are those of another history with the opposite verdict."""

import pytest

from tests.coordinator.test_norm_drift import commit_rounds, create_block

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a fault and an honest update have the same norms"
)


def test_honest_1000_fold_growth_is_accepted_beside_absent_sites():
    assert commit_rounds(create_block(), [1000] * 4, 5)[-1] == set()


def test_1000_fold_fault_is_refused_after_a_1000_fold_decay():
    block = create_block()
    commit_rounds(block, [0.001] * 4, 5)

    assert block.commit_round([0.001, 0.001, 0.001, 1]) == {3}


def test_1000_fold_fault_is_refused_if_it_arrives_first_after_a_20_fold_growth_has_ended():
    block = create_block()
    commit_rounds(block, [20] * 4, 5)

    assert block.commit_round([1000, 1, 1, 1]) == {0}


def test_sudden_200_fold_growth_of_a_single_site_is_accepted():
    assert commit_rounds(create_block(min_contributors=1), [200], 60)[-1] == set()
