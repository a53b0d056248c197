"""The guard's decisions, in a block's first round and against the previous round's samples."""

import math
import random
from unittest import mock

import pytest

from blockfed.model.config import BlockConfig, RoundConfig, Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, HoldReason, Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.schema import Schema, TensorSchema
from blockfed.model.version import VersionRecord
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Refusal, SequenceId
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.guard import OutlierFilter
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.seal import seal_round

BLOCK = BlockConfig(name="encoder", tensors=("*",), modalities=("xray",))
LAYOUT = Layout(Schema(chunk_bytes=4096, blocks=(BLOCK,), tensors={}))
COUNT, NORM = "invalid_example_count", "norm_outlier"
HELD = HoldReason.OUTLIER


class EverySite:
    def __contains__(self, name):
        return True


EVERY_SITE = EverySite()


def create_sites(names, modalities=("xray",)):
    return {name: SiteRecord(name=name, credential_id="", modalities=modalities) for name in names}


def create_update(site, count=1000, norm=1, buffer_norm=1, step_count=None):
    return AcceptedUpdate(
        site=site,
        update_id="0" * 32,
        base_version=0,
        example_counts={BLOCK.name: count},
        weight_factor=1,
        norms={BLOCK.name: norm},
        metrics={},
        buffer_norms={BLOCK.name: buffer_norm},
        step_count=step_count,
    )


def create_updates(site_count, prefix="site", **fields):
    return [create_update(f"{prefix}-{index}", **fields) for index in range(site_count)]


def run_round(updates, sites=None, parent=None, **round_config):
    """Return each affected site's refusal reason, limited count or `HELD`, and the ledger."""
    settings = Settings(rounds=RoundConfig(**round_config))
    entries = {BLOCK.name: BlockEntry(revision=0, contributor_count=0, chunks=())}
    record = VersionRecord.build(None, "0" * 64, entries, parent or Ledger(), 0)
    open_round = OpenRound(LAYOUT, record)
    enrolled_sites = sites or EVERY_SITE
    verdicts = {u.site: open_round.guard.judge_update(u, settings, enrolled_sites) for u in updates}
    results = {site: v.reason for site, v in verdicts.items() if isinstance(v, Refusal)}
    batch = BatchRecord(
        batch_id=SequenceId(1, 1),
        updates=[verdict for site, verdict in verdicts.items() if site not in results],
        refused_updates=[update for update in updates if update.site in results],
    )
    open_round.append_batch(batch, {})
    _, ledger = seal_round(open_round, settings, sites or create_sites(verdicts)).build_version([])
    health = ledger.blocks[BLOCK.name]
    results |= {u.site: count for u in ledger.updates for count in u.limited_counts.values()}
    return results | dict.fromkeys(health.outlier_sites, health.hold_reason), ledger


def run_two_rounds(updates, **round_config):
    """Return the results of a block's first round and of an identical second one."""
    first_results, ledger = run_round(updates, **round_config)
    return first_results, run_round(updates, parent=ledger, **round_config)[0]


@pytest.mark.parametrize("other_count", [2, 12])
@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"count": 1000 * 1024 + 1}, COUNT),
        ({"count": 10**12}, COUNT),
        ({"norm": 1000}, NORM),
        ({"buffer_norm": 1000}, NORM),
    ],
)
def test_fault_holds_a_first_round_and_is_refused_in_any_later_one(fields, reason, other_count):
    others = create_updates(other_count)
    updates = [create_update("faulty", **fields), *others]
    _, honest_ledger = run_round([create_update("faulty"), *others])

    assert run_two_rounds(updates) == ({"faulty": HELD}, {"faulty": reason})
    assert run_round(updates, parent=honest_ledger)[0] == {"faulty": reason}


@pytest.mark.parametrize("other_count", [2, 12])
def test_count_just_below_a_refusal_is_limited(other_count):
    updates = [*create_updates(other_count), create_update("large", 10**6)]

    assert run_two_rounds(updates) == ({"large": HELD}, {"large": 200_000})


