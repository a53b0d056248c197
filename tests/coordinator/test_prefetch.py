import asyncio

from blockfed.coordinator.prefetch import Prefetch


async def fill_slots():
    """Return a prefetch of one worker with the sites a and b active, and tasks for c and d."""
    prefetch = Prefetch(record=None, worker_count=1)
    assert [await prefetch.admit_site(site, 0) for site in "abac"] == [True, True, True, False]
    tasks = [asyncio.create_task(prefetch.admit_site(site, 10)) for site in "cd"]
    await asyncio.sleep(0)
    return prefetch, tasks


def test_released_slot_goes_to_the_first_waiting_site():
    async def run():
        prefetch, (first, second) = await fill_slots()
        prefetch.release_site("d")  # not active, so no slot is freed
        prefetch.release_site("a")
        assert await first
        assert not second.done()

    asyncio.run(run())


def test_end_of_the_vote_wakes_every_waiting_site():
    async def run():
        prefetch, tasks = await fill_slots()
        prefetch.close()
        assert await asyncio.wait_for(asyncio.gather(*tasks), 1) == [False, False]

    asyncio.run(run())
