"""The figures of each round, and their summary.

The top level has the medians of `rounds`. Times and bytes cover the on-time sites, and a field that
does not apply is null. With a deadline, rounds overlap, so CPU time runs from one round's last
download to the next one's.

- `cross_region_bytes`: Everything that sites and servers sent between a local cluster's regions,
  with etcd and TLS
- `turnaround_p99_seconds`, `turnaround_max_seconds`: From the instant at which all on-time sites
  have finished training until 99%, or all, hold the next version with every digest verified. With a
  deadline, this includes the wait for it.
- `site_count`, `on_time_site_count`: A site is on time if it is not offline, and its own link lets
  it download, train and upload within 90% of a round. A continuous site's first upload and restart
  must also fit before the deadline. The server's speed plays no part in this.
"""

import math
import statistics
from collections.abc import Sequence
from typing import Any

from blockfed.model.record import Record
from blockfed.simulation.control import SiteResult
from blockfed.simulation.population import SitePlan


class RoundFigures(Record):
    """The module defines the turnaround. None: not applicable, or not measurable."""

    # This and the next: chunk payloads, including resent ones.
    uploaded_bytes: int
    downloaded_bytes: int
    cross_region_bytes: int | None = None
    turnaround_p99_seconds: float | None = None
    turnaround_max_seconds: float | None = None
    # From the end of the on-time sites' training until the last update is sent.
    upload_seconds: float | None = None
    # From then until the first site receives the new manifest.
    commit_seconds: float | None = None
    # From then until the last site is done. The three phases add up to the maximum turnaround.
    download_seconds: float | None = None
    # The longest upload plus download time that an on-time site's link rate alone requires.
    slowest_link_seconds: float | None = None
    # Both need limited links: the mean time until an update is accepted, and from the
    # commit until a site holds the version, minus what its link alone requires.
    mean_upload_delay_seconds: float | None = None
    mean_download_delay_seconds: float | None = None
    # From the start of the median upload until the deadline.
    upload_lead_seconds: float | None = None
    # From the last byte of the updates until the deadline. Near or below 0, sites miss the round.
    deadline_margin_seconds: float | None = None
    # From the deadline until the version can be fetched.
    deadline_to_commit_seconds: float | None = None
    # Both need a deadline: the share of the time between two versions in which a site
    # trains.
    median_duty_cycle: float | None = None
    min_duty_cycle: float | None = None
    # The median share of that time from the start of the upload on. A continuous site's training in
    # it counts half.
    exchange_fraction: float | None = None
    # User and system time of the replicas, etcd members and workers, as each reports it. A process
    # that ends counts up to its last report, at most 5 s earlier.
    server_cpu_seconds: float | None = None
    # The same for the site processes on all machines.
    site_cpu_seconds: float | None = None


class RegionFigures(Record):
    """Of the on-time sites in one region, wherever they upload."""

    site_count: int
    turnaround_p99_seconds: float
    resent_bytes: int


class RoundReport(RoundFigures):
    version_number: int
    version_digest: str
    counted_site_count: int
    stale_site_count: int
    refused_site_count: int
    stream_timeout_count: int = 0  # of uploads and downloads, which the sites then repeat
    missed_sites: tuple[str, ...]  # on time, but not counted
    regions: dict[str, RegionFigures] = {}
    lost_regions: tuple[str, ...] = ()  # in this round or an earlier one
    deferred_site_count: int = 0  # of those regions, counted one round late


class Report(RoundFigures):
    """The inherited figures are medians over the rounds."""

    site_count: int
    on_time_site_count: int
    counted_site_count: int  # the lowest of any round
    # Every on-time update was counted in the round for which it was sent.
    all_on_time_sites_counted: bool
    site_process_count: int
    worker_count: int
    # This and the next: the largest resident set of any one such process since it started, without
    # etcd.
    replica_peak_rss_bytes: int
    worker_peak_rss_bytes: int
    # The same for a worker's staged chunks on disk.
    worker_peak_disk_bytes: int
    history_event_count: int
    verified: bool
    verified_every_element: bool
    verification_errors: tuple[str, ...]
    rounds: tuple[RoundReport, ...]


