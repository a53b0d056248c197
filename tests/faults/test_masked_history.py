"""What the history checker permits, and still reports, under secure aggregation."""

import pytest

from blockfed.testing.history import check_history
from blockfed.testing.history.events import (
    OPERATOR,
    Accept,
    Fault,
    LatestRead,
    Outcome,
    Persist,
    Registration,
    Resume,
    Scan,
    SealedLoss,
    Store,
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
    for event in events:
        server.record_event(event)
    server.commit_version(updates, lambda _, members: [] if is_held else members)
    violations = check_history(PROBE.replace(is_masked=True), server.events)
    return {violation.promise for violation in violations}


@pytest.mark.parametrize(
    ("weight", "promises"), [(100, set()), (50, set()), (90, {"P3"}), (45, {"P3"}), (200, {"P3"})]
)
def test_weight_must_be_that_of_an_earlier_or_the_final_staleness(weight, promises):
    assert check_round([100, 70, 60], [weight, 70, 60]) == promises


@pytest.mark.parametrize("applied_staleness", range(4))
def test_weight_must_be_that_of_a_version_that_the_site_could_know(applied_staleness):
    """The site has fetched version 1, and has masked its update before version 3 commits."""
    server = ModelServer()
    server.commit_version([])
    server.fetch_version("site-0")
    update = server.submit_update(0, ["trunk"], base=0)
    server.commit_version([])
    server.record_event(Store(actor=update.actor, sequence=update.sequence))
    server.fetch_version("site-1", is_latest=True)
    server.commit_version([])

    applied_update = update.replace(base_version=server.latest - applied_staleness)
    server.commit_version([applied_update, server.submit_update(1, ["trunk"])])

    promises = {v.promise for v in check_history(PROBE.replace(is_masked=True), server.events)}
    assert promises == (set() if applied_staleness in (1, 2) else {"P3"})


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


OWNER_LOSS = Fault(actor=OPERATOR, name="kill_worker", workers={"worker-0"})
BACKUP_LOSS = OWNER_LOSS.replace(workers={"worker-1"})
PERSISTENCE, RESUMPTION = Persist(actor="site-0", sequence=1), Resume(actor="site-0", sequence=1)


@pytest.mark.parametrize(
    ("events", "promises"),
    [
        pytest.param([OWNER_LOSS, BACKUP_LOSS, RESUMPTION], set(), id="offline"),
        pytest.param([OWNER_LOSS, BACKUP_LOSS, PERSISTENCE, RESUMPTION], set(), id="late_exit"),
        pytest.param([OWNER_LOSS, BACKUP_LOSS], {"P4"}, id="online"),
        pytest.param([OWNER_LOSS, OWNER_LOSS, RESUMPTION], {"P4"}, id="intact_backup"),
        pytest.param([PERSISTENCE, OWNER_LOSS, BACKUP_LOSS, RESUMPTION], {"P4"}, id="persisted"),
    ],
)
def test_hold_needs_two_lost_workers_and_a_member_that_cannot_resend(events, promises):
    assert check_round([10, 10, 10], is_held=True, events=events) == promises


def test_plaintext_update_at_a_server_is_reported():
    scan = Scan(actor=OPERATOR, location="w", has_private_marker=False, has_plaintext_update=True)

    assert check_round([10, 10, 10], events=[scan]) == {"P8"}


@pytest.mark.parametrize(
    ("kinds", "promises"),
    [
        (["registration", "refusal"], set()),
        (["refusal"], {"P7"}),
        (["registration", "accept", "refusal"], {"P7", "acceptance"}),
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


@pytest.mark.parametrize(
    ("held_round_counts", "promises"),
    [
        pytest.param([[100, 10, 10]] * 2, set(), id="dominant"),
        pytest.param([[10], [100, 10, 10]], set(), id="first_hold_for_another_reason"),
        pytest.param([[100, 10, 10]], {"P7"}, id="one_hold"),
        pytest.param([[10, 100, 10]] * 2, {"P7"}, id="another_site_dominates"),
        pytest.param([[100]] * 2, {"P7"}, id="too_few_contributors"),
        pytest.param([[100, 10]] * 2, {"P7"}, id="too_few_other_contributors"),
    ],
)
def test_envelope_refusal_needs_two_holds_and_a_dominant_site(held_round_counts, promises):
    server = ModelServer()
    server.commit_version([server.submit_update(index, ["trunk"]) for index in range(3)])
    for counts in held_round_counts:
        fields = {"sequence": len(server.events), "base_version": server.latest}
        updates = [
            server.record_event(Submit(actor=f"site-{i}", example_counts={"trunk": n}, **fields))
            for i, n in enumerate(counts)
        ]
        server.commit_version(updates, lambda *_: [])
    server.refuse_update(server.submit_update(0, ["trunk"]), "invalid_envelope")
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=True))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == promises


DOMINATED = [100, 10, 10]


@pytest.mark.parametrize(
    ("held_counts", "later_counts", "weight", "promises"),
    [
        pytest.param([DOMINATED] * 2, [], 64, set(), id="limit"),
        pytest.param([DOMINATED] * 2, [], 60, {"P3"}, id="no_power_of_two"),
        pytest.param([DOMINATED] * 2, [], 32, {"P3"}, id="lower_power_of_two"),
        pytest.param([DOMINATED] * 2, [], 16, {"P3"}, id="below_the_policy"),
        pytest.param([DOMINATED], [], 64, {"P3"}, id="one_hold"),
        pytest.param([[10, 10, 10]] * 2, [], 64, {"P3", "P4"}, id="never_dominant"),
        pytest.param([DOMINATED] * 2, [7, 7, 7], 64, set(), id="absent_and_dominant"),
        pytest.param([DOMINATED] * 2, [9, 9, 9], 64, {"P3"}, id="absent_and_not_dominant"),
    ],
)
def test_only_a_site_that_keeps_dominating_may_have_a_limit(
    held_counts, later_counts, weight, promises
):
    server = ModelServer()

    def submit_updates(counts, first_index=0):
        fields = {"sequence": len(server.events), "base_version": server.latest}
        return [
            server.record_event(Submit(actor=f"site-{i}", example_counts={"trunk": n}, **fields))
            for i, n in enumerate(counts, first_index)
        ]

    for counts in held_counts:
        server.commit_version(submit_updates(counts), lambda *_: [])
    if later_counts:
        server.commit_version(submit_updates(later_counts, 1))
    first, *others = submit_updates(DOMINATED)
    server.commit_version([first.replace(example_counts={"trunk": weight}), *others])
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=True))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == promises


