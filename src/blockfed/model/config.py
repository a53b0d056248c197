"""The content of `federation.toml`."""

import math
import tomllib
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, Literal, Self

from pydantic import (
    AfterValidator,
    BeforeValidator,
    Field,
    StrictBool,
    ValidationError,
    field_validator,
    model_validator,
)

from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.hyperparameters import Hyperparameters, check_new_values
from blockfed.model.metric_names import list_directions
from blockfed.model.record import (
    OMIT_IF_EMPTY,
    OMIT_IF_NONE,
    Count,
    Name,
    PositiveCount,
    PositiveNumber,
    Record,
    describe_validation_error,
)

MAX_STALENESS_LIMIT = 1000
MAX_BLOCK_COUNT = 4096
MAX_CHUNK_BYTES = 16 << 20
DEFAULT_MIN_MIXED_EXAMPLES = 8192  # see journal/bugs/head-threshold.md
LEGACY_MIN_MIXED_EXAMPLES = 512  # of a federation from before 0.3.1 that stores no value


def _validate_precision(encoding: Encoding) -> Encoding:
    if encoding is Encoding.MASKED:
        raise ValueError("masked is not a precision; set secure_aggregation.enabled instead")
    return encoding.precision


Fraction = Annotated[float, Field(ge=0, lt=1)]
OptimizerName = Literal["none", "nesterov", "adam"]
EpochLimit = Annotated[Annotated[float, Field(gt=0)] | None, OMIT_IF_NONE]
# A federation sets only the precision. Each sender decides whether to compress float32.
Precision = Annotated[Encoding, AfterValidator(_validate_precision)]
DownloadPrecision = Annotated[
    Literal["float32", "int8", "int4", "ternary"],
    BeforeValidator(lambda name: "float32" if name == Encoding.LOSSLESS else name),
]


class RoundConfig(Record):
    duration_seconds: PositiveNumber = 600
    min_contributors: PositiveCount = 3
    max_staleness: Annotated[Count, Field(le=MAX_STALENESS_LIMIT)] = 12
    close_when_complete: bool = False
    max_norm_ratio: Annotated[float, Field(gt=1)] = 100
    max_count_ratio: Annotated[float, Field(gt=1)] = 200
    min_table_examples: Count = 16384  # for a block that reads only modalities with a token table
    # For the other blocks that such a modality reaches. `init` stores the default.
    min_mixed_examples: Annotated[Count | None, OMIT_IF_NONE] = None
    # Refuses the updates of other code once a bundle is published, which exposes outdated scripts.
    # It is off because a site's training then stops counting until it approves each new bundle;
    # turn it on if old code must not count. See journal/code-delivery.md.
    require_current_bundle: Annotated[bool, OMIT_IF_EMPTY] = False

    @property
    def default_mixed_examples(self) -> int:
        return min(DEFAULT_MIN_MIXED_EXAMPLES, self.min_table_examples)

    def get_min_mixed_examples(self) -> int:
        if self.min_mixed_examples is None:
            return min(LEGACY_MIN_MIXED_EXAMPLES, self.min_table_examples)
        return self.min_mixed_examples


class TrainingConfig(Record):
    # None: no limit, as running federations expect. The draft configuration sets one, which keeps
    # small sites from fitting their label noise. See journal/overtraining.md.
    max_local_epochs: EpochLimit = None


class StoppingConfig(Record):
    """The study finishes at the first limit that it reaches."""

    max_rounds: PositiveCount | None = None  # in which any one block advances
    max_hours: PositiveNumber | None = None
    metric: Annotated[str, Field(min_length=1, max_length=100)] | None = None
    max_rounds_without_improvement: PositiveCount | None = None
    direction: Literal["max", "min"] | None = None  # None: as the name of `metric` implies

    @model_validator(mode="after")
    def validate_metric(self) -> Self:
        if (self.metric is None) != (self.max_rounds_without_improvement is None):
            raise ValueError("set both metric and max_rounds_without_improvement, or neither")
        if self.metric and not self.direction and len(list_directions(self.metric)) > 1:
            raise ValueError(
                f"the name of metric {self.metric!r} does not determine whether higher is better; "
                "set direction to max or min"
            )
        return self


class ModalityConfig(Record):
    max_local_epochs: EpochLimit = None  # None: training.max_local_epochs
    min_contributors: PositiveCount | None = None
    has_tokens: Annotated[bool | None, OMIT_IF_NONE] = None  # None: whether it has a token table


class OptimizerSettings(Record):
    """The keys of a block that `config set` has replaced. None: as in the block's configuration."""

    learning_rate: Annotated[PositiveNumber | None, OMIT_IF_NONE] = None
    optimizer: Annotated[OptimizerName | None, OMIT_IF_NONE] = None
    momentum: Annotated[Fraction | None, OMIT_IF_NONE] = None
    adam_betas: Annotated[tuple[Fraction, Fraction] | None, OMIT_IF_NONE] = None
    adam_epsilon: Annotated[PositiveNumber | None, OMIT_IF_NONE] = None


