import pytest

from blockfed.model.config import RoundConfig
from blockfed.model.ledger import BlockHealth, Ledger, Quantity
from blockfed.server.coordinator.sample_expiry import (
    MIN_SAMPLE_LIFETIME_ROUNDS,
    expire_samples,
)
from tests.coordinator.test_guard import NORM, create_sites, create_update, run_round

ACTIVE_SITES = {"a", "b", "c"}
SITES = {"absent", "other_blocks", *ACTIVE_SITES}
IDLE_ROUNDS = [set()] * (2 * MIN_SAMPLE_LIFETIME_ROUNDS)


def commit_rounds(
    reporters_by_round, max_staleness=12, zero_delta_sites=(), min_contributors=2, refused_sites=()
):
    """All sites were counted with base 0. Since then, only the reporters have trained the block."""
    samples = dict.fromkeys(SITES, 1.0)
    ledger = Ledger(
        blocks={"encoder": BlockHealth()},
        last_counted_bases=dict.fromkeys(SITES, 0),
        latest_norms={"encoder": samples | dict.fromkeys(zero_delta_sites, 0.0)},
        latest_samples={Quantity.EXAMPLE_COUNT: {"encoder": dict.fromkeys(SITES, 1000.0)}},
    )
    for base, reporters in enumerate(reporters_by_round, 1):
        counted_sites = reporters.difference(refused_sites)
        bases = ledger.last_counted_bases | dict.fromkeys({"other_blocks", *counted_sites}, base)
        updates = tuple(map(create_update, counted_sites))
        child = ledger.replace(updates=updates, last_counted_bases=bases)
        config = RoundConfig(max_staleness=max_staleness)
        child = expire_samples(
            child, ledger, {"encoder": reporters}, base, config, lambda _: min_contributors
        )
        ledger = Ledger.decode(child.encode())
    return ledger


def list_sampled_sites(*arguments, **options):
    ledger = commit_rounds(*arguments, **options)
    sites = ledger.latest_norms["encoder"].keys()
    assert ledger.latest_samples[Quantity.EXAMPLE_COUNT]["encoder"].keys() == sites
    return sites


@pytest.mark.parametrize(
    ("max_staleness", "round_count"), [(1, 2 * MIN_SAMPLE_LIFETIME_ROUNDS), (50, 200)]
)
def test_samples_expire_once_their_site_has_long_stopped_training_the_block(
    max_staleness, round_count
):
    rounds = [ACTIVE_SITES] * round_count

    assert list_sampled_sites(rounds[1:], max_staleness) == SITES
    assert list_sampled_sites(rounds, max_staleness) == ACTIVE_SITES


@pytest.mark.parametrize("faulty_sites", ["a", "ab"])
def test_fault_after_idle_rounds_is_refused(faulty_sites):
    ledger = commit_rounds([ACTIVE_SITES, *IDLE_ROUNDS])
    updates = [create_update(site, norm=1000) for site in faulty_sites]

    verdicts, _ = run_round(updates, create_sites(SITES), ledger, min_contributors=1)

    assert verdicts == dict.fromkeys(faulty_sites, NORM)


@pytest.mark.parametrize("refused_sites", ["", "a", "ab", "abc"])
def test_samples_expire_only_after_a_lifetime_of_reports_since_idle_rounds(refused_sites):
    rounds = [*IDLE_ROUNDS, *[ACTIVE_SITES] * MIN_SAMPLE_LIFETIME_ROUNDS]

    assert list_sampled_sites(rounds[:-1], refused_sites=refused_sites) == SITES
    assert list_sampled_sites(rounds, refused_sites=refused_sites) == ACTIVE_SITES


def test_third_reporter_after_one_early_site_expires_no_sample():
    assert list_sampled_sites([*IDLE_ROUNDS, *[{"a"}] * 20, ACTIVE_SITES]) == SITES


def test_sites_that_return_late_after_each_idle_period_keep_their_samples():
    session = [*IDLE_ROUNDS, *[ACTIVE_SITES] * (MIN_SAMPLE_LIFETIME_ROUNDS - 1)]

    assert list_sampled_sites([*session, SITES, *session, SITES, *session]) == SITES


def judge_active_sites(norms, previous_norm, min_contributors):
    """Return the verdicts on the only sites that have trained the block for two lifetimes."""
    ledger = commit_rounds([set(norms)] * len(IDLE_ROUNDS), min_contributors=min_contributors)
    latest_norms = ledger.latest_norms["encoder"] | dict.fromkeys(norms, previous_norm)
    ledger = ledger.replace(latest_norms={"encoder": latest_norms})
    updates = [create_update(site, norm=norm) for site, norm in norms.items()]
    return run_round(updates, create_sites(SITES), ledger, min_contributors=min_contributors)[0]


def test_absent_sites_do_not_set_the_limit_of_two_active_sites():
    assert judge_active_sites({"a": 200, "b": 200}, 90, min_contributors=2) == {}
    assert judge_active_sites({"a": 50, "b": 0.05}, 0.05, min_contributors=2) == {"a": NORM}


@pytest.mark.parametrize("sites", ["a", "ab"])
def test_absent_sites_do_not_refuse_updates_for_a_block_that_is_held(sites):
    assert judge_active_sites(dict.fromkeys(sites, 200), 90, min_contributors=3) == {}


def test_idle_rounds_do_not_count_toward_the_expiry_beside_two_active_sites():
    pair, lifetime = {"a", "b"}, MIN_SAMPLE_LIFETIME_ROUNDS
    rounds = [*IDLE_ROUNDS, pair, *IDLE_ROUNDS, *[pair] * (lifetime - 2)]

    assert list_sampled_sites(rounds) == SITES
    assert list_sampled_sites([*rounds, pair]) == pair
    assert commit_rounds([*rounds, pair]).old_sample_round_counts == {}


def test_old_norms_stay_if_only_one_of_two_active_sites_has_a_norm():
    assert list_sampled_sites([{"a", "b"}] * len(IDLE_ROUNDS), zero_delta_sites="a") == SITES


def test_fault_of_a_single_site_that_advances_the_block_is_refused():
    assert judge_active_sites({"a": 1000}, 1, min_contributors=1) == {"a": NORM}
