"""The workload file: a model's blocks, the sites that train them, and how those sites behave."""

import itertools
import tomllib
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, Literal, Self

from pydantic import AfterValidator, Field, ValidationError, model_validator

from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.config import ClusterConfig, EncodingConfig, OptimizerName
from blockfed.model.record import (
    Count,
    Name,
    PositiveCount,
    PositiveNumber,
    Record,
    describe_validation_error,
)
from blockfed.protocol.mask_administration import ReleaseRules
from blockfed.testing.relay import RegionLink

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads"
MAX_SITE_COUNT = 100_000
MIN_SCALED_ROUND_SECONDS = 15
OPTIMIZER_PARAMETERS: dict[str, dict[str, Any]] = {
    "nesterov": {"learning_rate": 1, "momentum": 0.5},
    "adam": {"learning_rate": 0.001, "adam_betas": [0.9, 0.99], "adam_epsilon": 0.001},
}
MAX_MASKED_DELTA = 1 / 64  # about twice the largest generated delta
RELEASE_RULES = ReleaseRules()


def _validate_range(bounds: tuple[float, float]) -> tuple[float, float]:
    if bounds[0] > bounds[1]:
        raise ValueError(f"the minimum {bounds[0]:g} is above the maximum {bounds[1]:g}")
    return bounds


NonNegativeNumber = Annotated[float, Field(ge=0, allow_inf_nan=False)]
Fraction = Annotated[float, Field(ge=0, lt=1)]
Range = Annotated[tuple[NonNegativeNumber, NonNegativeNumber], AfterValidator(_validate_range)]
PositiveRange = Annotated[tuple[PositiveNumber, PositiveNumber], AfterValidator(_validate_range)]
FractionRange = Annotated[tuple[Fraction, Fraction], AfterValidator(_validate_range)]


class BlockSpec(Record):
    name: Name
    parameter_count: PositiveCount
    tensor_count: PositiveCount = 1
    modalities: tuple[Name, ...] = ()


class ModalitySpec(Record):
    site_count: PositiveCount
    min_contributors: PositiveCount | None = None


class RoundSpec(Record):
    close: Literal["complete", "deadline"] = "complete"
    duration_seconds: PositiveNumber = 600
    min_contributors: PositiveCount = 3
    max_staleness: Count = 12
    arrival: FractionRange = (0, 0)  # when a site finishes training, as a fraction of the round


class LinkSpec(Record):
    """Log-normal rates, clipped to `mbit_per_second`, and uniform round trips."""

    median_mbit_per_second: PositiveNumber
    sigma: NonNegativeNumber = 0
    mbit_per_second: PositiveRange = (1e-3, 1e6)
    round_trip_ms: Range = (0, 0)

    def scale_rates(self, factor: float) -> Self:
        return self.replace(
            median_mbit_per_second=self.median_mbit_per_second * factor,
            mbit_per_second=tuple(rate * factor for rate in self.mbit_per_second),
        )


class RegionSpec(Record):
    site_share: PositiveNumber  # relative to the other regions'; also of a local cluster's workers
    group_count: PositiveCount = 1  # into which a local cluster divides the region's workers


class _Fault(Record):
    site_count: PositiveCount
    modality: Name | None = None  # choose only among the sites that have it


class CrashFault(_Fault):
    kind: Literal["crash"]
    upload_fraction: FractionRange = (0.2, 0.8)
    restart_rounds: NonNegativeNumber = 0.02


class SlowFault(_Fault):
    kind: Literal["slow"]
    upload_rounds: PositiveRange


class OfflineFault(_Fault):
    kind: Literal["offline"]
    offline_rounds: Annotated[tuple[PositiveCount, PositiveCount], AfterValidator(_validate_range)]


Fault = Annotated[CrashFault | SlowFault | OfflineFault, Field(discriminator="kind")]


class ValueKind(StrEnum):
    REALISTIC = "realistic"  # they compress slightly less than real updates
    INCOMPRESSIBLE = "incompressible"


