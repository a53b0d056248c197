"""The sites of a workload. Every process derives the same sites from the workload's seed."""

import heapq
import random
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

from blockfed.errors import ConfigurationError
from blockfed.model.codec import LOSSLESS_FRACTION, Encoding
from blockfed.simulation.links import Link
from blockfed.simulation.workload import CrashFault, Fault, LinkSpec, SlowFault, ValueKind, Workload
from blockfed.site.rounds import UploadTimer

SITE_NAME_PREFIX = "simulated-"
MEDIAN_EXAMPLE_COUNT = 1000
# A site is on time if its own link lets it finish uploading within this fraction of the round.
ON_TIME_FRACTION = 0.9


@dataclass(frozen=True)
class SitePlan:
    index: int
    modalities: tuple[str, ...]
    example_counts: dict[str, int]  # by block; the site uploads and downloads these blocks
    update_bytes: int
    download_bytes: int  # of one version, given the previous one
    arrival_seconds: float  # from the start of a round to the end of training
    link: Link | None
    crash_fraction: float | None = None  # of each upload
    restart_seconds: float = 0
    offline_rounds: int = 0  # between two updates
    is_on_time: bool = True
    wire_fraction: float = 1  # of both byte counts, that compression is expected to leave
    is_continuous: bool = False  # `arrival_seconds` is then 0, and the deadline starts the upload
    is_cold: bool = False
    pause_seconds: float = 0  # of a continuous site, in each round
    region: str | None = None

    @property
    def name(self) -> str:
        return f"{SITE_NAME_PREFIX}{self.index:05}"

    @property
    def weight_limit(self) -> int:
        return max(self.example_counts.values())

    @property
    def transfer_seconds(self) -> float:
        """The time that the site's link needs for one upload."""
        return self._compute_link_seconds(self.update_bytes)

    @property
    def download_seconds(self) -> float:
        return self._compute_link_seconds(self.download_bytes)

    def _compute_link_seconds(self, size: int) -> float:
        return size * self.wire_fraction / self.link.bytes_per_second if self.link else 0


def build_sites(workload: Workload) -> list[SitePlan]:
    sites = [
        _build_site(workload, index, modalities)
        for index, modalities in enumerate(_assign_modalities(workload))
    ]
    generator = random.Random(f"{workload.seed}/faults")
    healthy_sites = generator.sample(sites, len(sites))
    for fault in workload.faults:
        candidates = [site for site in healthy_sites if fault.modality in (None, *site.modalities)]
        if len(candidates) < fault.site_count:
            raise ConfigurationError(
                f'the fault of kind "{fault.kind}" has site_count={fault.site_count}, '
                f"but only {len(candidates)} matching sites have no other fault"
            )
        for site in candidates[: fault.site_count]:
            healthy_sites.remove(site)
            sites[site.index] = _apply_fault(workload, site, fault, generator)
    shares = {name: region.site_share for name, region in workload.regions.items()}
    regions = _interleave_names(shares, len(sites)) if shares else [None] * len(sites)
    return [
        replace(site, is_on_time=_is_on_time(workload, site), region=region)
        for site, region in zip(sites, regions, strict=True)
    ]


def list_worker_groups(workload: Workload, worker_count: int) -> list[str]:
    """Return each worker's group. Each group has at least two, even above `worker_count`."""
    shares = {
        f"{name}/{index}" if region.group_count > 1 else name: region.site_share
        / region.group_count
        for name, region in workload.regions.items()
        for index in range(region.group_count)
    }
    return _interleave_names(shares, worker_count, min_count=2) if shares else []


def _interleave_names(shares: Mapping[str, float], count: int, min_count: int = 0) -> list[str]:
    """Return `count` names in proportion to `shares`, by the Sainte-Lague method."""
    names, counts = list(shares) * min_count, dict.fromkeys(shares, min_count)
    while len(names) < count:
        names.append(max(shares, key=lambda name: shares[name] / (2 * counts[name] + 1)))
        counts[names[-1]] += 1
    return names