class RetentionConfig(Record):
    recent_versions: PositiveCount | None = None  # None: see ClusterState.apply_retention
    daily_versions: Count = 30
    best_versions: Count = 16
    initial_version: bool = True


class EncodingConfig(Record):
    """One encoding for each direction. Buffers and constants are always lossless."""

    upload: Precision = Encoding.FLOAT32
    download: DownloadPrecision = "float32"


class EncodingSettings(Record):
    """The table `[encodings]`. Each update has one of `upload`, which has the most exact first.

    The lossy ones move 2 to 15 times fewer bytes, for sites that miss rounds. They are off by
    default because they change the result. See journal/wire-encodings.md and journal/ternary.md.
    """

    upload: Annotated[tuple[Precision, ...], Field(min_length=1)] = (Encoding.FLOAT32,)
    download: DownloadPrecision = "float32"

    @field_validator("upload", mode="before")
    @classmethod
    def wrap_single_upload(cls, value: object) -> object:
        return (value,) if isinstance(value, str) else value

    @field_validator("upload")
    @classmethod
    def sort_uploads(cls, encodings: tuple[Encoding, ...]) -> tuple[Encoding, ...]:
        return tuple(sorted(set(encodings), key=lambda encoding: -encoding.value_bits))

    @property
    def step_encoding(self) -> Encoding:
        return Encoding.LOSSLESS if self.download == "float32" else Encoding(self.download)

    def validate_masking(self) -> None:
        """Raise `ValueError` unless a federation with secure aggregation can have these."""
        if Encoding.TERNARY in self.upload:
            raise ValueError(
                "encodings.upload cannot have ternary with secure aggregation, because a masked "
                "value takes 32 bits; set only encodings.download to ternary"
            )

    def build_schema_encodings(self) -> EncodingConfig:
        """Return the encodings for the schema, whose stored format has neither int4 nor ternary."""
        return EncodingConfig(
            upload=Encoding.INT8 if self.upload[0].value_bits < 8 else self.upload[0],
            download="int8" if self.download == "int8" else "float32",
        )


class Settings(Record):
    """The part of the configuration that an operator can change while the cluster runs."""

    rounds: RoundConfig = RoundConfig()
    training: Annotated[TrainingConfig, Field(exclude_if=lambda table: not table.model_dump())] = (
        TrainingConfig()
    )
    modalities: dict[Name, ModalityConfig] = {}
    retention: RetentionConfig = RetentionConfig()
    min_examples: dict[Name, Count] = {}  # by block; replaces rounds.min_table_examples
    frozen: Annotated[dict[Name, StrictBool], OMIT_IF_EMPTY] = {}  # by block
    # By block. False states that no token table is among its tensors.
    has_table: Annotated[dict[Name, StrictBool], OMIT_IF_EMPTY] = {}
    optimizers: Annotated[dict[Name, OptimizerSettings], OMIT_IF_EMPTY] = {}  # by block
    encodings: Annotated[EncodingSettings | None, OMIT_IF_NONE] = None  # None: the schema's
    hyperparameters: Hyperparameters = {}
    stopping: Annotated[StoppingConfig, Field(exclude_if=lambda s: s == StoppingConfig())] = (
        StoppingConfig()
    )

    @property
    def frozen_blocks(self) -> tuple[str, ...]:
        return tuple(name for name, is_frozen in self.frozen.items() if is_frozen)

    def get_encodings(self, schema_encodings: EncodingConfig) -> EncodingSettings:
        return self.encodings or EncodingSettings(**dict(schema_encodings))

    def apply_optimizer_settings(self, block: "BlockConfig") -> "BlockConfig":
        """Return `block` with the optimizer that is in force."""
        return block.replace(**self.optimizers.get(block.name, OptimizerSettings()).model_dump())

    def remove_unknown_names(self, blocks: Sequence["BlockConfig"]) -> Self:
        """Return the settings without those of the blocks and modalities of a lost extension."""
        names, modalities = {block.name for block in blocks}, list_modalities(blocks)
        return self.replace(
            modalities={k: v for k, v in self.modalities.items() if k in modalities},
            **{
                field: {k: v for k, v in getattr(self, field).items() if k in names}
                for field in ("min_examples", "frozen", "has_table", "optimizers")
            },
        )

    def get_min_contributors(self, block: "BlockConfig") -> int:
        """Return K for `block`: the largest K of its modalities."""
        default = self.rounds.min_contributors
        configs = (self.modalities.get(name, ModalityConfig()) for name in block.modalities)
        return max((config.min_contributors or default for config in configs), default=default)

    def get_max_local_epochs(self, block: "BlockConfig") -> float:
        """Return the smallest limit of the modalities of `block`, which may be infinite."""
        default = self.training.max_local_epochs or math.inf
        configs = (self.modalities.get(name, ModalityConfig()) for name in block.modalities)
        return min((config.max_local_epochs or default for config in configs), default=default)


