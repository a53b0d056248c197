"""With masking, no site holds a block for good if the others would advance it."""

from types import SimpleNamespace

import pytest

from blockfed.model.config import Settings
from blockfed.model.ledger import BlockHealth, HoldReason, Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.schema import TensorKind
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.rules import dominant_sites
from blockfed.server.coordinator.rules.round import OpenRound
from tests.coordinator.test_guard import BLOCK, LAYOUT, create_update

LIMITS = SimpleNamespace(min_contributors=3, max_weight_share=0.8)
WITHHELD, TOO_FEW = HoldReason.MASK_SUM_WITHHELD, HoldReason.TOO_FEW_CONTRIBUTORS


def create_header(site, weight, min_contributors=3, is_buffer_only=False):
    kinds = [TensorKind.PARAMETER, TensorKind.BUFFER][is_buffer_only:]
    sections = [SimpleNamespace(block=BLOCK.name, kind=kind, weight=weight) for kind in kinds]
    return SimpleNamespace(site=site, min_contributors=min_contributors, sections=sections)


def create_headers(*weights, prefix="site"):
    return [create_header(f"{prefix}-{index}", weight) for index, weight in enumerate(weights)]


def find_hold_reason(headers):
    """Apply the mask service's rules to each section."""
    if len(headers) < 3:
        return TOO_FEW
    for members in (headers, [header for header in headers if len(header.sections) == 2]):
        weights = [header.sections[0].weight for header in members]
        if max(weights) > 0.8 * sum(weights):
            return WITHHELD
        if len(members) < max(header.min_contributors for header in members):
            return WITHHELD
    return None


def run_rounds(rounds):
    """Return each round's hold reason and refused sites."""
    parent, results = Ledger(), []
    for headers in rounds:
        open_round = SimpleNamespace(layout=LAYOUT, parent=SimpleNamespace(ledger=parent))
        members = [
            header
            for header in headers
            if not dominant_sites.describe_withholding(open_round, Settings(), LIMITS, header)
        ]
        updates = [
            create_update(header.site, header.sections[0].weight).replace(
                buffer_only_blocks=(BLOCK.name,) * (2 - len(header.sections))
            )
            for header in members
        ]
        health = BlockHealth(hold_reason=find_hold_reason(members))
        ledger = Ledger(updates=updates, blocks={BLOCK.name: health})
        min_counts = {header.site: header.min_contributors for header in members}
        parent = dominant_sites.record_withheld_sums(parent, ledger, min_counts)
        results.append((health.hold_reason, [x.site for x in headers if x not in members]))
    return results


@pytest.mark.parametrize(
    ("others", "round_count"),
    [
        pytest.param([create_header("a", 1000)], 3, id="dominant"),
        pytest.param([create_header("a", 1000), create_header("b", 10**5)], 3, id="two_levels"),
        pytest.param([create_header("a", 1000), create_header("b", 500, 3, True)], 3, id="buffers"),
        pytest.param([create_header("a", 50, 5), create_header("b", 50, 6)], 4, id="two_policies"),
        pytest.param([create_header("a", 1000), create_header("b", 200, 9)], 4, id="both_causes"),
    ],
)
@pytest.mark.parametrize("empty_round_count", [0, 1, 12])
def test_block_advances(others, round_count, empty_round_count):
    period = [create_headers(50, 50, 50) + others] + [[]] * empty_round_count

    results = run_rounds(period * round_count)[:: len(period)]

    assert [reason for reason, _ in results] == [WITHHELD] * (round_count - 1) + [None]
    assert not any(site.startswith("site") for _, sites in results for site in sites)


def test_site_that_joins_during_the_holds_holds_the_block_once():
    headers = create_headers(50, 50, 50, 1000)

    results = run_rounds([headers] * 2 + [[*headers, create_header("new", 1000)]] * 2)

    assert results[2:] == [(WITHHELD, ["site-3"]), (None, ["site-3", "new"])]


@pytest.mark.parametrize(("repeat_count", "period"), [(1, 3), (2, 4), (3, 3)])
@pytest.mark.parametrize("empty_round_count", [0, 1])
def test_block_advances_beside_large_sites_that_submit_in_turn(
    repeat_count, period, empty_round_count
):
    rounds = []
    for index in range(12):
        large = create_header(f"large-{index // repeat_count}", 900)
        rounds += [[*create_headers(50, 50, 50), large]] + [[]] * empty_round_count

    results = run_rounds(rounds)[:: 1 + empty_round_count]

    assert [reason for reason, _ in results] == ([WITHHELD] * (period - 1) + [None]) * (
        12 // period
    )
    assert not any(site.startswith("site") for _, sites in results for site in sites)