@pytest.mark.parametrize(
    ("fields", "reason"),
    [({"count": 10**7}, COUNT), ({"norm": 1000}, NORM), ({"buffer_norm": 1000}, NORM)],
)
def test_two_sites_judge_each_other_if_their_block_can_advance(fields, reason):
    updates = [create_update("honest"), create_update("faulty", **fields)]

    assert run_two_rounds(updates, min_contributors=1) == ({"faulty": HELD}, {"faulty": reason})
    assert run_two_rounds(updates, min_contributors=3) == ({}, {})


@pytest.mark.parametrize("other_count", [2, 12])
def test_two_inflated_counts_do_not_excuse_each_other(other_count):
    updates = create_updates(2, "inflated", count=10**7) + create_updates(other_count)
    sites = ["inflated-0", "inflated-1"]

    first_results, limits = run_two_rounds(updates)

    assert first_results == dict.fromkeys(sites, HELD)
    assert limits == dict.fromkeys(sites, 9 * (200_000 + 1000 * other_count))


def test_new_large_site_is_limited_to_200_medians():
    _, ledger = run_round(create_updates(3, count=10))
    updates = [create_update("smaller", 1900), create_update("larger", 2500)]

    assert run_round(updates, parent=ledger)[0] == {"larger": 2000}


@pytest.mark.parametrize("site_count", [3, 6, 40])
def test_larger_count_never_gets_less_weight(site_count):
    generator, limited_count = random.Random(site_count), 0

    def draw_updates(count, outlier_probability):
        exponents = generator.choices([1, 4], [1, outlier_probability], k=count)
        counts = [round(10 * 10 ** generator.uniform(0, exponent)) for exponent in exponents]
        return [create_update(f"site-{index}", count) for index, count in enumerate(counts)]

    for _ in range(50):
        guard = OutlierFilter(LAYOUT, run_round(draw_updates(site_count, 0.3))[1])
        verdicts = [
            guard.judge_update(u, Settings(), EVERY_SITE) for u in draw_updates(site_count + 20, 2)
        ]
        accepted = [verdict for verdict in verdicts if not isinstance(verdict, Refusal)]
        accepted.sort(key=lambda update: update.example_counts[BLOCK.name])
        weights = [update.weights[BLOCK.name] for update in accepted]

        assert weights == sorted(weights)
        limited_count += sum(bool(update.limited_counts) for update in accepted)
    assert limited_count


def test_count_is_limited_if_every_other_count_is_excessive_too():
    _, ledger = run_round([create_update("a", 100), create_update("b", 10**9)], min_contributors=2)

    results, _ = run_round([create_update("a", 10**6)], parent=ledger, min_contributors=2)

    assert results == {"a": 200 * 100}


def test_count_within_the_limit_holds_no_block_when_the_other_counts_fall():
    large = create_update("large", 10**5)
    _, ledger = run_round([large, *create_updates(3)])

    assert run_round([large, *create_updates(3, count=10)], parent=ledger)[0] == {}


@pytest.mark.parametrize("quantity", ["norm", "buffer_norm"])
@pytest.mark.parametrize(("ratio", "expected"), [(300, {}), (300.01, {"large": HELD})])
def test_norm_holds_a_block_above_300_medians_of_its_round(quantity, ratio, expected):
    updates = [*create_updates(3), create_update("large", **{quantity: ratio})]
    _, ledger = run_round(create_updates(3, **{quantity: 10}))

    assert run_round(updates)[0] == run_round(updates, parent=ledger)[0] == expected


@pytest.mark.parametrize(("norm", "expected"), [(300, []), (301, ["first", "second"])])
def test_site_that_holds_one_block_also_holds_its_others_above_100_medians(norm, expected):
    norms = {"first": norm, "second": 101, "third": 100}
    blocks = [BlockConfig(name=name, tensors=(name,)) for name in norms]
    guard = OutlierFilter(Layout(Schema(chunk_bytes=4096, blocks=blocks, tensors={})), Ledger())
    ones = dict.fromkeys(norms, 1)
    updates = {
        site: create_update(site).replace(example_counts=ones, norms=values, buffer_norms={})
        for site, values in {"faulty": norms, "a": ones, "b": ones}.items()
    }

    outliers = guard.find_outlier_sites(updates, norms, Settings(), EVERY_SITE)

    assert outliers == dict.fromkeys(expected, ("faulty",))