class BlockConfig(Record):
    name: Name
    tensors: Annotated[tuple[str, ...], Field(min_length=1)]
    modalities: tuple[Name, ...] = ()
    labels: Annotated[tuple[Name, ...], OMIT_IF_EMPTY] = ()  # sites count them, like modalities
    private: bool = False
    learning_rate: PositiveNumber = 1
    optimizer: OptimizerName = "none"
    momentum: Fraction = 0.5
    adam_betas: tuple[Fraction, Fraction] = (0.9, 0.99)
    adam_epsilon: PositiveNumber = 1e-3

    @model_validator(mode="after")
    def validate_learning_rate(self) -> Self:
        if self.optimizer == "adam" and "learning_rate" not in self.model_fields_set:
            raise ValueError(
                f"block {self.name!r} has optimizer 'adam' and needs a learning_rate, such as "
                "0.01; the default of 1 would move each element by about 1 per round"
            )
        return self


def list_modalities(blocks: Iterable[BlockConfig]) -> list[str]:
    return sorted({name for block in blocks for name in block.modalities})


class ModelConfig(Record):
    """Glob patterns for the floating-point tensors whose kind is not the default."""

    buffers: tuple[str, ...] = ()  # in addition to *.running_mean and *.running_var
    constants: tuple[str, ...] = ()
    parameters: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # although named like statistics
    # The shared running means and variances among these tensors are constants.
    frozen_statistics: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    # Lookup tables, in addition to the detected ones. They are constants unless listed as trained.
    lookup_tables: tuple[str, ...] = ()
    position_tables: tuple[str, ...] = ()  # their indexes do not depend on patient data
    trained_tables: tuple[str, ...] = ()


class ClusterConfig(Record):
    chunk_bytes: Annotated[Count, Field(ge=512, le=MAX_CHUNK_BYTES, multiple_of=512)] = 2 << 20
    batch_size: PositiveCount = 25
    batch_delay_seconds: PositiveNumber = 2
    worker_timeout_seconds: PositiveNumber = 6
    leader_timeout_seconds: PositiveNumber = 3
    upload_stall_seconds: PositiveNumber = 30


class SecureAggregationConfig(Record):
    # Off by default: it hides each update from the operator, but needs a second organization and
    # uncompressed uploads. See docs/secure-aggregation.md and journal/mask-service.md.
    enabled: StrictBool = False
    max_delta: PositiveNumber = 1  # bounds each element of a parameter delta
    max_buffer_value: PositiveNumber = 1024  # bounds each element of a buffer
    local_weight_limit: PositiveNumber = 4096  # of each site that a local service registers


class FederationConfig(Settings):
    name: Annotated[str, Field(min_length=1, max_length=64)]
    blocks: Annotated[tuple[BlockConfig, ...], Field(min_length=1, max_length=MAX_BLOCK_COUNT)]
    model: ModelConfig = ModelConfig()
    encodings: EncodingSettings = EncodingSettings()
    cluster: ClusterConfig = ClusterConfig()
    secure_aggregation: SecureAggregationConfig = SecureAggregationConfig()

    @property
    def settings(self) -> Settings:
        """The settings of a new federation."""
        tables = {name: getattr(self, name) for name in Settings.model_fields}
        if (rounds := self.rounds).min_mixed_examples is None:
            tables["rounds"] = rounds.replace(min_mixed_examples=rounds.default_mixed_examples)
        return Settings(**tables)

    @property
    def modality_names(self) -> list[str]:
        return list_modalities(self.blocks)

    @model_validator(mode="after")
    def validate_names(self) -> Self:
        name, count = Counter(block.name for block in self.blocks).most_common(1)[0]
        if count > 1:
            raise ValueError(f"block name {name!r} is used {count} times")
        if unused_names := sorted(self.modalities.keys() - self.modality_names):
            raise ValueError(f"no block needs the configured modalities {unused_names}")
        if unknown_names := sorted(self.min_examples.keys() - {b.name for b in self.blocks}):
            raise ValueError(f"min_examples has the unknown blocks {unknown_names}")
        shared_names = {block.name for block in self.blocks if not block.private}
        for key in ("frozen", "has_table"):
            if unknown_names := sorted(getattr(self, key).keys() - shared_names):
                raise ValueError(f"{key} has {unknown_names}, which are not shared blocks")
        if self.optimizers:
            raise ValueError("optimizers: unknown key; set a block's optimizer in [[blocks]]")
        if all(block.private for block in self.blocks):
            raise ValueError("every block is private; at least one must be shared")
        if self.secure_aggregation.enabled:
            self.encodings.validate_masking()
        return self


def parse_config(text: str) -> FederationConfig:
    try:
        config = FederationConfig.model_validate(tomllib.loads(text))
    except ValidationError as error:
        raise ConfigurationError(describe_validation_error(error)) from None
    except (ValueError, RecursionError) as error:  # also a huge integer, or very deep nesting
        raise ConfigurationError(f"invalid TOML: {error}") from None
    check_new_values({f"hyperparameters.{k}": v for k, v in config.hyperparameters.items()})
    return config
