"""Summarizes the sites' transfers as a round's timing. Pure."""

import heapq
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import reduce
from statistics import median, median_low

import numpy as np

from blockfed.protocol.monitoring import (
    MachineTiming,
    Phase,
    PhaseTimes,
    RoundTiming,
    SiteTiming,
    TransferSpans,
)
from blockfed.server.monitoring.traffic.meter import Span

SLOWEST_SITE_COUNT = 5
# A site shared the workers' limit if they received this share of their peak rate during its
# upload, and its own rate was a small part of that.
SATURATED_RATE_FRACTION = 0.7
MIN_SHARING_SITE_COUNT = 8
RATE_INTERVAL_COUNT = 20  # of the uploads' duration, over which the peak rate is measured


class Transfers:
    """One direction's transfers between two commits."""

    def __init__(self) -> None:
        self.byte_count = 0
        self.by_site: defaultdict[str, dict[str, Span]] = defaultdict(dict)  # then by machine

    def add_spans(self, machine: str, spans: TransferSpans, now: float) -> None:
        ages = spans.start_ages_seconds, spans.end_ages_seconds
        for site, start_age, end_age, size in zip(
            spans.sites, *ages, spans.byte_counts, strict=True
        ):
            span, by_machine = Span(now - start_age, now - end_age, size), self.by_site[site]
            by_machine[machine] = by_machine.get(machine, Span()).merge_span(span)
            self.byte_count += size

    def merge_machines(self, sites: Collection[str]) -> dict[str, Span]:
        known_sites = (site for site in sites if site in self.by_site)
        return {site: reduce(Span.merge_span, self.by_site[site].values()) for site in known_sites}

    def compute_delays(self) -> dict[str, float]:
        """Return by how much each machine typically ends after a site's median machine.

        A slow site is late with every machine, so it moves none of these.
        """
        delays = defaultdict(list)
        for spans in (spans for spans in self.by_site.values() if len(spans) > 1):
            typical_end = median_low(span.end for span in spans.values())
            for machine, span in spans.items():
                delays[machine].append(span.end - typical_end)
        return {machine: median(values) for machine, values in delays.items()}

    def find_server_limits(self) -> dict[str, bool]:
        """Return for each site whether the servers, and not its link, have limited its rate."""
        if not (spans := self.merge_machines(self.by_site)):
            return {}
        starts, ends, sizes = np.array(list(spans.values())).T
        ends = np.maximum(ends, starts + 1e-6)
        times = np.linspace(starts.min(), ends.max(), RATE_INTERVAL_COUNT + 1)
        totals = np.clip((times[:, None] - starts) / (ends - starts), 0, 1) @ sizes
        peak_rate = np.max(np.diff(totals) / np.diff(times))
        shared_bytes = np.interp(ends, times, totals) - np.interp(starts, times, totals)
        are_shared = (shared_bytes >= SATURATED_RATE_FRACTION * peak_rate * (ends - starts)) & (
            shared_bytes >= MIN_SHARING_SITE_COUNT * sizes
        )
        return {
            site: bool(is_shared) or self._has_waited_for_machine(site, span)
            for (site, span), is_shared in zip(spans.items(), are_shared, strict=True)
        }

    def _has_waited_for_machine(self, site: str, whole: Span) -> bool:
        """Whether it had finished with half of the machines in under half of its time."""
        typical_end = median_low(span.end for span in self.by_site[site].values())
        return typical_end - whole.start < (whole.end - whole.start) / 2


@dataclass(frozen=True)
class Commit:
    """Its times are on the leader's monotonic clock."""

    number: int
    sites: Collection[str]  # whose updates it has
    acceptance_times: Mapping[str, float]  # of those that this leader has recorded
    computed_at: float
    committed_at: float
    unix_time: float  # of `committed_at`


def summarize_round(commit: Commit, uploads: Transfers, downloads: Transfers) -> RoundTiming:
    sent, fetched = uploads.merge_machines(commit.sites), downloads.merge_machines(commit.sites)
    origin = min((span.start for span in sent.values()), default=commit.computed_at)
    times = {
        Phase.UPLOAD_STARTED: [span.start for span in sent.values()],
        Phase.UPLOADED: [span.end for span in sent.values()],
        # Without a record of its own, the commit accepts an update.
        Phase.ACCEPTED: [commit.acceptance_times.get(site, commit.committed_at) for site in sent],
        Phase.DOWNLOAD_STARTED: [span.start for span in fetched.values()],
        Phase.DOWNLOADED: [span.end for span in fetched.values()],
    }
    upload_seconds, download_seconds = (
        {site: round(span.end - span.start, 3) for site, span in spans.items()}
        for spans in (sent, fetched)
    )
    slowest_sites = heapq.nlargest(
        SLOWEST_SITE_COUNT, sent, lambda site: upload_seconds[site] + download_seconds.get(site, 0)
    )
    server_limits, delays = uploads.find_server_limits(), defaultdict[str, float](float)
    for machine, seconds in (
        *uploads.compute_delays().items(),
        *downloads.compute_delays().items(),
    ):
        delays[machine] += seconds
    machines = (MachineTiming(name=name, delay_seconds=round(s, 3)) for name, s in delays.items())
    return RoundTiming(
        version_number=commit.number,
        started_at=commit.unix_time - (commit.committed_at - origin),
        site_count=len(commit.sites),
        computed_seconds=round(commit.computed_at - origin, 3),
        committed_seconds=round(commit.committed_at - origin, 3),
        phases={phase: _summarize_times(x, origin) for phase, x in times.items() if x},
        uploaded_bytes=uploads.byte_count,
        downloaded_bytes=downloads.byte_count,
        slowest_sites=tuple(
            SiteTiming(
                name=site,
                upload_seconds=upload_seconds[site],
                download_seconds=download_seconds.get(site),
                is_limited_by_servers=server_limits[site],
            )
            for site in slowest_sites
        ),
        slowest_machine=max(machines, key=lambda machine: machine.delay_seconds, default=None),
    )


def _summarize_times(times: list[float], origin: float) -> PhaseTimes:
    quantiles = np.quantile(times, (0.5, 0.9, 1), method="inverted_cdf") - origin
    half, most, last = quantiles.round(3).tolist()
    return PhaseTimes(
        site_count=len(times), median_seconds=half, p90_seconds=most, last_seconds=last
    )