HOLD, BALANCED = (DOMINATED, None), ([100, 50, 50], 100)
LENIENT_CHECKER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the checker does not track a limit's lifetime"
)


@pytest.mark.parametrize(
    ("rounds", "is_valid"),
    [
        pytest.param([HOLD, HOLD, (DOMINATED, 64)], True, id="limit"),
        pytest.param(
            [HOLD, HOLD, ([100, 50, 50], 64), BALANCED, BALANCED, HOLD, (DOMINATED, 64)],
            False,
            id="second_limit_after_one_hold",
            marks=LENIENT_CHECKER,
        ),
        pytest.param([HOLD] * 12, False, id="no_limit", marks=LENIENT_CHECKER),
    ],
)
def test_each_limit_starts_after_two_holds(rounds, is_valid):
    """Each round has the example counts, and the first site's weight or None for a hold."""
    server = ModelServer()
    for counts, weight in rounds:
        fields = {"sequence": len(server.events), "base_version": server.latest}
        first, *others = updates = [
            server.record_event(Submit(actor=f"site-{i}", example_counts={"trunk": n}, **fields))
            for i, n in enumerate(counts)
        ]
        if weight is None:
            server.commit_version(updates, lambda *_: [])
        else:
            server.commit_version([first.replace(example_counts={"trunk": weight}), *others])
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=True))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert bool(violations) != is_valid
