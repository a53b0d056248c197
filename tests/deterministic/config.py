"""The shape of one schedule's federation, drawn from its seed."""

from dataclasses import dataclass, field

from blockfed.model.config import (
    ClusterConfig,
    EncodingConfig,
    ModalityConfig,
    RetentionConfig,
    RoundConfig,
    Settings,
)
from blockfed.testing.history import Probe

BASE_PROBE = Probe(site_count=4, rare_site_count=2)


@dataclass(frozen=True)
class Config:
    probe: Probe
    settings: Settings
    cluster: ClusterConfig
    worker_count: int
    staging_memory_bytes: int
    staging_disk_bytes: int
    max_clock_drift: float  # the largest ratio between a monotonic clock's rate and the true one
    first_site_example_count: int = 10
    # By node name: a region, or for a worker also "region/subgroup".
    locations: dict[str, str] = field(default_factory=dict)
    round_trip_seconds: dict[tuple[str, str], float] = field(default_factory=dict)  # by regions
    allowed_regions: dict[str, tuple[str, ...]] = field(default_factory=dict)  # by site


def draw_config(random):
    probe = BASE_PROBE.replace(
        replica_count=random.choice([3, 3, 3, 5]),
        chunk_count=random.choice([1, 2]),
        encodings=EncodingConfig(
            upload=random.choice(["float32"] * 4 + ["bfloat16", "int8"]),
            download=random.choice(["float32"] * 5 + ["int8"]),
        ),
        max_staleness=random.choice([1, 2, 3]),
    )
    rounds = RoundConfig(
        duration_seconds=random.choice([3, 4, 6]),
        min_contributors=probe.min_contributors,
        max_staleness=probe.max_staleness,
        close_when_complete=random.choice([False, False, True]),
    )
    settings = Settings(
        rounds=rounds,
        modalities={"rare": ModalityConfig(min_contributors=probe.rare_site_count)},
        retention=RetentionConfig(
            recent_versions=random.choice([1, 2, None]), daily_versions=random.choice([0, 1])
        ),
    )
    cluster = ClusterConfig(
        chunk_bytes=probe.chunk_bytes,
        batch_size=random.choice([1, 2, 25]),
        batch_delay_seconds=random.choice([0.3, 2]),
        worker_timeout_seconds=random.choice([1.5, 3, 6]),
        leader_timeout_seconds=random.choice([1.5, 3]),
        upload_stall_seconds=4,
    )
    update_bytes = 4 * (probe.chunk_count + 1) * probe.chunk_bytes
    memory_bytes, disk_bytes = random.choice([(8, 8), (8, 8), (1, 0), (0.25, 2)])
    return Config(
        probe=probe,
        settings=settings,
        cluster=cluster,
        worker_count=random.choice([1, 2, 2, 3, 3, 4]),
        staging_memory_bytes=int(memory_bytes * update_bytes),
        staging_disk_bytes=disk_bytes * update_bytes,
        max_clock_drift=random.choice([1, 1, 1.3]),
    )
