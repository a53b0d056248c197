"""The pages in which the coordinator stores a site's privacy charges."""

import asyncio

from blockfed.protocol.budget import PAGE_JOB_COUNT, Charge, Charges, Mechanism
from blockfed.server.coordinator.state.charges import store_charges
from tests.deterministic.store import Consensus

CHARGE = Charge(mechanism=Mechanism(noise_multiplier=2, sample_rate=0.1), step_count=1)


class InterleavingStore(Consensus):
    """Each request first lets the other tasks run."""

    def __init__(self):
        super().__init__(None, [])

    async def get(self, key):
        await asyncio.sleep(0)
        return self.values.get(key)

    async def transact(self, transaction):
        await asyncio.sleep(0)
        return self.apply(transaction)


async def merge_jobs(store, indexes):
    request = Charges(jobs={f"{index:016x}": CHARGE for index in indexes})
    return await store_charges(store, "site", request)


def test_concurrent_merges_store_each_job_in_one_page():
    store = InterleavingStore()

    async def merge_concurrently():
        await asyncio.gather(*(merge_jobs(store, range(x, x + 2000)) for x in (0, 1000, 2500)))

    asyncio.run(merge_concurrently())

    pages = [Charges.decode(value).jobs for value in store.values.values()]
    assert list(map(len, pages)) == [PAGE_JOB_COUNT, PAGE_JOB_COUNT, 4500 - 2 * PAGE_JOB_COUNT]
    assert len(set().union(*pages)) == 4500