def test_hold_for_another_reason_does_not_count():
    headers = create_headers(1000, 50, 50, 50, 500)

    assert run_rounds([[], headers[:4], headers]) == [(TOO_FEW, []), (WITHHELD, []), (None, [])]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="consecutive_holds counts the holds of every reason"
)
def test_hold_for_another_reason_does_not_count_below_feature_level_5():
    entries = {BLOCK.name: BlockEntry(revision=0, contributor_count=0, chunks=())}
    ledger = Ledger()
    for reason in (TOO_FEW, WITHHELD):
        parent = VersionRecord.build(None, "0" * 64, entries, ledger, 0)
        ledger = OpenRound(LAYOUT, parent).build_ledger({}, (), {BLOCK.name: reason})

    assert not dominant_sites.find_withheld_sums(ledger)


def test_no_site_is_refused_if_the_others_would_not_advance_the_block():
    assert run_rounds([create_headers(1000, 100, 100)] * 3)[-1] == (WITHHELD, [])


def test_members_that_have_left_get_no_other_site_refused():
    rounds = [create_headers(50, 50, 50, 1000)] * 2 + [create_headers(*[900] * 3, prefix="x")]

    assert run_rounds(rounds)[-1] == (None, [])


def test_members_whose_weights_all_fall_and_recover_are_not_refused():
    rounds = [create_headers(*[scale] * 4, 20 * scale) for scale in (1000, 10, 1000)]

    assert run_rounds(rounds)[-1] == (None, ["site-4"])


@pytest.mark.parametrize("site_count", [2, 3])
@pytest.mark.parametrize("empty_round_count", [0, 1])
def test_block_advances_beside_sites_that_dominate_in_turn(site_count, empty_round_count):
    rounds = []
    for index in [*range(site_count), 0]:
        weights = [2000 if site_index == index else 50 for site_index in range(site_count)]
        rounds += [create_headers(*weights, 50, 50, 50)] + [[]] * empty_round_count

    results = run_rounds(rounds)[:: 1 + empty_round_count]

    assert results == [(WITHHELD, [])] * site_count + [(None, ["site-0"])]


def test_members_whose_weights_all_grow_are_not_refused():
    rounds = [create_headers(50, 50, 50, 50, 2000)] * 2 + [create_headers(*[2000] * 5)]

    assert run_rounds(rounds)[-1] == (None, ["site-4"])


def test_site_that_has_dominated_is_accepted_with_a_low_weight():
    rounds = [
        create_headers(*weights, 50, 50, 50) for weights in [(2000, 50), (50, 2000), (50, 50)]
    ]

    assert run_rounds(rounds)[-1] == (None, [])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the K other sites must be those of the last sum"
)
def test_block_advances_if_it_needs_one_of_two_sites_that_dominate_in_turn():
    rounds = [create_headers(2000, 50, 50, 50), create_headers(50, 2000, 50, 50)] * 4

    assert None in [reason for reason, _ in run_rounds(rounds)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first of them looks like a large site in turn"
)
def test_large_sites_that_replace_all_members_after_two_dominant_sites_are_accepted():
    rounds = [[*create_headers(50, 50, 50), create_header(site, 900)] for site in "ab"]

    assert run_rounds([*rounds, create_headers(*[900] * 3, prefix="x")])[-1] == (None, [])


def test_absent_sites_are_refused_for_at_most_two_rounds_with_too_few_contributors():
    large = create_headers(*[900] * 5, prefix="x")
    holds = [[*create_headers(50, 50, 50), header] for header in large[:2]]

    results = run_rounds([*holds, *[large] * 4])

    assert results[4:] == [(None, ["x-0", "x-1"]), (None, [])]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="absent sites are judged for two rounds after a hold"
)
def test_block_advances_beside_large_sites_that_submit_in_turn_in_every_third_round():
    rounds = []
    for site in "abcdef":
        rounds += [[*create_headers(50, 50, 50), create_header(site, 900)], [], []]

    assert None in [reason for reason, _ in run_rounds(rounds)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the site that was in the holds is refused"
)
def test_block_advances_if_a_returning_site_meets_the_min_contributors_of_another():
    headers = [*create_headers(50, 50, 50), create_header("a", 50, 5), create_header("b", 50, 5)]

    assert run_rounds([headers[:4], headers[:4], headers])[-1][0] is None


def test_sites_are_accepted_once_their_common_min_contributors_is_reached():
    headers = [create_header(f"site-{index}", 50, min_contributors=5) for index in range(5)]

    assert run_rounds([headers[:4], headers[:4], headers])[-1] == (None, [])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a policy is judged only after its site's own hold"
)
def test_block_advances_beside_sites_with_a_high_min_contributors_that_submit_in_turn():
    rounds = [[*create_headers(50, 50, 50), create_header(site, 50, 9)] for site in "abcdef"]

    assert None in [reason for reason, _ in run_rounds(rounds)]
