"""Limits how many sites download a candidate version while the replicas copy it."""

import asyncio
import contextlib

from blockfed.model.version import VersionRecord

# Enough to keep the workers busy. With all sites at once, the replicas' streams share the workers'
# links with hundreds of others, and a vote takes several times as long. See journal/scale-out.md.
SITES_PER_WORKER = 2


class Prefetch:
    """The sites that are downloading `record`, and a FIFO queue of the others."""

    def __init__(self, record: VersionRecord, worker_count: int) -> None:
        self.record = record
        self._limit = SITES_PER_WORKER * worker_count
        self._active_sites: set[str] = set()
        self._waiters: dict[str, asyncio.Event] = {}  # by site

    async def admit_site(self, site: str, timeout: float) -> bool:
        """Return whether `site` may download. Returns early when the vote ends."""
        if len(self._active_sites) < self._limit:
            self._active_sites.add(site)
        if site not in self._active_sites:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await self._waiters.setdefault(site, asyncio.Event()).wait()
        return site in self._active_sites

    def release_site(self, site: str) -> None:
        if site in self._active_sites:
            self._active_sites.remove(site)
            if next_site := next(iter(self._waiters), None):
                self._active_sites.add(next_site)
                self._waiters.pop(next_site).set()

    def close(self) -> None:
        for waiter in self._waiters.values():
            waiter.set()
