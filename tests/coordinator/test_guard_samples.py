"""The expiry of the guard's samples, and its decisions while most of a block's sites are absent."""

import json

import pytest

from blockfed.aggregation.norm_guard import ACTIVE_ROUND_COUNT
from blockfed.model.config import RoundConfig
from blockfed.model.ledger import Ledger, Quantity
from blockfed.server.coordinator.rules.guard_samples import SAMPLE_LIFETIME_ROUNDS
from tests.coordinator.norm_histories import GuardedBlock, check_histories
from tests.coordinator.test_guard import (
    BLOCK,
    COUNT,
    HELD,
    NORM,
    create_sites,
    create_update,
    create_updates,
    run_round,
)

MAX_PERIOD = RoundConfig().max_staleness + 1  # in rounds, of a site whose updates are not stale
# A growth factor, and the number of rounds for which a site that misses them prevents it.
GROWTH_CASES = [(300, ACTIVE_ROUND_COUNT), (1000, MAX_PERIOD)]


def create_block(min_contributors=3):
    """Return a block whose 10 sites have each reported the norm 1."""
    block = GuardedBlock(10, min_contributors)
    block.commit_round([1] * 10)
    return block


def list_sampled_sites(block):
    sites = block.ledger.latest_norms[BLOCK.name].keys()
    assert block.ledger.latest_samples[Quantity.EXAMPLE_COUNT][BLOCK.name].keys() == sites
    assert block.ledger.old_sample_round_counts.get(BLOCK.name, {}).keys() <= sites
    return sorted(map(int, sites))


def test_samples_expire_after_their_lifetime_in_rounds_with_reports():
    block = create_block()
    block.commit_rounds([1] * 4, SAMPLE_LIFETIME_ROUNDS)
    block.commit_rounds([], 30)
    assert len(list_sampled_sites(block)) == 10

    block.commit_round([1] * 4)

    assert list_sampled_sites(block) == [0, 1, 2, 3]


@pytest.mark.parametrize(("min_contributors", "site_count"), [(1, 1), (2, 2), (3, 3), (5, 3)])
def test_samples_of_the_newest_sites_never_expire(min_contributors, site_count):
    block = create_block(min_contributors)
    for reporter_count in (4, 3, 2):
        block.commit_round([1] * reporter_count)

    block.commit_rounds([1], 2 * SAMPLE_LIFETIME_ROUNDS)

    assert list_sampled_sites(block) == list(range(site_count))


@pytest.mark.parametrize("norm", [0.05, 0.001])
def test_1000_fold_fault_after_a_decay_is_refused_beside_absent_sites(norm):
    block = create_block()
    block.commit_rounds([norm] * 4, 5)

    assert block.commit_rounds([norm, norm, norm, 1000 * norm], 2) == [{3: NORM}, {3: NORM}]


def test_hold_expires_the_samples_of_absent_sites():
    block = create_block()

    assert block.commit_round([0.01, 0.01, 0.01, 10]) == {3: HELD}
    assert list_sampled_sites(block) == [0, 1, 2, 3]
    assert block.commit_round([0.01, 0.01, 0.01, 10]) == {3: NORM}


@pytest.mark.parametrize("has_staggered_return", [False, True])
def test_1000_fold_fault_is_refused_in_the_round_in_which_a_20_fold_growth_ends(
    has_staggered_return,
):
    block = create_block()
    block.commit_rounds([20] * 4, 5)
    if has_staggered_return:
        block.commit_rounds([], 26)
        block.commit_round([20])

    assert block.commit_round([1000, 1, 1, 1]) == {0: NORM}


def test_norm_of_a_refused_update_does_not_raise_the_limit_of_its_site():
    block = create_block()
    assert block.commit_round({9: 90}, count=10**9) == {9: COUNT}
    block.commit_round([1] * 9)
    block.commit_rounds([], 26)
    block.commit_rounds([20] * 3, 5)

    assert block.commit_round({9: 1000}) == {9: NORM}


def test_sudden_growth_of_one_site_is_accepted_once_the_absent_sites_have_expired():
    results = create_block(1).commit_rounds([200], SAMPLE_LIFETIME_ROUNDS + 2)

    assert results[-2:] == [{0: NORM}, {}]


@pytest.mark.parametrize("site_count", [3, 4, 10])
@pytest.mark.parametrize(("factor", "round_count"), GROWTH_CASES)
def test_sudden_growth_of_all_active_sites_is_refused_for_one_round(
    site_count, factor, round_count
):
    block = create_block()
    block.commit_rounds([1] * site_count, round_count - 1)

    results = block.commit_rounds([factor] * site_count, 2)

    assert results == [dict.fromkeys(range(site_count), NORM), {}]


