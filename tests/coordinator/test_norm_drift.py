"""The norm limit while most of a block's sites are absent."""

import pytest

from blockfed.model.config import Settings
from blockfed.model.ledger import Ledger
from blockfed.server.coordinator.guard import Guard
from tests.coordinator.norm_histories import GuardedBlock, compare_rules
from tests.coordinator.test_guard import BLOCK, LAYOUT, create_update


def create_block(site_count=9, idle_round_count=100, **options):
    """Every site has sent the norm 1."""
    block = GuardedBlock(site_count, **options)
    block.commit_round([1] * site_count)
    block.commit_idle_rounds(idle_round_count)
    return block


def commit_rounds(block, norms, round_count):
    return [block.commit_round(norms) for _ in range(round_count)]


def find_refusals_after_void(block, norms):
    """Accept `norms` in order, and return the sites refused when the same guard gets them again."""
    guard, refused_sites = Guard(LAYOUT, block.ledger), set()
    guard.set_sites(block.sites)
    for is_resent in (False, True):
        for index, norm in norms.items():
            update = create_update(str(index), norm=norm)
            guard.add_update(update)
            if guard.judge_updates({update.site: update}, Settings(), 3).refusals:
                if not is_resent:
                    pytest.fail(f"site {index} is refused before the void")
                refused_sites.add(index)
    return refused_sites


@pytest.mark.parametrize("active_count", [3, 4])
def test_lasting_fault_is_refused_after_a_decay(active_count):
    block = create_block()
    assert block.commit_round([0.05] * active_count) == set()

    assert commit_rounds(block, [50, *[0.05] * (active_count - 1)], 40) == [{0}] * 40


def test_decay_from_before_the_samples_became_old_counts():
    block = create_block(idle_round_count=0)
    for index in range(26):
        block.commit_round([0.85**index] * 4)

    assert block.commit_round([0.017, 0.017, 0.017, 17]) == {3}


def test_limit_is_unchanged_beside_slow_sites():
    block = create_block(idle_round_count=0)
    commit_rounds(block, [0.05] * 4, 20)

    assert block.commit_round([50] * 4) == set()


def test_shared_growth_is_accepted_in_the_fifth_round_and_then_sets_the_limit():
    block = create_block()

    assert commit_rounds(block, [200] * 4, 5) == [{0, 1, 2, 3}] * 4 + [set()]
    assert block.commit_round([200, 200, 200, 200_000]) == {3}
    assert block.commit_round([200] * 9) == set()


def test_gradual_growth_is_accepted():
    block = create_block()

    assert not any(block.commit_round([2**index] * 3) for index in range(20))


@pytest.mark.parametrize(
    ("norms", "idle_round_count"),
    [
        pytest.param([1000] * 4, 100, id="shared_fault"),
        pytest.param([200, 200, 200, 1], 100, id="one_site_is_unchanged"),
        pytest.param([200, 200], 100, id="pair"),
        pytest.param([200] * 4, 0, id="others_may_be_slow"),
    ],
)
def test_growth_without_evidence_stays_refused(norms, idle_round_count):
    block = create_block(idle_round_count=idle_round_count)
    expected_sites = {index for index, norm in enumerate(norms) if norm > 1}

    assert commit_rounds(block, norms, 20) == [expected_sites] * 20


@pytest.mark.parametrize("drifted_norm", [1e-9, 0.001, 0.05, 90])
@pytest.mark.parametrize("site_count", [9, 10])
def test_minority_does_not_change_the_verdicts_on_returning_sites(drifted_norm, site_count):
    block = create_block()
    block.sites = GuardedBlock(site_count).sites  # the tenth site is new
    commit_rounds(block, [drifted_norm] * 3, 10)

    assert block.commit_round({8: 1000, site_count - 3: 50}) == {8}
    assert block.commit_round(dict.fromkeys(reversed(range(site_count)), 1)) == set()


def create_block_after_round(last_norms):
    """Ten sites have sent the norm 1, or `last_norms`, before idle rounds."""
    block = create_block(10, idle_round_count=0)
    block.commit_round(dict.fromkeys(range(10), 1) | last_norms)
    block.commit_idle_rounds(26)
    return block


def test_refused_norm_does_not_raise_its_sites_limit():
    block = create_block_after_round({9: 1000})
    commit_rounds(block, [20] * 3, 4)

    assert block.commit_round({9: 1000}) == {9}


def test_corrected_faults_are_no_decay():
    block = create_block_after_round({0: 1000, 1: 1000, 9: 0.002})
    block.commit_round([1] * 3)

    assert block.ledger.norm_drifts[BLOCK.name].factor == 1
    assert block.commit_round({9: 1}) == set()


@pytest.mark.parametrize(
    ("last_norm", "own_norm", "norm", "expected"), [(0.05, 4, 1000, {9}), (90, 0.002, 5, set())]
)
def test_return_to_the_median_changes_no_limit(last_norm, own_norm, norm, expected):
    block = create_block_after_round(dict.fromkeys(range(3), last_norm) | {9: own_norm})
    commit_rounds(block, [1] * 3, 4)

    assert block.commit_round({9: norm}) == expected