class Workload(Record):
    site_count: Annotated[PositiveCount, Field(le=MAX_SITE_COUNT)]
    blocks: Annotated[tuple[BlockSpec, ...], Field(min_length=1)]
    modalities: dict[Name, ModalitySpec] = Field(default_factory=dict)
    rounds: RoundSpec = RoundSpec()
    links: LinkSpec | None = None
    faults: tuple[Fault, ...] = ()
    regions: dict[Name, RegionSpec] = Field(default_factory=dict)
    region_links: tuple[RegionLink, ...] = ()
    example_count_sigma: Annotated[float, Field(ge=0, le=3)] = 1
    encodings: EncodingConfig = EncodingConfig()
    optimizer: OptimizerName = "none"  # of every block, with `optimizer_settings`
    is_compressed: bool = True  # False: float32 travels as from a site without the C extension
    is_masked: bool = False  # True: secure aggregation, under the default release rules
    values: ValueKind = ValueKind.REALISTIC
    is_continuous: bool = False  # True: uploads start by the deadline, not at `rounds.arrival`
    is_cold: bool = False  # True: each site closes its connections before each of its updates
    pause_seconds_per_gigabyte: NonNegativeNumber = 2  # for a continuous site's snapshot and merge
    cluster: ClusterConfig = ClusterConfig()
    seed: Count = 0

    @property
    def optimizer_settings(self) -> dict[str, Any]:
        """The keys of each block's configuration."""
        if self.optimizer == "none":
            return {}
        return {"optimizer": self.optimizer, **OPTIMIZER_PARAMETERS[self.optimizer]}

    @property
    def upload_encoding(self) -> Encoding:
        if self.is_masked:
            return Encoding.MASKED
        upload = self.encodings.upload
        return Encoding.LOSSLESS if upload.is_exact and self.is_compressed else upload

    @property
    def has_deadline(self) -> bool:
        return self.rounds.close == "deadline"

    def get_min_contributors(self, modalities: tuple[str, ...]) -> int:
        """Return K for a block that needs `modalities`."""
        default = self.rounds.min_contributors
        counts = (self.modalities[name].min_contributors or default for name in modalities)
        minimum = max(counts, default=default)
        return max(minimum, RELEASE_RULES.min_contributors) if self.is_masked else minimum

    @model_validator(mode="after")
    def validate_references(self) -> Self:
        used_names = {name for block in self.blocks for name in block.modalities}
        used_names.update(fault.modality for fault in self.faults if fault.modality)
        if unknown_names := sorted(used_names - self.modalities.keys()):
            raise ValueError(f"modalities {unknown_names} are not in [modalities]")
        for name, modality in self.modalities.items():
            if modality.site_count > self.site_count:
                raise ValueError(
                    f"modalities.{name}.site_count={modality.site_count} "
                    f"is above site_count={self.site_count}"
                )
        for fault in self.faults:
            if fault.kind != "crash" and not self.has_deadline:
                raise ValueError(f'a fault of kind "{fault.kind}" needs rounds.close = "deadline"')
        if self.is_continuous and not self.has_deadline:
            raise ValueError('is_continuous = true needs rounds.close = "deadline"')
        if self.is_masked and not self.encodings.upload.is_exact:
            raise ValueError(
                f"is_masked = true excludes encodings.upload = {self.encodings.upload}"
            )
        pairs = sorted(itertools.combinations(sorted(self.regions), 2))
        if sorted(tuple(sorted(link.regions)) for link in self.region_links) != pairs:
            raise ValueError(f"region_links must have one entry for each pair of regions: {pairs}")
        return self


def list_builtin_workloads() -> list[str]:
    return sorted(path.stem for path in WORKLOAD_DIRECTORY.glob("*.toml"))


def load_workload(name_or_path: str) -> Workload:
    """Read a built-in workload or a workload file."""
    try:
        return Workload.model_validate(_read_document(name_or_path))
    except ValidationError as error:
        raise ConfigurationError(f"{name_or_path}: {describe_validation_error(error)}") from None


def _read_document(name_or_path: str) -> dict[str, Any]:
    builtin_names = list_builtin_workloads()
    is_builtin = name_or_path in builtin_names
    path = WORKLOAD_DIRECTORY / f"{name_or_path}.toml" if is_builtin else Path(name_or_path)
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ConfigurationError(
            f"cannot read workload {path}: {error.strerror}; "
            f"the built-in workloads are {', '.join(builtin_names)}"
        ) from None
    except ValueError as error:
        raise ConfigurationError(f"{path}: invalid TOML: {error}") from None
    if (parent := document.pop("extends", None)) is None:
        return document
    if parent not in builtin_names:
        raise ConfigurationError(f"{path}: extends={parent!r} is not one of {builtin_names}")
    return _read_document(parent) | document


def resize_sites(workload: Workload, site_count: int) -> Workload:
    """Keep the site mix in proportion, with every modality at or above its K.

    A K above `site_count` is lowered to it.
    """
    ratio = site_count / workload.site_count
    modalities = {}
    for name, modality in workload.modalities.items():
        minimum = min(workload.get_min_contributors((name,)), site_count)
        count = max(round(modality.site_count * ratio), minimum)
        modalities[name] = ModalitySpec(site_count=count, min_contributors=minimum)
    faults = tuple(
        fault.replace(site_count=max(1, round(fault.site_count * ratio)))
        for fault in workload.faults
    )
    minimum = min(workload.rounds.min_contributors, site_count)
    rounds = workload.rounds.replace(min_contributors=minimum)
    return workload.replace(
        site_count=site_count, modalities=modalities, faults=faults, rounds=rounds
    )


def scale_workload(workload: Workload, scale: float, round_seconds: float | None) -> Workload:
    """Multiply the parameter counts by `scale`, and set the round's duration.

    Every transfer and every pause takes the same fraction of a round as before.
    """
    duration = workload.rounds.duration_seconds
    if round_seconds is None:
        round_seconds = max(duration * scale, min(duration, MIN_SCALED_ROUND_SECONDS))
    blocks = tuple(
        block.replace(parameter_count=max(1, round(block.parameter_count * scale)))
        for block in workload.blocks
    )
    rate_factor = scale * duration / round_seconds
    return workload.replace(
        blocks=blocks,
        rounds=workload.rounds.replace(duration_seconds=float(round_seconds)),
        links=workload.links and workload.links.scale_rates(rate_factor),
        pause_seconds_per_gigabyte=workload.pause_seconds_per_gigabyte / rate_factor,
    )
