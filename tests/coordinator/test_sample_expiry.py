import pytest

from blockfed.model.ledger import BlockHealth, Ledger, Quantity
from blockfed.server.coordinator.sample_expiry import MIN_SAMPLE_LIFETIME_ROUNDS, expire_samples
from tests.coordinator.test_guard import NORM, create_sites, create_update, run_round

ACTIVE_SITES = {"a", "b", "c"}
SITES = {"absent", "other_blocks", *ACTIVE_SITES}
IDLE_ROUNDS = [set()] * (2 * MIN_SAMPLE_LIFETIME_ROUNDS)


def commit_rounds(reporters_by_round, max_staleness=12, zero_delta_sites=()):
    """All sites were counted with base 0. Since then, only the reporters have trained the block."""
    samples = dict.fromkeys(SITES, 1.0)
    ledger = Ledger(
        blocks={"encoder": BlockHealth()},
        last_counted_bases=dict.fromkeys(SITES, 0),
        latest_norms={"encoder": samples | dict.fromkeys(zero_delta_sites, 0.0)},
        latest_samples={Quantity.EXAMPLE_COUNT: {"encoder": dict.fromkeys(SITES, 1000.0)}},
    )
    for base, reporters in enumerate(reporters_by_round, 1):
        bases = ledger.last_counted_bases | dict.fromkeys({"other_blocks", *reporters}, base)
        updates = tuple(map(create_update, reporters))
        child = ledger.replace(updates=updates, last_counted_bases=bases)
        child = expire_samples(child, ledger, {"encoder": reporters}, base, max_staleness)
        ledger = Ledger.decode(child.encode())
    return ledger


def list_sampled_sites(*arguments, **options):
    ledger = commit_rounds(*arguments, **options)
    sites = ledger.latest_norms["encoder"].keys()
    assert ledger.latest_samples[Quantity.EXAMPLE_COUNT]["encoder"].keys() == sites
    return sites


@pytest.mark.parametrize(
    ("max_staleness", "lifetime"), [(1, MIN_SAMPLE_LIFETIME_ROUNDS), (50, 100)]
)
def test_samples_expire_once_their_site_has_long_stopped_training_the_block(
    max_staleness, lifetime
):
    assert list_sampled_sites([ACTIVE_SITES] * lifetime, max_staleness) == SITES
    assert list_sampled_sites([ACTIVE_SITES] * (lifetime + 1), max_staleness) == ACTIVE_SITES


@pytest.mark.parametrize("faulty_sites", ["a", "ab"])
def test_fault_after_idle_rounds_is_refused(faulty_sites):
    ledger = commit_rounds([ACTIVE_SITES, *IDLE_ROUNDS])
    updates = [create_update(site, norm=1000) for site in faulty_sites]

    verdicts, _ = run_round(updates, create_sites(SITES), ledger, min_contributors=1)

    assert verdicts == dict.fromkeys(faulty_sites, NORM)


def test_old_samples_expire_as_soon_as_three_sites_have_newer_ones():
    assert list_sampled_sites([*IDLE_ROUNDS, {"a"}, {"b"}, {"c"}]) == ACTIVE_SITES


def test_zero_deltas_do_not_replace_old_norms():
    assert list_sampled_sites([*IDLE_ROUNDS, ACTIVE_SITES], zero_delta_sites="a") == SITES


@pytest.mark.xfail(strict=True, reason="old samples stay until three sites have newer ones")
def test_absent_sites_do_not_set_the_limit_of_two_active_sites():
    ledger = commit_rounds([{"a", "b"}] * len(IDLE_ROUNDS))
    updates = [create_update(site, norm=200) for site in "ab"]
    ledger = ledger.replace(
        latest_norms={"encoder": ledger.latest_norms["encoder"] | {"a": 90.0, "b": 90.0}}
    )

    assert run_round(updates, create_sites(SITES), ledger, min_contributors=2)[0] == {}