def test_sudden_growth_of_half_of_the_sites_is_refused_for_one_round():
    assert create_block().commit_rounds([1000] * 5, 2) == [dict.fromkeys(range(5), NORM), {}]


@pytest.mark.parametrize(("factor", "round_count"), GROWTH_CASES)
def test_sudden_growth_is_accepted_once_the_other_sites_are_inactive(factor, round_count):
    results = create_block().commit_rounds([factor] * 3, round_count + 1)

    assert results == [dict.fromkeys(range(3), NORM)] * round_count + [{}]


@pytest.mark.parametrize(
    ("factor", "period"),
    [
        *((1000, period) for period in (2, 3, 4, 5, 6, MAX_PERIOD)),
        (200, 4),
        pytest.param(200, 5, marks=pytest.mark.xfail(strict=True, reason="they look absent")),
    ],
)
def test_fault_of_three_fast_sites_stays_refused_beside_slow_sites(factor, period):
    rounds = [[factor] * 3 + [1] * 7 * (index % period == 0) for index in range(1, 3 * period)]
    block = create_block()

    for norms in rounds:
        assert block.commit_round(norms) == dict.fromkeys(range(3), NORM)


@pytest.mark.parametrize(
    ("period", "has_steps", "fast_site_count"),
    [
        (2, True, 3),
        (2, True, 4),
        (12, True, 3),
        (2, False, 3),
        (4, False, 3),
        pytest.param(6, False, 3, marks=pytest.mark.xfail(strict=True, reason="they look absent")),
    ],
)
def test_slow_sites_with_large_norms_are_accepted(period, has_steps, fast_site_count):
    """Without step counts, the example counts are equal too, so nothing explains the norms."""
    updates = [
        create_update(str(index), 16 * size, norm=size, step_count=size)
        if has_steps
        else create_update(str(index), norm=size)
        for index, size in enumerate([5] * 3 + [1000] * 4)
    ]
    sites, ledger = create_sites(update.site for update in updates), None

    for index in range(2 * period + 1):
        reports = updates[:fast_site_count] if index % period else updates
        results, ledger = run_round(reports, sites, ledger)
        assert results == {}


@pytest.mark.parametrize("period", [5, MAX_PERIOD])
def test_step_count_that_is_ordinary_among_all_sites_is_not_inflated(period):
    """The slow sites have 300 times the fast sites' steps, and 100 times their examples."""
    updates = [
        create_update(str(index), count, norm=step_count, step_count=step_count)
        for index, (count, step_count) in enumerate([(80, 5)] * 3 + [(8000, 1500)] * 4)
    ]
    sites, ledger = create_sites(update.site for update in updates), None

    for index in range(2 * period):
        results, ledger = run_round(updates[:3] if index % period else updates, sites, ledger)
        assert results == {}

    faulty_update = create_update("6", 8000, norm=1000 * 1500, step_count=1500)
    assert run_round([*updates[:6], faulty_update], sites, ledger)[0] == {"6": NORM}


@pytest.mark.parametrize("site", ["site-0", "new"])
def test_count_limit_includes_the_sample_of_another_large_site(site):
    updates = [*create_updates(3, step_count=100), create_update("large", 26_000, step_count=100)]
    _, ledger = run_round(updates)

    assert run_round([create_update(site, 100_000, step_count=100)], parent=ledger)[0] == {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a verdict cannot use the open round's other updates"
)
def test_restart_of_a_schedule_gets_no_site_refused():
    assert create_block().commit_round([200] * 10) == {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like the restart of a schedule"
)
def test_lasting_fault_of_all_active_sites_stays_refused():
    results = create_block().commit_rounds([1000] * 3, MAX_PERIOD + 1)

    assert results[-1] == dict.fromkeys(range(3), NORM)


def test_errors_on_random_histories_are_within_their_bounds():
    totals = check_histories(20_000, 40)

    assert totals["versions with a fault"] <= 0.06 * totals["faulty updates"]  # for these seeds


def test_ledger_with_the_drift_of_release_031_sets_limits():
    block = create_block()
    old_fields = {
        "sample_bases": {BLOCK.name: {"9": 0}},
        "old_sample_round_counts": {BLOCK.name: {"9": 24}},
        "norm_drifts": {BLOCK.name: {"factor": 20.0, "histories": {"0": [1.0, 20.0]}}},
    }
    block.ledger = Ledger.decode(json.dumps(json.loads(block.ledger.encode()) | old_fields))

    assert block.commit_round([1000, 1, 1, 1]) == {0: NORM}
    assert not json.loads(block.ledger.encode()).keys() & {"sample_bases", "norm_drifts"}