def test_changed_settings_apply_to_the_next_verdict():
    guard, update = (
        OutlierFilter(LAYOUT, run_round(create_updates(3))[1]),
        create_update("a", norm=90),
    )

    assert guard.judge_update(update, Settings(), EVERY_SITE) == update
    strict_settings = Settings(rounds=RoundConfig(max_norm_ratio=10))
    assert guard.judge_update(update, strict_settings, EVERY_SITE).reason == NORM


@pytest.mark.parametrize(
    ("other_count", "fields", "expected"),
    [
        (3, {"count": 200 * 1000}, None),
        (3, {"count": 200 * 1000 + 1}, 200 * 1000),
        (30, {"count": 9 * 30_000}, None),
        (30, {"count": 9 * 30_000 + 1}, 9 * 30_000),
        (3, {"count": 1000 * 1024}, 200 * 1000),
        (3, {"count": 1000 * 1024 + 1}, COUNT),
        (3, {"norm": 100}, None),
        (3, {"norm": 100.01}, NORM),
        (3, {"buffer_norm": 100}, None),
        (3, {"buffer_norm": 100.01}, NORM),
    ],
)
def test_each_documented_boundary_is_exact(other_count, fields, expected):
    updates = [*create_updates(other_count), create_update("large", **fields)]

    assert run_two_rounds(updates)[1] == ({} if expected is None else {"large": expected})


@pytest.mark.parametrize("step_count", [300, 100_000])
def test_sites_that_exit_after_one_step_get_no_site_refused(step_count):
    updates = create_updates(2, count=16, step_count=1)
    updates.append(create_update("third", 16 * step_count, norm=3000, step_count=step_count))

    assert run_two_rounds(updates) == ({}, {})


@pytest.mark.parametrize(("small_norm", "large_norm"), [(1, 0), (0, 1), (0, 0)])
def test_count_below_90_percent_has_its_full_weight_beside_zero_deltas(small_norm, large_norm):
    updates = create_updates(3, count=10) + create_updates(27, "other", count=10, norm=small_norm)
    large_update = create_update("large", 2100, large_norm)
    sites = create_sites(update.site for update in [*updates, large_update])

    first_limits, ledger = run_round([*updates, large_update])

    assert first_limits == run_round([large_update], sites, ledger)[0] == {}


@pytest.mark.parametrize("fields", [{"count": 10**9}, {"norm": 10**6}, {"buffer_norm": 10**6}])
def test_refusal_does_not_depend_on_the_values_of_other_sites(fields):
    def get_refusal(value):
        updates = create_updates(3, count=value, norm=value, buffer_norm=value)
        guard = OutlierFilter(LAYOUT, run_round(updates)[1])
        return guard.judge_update(create_update("faulty", **fields), Settings(), EVERY_SITE).detail

    assert get_refusal(137) == get_refusal(211)


