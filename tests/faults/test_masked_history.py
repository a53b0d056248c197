"""What the history checker permits, and still reports, under secure aggregation."""

import pytest

from blockfed.testing.history import check_history
from blockfed.testing.history.events import (
    OPERATOR,
    Accept,
    Outcome,
    Registration,
    Scan,
    SealedLoss,
    Submit,
)
from tests.faults.test_history_checker import PROBE, ModelServer


def check_round(counts, applied_counts=None, *, is_held=False, events=()):
    """Return the violated promises of a round whose first update has staleness 3."""
    server, updates = ModelServer(), []
    for _ in range(3):
        server.commit_version([])
    for index, (count, applied) in enumerate(zip(counts, applied_counts or counts, strict=True)):
        update = Submit(
            actor=f"site-{index}", sequence=1, base_version=3, example_counts={"trunk": applied}
        )
        updates.append(update)
        base = 3 if index else 0
        server.record_event(update.replace(base_version=base, example_counts={"trunk": count}))
    server.commit_version(updates, lambda _, members: [] if is_held else members)
    violations = check_history(PROBE.replace(is_masked=True), [*server.events, *events])
    return {violation.promise for violation in violations}


@pytest.mark.parametrize(
    ("weight", "promises"), [(100, set()), (50, set()), (90, {"P3"}), (45, {"P3"}), (200, {"P3"})]
)
def test_weight_must_be_that_of_an_earlier_or_the_final_staleness(weight, promises):
    assert check_round([100, 70, 60], [weight, 70, 60]) == promises


def test_block_is_held_exactly_if_one_site_dominates_it():
    assert check_round([10, 10, 100], is_held=True) == set()
    assert check_round([10, 10, 100]) == {"P4"}
    assert check_round([10, 10, 50], is_held=True) == {"P4"}


@pytest.mark.parametrize(
    ("number", "block", "promises"),
    [(4, "trunk", set()), (3, "trunk", {"P4"}), (4, "encoder.text", {"P4"})],
)
def test_lost_sealed_update_justifies_only_the_hold_of_its_blocks(number, block, promises):
    event = SealedLoss(actor=OPERATOR, number=number, blocks={block})

    assert check_round([10, 10, 10], is_held=True, events=[event]) == promises


def test_plaintext_update_at_a_server_is_reported():
    scan = Scan(actor=OPERATOR, location="w", has_private_marker=False, has_plaintext_update=True)

    assert check_round([10, 10, 10], events=[scan]) == {"P8"}


@pytest.mark.parametrize(
    ("kinds", "promises"),
    [
        (["registration", "refusal"], set()),
        (["refusal"], {"P7"}),
        (["registration", "accept", "refusal"], {"P7"}),
        (["registration", "other_refusal", "refusal"], {"P7"}),
    ],
)
def test_registration_justifies_only_the_refusal_of_an_update_that_is_not_accepted(kinds, promises):
    fields = {"actor": "site-0", "sequence": 2, "finished_at": 3}
    events = {
        "registration": Registration(actor=OPERATOR, started_at=1, finished_at=2),
        "accept": Accept(**fields),
        "refusal": Outcome(**fields, refusal_reason="invalid_envelope"),
        "other_refusal": Outcome(**fields, refusal_reason="duplicate_update"),
    }
    update = Submit(**fields, base_version=0, example_counts={"encoder.text": 10})

    assert check_round([10] * 3, events=[update, *map(events.get, kinds)]) == promises
