"""Runs a recorder in each term that this replica leads, and answers the operator from it."""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import NoReturn

from blockfed.concurrency import run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.monitoring import (
    GET_DAILY_TRAFFIC,
    GET_TIMING,
    TimingReply,
    TimingRequest,
    UsageReport,
    UsageRequest,
)
from blockfed.protocol.rpc import Peer
from blockfed.protocol.versioning import Feature
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.metadata.leadership import LeadershipLostError
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.server.monitoring.traffic.recorder import TrafficRecorder
from blockfed.server.replica.service import Replica

TERM_CHECK_SECONDS = 0.1


class TrafficService:
    def __init__(self, replica: Replica) -> None:
        self._coordinator, self._router = replica.coordinator, replica.router
        self._recorder: TrafficRecorder | None = None
        self._coordinator.add_route(replica.router, GET_TIMING, self._get_timing)
        self._coordinator.add_route(replica.router, GET_DAILY_TRAFFIC, self._get_daily_traffic)

    async def run(self) -> NoReturn:
        while True:
            if context := self._coordinator.context:
                self._recorder = TrafficRecorder(context)
                with contextlib.suppress(LeadershipLostError):
                    await run_until_first(self._recorder.run(), self._wait_for_change(context))
                self._recorder = None
            await self._wait_for_change(context)

    async def _wait_for_change(self, context: LeaderContext | None) -> None:
        while self._coordinator.context is context:
            await asyncio.sleep(TERM_CHECK_SECONDS)

    async def _get_timing(
        self, context: LeaderContext, _: Peer, request: TimingRequest
    ) -> TimingReply:
        with self._use_recorder(context) as recorder:
            if not request.is_cached:
                await asyncio.shield(recorder.collect_traffic())
            return TimingReply(timing=await recorder.read_timing(request.number))

    async def _get_daily_traffic(
        self, context: LeaderContext, _: Peer, request: UsageRequest
    ) -> UsageReport:
        with self._use_recorder(context) as recorder:
            await asyncio.shield(recorder.collect_traffic())
            days = await recorder.read_days(request.day_count)
        return UsageReport(study_name=self._router.study_name, days=tuple(days))

    @contextlib.contextmanager
    def _use_recorder(self, context: LeaderContext) -> Iterator[TrafficRecorder]:
        context.state_store.state.require_feature(Feature.TRAFFIC_REPORTS)
        if not self._recorder or self._recorder.context is not context:
            raise RequestError(ErrorCode.UNAVAILABLE, "the new leader has not started to measure")
        try:
            yield self._recorder
        except StoreUnavailableError as error:
            raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
