"""The checker reports a lost persisted update, a miscounted evaluation and a missed threshold."""

import pytest

from blockfed.model.evaluation import MetricSummary, SiteValue
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import (
    OPERATOR,
    Exit,
    Fault,
    LatestRead,
    Pause,
    Report,
    Summary,
    Threshold,
)
from tests.faults.test_history_checker import ModelServer


def list_promises(server):
    return {violation.promise for violation in server.list_violations()}


@pytest.mark.parametrize("is_persisted", [False, True])
def test_only_a_persisted_update_must_not_become_stale(is_persisted):
    server = ModelServer()
    update = server.submit_update(0)
    server.record_event(
        Exit(actor=update.actor, sequence=update.sequence, is_persisted=is_persisted)
    )
    for _ in range(4):
        server.commit_version([])
    server.refuse_update(update, RefusalReason.STALE_BASE_VERSION)

    assert list_promises(server) == ({"persistence"} if is_persisted else set())


@pytest.mark.parametrize(
    ("site", "first_number", "last_number", "expected_promises"),
    [
        ("site-0", 0, 4, set()),
        ("site-0", 0, 2, set()),
        ("site-0", 3, 3, set()),
        ("site-0", 0, 1, {"persistence"}),
        ("site-0", 0, 0, {"persistence"}),
        ("site-0", 4, 4, {"persistence"}),
        ("site-1", 0, 4, {"persistence"}),
        ("site-0", None, None, {"persistence"}),
    ],
)
def test_persisted_update_may_become_stale_only_with_its_region(
    site, first_number, last_number, expected_promises
):
    """The region fails while the latest version is `first_number`, and returns at `last_number`."""
    server = ModelServer()
    fault = Fault(actor=OPERATOR, name="kill_leader_region", region_sites={site})
    server.record_event(fault)
    update = server.submit_update(0)
    server.record_event(Exit(actor=update.actor, sequence=update.sequence, is_persisted=True))
    for number in range(5):
        if number == first_number:
            started_at = len(server.events)
        if number == last_number:
            server.record_event(fault)
            server.events[-1] = server.events[-1].replace(started_at=started_at)
        server.record_event(LatestRead(actor=OPERATOR, number=number))
        server.commit_version([])
    server.refuse_update(update, RefusalReason.STALE_BASE_VERSION)

    assert list_promises(server) == expected_promises


def build_summary(counts):
    """`counts` has pairs of a site's index and its example count, in ascending order of index."""
    values = [SiteValue(site=f"site-{index}", value=index / 4) for index, _ in counts]
    summary = MetricSummary(lowest=values[0], highest=values[-1])
    return summary.add_values((index / 4, count) for index, count in counts)


@pytest.mark.parametrize(
    ("counted_indexes", "expected_promises"),
    [
        pytest.param([0, 1], set(), id="acknowledged"),
        pytest.param([0, 1, 2], set(), id="unacknowledged"),
        pytest.param([0, 2], {"evaluation"}, id="lost"),
        pytest.param([], {"evaluation"}, id="all_lost"),
        pytest.param([0, 0, 1], {"evaluation"}, id="counted_twice"),
        pytest.param([0, 1, 3], {"evaluation"}, id="never_sent"),
    ],
)
def test_summary_counts_each_acknowledged_report_once(counted_indexes, expected_promises):
    server = ModelServer()
    for index in range(3):
        fields = {"value": index / 4, "example_count": 1 << index, "is_acknowledged": index < 2}
        server.record_event(Report(actor=f"site-{index}", number=0, metric="auc", **fields))
    counts = [(index, 1 << index) for index in counted_indexes]
    metrics = {"auc": build_summary(counts)} if counts else {}
    server.record_event(Summary(actor=OPERATOR, number=0, metrics=metrics))

    assert list_promises(server) == expected_promises


@pytest.mark.parametrize(
    ("counts", "applied_counts", "is_valid"),
    [
        ([1, 128], [1, 128], True),
        ([1, 128], [1, 9], False),
        ([1, 2, 8192], [1, 2, 2000], True),
        ([1, 2, 8192], [1, 2, 8192], False),
        ([1, 2, 8192], [1, 2], False),
        ([1, 2, 512, 8192], [1, 2, 512, 4635], True),
        ([1, 2, 1024, 8192], [1, 2, 1024, 8192], True),
    ],
)
def test_summary_limits_a_count_only_as_documented(counts, applied_counts, is_valid):
    server = ModelServer()
    for index, count in enumerate(counts):
        fields = {"value": index / 4, "example_count": count, "is_acknowledged": True}
        server.record_event(Report(actor=f"site-{index}", number=0, metric="auc", **fields))
    summary = build_summary(list(enumerate(applied_counts)))
    server.record_event(Summary(actor=OPERATOR, number=0, metrics={"auc": summary}))

    assert list_promises(server) == (set() if is_valid else {"evaluation"})


@pytest.mark.parametrize(
    ("indexes", "expected_promises"),
    [([0, 2], set()), ([1, 2], {"evaluation"}), ([], {"evaluation"})],
)
def test_summary_names_the_worst_site(indexes, expected_promises):
    server = ModelServer()
    values = [SiteValue(site=f"site-{index}", value=index / 4) for index in range(3)]
    for item in values:
        fields = {"value": item.value, "example_count": 1, "is_acknowledged": True}
        server.record_event(Report(actor=item.site, number=0, metric="auc", **fields))
    lowest, highest = [values[index] for index in indexes] or (None, None)
    summary = MetricSummary(lowest=lowest, highest=highest)
    summary = summary.add_values((item.value, 1) for item in values)
    server.record_event(Summary(actor=OPERATOR, number=0, metrics={"auc": summary}))

    assert list_promises(server) == expected_promises


@pytest.mark.parametrize(
    ("sealed_count", "later_count", "number", "expected_promises"),
    [
        pytest.param(0, 0, 0, set(), id="no_commit"),
        pytest.param(1, 0, 1, set(), id="sealed_round"),
        pytest.param(1, 0, 0, {"pause"}, id="unsealed_round"),
        pytest.param(1, 1, 1, {"pause"}, id="second_round"),
        pytest.param(0, 1, 1, {"pause"}, id="sealed_during_the_pause"),
    ],
)
def test_only_a_sealed_round_commits_during_a_pause(
    sealed_count, later_count, number, expected_promises
):
    server = ModelServer()
    updates = [server.submit_update(index) for index in range(3 * sealed_count)]
    started_at = len(server.events) - 0.25
    for _ in range(sealed_count):
        server.commit_version(updates)
    for _ in range(later_count):
        server.run_round()
    interval = {"started_at": started_at, "finished_at": len(server.events)}
    server.events.append(Pause(actor=OPERATOR, number=number, **interval))
    server.run_round()

    assert list_promises(server) == expected_promises


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(
    ("first_number", "min_examples", "must_hold"), [(1, 27, False), (1, 28, True), (2, 28, False)]
)
def test_threshold_leaves_out_the_largest_contributor(
    first_number, min_examples, must_hold, is_held
):
    server = ModelServer()
    server.record_event(
        Threshold(actor=OPERATOR, block="trunk", number=first_number, min_examples=min_examples)
    )
    updates = [server.submit_update(index, ["trunk"]) for index in range(3)]  # 10, 17, 24 examples
    server.commit_version(updates, select=lambda _, members: [] if is_held else members)

    assert list_promises(server) == (set() if is_held == must_hold else {"P4"})
