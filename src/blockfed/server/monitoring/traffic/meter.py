"""Keeps one process's transfers with sites until the leader collects them."""

import bisect
import math
from collections import Counter, deque
from typing import Any, NamedTuple

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.monitoring import (
    COLLECT_TRAFFIC,
    TrafficReport,
    TrafficRequest,
    TransferSpans,
)
from blockfed.protocol.rpc import Download, Endpoint, Peer, Role, Router
from blockfed.protocol.sites import READ_CHUNKS, STAGE_CHUNKS
from blockfed.transport.connections.byte_counts import COUNTS_BY_PEER

MAX_TRANSFER_COUNT = 100_000  # without a leader, the oldest are dropped


class Span(NamedTuple):
    start: float = math.inf
    end: float = -math.inf
    byte_count: int = 0

    def merge_span(self, other: "Span") -> "Span":
        start, end = min(self.start, other.start), max(self.end, other.end)
        return Span(start, end, self.byte_count + other.byte_count)


class TrafficMeter:
    def __init__(self, router: Router) -> None:
        self._transfers: deque[tuple[bool, str, Span]] = deque(maxlen=MAX_TRANSFER_COUNT)
        self._reported_counts: Counter[tuple[bool, Role, str]] = Counter()
        router.record_transfer = self.record_transfer
        router.add_call(COLLECT_TRAFFIC, self.collect_traffic)

    def record_transfer(
        self, peer: Peer, endpoint: Endpoint[Any], started_at: float, byte_count: int
    ) -> None:
        if peer.role is Role.SITE and endpoint in (STAGE_CHUNKS, READ_CHUNKS):
            span = Span(started_at, get_monotonic_time(), byte_count)
            self._transfers.append((isinstance(endpoint, Download), peer.name, span))

    async def collect_traffic(self, _: Peer, request: TrafficRequest) -> TrafficReport:
        now = get_monotonic_time()
        commit_times = [now - age for age in request.commit_ages_seconds]
        uploads, downloads = ([dict[str, Span]() for _ in (0, *commit_times)] for _ in range(2))
        while self._transfers:
            is_download, site, span = self._transfers.popleft()
            # The request's delay makes each commit seem later, so a download counts by its end.
            spans = (downloads if is_download else uploads)[bisect.bisect(commit_times, span.end)]
            spans[site] = spans[site].merge_span(span) if site in spans else span
        counts = Counter[tuple[bool, Role, str]]()
        for (role, node), total in COUNTS_BY_PEER.items():
            counts.update({(False, role, node): total.received, (True, role, node): total.sent})
        new_counts, self._reported_counts = counts - self._reported_counts, counts
        sent_counts = Counter[str]()
        for (is_sent, _role, node), count in new_counts.items():
            sent_counts[node] += count * is_sent
        return TrafficReport(
            uploads=tuple(_encode_spans(spans, now) for spans in uploads),
            downloads=tuple(_encode_spans(spans, now) for spans in downloads),
            received_from_sites=new_counts[False, Role.SITE, ""],
            sent_to_sites=sent_counts.pop("", 0),
            sent_to_nodes=dict(sent_counts),
        )


def _encode_spans(spans: dict[str, Span], now: float) -> TransferSpans:
    return TransferSpans(
        sites=tuple(spans),
        start_ages_seconds=tuple(round(now - span.start, 4) for span in spans.values()),
        end_ages_seconds=tuple(round(now - span.end, 4) for span in spans.values()),
        byte_counts=tuple(span.byte_count for span in spans.values()),
    )
