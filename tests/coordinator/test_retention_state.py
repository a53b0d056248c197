from types import SimpleNamespace

import pytest

from blockfed.model.config import RetentionConfig, Settings
from blockfed.model.ledger import Ledger
from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.api.leases import MAX_SITE_LEASED_VERSIONS, add_site_lease
from blockfed.server.coordinator.records import SECONDS_PER_DAY, ClusterState, Lease
from blockfed.server.coordinator.rules.schedule import Schedule
from blockfed.server.coordinator.state import lease_timer
from blockfed.server.coordinator.state.lease_timer import LeaseTimer

MANIFEST = VersionRecord.build(None, "0" * 64, {}, Ledger(), 0).manifest
SETTINGS = Settings(retention=RetentionConfig(recent_versions=1, daily_versions=0))


def build_state(number, **fields):
    latest = VersionId(number=number, digest="0" * 64)
    return ClusterState(latest=latest, deadline=6000, settings=SETTINGS, grant_key="", **fields)


def commit_version(state, now=6000):
    return state.apply_commit(state.latest.replace(number=state.latest.number + 1), MANIFEST, now)


@pytest.mark.parametrize(("oldest_number", "expected"), [(0, [0, 7]), (1, [7])])
def test_initial_version_is_retained_unless_it_is_already_deleted(oldest_number, expected):
    state = build_state(5, oldest_recent_version=oldest_number)

    assert commit_version(commit_version(state)).retained_versions == expected


def test_lease_of_a_crashed_holder_expires():
    lease = Lease(numbers=(5,), expires_at=7000, site=None)
    state = build_state(5, oldest_recent_version=5, leases={"backup": lease})

    assert commit_version(state, now=6999).retained_versions == [5, 6]
    assert commit_version(state, now=7000).retained_versions == [6]


def test_sites_lease_a_bounded_number_of_versions():
    def lease_versions(sites):
        leases = {}
        for number, site in enumerate(sites):
            lease = Lease(numbers=(number,), expires_at=0, site=site)
            leases = add_site_lease(leases, str(number), lease)
        return [lease.numbers[0] for lease in leases.values()]

    assert lease_versions("aaaaa") == [3, 4]
    assert lease_versions("abcdefghijkl") == list(range(MAX_SITE_LEASED_VERSIONS))


def test_all_sites_together_hold_at_most_256_leases():
    leases = {}
    for site in map(str, range(300)):
        leases = add_site_lease(leases, site, Lease(numbers=(0,), expires_at=0, site=site))

    assert list(leases) == list(map(str, range(256)))


@pytest.mark.parametrize(
    ("now", "expected_deadline"), [(5900, 6500), (6010, 6600), (6590, 7200), (7790, 8400)]
)
def test_round_after_an_outage_skips_a_deadline_that_leaves_no_time(now, expected_deadline):
    deadline = commit_version(build_state(5), now).deadline

    assert Schedule(now, deadline - now, 600).deadline == expected_deadline


def test_lease_outlasts_a_wrong_clock_until_it_misses_two_renewals(monkeypatch):
    lease = Lease(numbers=(5,), expires_at=7000, site=None)
    state, timer = build_state(5, oldest_recent_version=5, leases={"backup": lease}), LeaseTimer()

    for monotonic_time, expected in ((0, [5, 6]), (599, [5, 7]), (600, [8])):
        monkeypatch.setattr(lease_timer, "get_monotonic_time", lambda now=monotonic_time: now)
        version = state.latest.replace(number=state.latest.number + 1)
        state = state.apply_commit(version, MANIFEST, 14_000, timer.list_live_leases(state))
        assert state.retained_versions == expected


@pytest.mark.parametrize("wrong_day", [142, 62])
def test_commit_with_a_wrong_clock_deletes_no_daily_version(wrong_day):
    settings = Settings(retention=RetentionConfig(recent_versions=1, daily_versions=3))
    state = build_state(0).replace(settings=settings)
    for day in (100, 101, 102, wrong_day, 102):
        state = commit_version(state, day * SECONDS_PER_DAY)
    assert {1, 2, 3} <= set(state.retained_versions)

    state = commit_version(state, 103 * SECONDS_PER_DAY)

    assert {1, 2, 3, 6}.intersection(state.retained_versions) == {2, 3, 6}


def test_copies_that_skip_lost_numbers_are_not_retained():
    state = build_state(1).replace(settings=Settings()).mark_lost_versions(4)

    for _ in range(5):
        state = commit_version(state)

    assert state.retained_versions == [0, 1, 6]


def test_round_after_an_extension_has_its_full_duration_although_the_last_was_overdue():
    state, duration = build_state(5), SETTINGS.rounds.duration_seconds
    manifest = SimpleNamespace(rollback_of=None, new_extension=object())
    now = state.deadline + 0.4 * duration

    assert (
        state.apply_commit(state.latest.replace(number=6), manifest, now).deadline == now + duration
    )
    assert commit_version(state, now).deadline == state.deadline + duration
