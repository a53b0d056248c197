"""A new leader offers a stored routing only if it has an owner for every chunk."""

from unittest import mock

import pytest

from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_placement import build_layout, build_workers


@pytest.mark.parametrize("appended_chunk_counts", [{}, {"head": 1}], ids=["same", "extended"])
def test_routing_from_before_an_extension_is_not_offered(appended_chunk_counts):
    placement = place_chunks(build_layout({"trunk": 2}), build_workers(2), {}, None)
    group = mock.Mock(assignment=None, pool=mock.Mock(members=placement.worker_ids))
    context = mock.Mock(layout=build_layout({"trunk": 2} | appended_chunk_counts))
    context.state_store.placements = {group.name: placement}

    routing = LeaderContext.select_read_routing(context, group)

    assert routing == (None if appended_chunk_counts else placement.routing)
