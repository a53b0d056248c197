"""The checker reports an accepted or persisted update that is dropped or overtaken."""

import pytest

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import (
    OPERATOR,
    Accept,
    Exit,
    Finish,
    Persist,
    Quarantine,
    Store,
    Submit,
)
from tests.faults.test_history_checker import PROBE, ModelServer

DUPLICATE, STALE = RefusalReason.DUPLICATE_UPDATE, RefusalReason.STALE_BASE_VERSION


@pytest.fixture
def server():
    server = ModelServer()
    server.commit_version([])
    return server


def record_steps(server, update, event_types):
    for event_type in event_types:
        fields = {"is_persisted": True} if event_type is Exit else {}
        server.record_event(event_type(actor=update.actor, sequence=update.sequence, **fields))


def submit_two_updates(server, event_types, second_base=1, outbox=""):
    """Return an update of base 0 that has reached `event_types`, and a later one of its site."""
    first = server.submit_update(0, ["trunk"], base=0)
    record_steps(server, first, event_types)
    fields = {"sequence": 999, "base_version": second_base, "outbox": outbox}
    return first, server.record_event(Submit(**first.model_dump() | fields))


def list_promises(server):
    return [violation.promise for violation in server.list_violations()]


@pytest.mark.parametrize(
    ("event_types", "second_base", "outbox", "promises"),
    [
        ([], 1, "", []),  # the second update may have been encoded first
        ([Store], 1, "", ["order"]),
        ([Store], 0, "", []),  # equal bases have no order
        ([Store], 1, "copy", []),  # neither the other outbox nor the leader knows the first
        ([Accept], 0, "", ["acceptance"]),
        ([Accept], 1, "", ["acceptance"]),
        ([Accept], 1, "copy", ["acceptance"]),
        ([Persist], 1, "copy", ["acceptance"]),
    ],
)
def test_second_update_must_not_overtake_the_first(
    server, event_types, second_base, outbox, promises
):
    first, second = submit_two_updates(server, event_types, second_base, outbox)

    server.commit_version([second])
    server.refuse_update(first, DUPLICATE)

    assert list_promises(server) == promises


def test_updates_that_count_in_order_are_no_violation(server):
    for update in submit_two_updates(server, [Store, Accept, Persist]):
        server.commit_version([update])

    assert list_promises(server) == []


@pytest.mark.parametrize(
    ("event_types", "outbox", "promises"),
    [
        ([Accept], "copy", ["acceptance"]),
        ([Accept], "", ["acceptance"]),
        ([Accept, Persist], "copy", ["acceptance"]),
        ([Accept, Exit], "copy", ["acceptance"]),
    ],
)
def test_accepted_update_keeps_its_precedence_after_a_round(server, event_types, outbox, promises):
    first, second = submit_two_updates(server, event_types, outbox=outbox)

    server.commit_version([])
    server.commit_version([second])
    server.refuse_update(first, DUPLICATE)

    assert list_promises(server) == promises


@pytest.mark.parametrize(("delay", "promises"), [(2, ["acceptance"]), (3, [])])
def test_overtaken_update_is_reported_unless_it_was_already_stale(server, delay, promises):
    first, second = submit_two_updates(server, [Store, Accept])

    for _ in range(delay):
        server.commit_version([])
    server.commit_version([second])
    server.refuse_update(first, STALE)

    assert list_promises(server) == promises


@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.parametrize(
    "reason", sorted({*RefusalReason} - {DUPLICATE, STALE, RefusalReason.BASE_ROLLED_BACK})
)
def test_no_defect_except_a_revocation_ends_an_accepted_update(server, reason, is_accepted):
    update = server.submit_update(0, defect=reason)
    record_steps(server, update, [Accept] * is_accepted)
    if reason is RefusalReason.STUDY_FINISHED:
        server.record_event(Finish(actor=OPERATOR, number=server.latest))
    if reason is RefusalReason.SITE_QUARANTINED:
        server.record_event(Quarantine(actor=OPERATOR, site=update.actor, is_quarantined=True))

    server.refuse_update(update, reason)

    is_violation = is_accepted and reason is not RefusalReason.SITE_REVOKED
    assert list_promises(server) == ["acceptance"] * is_violation


def test_refused_update_is_not_accepted_afterwards(server):
    update = server.submit_update(0, defect=RefusalReason.NON_FINITE_VALUE)
    server.refuse_update(update, RefusalReason.NON_FINITE_VALUE)

    record_steps(server, update, [Accept])

    assert list_promises(server) == ["acceptance"]


def test_accepted_update_is_no_duplicate_of_one_without_an_outcome(server):
    first, _ = submit_two_updates(server, [Accept])

    server.refuse_update(first, DUPLICATE)

    assert list_promises(server) == ["P7", "acceptance"]


@pytest.mark.parametrize(
    ("round_count", "promises"), [(PROBE.max_staleness, ["P4"]), (PROBE.max_staleness + 1, [])]
)
def test_last_update_of_a_site_is_stale_only_beyond_the_limit(server, round_count, promises):
    update = server.submit_update(0)
    record_steps(server, update, [Accept])

    for _ in range(round_count):
        server.commit_version([])
    server.refuse_update(update, STALE)

    assert list_promises(server) == promises


def test_later_rollback_does_not_justify_a_refusal(server):
    update = server.submit_update(0)
    record_steps(server, update, [Accept])

    server.refuse_update(update, RefusalReason.BASE_ROLLED_BACK)
    server.roll_back(0)

    assert list_promises(server) == ["P7"]
