"""Histories with absent sites in which the guard's verdict is wrong."""

import pytest

from tests.coordinator.test_norm_drift import commit_rounds, create_block

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the guard cannot tell a fault from a drift"
)


def test_honest_1000_fold_growth_is_accepted_beside_absent_sites():
    assert commit_rounds(create_block(), [1000] * 4, 5)[-1] == set()


def test_1000_fold_fault_is_refused_after_a_1000_fold_decay():
    block = create_block()
    commit_rounds(block, [0.001] * 4, 5)

    assert block.commit_round([0.001, 0.001, 0.001, 1]) == {3}


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (1, 2, 3, 0)], ids=["first", "last"])
@pytest.mark.parametrize("has_staggered_return", [False, True])
def test_1000_fold_fault_is_refused_in_the_round_in_which_a_20_fold_growth_ends(
    has_staggered_return, order
):
    block = create_block(10)
    commit_rounds(block, [20] * 4, 5)
    if has_staggered_return:
        block.commit_idle_rounds(26)
        block.commit_round([20])

    assert block.commit_round({index: 1 if index else 1000 for index in order}) == {0}


def test_refused_norm_starts_no_history_after_an_update_of_another_block():
    block = create_block(10, idle_round_count=0)
    block.commit_round({9: 90}, count=10**9)
    block.commit_round([1] * 9)
    counted_bases = block.ledger.last_counted_bases | {"9": block.number}  # in another block
    block.ledger = block.ledger.replace(last_counted_bases=counted_bases)
    block.commit_idle_rounds(26)
    commit_rounds(block, [20] * 3, 5)

    assert block.commit_round({9: 1000}) == {9}


def test_sudden_200_fold_growth_of_a_single_site_is_accepted():
    assert commit_rounds(create_block(min_contributors=1), [200], 60)[-1] == set()