def compute_timings(
    sites: Sequence[SitePlan], results: Sequence[SiteResult], start_at: float, committed_at: float
) -> dict[str, float]:
    """Return the turnaround and its phases from the on-time sites' `results` of one round.

    `committed_at` is when the driver learned of the version; a site may have learned earlier.
    """
    sent = [result.sent_at for result in results if result.sent_at is not None]
    learned = [result.outcome_at for result in results if result.outcome_at is not None]
    fetched = sorted(result.fetch.finished_at for result in results if result.fetch)
    if not (sent and fetched):
        return {}
    plans = [sites[result.site_index] for result in results]
    trained_at = _compute_training_end(sites, results, start_at)
    committed_at = min([committed_at, *learned])
    sent_at = min(max(sent), committed_at)
    timings = {
        "turnaround_p99_seconds": _compute_p99(fetched) - trained_at,
        "turnaround_max_seconds": fetched[-1] - trained_at,
        "upload_seconds": sent_at - trained_at,
        "commit_seconds": committed_at - sent_at,
        "download_seconds": fetched[-1] - committed_at,
    }
    if link_seconds := max(plan.transfer_seconds + plan.download_seconds for plan in plans):
        timings["slowest_link_seconds"] = link_seconds
        timings["mean_upload_delay_seconds"] = statistics.fmean(
            result.accepted_at - result.submitted_at - plan.transfer_seconds - plan.restart_seconds
            for result, plan in zip(results, plans, strict=True)
            if result.accepted_at is not None
        )
        timings["mean_download_delay_seconds"] = statistics.fmean(
            result.fetch.finished_at - committed_at - plan.download_seconds
            for result, plan in zip(results, plans, strict=True)
            if result.fetch
        )
    return timings


def compute_region_figures(
    sites: Sequence[SitePlan], results: Sequence[SiteResult], start_at: float
) -> dict[str, RegionFigures]:
    figures = {}
    for region in dict.fromkeys(site.region for site in sites if site.region):
        own_results = [result for result in results if sites[result.site_index].region == region]
        if fetched := [result.fetch.finished_at for result in own_results if result.fetch]:
            trained_at = _compute_training_end(sites, results, start_at)
            figures[region] = RegionFigures(
                site_count=len(own_results),
                turnaround_p99_seconds=_compute_p99(fetched) - trained_at,
                resent_bytes=sum(result.resent_bytes for result in own_results),
            )
    return figures


def _compute_p99(values: Sequence[float]) -> float:
    return sorted(values)[math.ceil(0.99 * len(values)) - 1]


def _compute_training_end(
    sites: Sequence[SitePlan], results: Sequence[SiteResult], start_at: float
) -> float:
    plans = [sites[result.site_index] for result in results]
    if any(plan.is_continuous for plan in plans):
        return max(result.submitted_at for result in results)
    return start_at + max(plan.arrival_seconds for plan in plans)


def compute_deadline_figures(
    sites: Sequence[SitePlan], results: Sequence[SiteResult], deadline_at: float | None
) -> dict[str, float]:
    """Return the duty cycles and upload times from the on-time sites' `results` of one round."""
    duty_cycles, exchange_fractions = [], []
    for result in results:
        if result.fetch:
            plan = sites[result.site_index]
            cycle_seconds = result.fetch.finished_at - result.training_started_at
            exchange_seconds = result.fetch.finished_at - result.submitted_at
            idle_seconds = plan.pause_seconds if plan.is_continuous else exchange_seconds
            duty_cycles.append(max(0.0, 1 - idle_seconds / cycle_seconds))
            exchange_fractions.append(exchange_seconds / cycle_seconds)
    sent = [result.sent_at for result in results if result.sent_at is not None]
    if deadline_at is None or not (sent and duty_cycles):
        return {}
    return {
        "upload_lead_seconds": deadline_at - statistics.median(r.submitted_at for r in results),
        "deadline_margin_seconds": deadline_at - max(sent),
        "median_duty_cycle": statistics.median(duty_cycles),
        "min_duty_cycle": min(duty_cycles),
        "exchange_fraction": statistics.median(exchange_fractions),
    }


def compute_medians(rounds: Sequence[RoundReport]) -> dict[str, Any]:
    medians = {}
    for name in RoundFigures.model_fields:
        if values := [value for report in rounds if (value := getattr(report, name)) is not None]:
            median = statistics.median(values)
            medians[name] = round(median) if name.endswith("_bytes") else median
    return medians
