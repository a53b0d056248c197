"""What each server offers to monitoring systems, and the rounds' timing and traffic."""

from enum import StrEnum
from typing import Annotated

from pydantic import Field

from blockfed.model.record import Record
from blockfed.protocol.rpc import Call, Empty, GetEndpoint, Role

RETAINED_ROUND_COUNT = 1024  # with their timing: a week of ten-minute rounds
RETAINED_DAY_COUNT = 400  # with their traffic


class Usage(Record):
    """The totals and peaks of one process since it started."""

    started_at: float  # in Unix time; it distinguishes a restarted process
    cpu_seconds: float  # with its children, such as a replica's etcd member
    peak_rss_bytes: int
    peak_staged_disk_bytes: int


GET_USAGE = Call("/v1/usage", {Role.OPERATOR}, Empty, Usage)
GET_METRICS = GetEndpoint("/metrics", {Role.MONITOR, Role.OPERATOR}, Empty)
# A node may probe itself with its own certificate.
GET_HEALTH = GetEndpoint("/health", {Role.MONITOR, Role.OPERATOR, Role.REPLICA, Role.WORKER}, Empty)


class Phase(StrEnum):
    """The steps of a site whose update the round has counted, in their order."""

    UPLOAD_STARTED = "upload_started"
    UPLOADED = "uploaded"
    ACCEPTED = "accepted"
    DOWNLOAD_STARTED = "download_started"
    DOWNLOADED = "downloaded"

    @property
    def label(self) -> str:
        return self.replace("_", " ").capitalize()


class PhaseTimes(Record):
    site_count: int  # that have finished the phase
    median_seconds: float
    p90_seconds: float
    last_seconds: float


class SiteTiming(Record):
    name: str
    upload_seconds: float
    download_seconds: float | None  # None: it has not fetched the version before the next one
    # Whether its upload waited for a slow machine, or shared the workers' peak rate.
    is_limited_by_servers: bool


class MachineTiming(Record):
    name: str
    delay_seconds: float  # by which the median site's transfers ended later than with the others


class RoundTiming(Record):
    """Times are seconds after `started_at`."""

    version_number: int
    started_at: float  # Unix time of the first counted upload's start, or else of the commit
    site_count: int  # whose updates the version has
    computed_seconds: float  # the vote starts
    committed_seconds: float
    phases: dict[Phase, PhaseTimes]
    uploaded_bytes: int  # from all sites since the previous commit, with resends
    downloaded_bytes: int  # to all sites until the next commit
    slowest_sites: tuple[SiteTiming, ...]  # the slowest first
    slowest_machine: MachineTiming | None  # None: no site used two machines

    @property
    def total_seconds(self) -> float:
        return max([self.committed_seconds, *(p.last_seconds for p in self.phases.values())])


class Traffic(Record):
    """The bytes of one region's servers."""

    received_from_sites: int = 0
    sent_to_sites: int = 0  # and to operators
    sent_within_region: int = 0  # to other servers
    sent_across_regions: int = 0

    @property
    def outbound_bytes(self) -> int:
        """What leaves the region, which is what most providers charge for."""
        return self.sent_to_sites + self.sent_across_regions

    def add_traffic(self, other: "Traffic") -> "Traffic":
        return Traffic(**{name: count + getattr(other, name) for name, count in self})


class DayTraffic(Record):
    day: int  # since the Unix epoch, in UTC
    regions: dict[str, Traffic] = {}  # "" for the servers without a region


class TrafficRequest(Record):
    commit_ages_seconds: tuple[float, ...]  # of the commits since the last request, oldest first


class TransferSpans(Record):
    """One direction's transfers between two commits. Each field has an entry for each site."""

    sites: tuple[str, ...] = ()
    start_ages_seconds: tuple[float, ...] = ()  # of the first request
    end_ages_seconds: tuple[float, ...] = ()  # of the last one
    byte_counts: tuple[int, ...] = ()


class TrafficReport(Record):
    """One process's traffic since its last report. Ages need no agreement between clocks."""

    # Before the first commit of the request, and after each.
    uploads: tuple[TransferSpans, ...]
    downloads: tuple[TransferSpans, ...]
    received_from_sites: int
    sent_to_sites: int  # and to operators
    sent_to_nodes: dict[str, int]


class TimingRequest(Record):
    number: int | None = None  # None: the newest round
    is_cached: bool = False  # True: without asking the servers for their latest transfers


class TimingReply(Record):
    timing: RoundTiming | None


class UsageRequest(Record):
    day_count: Annotated[int, Field(ge=1, le=RETAINED_DAY_COUNT)]


class UsageReport(Record):
    study_name: str
    days: tuple[DayTraffic, ...]  # the oldest first


COLLECT_TRAFFIC = Call("/v1/traffic", {Role.REPLICA}, TrafficRequest, TrafficReport)
# Served by the coordinator.
GET_TIMING = Call("/v1/operator/timing", {Role.OPERATOR, Role.REPLICA}, TimingRequest, TimingReply)
GET_DAILY_TRAFFIC = Call("/v1/operator/traffic", {Role.OPERATOR}, UsageRequest, UsageReport)
