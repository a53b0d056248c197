"""What the history checker permits, and still reports, under secure aggregation."""

import random

import pytest

from blockfed.testing.history import check_history
from blockfed.testing.history.events import (
    OPERATOR,
    Accept,
    Disconnect,
    Fault,
    LatestRead,
    Outcome,
    Persist,
    ResidualLoss,
    Resume,
    Retry,
    Scan,
    SealedLoss,
    Store,
    Submit,
)
from blockfed.testing.history.index import History
from blockfed.testing.history.masking import may_exclude_update
from tests.coordinator.test_dominant_sites import create_header, run_rounds
from tests.faults.test_history_checker import PROBE, ModelServer


def submit_updates(server, counts):
    fields = {"sequence": len(server.events), "base_version": server.latest}
    return [
        server.record_event(Submit(actor=f"site-{i}", example_counts={"trunk": n}, **fields))
        for i, n in enumerate(counts)
    ]


def check_round(counts, applied_counts=None, *, is_held=False, events=(), later_events=()):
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
    for event in later_events:
        server.record_event(event)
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
EXIT, LOSS = Disconnect(actor="site-0", site="site-0"), [OWNER_LOSS, BACKUP_LOSS]
PAUSE = Disconnect(actor=OPERATOR, site="site-0", is_pause=True)
CLAIM = SealedLoss(actor=OPERATOR, number=4, blocks={"trunk"}, is_from_ledger=True)


@pytest.mark.parametrize(
    ("events", "later_events", "promises"),
    [
        pytest.param([EXIT, *LOSS], [RESUMPTION, CLAIM], set(), id="offline"),
        pytest.param([*LOSS, EXIT, PERSISTENCE], [RESUMPTION, CLAIM], set(), id="late_exit"),
        pytest.param([*LOSS, PAUSE], [CLAIM], set(), id="paused"),
        pytest.param(LOSS, [CLAIM], {"P4"}, id="online"),
        pytest.param(LOSS, [EXIT, RESUMPTION, CLAIM], {"P4"}, id="offline_after_the_commit"),
        pytest.param([EXIT, RESUMPTION, *LOSS], [CLAIM], {"P4"}, id="offline_before_the_loss"),
        pytest.param([PAUSE, *LOSS], [RESUMPTION, CLAIM], {"P4"}, id="paused_before_the_loss"),
        pytest.param(
            [*LOSS, OWNER_LOSS.replace(name="pause_sites"), PAUSE.replace(site="site-5")],
            [CLAIM],
            {"P4"},
            id="another_site_is_paused",
        ),
        pytest.param([EXIT, *LOSS], [RESUMPTION], {"P4"}, id="another_hold_reason"),
        pytest.param([EXIT, OWNER_LOSS, OWNER_LOSS], [CLAIM], {"P4"}, id="intact_backup"),
        pytest.param([EXIT, PERSISTENCE, *LOSS], [RESUMPTION, CLAIM], {"P4"}, id="persisted"),
    ],
)
def test_hold_needs_two_lost_workers_and_a_member_that_cannot_resend(
    events, later_events, promises
):
    assert check_round([10] * 3, is_held=True, events=events, later_events=later_events) == promises


@pytest.mark.parametrize(
    ("events", "later_events", "promises"),
    [
        pytest.param(LOSS, [], set(), id="both_workers"),
        pytest.param([OWNER_LOSS, OWNER_LOSS], [], {"P10"}, id="one_worker"),
        pytest.param([OWNER_LOSS], [BACKUP_LOSS], {"P10"}, id="second_after_the_commit"),
    ],
)
def test_lost_residual_needs_faults_of_two_workers(events, later_events, promises):
    claim = ResidualLoss(actor=OPERATOR, number=4, chunks={("trunk", 0)})

    assert check_round([10] * 3, events=events, later_events=[*later_events, claim]) == promises


def test_plaintext_update_at_a_server_is_reported():
    scan = Scan(actor=OPERATOR, location="w", has_private_marker=False, has_plaintext_update=True)

    assert check_round([10, 10, 10], events=[scan]) == {"P8"}


DOMINATED = [100, 10, 10]


