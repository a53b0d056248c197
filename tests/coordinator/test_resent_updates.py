"""The guard's verdicts on an update that was accepted, voided and resent."""

from unittest import mock

import pytest

from blockfed.model.config import Settings
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.guard import OutlierFilter
from blockfed.server.coordinator.updates import batch
from tests.coordinator.test_guard import (
    BLOCK,
    EVERY_SITE,
    LAYOUT,
    create_update,
    create_updates,
    run_round,
)


def create_guard(**fields):
    return OutlierFilter(LAYOUT, run_round(create_updates(3, **fields))[1])


def create_acceptance(update):
    acceptance = Acceptance(
        update=update, credential_id="", round_number=1, weight_capacity=None, checksum=1
    )
    return Acceptance.decode(acceptance.encode())


def validate_update(guard, update, acceptance=None):
    """Return the refusal, or else the update as it is accepted."""
    store = mock.Mock(round=mock.Mock(is_sealed=False, guard=guard), sites=EVERY_SITE)
    store.state.settings, store.find_acceptance.return_value = Settings(), acceptance
    uploads = {mock.Mock(site=update.site): mock.Mock(checksum=1)}
    with mock.patch.object(batch, "_measure_uploads", return_value=({update.site: update}, {})):
        updates, faults = batch.validate_uploads(mock.Mock(state_store=store), uploads)
    return (updates | faults)[update.site]


@pytest.mark.parametrize(
    ("update", "later_fields"),
    [
        pytest.param(create_update("large", norm=90), {"norm": 0.5}, id="norm"),
        pytest.param(create_update("large", buffer_norm=90), {"buffer_norm": 0.5}, id="buffers"),
        pytest.param(create_update("large", 10**5), {"count": 10}, id="implausible_count"),
        pytest.param(create_update("large", 10**5), {"count": 400}, id="new_limit"),
        pytest.param(create_update("large", 10**6), {"count": 10}, id="limited_count"),
        pytest.param(create_update("large", 10**6), {"count": 10**6}, id="lifted_limit"),
        pytest.param(
            create_update("large", 10**5).replace(applied_weights={BLOCK.name: 10**5}),
            {"count": 400},
            id="masked_count",
        ),
    ],
)
def test_resent_update_keeps_its_verdict_under_other_limits(update, later_fields):
    acceptance = create_acceptance(validate_update(create_guard(), update))
    later_guard = create_guard(**later_fields)

    assert validate_update(later_guard, update, acceptance) == acceptance.update
    assert validate_update(later_guard, update) != acceptance.update


@pytest.mark.parametrize("fields", [{"norm": 1000}, {"buffer_norm": 1000}, {"count": 10**9}])
def test_fault_that_was_accepted_without_limits_holds_its_block_in_a_later_round(fields):
    updates = {u.site: u for u in [create_update("faulty", **fields), *create_updates(2)]}

    outliers = create_guard().find_outlier_sites(updates, [BLOCK.name], Settings(), EVERY_SITE)

    assert outliers == {BLOCK.name: ("faulty",)}


@pytest.mark.parametrize(
    ("changes", "checksum", "expected"),
    [
        ({}, 1, True),
        ({"norms": {BLOCK.name: 1 + 1e-6}}, 1, True),
        ({}, 2, False),
        ({"norms": {BLOCK.name: 2}}, 1, False),
        ({"buffer_norms": {BLOCK.name: 2}}, 1, False),
        ({"step_count": 2}, 1, False),
        ({"applied_weights": {BLOCK.name: 2}}, 1, False),
    ],
)
def test_acceptance_covers_only_the_judged_content(changes, checksum, expected):
    update = create_update("large")
    acceptance = create_acceptance(update)
    resent, without_checksum = update.replace(**changes), acceptance.replace(checksum=None)

    assert acceptance.matches_content(resent, checksum) is expected
    assert without_checksum.matches_content(resent, checksum) is (expected or not changes)