@pytest.mark.parametrize("site_count", [3, 14, 400])
@pytest.mark.parametrize("index", [0, 3, 400])
def test_log_normal_counts_and_a_site_with_70_percent_are_accepted(site_count, index):
    generator = random.Random(site_count)
    counts = sorted(round(1000 * generator.lognormvariate(0, 1)) for _ in range(site_count - 1))
    counts.insert(index, sum(counts) * 7 // 3)  # the smallest sites finish first
    updates = [create_update(f"site-{number}", count) for number, count in enumerate(counts)]

    first_reasons, ledger = run_round(updates)

    assert first_reasons == run_round(updates, parent=ledger)[0] == {}


@pytest.mark.parametrize(
    ("count", "step_count", "norm", "is_refused"),
    [
        pytest.param(1600, 100, 1873, False, id="100_momentum_steps"),
        pytest.param(16, 100, 1873, False, id="100_epochs"),
        pytest.param(1600, None, 910, False, id="unreported_steps"),
        pytest.param(1600, None, 1000, True, id="fault_with_unreported_steps"),
        pytest.param(1600, 1, 110, True, id="large_site_with_the_usual_steps"),
        pytest.param(1600, 100, 14_000, True, id="fault_with_100_steps"),
        pytest.param(16, 10**6, 110, True, id="inflated_step_count"),
        pytest.param(10**9, None, 110, True, id="inflated_example_count"),
        pytest.param(10**9, 10**8, 110, True, id="both_inflated"),
    ],
)
def test_norm_limit_follows_credible_counts_only(count, step_count, norm, is_refused):
    updates = create_updates(5, count=16, step_count=1)
    large_update = create_update("large", count, norm, step_count=step_count)

    expected = {"large": COUNT if count == 10**9 else NORM} if is_refused else {}
    assert run_two_rounds([*updates, large_update])[1] == expected
    assert run_round([large_update], parent=run_round(updates)[1])[0] == expected


@pytest.mark.parametrize("is_revoked", [False, True])
def test_sites_that_left_the_block_leave_its_medians(is_revoked):
    old_updates = create_updates(4, "old", count=1, norm=1e-6, buffer_norm=1e-6)
    updates = create_updates(3, count=10**6)
    sites = create_sites(update.site for update in updates)
    if not is_revoked:
        sites |= create_sites((update.site for update in old_updates), modalities=())

    _, ledger = run_round([], sites, run_round(old_updates)[1])
    reasons, ledger = run_round(updates, sites, ledger)

    assert not reasons
    assert ledger.latest_norms[BLOCK.name].keys() == {update.site for update in updates}


def test_zero_norms_do_not_turn_the_guard_off():
    updates = [*create_updates(5, "frozen", norm=0), *create_updates(2)]
    updates.append(create_update("faulty", norm=1000))

    assert run_two_rounds(updates) == ({"faulty": HELD}, {"faulty": NORM})


def test_sites_that_send_only_buffers_do_not_excuse_an_inflated_count():
    frozen_updates = [update.replace(norms={}) for update in create_updates(300, "frozen")]
    updates = [*frozen_updates, *create_updates(2), create_update("inflated", 10**6)]

    assert run_two_rounds(updates) == ({"inflated": HELD}, {"inflated": 200_000})


def test_infinite_ratios_turn_the_guard_off():
    updates = [*create_updates(3), create_update("large", 10**12, 1e9, 1e9)]

    assert run_two_rounds(updates, max_norm_ratio="inf", max_count_ratio="inf") == ({}, {})


def test_zero_deltas_of_the_open_round_do_not_remove_the_limit():
    sites = create_sites("abcdef")
    _, ledger = run_round([create_update(name) for name in "abc"], sites)
    updates = [
        create_update(name, norm={"a": 1e5, "b": 0, "c": 0}.get(name, 1)) for name in "bcadef"
    ]

    assert run_round(updates, sites, ledger)[0] == {"a": NORM}


@pytest.mark.parametrize("new_site_count", [1, 7])
def test_faulty_majority_holds_the_block_once_new_sites_outnumber_it(new_site_count):
    updates = [*create_updates(2, "faulty", norm=1000), *create_updates(1 + new_site_count)]

    results, ledger = run_round(updates, parent=run_round(updates[:3])[1])

    assert results == {"faulty-0": HELD, "faulty-1": HELD}
    assert run_round(updates, parent=ledger)[0] == {"faulty-0": NORM, "faulty-1": NORM}


def test_accepted_fault_holds_the_block_after_its_site_has_lost_the_modality():
    sites = create_sites("bcd") | create_sites("a", modalities=())
    updates = [create_update(name, norm=1e5 if name == "a" else 1) for name in sites]

    assert run_round(updates, sites)[0] == {"a": HELD}


@pytest.mark.parametrize(
    ("weight", "expected"), [(4096, ({}, {})), (10**9, ({"large": HELD}, {"large": COUNT}))]
)
def test_masked_count_is_judged_by_its_applied_weight(weight, expected):
    large = create_update("large", 10**9).replace(applied_weights={BLOCK.name: weight})

    assert run_two_rounds([*create_updates(3), large]) == expected


@pytest.mark.parametrize(
    ("counts", "limited_sites"),
    [([20, 30, 2000, 60_000], set()), ([20, 30, 60_000, 60_000], {"c", "d"})],
)
def test_count_limit_has_the_true_median_unless_half_of_the_counts_are_outliers(
    counts, limited_sites
):
    holds, limits = run_two_rounds(list(map(create_update, "abcd", counts)))

    assert holds.keys() == limits.keys() == limited_sites


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the allowance for 30 times the steps exceeds the fault",
)
def test_fault_of_a_site_with_many_steps_is_refused():
    updates = [
        *create_updates(4, step_count=10),
        create_update("faulty", norm=1000, step_count=300),
    ]

    assert run_two_rounds(updates)[1] == {"faulty": NORM}


