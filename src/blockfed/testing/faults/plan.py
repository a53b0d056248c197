"""The directory of one fault run, which every machine that takes part has a copy of."""

from collections.abc import Mapping
from pathlib import Path
from typing import Self

from safetensors.numpy import save_file

from blockfed.client.site_directory import SiteDirectory
from blockfed.model.record import Record
from blockfed.operator.operator import Operator
from blockfed.site.privacy.policy import POLICY_FILE_NAME, write_default_policy
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record, write_record
from blockfed.testing.history import Probe, Violation, check_history
from blockfed.testing.history.events import OBSERVER, READER
from blockfed.testing.record import read_events
from blockfed.testing.relay import RegionLink

ENROLLMENT_TIMEOUT_SECONDS = 180
CONTINUOUS_SITE_COUNT = 3
CONNECTION_LIMITS = {"continuous-0": 1, "continuous-1": 4, "site-3": 1, "site-4": 2}
MACHINE_REGIONS = ("us", "us", "us", "eu", "eu", "asia")
SITE_REGIONS = (
    "us",
    "us",
    "eu",
    "us",
    "asia",
    "eu",
)  # in turn; the first three have the rare block
RESTRICTED_SITE = "site-2"  # it uploads only to its own region
REGION_LINKS = (
    RegionLink(regions=("us", "eu"), round_trip_ms=80),
    RegionLink(regions=("us", "asia"), round_trip_ms=150),
    RegionLink(regions=("eu", "asia"), round_trip_ms=250),
)


class Plan(Record):
    seed: int = 0
    probe: Probe = Probe(chunk_bytes=65536)
    round_seconds: float = 1
    is_extended: bool = False  # sites also exit, evaluate, and send buffer-only contributions
    retained_version_count: int = 60  # the observer must never fall further behind
    call_timeout_seconds: float = 180  # a site reports a call that takes longer as a hang
    connection_limits: dict[str, int] = {}  # by site
    has_reader: bool = False
    has_overlapping_updates: bool = False  # a site may start an update while another is pending
    worker_count: int = 4
    workers_per_machine: int = 1
    has_regions: bool = False
    has_second_study: bool = False  # which the same site directories train at the same time
    study_name: str | None = None  # set in that study's own plan, one directory below

    @property
    def actor_names(self) -> list[str]:
        """Every site that has a process."""
        readers = [READER, OBSERVER] if self.has_reader else [OBSERVER]
        return [*self.probe.site_names, *self.probe.continuous_site_names, *readers]

    def add_mixed_sites(self) -> Self:
        """Return this plan with continuous sites, connection limits and a reader by number."""
        probe = self.probe.replace(continuous_site_count=CONTINUOUS_SITE_COUNT)
        return self.replace(probe=probe, connection_limits=CONNECTION_LIMITS, has_reader=True)

    def combine_features(self) -> Self:
        """Add overlapping updates, extensions, a frozen base and machines of two workers."""
        probe = self.probe.replace(
            appended_blocks=("encoder.image", "encoder.rare"), has_frozen_base=True
        )
        return self.replace(
            probe=probe, has_overlapping_updates=True, worker_count=6, workers_per_machine=2
        )

    def add_regions(self) -> Self:
        """Return this plan with three regions of unequal size."""
        worker_count = len(MACHINE_REGIONS) * self.workers_per_machine
        return self.replace(has_regions=True, worker_count=worker_count)

    def get_site_region(self, site: str) -> str:
        return SITE_REGIONS[self.actor_names.index(site) % len(SITE_REGIONS)]

    def enable_masking(self) -> Self:
        """Return this plan with secure aggregation, and 14 sites that have the rare modality."""
        probe = self.probe.replace(
            is_masked=True,
            appended_blocks=(),  # a masked federation cannot be extended
            site_count=14,
            rare_site_count=14,
            min_contributors=3,
            rare_min_contributors=5,
        )
        return self.replace(probe=probe)


class RunDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.config_path, self.model_path = self.get_model_paths(0)
        self.record_directory = self.path / "record"
        self.sites_directory = self.path / "sites"
        self.exit_path = self.path / "exit"  # while it exists, each site exits once it is accepted

    def write_plan(self, plan: Plan, **sections: Mapping[str, object]) -> None:
        """Write `plan`, the model and the configuration, with further keys from `sections`."""
        create_directory(self.record_directory)
        write_record(self.path / "plan.json", plan)
        defaults: dict[str, Mapping[str, object]] = {
            "rounds": {"duration_seconds": plan.round_seconds},
            "cluster": {"batch_size": 3, "batch_delay_seconds": min(plan.round_seconds / 10, 2)},
            "retention": {"recent_versions": plan.retained_version_count},
        }
        tables = {name: {**values, **sections.get(name, {})} for name, values in defaults.items()}
        for extension_count in range(len(plan.probe.appended_blocks) + 1):
            config_path, model_path = self.get_model_paths(extension_count)
            config_path.write_text(plan.probe.format_config(extension_count, **tables))
            save_file(plan.probe.create_initial_tensors(extension_count), model_path)

    def get_model_paths(self, extension_count: int) -> tuple[Path, Path]:
        """Return the configuration and the model with the first `extension_count` extensions."""
        prefix = f"extension-{extension_count}-" if extension_count else ""
        return self.path / f"{prefix}federation.toml", self.path / f"{prefix}model.safetensors"

    def read_plan(self) -> Plan:
        return read_record(self.path / "plan.json", Plan)

    def enroll_sites(self, operator: Operator) -> None:
        plan = self.read_plan()
        sites = {name: plan.probe.get_modalities(name) for name in plan.actor_names}
        operator.enroll_sites(sites, self.sites_directory, timeout=ENROLLMENT_TIMEOUT_SECONDS)
        if plan.has_regions:
            path = self.sites_directory / RESTRICTED_SITE / POLICY_FILE_NAME
            write_default_policy(path.parent)
            region = plan.get_site_region(RESTRICTED_SITE)
            keys = f'allowed_regions = ["{region}"]\nallow_unmasked_sums = true\n'
            path.write_text(keys + path.read_text())

    def get_client_directory(self, site: str) -> Path:
        if study_name := self.read_plan().study_name:
            return SiteDirectory(self.path.parent / "sites" / site, study_name).study_path
        return self.sites_directory / site

    def get_stop_path(self, site: str) -> Path:
        """Return the file whose existence asks `site` to finish its update and exit."""
        return self.sites_directory / site / "stop"

    def check_record(self) -> list[Violation]:
        return check_history(self.read_plan().probe, read_events(self.record_directory))