@pytest.mark.parametrize(
    ("kinds", "promises"),
    [
        (["accept", "refusal"], {"P7", "acceptance"}),
        (["accept", "refusal", "retry", "commit"], {"P7", "acceptance"}),
        (["other_refusal", "refusal"], {"P7"}),
        (["refusal", "refusal"], set()),
        (["refusal", "retry", "commit"], set()),
        (["refusal", "retry", "refusal", "retry", "commit"], set()),
        (["refusal", "commit"], {"P7"}),
        (["refusal", "round_of_others", "retry", "refusal"], {"P7"}),
        (["refusal", "retry", "refusal", "commit"], {"P7"}),
        (["refusal", "hidden_commit", "retry", "outcome"], {"P7"}),
    ],
)
def test_envelope_refusal_precedes_the_acceptance_and_is_final_until_a_retry(kinds, promises):
    server = ModelServer()
    for _ in range(2):
        server.commit_version(submit_updates(server, DOMINATED), lambda *_: [])
    update, *others = submit_updates(server, [100, 50, 50])
    fields = {"actor": update.actor, "sequence": update.sequence}
    events = {
        "accept": Accept(**fields),
        "refusal": Outcome(**fields, refusal_reason="invalid_envelope"),
        "other_refusal": Outcome(**fields, refusal_reason="duplicate_update"),
        "retry": Retry(**fields),
        "outcome": Outcome(**fields, version_number=3, counted_blocks={"trunk"}),
    }
    for kind in kinds:
        if kind in events:
            server.record_event(events[kind])
        elif kind == "round_of_others":
            server.commit_version(others)
            server.fetch_version(update.actor)
        else:
            server.commit_version([update, *others])
            if kind == "hidden_commit":
                del server.events[-4]  # the outcome of `update`

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == promises


@pytest.mark.parametrize(
    ("held_round_counts", "count", "promises"),
    [
        pytest.param([DOMINATED] * 2, 100, set(), id="dominant"),
        pytest.param([[10], DOMINATED], 100, {"P7"}, id="first_hold_for_another_reason"),
        pytest.param([[], DOMINATED], 100, {"P7"}, id="one_hold_after_an_empty_round"),
        pytest.param([DOMINATED, [10], DOMINATED], 100, set(), id="skipped_round"),
        pytest.param([DOMINATED, *[[]] * 12, DOMINATED], 100, set(), id="12_skipped_rounds"),
        pytest.param([DOMINATED, *[[]] * 13, DOMINATED], 100, {"P7"}, id="13_skipped_rounds"),
        pytest.param([[*DOMINATED, 5000]] * 2, 100, set(), id="second_dominant_site"),
        pytest.param([[*DOMINATED, 300, 5000]] * 2, 100, {"P7"}, id="balanced_by_a_larger_site"),
        pytest.param([DOMINATED], 100, {"P7"}, id="one_hold"),
        pytest.param([[10] * 3, DOMINATED], 100, {"P4", "P7"}, id="first_hold_is_balanced"),
        pytest.param(
            [DOMINATED, *[[]] * 13, *[[10, 1000, 10, 10]] * 2], 100, {"P7"}, id="dominant_long_ago"
        ),
        pytest.param([[100, 100, 100, 5000], [1, 1, 1, 50]], 100, {"P7"}, id="all_weights_fell"),
        pytest.param([DOMINATED, [10, 1000, 10, 10]], 100, set(), id="dominant_in_turn"),
        pytest.param(
            [[10, 1000, 10, 10], [10, 10, 1000, 10]], 1000, {"P7"}, id="member_beside_two_dominant"
        ),
        pytest.param([[10, 1000, 10, 10]] * 2, 100, {"P7"}, id="dominant_for_the_first_time"),
        pytest.param([DOMINATED] * 2, 80, {"P7"}, id="no_longer_dominant"),
        pytest.param([DOMINATED, DOMINATED, []], 100, set(), id="empty_last_round"),
        pytest.param([DOMINATED, DOMINATED, *[[]] * 13], 100, {"P7"}, id="holds_long_ago"),
        pytest.param([[500, 100, 10]] * 2, 500, {"P7"}, id="held_without_the_site_too"),
        pytest.param([[10, 100, 10]] * 2, 100, {"P7"}, id="another_site_dominates"),
        pytest.param([[100]] * 2, 100, {"P7"}, id="too_few_contributors"),
        pytest.param([[100, 10]] * 2, 100, {"P7"}, id="too_few_other_contributors"),
    ],
)
def test_envelope_refusal_needs_two_holds_and_a_dominant_site(held_round_counts, count, promises):
    server = ModelServer()
    server.commit_version([server.submit_update(index, ["trunk"]) for index in range(3)])
    for counts in held_round_counts:
        server.commit_version(submit_updates(server, counts), lambda *_: [])
    server.refuse_update(*submit_updates(server, [count]), "invalid_envelope")
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=True))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == promises


