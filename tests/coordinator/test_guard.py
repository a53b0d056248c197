"""The guard's decisions, for updates that arrive one at a time."""

import random

import pytest

from blockfed.model.config import BlockConfig, RoundConfig, Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger, Quantity
from blockfed.model.schema import Schema
from blockfed.protocol.membership import SiteRecord
from blockfed.server.coordinator.guard import Guard

BLOCK = BlockConfig(name="encoder", tensors=("*",), modalities=("xray",))
LAYOUT = Layout(Schema(chunk_bytes=4096, blocks=(BLOCK,), tensors={}))
COUNT, NORM = "invalid_example_count", "norm_outlier"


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


def run_round(updates, sites=None, parent=None, feature_level=2, **round_config):
    """Return the refusal reason or limited count of each affected site, and the round's ledger."""
    settings = Settings(rounds=RoundConfig(**round_config))
    guard, accepted, refusals = Guard(LAYOUT, parent or Ledger()), {}, {}
    guard.set_sites(sites or create_sites(update.site for update in updates))

    def judge_update(update):
        verdicts = guard.judge_updates({update.site: update}, settings, feature_level)
        refusals.update(verdicts.refusals)
        if not verdicts.refusals:
            accepted[update.site] = verdicts.limited_updates.get(update.site, update)

    def review_updates(is_closing):
        verdicts = guard.review_updates(accepted, settings, feature_level, is_closing=is_closing)
        refusals.update(verdicts.refusals)
        guard.round_resetting_sites |= verdicts.sites
        for update in map(accepted.pop, verdicts.sites):
            if update.site not in refusals:
                judge_update(update.replace(limited_counts={}))  # as it is resent

    for update in updates:
        guard.add_update(update)
        review_updates(False)
        judge_update(update)
    review_updates(True)
    samples = {quantity: guard.get_samples(quantity) for quantity in Quantity}
    ledger = Ledger(latest_norms=samples.pop(Quantity.NORM), latest_samples=samples)
    reasons = {site: refusal.reason for site, refusal in refusals.items()}
    reasons |= {s: count for s, u in accepted.items() for count in u.limited_counts.values()}
    return reasons, Ledger.decode(ledger.encode())


@pytest.mark.parametrize("index", [0, 1, 2, 12])
@pytest.mark.parametrize("other_count", [2, 12])
@pytest.mark.parametrize("offline_count", [0, 100])
@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"count": 1000 * 1024 + 1}, COUNT),
        ({"count": 10**12}, COUNT),
        ({"norm": 1000}, NORM),
        ({"buffer_norm": 1000}, NORM),
    ],
)
def test_fault_is_refused_in_any_order_and_round(fields, reason, offline_count, other_count, index):
    updates = create_updates(other_count)
    updates.insert(index, create_update("faulty", **fields))
    sites = create_sites(u.site for u in updates + create_updates(offline_count, "offline"))

    first_reasons, ledger = run_round(updates, sites)

    assert first_reasons == run_round(updates, sites, ledger)[0] == {"faulty": reason}


@pytest.mark.parametrize("index", [0, 1, 2, 12])
@pytest.mark.parametrize("other_count", [2, 12])
@pytest.mark.parametrize("offline_count", [0, 100])
def test_count_just_below_a_refusal_is_limited(offline_count, other_count, index):
    updates = create_updates(other_count)
    updates.insert(index, create_update("large", 10**6))
    sites = create_sites(u.site for u in updates + create_updates(offline_count, "offline"))

    first_limits, ledger = run_round(updates, sites)

    assert first_limits == run_round(updates, sites, ledger)[0] == {"large": 4000 * other_count}


@pytest.mark.parametrize("fields", [{"count": 10**7}, {"norm": 1000}, {"buffer_norm": 1000}])
@pytest.mark.parametrize("is_first", [False, True])
def test_two_sites_judge_each_other_if_their_block_can_advance(fields, is_first):
    updates = [create_update("honest"), create_update("faulty", **fields)][:: -1 if is_first else 1]
    sites = create_sites(["honest", "faulty", "offline"])

    assert run_round(updates, sites, min_contributors=1)[0].keys() == {"faulty"}
    assert not run_round(updates, sites, min_contributors=3)[0]


@pytest.mark.parametrize("other_count", [2, 12])
def test_two_inflated_counts_do_not_excuse_each_other(other_count):
    updates = create_updates(2, "inflated", count=10**7) + create_updates(other_count)

    assert run_round(updates)[0].keys() == {"inflated-0", "inflated-1"}
    assert sum(run_round(updates)[0].values()) <= 4 * 1000 * other_count