@pytest.mark.parametrize("other_count", [2, 6, 12])
def test_two_sites_that_count_tokens_are_refused(other_count):
    updates = create_updates(other_count) + create_updates(2, "faulty", count=10**9)

    assert run_two_rounds(updates)[1] == {"faulty-0": COUNT, "faulty-1": COUNT}


@pytest.mark.parametrize(
    ("small_fields", "large_fields", "limited_count"),
    [
        ({"count": 16}, {"count": 300_000}, 9 * (6 * 16 + 200 * 16)),
        ({"count": 1, "step_count": 1}, {"count": 10**7, "step_count": 10**5}, 9 * 10**5),
    ],
)
def test_two_large_sites_beside_very_small_ones_are_only_limited(
    small_fields, large_fields, limited_count
):
    updates = create_updates(6, **small_fields) + create_updates(2, "large", **large_fields)

    assert run_two_rounds(updates)[1] == {"large-0": limited_count, "large-1": limited_count}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two honest sites can be as large")
def test_two_sites_with_a_5000_fold_count_are_refused():
    updates = create_updates(6) + create_updates(2, "faulty", count=5_000_000)

    assert run_two_rounds(updates)[1] == {"faulty-0": COUNT, "faulty-1": COUNT}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no server can lower a masked update's weight"
)
def test_large_honest_masked_update_is_not_refused():
    large = create_update("large", 300_000).replace(applied_weights={BLOCK.name: 300_000})

    assert run_two_rounds([*create_updates(3), large])[1].get("large") != COUNT


@pytest.mark.parametrize("factor", [28, 150, 250, 1000])
def test_count_that_its_steps_do_not_explain_gets_nine_tenths_of_the_weight(factor):
    updates = create_updates(4, step_count=100)
    _, ledger = run_round(updates)
    updates[0] = create_update("site-0", 1000 * factor, step_count=100)

    assert run_round(updates, parent=ledger)[0] == {"site-0": 9 * 3000}
    assert run_round(updates, parent=ledger, max_count_ratio=10_000)[0] == {}
    assert run_round(updates, parent=ledger, max_count_ratio="inf")[0] == {}


