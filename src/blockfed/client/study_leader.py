"""Calls to a further study's leader, whose addresses the default study's leader provides."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from blockfed.concurrency import get_monotonic_time
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Call, Reply, Request
from blockfed.protocol.study import (
    ENROLLMENT_ENDPOINTS,
    OPEN_STUDY,
    StudyLocation,
    StudyRequest,
)
from blockfed.transport.leader import LeaderClient

LOOKUP_INTERVAL_SECONDS = 3  # while no replica of the study answers
LOOKUP_TIMEOUT_SECONDS = 2


class StudyLeaderClient(LeaderClient):
    """No call is sent before the study's addresses are known, so none reaches another study."""

    def __init__(self, enrollment_leader: LeaderClient, study_name: str) -> None:
        super().__init__(enrollment_leader.network, enrollment_leader.replicas)
        self._enrollment_leader = enrollment_leader
        self._request = StudyRequest(name=study_name)
        self._location: StudyLocation | None = None
        self._lookup_time = -math.inf  # monotonic
        self.on_announcement = lambda digest: enrollment_leader.on_announcement(digest)

    async def call(
        self,
        endpoint: Call[Request, Reply],
        request: Request,
        timeout: float | None = None,
        authorize: Callable[[Request], Awaitable[Request]] | None = None,
    ) -> Reply:
        if endpoint in ENROLLMENT_ENDPOINTS:
            return await self._enrollment_leader.call(endpoint, request, timeout, authorize)

        async def prepare_attempt(request: Request) -> Request:
            await self.locate_replicas()
            return await authorize(request) if authorize else request

        await self.locate_replicas()
        return await super().call(endpoint, request, timeout, prepare_attempt)

    async def locate_replicas(self) -> tuple[Address, ...]:
        """An outage repeats the lookup, which follows a restore and raises after an archiving."""
        if self._location is None:
            await self._look_up_study()
        elif (
            len(self._errors) == len(self.replicas)
            and get_monotonic_time() - self._lookup_time > LOOKUP_INTERVAL_SECONDS
        ):
            with contextlib.suppress(TimeoutError):  # the study may return before the default one
                async with asyncio.timeout(LOOKUP_TIMEOUT_SECONDS):
                    await self._look_up_study()
        assert self._location is not None
        replicas = self._location.shift_addresses(self._enrollment_leader.replicas)
        if replicas != self.replicas:
            self.move_replicas(replicas)
        return replicas

    def describe_errors(self) -> str | None:
        return super().describe_errors() or self._enrollment_leader.describe_errors()

    async def _look_up_study(self) -> None:
        self._lookup_time = get_monotonic_time()
        try:
            self._location = await self._enrollment_leader.call(OPEN_STUDY, self._request)
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            # A caller would take `not_found` for the answer to its own request.
            name = self._request.name
            raise ConfigurationError(f"cannot open study {name!r}: {error.detail}") from None


def select_study_leader(enrollment_leader: LeaderClient, study_name: str | None) -> LeaderClient:
    """`study_name` is None for the default study, whose leader also serves the enrollment."""
    return StudyLeaderClient(enrollment_leader, study_name) if study_name else enrollment_leader


async def locate_replicas(leader: LeaderClient) -> tuple[Address, ...]:
    """Return the replicas of the study that `leader` calls."""
    if isinstance(leader, StudyLeaderClient):
        return await leader.locate_replicas()
    return leader.replicas
