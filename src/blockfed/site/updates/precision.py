"""Selects the most exact of the allowed upload encodings that meets the round's deadline.

A site uses the most exact allowed encoding whose upload fits 1.2 times before the earliest deadline
that any can meet. It takes its link's rate from its last upload, or else from a probe. Without a
leader, it repeats its last choice. `Submission.encoding` and the ledger record the choice, and the
update ID does not depend on it.
"""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import AsyncIterator, Callable, Mapping
from typing import NamedTuple

from blockfed.client.fetch import Profile
from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.model.codec import Encoding
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import PROBE_FRAME_BYTES, PROBE_UPLOAD
from blockfed.protocol.rpc import Address, Empty, Frame
from blockfed.site.rounds import MARGIN_FRACTION, MAX_MARGIN_SECONDS, fetch_round_info
from blockfed.transport.leader import LeaderClient

# With half of its margin, this is well inside the time that `UploadTimer` reserves.
SAFETY_FACTOR = 1.2
ROUND_INFO_TIMEOUT_SECONDS = 5
MIN_SAMPLE_SECONDS = 1  # a shorter transfer gives only a lower bound of the link's rate
PROBE_FRAME_COUNTS = (1, 4, 16, 64)  # in each stream of the successive probes
PROBE_STREAM_COUNT = 4
PROBE_TIMEOUT_SECONDS = 15

Sizes = Mapping[Encoding, int]  # of one update in each allowed encoding, the most exact first

logger = logging.getLogger(__name__)


class RateSample(NamedTuple):
    byte_count: int
    seconds: float

    def predicts_duration(self, byte_count: int) -> bool:
        """False if latency dominated the sample, and `byte_count` is much larger."""
        return self.seconds >= MIN_SAMPLE_SECONDS or byte_count <= 2 * self.byte_count

    def estimate_seconds(self, byte_count: int) -> float:
        return self.seconds * max(byte_count, 1) / max(self.byte_count, 1)


def list_precisions(profile: Profile) -> list[Encoding]:
    """Return the allowed upload encodings that this release knows, the most exact first."""
    precisions = [Encoding(name) for name in profile.upload_encodings if name in list(Encoding)]
    return precisions or [profile.layout.schema.encodings.upload]


def select_precision(
    sizes: Sizes, sample: RateSample, seconds_to_deadline: float, duration_seconds: float
) -> Encoding:
    """Return the first of `sizes` that meets the earliest deadline that any of them meets."""
    margin_seconds = min(MARGIN_FRACTION * duration_seconds, MAX_MARGIN_SECONDS) / 2
    available_seconds = seconds_to_deadline - margin_seconds

    def count_missed_deadlines(precision: Encoding) -> int:
        seconds = SAFETY_FACTOR * sample.estimate_seconds(sizes[precision])
        return max(math.ceil((seconds - available_seconds) / duration_seconds), 0)

    return min(sizes, key=count_missed_deadlines)


class PrecisionSelector:
    """Knows the link's rate from the last upload, and probes it before the first."""

    def __init__(self, leader: LeaderClient) -> None:
        self.sample: RateSample | None = None
        self._leader = leader
        self._last_precision = Encoding.FLOAT32

    async def select_precision(self, sizes: Sizes) -> Encoding:
        """Repeats the last selection if the cluster is down: the update must reach the outbox."""
        most_exact = next(iter(sizes))
        precision = self._last_precision if self._last_precision in sizes else most_exact
        try:
            async with asyncio.timeout(ROUND_INFO_TIMEOUT_SECONDS):
                status = (await fetch_round_info(self._leader, None)).status
        except (TimeoutError, RequestError) as error:
            logger.info("uploading %s, because the deadline is unknown: %r", precision, error)
            return precision
        if status.is_paused:
            return most_exact
        deadline = get_monotonic_time() + status.seconds_to_deadline

        def select_for_sample(sample: RateSample) -> Encoding:
            seconds = deadline - get_monotonic_time()
            return select_precision(sizes, sample, seconds, status.duration_seconds)

        def is_sufficient(sample: RateSample) -> bool:
            is_accurate = sample.predicts_duration(sizes[most_exact])
            return is_accurate or select_for_sample(sample) is most_exact

        replicas = self._leader.replicas  # the shared generator may be the training loop's
        addresses = random.Random().sample(replicas, len(replicas))
        if local_names := self._leader.regions.list_local_replica_names():
            addresses.sort(key=lambda address: address.node not in local_names)
        for address in addresses:
            with contextlib.suppress(RequestError):
                await self._refine_sample(address, is_sufficient)
                break
        if self.sample:
            precision = self._last_precision = select_for_sample(self.sample)
            logger.info(
                "uploading %s: %s would take %.1f s, and the deadline is in %.1f s",
                precision,
                most_exact,
                self.sample.estimate_seconds(sizes[most_exact]),
                deadline - get_monotonic_time(),
            )
        return precision

    async def _refine_sample(
        self, address: Address, is_sufficient: Callable[[RateSample], bool]
    ) -> None:
        """Send ever larger probes, so that a fast site loads the replica very little."""
        for frame_count in PROBE_FRAME_COUNTS:
            if self.sample and is_sufficient(self.sample):
                return
            started_at = get_monotonic_time()
            await run_all(self._send_probe(address, frame_count) for _ in range(PROBE_STREAM_COUNT))
            byte_count = PROBE_STREAM_COUNT * frame_count * PROBE_FRAME_BYTES
            self.sample = RateSample(byte_count, get_monotonic_time() - started_at)

    async def _send_probe(self, address: Address, frame_count: int) -> None:
        async def generate_frames() -> AsyncIterator[Frame]:
            frame = Frame(0, memoryview(bytes(PROBE_FRAME_BYTES)))
            for _ in range(frame_count):
                yield frame

        await self._leader.network.upload(
            address, PROBE_UPLOAD, Empty(), generate_frames(), PROBE_TIMEOUT_SECONDS
        )
