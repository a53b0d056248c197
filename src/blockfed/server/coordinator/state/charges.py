"""The pages of each site's privacy charges in etcd."""

import itertools

from blockfed.protocol.budget import MAX_JOB_COUNT, PAGE_JOB_COUNT, Charges
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.coordinator.records import BUDGET_PREFIX
from blockfed.server.metadata.store import MetadataStore, Transaction


async def store_charges(store: MetadataStore, site_name: str, request: Charges) -> Charges:
    """A job never leaves its page, and enters one only if all earlier pages are full."""
    stored = Charges()
    for index in itertools.count():
        key = BUDGET_PREFIX + site_name + (f"/{index}" if index else "")
        capacity = PAGE_JOB_COUNT if index * PAGE_JOB_COUNT < MAX_JOB_COUNT else 0
        page = await _merge_page(store, key, request, capacity)
        stored = stored.merge_charges(page)
        request = Charges(jobs={k: x for k, x in request.jobs.items() if k not in page.jobs})
        if len(page.jobs) < PAGE_JOB_COUNT:
            break
    if request.jobs:
        detail = f"site {site_name!r} has charges of more than {MAX_JOB_COUNT} jobs"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    return stored


async def _merge_page(store: MetadataStore, key: str, request: Charges, capacity: int) -> Charges:
    """A compare-and-swap makes the merge atomic, so it needs neither the term nor a lock."""
    value = await store.get(key)
    while True:
        page = Charges.decode(value) if value else Charges()
        new_ids = [job_id for job_id in request.jobs if job_id not in page.jobs]
        excess_ids = set(new_ids[max(0, capacity - len(page.jobs)) :])
        jobs = {k: x for k, x in request.jobs.items() if k not in excess_ids}
        merged = page.merge_charges(Charges(jobs=jobs))
        transaction = Transaction(
            expected={key: value}, puts={key: merged.encode()} if jobs else {}
        )
        if (result := await store.transact(transaction)).succeeded:
            return merged
        value = result.actual[key]