@pytest.mark.parametrize("index", [0, 1, 3])
@pytest.mark.parametrize("offline_count", [0, 100])
def test_large_site_is_limited_to_80_percent_in_any_order_and_round(index, offline_count):
    updates = create_updates(3, count=150)
    updates.insert(index, create_update("large", 60_000))
    sites = create_sites(u.site for u in updates + create_updates(offline_count, "offline"))

    first_limits, ledger = run_round(updates, sites)

    assert first_limits == run_round(updates, sites, ledger)[0] == {"large": 4 * 450}
    assert run_round(updates, sites, feature_level=1)[0] == {"large": COUNT}


@pytest.mark.parametrize(
    ("other_count", "fields", "expected"),
    [
        (3, {"count": 200 * 1000}, None),
        (3, {"count": 200 * 1000 + 1}, 4 * 3000),
        (30, {"count": 9 * 30_000}, None),
        (30, {"count": 9 * 30_000 + 1}, 4 * 30_000),
        (3, {"count": 1000 * 1024}, 4 * 3000),
        (3, {"count": 1000 * 1024 + 1}, COUNT),
        (3, {"norm": 100}, None),
        (3, {"norm": 100.01}, NORM),
        (3, {"buffer_norm": 100}, None),
        (3, {"buffer_norm": 100.01}, NORM),
    ],
)
def test_each_documented_boundary_is_exact(other_count, fields, expected):
    updates = [*create_updates(other_count), create_update("large", **fields)]

    assert run_round(updates)[0] == ({} if expected is None else {"large": expected})


@pytest.mark.parametrize("step_count", [300, 100_000])
def test_sites_that_exit_after_one_step_get_no_site_refused(step_count):
    updates = create_updates(2, count=16, step_count=1)
    updates.append(create_update("third", 16 * step_count, norm=3000, step_count=step_count))

    assert run_round(updates)[0] == run_round(updates[::-1])[0] == {"third": 4 * 32}


@pytest.mark.parametrize(("small_norm", "large_norm"), [(1, 0), (0, 1), (0, 0)])
def test_count_below_90_percent_has_its_full_weight_beside_zero_deltas(small_norm, large_norm):
    updates = create_updates(3, count=10) + create_updates(27, "other", count=10, norm=small_norm)
    large_update = create_update("large", 2100, large_norm)
    sites = create_sites(update.site for update in [*updates, large_update])

    first_limits, ledger = run_round([*updates, large_update])

    assert first_limits == run_round([large_update], sites, ledger)[0] == {}


@pytest.mark.parametrize("fields", [{"count": 10**9}, {"norm": 10**6}, {"buffer_norm": 10**6}])
@pytest.mark.parametrize("feature_level", [1, 2])
def test_refusal_does_not_depend_on_the_values_of_other_sites(fields, feature_level):
    def get_refusal(value):
        updates = create_updates(3, count=value, norm=value, buffer_norm=value)
        updates.append(create_update("faulty", **fields))
        guard = Guard(LAYOUT, Ledger())
        guard.set_sites(create_sites(update.site for update in updates))
        for update in updates:
            guard.add_update(update)
        verdicts = guard.judge_updates({"faulty": updates[-1]}, Settings(), feature_level)
        return verdicts.refusals["faulty"]

    assert get_refusal(137) == get_refusal(211)


def test_update_without_a_limit_has_the_encoding_of_feature_level_1():
    assert b"limited_counts" not in create_update("site").encode()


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
    assert run_round([*updates, large_update])[0] == expected
    assert run_round([large_update, *updates])[0] == expected


@pytest.mark.parametrize("is_revoked", [False, True])
def test_sites_that_left_the_block_leave_its_medians(is_revoked):
    old_updates = create_updates(4, "old", count=1, norm=1e-6, buffer_norm=1e-6)
    updates = create_updates(3, count=10**6)
    sites = create_sites(update.site for update in updates)
    if not is_revoked:
        sites |= create_sites((update.site for update in old_updates), modalities=())

    reasons, ledger = run_round(updates, sites, run_round(old_updates)[1])

    assert not reasons
    assert ledger.latest_norms[BLOCK.name].keys() == {update.site for update in updates}


def test_zero_norms_do_not_turn_the_guard_off():
    updates = [*create_updates(5, "frozen", norm=0), *create_updates(2)]

    assert run_round([*updates, create_update("faulty", norm=1000)])[0] == {"faulty": NORM}


def test_sites_that_send_only_buffers_do_not_excuse_an_inflated_count():
    frozen_updates = [update.replace(norms={}) for update in create_updates(300, "frozen")]
    updates = [*frozen_updates, *create_updates(2), create_update("inflated", 10**6)]

    assert run_round(updates)[0] == {"inflated": 4 * 2000}


