"""The status shows each region, and the checks of the schedules with regions detect seeded bugs."""

import re
from dataclasses import replace

import pytest

from blockfed.protocol.activity import GET_SITE_ACTIVITY, SiteFilter
from blockfed.protocol.operators import GET_STATUS
from blockfed.protocol.rpc import Empty
from blockfed.server.dashboard.rendering import Overview
from blockfed.server.monitoring.metrics import _collect_replica
from tests.deterministic.mutations import Mutation
from tests.deterministic.regions import create_region_config, run_with_regions
from tests.deterministic.test_regressions import connect_operator


def add_one_group_twice(original, reduction, chunk_index):
    terms = reduction._terms[chunk_index]
    if len(terms) > 1:
        terms[-1] = terms[min(terms)]
    return original(reduction, chunk_index)


MUTATIONS = {
    "group_counts_twice": Mutation(
        {"blockfed.server.worker.reduction._Reduction._pop_sum": add_one_group_twice},
        r"P\d: .*weight",
    ),
    "small_restricted_sum_crosses": Mutation(
        {"blockfed.server.coordinator.rules.reduction.find_allowed_regions": lambda *_: {}},
        r"residency: the sum of \['site-2'\]",
    ),
    "site_has_no_policy": Mutation(
        {"tests.deterministic.cluster.Cluster.set_up_site": lambda *_: None},
        "residency: .* sends the update of site-6",
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_seeded_bug_is_detected(name):
    config = create_region_config(allowed_regions={"site-2": ("eu",)})
    if name == "site_has_no_policy":
        config = replace(config, allowed_regions={"site-6": ("us",)})

    def list_failures():
        return run_with_regions(
            0, config, lambda simulation: simulation.wait_for_progress()
        ).failures

    with MUTATIONS[name].apply():
        assert re.search(MUTATIONS[name].expected_failure, "\n".join(list_failures()))
    assert list_failures() == []


def test_status_dashboard_and_metrics_show_a_lost_region_and_a_replica_majority():
    async def scenario(simulation):
        operator = connect_operator(simulation)
        await simulation.wait_for_progress()
        simulation.region_injector.inject_fault("cut_region_power", "asia")
        await simulation.wait_for_progress()

        status = await operator.call(GET_STATUS, Empty())
        assert {
            name: (r.replica_names, r.worker_count, r.is_lost, r.has_replica_majority)
            for name, r in status.regions.items()
        } == {
            "us": (("replica-0", "replica-1"), 3, False, True),
            "eu": ((), 2, False, False),
            "asia": (("replica-2",), 0, True, False),
        }
        overview = Overview(status, await operator.call(GET_SITE_ACTIVITY, Empty()), [])
        html = overview.render_view(SiteFilter()).regions
        assert "region asia accepts no uploads" in html["alerts"]
        assert "the loss of region us would stop every commit" in html["alerts"]
        assert re.search(r"<th>asia</th>\s*<td class=\"error\">lost", html["workers"])
        metrics = _collect_replica(simulation.cluster.find_leader().service)
        samples = {(s.name, s.labels.get("region")): s.value for m in metrics for s in m.samples}
        assert [samples["blockfed_region_lost", name] for name in ("us", "asia")] == [0, 1]
        assert samples["blockfed_region_replica_majority", "us"] == 1

        simulation.region_injector.heal_region("asia")
        await simulation.wait_for_progress()
        assert not (await operator.call(GET_STATUS, Empty())).regions["asia"].is_lost

    config = create_region_config()
    config = replace(config, locations=config.locations | {"replica-1": "us"})
    assert run_with_regions(0, config, scenario).failures == []
