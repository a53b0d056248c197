import pytest

from blockfed.protocol.errors import RequestError
from blockfed.server.coordinator.state.state_store import STORED_REFUSAL_THRESHOLD
from tests.coordinator.test_store_limits import REFUSAL, CheckedLeadership, create_state_store


def add_refusals(state_store, site):
    for index in range(1000):
        state_store.check_refusal_limit(site)
        refusals = {(site, f"{state_store.round.number}-{index}"): REFUSAL}
        state_store.updates.refuse_updates(state_store._build_refusals(refusals).values())


def test_stored_refusals_of_one_site_grow_slowly_above_the_threshold():
    state_store = create_state_store(CheckedLeadership())
    for round_number in range(20):
        state_store.round.number = round_number
        with pytest.raises(RequestError, match="rate_limited"):
            add_refusals(state_store, "a")

    assert len(state_store.updates.refusals) == STORED_REFUSAL_THRESHOLD + 2 * 16
    state_store.check_refusal_limit("b")
