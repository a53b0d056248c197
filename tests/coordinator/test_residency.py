"""A site is refused before its upload only if no region could add its sum."""

from collections import defaultdict
from unittest import mock

import pytest

from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state.observations import SiteObservation
from blockfed.server.coordinator.updates.residency import check_residency

DECLARATION = mock.Mock(example_counts={"head": 1}, envelope=None)


def create_context():
    """Return a round with K = 2 that has accepted the only site in "us"."""
    context = mock.Mock(groups={name: mock.Mock(region=name) for name in ("us", "eu", "asia")})
    sites = {name: mock.Mock() for name in ("us-only", "eu-only", "unrestricted")}
    context.state_store.configure_mock(sites=sites, training_sites=sites, site_counts={"head": 3})
    context.state_store.state.settings = mock.Mock(
        frozen_blocks=(), get_min_contributors=lambda _: 2
    )
    context.layout = mock.Mock(
        blocks={"head": mock.Mock()}, get_permitted_blocks=lambda _: ["head"]
    )
    context.observations.sites = defaultdict(SiteObservation)
    for region in ("us", "eu"):
        context.observations.sites[f"{region}-only"].allowed_regions = (region,)
    member = mock.Mock(group_name="us", allowed_regions=("us",), update=DECLARATION)
    context.updates = mock.Mock(members={"us-only": member}, uploads_by_site={})
    return context


@pytest.mark.parametrize(
    ("used_regions", "have_sums_crossed", "expected_reason"),
    [
        pytest.param(["asia"], False, "block_not_permitted", id="no second site in eu"),
        pytest.param([], False, None, id="a site with an unknown region"),
        pytest.param(["eu", "asia"], False, None, id="a site that last used its fallback"),
        pytest.param(["asia"], True, None, id="the upload belongs to the next round"),
    ],
)
def test_refusal_needs_a_certain_conflict(used_regions, have_sums_crossed, expected_reason):
    context = create_context()
    context.state_store.round.may_defer_uploads = have_sums_crossed
    for region in used_regions:
        LeaderContext.record_site_group(context, "unrestricted", context.groups[region])

    refusal = check_residency(context, "eu-only", DECLARATION, "eu")

    assert (refusal and refusal.reason) == expected_reason


def test_pending_upload_causes_no_refusal():
    context = create_context()
    context.state_store.round.may_defer_uploads = False
    LeaderContext.record_site_group(context, "unrestricted", context.groups["asia"])
    upload = mock.Mock(group_name="us", allowed_regions=("us",), declaration=DECLARATION)
    context.updates = mock.Mock(members={}, uploads_by_site={"us-only": upload})

    assert check_residency(context, "eu-only", DECLARATION, "eu") is None
