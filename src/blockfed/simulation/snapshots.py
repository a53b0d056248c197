"""When a simulated site starts its update: by the rule and the poll of `join_continuously`."""

from typing import NoReturn

from blockfed.concurrency import Signal
from blockfed.site.rounds import RoundInfo, UploadTimer, fetch_round_info
from blockfed.transport.leader import LeaderClient


class SnapshotScheduler:
    def __init__(self, leader: LeaderClient, download_seconds: float) -> None:
        self._leader = leader
        self._timer = UploadTimer(download_seconds)
        self._info: RoundInfo | None = None
        self._changed = Signal()

    async def poll_rounds(self) -> NoReturn:
        while True:
            after = self._info.status.latest_version if self._info else None
            self._info = await fetch_round_info(self._leader, after)
            self._changed.notify()

    async def wait_until_due(self, base_version: int) -> None:
        """Return when an update from `base_version` must start to meet its deadline."""
        await self._changed.wait_until(
            lambda: self._info is not None and self._info.status.latest_version >= base_version
        )
        assert self._info is not None
        while seconds_left := self._timer.compute_seconds_left(self._info, base_version):
            await self._changed.wait(seconds_left)

    def record_upload(self, seconds: float) -> None:
        assert self._info is not None
        self._timer.record_upload(seconds, self._info)