@pytest.mark.parametrize("first_sites", [[0], [0, 1], [0, 1, 2], [9]], ids=str)
@pytest.mark.parametrize("norm", [0.05, 200])
def test_drift_survives_a_staggered_return(norm, first_sites):
    block = create_block(10)
    commit_rounds(block, [norm] * 4, 5)
    block.commit_idle_rounds(26)

    assert block.commit_round(dict.fromkeys(first_sites, norm)) == set()
    assert commit_rounds(block, [norm, norm, norm, 1000 * norm], 3) == [{3}] * 3


def test_refused_fault_stays_refused_after_a_late_return():
    block = create_block(10)
    commit_rounds(block, [0.05] * 4, 5)
    assert block.commit_round([0.05, 0.05, 0.05, 50]) == {3}
    block.commit_idle_rounds(26)
    block.commit_round([0.05] * 3)

    assert block.commit_round([0.05, 0.05, 0.05, 50]) == {3}


def test_refused_fault_stays_refused_if_its_site_returns_first():
    block = create_block(10)
    commit_rounds(block, [0.05] * 4, 5)
    block.commit_idle_rounds(26)

    assert commit_rounds(block, [50], 3) == [{0}] * 3
    assert block.commit_round([50, 0.05, 0.05, 0.05]) == {0}


def test_schedule_may_start_again_after_a_late_return():
    block = create_block(10, idle_round_count=0)
    commit_rounds(block, [0.001] * 4, 4)
    block.commit_idle_rounds(26)
    block.commit_round([0.002] * 3)

    assert block.commit_round([1] * 4) == set()


def test_old_history_does_not_prevent_the_growth_of_the_remaining_site():
    block = create_block(idle_round_count=0, min_contributors=1)
    block.commit_round([1, 1])
    commit_rounds(block, [1], 50)

    assert not any(block.commit_round([2**index]) for index in range(20))


def test_accepted_update_survives_a_void_in_the_round_in_which_a_growth_ends():
    block = create_block(10)
    commit_rounds(block, [200] * 4, 6)

    assert find_refusals_after_void(block, {3: 200, 0: 1, 1: 1, 2: 1}) == set()


@pytest.mark.parametrize("has_staggered_return", [False, True])
def test_return_to_the_median_ends_a_growth_in_the_next_round(has_staggered_return):
    block = create_block(10)
    commit_rounds(block, [20] * 4, 5)
    if has_staggered_return:
        block.commit_idle_rounds(26)
        block.commit_round([20])
    block.commit_round({1: 1, 2: 1, 3: 1})

    assert block.commit_round({1: 1, 2: 1, 3: 1, 0: 1000}) == {0}


@pytest.mark.parametrize("fault", [{"buffer_norm": 1000}, {"count": 10**9}], ids=str)
def test_norm_of_an_update_refused_for_another_quantity_does_not_raise_its_sites_limit(fault):
    block = create_block(10, idle_round_count=0)
    assert block.commit_round({9: 90}, **fault) == {9}
    block.commit_round([1] * 9)
    block.commit_idle_rounds(26)
    commit_rounds(block, [20] * 3, 4)

    assert block.commit_round({9: 1000}) == {9}


def test_schedule_may_start_again():
    block = create_block()
    commit_rounds(block, [1e-4] * 4, 5)

    assert block.commit_round([5] * 4) == set()


def test_shared_jump_is_refused_for_one_round_at_most():
    block = create_block()
    commit_rounds(block, [0.05] * 4, 5)

    assert commit_rounds(block, [50] * 4, 2) == [{0, 1, 2, 3}, set()]


def test_drift_ends_with_the_revocation_of_the_absent_sites():
    block = create_block()
    commit_rounds(block, [90] * 4, 5)
    block.sites = GuardedBlock(4).sites

    assert block.commit_round([90, 90, 90, 10_000]) == {3}


def test_single_site_that_advances_the_block_is_compared_with_its_accepted_norm():
    block = create_block(min_contributors=1)
    assert commit_rounds(block, [200], 50) == [{0}] * 50
    assert block.commit_round([90]) == set()

    assert block.commit_round([200]) == set()
    assert commit_rounds(block, [200_000], 3) == [{0}] * 3
    assert block.commit_round([200]) == set()


def test_ledger_has_a_drift_only_until_most_sites_have_reported():
    block = create_block()
    assert b"norm_drifts" not in block.ledger.encode()

    block.commit_round([0.25] * 4)
    drift = Ledger.decode(block.ledger.encode()).norm_drifts[BLOCK.name]
    assert (drift.factor, drift.histories["0"].initial_norm) == (0.25, 1)

    block.commit_round({4: 0.25})
    assert b"norm_drifts" not in block.ledger.encode()


def test_random_histories_have_corrected_verdicts_and_no_new_errors():
    outcomes = {errors for seed in range(40) for _, _, errors in compare_rules(seed)}

    assert (True, False) in outcomes
    assert (False, True) not in outcomes