@pytest.mark.parametrize("is_complete", [False, True])
@pytest.mark.parametrize("counts", [DOMINATED, []])
def test_site_that_was_in_neither_hold_is_not_refused(counts, is_complete):
    server = ModelServer()
    for _ in range(2):
        server.commit_version(submit_updates(server, counts), lambda *_: [])
    update = Submit(actor="site-3", sequence=1, base_version=2, example_counts={"trunk": 1000})
    server.refuse_update(server.record_event(update), "invalid_envelope")
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=is_complete))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert "P7" in {violation.promise for violation in violations}


@pytest.mark.parametrize(("skipped_round_count", "promises"), [(0, set()), (1, set()), (2, {"P7"})])
def test_absent_site_is_refused_only_in_the_two_rounds_after_a_hold(skipped_round_count, promises):
    server = ModelServer()
    for counts in [[1000, 10, 10, 10], [10, 1000, 10, 10], *[[]] * skipped_round_count]:
        server.commit_version(submit_updates(server, counts), lambda *_: [])
    fields = {"sequence": 1, "base_version": server.latest, "example_counts": {"trunk": 1000}}
    server.refuse_update(server.record_event(Submit(actor="site-4", **fields)), "invalid_envelope")
    server.record_event(LatestRead(actor=OPERATOR, number=server.latest, is_final=True))

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == promises


@pytest.mark.parametrize(
    ("update_count", "is_submitted_late", "is_permitted"),
    [(2, False, True), (1, False, False), (2, True, False)],
)
def test_updates_without_outcomes_explain_only_holds_that_they_can_be_in(
    update_count, is_submitted_late, is_permitted
):
    server = ModelServer()
    for _ in range(2 * is_submitted_late):
        server.commit_version([])
    for sequence in range(update_count):
        for index, count in enumerate([1000, 10, 10, 10]):
            fields = {"sequence": sequence, "base_version": 0, "example_counts": {"trunk": count}}
            server.record_event(Submit(actor=f"site-{index}", **fields))
    while server.latest < 2:
        server.commit_version([])
    server.refuse_update(*submit_updates(server, [1000]), "invalid_envelope")

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert ("P7" not in {violation.promise for violation in violations}) == is_permitted


@pytest.mark.parametrize("seed", range(10))
def test_checker_permits_exactly_the_refusals_of_the_leader(seed):
    generator, server, rounds = random.Random(seed), ModelServer(), []
    for _ in range(80):
        sites = generator.sample(PROBE.site_names[:6], generator.choice([0, 2, 4, 5, 6, 6]))
        counts = generator.choices([10, 11, 130, 1700, 23_000], [4, 4, 1, 1, 1], k=len(sites))
        rounds.append(list(map(create_header, sites, counts)))
    results, probe = run_rounds(rounds), PROBE.replace(min_contributors=3)

    for headers, (hold_reason, refused_sites) in zip(rounds, results, strict=True):
        fields = {"sequence": server.latest, "base_version": server.latest}
        updates = [
            Submit(actor=h.site, example_counts={"trunk": h.sections[0].weight}, **fields)
            for h in headers
        ]
        final_read = LatestRead(actor=OPERATOR, number=server.latest, is_final=True)
        history = History(probe, [*server.events, final_read], is_masked=True)
        assert refused_sites == [
            u.actor for u in updates if may_exclude_update(history, server.latest, "trunk", u)
        ]
        members = [server.record_event(u) for u in updates if u.actor not in refused_sites]
        server.commit_version(members, *([lambda *_: []] if hold_reason else []))
    assert any(refused_sites for _, refused_sites in results)


@pytest.mark.parametrize("weight", [64, 32])
@pytest.mark.parametrize("hold_count", [1, 2, 3])
def test_holds_permit_no_lower_weight(hold_count, weight):
    server = ModelServer()
    for _ in range(hold_count):
        server.commit_version(submit_updates(server, DOMINATED), lambda *_: [])
    first, *others = submit_updates(server, DOMINATED)
    server.commit_version([first.replace(example_counts={"trunk": weight}), *others])

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert {violation.promise for violation in violations} == {"P3"}


def test_earlier_holds_justify_no_hold_of_a_balanced_block():
    server = ModelServer()
    for counts in ([10, 100, 10], [10, 100, 10], [350, 100, 10]):
        server.commit_version(submit_updates(server, counts), lambda *_: [])

    violations = check_history(PROBE.replace(is_masked=True), server.events)

    assert list(map(str, violations)) == ["P4: version 3 holds trunk with 3 contributors"]
