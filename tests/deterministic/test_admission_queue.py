"""The leader tells the admission which uploads are confirmed, and since which round they wait."""

import asyncio

import pytest

from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.server.coordinator.workers.admission import Admission
from tests.deterministic.test_accepted_updates import close_round, void_round
from tests.deterministic.test_operator_commands import run_until_checked
from tests.deterministic.test_persistence import accept_all_sites, get_context


class AdmissionQueue:
    """Admits no upload after `stop_admission`. Sites with a higher index have slower links."""

    def __init__(self, monkeypatch):
        self.sites = []  # in the order of admission
        self._monkeypatch = monkeypatch

    def stop_admission(self):
        select_uploads = Admission.select_uploads

        def record_order(admission, uploads, *arguments, **options):
            for upload in uploads:
                upload.bytes_per_second = 1e9 / 10 ** int(upload.site[-1])
            self.sites = [u.site for u in select_uploads(admission, uploads, *arguments, **options)]
            return []

        self._monkeypatch.setattr(Admission, "select_uploads", record_order)

    async def wait_for_sites(self, simulation, site_count):
        self.sites = []
        await simulation.wait_until(lambda: len(self.sites) == site_count, "the uploads wait")
        return self.sites


async def start_round_with_one_site(simulation):
    """Return the number of a paused round in which only site-0 runs."""
    number = await accept_all_sites(simulation)
    for site in simulation.workload.sites[1:]:
        site.node.crash()
    await close_round(simulation, number)
    return number + 1


@pytest.mark.parametrize("is_replayed", [False, True])
def test_voided_update_precedes_a_longer_transfer(monkeypatch, is_replayed):
    async def scenario(simulation):
        queue, sites = AdmissionQueue(monkeypatch), simulation.workload.sites
        await start_round_with_one_site(simulation)
        state_store = get_context(simulation).state_store
        await simulation.wait_until(lambda: state_store.round.updates, "site-0 is accepted")
        if is_replayed:
            await asyncio.sleep(1)  # the site learns of the acceptance
            task = sites[0].node.loop.create_task(sites[0].persist_updates())
            await simulation.wait_until(task.done, "the update is persisted")
            sites[0].node.crash()
        queue.stop_admission()
        sites[1].node.start()

        await void_round(simulation)

        assert await queue.wait_for_sites(simulation, 2) == ["site-0", "site-1"]

    run_until_checked(scenario)


@pytest.mark.parametrize("has_failover", [False, True])
def test_upload_of_an_earlier_round_precedes_a_longer_transfer(monkeypatch, has_failover):
    async def scenario(simulation):
        queue, number = AdmissionQueue(monkeypatch), await start_round_with_one_site(simulation)
        queue.stop_admission()
        await queue.wait_for_sites(simulation, 1)
        await close_round(simulation, number)
        if has_failover:
            simulation.injector.crash_node(simulation.cluster.find_leader(), 1)

        simulation.workload.sites[1].node.start()

        assert await queue.wait_for_sites(simulation, 2) == ["site-0", "site-1"]

    run_until_checked(scenario)


def test_older_base_does_not_precede_a_longer_transfer_of_the_same_round(monkeypatch):
    async def scenario(simulation):
        queue, number = AdmissionQueue(monkeypatch), await start_round_with_one_site(simulation)
        sites = simulation.workload.sites
        queue.stop_admission()
        await queue.wait_for_sites(simulation, 1)
        sites[0].node.crash()
        uploads = get_context(simulation).updates.queues[DEFAULT_GROUP_NAME]
        await simulation.wait_until(lambda: not uploads.by_site, "the upload expires")
        await close_round(simulation, number)

        for site in sites[:2]:
            site.node.start()

        assert await queue.wait_for_sites(simulation, 2) == ["site-1", "site-0"]
        assert uploads.by_site["site-0"].declaration.base.number == number - 1

    run_until_checked(scenario)