def partition_sites(sites: Sequence[SitePlan], part_count: int) -> list[list[SitePlan]]:
    """Split `sites` into `part_count` parts with nearly equal bytes."""
    parts: list[list[SitePlan]] = [[] for _ in range(part_count)]
    loads = [(0, index) for index in range(part_count)]
    for site in sorted(sites, key=lambda site: -site.update_bytes):
        load, index = loads[0]
        parts[index].append(site)
        heapq.heapreplace(loads, (load + site.update_bytes, index))
    return parts


def _assign_modalities(workload: Workload) -> list[list[str]]:
    """Draw each modality's sites, avoiding sites with no modality or with all where possible."""
    generator = random.Random(f"{workload.seed}/modalities")
    assigned: list[list[str]] = [[] for _ in range(workload.site_count)]
    other_count = len(workload.modalities) - 1
    for name, modality in workload.modalities.items():
        candidates = generator.sample(assigned, len(assigned))
        candidates.sort(key=lambda names: (bool(names), len(names) == other_count))
        for names in candidates[: modality.site_count]:
            names.append(name)
    return assigned


def _build_site(workload: Workload, index: int, modalities: list[str]) -> SitePlan:
    blocks = [block for block in workload.blocks if set(block.modalities) <= set(modalities)]
    if not blocks:
        raise ConfigurationError(f"site {index} with modalities {modalities} can train no block")
    generator = random.Random(f"{workload.seed}/site/{index}")
    parameter_count = sum(block.parameter_count for block in blocks)
    sigma = workload.example_count_sigma
    is_compressible = (
        workload.upload_encoding is Encoding.LOSSLESS and workload.values is ValueKind.REALISTIC
    )
    arrival = (0, 0) if workload.is_continuous else workload.rounds.arrival
    gigabytes = Encoding.FLOAT32.get_payload_size(parameter_count) / 1e9
    return SitePlan(
        index=index,
        modalities=tuple(modalities),
        example_counts={
            block.name: max(1, round(MEDIAN_EXAMPLE_COUNT * generator.lognormvariate(0, sigma)))
            for block in blocks
        },
        update_bytes=workload.encodings.upload.get_payload_size(parameter_count),
        download_bytes=Encoding(workload.encodings.download).get_payload_size(parameter_count),
        arrival_seconds=generator.uniform(*arrival) * workload.rounds.duration_seconds,
        link=_draw_link(workload.links, generator) if workload.links else None,
        wire_fraction=LOSSLESS_FRACTION if is_compressible else 1,
        is_continuous=workload.is_continuous,
        is_cold=workload.is_cold,
        pause_seconds=gigabytes * workload.pause_seconds_per_gigabyte,
    )


def _draw_link(spec: LinkSpec, generator: random.Random) -> Link:
    minimum, maximum = spec.mbit_per_second
    rate = spec.median_mbit_per_second * generator.lognormvariate(0, spec.sigma)
    round_trip_ms = generator.uniform(*spec.round_trip_ms)
    return Link(min(max(rate, minimum), maximum) * 1e6 / 8, round_trip_ms / 1000)


def _apply_fault(
    workload: Workload, site: SitePlan, fault: Fault, generator: random.Random
) -> SitePlan:
    duration = workload.rounds.duration_seconds
    if isinstance(fault, CrashFault):
        fraction = generator.uniform(*fault.upload_fraction)
        restart_seconds = fault.restart_rounds * duration
        return replace(site, crash_fraction=fraction, restart_seconds=restart_seconds)
    if isinstance(fault, SlowFault):
        rate = (
            site.update_bytes
            * site.wire_fraction
            / (generator.uniform(*fault.upload_rounds) * duration)
        )
        return replace(site, link=Link(rate, site.link.round_trip_seconds if site.link else 0))
    return replace(site, offline_rounds=generator.randint(*fault.offline_rounds))


def _is_on_time(workload: Workload, site: SitePlan) -> bool:
    """Decide from the plan alone, so that a slow server cannot make a site count as late."""
    if not workload.has_deadline:
        return True
    duration = workload.rounds.duration_seconds
    upload_seconds = site.restart_seconds + site.transfer_seconds
    first_lead_seconds = UploadTimer(site.download_seconds).compute_lead_seconds(duration)
    if site.is_continuous and upload_seconds > first_lead_seconds:
        return False
    upload_end = max(site.arrival_seconds, site.download_seconds) + upload_seconds
    return upload_end <= ON_TIME_FRACTION * duration and not site.offline_rounds