def test_infinite_ratios_turn_the_guard_off():
    updates = [*create_updates(3), create_update("large", 10**12, 1e9, 1e9)]

    assert not run_round(updates, max_norm_ratio="inf", max_count_ratio="inf")[0]


@pytest.mark.parametrize("seed", range(20))
def test_incremental_review_equals_a_review_of_every_update(seed):
    generator, settings = random.Random(seed), Settings()
    updates = [  # the medians fall, so that earlier updates become outliers
        create_update(
            f"site-{index}",
            **{
                name: 1 + int(10 ** (generator.uniform(7, 8) - index / generator.uniform(3, 6)))
                for name in generator.sample(["count", "norm", "buffer_norm"], 2 + seed % 2)
            },
        )
        for index in range(30)
    ]

    def review_updates(guard, accepted):
        by_site = {update.site: update for update in accepted}
        return guard.review_updates(by_site, settings, 2, is_closing=False)

    def build_guard(accepted):
        guard = Guard(LAYOUT, Ledger())
        guard.set_sites(create_sites(update.site for update in updates))
        for update in accepted:
            guard.add_update(update)
        return guard

    guard = build_guard([])
    for count, update in enumerate(updates, 1):
        guard.add_update(update)
        verdicts = review_updates(guard, updates[:count])
        assert verdicts == review_updates(build_guard(updates[:count]), updates[:count])
    assert verdicts.sites


def test_update_is_reviewed_if_zero_deltas_had_removed_the_median():
    sites = create_sites("abcdef")
    _, ledger = run_round([create_update(name) for name in "abc"], sites)
    updates = [
        create_update(name, norm={"a": 1e5, "b": 0, "c": 0}.get(name, 1)) for name in "bcadef"
    ]

    assert run_round(updates, sites, ledger)[0] == {"a": NORM}


@pytest.mark.parametrize("new_site_count", [1, 7])
def test_norms_are_reviewed_if_many_sites_are_new_to_the_block(new_site_count):
    updates = [*create_updates(2, "faulty", norm=1000), *create_updates(1 + new_site_count)]
    _, ledger = run_round(updates[:3])

    assert run_round(updates, parent=ledger)[0] == {"faulty-0": NORM, "faulty-1": NORM}


def test_accepted_update_is_reviewed_after_its_site_has_lost_the_modality():
    guard, sites, settings = Guard(LAYOUT, Ledger()), create_sites("abcd"), Settings()
    updates = {name: create_update(name, norm=1e5 if name == "a" else 1) for name in sites}
    guard.set_sites(sites)
    guard.add_update(updates["a"])

    guard.set_sites(sites | create_sites("a", modalities=()))
    for name in "bcd":
        guard.add_update(updates[name])

    assert guard.review_updates(updates, settings, 2, is_closing=True).sites == {"a"}


@pytest.mark.parametrize(
    ("first_fields", "second_fields"),
    [
        (
            [{"count": 30_000}, {"count": 100}],
            [{"count": n} for n in (30_000, 100, 30_000, 30_000)],
        ),
        ([{"norm": 1e-3}] * 2, [{"norm": 1}] * 4),
    ],
    ids=["count", "norm"],
)
def test_one_of_two_earlier_reporters_is_judged_by_the_median_of_the_round(
    first_fields, second_fields
):
    sites, ledger = create_sites("abcd"), None
    for round_fields in (first_fields, second_fields):
        updates = {s: create_update(s, **f) for s, f in zip(sites, round_fields, strict=False)}
        ordered_updates = [updates[site] for site in "acdb" if site in updates]
        verdicts, ledger = run_round(ordered_updates, sites, ledger, 3, min_contributors=2)

    assert verdicts == {}


