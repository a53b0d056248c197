"""The sites of a lost region spread over the others in proportion to their workers."""

from collections import Counter
from types import SimpleNamespace

import pytest

from blockfed.protocol.regions import RegionChoice
from blockfed.server.coordinator.workers import group as group_module
from blockfed.server.coordinator.workers.group import WorkerGroup
from blockfed.server.coordinator.workers.group_choice import (
    select_read_group,
    spread_displaced_site,
)

SITES = [f"site-{index}" for index in range(1000)]
WORKER_COUNTS = {"us/a": 7, "us/b": 7, "eu": 9, "asia": 6}


@pytest.fixture(autouse=True)
def fixed_time(monkeypatch):
    monkeypatch.setattr(group_module, "get_monotonic_time", lambda: 0)


def build_groups(lost_names):
    groups = []
    for name, count in WORKER_COUNTS.items():
        pool = SimpleNamespace(members=range(count))
        groups.append(group := WorkerGroup(name, name.partition("/")[0], pool, None))
        group.is_active = name not in lost_names
        group.displaced_sites = set(SITES) if name.startswith("us") else set()
    return groups


@pytest.mark.parametrize(
    ("lost_names", "choice", "expected"),
    [
        pytest.param((), {}, {"us": 1}, id="returned"),
        pytest.param(("us/a",), {}, {"us": 1}, id="one_subgroup"),
        pytest.param(("us/a", "us/b"), {}, {"eu": 0.6, "asia": 0.4}, id="region"),
        pytest.param(
            ("us/a", "us/b"), {"preferred": ("eu", "asia")}, {"eu": 0.6, "asia": 0.4}, id="unlisted"
        ),
        pytest.param(("us/a", "us/b"), {"preferred": ("us", "eu")}, {"eu": 1}, id="unreachable"),
        pytest.param(("us/a", "us/b"), {"allowed": ("us", "eu")}, {"eu": 1}, id="restricted"),
        pytest.param(("asia",), {}, {"us": 1}, id="other_region"),
    ],
)
def test_regions_get_the_sites_that_fit_their_workers(lost_names, choice, expected):
    groups, choice = build_groups(lost_names), {"preferred": ("us", "eu", "asia")} | choice

    counts = Counter(select_read_group(groups, RegionChoice(**choice), s).region for s in SITES)

    assert {n: c / len(SITES) for n, c in counts.items()} == pytest.approx(expected, abs=0.05)


def test_site_keeps_its_region_and_its_restriction():
    groups = build_groups(("us/a", "us/b"))
    choice = RegionChoice(preferred=("us", "eu", "asia"), allowed=("eu", "asia"))

    for site in SITES[:20]:
        spread = spread_displaced_site(groups, choice, site)
        assert spread == spread_displaced_site(groups, choice, site)
        assert (spread.allowed, set(spread.preferred)) == (choice.allowed, set(choice.preferred))
