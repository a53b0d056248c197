"""The expiry of the guard's samples, and its decisions while most of a block's sites are absent."""

import json
import math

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
LOOKS_LIKE_RESTART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has the norms of a restart beside absent sites"
)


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


@pytest.mark.parametrize(
    ("norms", "min_contributors"), [([1000] * 4, 3), ([1000] * 5, 3), ([301] * 5, 3), ([200], 1)]
)
def test_sudden_growth_is_accepted_once_the_absent_sites_have_expired(norms, min_contributors):
    results = create_block(min_contributors).commit_rounds(norms, SAMPLE_LIFETIME_ROUNDS + 2)

    assert results == [dict.fromkeys(range(len(norms)), NORM)] * (SAMPLE_LIFETIME_ROUNDS + 1) + [{}]


def test_sudden_growth_of_all_sites_is_refused_for_one_round():
    assert create_block().commit_rounds([1000] * 10, 2) == [dict.fromkeys(range(10), NORM), {}]


@pytest.mark.parametrize(("site_count", "round_count"), [(5, 1), (3, ACTIVE_ROUND_COUNT)])
def test_300_fold_growth_is_accepted_once_half_of_the_active_sites_have_it(site_count, round_count):
    results = create_block().commit_rounds([300] * site_count, round_count + 1)

    assert results == [dict.fromkeys(range(site_count), NORM)] * round_count + [{}]


def test_common_growth_admits_no_1000_fold_fault_of_a_returning_site():
    block = create_block()
    block.commit_rounds([200] * 5, 3)

    assert block.commit_round([200] * 5 + [1000]) == {5: NORM}


@pytest.mark.parametrize(
    ("factor", "fast_site_count", "period"),
    [
        *((1000, n, period) for n in (3, 5) for period in (1, 2, 3, 4, 5, 6, MAX_PERIOD, 24)),
        (200, 5, 1),
        (200, 3, 4),
        pytest.param(200, 3, 5, marks=LOOKS_LIKE_RESTART),
        pytest.param(200, 5, 2, marks=LOOKS_LIKE_RESTART),
    ],
)
def test_fault_of_fast_sites_stays_refused_beside_slow_sites(factor, fast_site_count, period):
    block = create_block()

    for index in range(1, 3 * period):
        slow_norms = [1] * (10 - fast_site_count) * (index % period == 0)
        results = block.commit_round([factor] * fast_site_count + slow_norms)
        assert results == dict.fromkeys(range(fast_site_count), NORM)


@pytest.mark.parametrize(
    ("period", "has_steps", "fast_site_count"),
    [
        (2, True, 3),
        (2, True, 4),
        (12, True, 3),
        (2, False, 3),
        (4, False, 3),
        (6, False, 3),
        (24, False, 3),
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


def test_slow_sites_with_large_norms_are_accepted_one_in_each_round():
    block = GuardedBlock(8)
    block.commit_round([1] * 3 + [200] * 5)

    for index in range(10):
        assert block.commit_round({0: 1, 1: 1, 2: 1, 3 + index % 5: 200}) == {}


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


def test_limited_site_does_not_raise_the_count_limit_of_another():
    updates = [*create_updates(3, step_count=100), create_update("a", 10**6, step_count=100)]
    _, ledger = run_round(updates)

    results, _ = run_round([create_update("site-0", 10**6, step_count=100)], parent=ledger)

    assert results == {"site-0": 200 * 1000}


def test_steps_above_200_medians_earn_no_higher_norm_limit():
    updates = create_updates(4, step_count=10)
    _, ledger = run_round([*updates, create_update("large", 10**6, 30, step_count=10**4)])

    faulty_update = create_update("large", 10**6, 1000 * 30, step_count=10**4)

    assert run_round([*updates, faulty_update], parent=ledger)[0] == {"large": NORM}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a verdict cannot use the open round's other updates"
)
def test_restart_of_a_schedule_gets_no_site_refused():
    assert create_block().commit_round([200] * 10) == {}


def run_cosine_restart(slow_period):
    """Return the results by round. Four of seven sites submit once in `slow_period` rounds."""
    block = GuardedBlock(7)
    rates = [(1 + math.cos(math.pi * (index % 20 + 0.5) / 20)) / 2 for index in range(40)]
    return [
        block.commit_round([rate] * (3 if index % slow_period else 7))
        for index, rate in enumerate(rates)
    ]


@pytest.mark.parametrize("slow_period", [1, 10, 12])
def test_cosine_restart_costs_at_most_its_own_round(slow_period):
    results = run_cosine_restart(slow_period)

    assert HELD not in results.pop(20).values()
    assert not any(results)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="it has the norms of a 1,000-fold fault after a decay",
)
@pytest.mark.parametrize("slow_period", [10, 12])
def test_cosine_restart_beside_slow_sites_gets_no_site_refused(slow_period):
    assert not any(run_cosine_restart(slow_period))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the norms of a fault")
def test_1000_fold_restart_beside_absent_sites_is_refused_for_one_round():
    assert create_block().commit_rounds([1000] * 4, 2)[-1] == {}


def test_lasting_fault_of_all_active_sites_stays_refused():
    results = create_block().commit_rounds([1000] * 3, MAX_PERIOD + 1)

    assert results[-1] == dict.fromkeys(range(3), NORM)


def test_errors_on_random_histories_are_within_their_bounds():
    totals = check_histories(20_000, 40)

    # The counts of release 0.4.0 for these seeds
    assert totals["versions with a fault"] <= 47
    assert totals["versions with a fault of a minority"] <= 23
    assert totals["honest updates refused"] <= 243
    assert totals["honest contributions held"] <= 63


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