def test_large_site_whose_steps_explain_its_count_keeps_its_weight():
    counts = [50, 120, 600, 10_000, 200_000]
    updates = [create_update(str(count), count, step_count=count // 10) for count in counts]

    assert run_two_rounds(updates) == ({}, {})


def test_revoked_sites_set_no_limit_in_the_open_round():
    updates = create_updates(3, count=10**8)
    guard = OutlierFilter(LAYOUT, run_round(create_updates(4, "old", norm=1e-6))[1])
    settings = Settings()

    assert isinstance(guard.judge_update(updates[0], settings, EVERY_SITE), Refusal)
    assert guard.judge_update(updates[0], settings, {"site-0"}) == updates[0]


@pytest.mark.parametrize("seed", range(30))
def test_shortcut_for_ordinary_updates_changes_no_verdict(seed):
    generator, ledger = random.Random(seed), Ledger()
    sites = create_sites(f"{prefix}{index}" for prefix in "ab" for index in range(8))

    def draw_update(site, sigma):
        count, steps, norm, buffer_norm = (generator.lognormvariate(0, sigma) for _ in range(4))
        step_count = generator.choice([None, math.ceil(50 * steps)])
        return create_update(
            site, count=math.ceil(500 * count), norm=norm, buffer_norm=buffer_norm
        ).replace(step_count=step_count)

    for prefix in "ab":  # the sites of the first round become the older samples
        count, sigma = generator.randint(1, 8), generator.choice([0.1, 3])
        updates = [draw_update(f"{prefix}{index}", sigma) for index in range(count)]
        ledger = run_round(updates, sites, ledger)[1]
    guard, settings = OutlierFilter(LAYOUT, ledger), Settings()
    updates = [draw_update(generator.choice(["a0", "b0", "c"]), 4) for _ in range(200)]

    verdicts = [guard.judge_update(update, settings, EVERY_SITE) for update in updates]

    assert any(guard._is_ordinary(update, settings) for update in updates)
    with mock.patch.object(OutlierFilter, "_is_ordinary", return_value=False):
        assert verdicts == [guard.judge_update(update, settings, EVERY_SITE) for update in updates]


def test_enrolled_sites_are_scanned_once_for_each_change():
    update, settings = create_updates(1, count=10**8)[0], Settings()
    guard = OutlierFilter(LAYOUT, run_round(create_updates(4, "old", norm=1e-6))[1])
    sites = mock.MagicMock(**{"__contains__.return_value": True})

    for _ in range(10):
        assert isinstance(guard.judge_update(update, settings, sites), Refusal)
    assert sites.__contains__.call_count == 4

    sites.__contains__.return_value = False
    guard.invalidate_sites()
    assert guard.judge_update(update, settings, sites) == update


@pytest.mark.parametrize(
    ("other_count", "expected"), [(40_000, {}), (150, {"encoder": ("large",)})]
)
def test_count_that_is_ordinary_in_other_blocks_holds_no_first_round(other_count, expected):
    updates = [*create_updates(3, count=150), create_update("large", 60_000)]
    updates += [
        update.replace(example_counts={"trunk": other_count}, norms={}, buffer_norms={})
        for update in create_updates(6, "other")
    ]
    updates_by_site, guard = {u.site: u for u in updates}, OutlierFilter(LAYOUT, Ledger())

    assert (
        guard.find_outlier_sites(updates_by_site, ["encoder"], Settings(), EVERY_SITE) == expected
    )


def test_refusal_for_a_buffer_norm_names_the_buffers():
    tensors = {
        name: TensorSchema(dtype="F32", shape=(4,), block=BLOCK.name, kind=kind)
        for name, kind in {"token_counts": "buffer", "weight": "parameter"}.items()
    }
    layout = Layout(Schema(chunk_bytes=4096, blocks=(BLOCK,), tensors=tensors))
    guard = OutlierFilter(layout, run_round(create_updates(3))[1])

    refusal = guard.judge_update(create_update("a", buffer_norm=1000), Settings(), EVERY_SITE)

    assert "its buffers are 'token_counts';" in refusal.detail


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a first round has no limit, and acceptance is final"
)
@pytest.mark.parametrize("fields", [{"count": 10**12}, {"norm": 10_000}], ids=["count", "norm"])
def test_fault_in_a_first_round_holds_no_block(fields):
    assert HELD not in run_round([*create_updates(12), create_update("a", **fields)])[0].values()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without step counts, an honest site can be as large"
)
def test_inflated_count_without_steps_gets_nine_tenths_of_the_weight():
    updates = [*create_updates(3), create_update("inflated", 250_000)]

    assert run_two_rounds(updates)[1]["inflated"] <= 9 * 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the previous round sets the limits")
def test_10000_fold_growth_of_all_counts_gets_no_site_refused():
    _, ledger = run_round(create_updates(3, count=2))
    updates = [create_update(f"site-{i}", count) for i, count in enumerate([8192, 8191, 20_000])]

    assert COUNT not in run_round(updates, parent=ledger)[0].values()


def test_count_of_up_to_2000_is_never_limited():
    updates = [*create_updates(3, count=10, step_count=5), create_update("a", 2000, step_count=5)]

    assert run_two_rounds(updates) == ({}, {})