def test_large_site_of_a_pair_is_limited_on_arrival_although_a_third_site_is_enrolled():
    sites, updates = create_sites("abc"), [create_update("a", 30_000), create_update("b", 100)]
    limits, ledger = run_round(updates, sites, min_contributors=2)
    guard = Guard(LAYOUT, ledger)
    guard.set_sites(sites)
    guard.add_update(updates[0])

    verdicts = guard.judge_updates(
        {"a": updates[0]}, Settings(rounds=RoundConfig(min_contributors=2)), 3
    )

    assert verdicts.limited_updates["a"].limited_counts == {BLOCK.name: limits["a"]}


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(
    ("later_counts", "is_voided", "expected_limits"),
    [
        ({}, False, {"a": 400}),
        ({"b": 120}, False, {"a": 400}),
        ({"b": 20}, True, {"a": 80}),
        ({"b": 20_000}, True, {}),
        ({"b": 100, "c": 100}, True, {"a": 800}),
        ({"b": 100, "c": 30_000}, True, {}),
    ],
)
def test_provisional_limit_voids_the_round_only_if_later_reports_change_it(
    later_counts, is_voided, expected_limits, has_failover
):
    sites, large = create_sites("abc"), create_update("a", 30_000)
    settings = Settings(rounds=RoundConfig(min_contributors=2))
    _, ledger = run_round([large, create_update("b", 100)], sites, min_contributors=2)
    later_updates = [create_update(site, count) for site, count in later_counts.items()]
    guard = Guard(LAYOUT, ledger)
    guard.set_sites(sites)
    guard.add_update(large)
    accepted = guard.judge_updates({"a": large}, settings, 3).limited_updates
    accepted |= {update.site: update for update in later_updates}
    if has_failover:
        guard = Guard(LAYOUT, ledger)
        guard.set_sites(sites)
    for update in accepted.values():
        guard.add_update(update)

    verdicts = guard.review_updates(accepted, settings, 3, is_closing=True)

    assert verdicts.sites == ({"a"} if is_voided else set())
    limits, _ = run_round([large, *later_updates], sites, ledger, 3, min_contributors=2)
    assert limits == expected_limits


@pytest.mark.parametrize(
    ("fields", "feature_level"),
    [
        ({"example_counts": {BLOCK.name: 10**9}}, 3),
        ({"applied_weights": {BLOCK.name: 30_000}}, 3),
        ({}, 2),
    ],
    ids=["implausible", "masked", "feature_level"],
)
def test_count_that_cannot_be_limited_gets_no_verdict_before_a_third_site_reports(
    fields, feature_level
):
    sites, large = create_sites("abc"), create_update("a", 30_000)
    _, ledger = run_round([large, create_update("b", 100)], sites, min_contributors=2)
    guard, update = Guard(LAYOUT, ledger), large.replace(**fields)
    guard.set_sites(sites)
    guard.add_update(update)
    settings = Settings(rounds=RoundConfig(min_contributors=2))

    assert guard.judge_updates({"a": update}, settings, feature_level).sites == set()


@pytest.mark.parametrize(
    ("counts", "limited_sites"),
    [([20, 30, 2000, 60_000], set()), ([20, 30, 60_000, 60_000], {"c", "d"})],
)
def test_count_limit_has_the_true_median_unless_half_of_the_counts_are_outliers(
    counts, limited_sites
):
    assert run_round(list(map(create_update, "abcd", counts)))[0].keys() == limited_sites


@pytest.mark.xfail(strict=True, reason="the allowance for 30 times the steps exceeds the fault")
def test_fault_of_a_site_with_many_steps_is_refused():
    updates = [
        *create_updates(4, step_count=10),
        create_update("faulty", norm=1000, step_count=300),
    ]

    assert run_round(updates)[0] == {"faulty": NORM}


@pytest.mark.parametrize("index", [0, 1, 3, 6])
@pytest.mark.parametrize("other_count", [2, 6, 12])
def test_two_sites_that_count_tokens_are_refused(index, other_count):
    updates = create_updates(other_count)
    updates[index:index] = create_updates(2, "faulty", count=10**9)

    assert run_round(updates)[0] == {"faulty-0": COUNT, "faulty-1": COUNT}


@pytest.mark.parametrize(
    ("small_fields", "large_fields"),
    [
        ({"count": 16}, {"count": 300_000}),
        ({"count": 1, "step_count": 1}, {"count": 10**7, "step_count": 10**5}),
    ],
)
def test_two_large_sites_beside_very_small_ones_are_only_limited(small_fields, large_fields):
    updates = create_updates(6, **small_fields) + create_updates(2, "large", **large_fields)

    _, ledger = run_round(updates)

    limited_count = 12 * small_fields["count"]
    assert run_round(updates, parent=ledger)[0] == {
        "large-0": limited_count,
        "large-1": limited_count,
    }


@pytest.mark.xfail(strict=True, reason="two honest sites can be as large")
def test_two_sites_with_a_5000_fold_count_are_refused():
    updates = create_updates(6) + create_updates(2, "faulty", count=5_000_000)

    assert run_round(updates)[0] == {"faulty-0": COUNT, "faulty-1": COUNT}


@pytest.mark.xfail(strict=True, reason="no server can lower a masked update's weight")
def test_large_honest_masked_update_is_not_refused():
    large = create_update("large", 300_000).replace(applied_weights={BLOCK.name: 300_000})

    assert run_round([*create_updates(3), large])[0].get("large") != COUNT
