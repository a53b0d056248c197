import pytest

from blockfed.model.ledger import BlockHealth, Ledger, Quantity
from blockfed.server.coordinator.sample_expiry import MIN_SAMPLE_LIFETIME_ROUNDS, expire_samples
from tests.coordinator.test_guard import create_update

SAMPLES = {"encoder": {"absent": 1.0, "other_blocks": 2.0, "active": 3.0}}


def list_sampled_sites(round_count, max_staleness=12):
    """All three sites were counted with base 0. Since then, only one has trained the block."""
    ledger = Ledger(
        blocks={"encoder": BlockHealth()},
        last_counted_bases=dict.fromkeys(SAMPLES["encoder"], 0),
        latest_norms=SAMPLES,
        latest_samples={Quantity.EXAMPLE_COUNT: SAMPLES},
    )
    for base in range(1, round_count + 1):
        bases = ledger.last_counted_bases | {"active": base, "other_blocks": base}
        child = ledger.replace(updates=(create_update("active"),), last_counted_bases=bases)
        child = expire_samples(child, ledger, {"encoder": {"active"}}, base, max_staleness)
        ledger = Ledger.decode(child.encode())
    assert ledger.latest_samples[Quantity.EXAMPLE_COUNT] == ledger.latest_norms
    return set(ledger.latest_norms["encoder"])


@pytest.mark.parametrize(
    ("max_staleness", "lifetime"), [(1, MIN_SAMPLE_LIFETIME_ROUNDS), (50, 100)]
)
def test_samples_expire_once_their_site_has_long_stopped_training_the_block(
    max_staleness, lifetime
):
    assert list_sampled_sites(lifetime, max_staleness) == SAMPLES["encoder"].keys()
    assert list_sampled_sites(lifetime + 1, max_staleness) == {"active"}
