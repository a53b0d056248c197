"""The guard's verdicts on an update that was accepted, voided and resent."""

import pytest

from blockfed.model.config import RoundConfig, Settings
from blockfed.model.ledger import Ledger
from blockfed.server.coordinator.acceptances import Acceptance
from blockfed.server.coordinator.guard import Guard
from tests.coordinator.test_guard import (
    BLOCK,
    COUNT,
    LAYOUT,
    NORM,
    create_sites,
    create_update,
    create_updates,
    run_round,
)

SITES = create_sites(["large", *(update.site for update in create_updates(8))])


def create_guard(parent):
    guard = Guard(LAYOUT, parent)
    guard.set_sites(SITES)
    return guard


def create_parent(other_count=3, **fields):
    updates = [create_update("large", **fields), *create_updates(other_count, **fields)]
    return run_round(updates, SITES)[1]


def judge_update(guard, update, acceptance=None, feature_level=3, **round_config):
    """Return the refusal's reason, or else the update as it is accepted."""
    guard.add_update(update)
    verdicts = guard.judge_updates(
        {update.site: update},
        Settings(rounds=RoundConfig(**round_config)),
        feature_level,
        {update.site: acceptance} if acceptance else {},
    )
    if refusal := verdicts.refusals.get(update.site):
        return refusal.reason
    return verdicts.limited_updates.get(update.site, update)


def accept_and_void(guard, update, later_updates=(), feature_level=3):
    accepted = judge_update(guard, update, feature_level=feature_level)
    for later_update in later_updates:
        guard.add_update(later_update)
    acceptance = Acceptance(
        update=accepted,
        credential_id="",
        round_number=1,
        weight_capacity=None,
        checksum=1,
        unsettled_mask=guard.format_unsettled_mask(accepted),
    )
    return Acceptance.decode(acceptance.encode())


@pytest.mark.parametrize("is_next_round", [False, True])
@pytest.mark.parametrize(
    ("update", "later_fields", "feature_level"),
    [
        pytest.param(create_update("large", norm=90), {"norm": 0.5}, 3, id="norm"),
        pytest.param(create_update("large", buffer_norm=90), {"buffer_norm": 0.5}, 3, id="buffers"),
        pytest.param(create_update("large", 10**5), {"count": 10}, 3, id="implausible_count"),
        pytest.param(create_update("large", 10**5), {"count": 400}, 3, id="new_limit"),
        pytest.param(create_update("large", 10**5), {"count": 400}, 1, id="feature_level_1"),
        pytest.param(create_update("large", 10**6), {"count": 10}, 3, id="limited_count"),
        pytest.param(create_update("large", 10**6), {"count": 10**6}, 3, id="lifted_limit"),
        pytest.param(
            create_update("large", 10**5).replace(applied_weights={BLOCK.name: 10**5}),
            {"count": 400},
            3,
            id="masked_count",
        ),
    ],
)
def test_resent_update_keeps_its_final_verdict(update, later_fields, feature_level, is_next_round):
    parent, later_updates = create_parent(), create_updates(3, **later_fields)
    guard = create_guard(parent)
    acceptance = accept_and_void(guard, update, later_updates, feature_level)
    if is_next_round:
        guard = create_guard(run_round(later_updates, SITES, parent)[1])

    assert judge_update(guard, update, acceptance, feature_level) == acceptance.update
    assert judge_update(guard, update, None, feature_level) != acceptance.update


def test_lower_max_norm_ratio_does_not_apply_to_a_final_verdict():
    guard, update = create_guard(create_parent()), create_update("large", norm=90)
    acceptance = accept_and_void(guard, update)

    assert judge_update(guard, update, acceptance, max_norm_ratio=10) == update


@pytest.mark.parametrize(
    ("fields", "reason"),
    [({"norm": 1000}, NORM), ({"buffer_norm": 1000}, NORM), ({"count": 10**9}, COUNT)],
)
def test_fault_that_was_accepted_without_a_median_is_refused_in_a_later_round(fields, reason):
    update = create_update("large", **fields)
    acceptance = accept_and_void(create_guard(Ledger()), update)

    assert judge_update(create_guard(create_parent()), update, acceptance) == reason


def test_fault_is_refused_if_many_sites_join_the_block_after_the_void():
    guard, update = create_guard(create_parent(2, norm=1000)), create_update("large", norm=1000)
    acceptance = accept_and_void(guard, update)
    for later_update in create_updates(8)[2:]:
        guard.add_update(later_update)

    assert judge_update(guard, update, acceptance) == NORM


def test_limited_count_of_a_new_site_gets_the_new_limit_and_no_refusal():
    parent, update = run_round(create_updates(8), SITES)[1], create_update("large", 10**6)
    guard = create_guard(parent)
    acceptance = accept_and_void(guard, update, create_updates(8, count=10))

    assert judge_update(guard, update, acceptance).limited_counts == {BLOCK.name: 4 * 80}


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
    acceptance = accept_and_void(create_guard(Ledger()), update)
    resent, without_checksum = update.replace(**changes), acceptance.replace(checksum=None)

    assert acceptance.matches_content(resent, checksum) is expected
    assert without_checksum.matches_content(resent, checksum) is (expected or not changes)
